; A record that is cleared and then set is one append, and a stretch moves the cursor on once. The load in between has
; no guard, so the loop declines its frame if that pointer is far.
; lacks: @farside.range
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
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.is_far(ptr %b)
  %1 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 %0)
  br i1 %1, label %plain1, label %head
head:
  %i = phi i64 [ %next13, %end ], [ %next, %loop ], [ 0, %choose ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %2 = load ptr, ptr %frame, align 8
  %3 = ptrtoint ptr %a to i64
  %4 = mul i64 %3, 1
  %5 = add i64 0, %4
  %6 = mul i64 %i, 32
  %7 = add i64 %5, %6
  %8 = freeze i64 %7
  %9 = inttoptr i64 %8 to ptr
  %10 = call i1 @farside.is_far(ptr %9)
  %11 = call i64 @farside.steps_inside(ptr %2, ptr %9, i64 32)
  %12 = call i1 @farside.in_view(ptr %2, ptr %9)
  %13 = call ptr @farside.cursor(ptr %2, ptr %9, i64 32)
  %14 = call i64 @farside.appends_inside(ptr %2, ptr %13, ptr %9, i64 32)
  %15 = call ptr @farside.appended(ptr %13, ptr %9)
  %16 = select i1 %12, ptr %9, ptr %15
  %17 = select i1 %12, i64 %11, i64 %14
  %18 = call i64 @farside.less(i64 %17, i64 0)
  %19 = mul i64 %i, 1
  %20 = add i64 1, %19
  %21 = freeze i64 %20
  %22 = freeze i64 %n
  %23 = sub i64 %22, %21
  %24 = icmp ult i64 %21, %22
  %25 = select i1 %24, i64 %23, i64 0
  %26 = udiv i64 %25, 1
  %27 = add i64 %26, 1
  %28 = call i64 @farside.least(i64 65536, i64 %18)
  %length = call i64 @farside.least(i64 %28, i64 %27)
  %29 = icmp ne i64 %length, 0
  br i1 %29, label %quick16, label %loop, !prof !0
loop:
  %row = getelementptr [32 x i8], ptr %a, i64 %i
  %rest = getelementptr i8, ptr %row, i64 8
  %30 = getelementptr i8, ptr %rest, i64 -8
  %31 = load ptr, ptr %frame, align 8
  %32 = call ptr @farside.append(ptr %31, ptr %30, i64 32)
  %33 = getelementptr i8, ptr %32, i64 8
  %34 = getelementptr i8, ptr %32, i64 16
  call void @llvm.memset.p0.i64(ptr %33, i8 0, i64 24, i1 false)
  store i8 1, ptr %34, align 1
  %id = load i64, ptr %b, align 8
  store i64 %id, ptr %32, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %head, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
quick16:
  %done = phi i64 [ %41, %quick16 ], [ 0, %head ]
  %36 = phi i64 [ %next13, %quick16 ], [ %i, %head ]
  %37 = mul i64 32, %done
  %38 = getelementptr i8, ptr %16, i64 %37
  %39 = getelementptr i8, ptr %38, i64 8
  %40 = getelementptr i8, ptr %38, i64 16
  call void @llvm.memset.p0.i64(ptr %39, i8 0, i64 24, i1 false)
  store i8 1, ptr %40, align 1
  %id12 = load i64, ptr %b, align 8
  store i64 %id12, ptr %38, align 1
  %next13 = add i64 %36, 1
  %more14 = icmp ult i64 %next13, %n
  %41 = add i64 %done, 1
  %42 = icmp ne i64 %41, %length
  br i1 %42, label %quick16, label %quick
quick:
  br i1 %more14, label %end, label %end15
end:
  %43 = add i64 %done, 1
  %44 = mul i64 32, %43
  %45 = getelementptr i8, ptr %9, i64 %44
  call void @farside.advance(ptr %13, ptr %45, i1 %12)
  br label %head
end15:
  %46 = add i64 %done, 1
  %47 = mul i64 32, %46
  %48 = getelementptr i8, ptr %9, i64 %47
  call void @farside.advance(ptr %13, ptr %48, i1 %12)
  br label %exit
}
