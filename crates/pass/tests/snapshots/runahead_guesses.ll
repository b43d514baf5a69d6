; The best value so far depends on gathered ones, so the runahead slice cannot know it, and expects the branch on it to be taken.
; holds: farside.want
; lacks: Unpredictable
; lacks: farside.load_gathered_ahead

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %best = phi i64 [ 0, %entry ], [ %best.next, %latch ]
  %at = getelementptr i32, ptr %b, i64 %i
  %index = load i32, ptr %at ; plan: stream
  %wide = zext i32 %index to i64
  %better = icmp ult i64 %best, %wide
  br i1 %better, label %look, label %latch
look:
  %place = getelementptr i64, ptr %a, i64 %wide
  %value = load i64, ptr %place ; plan: gather 8
  br label %latch
latch:
  %best.next = phi i64 [ %best, %loop ], [ %value, %look ]
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [4]
; Gather [9] of [(0, 8)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 4, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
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
  %1 = phi i64 [ 0, %before ], [ %16, %switch ], [ %i, %switch12 ]
  %2 = phi i64 [ 0, %before ], [ %17, %switch ], [ %best, %switch12 ]
  %3 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %3, label %switch, label %switch12
switch12:
  %i = phi i64 [ %next, %latch ], [ %1, %choose ]
  %best = phi i64 [ %best.next, %latch ], [ %2, %choose ]
  %4 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %4, label %choose, label %count, !prof !0
count:
  %5 = load ptr, ptr %frame, align 8
  %6 = getelementptr i8, ptr %5, i64 256
  %7 = call i1 @farside.look_due(ptr %6)
  br i1 %7, label %look13, label %loop, !prof !0
look13:
  store ptr %b, ptr %0, align 8
  %8 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %9, align 8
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
  %better = icmp ult i64 %best, %wide
  br i1 %better, label %look, label %latch
look:
  %place = getelementptr i64, ptr %a, i64 %wide
  %13 = load ptr, ptr %frame, align 8
  %14 = getelementptr i8, ptr %13, i64 128
  %15 = call ptr @farside.gather(ptr %14, ptr %place, i64 0)
  %value = load i64, ptr %15, align 1
  br label %latch
latch:
  %best.next = phi i64 [ %best, %loop ], [ %value, %look ]
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch12, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %16 = phi i64 [ %next10, %plain3 ], [ %1, %choose ]
  %17 = phi i64 [ %23, %plain3 ], [ %2, %choose ]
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
  %.012 = phi i32 [ %12, %begin ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.012)
  ret void
next:
  %.013 = phi i64 [ %3, %entry ], [ %24, %edge6 ]
  %.1 = phi i32 [ %9, %entry ], [ %12, %edge6 ]
  %.0 = phi i64 [ %8, %entry ], [ %11, %edge6 ]
  %10 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %10, label %begin, label %pause
begin:
  %11 = add i64 %.0, 1
  %12 = call i32 @farside.runahead.order(i64 %.0)
  %13 = getelementptr i32, ptr %1, i64 %.013
  %14 = freeze ptr %13
  %15 = call ptr @farside.load_ahead(ptr %frame, ptr %14, i32 %12)
  %16 = icmp eq ptr %15, null
  br i1 %16, label %stop, label %found
pause:
  %17 = freeze i64 %.013
  %18 = getelementptr i8, ptr %0, i64 8
  store i64 %17, ptr %18, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %19 = load i32, ptr %15, align 1
  %20 = zext i32 %19 to i64
  %21 = getelementptr i64, ptr %5, i64 %20
  %22 = getelementptr i8, ptr %frame, i64 128
  %23 = freeze ptr %21
  call void @farside.want_gather(ptr %22, ptr %23, i32 %12, i64 0)
  %24 = add i64 %.013, 1
  %25 = icmp ult i64 %24, %7
  %26 = freeze i1 %25
  br i1 %26, label %edge6, label %end, !prof !2
end:
  call void @farside.runahead.end(ptr %runahead, i32 %12)
  br label %edge6
edge6:
  br label %next
}
