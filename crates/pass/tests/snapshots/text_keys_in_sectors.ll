; A chain in sectors is probed for a text key. The loop keeps its call, and the slice compares the bytes, so it follows the chain as far.
; holds: text.byte
; holds: freeze i1 false
; holds: @farside.check_out_string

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
  %order = call i32 @strcmp(ptr %row, ptr %key) ; plan: shared in rows from stream
  %is_same = icmp eq i32 %order, 0
  br i1 %is_same, label %found, label %other
other:
  %link = getelementptr i8, ptr %row, i64 24
  %following = load ptr, ptr %link ; plan: shared in rows
  br label %probe
found:
  %match = phi ptr [ %row, %probe ]
  %mark = getelementptr i8, ptr %match, i64 32
  store i64 %i, ptr %mark ; plan: shared in rows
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
; Shared [8, 16, 12]
; Shared [8]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (7, 0, 0, 0, 0, 0.000000e+00, 3.000000e+00) (7, 0, 0, 0, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (2, 0, 1, 0, 0, 0, -1) (3, 0, 1, 0, 0, 0, -1) (2, 1, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1)
define void @f(ptr %heads, ptr %keys, i64 %n) #1 {
before:
  %sector34 = alloca [256 x i8], align 16
  %sector = alloca [256 x i8], align 16
  %0 = alloca [4 x i64], align 8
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
  %1 = phi i64 [ 0, %before ], [ %83, %switch ], [ %i, %switch33 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done1, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch33
switch33:
  %i = phi i64 [ %next, %found ], [ %1, %choose ]
  %3 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %3, label %choose, label %count, !prof !0
count:
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 768
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %loop, !prof !0
look:
  store ptr %keys, ptr %0, align 8
  %7 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 16
  store ptr %heads, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %9, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %key = getelementptr [32 x i8], ptr %keys, i64 %i
  %10 = load ptr, ptr %frame, align 8
  %11 = call ptr @farside.stream(ptr %10, ptr %key)
  %hash = load i64, ptr %11, align 1
  %head.at = getelementptr ptr, ptr %heads, i64 %hash
  %12 = load ptr, ptr %frame, align 8
  %13 = getelementptr i8, ptr %12, i64 128
  %14 = call ptr @farside.gather(ptr %13, ptr %head.at, i64 0)
  %head = load ptr, ptr %14, align 1
  br label %text
text:
  %row = phi ptr [ %head, %loop ], [ %following, %other ]
  %15 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %16 = freeze i1 false
  br i1 %16, label %head32, label %text.whole
head32:
  %17 = phi i64 [ %117, %end28 ], [ %66, %text.more ], [ 0, %text ]
  %18 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %19 = load ptr, ptr %frame, align 8
  %20 = getelementptr i8, ptr %19, i64 256
  %21 = ptrtoint ptr %row to i64
  %22 = mul i64 %21, 1
  %23 = add i64 0, %22
  %24 = mul i64 %17, 1
  %25 = add i64 %23, %24
  %26 = freeze i64 %25
  %27 = inttoptr i64 %26 to ptr
  %28 = call i64 @farside.steps_inside(ptr %20, ptr %27, i64 1)
  %29 = load ptr, ptr %frame, align 8
  %30 = getelementptr i8, ptr %29, i64 384
  %31 = ptrtoint ptr %keys to i64
  %32 = mul i64 %31, 1
  %33 = add i64 0, %32
  %34 = mul i64 %i, 32
  %35 = add i64 %33, %34
  %36 = mul i64 %17, 1
  %37 = add i64 %35, %36
  %38 = freeze i64 %37
  %39 = inttoptr i64 %38 to ptr
  %40 = call i64 @farside.steps_inside(ptr %30, ptr %39, i64 1)
  %41 = call i64 @farside.less(i64 %28, i64 0)
  %42 = call i64 @farside.less(i64 %40, i64 0)
  %43 = call i64 @farside.iterations_left(ptr %countdown)
  %44 = mul i64 %17, 1
  %45 = add i64 1, %44
  %46 = freeze i64 %45
  %47 = freeze i64 256
  %48 = sub i64 %47, %46
  %49 = icmp ult i64 %46, %47
  %50 = select i1 %49, i64 %48, i64 0
  %51 = udiv i64 %50, 1
  %52 = add i64 %51, 1
  %53 = call i64 @farside.least(i64 %41, i64 %42)
  %54 = call i64 @farside.least(i64 %53, i64 %43)
  %length = call i64 @farside.least(i64 %54, i64 %52)
  %55 = icmp ne i64 %length, 0
  br i1 %55, label %quick, label %text.byte, !prof !1
text.byte:
  %56 = getelementptr i8, ptr %row, i64 %17
  %57 = load ptr, ptr %frame, align 8
  %58 = getelementptr i8, ptr %57, i64 256
  call void @farside.mapped(ptr %58, ptr %56, i64 1)
  %59 = call ptr @farside.check_out(ptr %56, i64 0, i64 1, ptr %sector)
  %60 = load i8, ptr %59, align 1
  %61 = getelementptr i8, ptr %key, i64 %17
  %62 = load ptr, ptr %frame, align 8
  %63 = getelementptr i8, ptr %62, i64 384
  call void @farside.mapped(ptr %63, ptr %61, i64 1)
  %64 = call ptr @farside.check_out(ptr %61, i64 0, i64 1, ptr %sector)
  %65 = load i8, ptr %64, align 1
  %66 = add i64 %17, 1
  %67 = icmp eq i8 %60, 0
  %68 = icmp ne i8 %60, %65
  %69 = or i1 %67, %68
  %70 = zext i8 %60 to i32
  %71 = zext i8 %65 to i32
  %72 = sub i32 %70, %71
  br i1 %69, label %probe, label %text.more
text.more:
  %73 = icmp ult i64 %66, 256
  br i1 %73, label %head32, label %text.whole
text.whole:
  %74 = call ptr @farside.check_out_string(ptr %row, ptr %sector)
  %75 = call ptr @farside.check_out_string(ptr %key, ptr %sector34)
  %order = call i32 @strcmp(ptr %74, ptr %75)
  br label %probe
probe:
  %76 = phi i32 [ %order, %text.whole ], [ %72, %text.byte ], [ %123, %end ]
  %is_same = icmp eq i32 %76, 0
  br i1 %is_same, label %found, label %other
other:
  %link = getelementptr i8, ptr %row, i64 24
  %77 = load ptr, ptr %frame, align 8
  %78 = getelementptr i8, ptr %77, i64 640
  call void @farside.mapped(ptr %78, ptr %link, i64 8)
  %79 = call ptr @farside.check_out(ptr %link, i64 0, i64 8, ptr %sector)
  %following = load ptr, ptr %79, align 1
  br label %text
found:
  %match = phi ptr [ %row, %probe ]
  %mark = getelementptr i8, ptr %match, i64 32
  %80 = load ptr, ptr %frame, align 8
  %81 = getelementptr i8, ptr %80, i64 512
  call void @farside.mapped(ptr %81, ptr %mark, i64 8)
  %82 = call ptr @farside.check_out(ptr %mark, i64 32, i64 0, ptr %sector)
  store i64 %i, ptr %82, align 1
  call void @farside.check_in(ptr %mark, i64 0, i64 8, ptr %sector, ptr %82)
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch33, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done1, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %83 = phi i64 [ %next21, %plain11 ], [ %1, %choose ]
  %84 = load i64, ptr %done1, align 8
  %85 = load i64, ptr %allowance, align 8
  %86 = icmp uge i64 %84, %85
  br i1 %86, label %choose, label %plain2, !prof !0
quick:
  %done27 = phi i64 [ %125, %quick30 ], [ 0, %head32 ]
  %110 = phi i64 [ %117, %quick30 ], [ %17, %head32 ]
  %111 = getelementptr i8, ptr %row, i64 %110
  %112 = call ptr @farside.check_out(ptr %111, i64 0, i64 1, ptr %sector)
  %113 = load i8, ptr %112, align 1
  %114 = getelementptr i8, ptr %key, i64 %110
  %115 = call ptr @farside.check_out(ptr %114, i64 0, i64 1, ptr %sector)
  %116 = load i8, ptr %115, align 1
  %117 = add i64 %110, 1
  %118 = icmp eq i8 %113, 0
  %119 = icmp ne i8 %113, %116
  %120 = or i1 %118, %119
  %121 = zext i8 %113 to i32
  %122 = zext i8 %116 to i32
  %123 = sub i32 %121, %122
  br i1 %120, label %end, label %quick30
quick30:
  %124 = icmp ult i64 %117, 256
  %125 = add i64 %done27, 1
  %126 = icmp ne i64 %125, %length
  br i1 %126, label %quick, label %quick26
quick26:
  br i1 %124, label %end28, label %end29
end:
  call void @farside.count_iterations(ptr %countdown, i64 %done27)
  br label %probe
end28:
  call void @farside.count_iterations(ptr %countdown, i64 %done27)
  br label %head32
end29:
  call void @farside.count_iterations(ptr %countdown, i64 %done27)
  br label %text.whole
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
  %.099 = phi i32 [ %15, %begin ], [ %15, %suspend ], [ %15, %suspend23 ], [ %15, %suspend27 ], [ %15, %suspend39 ], [ %15, %found41 ], [ %15, %edge33 ], [ %.1, %pause ], [ %162, %suspend65 ], [ %.5, %suspend72 ], [ %.6, %suspend76 ], [ %.7, %suspend87 ], [ %.7, %found89 ], [ %.6, %edge82 ], [ %.2, %pause91 ], [ %.2, %resume ]
  call void @farside.runahead.return(ptr %runahead, i32 %.099)
  ret void
next:
  %.0100 = phi i64 [ %79, %edge37 ], [ %92, %edge53 ], [ %3, %entry ]
  %.1 = phi i32 [ %15, %edge37 ], [ %15, %edge53 ], [ %10, %entry ]
  %.098 = phi i64 [ %14, %edge37 ], [ %14, %edge53 ], [ %9, %entry ]
  %13 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.098)
  br i1 %13, label %begin, label %pause
begin:
  %14 = add i64 %.098, 1
  %15 = call i32 @farside.runahead.order(i64 %.098)
  store i16 -1, ptr %6, align 2
  %16 = getelementptr [32 x i8], ptr %1, i64 %.0100
  %17 = freeze ptr %16
  %18 = call ptr @farside.load_ahead(ptr %frame, ptr %17, i32 %15)
  %19 = icmp eq ptr %18, null
  br i1 %19, label %stop, label %found
pause:
  %20 = freeze i64 %.0100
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
  %.0106 = phi ptr [ %28, %found19 ], [ %49, %found41 ]
  br label %run3
run3:
  %.0112 = phi i64 [ 0, %run1 ], [ %41, %edge33 ]
  %29 = getelementptr i8, ptr %.0106, i64 %.0112
  %30 = getelementptr i8, ptr %frame, i64 256
  %31 = freeze ptr %29
  %32 = call ptr @farside.load_ahead(ptr %30, ptr %31, i32 %15)
  %33 = icmp eq ptr %32, null
  br i1 %33, label %suspend23, label %found25
found25:
  %34 = load i8, ptr %32, align 1
  %35 = getelementptr i8, ptr %16, i64 %.0112
  %36 = getelementptr i8, ptr %frame, i64 384
  %37 = freeze ptr %35
  %38 = call ptr @farside.load_ahead(ptr %36, ptr %37, i32 %15)
  %39 = icmp eq ptr %38, null
  br i1 %39, label %suspend27, label %found29
found29:
  %40 = load i8, ptr %38, align 1
  %41 = add i64 %.0112, 1
  %42 = icmp eq i8 %34, 0
  %43 = icmp ne i8 %34, %40
  %44 = or i1 %42, %43
  %45 = zext i8 %34 to i32
  %46 = zext i8 %40 to i32
  %47 = sub i32 %45, %46
  %48 = freeze i1 %44
  br i1 %48, label %edge32, label %edge33
found41:
  %49 = load ptr, ptr %85, align 1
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
  br label %edge50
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
  store ptr %.0106, ptr %62, align 1
  %63 = getelementptr i8, ptr %58, i64 24
  store i64 %.0112, ptr %63, align 1
  %64 = getelementptr i8, ptr %58, i64 32
  store ptr %29, ptr %64, align 1
  br label %edge50
suspend27:
  %65 = call ptr @farside.runahead.suspend(ptr %runahead, i64 40)
  %66 = icmp eq ptr %65, null
  br i1 %66, label %stop, label %save28
save28:
  store i16 2, ptr %65, align 2
  %67 = getelementptr i8, ptr %65, i64 3
  store i8 %34, ptr %67, align 1
  %68 = getelementptr i8, ptr %65, i64 4
  store i32 %15, ptr %68, align 1
  %69 = getelementptr i8, ptr %65, i64 8
  store ptr %16, ptr %69, align 1
  %70 = getelementptr i8, ptr %65, i64 16
  store ptr %.0106, ptr %70, align 1
  %71 = getelementptr i8, ptr %65, i64 24
  store i64 %.0112, ptr %71, align 1
  %72 = getelementptr i8, ptr %65, i64 32
  store ptr %35, ptr %72, align 1
  br label %edge50
edge32:
  %73 = icmp eq i32 %47, 0
  %74 = freeze i1 %73
  br i1 %74, label %edge34, label %edge35
edge33:
  %75 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %75, label %run3, label %stop
edge34:
  %76 = getelementptr i8, ptr %.0106, i64 32
  %77 = getelementptr i8, ptr %frame, i64 512
  %78 = freeze ptr %76
  call void @farside.want(ptr %77, ptr %78, i32 %15)
  %79 = add i64 %.0100, 1
  %80 = icmp ult i64 %79, %8
  %81 = freeze i1 %80
  br i1 %81, label %edge37, label %end, !prof !3
edge35:
  %82 = getelementptr i8, ptr %.0106, i64 24
  %83 = getelementptr i8, ptr %frame, i64 640
  %84 = freeze ptr %82
  %85 = call ptr @farside.load_ahead(ptr %83, ptr %84, i32 %15)
  %86 = icmp eq ptr %85, null
  br i1 %86, label %suspend39, label %found41
end:
  call void @farside.runahead.end(ptr %runahead, i32 %15)
  br label %edge37
edge37:
  br label %next
suspend39:
  %87 = call ptr @farside.runahead.suspend(ptr %runahead, i64 40)
  %88 = icmp eq ptr %87, null
  br i1 %88, label %stop, label %save40
save40:
  store i16 3, ptr %87, align 2
  %89 = getelementptr i8, ptr %87, i64 20
  store i32 %15, ptr %89, align 1
  %90 = getelementptr i8, ptr %87, i64 24
  store ptr %16, ptr %90, align 1
  %91 = getelementptr i8, ptr %87, i64 32
  store ptr %.0106, ptr %91, align 1
  br label %edge50
edge50:
  %92 = add i64 %.0100, 1
  %93 = icmp ult i64 %92, %8
  %94 = freeze i1 %93
  br i1 %94, label %edge53, label %end51, !prof !3
end51:
  call void @farside.runahead.end(ptr %runahead, i32 %15)
  br label %edge53
edge53:
  br label %next
dispatch:
  %.2 = phi i32 [ %10, %entry ], [ %162, %save66 ], [ %.5, %save73 ], [ %.6, %save77 ], [ %.6, %edge83 ], [ %.7, %save88 ]
  %.0 = phi ptr [ %11, %entry ], [ %157, %save66 ], [ %157, %save73 ], [ %157, %save77 ], [ %157, %edge83 ], [ %157, %save88 ]
  %95 = call i1 @farside.runahead.may_resume(ptr %runahead, ptr %.0)
  br i1 %95, label %resume, label %pause91
found67:
  %96 = load ptr, ptr %169, align 1
  br label %rest55
rest55:
  %.1107 = phi ptr [ %96, %found67 ], [ %122, %found89 ]
  %.0101 = phi ptr [ %164, %found67 ], [ %.4105, %found89 ]
  %.3 = phi i32 [ %162, %found67 ], [ %.7, %found89 ]
  br label %rest57
rest57:
  %.1113 = phi i64 [ 0, %rest55 ], [ %109, %edge82 ]
  %.2108 = phi ptr [ %.1107, %rest55 ], [ %.4110, %edge82 ]
  %.1102 = phi ptr [ %.0101, %rest55 ], [ %.3104, %edge82 ]
  %.4 = phi i32 [ %.3, %rest55 ], [ %.6, %edge82 ]
  %97 = getelementptr i8, ptr %.2108, i64 %.1113
  br label %retry71
retry71:
  %.0116 = phi ptr [ %97, %rest57 ], [ %180, %restore92 ]
  %.2114 = phi i64 [ %.1113, %rest57 ], [ %178, %restore92 ]
  %.3109 = phi ptr [ %.2108, %rest57 ], [ %176, %restore92 ]
  %.2103 = phi ptr [ %.1102, %rest57 ], [ %174, %restore92 ]
  %.5 = phi i32 [ %.4, %rest57 ], [ %172, %restore92 ]
  %98 = getelementptr i8, ptr %frame, i64 256
  %99 = freeze ptr %.0116
  %100 = call ptr @farside.load_ahead(ptr %98, ptr %99, i32 %.5)
  %101 = icmp eq ptr %100, null
  br i1 %101, label %suspend72, label %found74
found74:
  %102 = load i8, ptr %100, align 1
  %103 = getelementptr i8, ptr %.2103, i64 %.2114
  br label %retry75
retry75:
  %.0118 = phi ptr [ %103, %found74 ], [ %192, %restore94 ]
  %.0117 = phi i8 [ %102, %found74 ], [ %182, %restore94 ]
  %.3115 = phi i64 [ %.2114, %found74 ], [ %190, %restore94 ]
  %.4110 = phi ptr [ %.3109, %found74 ], [ %188, %restore94 ]
  %.3104 = phi ptr [ %.2103, %found74 ], [ %186, %restore94 ]
  %.6 = phi i32 [ %.5, %found74 ], [ %184, %restore94 ]
  %104 = getelementptr i8, ptr %frame, i64 384
  %105 = freeze ptr %.0118
  %106 = call ptr @farside.load_ahead(ptr %104, ptr %105, i32 %.6)
  %107 = icmp eq ptr %106, null
  br i1 %107, label %suspend76, label %found78
found78:
  %108 = load i8, ptr %106, align 1
  %109 = add i64 %.3115, 1
  %110 = icmp eq i8 %.0117, 0
  %111 = icmp ne i8 %.0117, %108
  %112 = or i1 %110, %111
  %113 = zext i8 %.0117 to i32
  %114 = zext i8 %108 to i32
  %115 = sub i32 %113, %114
  %116 = freeze i1 %112
  br i1 %116, label %edge81, label %edge82
retry86:
  %.5111 = phi ptr [ %.4110, %edge84 ], [ %198, %restore96 ]
  %.4105 = phi ptr [ %.3104, %edge84 ], [ %196, %restore96 ]
  %.7 = phi i32 [ %.6, %edge84 ], [ %194, %restore96 ]
  %117 = getelementptr i8, ptr %.5111, i64 24
  %118 = getelementptr i8, ptr %frame, i64 640
  %119 = freeze ptr %117
  %120 = call ptr @farside.load_ahead(ptr %118, ptr %119, i32 %.7)
  %121 = icmp eq ptr %120, null
  br i1 %121, label %suspend87, label %found89
found89:
  %122 = load ptr, ptr %120, align 1
  %123 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %123, label %rest55, label %stop
suspend65:
  %124 = call ptr @farside.runahead.suspend(ptr %runahead, i64 40)
  %125 = icmp eq ptr %124, null
  br i1 %125, label %stop, label %save66
save66:
  store i16 0, ptr %124, align 2
  %126 = getelementptr i8, ptr %124, i64 18
  %127 = load i16, ptr %6, align 2
  store i16 %127, ptr %126, align 1
  %128 = getelementptr i8, ptr %124, i64 20
  store i32 %162, ptr %128, align 1
  %129 = getelementptr i8, ptr %124, i64 24
  store ptr %164, ptr %129, align 1
  %130 = getelementptr i8, ptr %124, i64 32
  store ptr %166, ptr %130, align 1
  br label %dispatch
suspend72:
  %131 = call ptr @farside.runahead.suspend(ptr %runahead, i64 40)
  %132 = icmp eq ptr %131, null
  br i1 %132, label %stop, label %save73
save73:
  store i16 1, ptr %131, align 2
  %133 = getelementptr i8, ptr %131, i64 4
  store i32 %.5, ptr %133, align 1
  %134 = getelementptr i8, ptr %131, i64 8
  store ptr %.2103, ptr %134, align 1
  %135 = getelementptr i8, ptr %131, i64 16
  store ptr %.3109, ptr %135, align 1
  %136 = getelementptr i8, ptr %131, i64 24
  store i64 %.2114, ptr %136, align 1
  %137 = getelementptr i8, ptr %131, i64 32
  store ptr %.0116, ptr %137, align 1
  br label %dispatch
suspend76:
  %138 = call ptr @farside.runahead.suspend(ptr %runahead, i64 40)
  %139 = icmp eq ptr %138, null
  br i1 %139, label %stop, label %save77
save77:
  store i16 2, ptr %138, align 2
  %140 = getelementptr i8, ptr %138, i64 3
  store i8 %.0117, ptr %140, align 1
  %141 = getelementptr i8, ptr %138, i64 4
  store i32 %.6, ptr %141, align 1
  %142 = getelementptr i8, ptr %138, i64 8
  store ptr %.3104, ptr %142, align 1
  %143 = getelementptr i8, ptr %138, i64 16
  store ptr %.4110, ptr %143, align 1
  %144 = getelementptr i8, ptr %138, i64 24
  store i64 %.3115, ptr %144, align 1
  %145 = getelementptr i8, ptr %138, i64 32
  store ptr %.0118, ptr %145, align 1
  br label %dispatch
edge81:
  %146 = icmp eq i32 %115, 0
  %147 = freeze i1 %146
  br i1 %147, label %edge83, label %edge84
edge82:
  %148 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %148, label %rest57, label %stop
edge83:
  %149 = getelementptr i8, ptr %.4110, i64 32
  %150 = getelementptr i8, ptr %frame, i64 512
  %151 = freeze ptr %149
  call void @farside.want(ptr %150, ptr %151, i32 %.6)
  br label %dispatch
edge84:
  br label %retry86
suspend87:
  %152 = call ptr @farside.runahead.suspend(ptr %runahead, i64 40)
  %153 = icmp eq ptr %152, null
  br i1 %153, label %stop, label %save88
save88:
  store i16 3, ptr %152, align 2
  %154 = getelementptr i8, ptr %152, i64 20
  store i32 %.7, ptr %154, align 1
  %155 = getelementptr i8, ptr %152, i64 24
  store ptr %.4105, ptr %155, align 1
  %156 = getelementptr i8, ptr %152, i64 32
  store ptr %.5111, ptr %156, align 1
  br label %dispatch
resume:
  %157 = getelementptr i8, ptr %.0, i64 40
  call void @farside.runahead.prefetch_contexts(ptr %.0, i64 40)
  %158 = load i16, ptr %.0, align 2
  switch i16 %158, label %stop [
    i16 0, label %restore
    i16 1, label %restore92
    i16 2, label %restore94
    i16 3, label %restore96
  ]
pause91:
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
restore:
  %159 = getelementptr i8, ptr %.0, i64 18
  %160 = load i16, ptr %159, align 1
  store i16 %160, ptr %6, align 2
  %161 = getelementptr i8, ptr %.0, i64 20
  %162 = load i32, ptr %161, align 1
  %163 = getelementptr i8, ptr %.0, i64 24
  %164 = load ptr, ptr %163, align 1
  %165 = getelementptr i8, ptr %.0, i64 32
  %166 = load ptr, ptr %165, align 1
  %167 = getelementptr i8, ptr %frame, i64 128
  %168 = freeze ptr %166
  %169 = call ptr @farside.load_gathered_ahead(ptr %167, ptr %168, i32 %162, i64 0, ptr %6)
  %170 = icmp eq ptr %169, null
  br i1 %170, label %suspend65, label %found67
restore92:
  %171 = getelementptr i8, ptr %.0, i64 4
  %172 = load i32, ptr %171, align 1
  %173 = getelementptr i8, ptr %.0, i64 8
  %174 = load ptr, ptr %173, align 1
  %175 = getelementptr i8, ptr %.0, i64 16
  %176 = load ptr, ptr %175, align 1
  %177 = getelementptr i8, ptr %.0, i64 24
  %178 = load i64, ptr %177, align 1
  %179 = getelementptr i8, ptr %.0, i64 32
  %180 = load ptr, ptr %179, align 1
  br label %retry71
restore94:
  %181 = getelementptr i8, ptr %.0, i64 3
  %182 = load i8, ptr %181, align 1
  %183 = getelementptr i8, ptr %.0, i64 4
  %184 = load i32, ptr %183, align 1
  %185 = getelementptr i8, ptr %.0, i64 8
  %186 = load ptr, ptr %185, align 1
  %187 = getelementptr i8, ptr %.0, i64 16
  %188 = load ptr, ptr %187, align 1
  %189 = getelementptr i8, ptr %.0, i64 24
  %190 = load i64, ptr %189, align 1
  %191 = getelementptr i8, ptr %.0, i64 32
  %192 = load ptr, ptr %191, align 1
  br label %retry75
restore96:
  %193 = getelementptr i8, ptr %.0, i64 20
  %194 = load i32, ptr %193, align 1
  %195 = getelementptr i8, ptr %.0, i64 24
  %196 = load ptr, ptr %195, align 1
  %197 = getelementptr i8, ptr %.0, i64 32
  %198 = load ptr, ptr %197, align 1
  br label %retry86
}
