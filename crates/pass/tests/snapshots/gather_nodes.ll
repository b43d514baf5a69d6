; Two nodes of one arena are read through different pointers. They share aligned lines that hold a whole node.
; holds: i64 32, i64 0, i1 true

@result = global i64 0

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %at = getelementptr ptr, ptr %b, i64 %i
  %node = load ptr, ptr %at ; plan: stream
  %other = load ptr, ptr %node ; plan: gather 8 in nodes
  %value.at = getelementptr i8, ptr %other, i64 16
  %value = load i64, ptr %value.at ; plan: gather 8 in nodes
  store i64 %value, ptr @result
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3]
; Gather [4, 6]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 32, 1, 0.000000e+00, 2.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0) (1, 0, 8, 0, 0, 0) (1, 0, 8, 0, 0, 0)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %0 = alloca [3 x i64], align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %1 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %1, label %plain1, label %count
count:
  %i = phi i64 [ %next, %loop ], [ 0, %choose ]
  %2 = load ptr, ptr %frame, align 8
  %3 = getelementptr i8, ptr %2, i64 384
  %4 = call i1 @farside.look_due(ptr %3)
  br i1 %4, label %look, label %loop, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %5 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %5, align 8
  %6 = getelementptr i8, ptr %0, i64 16
  store i64 %n, ptr %6, align 8
  call void @farside.look_ahead(ptr %3, ptr @f.scout, ptr %0, i64 3, i32 1)
  br label %loop
loop:
  %at = getelementptr ptr, ptr %b, i64 %i
  %7 = load ptr, ptr %frame, align 8
  %8 = call ptr @farside.stream(ptr %7, ptr %at)
  %node = load ptr, ptr %8, align 1
  %9 = load ptr, ptr %frame, align 8
  %10 = getelementptr i8, ptr %9, i64 128
  %11 = call ptr @farside.gather(ptr %10, ptr %node, i64 8, i64 32, i64 0, i1 true, i1 false)
  %other = load ptr, ptr %11, align 1
  %value.at = getelementptr i8, ptr %other, i64 16
  %12 = load ptr, ptr %frame, align 8
  %13 = getelementptr i8, ptr %12, i64 256
  %14 = call ptr @farside.gather(ptr %13, ptr %value.at, i64 8, i64 32, i64 0, i1 true, i1 false)
  %value = load i64, ptr %14, align 1
  store i64 %value, ptr @result, align 8
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %count, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
define internal void @f.scout(ptr %frame, ptr %0) #4 {
entry:
  %scout = getelementptr i8, ptr %frame, i64 384
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load i64, ptr %4, align 8
  %6 = call i64 @farside.scout.first(ptr %scout)
  br label %next
skip:
  %7 = add i64 %.06, 1
  %8 = icmp ult i64 %7, %5
  %9 = freeze i1 %8
  br i1 %9, label %edge5, label %end3, !prof !1
run:
  %10 = getelementptr ptr, ptr %1, i64 %.06
  %11 = freeze ptr %10
  %12 = call ptr @farside.peek(ptr %frame, ptr %11)
  %13 = icmp eq ptr %12, null
  br i1 %13, label %abandon, label %found
found:
  %14 = load ptr, ptr %12, align 1
  %15 = getelementptr i8, ptr %frame, i64 128
  %16 = freeze ptr %14
  %17 = call ptr @farside.peek_gather(ptr %15, ptr %16, i64 8, i64 32, i64 0, i1 true)
  %18 = icmp eq ptr %17, null
  br i1 %18, label %abandon1, label %found2
found2:
  %19 = load ptr, ptr %17, align 1
  %20 = getelementptr i8, ptr %19, i64 16
  %21 = getelementptr i8, ptr %frame, i64 256
  %22 = freeze ptr %20
  call void @farside.want(ptr %21, ptr %22, i64 0)
  %23 = add i64 %.06, 1
  %24 = icmp ult i64 %23, %5
  %25 = freeze i1 %24
  br i1 %25, label %edge, label %end, !prof !1
next:
  %.06 = phi i64 [ %3, %entry ], [ %7, %edge5 ], [ %23, %edge ]
  %.0 = phi i64 [ %6, %entry ], [ %26, %edge5 ], [ %26, %edge ]
  %26 = add i64 %.0, 1
  %27 = call i8 @farside.scout.begin(ptr %scout, i64 %.0)
  switch i8 %27, label %pause [
    i8 0, label %run
    i8 1, label %skip
  ]
pause:
  %28 = freeze i64 %.06
  %29 = getelementptr i8, ptr %0, i64 8
  store i64 %28, ptr %29, align 8
  ret void
abandon:
  call void @farside.scout.abandon(ptr %scout)
  br label %skip
abandon1:
  call void @farside.scout.abandon(ptr %scout)
  br label %skip
end:
  call void @farside.scout.end(ptr %scout)
  br label %edge
edge:
  br label %next
end3:
  call void @farside.scout.end(ptr %scout)
  br label %edge5
edge5:
  br label %next
}
