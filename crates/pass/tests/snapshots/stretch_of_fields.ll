; A stretch marks the rows that it stores to. It has nothing left to test, so it can be vectorised.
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
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %head
head:
  %i = phi i64 [ 0, %choose ], [ %next, %loop ], [ %next7, %quick ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %1 = load ptr, ptr %frame, align 8
  %2 = ptrtoint ptr %a to i64
  %3 = mul i64 %2, 1
  %4 = add i64 0, %3
  %5 = mul i64 %i, 96
  %6 = add i64 %4, %5
  %7 = freeze i64 %6
  %8 = inttoptr i64 %7 to ptr
  %9 = call i1 @farside.is_far(ptr %8)
  %10 = call i64 @farside.row(ptr %1, ptr %8, i64 -6148914691236517205, i64 5)
  %11 = call ptr @farside.cell(ptr %1, i64 %10)
  %12 = call i64 @farside.pitch(ptr %1)
  %13 = mul i64 %12, 1
  %14 = call ptr @farside.mark(ptr %1, i64 %10)
  %15 = call i64 @farside.rows_inside(ptr %1, i64 %10, i64 1)
  %16 = call i64 @farside.less(i64 %15, i64 0)
  %17 = mul i64 %i, 1
  %18 = add i64 1, %17
  %19 = freeze i64 %18
  %20 = freeze i64 %n
  %21 = sub i64 %20, %19
  %22 = icmp ult i64 %19, %20
  %23 = select i1 %22, i64 %21, i64 0
  %24 = udiv i64 %23, 1
  %25 = add i64 %24, 1
  %26 = call i64 @farside.least(i64 65536, i64 %16)
  %length = call i64 @farside.least(i64 %26, i64 %25)
  %27 = icmp ne i64 %length, 0
  br i1 %27, label %quick10, label %loop, !prof !0
loop:
  %row = getelementptr [96 x i8], ptr %a, i64 %i
  %28 = load ptr, ptr %frame, align 8
  %29 = call ptr @farside.field(ptr %28, ptr %row, i64 -6148914691236517205, i64 5, i1 true)
  store i64 %i, ptr %29, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %head, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
quick10:
  %done = phi i64 [ %36, %quick10 ], [ 0, %head ]
  %31 = phi i64 [ %next7, %quick10 ], [ %i, %head ]
  %32 = mul i64 1, %done
  %33 = getelementptr i8, ptr %14, i64 %32
  store i8 -1, ptr %33, align 1
  %34 = mul i64 %13, %done
  %35 = getelementptr i8, ptr %11, i64 %34
  store i64 %31, ptr %35, align 1
  %next7 = add i64 %31, 1
  %more8 = icmp ult i64 %next7, %n
  %36 = add i64 %done, 1
  %37 = icmp ne i64 %36, %length
  br i1 %37, label %quick10, label %quick
quick:
  br i1 %more8, label %head, label %exit
}
