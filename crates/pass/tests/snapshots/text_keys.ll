; A chain is probed for a text key, and the row that is found is updated. The key is read from the row's buffer, and the slice compares it too.
; holds: ; Gather [8, 16, 12]
; holds: text.byte
; holds: @farside.load_hashed_ahead

declare i32 @strcmp(ptr, ptr) nounwind willreturn memory(argmem: read)

define void @f(ptr %heads, ptr %keys, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %done ]
  %key = getelementptr [32 x i8], ptr %keys, i64 %i
  %hash = load i64, ptr %key ; plan: stream
  %head.at = getelementptr ptr, ptr %heads, i64 %hash
  %head = load ptr, ptr %head.at ; plan: gather 8
  br label %probe
probe:
  %row = phi ptr [ %head, %loop ], [ %following, %other ]
  %order = call i32 @strcmp(ptr %row, ptr %key) ; plan: gather 16 in rows from stream
  %is_same = icmp eq i32 %order, 0
  br i1 %is_same, label %found, label %other
other:
  %link = getelementptr i8, ptr %row, i64 24
  %following = load ptr, ptr %link ; plan: gather 8 in rows
  br label %probe
found:
  %match = phi ptr [ %row, %probe ]
  %mark = getelementptr i8, ptr %match, i64 32
  store i64 %i, ptr %mark ; plan: gather 8 in rows
  br label %done
done:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3]
; Gather [5] of [(0, 8)]
; Gather [8, 16, 12]
; Stream [8]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (5, 0, 0, 64, 1, 0.000000e+00, 3.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (2, 0, 1, 0, 0, 0, -1) (3, 0, 1, 0, 0, 0, -1) (2, 1, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1)
define void @f(ptr %heads, ptr %keys, i64 %n) #1 {
before:
  %sector36 = alloca [256 x i8], align 16
  %sector = alloca [256 x i8], align 16
  %0 = alloca [4 x i64], align 8
  %1 = alloca [8 x i64], align 8
  %allowance = alloca i64, align 8
  store i64 65536, ptr %allowance, align 8
  %countdown = alloca i64, align 8
  store i64 0, ptr %countdown, align 8
  %done1 = alloca i64, align 8
  store i64 0, ptr %done1, align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  br label %choose
choose:
  %2 = phi i64 [ 0, %before ], [ %50, %switch ], [ %i, %switch35 ]
  %3 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done1, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %3, label %switch, label %switch35
switch35:
  %i = phi i64 [ %next, %found ], [ %2, %choose ]
  %4 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %4, label %choose, label %count, !prof !0
count:
  %5 = load ptr, ptr %frame, align 8
  %6 = getelementptr i8, ptr %5, i64 768
  %7 = call i1 @farside.look_due(ptr %6)
  br i1 %7, label %look, label %loop, !prof !0
look:
  store ptr %keys, ptr %0, align 8
  %8 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 16
  store ptr %heads, ptr %9, align 8
  %10 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %10, align 8
  call void @farside.look_ahead(ptr %6, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %key = getelementptr [32 x i8], ptr %keys, i64 %i
  %11 = load ptr, ptr %frame, align 8
  %12 = call ptr @farside.stream(ptr %11, ptr %key)
  %hash = load i64, ptr %12, align 1
  %head.at = getelementptr ptr, ptr %heads, i64 %hash
  %13 = load ptr, ptr %frame, align 8
  %14 = getelementptr i8, ptr %13, i64 128
  %15 = call ptr @farside.gather(ptr %14, ptr %head.at, i64 0)
  %head = load ptr, ptr %15, align 1
  br label %text
text:
  %row = phi ptr [ %head, %loop ], [ %following, %other ]
  %16 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %17 = freeze i1 true
  br i1 %17, label %head34, label %text.whole
head34:
  %18 = phi i64 [ %137, %end28 ], [ %33, %text.more ], [ 0, %text ]
  %19 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %20 = load ptr, ptr %frame, align 8
  %21 = getelementptr i8, ptr %20, i64 256
  %22 = call i1 @farside.is_open(ptr %21)
  br i1 %22, label %strip25, label %checked
checked:
  %23 = getelementptr i8, ptr %row, i64 %18
  %24 = load ptr, ptr %frame, align 8
  %25 = getelementptr i8, ptr %24, i64 256
  br label %text.byte
text.byte:
  %.038 = phi i64 [ %127, %end31 ], [ %18, %checked ]
  %.037 = phi ptr [ %128, %end31 ], [ %23, %checked ]
  %.0 = phi ptr [ %130, %end31 ], [ %25, %checked ]
  %26 = call ptr @farside.hashed(ptr %.0, ptr %.037, i64 1, i64 64, i1 false)
  %27 = load i8, ptr %26, align 1
  %28 = getelementptr i8, ptr %key, i64 %.038
  %29 = load ptr, ptr %frame, align 8
  %30 = getelementptr i8, ptr %29, i64 384
  %31 = call ptr @farside.stream(ptr %30, ptr %28)
  %32 = load i8, ptr %31, align 1
  %33 = add i64 %.038, 1
  %34 = icmp eq i8 %27, 0
  %35 = icmp ne i8 %27, %32
  %36 = or i1 %34, %35
  %37 = zext i8 %27 to i32
  %38 = zext i8 %32 to i32
  %39 = sub i32 %37, %38
  br i1 %36, label %probe, label %text.more
text.more:
  %40 = icmp ult i64 %33, 256
  br i1 %40, label %head34, label %text.whole
text.whole:
  call void @farside.leave(ptr %frame, ptr %countdown)
  %41 = call ptr @farside.check_out_string(ptr %row, ptr %sector)
  %42 = call ptr @farside.check_out_string(ptr %key, ptr %sector36)
  %order = call i32 @strcmp(ptr %41, ptr %42)
  call void @farside.resume(ptr %frame, ptr %countdown, ptr @farside.nest)
  br label %probe
probe:
  %43 = phi i32 [ %order, %text.whole ], [ %39, %text.byte ], [ %143, %end ]
  %is_same = icmp eq i32 %43, 0
  br i1 %is_same, label %found, label %other
other:
  %link = getelementptr i8, ptr %row, i64 24
  %44 = load ptr, ptr %frame, align 8
  %45 = getelementptr i8, ptr %44, i64 640
  %46 = call ptr @farside.hashed(ptr %45, ptr %link, i64 8, i64 64, i1 false)
  %following = load ptr, ptr %46, align 1
  br label %text
found:
  %match = phi ptr [ %row, %probe ]
  %mark = getelementptr i8, ptr %match, i64 32
  %47 = load ptr, ptr %frame, align 8
  %48 = getelementptr i8, ptr %47, i64 512
  %49 = call ptr @farside.hashed(ptr %48, ptr %mark, i64 8, i64 64, i1 true)
  store i64 %i, ptr %49, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch35, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done1, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %50 = phi i64 [ %next21, %plain11 ], [ %2, %choose ]
  %51 = load i64, ptr %done1, align 8
  %52 = load i64, ptr %allowance, align 8
  %53 = icmp uge i64 %51, %52
  br i1 %53, label %choose, label %plain2, !prof !0
strip25:
  %77 = load ptr, ptr %frame, align 8
  %78 = getelementptr i8, ptr %77, i64 384
  %79 = ptrtoint ptr %keys to i64
  %80 = mul i64 %79, 1
  %81 = add i64 0, %80
  %82 = mul i64 %i, 32
  %83 = add i64 %81, %82
  %84 = mul i64 %18, 1
  %85 = add i64 %83, %84
  %86 = freeze i64 %85
  %87 = inttoptr i64 %86 to ptr
  %88 = call i64 @farside.steps_inside(ptr %78, ptr %87, i64 1)
  %89 = call ptr @farside.buffered(ptr %78, ptr %87)
  %90 = call i64 @farside.less(i64 %88, i64 0)
  %91 = call i64 @farside.iterations_left(ptr %countdown)
  %92 = mul i64 %18, 1
  %93 = add i64 1, %92
  %94 = freeze i64 %93
  %95 = freeze i64 256
  %96 = sub i64 %95, %94
  %97 = icmp ult i64 %94, %95
  %98 = select i1 %97, i64 %96, i64 0
  %99 = udiv i64 %98, 1
  %100 = add i64 %99, 1
  %101 = call i64 @farside.least(i64 %90, i64 %91)
  %length = call i64 @farside.least(i64 %101, i64 %100)
  %102 = load ptr, ptr %frame, align 8
  %103 = getelementptr i8, ptr %102, i64 256
  %104 = load i64, ptr %103, align 8
  store i64 %104, ptr %1, align 8
  %105 = getelementptr i8, ptr %103, i64 8
  %106 = load i64, ptr %105, align 8
  %107 = getelementptr i8, ptr %1, i64 8
  store i64 %106, ptr %107, align 8
  %108 = getelementptr i8, ptr %103, i64 16
  %109 = load i64, ptr %108, align 8
  %110 = getelementptr i8, ptr %1, i64 16
  store i64 %109, ptr %110, align 8
  %111 = getelementptr i8, ptr %103, i64 24
  %112 = load i64, ptr %111, align 8
  %113 = getelementptr i8, ptr %1, i64 24
  store i64 %112, ptr %113, align 8
  %114 = getelementptr i8, ptr %103, i64 32
  %115 = load i64, ptr %114, align 8
  %116 = getelementptr i8, ptr %1, i64 32
  store i64 %115, ptr %116, align 8
  %117 = getelementptr i8, ptr %103, i64 40
  %118 = load i64, ptr %117, align 8
  %119 = getelementptr i8, ptr %1, i64 40
  store i64 %118, ptr %119, align 8
  %120 = getelementptr i8, ptr %103, i64 48
  %121 = load i64, ptr %120, align 8
  %122 = getelementptr i8, ptr %1, i64 48
  store i64 %121, ptr %122, align 8
  %123 = getelementptr i8, ptr %103, i64 56
  %124 = load i64, ptr %123, align 8
  %125 = getelementptr i8, ptr %1, i64 56
  store i64 %124, ptr %125, align 8
  %126 = icmp ne i64 %length, 0
  br i1 %126, label %quick32, label %checked, !prof !1
quick32:
  %done27 = phi i64 [ %145, %quick30 ], [ 0, %strip25 ]
  %127 = phi i64 [ %137, %quick30 ], [ %18, %strip25 ]
  %128 = getelementptr i8, ptr %row, i64 %127
  %129 = load ptr, ptr %frame, align 8
  %130 = getelementptr i8, ptr %129, i64 256
  %131 = call i1 @farside.in_view(ptr %1, ptr %128)
  br i1 %131, label %quick, label %end31, !prof !2
quick:
  %132 = freeze ptr %128
  %133 = load i8, ptr %132, align 1
  %134 = mul i64 1, %done27
  %135 = getelementptr i8, ptr %89, i64 %134
  %136 = load i8, ptr %135, align 1
  %137 = add i64 %127, 1
  %138 = icmp eq i8 %133, 0
  %139 = icmp ne i8 %133, %136
  %140 = or i1 %138, %139
  %141 = zext i8 %133 to i32
  %142 = zext i8 %136 to i32
  %143 = sub i32 %141, %142
  br i1 %140, label %end, label %quick30
quick30:
  %144 = icmp ult i64 %137, 256
  %145 = add i64 %done27, 1
  %146 = icmp ne i64 %145, %length
  br i1 %146, label %quick32, label %quick26
quick26:
  br i1 %144, label %end28, label %end29
end:
  call void @farside.count_iterations(ptr %countdown, i64 %done27)
  br label %probe
end28:
  call void @farside.count_iterations(ptr %countdown, i64 %done27)
  br label %head34
end29:
  call void @farside.count_iterations(ptr %countdown, i64 %done27)
  br label %text.whole
end31:
  call void @farside.count_iterations(ptr %countdown, i64 %done27)
  br label %text.byte
}
define internal void @f.runahead(ptr %frame, ptr %0) #10 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 768
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = alloca i16, align 2
  store i16 0, ptr %6, align 2
  %7 = getelementptr i8, ptr %0, i64 24
  %8 = load i64, ptr %7, align 8
  %9 = call i64 @farside.runahead.first(ptr %runahead)
  %10 = call i32 @farside.runahead.order(i64 %9)
  %11 = call ptr @farside.runahead.waiting(ptr %runahead)
  %12 = icmp eq ptr %11, null
  br i1 %12, label %next, label %dispatch
stop:
  %.091 = phi i32 [ %15, %begin ], [ %15, %suspend ], [ %15, %suspend23 ], [ %15, %found25 ], [ %15, %suspend36 ], [ %15, %found38 ], [ %15, %edge30 ], [ %.1, %pause ], [ %146, %suspend62 ], [ %.5, %suspend69 ], [ %.5, %found71 ], [ %.6, %suspend81 ], [ %.6, %found83 ], [ %.5, %edge76 ], [ %.2, %pause85 ], [ %.2, %resume ]
  call void @farside.runahead.return(ptr %runahead, i32 %.091)
  ret void
next:
  %.092 = phi i64 [ %71, %edge34 ], [ %84, %edge50 ], [ %3, %entry ]
  %.1 = phi i32 [ %15, %edge34 ], [ %15, %edge50 ], [ %10, %entry ]
  %.090 = phi i64 [ %14, %edge34 ], [ %14, %edge50 ], [ %9, %entry ]
  %13 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.090)
  br i1 %13, label %begin, label %pause
