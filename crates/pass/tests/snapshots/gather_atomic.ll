; An atomic load may be gathered, but the runtime must validate the buffer each time. Its neighbour gets a check of its own.
; holds: farside.latest

define i64 @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %sum = phi i64 [ 0, %entry ], [ %total, %loop ]
  %at = getelementptr i32, ptr %b, i64 %i
  %index = load i32, ptr %at ; plan: stream
  %wide = zext i32 %index to i64
  %slot = getelementptr [2 x i64], ptr %a, i64 %wide
  %key = load atomic i64, ptr %slot monotonic, align 8 ; plan: gather
  %field = getelementptr i8, ptr %slot, i64 8
  %row = load i64, ptr %field ; plan: gather
  %both = xor i64 %key, %row
  %total = add i64 %sum, %both
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret i64 %total
}

; ---- Output ----
; Stream [4]
; Gather [7] of [(0, 8)]
; Gather [9] of [(0, 8)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 4, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1)
define i64 @f(ptr %a, ptr %b, i64 %n) #0 {
before:
  %0 = alloca [4 x i64], align 8
  %1 = alloca i64, align 8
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
  %2 = phi i64 [ 0, %before ], [ %23, %switch ], [ %i, %switch13 ]
  %3 = phi i64 [ 0, %before ], [ %24, %switch ], [ %sum, %switch13 ]
  %4 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %4, label %switch, label %switch13
switch13:
  %i = phi i64 [ %next, %loop ], [ %2, %choose ]
  %sum = phi i64 [ %total, %loop ], [ %3, %choose ]
  %5 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %5, label %choose, label %count, !prof !0
count:
  %6 = load ptr, ptr %frame, align 8
  %7 = getelementptr i8, ptr %6, i64 384
  %8 = call i1 @farside.look_due(ptr %7)
  br i1 %8, label %look, label %loop, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %9 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %9, align 8
  %10 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %10, align 8
  %11 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %11, align 8
  call void @farside.look_ahead(ptr %7, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %at = getelementptr i32, ptr %b, i64 %i
  %12 = load ptr, ptr %frame, align 8
  %13 = call ptr @farside.stream(ptr %12, ptr %at)
  %index = load i32, ptr %13, align 1
  %wide = zext i32 %index to i64
  %slot = getelementptr [2 x i64], ptr %a, i64 %wide
  %14 = load ptr, ptr %frame, align 8
  %15 = getelementptr i8, ptr %14, i64 128
  %16 = call ptr @farside.gather(ptr %15, ptr %slot, i64 0)
  %17 = load ptr, ptr %frame, align 8
  %18 = getelementptr i8, ptr %17, i64 128
  %19 = call ptr @farside.latest(ptr %18, ptr %slot, ptr %16, i64 8, ptr %1)
  %key = load atomic i64, ptr %19 monotonic, align 8
  %field = getelementptr i8, ptr %slot, i64 8
  %20 = load ptr, ptr %frame, align 8
  %21 = getelementptr i8, ptr %20, i64 256
  %22 = call ptr @farside.gather(ptr %21, ptr %field, i64 0)
  %row = load i64, ptr %22, align 1
  %both = xor i64 %key, %row
  %total = add i64 %sum, %both
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch13, label %exit
exit:
  %.0 = phi i64 [ %total10, %plain1 ], [ %total, %loop ]
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret i64 %.0
switch:
  %23 = phi i64 [ %next11, %plain1 ], [ %2, %choose ]
  %24 = phi i64 [ %total10, %plain1 ], [ %3, %choose ]
  %25 = load i64, ptr %done, align 8
  %26 = load i64, ptr %allowance, align 8
  %27 = icmp uge i64 %25, %26
  br i1 %27, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #8 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 384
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
  %.04 = phi i32 [ %12, %begin ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.04)
  ret void
next:
  %.05 = phi i64 [ %3, %entry ], [ %27, %edge ]
  %.1 = phi i32 [ %9, %entry ], [ %12, %edge ]
  %.0 = phi i64 [ %8, %entry ], [ %11, %edge ]
  %10 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %10, label %begin, label %pause
begin:
  %11 = add i64 %.0, 1
  %12 = call i32 @farside.runahead.order(i64 %.0)
  %13 = getelementptr i32, ptr %1, i64 %.05
  %14 = freeze ptr %13
  %15 = call ptr @farside.load_ahead(ptr %frame, ptr %14, i32 %12)
  %16 = icmp eq ptr %15, null
  br i1 %16, label %stop, label %found
pause:
  %17 = freeze i64 %.05
  %18 = getelementptr i8, ptr %0, i64 8
  store i64 %17, ptr %18, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %19 = load i32, ptr %15, align 1
  %20 = zext i32 %19 to i64
  %21 = getelementptr [2 x i64], ptr %5, i64 %20
  %22 = getelementptr i8, ptr %frame, i64 128
  %23 = freeze ptr %21
  call void @farside.want_gather(ptr %22, ptr %23, i32 %12, i64 0)
  %24 = getelementptr i8, ptr %21, i64 8
  %25 = getelementptr i8, ptr %frame, i64 256
  %26 = freeze ptr %24
  call void @farside.want_gather(ptr %25, ptr %26, i32 %12, i64 0)
  %27 = add i64 %.05, 1
  %28 = icmp ult i64 %27, %7
  %29 = freeze i1 %28
  br i1 %29, label %edge, label %end, !prof !2
end:
  call void @farside.runahead.end(ptr %runahead, i32 %12)
  br label %edge
edge:
  br label %next
}
