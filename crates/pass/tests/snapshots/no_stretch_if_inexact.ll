; A 32-bit index may wrap round, and a reloaded base may move: neither stride is certain.
; lacks: farside.steps_inside

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop: ; plan: trips 100000
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %narrow = phi i32 [ -5, %entry ], [ %narrow.next, %loop ]
  %narrow.next = add i32 %narrow, 1
  %wide = zext i32 %narrow to i64
  %at = getelementptr i64, ptr %a, i64 %wide
  %x = load i64, ptr %at ; plan: stream
  %base = load ptr, ptr %b
  %other = getelementptr i64, ptr %base, i64 %i
  store i64 %x, ptr %other ; plan: tile
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [6]
; Tile [9]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (1, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 1, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %0 = alloca [8 x i64], align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %1 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %1, label %plain1, label %head
head:
  %.035 = phi ptr [ %.028, %loop ], [ null, %choose ], [ %.035, %quick ]
  %i = phi i64 [ 0, %choose ], [ %next, %loop ], [ %next17, %quick ]
  %narrow = phi i32 [ -5, %choose ], [ %.032, %loop ], [ %narrow.next11, %quick ]
  %2 = freeze ptr %.035
  %3 = load ptr, ptr %frame, align 8
  %4 = getelementptr i8, ptr %3, i64 128
  %5 = mul i64 %i, 8
  %6 = add i64 0, %5
  %7 = ptrtoint ptr %2 to i64
  %8 = mul i64 %7, 1
  %9 = add i64 %6, %8
  %10 = freeze i64 %9
  %11 = inttoptr i64 %10 to ptr
  %12 = call i1 @farside.is_far(ptr %11)
  %13 = call i64 @farside.steps_inside(ptr %4, ptr %11, i64 8)
  %14 = call i64 @farside.less(i64 %13, i64 0)
  %15 = mul i64 %i, 1
  %16 = add i64 1, %15
  %17 = freeze i64 %16
  %18 = freeze i64 %n
  %19 = sub i64 %18, %17
  %20 = icmp ult i64 %17, %18
  %21 = select i1 %20, i64 %19, i64 0
  %22 = udiv i64 %21, 1
  %23 = add i64 %22, 1
  %length = call i64 @farside.least(i64 %14, i64 %23)
  %24 = load ptr, ptr %frame, align 8
  %25 = load i64, ptr %24, align 8
  store i64 %25, ptr %0, align 8
  %26 = getelementptr i8, ptr %24, i64 8
  %27 = load i64, ptr %26, align 8
  %28 = getelementptr i8, ptr %0, i64 8
  store i64 %27, ptr %28, align 8
  %29 = getelementptr i8, ptr %24, i64 16
  %30 = load i64, ptr %29, align 8
  %31 = getelementptr i8, ptr %0, i64 16
  store i64 %30, ptr %31, align 8
  %32 = getelementptr i8, ptr %24, i64 24
  %33 = load i64, ptr %32, align 8
  %34 = getelementptr i8, ptr %0, i64 24
  store i64 %33, ptr %34, align 8
  %35 = getelementptr i8, ptr %24, i64 32
  %36 = load i64, ptr %35, align 8
  %37 = getelementptr i8, ptr %0, i64 32
  store i64 %36, ptr %37, align 8
  %38 = getelementptr i8, ptr %24, i64 40
  %39 = load i64, ptr %38, align 8
  %40 = getelementptr i8, ptr %0, i64 40
  store i64 %39, ptr %40, align 8
  %41 = getelementptr i8, ptr %24, i64 48
  %42 = load i64, ptr %41, align 8
  %43 = getelementptr i8, ptr %0, i64 48
  store i64 %42, ptr %43, align 8
  %44 = getelementptr i8, ptr %24, i64 56
  %45 = load i64, ptr %44, align 8
  %46 = getelementptr i8, ptr %0, i64 56
  store i64 %45, ptr %46, align 8
  %47 = icmp ne i64 %length, 0
  br i1 %47, label %quick22, label %checked, !prof !0
checked:
  %narrow.next = add i32 %narrow, 1
  %wide = zext i32 %narrow to i64
  %at = getelementptr i64, ptr %a, i64 %wide
  %48 = load ptr, ptr %frame, align 8
  br label %checked26
checked26:
  %.134 = phi i64 [ %i, %checked ], [ %54, %quick22 ]
  %.1 = phi i32 [ %narrow.next, %checked ], [ %narrow.next11, %quick22 ]
  %.031 = phi ptr [ %at, %checked ], [ %at13, %quick22 ]
  %.030 = phi ptr [ %48, %checked ], [ %56, %quick22 ]
  %49 = call ptr @farside.stream(ptr %.030, ptr %.031)
  %x = load i64, ptr %49, align 1
  %base = load ptr, ptr %b, align 8
  %other = getelementptr i64, ptr %base, i64 %.134
  %50 = load ptr, ptr %frame, align 8
  %51 = getelementptr i8, ptr %50, i64 128
  br label %loop
loop:
  %.033 = phi i64 [ %.134, %checked26 ], [ %54, %quick24 ]
  %.032 = phi i32 [ %.1, %checked26 ], [ %narrow.next11, %quick24 ]
  %.029 = phi i64 [ %x, %checked26 ], [ %x14, %quick24 ]
  %.028 = phi ptr [ %base, %checked26 ], [ %base15, %quick24 ]
  %.027 = phi ptr [ %other, %checked26 ], [ %other16, %quick24 ]
  %.0 = phi ptr [ %51, %checked26 ], [ %60, %quick24 ]
  call void @farside.mapped(ptr %.0, ptr %.027, i64 8)
  store i64 %.029, ptr %.027, align 8
  %next = add i64 %.033, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %head, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
quick22:
  %done = phi i64 [ %63, %quick20 ], [ 0, %head ]
  %54 = phi i64 [ %next17, %quick20 ], [ %i, %head ]
  %55 = phi i32 [ %narrow.next11, %quick20 ], [ %narrow, %head ]
  %narrow.next11 = add i32 %55, 1
  %wide12 = zext i32 %55 to i64
  %at13 = getelementptr i64, ptr %a, i64 %wide12
  %56 = load ptr, ptr %frame, align 8
  %57 = call i1 @farside.in_view(ptr %0, ptr %at13)
  br i1 %57, label %quick24, label %checked26, !prof !1
quick24:
  %58 = call ptr @farside.buffered(ptr %0, ptr %at13)
  %x14 = load i64, ptr %58, align 1
  %base15 = load ptr, ptr %b, align 8
  %other16 = getelementptr i64, ptr %base15, i64 %54
  %59 = load ptr, ptr %frame, align 8
  %60 = getelementptr i8, ptr %59, i64 128
  %61 = freeze ptr %base15
  %62 = icmp eq ptr %61, %2
  br i1 %62, label %quick20, label %loop, !prof !1
quick20:
  store i64 %x14, ptr %other16, align 8
  %next17 = add i64 %54, 1
  %more18 = icmp ult i64 %next17, %n
  %63 = add i64 %done, 1
  %64 = icmp ne i64 %63, %length
  br i1 %64, label %quick22, label %quick
quick:
  br i1 %more18, label %head, label %exit
}