begin:
  %14 = add i64 %.090, 1
  %15 = call i32 @farside.runahead.order(i64 %.090)
  store i16 -1, ptr %6, align 2
  %16 = getelementptr [32 x i8], ptr %1, i64 %.092
  %17 = freeze ptr %16
  %18 = call ptr @farside.load_ahead(ptr %frame, ptr %17, i32 %15)
  %19 = icmp eq ptr %18, null
  br i1 %19, label %stop, label %found
pause:
  %20 = freeze i64 %.092
  %21 = getelementptr i8, ptr %0, i64 8
  store i64 %20, ptr %21, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %22 = load i64, ptr %18, align 1
  %23 = getelementptr ptr, ptr %5, i64 %22
  %24 = getelementptr i8, ptr %frame, i64 128
  %25 = freeze ptr %23
  %26 = call ptr @farside.load_gathered_ahead(ptr %24, ptr %25, i32 %15, i64 0, ptr %6)
  %27 = icmp eq ptr %26, null
  br i1 %27, label %suspend, label %found19
found19:
  %28 = load ptr, ptr %26, align 1
  br label %run1
run1:
  %.097 = phi ptr [ %28, %found19 ], [ %49, %found38 ]
  br label %run3
run3:
  %.0102 = phi i64 [ 0, %run1 ], [ %41, %edge30 ]
  %29 = getelementptr i8, ptr %.097, i64 %.0102
  %30 = getelementptr i8, ptr %frame, i64 256
  %31 = freeze ptr %29
  %32 = call ptr @farside.load_hashed_ahead(ptr %30, ptr %31, i32 %15, i64 1, i64 64)
  %33 = icmp eq ptr %32, null
  br i1 %33, label %suspend23, label %found25
