; The table may grow in mid-loop. The real loop leaves its frame for that, and reloads the base; the runahead slice ignores the path.
; holds: farside.resume
; holds: farside.want
; lacks: Unpredictable

declare void @grow(ptr)

define void @f(ptr %a, ptr %b, ptr %table, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %base = phi ptr [ %a, %entry ], [ %base.next, %latch ]
  %at = getelementptr i32, ptr %b, i64 %i
  %index = load i32, ptr %at ; plan: stream
  %wide = zext i32 %index to i64
  %slot = getelementptr i64, ptr %base, i64 %wide
  %old = load i64, ptr %slot ; plan: gather 8 in table
  %full = icmp eq i64 %old, -1
  br i1 %full, label %grow, label %latch
grow:
  call void @grow(ptr %table)
  %moved = load ptr, ptr %table
  br label %latch
latch:
  %base.next = phi ptr [ %base, %loop ], [ %moved, %grow ]
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [4]
; Gather [7] of [(0, 8)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 4, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, ptr %table, i64 %n) #0 {
before:
  %0 = alloca [4 x i64], align 8
  %allowance = alloca i64, align 8
  store i64 65536, ptr %allowance, align 8
  %countdown = alloca i64, align 8
  store i64 0, ptr %countdown, align 8
  %done = alloca i64, align 8
  store i64 0, ptr %done, align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  br label %choose
choose:
  %1 = phi i64 [ 0, %before ], [ %16, %switch ], [ %i, %switch13 ]
  %2 = phi ptr [ %a, %before ], [ %17, %switch ], [ %base, %switch13 ]
  %3 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %3, label %switch, label %switch13
switch13:
  %i = phi i64 [ %next, %latch ], [ %1, %choose ]
  %base = phi ptr [ %base.next, %latch ], [ %2, %choose ]
  %4 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %4, label %choose, label %count, !prof !0
count:
  %5 = load ptr, ptr %frame, align 8
  %6 = getelementptr i8, ptr %5, i64 256
  %7 = call i1 @farside.look_due(ptr %6)
  br i1 %7, label %look, label %loop, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %8 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 16
  store ptr %base, ptr %9, align 8
  %10 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %10, align 8
  call void @farside.look_ahead(ptr %6, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %at = getelementptr i32, ptr %b, i64 %i
  %11 = load ptr, ptr %frame, align 8
  %12 = call ptr @farside.stream(ptr %11, ptr %at)
  %index = load i32, ptr %12, align 1
  %wide = zext i32 %index to i64
  %slot = getelementptr i64, ptr %base, i64 %wide
  %13 = load ptr, ptr %frame, align 8
  %14 = getelementptr i8, ptr %13, i64 128
  %15 = call ptr @farside.gather(ptr %14, ptr %slot, i64 0)
  %old = load i64, ptr %15, align 1
  %full = icmp eq i64 %old, -1
  br i1 %full, label %grow, label %latch
grow:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @grow(ptr %table)
  call void @farside.resume(ptr %frame, ptr %countdown, ptr @farside.nest)
  %moved = load ptr, ptr %table, align 8
  br label %latch
latch:
  %base.next = phi ptr [ %base, %loop ], [ %moved, %grow ]
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch13, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %16 = phi i64 [ %next11, %plain3 ], [ %1, %choose ]
  %17 = phi ptr [ %23, %plain3 ], [ %2, %choose ]
  %18 = load i64, ptr %done, align 8
  %19 = load i64, ptr %allowance, align 8
  %20 = icmp uge i64 %18, %19
  br i1 %20, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #7 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 256
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load i64, ptr %6, align 8
  %8 = call i64 @farside.runahead.first(ptr %runahead)
  %9 = call i32 @farside.runahead.order(i64 %8)
  br label %next
stop:
  %.08 = phi i32 [ %12, %begin ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.08)
  ret void
next:
  %.09 = phi i64 [ %3, %entry ], [ %26, %edge3 ]
  %.1 = phi i32 [ %9, %entry ], [ %12, %edge3 ]
  %.0 = phi i64 [ %8, %entry ], [ %11, %edge3 ]
  %10 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %10, label %begin, label %pause
begin:
  %11 = add i64 %.0, 1
  %12 = call i32 @farside.runahead.order(i64 %.0)
  %13 = getelementptr i32, ptr %1, i64 %.09
  %14 = freeze ptr %13
  %15 = call ptr @farside.load_ahead(ptr %frame, ptr %14, i32 %12)
  %16 = icmp eq ptr %15, null
  br i1 %16, label %stop, label %found
pause:
  %17 = freeze i64 %.09
  %18 = getelementptr i8, ptr %0, i64 8
  store i64 %17, ptr %18, align 8
  %19 = freeze ptr %5
  %20 = getelementptr i8, ptr %0, i64 16
  store ptr %19, ptr %20, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %21 = load i32, ptr %15, align 1
  %22 = zext i32 %21 to i64
  %23 = getelementptr i64, ptr %5, i64 %22
  %24 = getelementptr i8, ptr %frame, i64 128
  %25 = freeze ptr %23
  call void @farside.want_gather(ptr %24, ptr %25, i32 %12, i64 0)
  %26 = add i64 %.09, 1
  %27 = icmp ult i64 %26, %7
  %28 = freeze i1 %27
  br i1 %28, label %edge3, label %end, !prof !2
end:
  call void @farside.runahead.end(ptr %runahead, i32 %12)
  br label %edge3
edge3:
  br label %next
}
