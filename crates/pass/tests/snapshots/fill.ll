; A record that is cleared and then set is one append, and a strip moves the combining on once. The load in between has
; no guard, so the loop declines its frame if that pointer is far.
; lacks: @farside.range
; holds: Combining [4, 6, 8]
; holds: farside.is_far(ptr %b)
; holds: farside.advance
; lacks: farside.mapped

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop: ; plan: trips 1000
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %row = getelementptr [32 x i8], ptr %a, i64 %i
  %rest = getelementptr i8, ptr %row, i64 8
  call void @llvm.memset.p0.i64(ptr align 8 %rest, i8 0, i64 24, i1 false) ; plan: tile in rows
  %flag = getelementptr i8, ptr %row, i64 16
  store i8 1, ptr %flag ; plan: tile in rows
  %id = load i64, ptr %b
  store i64 %id, ptr %row ; plan: tile in rows
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Combining [4, 6, 8]
; @farside.sections: (4, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 32, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %allowance = alloca i64, align 8
  store i64 65536, ptr %allowance, align 8
  %countdown = alloca i64, align 8
  store i64 0, ptr %countdown, align 8
  %done = alloca i64, align 8
  store i64 0, ptr %done, align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.is_far(ptr %b)
  %1 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 %0)
  br i1 %1, label %plain1, label %head
head:
  %i = phi i64 [ %next14, %end ], [ %next, %loop ], [ 0, %choose ]
  %2 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %3 = load ptr, ptr %frame, align 8
  %4 = ptrtoint ptr %a to i64
  %5 = mul i64 %4, 1
  %6 = add i64 0, %5
  %7 = mul i64 %i, 32
  %8 = add i64 %6, %7
  %9 = freeze i64 %8
  %10 = inttoptr i64 %9 to ptr
  %11 = call i1 @farside.is_far(ptr %10)
  %12 = call i64 @farside.steps_inside(ptr %3, ptr %10, i64 32)
  %13 = call i1 @farside.in_view(ptr %3, ptr %10)
  %14 = call ptr @farside.cursor(ptr %3, ptr %10, i64 32)
  %15 = call i64 @farside.appends_inside(ptr %3, ptr %14, ptr %10, i64 32)
  %16 = call ptr @farside.appended(ptr %14, ptr %10)
  %17 = select i1 %13, ptr %10, ptr %16
  %18 = select i1 %13, i64 %12, i64 %15
  %19 = call i64 @farside.less(i64 %18, i64 0)
  %20 = call i64 @farside.iterations_left(ptr %countdown)
  %21 = mul i64 %i, 1
  %22 = add i64 1, %21
  %23 = freeze i64 %22
  %24 = freeze i64 %n
  %25 = sub i64 %24, %23
  %26 = icmp ult i64 %23, %24
  %27 = select i1 %26, i64 %25, i64 0
  %28 = udiv i64 %27, 1
  %29 = add i64 %28, 1
  %30 = call i64 @farside.least(i64 %19, i64 %20)
  %length = call i64 @farside.least(i64 %30, i64 %29)
  %31 = icmp ne i64 %length, 0
  br i1 %31, label %quick17, label %loop, !prof !0
loop:
  %row = getelementptr [32 x i8], ptr %a, i64 %i
  %rest = getelementptr i8, ptr %row, i64 8
  %32 = getelementptr i8, ptr %rest, i64 -8
  %33 = load ptr, ptr %frame, align 8
  %34 = call ptr @farside.append(ptr %33, ptr %32, i64 32)
  %35 = getelementptr i8, ptr %34, i64 8
  %36 = getelementptr i8, ptr %34, i64 16
  call void @llvm.memset.p0.i64(ptr %35, i8 0, i64 24, i1 false)
  store i8 1, ptr %36, align 1
  %id = load i64, ptr %b, align 8
  store i64 %id, ptr %34, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %head, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
quick17:
  %done9 = phi i64 [ %45, %quick17 ], [ 0, %head ]
  %40 = phi i64 [ %next14, %quick17 ], [ %i, %head ]
  %41 = mul i64 32, %done9
  %42 = getelementptr i8, ptr %17, i64 %41
  %43 = getelementptr i8, ptr %42, i64 8
  %44 = getelementptr i8, ptr %42, i64 16
  call void @llvm.memset.p0.i64(ptr %43, i8 0, i64 24, i1 false)
  store i8 1, ptr %44, align 1
  %id13 = load i64, ptr %b, align 8
  store i64 %id13, ptr %42, align 1
  %next14 = add i64 %40, 1
  %more15 = icmp ult i64 %next14, %n
  %45 = add i64 %done9, 1
  %46 = icmp ne i64 %45, %length
  br i1 %46, label %quick17, label %quick
quick:
  br i1 %more15, label %end, label %end16
end:
  call void @farside.count_iterations(ptr %countdown, i64 %done9)
  %47 = add i64 %done9, 1
  %48 = mul i64 32, %47
  %49 = getelementptr i8, ptr %10, i64 %48
  call void @farside.advance(ptr %14, ptr %49, i1 %13)
  br label %head
end16:
  call void @farside.count_iterations(ptr %countdown, i64 %done9)
  %50 = add i64 %done9, 1
  %51 = mul i64 32, %50
  %52 = getelementptr i8, ptr %10, i64 %51
  call void @farside.advance(ptr %14, ptr %52, i1 %13)
  br label %exit
}
