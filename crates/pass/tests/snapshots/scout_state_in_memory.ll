; An iterator that lives in memory: the scout steps its own copy, and stores nothing.
; holds: farside.want
; lacks: Unpredictable

@result = global i64 0

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %at = load ptr, ptr %b
  %after = getelementptr i8, ptr %at, i64 8
  store ptr %after, ptr %b
  %index = load i64, ptr %at ; plan: stream
  %place = getelementptr i64, ptr %a, i64 %index
  %value = load i64, ptr %place ; plan: gather 8
  store i64 %value, ptr @result
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [5]
; Gather [7] of [(0, 8)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (2, 1, 8, 0, 0, 0) (0, 0, 8, 0, 0, 0) (1, 0, 8, 0, 0, 0) (2, 0, 8, 0, 0, 0)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %0 = alloca [4 x i64], align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %1 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %1, label %plain1, label %entry
entry:
  %2 = call i1 @farside.is_far(ptr %b)
  br label %count
count:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %3 = load ptr, ptr %frame, align 8
  %4 = getelementptr i8, ptr %3, i64 512
  %5 = call i1 @farside.look_due(ptr %4)
  br i1 %5, label %look, label %loop, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %6 = getelementptr i8, ptr %0, i64 8
  store ptr %a, ptr %6, align 8
  %7 = getelementptr i8, ptr %0, i64 16
  store i64 %i, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %8, align 8
  call void @farside.look_ahead(ptr %4, ptr @f.scout, ptr %0, i64 4, i32 0)
  br label %loop
loop:
  %at = load ptr, ptr %b, align 8
  %after = getelementptr i8, ptr %at, i64 8
  %9 = load ptr, ptr %frame, align 8
  call void @farside.mapped_if(ptr %9, ptr %b, i64 8, i1 %2)
  store ptr %after, ptr %b, align 8
  %10 = load ptr, ptr %frame, align 8
  %11 = getelementptr i8, ptr %10, i64 128
  %12 = call ptr @farside.stream(ptr %11, ptr %at)
  %index = load i64, ptr %12, align 1
  %place = getelementptr i64, ptr %a, i64 %index
  %13 = load ptr, ptr %frame, align 8
  %14 = getelementptr i8, ptr %13, i64 256
  %15 = call ptr @farside.gather(ptr %14, ptr %place, i64 8, i64 8, i64 0, i1 false, i1 false)
  %value = load i64, ptr %15, align 1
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
  %scout = getelementptr i8, ptr %frame, i64 512
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load ptr, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load i64, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load i64, ptr %6, align 8
  %8 = getelementptr i8, ptr %frame, i64 384
  %9 = freeze ptr %1
  %10 = call ptr @farside.peek(ptr %8, ptr %9)
  %11 = icmp eq ptr %10, null
  br i1 %11, label %stop, label %found
found:
  %12 = load ptr, ptr %10, align 1
  %13 = call i64 @farside.scout.first(ptr %scout)
  br label %next
stop:
  ret void
skip:
  %14 = getelementptr i8, ptr %.1, i64 8
  %15 = add i64 %.05, 1
  %16 = icmp ult i64 %15, %7
  %17 = freeze i1 %16
  br i1 %17, label %edge4, label %end2, !prof !1
run:
  %18 = getelementptr i8, ptr %.1, i64 8
  %19 = getelementptr i8, ptr %frame, i64 128
  %20 = freeze ptr %.1
  %21 = call ptr @farside.peek(ptr %19, ptr %20)
  %22 = icmp eq ptr %21, null
  br i1 %22, label %abandon, label %found1
found1:
  %23 = load i64, ptr %21, align 1
  %24 = getelementptr i64, ptr %3, i64 %23
  %25 = getelementptr i8, ptr %frame, i64 256
  %26 = freeze ptr %24
  call void @farside.want(ptr %25, ptr %26, i64 0)
  %27 = add i64 %.05, 1
  %28 = icmp ult i64 %27, %7
  %29 = freeze i1 %28
  br i1 %29, label %edge, label %end, !prof !1
next:
  %.06 = phi i64 [ %13, %found ], [ %30, %edge4 ], [ %30, %edge ]
  %.05 = phi i64 [ %5, %found ], [ %15, %edge4 ], [ %27, %edge ]
  %.1 = phi ptr [ %12, %found ], [ %14, %edge4 ], [ %18, %edge ]
  %30 = add i64 %.06, 1
  %31 = call i8 @farside.scout.begin(ptr %scout, i64 %.06)
  switch i8 %31, label %pause [
    i8 0, label %run
    i8 1, label %skip
  ]
pause:
  %32 = freeze i64 %.05
  %33 = getelementptr i8, ptr %0, i64 16
  store i64 %32, ptr %33, align 8
  br label %stop
abandon:
  call void @farside.scout.abandon(ptr %scout)
  br label %skip
end:
  call void @farside.scout.end(ptr %scout)
  br label %edge
edge:
  br label %next
end2:
  call void @farside.scout.end(ptr %scout)
  br label %edge4
edge4:
  br label %next
}
