; A transposition. Its strips log the scattered stores, and prefetch the cursors although those passed for a small range.
; The record is copied in pieces that fit registers.
; holds: farside.may_scatter
; holds: farside.prefetch
; holds: load <16 x i8>
; lacks: load <24 x i8>

define void @f(ptr %input, ptr %out, ptr %ends, i64 %n) {
entry:
  br label %loop
loop: ; plan: trips 100000
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %at = getelementptr [24 x i8], ptr %input, i64 %i
  %key = load i64, ptr %at ; plan: stream in input
  %counter = getelementptr i64, ptr %ends, i64 %key
  %end = load i64, ptr %counter ; plan: wander in ends
  %longer = add i64 %end, 1
  store i64 %longer, ptr %counter ; plan: wander in ends
  %place = getelementptr [24 x i8], ptr %out, i64 %end
  call void @llvm.memcpy.p0.p0.i64(ptr %place, ptr %at, i64 24, i1 false) ; plan: scatter from stream
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3]
; Tile [5, 7]
; Stream [9]
; Scatter [9]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (1, -1, 0, 0, 0, 0x3F50624DE0000000, 0.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (6, 0, 0, 0, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 1, 8, 0, 0, 0, -1) (2, 0, 24, 0, 0, 0, -1) (3, 1, 24, 0, 0, 0, -1)
define void @f(ptr %input, ptr %out, ptr %ends, i64 %n) #0 {
before:
  %0 = alloca [5 x i64], align 8
  %1 = alloca <24 x i8>, align 32
  %2 = alloca [8 x i64], align 8
  %3 = alloca [8 x i64], align 8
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
  %4 = phi i64 [ 0, %before ], [ %32, %switch ], [ %i, %switch30 ]
  %5 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %5, label %switch, label %switch30
switch30:
  %i = phi i64 [ %next18, %end21 ], [ %next, %loop ], [ %4, %choose ]
  %6 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %6, label %choose, label %count, !prof !0
count:
  %7 = load ptr, ptr %frame, align 8
  %8 = getelementptr i8, ptr %7, i64 512
  %9 = call i1 @farside.look_due(ptr %8)
  br i1 %9, label %look, label %strip10, !prof !0
look:
  store ptr %input, ptr %0, align 8
  %10 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %10, align 8
  %11 = getelementptr i8, ptr %0, i64 16
  store ptr %ends, ptr %11, align 8
  %12 = getelementptr i8, ptr %0, i64 24
  store ptr %out, ptr %12, align 8
  %13 = getelementptr i8, ptr %0, i64 32
  store i64 %n, ptr %13, align 8
  call void @farside.look_ahead(ptr %8, ptr @farside.slice, ptr %0)
  br label %strip10
checked:
  %at = getelementptr [24 x i8], ptr %input, i64 %i
  %14 = load ptr, ptr %frame, align 8
  %15 = call ptr @farside.stream(ptr %14, ptr %at)
  %key = load i64, ptr %15, align 1
  %counter = getelementptr i64, ptr %ends, i64 %key
  %16 = load ptr, ptr %frame, align 8
  %17 = getelementptr i8, ptr %16, i64 128
  br label %checked29
checked29:
  %.1 = phi i64 [ %131, %end24 ], [ %i, %checked ]
  %.034 = phi ptr [ %at12, %end24 ], [ %at, %checked ]
  %.033 = phi ptr [ %counter14, %end24 ], [ %counter, %checked ]
  %.032 = phi ptr [ %135, %end24 ], [ %17, %checked ]
  call void @farside.mapped(ptr %.032, ptr %.033, i64 8)
  %end = load i64, ptr %.033, align 8
  %longer = add i64 %end, 1
  store i64 %longer, ptr %.033, align 8
  %place = getelementptr [24 x i8], ptr %out, i64 %end
  %18 = load ptr, ptr %frame, align 8
  %19 = getelementptr i8, ptr %18, i64 256
  %20 = call ptr @farside.stream(ptr %19, ptr %.034)
  %21 = load <16 x i8>, ptr %20, align 1
  %22 = getelementptr i8, ptr %20, i64 16
  %23 = load <8 x i8>, ptr %22, align 1
  store <16 x i8> %21, ptr %1, align 1
  %24 = getelementptr i8, ptr %1, i64 16
  store <8 x i8> %23, ptr %24, align 1
  %25 = load ptr, ptr %frame, align 8
  %26 = getelementptr i8, ptr %25, i64 384
  br label %loop
loop:
  %.035 = phi i64 [ %131, %end26 ], [ %.1, %checked29 ]
  %.031 = phi ptr [ %place17, %end26 ], [ %place, %checked29 ]
  %.0 = phi ptr [ %149, %end26 ], [ %26, %checked29 ]
  %27 = call ptr @farside.scatter(ptr %.0, ptr %.031, i64 24)
  %28 = load <16 x i8>, ptr %1, align 1
  %29 = getelementptr i8, ptr %1, i64 16
  %30 = load <8 x i8>, ptr %29, align 1
  store <16 x i8> %28, ptr %27, align 1
  %31 = getelementptr i8, ptr %27, i64 16
  store <8 x i8> %30, ptr %31, align 1
  %next = add i64 %.035, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch30, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %32 = phi i64 [ %next8, %plain1 ], [ %4, %choose ]
  %33 = load i64, ptr %done, align 8
  %34 = load i64, ptr %allowance, align 8
  %35 = icmp uge i64 %33, %34
  br i1 %35, label %choose, label %plain1, !prof !0
strip10:
  %42 = load ptr, ptr %frame, align 8
  %43 = ptrtoint ptr %input to i64
  %44 = mul i64 %43, 1
  %45 = add i64 0, %44
  %46 = mul i64 %i, 24
  %47 = add i64 %45, %46
  %48 = freeze i64 %47
  %49 = inttoptr i64 %48 to ptr
  %50 = call i64 @farside.steps_inside(ptr %42, ptr %49, i64 24)
  %51 = call ptr @farside.buffered(ptr %42, ptr %49)
  %52 = icmp ne ptr %51, %49
  %53 = load ptr, ptr %frame, align 8
  %54 = getelementptr i8, ptr %53, i64 256
  %55 = ptrtoint ptr %input to i64
  %56 = mul i64 %55, 1
  %57 = add i64 0, %56
  %58 = mul i64 %i, 24
  %59 = add i64 %57, %58
  %60 = freeze i64 %59
  %61 = inttoptr i64 %60 to ptr
  %62 = call i64 @farside.steps_inside(ptr %54, ptr %61, i64 24)
  %63 = call ptr @farside.buffered(ptr %54, ptr %61)
  %64 = call i64 @farside.less(i64 %50, i64 48)
  %65 = call i64 @farside.less(i64 %62, i64 48)
  %66 = load ptr, ptr %frame, align 8
  %67 = getelementptr i8, ptr %66, i64 512
  %68 = call i64 @farside.iterations_left(ptr %67)
  %69 = call i64 @farside.iterations_left(ptr %countdown)
  %70 = mul i64 %i, 1
  %71 = add i64 1, %70
  %72 = freeze i64 %71
  %73 = freeze i64 %n
  %74 = sub i64 %73, %72
  %75 = icmp ult i64 %72, %73
  %76 = select i1 %75, i64 %74, i64 0
  %77 = udiv i64 %76, 1
  %78 = add i64 %77, 1
  %79 = call i64 @farside.least(i64 %64, i64 %65)
  %80 = call i64 @farside.least(i64 %79, i64 %68)
  %81 = call i64 @farside.least(i64 %80, i64 %69)
  %length = call i64 @farside.least(i64 %81, i64 %78)
  %82 = load ptr, ptr %frame, align 8
  %83 = getelementptr i8, ptr %82, i64 128
  %84 = load i64, ptr %83, align 8
  store i64 %84, ptr %3, align 8
  %85 = getelementptr i8, ptr %83, i64 8
  %86 = load i64, ptr %85, align 8
  %87 = getelementptr i8, ptr %3, i64 8
  store i64 %86, ptr %87, align 8
  %88 = getelementptr i8, ptr %83, i64 16
  %89 = load i64, ptr %88, align 8
  %90 = getelementptr i8, ptr %3, i64 16
  store i64 %89, ptr %90, align 8
  %91 = getelementptr i8, ptr %83, i64 24
  %92 = load i64, ptr %91, align 8
  %93 = getelementptr i8, ptr %3, i64 24
  store i64 %92, ptr %93, align 8
  %94 = getelementptr i8, ptr %83, i64 32
  %95 = load i64, ptr %94, align 8
  %96 = getelementptr i8, ptr %3, i64 32
  store i64 %95, ptr %96, align 8
  %97 = getelementptr i8, ptr %83, i64 40
  %98 = load i64, ptr %97, align 8
  %99 = getelementptr i8, ptr %3, i64 40
  store i64 %98, ptr %99, align 8
  %100 = getelementptr i8, ptr %83, i64 48
  %101 = load i64, ptr %100, align 8
  %102 = getelementptr i8, ptr %3, i64 48
  store i64 %101, ptr %102, align 8
  %103 = getelementptr i8, ptr %83, i64 56
  %104 = load i64, ptr %103, align 8
  %105 = getelementptr i8, ptr %3, i64 56
  store i64 %104, ptr %105, align 8
  %106 = load ptr, ptr %frame, align 8
  %107 = getelementptr i8, ptr %106, i64 384
  %108 = load i64, ptr %107, align 8
  store i64 %108, ptr %2, align 8
  %109 = getelementptr i8, ptr %107, i64 8
  %110 = load i64, ptr %109, align 8
  %111 = getelementptr i8, ptr %2, i64 8
  store i64 %110, ptr %111, align 8
  %112 = getelementptr i8, ptr %107, i64 16
  %113 = load i64, ptr %112, align 8
  %114 = getelementptr i8, ptr %2, i64 16
  store i64 %113, ptr %114, align 8
  %115 = getelementptr i8, ptr %107, i64 24
  %116 = load i64, ptr %115, align 8
  %117 = getelementptr i8, ptr %2, i64 24
  store i64 %116, ptr %117, align 8
  %118 = getelementptr i8, ptr %107, i64 32
  %119 = load i64, ptr %118, align 8
  %120 = getelementptr i8, ptr %2, i64 32
  store i64 %119, ptr %120, align 8
  %121 = getelementptr i8, ptr %107, i64 40
  %122 = load i64, ptr %121, align 8
  %123 = getelementptr i8, ptr %2, i64 40
  store i64 %122, ptr %123, align 8
  %124 = getelementptr i8, ptr %107, i64 48
  %125 = load i64, ptr %124, align 8
  %126 = getelementptr i8, ptr %2, i64 48
  store i64 %125, ptr %126, align 8
  %127 = getelementptr i8, ptr %107, i64 56
  %128 = load i64, ptr %127, align 8
  %129 = getelementptr i8, ptr %2, i64 56
  store i64 %128, ptr %129, align 8
  %130 = icmp ne i64 %length, 0
  br i1 %130, label %quick25, label %checked, !prof !1
quick25:
  %done11 = phi i64 [ %153, %quick23 ], [ 0, %strip10 ]
  %131 = phi i64 [ %next18, %quick23 ], [ %i, %strip10 ]
  %at12 = getelementptr [24 x i8], ptr %input, i64 %131
  %132 = mul i64 24, %done11
  %133 = getelementptr i8, ptr %51, i64 %132
  %key13 = load i64, ptr %133, align 1
  %counter14 = getelementptr i64, ptr %ends, i64 %key13
  %134 = load ptr, ptr %frame, align 8
  %135 = getelementptr i8, ptr %134, i64 128
  %136 = mul i64 24, %done11
  %137 = getelementptr i8, ptr %51, i64 %136
  %138 = getelementptr i8, ptr %137, i64 1152
  %139 = call ptr @farside.readable_ahead(ptr %137, ptr %138, i64 8, i1 %52)
  %140 = load i64, ptr %139, align 1
  %counter20 = getelementptr i64, ptr %ends, i64 %140
  call void @farside.prefetch(ptr %counter20)
  %141 = call i1 @farside.in_view(ptr %3, ptr %counter14)
  br i1 %141, label %quick27, label %end24, !prof !2
quick27:
  %end15 = load i64, ptr %counter14, align 8
  %longer16 = add i64 %end15, 1
  store i64 %longer16, ptr %counter14, align 8
  %place17 = getelementptr [24 x i8], ptr %out, i64 %end15
  %142 = mul i64 24, %done11
  %143 = getelementptr i8, ptr %63, i64 %142
  %144 = load <16 x i8>, ptr %143, align 1
  %145 = getelementptr i8, ptr %143, i64 16
  %146 = load <8 x i8>, ptr %145, align 1
  store <16 x i8> %144, ptr %1, align 1
  %147 = getelementptr i8, ptr %1, i64 16
  store <8 x i8> %146, ptr %147, align 1
  %148 = load ptr, ptr %frame, align 8
  %149 = getelementptr i8, ptr %148, i64 384
  %150 = call i1 @farside.may_scatter(ptr %2, ptr %place17, i64 24)
  br i1 %150, label %quick23, label %end26, !prof !2
quick23:
  %151 = call ptr @farside.scatter_next(ptr %2, ptr %place17, i64 24)
  store <16 x i8> %144, ptr %151, align 1
  %152 = getelementptr i8, ptr %151, i64 16
  store <8 x i8> %146, ptr %152, align 1
  %next18 = add i64 %131, 1
  %more19 = icmp ult i64 %next18, %n
  %153 = add i64 %done11, 1
  %154 = icmp ne i64 %153, %length
  br i1 %154, label %quick25, label %quick
quick:
  br i1 %more19, label %end21, label %end22
end21:
  %155 = load ptr, ptr %frame, align 8
  %156 = getelementptr i8, ptr %155, i64 512
  call void @farside.count_iterations(ptr %156, i64 %done11)
  call void @farside.count_iterations(ptr %countdown, i64 %done11)
  br label %switch30
end22:
  %157 = load ptr, ptr %frame, align 8
  %158 = getelementptr i8, ptr %157, i64 512
  call void @farside.count_iterations(ptr %158, i64 %done11)
  call void @farside.count_iterations(ptr %countdown, i64 %done11)
  br label %exit
end24:
  %159 = load ptr, ptr %frame, align 8
  %160 = getelementptr i8, ptr %159, i64 512
  call void @farside.count_iterations(ptr %160, i64 %done11)
  call void @farside.count_iterations(ptr %countdown, i64 %done11)
  br label %checked29
end26:
  %161 = load ptr, ptr %frame, align 8
  %162 = getelementptr i8, ptr %161, i64 512
  call void @farside.count_iterations(ptr %162, i64 %done11)
  call void @farside.count_iterations(ptr %countdown, i64 %done11)
  br label %loop
}
define internal void @f.runahead(ptr %frame, ptr %0) #8 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 512
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load ptr, ptr %6, align 8
  %8 = getelementptr i8, ptr %0, i64 32
  %9 = load i64, ptr %8, align 8
  %10 = call i64 @farside.runahead.first(ptr %runahead)
  %11 = call i32 @farside.runahead.order(i64 %10)
  br label %next
