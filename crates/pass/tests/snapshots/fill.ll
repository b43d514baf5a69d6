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
  %done = alloca i64, align 8
  store i64 0, ptr %done, align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.is_far(ptr %b)
  %1 = call i1 @farside.enter(ptr %frame, ptr %done, ptr %allowance, ptr @farside.nest, i1 %0)
  br i1 %1, label %plain1, label %head
head:
  %i = phi i64 [ %next14, %end ], [ %next, %loop ], [ 0, %choose ]
  %2 = call i1 @farside.poll(ptr %frame, ptr @farside.nest, i1 false)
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
  %20 = load ptr, ptr %frame, align 8
  %21 = getelementptr i8, ptr %20, i64 -128
  %22 = call i64 @farside.credit(ptr %21)
  %23 = mul i64 %i, 1
  %24 = add i64 1, %23
  %25 = freeze i64 %24
  %26 = freeze i64 %n
  %27 = sub i64 %26, %25
  %28 = icmp ult i64 %25, %26
  %29 = select i1 %28, i64 %27, i64 0
  %30 = udiv i64 %29, 1
  %31 = add i64 %30, 1
  %32 = call i64 @farside.least(i64 %19, i64 %22)
  %length = call i64 @farside.least(i64 %32, i64 %31)
  %33 = icmp ne i64 %length, 0
  br i1 %33, label %quick17, label %loop, !prof !0
loop:
  %row = getelementptr [32 x i8], ptr %a, i64 %i
  %rest = getelementptr i8, ptr %row, i64 8
  %34 = getelementptr i8, ptr %rest, i64 -8
  %35 = load ptr, ptr %frame, align 8
  %36 = call ptr @farside.append(ptr %35, ptr %34, i64 32)
  %37 = getelementptr i8, ptr %36, i64 8
  %38 = getelementptr i8, ptr %36, i64 16
  call void @llvm.memset.p0.i64(ptr %37, i8 0, i64 24, i1 false)
  store i8 1, ptr %38, align 1
  %id = load i64, ptr %b, align 8
  store i64 %id, ptr %36, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %head, label %exit
exit:
  call void @farside.leave(ptr %frame)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
quick17:
  %done9 = phi i64 [ %47, %quick17 ], [ 0, %head ]
  %42 = phi i64 [ %next14, %quick17 ], [ %i, %head ]
  %43 = mul i64 32, %done9
  %44 = getelementptr i8, ptr %17, i64 %43
  %45 = getelementptr i8, ptr %44, i64 8
  %46 = getelementptr i8, ptr %44, i64 16
  call void @llvm.memset.p0.i64(ptr %45, i8 0, i64 24, i1 false)
  store i8 1, ptr %46, align 1
  %id13 = load i64, ptr %b, align 8
  store i64 %id13, ptr %44, align 1
  %next14 = add i64 %42, 1
  %more15 = icmp ult i64 %next14, %n
  %47 = add i64 %done9, 1
  %48 = icmp ne i64 %47, %length
  br i1 %48, label %quick17, label %quick
quick:
  br i1 %more15, label %end, label %end16
end:
  %49 = load ptr, ptr %frame, align 8
  %50 = getelementptr i8, ptr %49, i64 -128
  call void @farside.spend(ptr %50, i64 %done9)
  %51 = add i64 %done9, 1
  %52 = mul i64 32, %51
  %53 = getelementptr i8, ptr %10, i64 %52
  call void @farside.advance(ptr %14, ptr %53, i1 %13)
  br label %head
end16:
  %54 = load ptr, ptr %frame, align 8
  %55 = getelementptr i8, ptr %54, i64 -128
  call void @farside.spend(ptr %55, i64 %done9)
  %56 = add i64 %done9, 1
  %57 = mul i64 32, %56
  %58 = getelementptr i8, ptr %10, i64 %57
  call void @farside.advance(ptr %14, ptr %58, i1 %13)
  br label %exit
}
