; Only two neighbouring fields of each row of 64 bytes are updated, so a line has 16.
; holds: i64 8, i64 16, i1 true)

define void @f(ptr %keys, ptr %rows, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %at = getelementptr i64, ptr %keys, i64 %i
  %key = load i64, ptr %at ; plan: stream
  %total.at = getelementptr [8 x i64], ptr %rows, i64 %key, i64 2
  %total = load i64, ptr %total.at ; plan: gather 64 in rows
  %sum = add i64 %total, %i
  store i64 %sum, ptr %total.at ; plan: gather 64 in rows
  %last.at = getelementptr [8 x i64], ptr %rows, i64 %key, i64 3
  store i64 %i, ptr %last.at ; plan: gather 64 in rows
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3]
; Gather [5, 7, 9]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 16, 1, 0.000000e+00, 3.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (1, 1, 8, 0, 0, 0, -1) (1, 1, 8, 0, 0, 0, -1)
define void @f(ptr %keys, ptr %rows, i64 %n) #0 {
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
  %1 = phi i64 [ 0, %before ], [ %21, %switch ], [ %i, %switch10 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch10
switch10:
  %i = phi i64 [ %next, %loop ], [ %1, %choose ]
  %3 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %3, label %choose, label %count, !prof !0
count:
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 512
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %loop, !prof !0
look:
  store ptr %keys, ptr %0, align 8
  %7 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 16
  store ptr %rows, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %9, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %at = getelementptr i64, ptr %keys, i64 %i
  %10 = load ptr, ptr %frame, align 8
  %11 = call ptr @farside.stream(ptr %10, ptr %at)
  %key = load i64, ptr %11, align 1
  %total.at = getelementptr [8 x i64], ptr %rows, i64 %key, i64 2
  %12 = load ptr, ptr %frame, align 8
  %13 = getelementptr i8, ptr %12, i64 128
  %14 = call ptr @farside.hashed(ptr %13, ptr %total.at, i64 8, i64 16, i1 false)
  %total = load i64, ptr %14, align 1
  %sum = add i64 %total, %i
  %15 = load ptr, ptr %frame, align 8
  %16 = getelementptr i8, ptr %15, i64 256
  %17 = call ptr @farside.hashed(ptr %16, ptr %total.at, i64 8, i64 16, i1 true)
  store i64 %sum, ptr %17, align 1
  %last.at = getelementptr [8 x i64], ptr %rows, i64 %key, i64 3
  %18 = load ptr, ptr %frame, align 8
  %19 = getelementptr i8, ptr %18, i64 384
  %20 = call ptr @farside.hashed(ptr %19, ptr %last.at, i64 8, i64 16, i1 true)
  store i64 %i, ptr %20, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch10, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %21 = phi i64 [ %next8, %plain1 ], [ %1, %choose ]
  %22 = load i64, ptr %done, align 8
  %23 = load i64, ptr %allowance, align 8
  %24 = icmp uge i64 %22, %23
  br i1 %24, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #9 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 512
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
  %.05 = phi i64 [ %3, %entry ], [ %28, %edge ]
  %.1 = phi i32 [ %9, %entry ], [ %12, %edge ]
  %.0 = phi i64 [ %8, %entry ], [ %11, %edge ]
  %10 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %10, label %begin, label %pause
begin:
  %11 = add i64 %.0, 1
  %12 = call i32 @farside.runahead.order(i64 %.0)
  %13 = getelementptr i64, ptr %1, i64 %.05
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
  %19 = load i64, ptr %15, align 1
  %20 = getelementptr [8 x i64], ptr %5, i64 %19, i64 2
  %21 = getelementptr i8, ptr %frame, i64 128
  %22 = freeze ptr %20
  call void @farside.want_hashed(ptr %21, ptr %22, i32 %12, i64 8, i64 16)
  %23 = getelementptr i8, ptr %frame, i64 256
  %24 = freeze ptr %20
  call void @farside.want_hashed(ptr %23, ptr %24, i32 %12, i64 8, i64 16)
  %25 = getelementptr [8 x i64], ptr %5, i64 %19, i64 3
  %26 = getelementptr i8, ptr %frame, i64 384
  %27 = freeze ptr %25
  call void @farside.want_hashed(ptr %26, ptr %27, i32 %12, i64 8, i64 16)
  %28 = add i64 %.05, 1
  %29 = icmp ult i64 %28, %7
  %30 = freeze i1 %29
  br i1 %30, label %edge, label %end, !prof !1
end:
  call void @farside.runahead.end(ptr %runahead, i32 %12)
  br label %edge
edge:
  br label %next
}