stop:
  %.05 = phi i32 [ %14, %begin ], [ %14, %found ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.05)
  ret void
next:
  %.06 = phi i64 [ %3, %entry ], [ %31, %edge ]
  %.1 = phi i32 [ %11, %entry ], [ %14, %edge ]
  %.0 = phi i64 [ %10, %entry ], [ %13, %edge ]
  %12 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %12, label %begin, label %pause
begin:
  %13 = add i64 %.0, 1
  %14 = call i32 @farside.runahead.order(i64 %.0)
  %15 = getelementptr [24 x i8], ptr %1, i64 %.06
  %16 = freeze ptr %15
  %17 = call ptr @farside.load_ahead(ptr %frame, ptr %16, i32 %14)
  %18 = icmp eq ptr %17, null
  br i1 %18, label %stop, label %found
pause:
  %19 = freeze i64 %.06
  %20 = getelementptr i8, ptr %0, i64 8
  store i64 %19, ptr %20, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %21 = load i64, ptr %17, align 1
  %22 = getelementptr i64, ptr %5, i64 %21
  %23 = getelementptr i8, ptr %frame, i64 128
  %24 = freeze ptr %22
  %25 = call ptr @farside.load_ahead(ptr %23, ptr %24, i32 %14)
  %26 = icmp eq ptr %25, null
  br i1 %26, label %stop, label %found1
found1:
  %27 = load i64, ptr %25, align 1
  %28 = getelementptr [24 x i8], ptr %7, i64 %27
  %29 = getelementptr i8, ptr %frame, i64 384
  %30 = freeze ptr %28
  call void @farside.want(ptr %29, ptr %30, i32 %14)
  %31 = add i64 %.06, 1
  %32 = icmp ult i64 %31, %9
  %33 = freeze i1 %32
  br i1 %33, label %edge, label %end, !prof !2
end:
  call void @farside.runahead.end(ptr %runahead, i32 %14)
  br label %edge
edge:
  br label %next
}
