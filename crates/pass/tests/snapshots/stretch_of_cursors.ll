; The input's base is reloaded, so the stretch tests that it is the same. Appends to many cursors are tested too.
; holds: farside.steps_inside
; holds: farside.is_next_of
; holds: !alias.scope

define void @f(ptr %input, ptr %out, ptr %ends, i64 %n) {
entry:
  br label %loop
loop: ; plan: trips 100000
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %base = load ptr, ptr %input
  %at = getelementptr i64, ptr %base, i64 %i
  %value = load i64, ptr %at ; plan: stream
  %bin = and i64 %value, 255
  %counter = getelementptr i64, ptr %ends, i64 %bin
  %end = load i64, ptr %counter
  %longer = add i64 %end, 1
  store i64 %longer, ptr %counter
  %place = getelementptr i64, ptr %out, i64 %end
  store i64 %value, ptr %place ; plan: cursor 256
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [4]
; Cursor [11]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (8, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (2, 0, 8, 0, 0, 0, -1) (0, 0, 8, 0, 0, 0, -1) (2, 1, 8, 0, 0, 0, -1) (1, 1, 8, 0, 0, 0, -1)
define void @f(ptr %input, ptr %out, ptr %ends, i64 %n) #0 {
choose:
  %0 = alloca [8 x i64], align 8
  %1 = alloca [8 x i64], align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %2 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %2, label %plain1, label %entry
entry:
  %3 = call i1 @farside.is_far(ptr %input)
  br label %head
head:
  %.147 = phi ptr [ null, %entry ], [ %.046, %loop ], [ %.147, %quick ]
  %i = phi i64 [ 0, %entry ], [ %next, %loop ], [ %next21, %quick ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 384
  %6 = call i1 @farside.is_closed(ptr %5)
  br i1 %6, label %stretch12, label %checked
checked:
  %7 = load ptr, ptr %frame, align 8
  call void @farside.mapped_if(ptr %7, ptr %input, i64 8, i1 %3)
  %base = load ptr, ptr %input, align 8
  %at = getelementptr i64, ptr %base, i64 %i
  %8 = load ptr, ptr %frame, align 8
  %9 = getelementptr i8, ptr %8, i64 128
  br label %checked33
checked33:
  %.145 = phi i64 [ %i, %checked ], [ %102, %quick27 ]
  %.043 = phi ptr [ %base, %checked ], [ %base13, %quick27 ]
  %.042 = phi ptr [ %at, %checked ], [ %at14, %quick27 ]
  %.041 = phi ptr [ %9, %checked ], [ %104, %quick27 ]
  %10 = call ptr @farside.stream(ptr %.041, ptr %.042)
  %value = load i64, ptr %10, align 1
  %bin = and i64 %value, 255
  %counter = getelementptr i64, ptr %ends, i64 %bin
  %11 = load ptr, ptr %frame, align 8
  %12 = getelementptr i8, ptr %11, i64 256
  br label %checked34
checked34:
  %.248 = phi ptr [ %.043, %checked33 ], [ %.147, %quick29 ]
  %.2 = phi i64 [ %.145, %checked33 ], [ %102, %quick29 ]
  %.140 = phi i64 [ %value, %checked33 ], [ %value15, %quick29 ]
  %.1 = phi i64 [ %bin, %checked33 ], [ %bin16, %quick29 ]
  %.037 = phi ptr [ %counter, %checked33 ], [ %counter17, %quick29 ]
  %.036 = phi ptr [ %12, %checked33 ], [ %110, %quick29 ]
  call void @farside.mapped(ptr %.036, ptr %.037, i64 8)
  %end = load i64, ptr %.037, align 8
  %longer = add i64 %end, 1
  store i64 %longer, ptr %.037, align 8
  %place = getelementptr i64, ptr %out, i64 %end
  %13 = load ptr, ptr %frame, align 8
  %14 = getelementptr i8, ptr %13, i64 384
  br label %loop
loop:
  %.046 = phi ptr [ %.248, %checked34 ], [ %.147, %quick31 ]
  %.044 = phi i64 [ %.2, %checked34 ], [ %102, %quick31 ]
  %.039 = phi i64 [ %.140, %checked34 ], [ %value15, %quick31 ]
  %.038 = phi i64 [ %.1, %checked34 ], [ %bin16, %quick31 ]
  %.035 = phi ptr [ %place, %checked34 ], [ %place20, %quick31 ]
  %.0 = phi ptr [ %14, %checked34 ], [ %113, %quick31 ]
  %15 = call ptr @farside.deal(ptr %.0, ptr %.035, i64 8, i64 %.038)
  store i64 %.039, ptr %15, align 1
  %next = add i64 %.044, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %head, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
stretch12:
  %17 = load ptr, ptr %frame, align 8
  %18 = ptrtoint ptr %input to i64
  %19 = mul i64 %18, 1
  %20 = add i64 0, %19
  %21 = freeze i64 %20
  %22 = inttoptr i64 %21 to ptr
  %23 = call i1 @farside.is_far(ptr %22)
  %24 = call i64 @farside.steps_inside(ptr %17, ptr %22, i64 0)
  %25 = xor i1 %3, true
  %26 = select i1 %25, i64 -1, i64 %24
  %27 = freeze ptr %.147
  %28 = load ptr, ptr %frame, align 8
  %29 = getelementptr i8, ptr %28, i64 128
  %30 = mul i64 %i, 8
  %31 = add i64 0, %30
  %32 = ptrtoint ptr %27 to i64
  %33 = mul i64 %32, 1
  %34 = add i64 %31, %33
  %35 = freeze i64 %34
  %36 = inttoptr i64 %35 to ptr
  %37 = call i1 @farside.is_far(ptr %36)
  %38 = call i64 @farside.steps_inside(ptr %29, ptr %36, i64 8)
  %39 = call ptr @farside.buffered(ptr %29, ptr %36)
  %40 = call i64 @farside.less(i64 %26, i64 0)
  %41 = call i64 @farside.less(i64 %38, i64 0)
  %42 = mul i64 %i, 1
  %43 = add i64 1, %42
  %44 = freeze i64 %43
  %45 = freeze i64 %n
  %46 = sub i64 %45, %44
  %47 = icmp ult i64 %44, %45
  %48 = select i1 %47, i64 %46, i64 0
  %49 = udiv i64 %48, 1
  %50 = add i64 %49, 1
  %51 = call i64 @farside.least(i64 65536, i64 %40)
  %52 = call i64 @farside.least(i64 %51, i64 %41)
  %length = call i64 @farside.least(i64 %52, i64 %50)
  %53 = load ptr, ptr %frame, align 8
  %54 = getelementptr i8, ptr %53, i64 256
  %55 = load i64, ptr %54, align 8
  store i64 %55, ptr %1, align 8
  %56 = getelementptr i8, ptr %54, i64 8
  %57 = load i64, ptr %56, align 8
  %58 = getelementptr i8, ptr %1, i64 8
  store i64 %57, ptr %58, align 8
  %59 = getelementptr i8, ptr %54, i64 16
  %60 = load i64, ptr %59, align 8
  %61 = getelementptr i8, ptr %1, i64 16
  store i64 %60, ptr %61, align 8
  %62 = getelementptr i8, ptr %54, i64 24
  %63 = load i64, ptr %62, align 8
  %64 = getelementptr i8, ptr %1, i64 24
  store i64 %63, ptr %64, align 8
  %65 = getelementptr i8, ptr %54, i64 32
  %66 = load i64, ptr %65, align 8
  %67 = getelementptr i8, ptr %1, i64 32
  store i64 %66, ptr %67, align 8
  %68 = getelementptr i8, ptr %54, i64 40
  %69 = load i64, ptr %68, align 8
  %70 = getelementptr i8, ptr %1, i64 40
  store i64 %69, ptr %70, align 8
  %71 = getelementptr i8, ptr %54, i64 48
  %72 = load i64, ptr %71, align 8
  %73 = getelementptr i8, ptr %1, i64 48
  store i64 %72, ptr %73, align 8
  %74 = getelementptr i8, ptr %54, i64 56
  %75 = load i64, ptr %74, align 8
  %76 = getelementptr i8, ptr %1, i64 56
  store i64 %75, ptr %76, align 8
  %77 = load ptr, ptr %frame, align 8
  %78 = getelementptr i8, ptr %77, i64 384
  %79 = load i64, ptr %78, align 8
  store i64 %79, ptr %0, align 8
  %80 = getelementptr i8, ptr %78, i64 8
  %81 = load i64, ptr %80, align 8
  %82 = getelementptr i8, ptr %0, i64 8
  store i64 %81, ptr %82, align 8
  %83 = getelementptr i8, ptr %78, i64 16
  %84 = load i64, ptr %83, align 8
  %85 = getelementptr i8, ptr %0, i64 16
  store i64 %84, ptr %85, align 8
  %86 = getelementptr i8, ptr %78, i64 24
  %87 = load i64, ptr %86, align 8
  %88 = getelementptr i8, ptr %0, i64 24
  store i64 %87, ptr %88, align 8
  %89 = getelementptr i8, ptr %78, i64 32
  %90 = load i64, ptr %89, align 8
  %91 = getelementptr i8, ptr %0, i64 32
  store i64 %90, ptr %91, align 8
  %92 = getelementptr i8, ptr %78, i64 40
  %93 = load i64, ptr %92, align 8
  %94 = getelementptr i8, ptr %0, i64 40
  store i64 %93, ptr %94, align 8
  %95 = getelementptr i8, ptr %78, i64 48
  %96 = load i64, ptr %95, align 8
  %97 = getelementptr i8, ptr %0, i64 48
  store i64 %96, ptr %97, align 8
  %98 = getelementptr i8, ptr %78, i64 56
  %99 = load i64, ptr %98, align 8
  %100 = getelementptr i8, ptr %0, i64 56
  store i64 %99, ptr %100, align 8
  %101 = icmp ne i64 %length, 0
  br i1 %101, label %quick27, label %checked, !prof !0
quick27:
  %done = phi i64 [ %116, %quick25 ], [ 0, %stretch12 ]
  %102 = phi i64 [ %next21, %quick25 ], [ %i, %stretch12 ]
  %base13 = load ptr, ptr %input, align 8, !noalias !1
  %at14 = getelementptr i64, ptr %base13, i64 %102
  %103 = load ptr, ptr %frame, align 8, !noalias !1
  %104 = getelementptr i8, ptr %103, i64 128
  %105 = freeze ptr %base13
  %106 = icmp eq ptr %105, %27
  br i1 %106, label %quick29, label %checked33, !prof !4
quick29:
  %107 = mul i64 8, %done
  %108 = getelementptr i8, ptr %39, i64 %107
  %value15 = load i64, ptr %108, align 1, !noalias !1
  %bin16 = and i64 %value15, 255
  %counter17 = getelementptr i64, ptr %ends, i64 %bin16
  %109 = load ptr, ptr %frame, align 8, !noalias !1
  %110 = getelementptr i8, ptr %109, i64 256
  %111 = call i1 @farside.in_view(ptr %1, ptr %counter17)
  br i1 %111, label %quick31, label %checked34, !prof !4
quick31:
  %end18 = load i64, ptr %counter17, align 8, !noalias !1
  %longer19 = add i64 %end18, 1
  store i64 %longer19, ptr %counter17, align 8, !noalias !1
  %place20 = getelementptr i64, ptr %out, i64 %end18
  %112 = load ptr, ptr %frame, align 8, !noalias !1
  %113 = getelementptr i8, ptr %112, i64 384
  %114 = call i1 @farside.is_next_of(ptr %0, ptr %place20, i64 8, i64 %bin16)
  br i1 %114, label %quick25, label %loop, !prof !4
quick25:
  %115 = call ptr @farside.append_next_of(ptr %0, ptr %place20, i64 8, i64 %bin16), !alias.scope !1
  store i64 %value15, ptr %115, align 1, !alias.scope !1
  %next21 = add i64 %102, 1
  %more22 = icmp ult i64 %next21, %n
  %116 = add i64 %done, 1
  %117 = icmp ne i64 %116, %length
  br i1 %117, label %quick27, label %quick
quick:
  br i1 %more22, label %head, label %exit
}
