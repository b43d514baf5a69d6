; The input's base is reloaded, so the strip tests that it is the same. Appends to many cursors are tested too.
; holds: farside.steps_inside
; holds: farside.is_next_of
; holds: !alias.scope
; holds: farside.cut_out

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
before:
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
  br label %choose
choose:
  %.153 = phi ptr [ null, %before ], [ %.153, %switch ], [ %.3, %switch37 ]
  %.150 = phi ptr [ null, %before ], [ %.150, %switch ], [ %.251, %switch37 ]
  %2 = phi i64 [ 0, %before ], [ %15, %switch ], [ %i, %switch37 ]
  %3 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %3, label %switch, label %entry
entry:
  %4 = call i1 @farside.is_far(ptr %input)
  br label %switch37
switch37:
  %.3 = phi ptr [ %.153, %entry ], [ %.3, %end24 ], [ %.052, %loop ]
  %.251 = phi ptr [ %.150, %entry ], [ %.251, %end24 ], [ %.049, %loop ]
  %i = phi i64 [ %2, %entry ], [ %next, %loop ], [ %next22, %end24 ]
  %5 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %5, label %choose, label %strip, !prof !0
checked:
  %6 = load ptr, ptr %frame, align 8
  call void @farside.mapped_if(ptr %6, ptr %input, i64 8, i1 %4)
  %base = load ptr, ptr %input, align 8
  %at = getelementptr i64, ptr %base, i64 %i
  %7 = load ptr, ptr %frame, align 8
  %8 = getelementptr i8, ptr %7, i64 128
  br label %checked35
checked35:
  %.148 = phi i64 [ %109, %end27 ], [ %i, %checked ]
  %.046 = phi ptr [ %110, %end27 ], [ %base, %checked ]
  %.045 = phi ptr [ %at15, %end27 ], [ %at, %checked ]
  %.044 = phi ptr [ %112, %end27 ], [ %8, %checked ]
  %9 = call ptr @farside.stream(ptr %.044, ptr %.045)
  %value = load i64, ptr %9, align 1
  %bin = and i64 %value, 255
  %counter = getelementptr i64, ptr %ends, i64 %bin
  %10 = load ptr, ptr %frame, align 8
  %11 = getelementptr i8, ptr %10, i64 256
  br label %checked36
checked36:
  %.254 = phi ptr [ %.3, %end29 ], [ %.046, %checked35 ]
  %.2 = phi i64 [ %109, %end29 ], [ %.148, %checked35 ]
  %.143 = phi i64 [ %value16, %end29 ], [ %value, %checked35 ]
  %.1 = phi i64 [ %bin17, %end29 ], [ %bin, %checked35 ]
  %.040 = phi ptr [ %counter18, %end29 ], [ %counter, %checked35 ]
  %.039 = phi ptr [ %118, %end29 ], [ %11, %checked35 ]
  call void @farside.mapped(ptr %.039, ptr %.040, i64 8)
  %end = load i64, ptr %.040, align 8
  %longer = add i64 %end, 1
  store i64 %longer, ptr %.040, align 8
  %place = getelementptr i64, ptr %out, i64 %end
  %12 = load ptr, ptr %frame, align 8
  %13 = getelementptr i8, ptr %12, i64 384
  br label %loop
loop:
  %.052 = phi ptr [ %.3, %end31 ], [ %.254, %checked36 ]
  %.049 = phi ptr [ %.251, %end31 ], [ %.040, %checked36 ]
  %.047 = phi i64 [ %109, %end31 ], [ %.2, %checked36 ]
  %.042 = phi i64 [ %value16, %end31 ], [ %.143, %checked36 ]
  %.041 = phi i64 [ %bin17, %end31 ], [ %.1, %checked36 ]
  %.038 = phi ptr [ %place21, %end31 ], [ %place, %checked36 ]
  %.0 = phi ptr [ %121, %end31 ], [ %13, %checked36 ]
  %14 = call ptr @farside.append_keyed(ptr %.0, ptr %.038, i64 8, i64 %.041)
  store i64 %.042, ptr %14, align 1
  %next = add i64 %.047, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch37, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %15 = phi i64 [ %next10, %plain1 ], [ %2, %choose ]
  %16 = load i64, ptr %done, align 8
  %17 = load i64, ptr %allowance, align 8
  %18 = icmp uge i64 %16, %17
  br i1 %18, label %choose, label %plain1, !prof !0
