; A strip marks the rows that it stores to. It has nothing left to test, so it can be vectorised.
; holds: farside.rows_inside
; holds: store i8 -1
; lacks: farside.in_rows

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop: ; plan: trips 100000
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %row = getelementptr [96 x i8], ptr %a, i64 %i
  store i64 %i, ptr %row ; plan: fields 96
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Fields [3] of [(0, 8)]
; @farside.sections: (3, -1, 96, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 3, 8, 0, 0, 8, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %allowance = alloca i64, align 8
  store i64 65536, ptr %allowance, align 8
  %done = alloca i64, align 8
  store i64 0, ptr %done, align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %head
head:
  %i = phi i64 [ %next8, %end ], [ %next, %loop ], [ 0, %choose ]
  %1 = call i1 @farside.poll(ptr %frame, ptr @farside.nest, i1 false)
  %2 = load ptr, ptr %frame, align 8
  %3 = ptrtoint ptr %a to i64
  %4 = mul i64 %3, 1
  %5 = add i64 0, %4
  %6 = mul i64 %i, 96
  %7 = add i64 %5, %6
  %8 = freeze i64 %7
  %9 = inttoptr i64 %8 to ptr
  %10 = call i1 @farside.is_far(ptr %9)
  %11 = call i64 @farside.row(ptr %2, ptr %9, i64 -6148914691236517205, i64 5)
  %12 = call ptr @farside.cell(ptr %2, i64 %11)
  %13 = call i64 @farside.pitch(ptr %2)
  %14 = mul i64 %13, 1
  %15 = call ptr @farside.mark(ptr %2, i64 %11)
  %16 = call i64 @farside.rows_inside(ptr %2, i64 %11, i64 1)
  %17 = call i64 @farside.less(i64 %16, i64 0)
  %18 = load ptr, ptr %frame, align 8
  %19 = getelementptr i8, ptr %18, i64 -128
  %20 = call i64 @farside.credit(ptr %19)
  %21 = mul i64 %i, 1
  %22 = add i64 1, %21
  %23 = freeze i64 %22
  %24 = freeze i64 %n
  %25 = sub i64 %24, %23
  %26 = icmp ult i64 %23, %24
  %27 = select i1 %26, i64 %25, i64 0
  %28 = udiv i64 %27, 1
  %29 = add i64 %28, 1
  %30 = call i64 @farside.least(i64 %17, i64 %20)
  %length = call i64 @farside.least(i64 %30, i64 %29)
  %31 = icmp ne i64 %length, 0
  br i1 %31, label %quick11, label %loop, !prof !0
loop:
  %row = getelementptr [96 x i8], ptr %a, i64 %i
  %32 = load ptr, ptr %frame, align 8
  %33 = call ptr @farside.field(ptr %32, ptr %row, i64 -6148914691236517205, i64 5, i1 true)
  store i64 %i, ptr %33, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %head, label %exit
exit:
  call void @farside.leave(ptr %frame)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
quick11:
  %done6 = phi i64 [ %42, %quick11 ], [ 0, %head ]
  %37 = phi i64 [ %next8, %quick11 ], [ %i, %head ]
  %38 = mul i64 1, %done6
  %39 = getelementptr i8, ptr %15, i64 %38
  store i8 -1, ptr %39, align 1
  %40 = mul i64 %14, %done6
  %41 = getelementptr i8, ptr %12, i64 %40
  store i64 %37, ptr %41, align 1
  %next8 = add i64 %37, 1
  %more9 = icmp ult i64 %next8, %n
  %42 = add i64 %done6, 1
  %43 = icmp ne i64 %42, %length
  br i1 %43, label %quick11, label %quick
quick:
  br i1 %more9, label %end, label %end10
end:
  %44 = load ptr, ptr %frame, align 8
  %45 = getelementptr i8, ptr %44, i64 -128
  call void @farside.spend(ptr %45, i64 %done6)
  br label %head
end10:
  %46 = load ptr, ptr %frame, align 8
  %47 = getelementptr i8, ptr %46, i64 -128
  call void @farside.spend(ptr %47, i64 %done6)
  br label %exit
}
