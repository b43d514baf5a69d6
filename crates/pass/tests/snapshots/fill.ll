; A record that is cleared and then set is one append, and a stretch moves the cursor on once. The load in between has
; no guard, so the loop declines its frame if that pointer is far.
; holds: Cursor [4, 6, 8]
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
; Cursor [4, 6, 8]
; @farside.sections: (4, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 32, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %0 = alloca [256 x i8], align 1
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %1 = call i1 @farside.is_far(ptr %b)
  %2 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 %1)
  br i1 %2, label %plain1, label %head
head:
  %i = phi i64 [ %next13, %end ], [ %next, %loop ], [ 0, %choose ]
  %3 = load ptr, ptr %frame, align 8
  %4 = ptrtoint ptr %a to i64
  %5 = mul i64 %4, 1
  %6 = add i64 8, %5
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
  %20 = mul i64 %i, 1
  %21 = add i64 1, %20
  %22 = freeze i64 %21
  %23 = freeze i64 %n
  %24 = sub i64 %23, %22
  %25 = icmp ult i64 %22, %23
  %26 = select i1 %25, i64 %24, i64 0
  %27 = udiv i64 %26, 1
  %28 = add i64 %27, 1
  %length = call i64 @farside.least(i64 %19, i64 %28)
  %29 = icmp ne i64 %length, 0
  br i1 %29, label %quick16, label %loop, !prof !0
loop:
  %row = getelementptr [32 x i8], ptr %a, i64 %i
  %rest = getelementptr i8, ptr %row, i64 8
  %30 = load ptr, ptr %frame, align 8
  %31 = call ptr @farside.range(ptr %30, ptr %rest, i64 24, ptr %0)
  call void @llvm.memset.p0.i64(ptr %31, i8 0, i64 24, i1 false)
  %flag = getelementptr i8, ptr %row, i64 16
  store i8 1, ptr %flag, align 1
  %id = load i64, ptr %b, align 8
  store i64 %id, ptr %row, align 8
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %head, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
quick16:
  %done = phi i64 [ %36, %quick16 ], [ 0, %head ]
  %33 = phi i64 [ %next13, %quick16 ], [ %i, %head ]
  %row9 = getelementptr [32 x i8], ptr %a, i64 %33
  %34 = mul i64 32, %done
  %35 = getelementptr i8, ptr %17, i64 %34
  call void @llvm.memset.p0.i64(ptr %35, i8 0, i64 24, i1 false)
  %flag11 = getelementptr i8, ptr %row9, i64 16
  store i8 1, ptr %flag11, align 1
  %id12 = load i64, ptr %b, align 8
  store i64 %id12, ptr %row9, align 8
  %next13 = add i64 %33, 1
  %more14 = icmp ult i64 %next13, %n
  %36 = add i64 %done, 1
  %37 = icmp ne i64 %36, %length
  br i1 %37, label %quick16, label %quick
quick:
  br i1 %more14, label %end, label %end15
end:
  %38 = add i64 %done, 1
  %39 = mul i64 32, %38
  %40 = getelementptr i8, ptr %10, i64 %39
  call void @farside.advance(ptr %14, ptr %40, i1 %13)
  br label %head
end15:
  %41 = add i64 %done, 1
  %42 = mul i64 32, %41
  %43 = getelementptr i8, ptr %10, i64 %42
  call void @farside.advance(ptr %14, ptr %43, i1 %13)
  br label %exit
}