strip:
  %21 = load ptr, ptr %frame, align 8
  %22 = getelementptr i8, ptr %21, i64 384
  %23 = call i1 @farside.is_closed(ptr %22)
  br i1 %23, label %strip12, label %checked
strip12:
  %24 = load ptr, ptr %frame, align 8
  %25 = ptrtoint ptr %input to i64
  %26 = mul i64 %25, 1
  %27 = add i64 0, %26
  %28 = freeze i64 %27
  %29 = inttoptr i64 %28 to ptr
  %30 = call i64 @farside.steps_inside(ptr %24, ptr %29, i64 0)
  %31 = xor i1 %4, true
  %32 = select i1 %31, i64 -1, i64 %30
  %33 = freeze ptr %.3
  %34 = load ptr, ptr %frame, align 8
  %35 = getelementptr i8, ptr %34, i64 128
  %36 = mul i64 %i, 8
  %37 = add i64 0, %36
  %38 = ptrtoint ptr %33 to i64
  %39 = mul i64 %38, 1
  %40 = add i64 %37, %39
  %41 = freeze i64 %40
  %42 = inttoptr i64 %41 to ptr
  %43 = call i64 @farside.steps_inside(ptr %35, ptr %42, i64 8)
  %44 = call ptr @farside.buffered(ptr %35, ptr %42)
  %45 = call i64 @farside.less(i64 %32, i64 0)
  %46 = call i64 @farside.less(i64 %43, i64 0)
  %47 = call i64 @farside.iterations_left(ptr %countdown)
  %48 = mul i64 %i, 1
  %49 = add i64 1, %48
  %50 = freeze i64 %49
  %51 = freeze i64 %n
  %52 = sub i64 %51, %50
  %53 = icmp ult i64 %50, %51
  %54 = select i1 %53, i64 %52, i64 0
  %55 = udiv i64 %54, 1
  %56 = add i64 %55, 1
  %57 = call i64 @farside.least(i64 %45, i64 %46)
  %58 = call i64 @farside.least(i64 %57, i64 %47)
  %length = call i64 @farside.least(i64 %58, i64 %56)
  %59 = load ptr, ptr %frame, align 8
  %60 = getelementptr i8, ptr %59, i64 256
  %61 = load i64, ptr %60, align 8
  store i64 %61, ptr %1, align 8
  %62 = getelementptr i8, ptr %60, i64 8
  %63 = load i64, ptr %62, align 8
  %64 = getelementptr i8, ptr %1, i64 8
  store i64 %63, ptr %64, align 8
  %65 = getelementptr i8, ptr %60, i64 16
  %66 = load i64, ptr %65, align 8
  %67 = getelementptr i8, ptr %1, i64 16
  store i64 %66, ptr %67, align 8
  %68 = getelementptr i8, ptr %60, i64 24
  %69 = load i64, ptr %68, align 8
  %70 = getelementptr i8, ptr %1, i64 24
  store i64 %69, ptr %70, align 8
  %71 = getelementptr i8, ptr %60, i64 32
  %72 = load i64, ptr %71, align 8
  %73 = getelementptr i8, ptr %1, i64 32
  store i64 %72, ptr %73, align 8
  %74 = getelementptr i8, ptr %60, i64 40
  %75 = load i64, ptr %74, align 8
  %76 = getelementptr i8, ptr %1, i64 40
  store i64 %75, ptr %76, align 8
  %77 = getelementptr i8, ptr %60, i64 48
  %78 = load i64, ptr %77, align 8
  %79 = getelementptr i8, ptr %1, i64 48
  store i64 %78, ptr %79, align 8
  %80 = getelementptr i8, ptr %60, i64 56
  %81 = load i64, ptr %80, align 8
  %82 = getelementptr i8, ptr %1, i64 56
  store i64 %81, ptr %82, align 8
  %83 = freeze ptr %.251
  call void @farside.cut_out(ptr %1, ptr %83, i64 8, ptr %frame, i64 8)
  call void @farside.cut_out(ptr %1, ptr %83, i64 8, ptr %input, i64 8)
  call void @farside.cut_out(ptr %1, ptr %83, i64 8, ptr %frame, i64 8)
  call void @farside.cut_out(ptr %1, ptr %83, i64 8, ptr %frame, i64 8)
  call void @farside.cut_out(ptr %1, ptr %83, i64 8, ptr %frame, i64 8)
  %84 = load ptr, ptr %frame, align 8
  %85 = getelementptr i8, ptr %84, i64 384
  %86 = load i64, ptr %85, align 8
  store i64 %86, ptr %0, align 8
  %87 = getelementptr i8, ptr %85, i64 8
  %88 = load i64, ptr %87, align 8
  %89 = getelementptr i8, ptr %0, i64 8
  store i64 %88, ptr %89, align 8
  %90 = getelementptr i8, ptr %85, i64 16
  %91 = load i64, ptr %90, align 8
  %92 = getelementptr i8, ptr %0, i64 16
  store i64 %91, ptr %92, align 8
  %93 = getelementptr i8, ptr %85, i64 24
  %94 = load i64, ptr %93, align 8
  %95 = getelementptr i8, ptr %0, i64 24
  store i64 %94, ptr %95, align 8
  %96 = getelementptr i8, ptr %85, i64 32
  %97 = load i64, ptr %96, align 8
  %98 = getelementptr i8, ptr %0, i64 32
  store i64 %97, ptr %98, align 8
  %99 = getelementptr i8, ptr %85, i64 40
  %100 = load i64, ptr %99, align 8
  %101 = getelementptr i8, ptr %0, i64 40
  store i64 %100, ptr %101, align 8
  %102 = getelementptr i8, ptr %85, i64 48
  %103 = load i64, ptr %102, align 8
  %104 = getelementptr i8, ptr %0, i64 48
  store i64 %103, ptr %104, align 8
  %105 = getelementptr i8, ptr %85, i64 56
  %106 = load i64, ptr %105, align 8
  %107 = getelementptr i8, ptr %0, i64 56
  store i64 %106, ptr %107, align 8
  %108 = icmp ne i64 %length, 0
  br i1 %108, label %strip33, label %checked, !prof !1