found25:
  %34 = load i8, ptr %32, align 1
  %35 = getelementptr i8, ptr %16, i64 %.0102
  %36 = getelementptr i8, ptr %frame, i64 384
  %37 = freeze ptr %35
  %38 = call ptr @farside.load_ahead(ptr %36, ptr %37, i32 %15)
  %39 = icmp eq ptr %38, null
  br i1 %39, label %stop, label %found26
found26:
  %40 = load i8, ptr %38, align 1
  %41 = add i64 %.0102, 1
  %42 = icmp eq i8 %34, 0
  %43 = icmp ne i8 %34, %40
  %44 = or i1 %42, %43
  %45 = zext i8 %34 to i32
  %46 = zext i8 %40 to i32
  %47 = sub i32 %45, %46
  %48 = freeze i1 %44
  br i1 %48, label %edge29, label %edge30
found38:
  %49 = load ptr, ptr %77, align 1
  %50 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %50, label %run1, label %stop
suspend:
  %51 = call ptr @farside.runahead.suspend(ptr %runahead, i64 40)
  %52 = icmp eq ptr %51, null
  br i1 %52, label %stop, label %save
save:
  store i16 0, ptr %51, align 2
  %53 = getelementptr i8, ptr %51, i64 18
  %54 = load i16, ptr %6, align 2
  store i16 %54, ptr %53, align 1
  %55 = getelementptr i8, ptr %51, i64 20
  store i32 %15, ptr %55, align 1
  %56 = getelementptr i8, ptr %51, i64 24
  store ptr %16, ptr %56, align 1
  %57 = getelementptr i8, ptr %51, i64 32
  store ptr %23, ptr %57, align 1
  br label %edge47
