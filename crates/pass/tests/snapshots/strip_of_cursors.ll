; The input's base is reloaded, so the strip tests that it is the same. Appends to many cursors are tested too.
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
  store i64 %value, ptr %place ; plan: combining 256
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [4]
; Combining [11]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (8, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (2, 0, 8, 0, 0, 0, -1) (0, 0, 8, 0, 0, 0, -1) (2, 1, 8, 0, 0, 0, -1) (1, 1, 8, 0, 0, 0, -1)
define void @f(ptr %input, ptr %out, ptr %ends, i64 %n) #0 {
choose:
  %0 = alloca [8 x i64], align 8
  %1 = alloca [8 x i64], align 8
  %allowance = alloca i64, align 8
  store i64 65536, ptr %allowance, align 8
  %countdown = alloca i64, align 8
  store i64 0, ptr %countdown, align 8
  %done = alloca i64, align 8
  store i64 0, ptr %done, align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %plain1, label %entry
entry:
  %3 = call i1 @farside.is_far(ptr %input)
  br label %head
head:
  %.148 = phi ptr [ null, %entry ], [ %.148, %end24 ], [ %.047, %loop ]
  %i = phi i64 [ 0, %entry ], [ %next, %loop ], [ %next22, %end24 ]
  %4 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %5 = load ptr, ptr %frame, align 8
  %6 = getelementptr i8, ptr %5, i64 384
  %7 = call i1 @farside.is_closed(ptr %6)
  br i1 %7, label %strip12, label %checked
checked:
  %8 = load ptr, ptr %frame, align 8
  call void @farside.mapped_if(ptr %8, ptr %input, i64 8, i1 %3)
  %base = load ptr, ptr %input, align 8
  %at = getelementptr i64, ptr %base, i64 %i
  %9 = load ptr, ptr %frame, align 8
  %10 = getelementptr i8, ptr %9, i64 128
  br label %checked34
checked34:
  %.146 = phi i64 [ %106, %end27 ], [ %i, %checked ]
  %.044 = phi ptr [ %base14, %end27 ], [ %base, %checked ]
  %.043 = phi ptr [ %at15, %end27 ], [ %at, %checked ]
  %.042 = phi ptr [ %108, %end27 ], [ %10, %checked ]
  %11 = call ptr @farside.stream(ptr %.042, ptr %.043)
  %value = load i64, ptr %11, align 1
  %bin = and i64 %value, 255
  %counter = getelementptr i64, ptr %ends, i64 %bin
  %12 = load ptr, ptr %frame, align 8
  %13 = getelementptr i8, ptr %12, i64 256
  br label %checked35
checked35:
  %.249 = phi ptr [ %.148, %end29 ], [ %.044, %checked34 ]
  %.2 = phi i64 [ %106, %end29 ], [ %.146, %checked34 ]
  %.141 = phi i64 [ %value16, %end29 ], [ %value, %checked34 ]
  %.1 = phi i64 [ %bin17, %end29 ], [ %bin, %checked34 ]
  %.038 = phi ptr [ %counter18, %end29 ], [ %counter, %checked34 ]
  %.037 = phi ptr [ %114, %end29 ], [ %13, %checked34 ]
  call void @farside.mapped(ptr %.037, ptr %.038, i64 8)
  %end = load i64, ptr %.038, align 8
  %longer = add i64 %end, 1
  store i64 %longer, ptr %.038, align 8
  %place = getelementptr i64, ptr %out, i64 %end
  %14 = load ptr, ptr %frame, align 8
  %15 = getelementptr i8, ptr %14, i64 384
  br label %loop
loop:
  %.047 = phi ptr [ %.148, %end31 ], [ %.249, %checked35 ]
  %.045 = phi i64 [ %106, %end31 ], [ %.2, %checked35 ]
  %.040 = phi i64 [ %value16, %end31 ], [ %.141, %checked35 ]
  %.039 = phi i64 [ %bin17, %end31 ], [ %.1, %checked35 ]
  %.036 = phi ptr [ %place21, %end31 ], [ %place, %checked35 ]
  %.0 = phi ptr [ %117, %end31 ], [ %15, %checked35 ]
  %16 = call ptr @farside.append_keyed(ptr %.0, ptr %.036, i64 8, i64 %.039)
  store i64 %.040, ptr %16, align 1
  %next = add i64 %.045, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %head, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
strip12:
  %20 = load ptr, ptr %frame, align 8
  %21 = ptrtoint ptr %input to i64
  %22 = mul i64 %21, 1
  %23 = add i64 0, %22
  %24 = freeze i64 %23
  %25 = inttoptr i64 %24 to ptr
  %26 = call i1 @farside.is_far(ptr %25)
  %27 = call i64 @farside.steps_inside(ptr %20, ptr %25, i64 0)
  %28 = xor i1 %3, true
  %29 = select i1 %28, i64 -1, i64 %27
  %30 = freeze ptr %.148
  %31 = load ptr, ptr %frame, align 8
  %32 = getelementptr i8, ptr %31, i64 128
  %33 = mul i64 %i, 8
  %34 = add i64 0, %33
  %35 = ptrtoint ptr %30 to i64
  %36 = mul i64 %35, 1
  %37 = add i64 %34, %36
  %38 = freeze i64 %37
  %39 = inttoptr i64 %38 to ptr
  %40 = call i1 @farside.is_far(ptr %39)
  %41 = call i64 @farside.steps_inside(ptr %32, ptr %39, i64 8)
  %42 = call ptr @farside.buffered(ptr %32, ptr %39)
  %43 = call i64 @farside.less(i64 %29, i64 0)
  %44 = call i64 @farside.less(i64 %41, i64 0)
  %45 = call i64 @farside.iterations_left(ptr %countdown)
  %46 = mul i64 %i, 1
  %47 = add i64 1, %46
  %48 = freeze i64 %47
  %49 = freeze i64 %n
  %50 = sub i64 %49, %48
  %51 = icmp ult i64 %48, %49
  %52 = select i1 %51, i64 %50, i64 0
  %53 = udiv i64 %52, 1
  %54 = add i64 %53, 1
  %55 = call i64 @farside.least(i64 %43, i64 %44)
  %56 = call i64 @farside.least(i64 %55, i64 %45)
  %length = call i64 @farside.least(i64 %56, i64 %54)
  %57 = load ptr, ptr %frame, align 8
  %58 = getelementptr i8, ptr %57, i64 256
  %59 = load i64, ptr %58, align 8
  store i64 %59, ptr %1, align 8
  %60 = getelementptr i8, ptr %58, i64 8
  %61 = load i64, ptr %60, align 8
  %62 = getelementptr i8, ptr %1, i64 8
  store i64 %61, ptr %62, align 8
  %63 = getelementptr i8, ptr %58, i64 16
  %64 = load i64, ptr %63, align 8
  %65 = getelementptr i8, ptr %1, i64 16
  store i64 %64, ptr %65, align 8
  %66 = getelementptr i8, ptr %58, i64 24
  %67 = load i64, ptr %66, align 8
  %68 = getelementptr i8, ptr %1, i64 24
  store i64 %67, ptr %68, align 8
  %69 = getelementptr i8, ptr %58, i64 32
  %70 = load i64, ptr %69, align 8
  %71 = getelementptr i8, ptr %1, i64 32
  store i64 %70, ptr %71, align 8
  %72 = getelementptr i8, ptr %58, i64 40
  %73 = load i64, ptr %72, align 8
  %74 = getelementptr i8, ptr %1, i64 40
  store i64 %73, ptr %74, align 8
  %75 = getelementptr i8, ptr %58, i64 48
  %76 = load i64, ptr %75, align 8
  %77 = getelementptr i8, ptr %1, i64 48
  store i64 %76, ptr %77, align 8
  %78 = getelementptr i8, ptr %58, i64 56
  %79 = load i64, ptr %78, align 8
  %80 = getelementptr i8, ptr %1, i64 56
  store i64 %79, ptr %80, align 8
  %81 = load ptr, ptr %frame, align 8
  %82 = getelementptr i8, ptr %81, i64 384
  %83 = load i64, ptr %82, align 8
  store i64 %83, ptr %0, align 8
  %84 = getelementptr i8, ptr %82, i64 8
  %85 = load i64, ptr %84, align 8
  %86 = getelementptr i8, ptr %0, i64 8
  store i64 %85, ptr %86, align 8
  %87 = getelementptr i8, ptr %82, i64 16
  %88 = load i64, ptr %87, align 8
  %89 = getelementptr i8, ptr %0, i64 16
  store i64 %88, ptr %89, align 8
  %90 = getelementptr i8, ptr %82, i64 24
  %91 = load i64, ptr %90, align 8
  %92 = getelementptr i8, ptr %0, i64 24
  store i64 %91, ptr %92, align 8
  %93 = getelementptr i8, ptr %82, i64 32
  %94 = load i64, ptr %93, align 8
  %95 = getelementptr i8, ptr %0, i64 32
  store i64 %94, ptr %95, align 8
  %96 = getelementptr i8, ptr %82, i64 40
  %97 = load i64, ptr %96, align 8
  %98 = getelementptr i8, ptr %0, i64 40
  store i64 %97, ptr %98, align 8
  %99 = getelementptr i8, ptr %82, i64 48
  %100 = load i64, ptr %99, align 8
  %101 = getelementptr i8, ptr %0, i64 48
  store i64 %100, ptr %101, align 8
  %102 = getelementptr i8, ptr %82, i64 56
  %103 = load i64, ptr %102, align 8
  %104 = getelementptr i8, ptr %0, i64 56
  store i64 %103, ptr %104, align 8
  %105 = icmp ne i64 %length, 0
  br i1 %105, label %quick28, label %checked, !prof !0
quick28:
  %done13 = phi i64 [ %120, %quick26 ], [ 0, %strip12 ]
  %106 = phi i64 [ %next22, %quick26 ], [ %i, %strip12 ]
  %base14 = load ptr, ptr %input, align 8, !noalias !1
  %at15 = getelementptr i64, ptr %base14, i64 %106
  %107 = load ptr, ptr %frame, align 8, !noalias !1
  %108 = getelementptr i8, ptr %107, i64 128
  %109 = freeze ptr %base14
  %110 = icmp eq ptr %109, %30
  br i1 %110, label %quick30, label %end27, !prof !4
quick30:
  %111 = mul i64 8, %done13
  %112 = getelementptr i8, ptr %42, i64 %111
  %value16 = load i64, ptr %112, align 1, !noalias !1
  %bin17 = and i64 %value16, 255
  %counter18 = getelementptr i64, ptr %ends, i64 %bin17
  %113 = load ptr, ptr %frame, align 8, !noalias !1
  %114 = getelementptr i8, ptr %113, i64 256
  %115 = call i1 @farside.in_view(ptr %1, ptr %counter18)
  br i1 %115, label %quick32, label %end29, !prof !4
quick32:
  %end19 = load i64, ptr %counter18, align 8, !noalias !1
  %longer20 = add i64 %end19, 1
  store i64 %longer20, ptr %counter18, align 8, !noalias !1
  %place21 = getelementptr i64, ptr %out, i64 %end19
  %116 = load ptr, ptr %frame, align 8, !noalias !1
  %117 = getelementptr i8, ptr %116, i64 384
  %118 = call i1 @farside.is_next_of(ptr %0, ptr %place21, i64 8, i64 %bin17)
  br i1 %118, label %quick26, label %end31, !prof !4
quick26:
  %119 = call ptr @farside.append_next_of(ptr %0, ptr %place21, i64 8, i64 %bin17), !alias.scope !1
  store i64 %value16, ptr %119, align 1, !alias.scope !1
  %next22 = add i64 %106, 1
  %more23 = icmp ult i64 %next22, %n
  %120 = add i64 %done13, 1
  %121 = icmp ne i64 %120, %length
  br i1 %121, label %quick28, label %quick
quick:
  br i1 %more23, label %end24, label %end25
end24:
  call void @farside.count_iterations(ptr %countdown, i64 %done13)
  br label %head
end25:
  call void @farside.count_iterations(ptr %countdown, i64 %done13)
  br label %exit
end27:
  call void @farside.count_iterations(ptr %countdown, i64 %done13)
  br label %checked34
end29:
  call void @farside.count_iterations(ptr %countdown, i64 %done13)
  br label %checked35
end31:
  call void @farside.count_iterations(ptr %countdown, i64 %done13)
  br label %loop
}