quick28:
  %done13 = phi i64 [ %124, %quick26 ], [ 0, %strip33 ]
  %109 = phi i64 [ %next22, %quick26 ], [ %i, %strip33 ]
  %110 = freeze ptr %base34
  %at15 = getelementptr i64, ptr %110, i64 %109
  %111 = freeze ptr %126
  %112 = getelementptr i8, ptr %111, i64 128
  %113 = freeze ptr %110
  %114 = icmp eq ptr %113, %33
  br i1 %114, label %quick30, label %end27, !prof !2
quick30:
  %115 = mul i64 8, %done13
  %116 = getelementptr i8, ptr %44, i64 %115
  %value16 = load i64, ptr %116, align 1, !noalias !3
  %bin17 = and i64 %value16, 255
  %counter18 = getelementptr i64, ptr %ends, i64 %bin17
  %117 = freeze ptr %127
  %118 = getelementptr i8, ptr %117, i64 256
  %119 = call i1 @farside.in_view(ptr %1, ptr %counter18)
  br i1 %119, label %quick32, label %end29, !prof !2
quick32:
  %end19 = load i64, ptr %counter18, align 8, !noalias !3
  %longer20 = add i64 %end19, 1
  store i64 %longer20, ptr %counter18, align 8, !noalias !3
  %place21 = getelementptr i64, ptr %out, i64 %end19
  %120 = freeze ptr %128
  %121 = getelementptr i8, ptr %120, i64 384
  %122 = call i1 @farside.is_next_of(ptr %0, ptr %place21, i64 8, i64 %bin17)
  br i1 %122, label %quick26, label %end31, !prof !2
quick26:
  %123 = call ptr @farside.append_next_of(ptr %0, ptr %place21, i64 8, i64 %bin17), !alias.scope !3
  store i64 %value16, ptr %123, align 1, !alias.scope !3
  %next22 = add i64 %109, 1
  %more23 = icmp ult i64 %next22, %n
  %124 = add i64 %done13, 1
  %125 = icmp ne i64 %124, %length
  br i1 %125, label %quick28, label %quick
quick:
  br i1 %more23, label %end24, label %end25
end24:
  call void @farside.count_iterations(ptr %countdown, i64 %done13)
  br label %switch37
end25:
  call void @farside.count_iterations(ptr %countdown, i64 %done13)
  br label %exit
end27:
  call void @farside.count_iterations(ptr %countdown, i64 %done13)
  br label %checked35
end29:
  call void @farside.count_iterations(ptr %countdown, i64 %done13)
  br label %checked36
end31:
  call void @farside.count_iterations(ptr %countdown, i64 %done13)
  br label %loop
strip33:
  %base34 = load ptr, ptr %input, align 8
  %126 = load ptr, ptr %frame, align 8
  %127 = load ptr, ptr %frame, align 8
  %128 = load ptr, ptr %frame, align 8
  br label %quick28
}