suspend23:
  %58 = call ptr @farside.runahead.suspend(ptr %runahead, i64 40)
  %59 = icmp eq ptr %58, null
  br i1 %59, label %stop, label %save24
save24:
  store i16 1, ptr %58, align 2
  %60 = getelementptr i8, ptr %58, i64 4
  store i32 %15, ptr %60, align 1
  %61 = getelementptr i8, ptr %58, i64 8
  store ptr %16, ptr %61, align 1
  %62 = getelementptr i8, ptr %58, i64 16
  store ptr %.097, ptr %62, align 1
  %63 = getelementptr i8, ptr %58, i64 24
  store i64 %.0102, ptr %63, align 1
  %64 = getelementptr i8, ptr %58, i64 32
  store ptr %29, ptr %64, align 1
  br label %edge47
edge29:
  %65 = icmp eq i32 %47, 0
  %66 = freeze i1 %65
  br i1 %66, label %edge31, label %edge32
edge30:
  %67 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %67, label %run3, label %stop
edge31:
  %68 = getelementptr i8, ptr %.097, i64 32
  %69 = getelementptr i8, ptr %frame, i64 512
  %70 = freeze ptr %68
  call void @farside.want_hashed(ptr %69, ptr %70, i32 %15, i64 8, i64 64)
  %71 = add i64 %.092, 1
  %72 = icmp ult i64 %71, %8
  %73 = freeze i1 %72
  br i1 %73, label %edge34, label %end, !prof !2
edge32:
  %74 = getelementptr i8, ptr %.097, i64 24
  %75 = getelementptr i8, ptr %frame, i64 640
  %76 = freeze ptr %74
  %77 = call ptr @farside.load_hashed_ahead(ptr %75, ptr %76, i32 %15, i64 8, i64 64)
  %78 = icmp eq ptr %77, null
  br i1 %78, label %suspend36, label %found38
end:
  call void @farside.runahead.end(ptr %runahead, i32 %15)
  br label %edge34
edge34:
  br label %next
suspend36:
  %79 = call ptr @farside.runahead.suspend(ptr %runahead, i64 40)
  %80 = icmp eq ptr %79, null
  br i1 %80, label %stop, label %save37
save37:
  store i16 2, ptr %79, align 2
  %81 = getelementptr i8, ptr %79, i64 20
  store i32 %15, ptr %81, align 1
  %82 = getelementptr i8, ptr %79, i64 24
  store ptr %16, ptr %82, align 1
  %83 = getelementptr i8, ptr %79, i64 32
  store ptr %.097, ptr %83, align 1
  br label %edge47
edge47:
  %84 = add i64 %.092, 1
  %85 = icmp ult i64 %84, %8
  %86 = freeze i1 %85
  br i1 %86, label %edge50, label %end48, !prof !2
end48:
  call void @farside.runahead.end(ptr %runahead, i32 %15)
  br label %edge50
edge50:
  br label %next
dispatch:
  %.2 = phi i32 [ %10, %entry ], [ %146, %save63 ], [ %.5, %save70 ], [ %.5, %edge77 ], [ %.6, %save82 ]
  %.0 = phi ptr [ %11, %entry ], [ %141, %save63 ], [ %141, %save70 ], [ %141, %edge77 ], [ %141, %save82 ]
  %87 = call i1 @farside.runahead.may_resume(ptr %runahead, ptr %.0)
  br i1 %87, label %resume, label %pause85
found64:
  %88 = load ptr, ptr %153, align 1
  br label %rest52
rest52:
  %.198 = phi ptr [ %88, %found64 ], [ %114, %found83 ]
  %.093 = phi ptr [ %148, %found64 ], [ %.396, %found83 ]
  %.3 = phi i32 [ %146, %found64 ], [ %.6, %found83 ]
  br label %rest54
rest54:
  %.1103 = phi i64 [ 0, %rest52 ], [ %101, %edge76 ]
  %.299 = phi ptr [ %.198, %rest52 ], [ %.3100, %edge76 ]
  %.194 = phi ptr [ %.093, %rest52 ], [ %.295, %edge76 ]
  %.4 = phi i32 [ %.3, %rest52 ], [ %.5, %edge76 ]
  %89 = getelementptr i8, ptr %.299, i64 %.1103
  br label %retry68
retry68:
  %.0105 = phi ptr [ %89, %rest54 ], [ %164, %restore86 ]
  %.2104 = phi i64 [ %.1103, %rest54 ], [ %162, %restore86 ]
  %.3100 = phi ptr [ %.299, %rest54 ], [ %160, %restore86 ]
  %.295 = phi ptr [ %.194, %rest54 ], [ %158, %restore86 ]
  %.5 = phi i32 [ %.4, %rest54 ], [ %156, %restore86 ]
  %90 = getelementptr i8, ptr %frame, i64 256
  %91 = freeze ptr %.0105
  %92 = call ptr @farside.load_hashed_ahead(ptr %90, ptr %91, i32 %.5, i64 1, i64 64)
  %93 = icmp eq ptr %92, null
  br i1 %93, label %suspend69, label %found71
found71:
  %94 = load i8, ptr %92, align 1
  %95 = getelementptr i8, ptr %.295, i64 %.2104
  %96 = getelementptr i8, ptr %frame, i64 384
  %97 = freeze ptr %95
  %98 = call ptr @farside.load_ahead(ptr %96, ptr %97, i32 %.5)
  %99 = icmp eq ptr %98, null
  br i1 %99, label %stop, label %found72
found72:
  %100 = load i8, ptr %98, align 1
  %101 = add i64 %.2104, 1
  %102 = icmp eq i8 %94, 0
  %103 = icmp ne i8 %94, %100
  %104 = or i1 %102, %103
  %105 = zext i8 %94 to i32
  %106 = zext i8 %100 to i32
  %107 = sub i32 %105, %106
  %108 = freeze i1 %104
  br i1 %108, label %edge75, label %edge76
retry80:
  %.4101 = phi ptr [ %.3100, %edge78 ], [ %170, %restore88 ]
  %.396 = phi ptr [ %.295, %edge78 ], [ %168, %restore88 ]
  %.6 = phi i32 [ %.5, %edge78 ], [ %166, %restore88 ]
  %109 = getelementptr i8, ptr %.4101, i64 24
  %110 = getelementptr i8, ptr %frame, i64 640
  %111 = freeze ptr %109
  %112 = call ptr @farside.load_hashed_ahead(ptr %110, ptr %111, i32 %.6, i64 8, i64 64)
  %113 = icmp eq ptr %112, null
  br i1 %113, label %suspend81, label %found83
found83:
  %114 = load ptr, ptr %112, align 1
  %115 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %115, label %rest52, label %stop
suspend62:
  %116 = call ptr @farside.runahead.suspend(ptr %runahead, i64 40)
  %117 = icmp eq ptr %116, null
  br i1 %117, label %stop, label %save63
save63:
  store i16 0, ptr %116, align 2
  %118 = getelementptr i8, ptr %116, i64 18
  %119 = load i16, ptr %6, align 2
  store i16 %119, ptr %118, align 1
  %120 = getelementptr i8, ptr %116, i64 20
  store i32 %146, ptr %120, align 1
  %121 = getelementptr i8, ptr %116, i64 24
  store ptr %148, ptr %121, align 1
  %122 = getelementptr i8, ptr %116, i64 32
  store ptr %150, ptr %122, align 1
  br label %dispatch
suspend69:
  %123 = call ptr @farside.runahead.suspend(ptr %runahead, i64 40)
  %124 = icmp eq ptr %123, null
  br i1 %124, label %stop, label %save70
save70:
  store i16 1, ptr %123, align 2
  %125 = getelementptr i8, ptr %123, i64 4
  store i32 %.5, ptr %125, align 1
  %126 = getelementptr i8, ptr %123, i64 8
  store ptr %.295, ptr %126, align 1
  %127 = getelementptr i8, ptr %123, i64 16
  store ptr %.3100, ptr %127, align 1
  %128 = getelementptr i8, ptr %123, i64 24
  store i64 %.2104, ptr %128, align 1
  %129 = getelementptr i8, ptr %123, i64 32
  store ptr %.0105, ptr %129, align 1
  br label %dispatch
edge75:
  %130 = icmp eq i32 %107, 0
  %131 = freeze i1 %130
  br i1 %131, label %edge77, label %edge78
edge76:
  %132 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %132, label %rest54, label %stop
edge77:
  %133 = getelementptr i8, ptr %.3100, i64 32
  %134 = getelementptr i8, ptr %frame, i64 512
  %135 = freeze ptr %133
  call void @farside.want_hashed(ptr %134, ptr %135, i32 %.5, i64 8, i64 64)
  br label %dispatch
edge78:
  br label %retry80
suspend81:
  %136 = call ptr @farside.runahead.suspend(ptr %runahead, i64 40)
  %137 = icmp eq ptr %136, null
  br i1 %137, label %stop, label %save82
save82:
  store i16 2, ptr %136, align 2
  %138 = getelementptr i8, ptr %136, i64 20
  store i32 %.6, ptr %138, align 1
  %139 = getelementptr i8, ptr %136, i64 24
  store ptr %.396, ptr %139, align 1
  %140 = getelementptr i8, ptr %136, i64 32
  store ptr %.4101, ptr %140, align 1
  br label %dispatch
resume:
  %141 = getelementptr i8, ptr %.0, i64 40
  call void @farside.runahead.prefetch_contexts(ptr %.0, i64 40)
  %142 = load i16, ptr %.0, align 2
  switch i16 %142, label %stop [
    i16 0, label %restore
    i16 1, label %restore86
    i16 2, label %restore88
  ]
pause85:
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
restore:
  %143 = getelementptr i8, ptr %.0, i64 18
  %144 = load i16, ptr %143, align 1
  store i16 %144, ptr %6, align 2
  %145 = getelementptr i8, ptr %.0, i64 20
  %146 = load i32, ptr %145, align 1
  %147 = getelementptr i8, ptr %.0, i64 24
  %148 = load ptr, ptr %147, align 1
  %149 = getelementptr i8, ptr %.0, i64 32
  %150 = load ptr, ptr %149, align 1
  %151 = getelementptr i8, ptr %frame, i64 128
  %152 = freeze ptr %150
  %153 = call ptr @farside.load_gathered_ahead(ptr %151, ptr %152, i32 %146, i64 0, ptr %6)
  %154 = icmp eq ptr %153, null
  br i1 %154, label %suspend62, label %found64
restore86:
  %155 = getelementptr i8, ptr %.0, i64 4
  %156 = load i32, ptr %155, align 1
  %157 = getelementptr i8, ptr %.0, i64 8
  %158 = load ptr, ptr %157, align 1
  %159 = getelementptr i8, ptr %.0, i64 16
  %160 = load ptr, ptr %159, align 1
  %161 = getelementptr i8, ptr %.0, i64 24
  %162 = load i64, ptr %161, align 1
  %163 = getelementptr i8, ptr %.0, i64 32
  %164 = load ptr, ptr %163, align 1
  br label %retry68
restore88:
  %165 = getelementptr i8, ptr %.0, i64 20
  %166 = load i32, ptr %165, align 1
  %167 = getelementptr i8, ptr %.0, i64 24
  %168 = load ptr, ptr %167, align 1
  %169 = getelementptr i8, ptr %.0, i64 32
  %170 = load ptr, ptr %169, align 1
  br label %retry80
}
