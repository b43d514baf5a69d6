; Each list starts where a gathered value says, so its scan is no sweep. The position that gathered values only move on still is.
; holds: @farside.want_list
; holds: ; Stream [17]
; lacks: ; Fields

define i64 @f(ptr %nodes, ptr %starts, ptr %rows, ptr %text, i64 %n) {
entry:
  br label %node
node:
  %i = phi i64 [ 0, %entry ], [ %next, %done ]
  %position = phi ptr [ %text, %entry ], [ %further, %done ]
  %at = getelementptr i64, ptr %nodes, i64 %i
  %id = load i64, ptr %at ; plan: stream
  %start.at = getelementptr i64, ptr %starts, i64 %id
  %start = load i64, ptr %start.at ; plan: gather 16 in starts
  %end.at = getelementptr i8, ptr %start.at, i64 8
  %end = load i64, ptr %end.at ; plan: gather 16 in starts
  br label %scan
scan:
  %j = phi i64 [ %start, %node ], [ %j.next, %scan ]
  %row = getelementptr [4 x i64], ptr %rows, i64 %j
  %field = load i64, ptr %row ; plan: fields 32
  %j.next = add i64 %j, 1
  %inside = icmp ult i64 %j.next, %end
  br i1 %inside, label %scan, label %done
done:
  %last = phi i64 [ %field, %scan ]
  %word = load i64, ptr %position ; plan: stream
  %further = getelementptr i8, ptr %position, i64 %start
  %sum = add i64 %last, %word
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %node, label %exit
exit:
  %result = phi i64 [ %sum, %done ]
  ret i64 %result
}

; ---- Output ----
; Stream [4]
; Gather [6, 8] of [(0, 16)]
; Gather [12]
; Stream [17]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 16, 0, 0.000000e+00, 2.000000e+00) (5, 0, 0, 32, 1, 0.000000e+00, 1.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 0, 16, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1) (3, 0, 8, 0, 0, 0, -1)
define i64 @f(ptr %nodes, ptr %starts, ptr %rows, ptr %text, i64 %n) #0 {
before:
  %0 = alloca [5 x i64], align 8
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
  %1 = phi i64 [ 0, %before ], [ %25, %switch ], [ %i, %switch20 ]
  %2 = phi ptr [ %text, %before ], [ %26, %switch ], [ %position, %switch20 ]
  %3 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done1, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %3, label %switch, label %switch20
switch20:
  %i = phi i64 [ %next, %done ], [ %1, %choose ]
  %position = phi ptr [ %further, %done ], [ %2, %choose ]
  %4 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %4, label %choose, label %count, !prof !0
count:
  %5 = load ptr, ptr %frame, align 8
  %6 = getelementptr i8, ptr %5, i64 512
  %7 = call i1 @farside.look_due(ptr %6)
  br i1 %7, label %look, label %node, !prof !0
look:
  store ptr %nodes, ptr %0, align 8
  %8 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 16
  store ptr %starts, ptr %9, align 8
  %10 = getelementptr i8, ptr %0, i64 24
  store ptr %rows, ptr %10, align 8
  %11 = getelementptr i8, ptr %0, i64 32
  store i64 %n, ptr %11, align 8
  call void @farside.look_ahead(ptr %6, ptr @farside.slice, ptr %0)
  br label %node
node:
  %at = getelementptr i64, ptr %nodes, i64 %i
  %12 = load ptr, ptr %frame, align 8
  %13 = call ptr @farside.stream(ptr %12, ptr %at)
  %id = load i64, ptr %13, align 1
  %start.at = getelementptr i64, ptr %starts, i64 %id
  %14 = load ptr, ptr %frame, align 8
  %15 = getelementptr i8, ptr %14, i64 128
  %16 = call ptr @farside.gather(ptr %15, ptr %start.at, i64 0)
  %17 = getelementptr i8, ptr %16, i64 8
  %end = load i64, ptr %17, align 1
  %start = load i64, ptr %16, align 1
  br label %scan
scan:
  %j = phi i64 [ %start, %node ], [ %j.next, %scan ]
  %18 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %row = getelementptr [4 x i64], ptr %rows, i64 %j
  %19 = load ptr, ptr %frame, align 8
  %20 = getelementptr i8, ptr %19, i64 256
  %21 = call ptr @farside.hashed(ptr %20, ptr %row, i64 8, i64 32, i1 false)
  %field = load i64, ptr %21, align 1
  %j.next = add i64 %j, 1
  %inside = icmp ult i64 %j.next, %end
  br i1 %inside, label %scan, label %done
done:
  %last = phi i64 [ %field, %scan ]
  %22 = load ptr, ptr %frame, align 8
  %23 = getelementptr i8, ptr %22, i64 384
  %24 = call ptr @farside.stream(ptr %23, ptr %position)
  %word = load i64, ptr %24, align 1
  %further = getelementptr i8, ptr %position, i64 %start
  %sum = add i64 %last, %word
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch20, label %exit
exit:
  %result = phi i64 [ %sum, %done ], [ %sum17, %plain4 ]
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done1, ptr %allowance, ptr @farside.nest)
  ret i64 %result
switch:
  %25 = phi i64 [ %next18, %plain4 ], [ %1, %choose ]
  %26 = phi ptr [ %further16, %plain4 ], [ %2, %choose ]
  %27 = load i64, ptr %done1, align 8
  %28 = load i64, ptr %allowance, align 8
  %29 = icmp uge i64 %27, %28
  br i1 %29, label %choose, label %plain2, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #9 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 512
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = alloca i16, align 2
  store i16 0, ptr %6, align 2
  %7 = getelementptr i8, ptr %0, i64 24
  %8 = load ptr, ptr %7, align 8
  %9 = getelementptr i8, ptr %0, i64 32
  %10 = load i64, ptr %9, align 8
  %11 = call i64 @farside.runahead.first(ptr %runahead)
  %12 = call i32 @farside.runahead.order(i64 %11)
  %13 = call ptr @farside.runahead.waiting(ptr %runahead)
  %14 = icmp eq ptr %13, null
  br i1 %14, label %next, label %dispatch
stop:
  %.033 = phi i32 [ %17, %begin ], [ %17, %suspend ], [ %17, %suspend7 ], [ %.1, %pause ], [ %102, %suspend20 ], [ %.3, %suspend24 ], [ %.2, %pause29 ], [ %.2, %resume ]
  call void @farside.runahead.return(ptr %runahead, i32 %.033)
  ret void
next:
  %.034 = phi i64 [ %47, %edge11 ], [ %63, %edge16 ], [ %3, %entry ]
  %.1 = phi i32 [ %17, %edge11 ], [ %17, %edge16 ], [ %12, %entry ]
  %.032 = phi i64 [ %16, %edge11 ], [ %16, %edge16 ], [ %11, %entry ]
  %15 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.032)
  br i1 %15, label %begin, label %pause
begin:
  %16 = add i64 %.032, 1
  %17 = call i32 @farside.runahead.order(i64 %.032)
  store i16 -1, ptr %6, align 2
  %18 = getelementptr i64, ptr %1, i64 %.034
  %19 = freeze ptr %18
  %20 = call ptr @farside.load_ahead(ptr %frame, ptr %19, i32 %17)
  %21 = icmp eq ptr %20, null
  br i1 %21, label %stop, label %found
pause:
  %22 = freeze i64 %.034
  %23 = getelementptr i8, ptr %0, i64 8
  store i64 %22, ptr %23, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %24 = load i64, ptr %20, align 1
  %25 = getelementptr i64, ptr %5, i64 %24
  %26 = getelementptr i8, ptr %frame, i64 128
  %27 = freeze ptr %25
  %28 = call ptr @farside.load_gathered_ahead(ptr %26, ptr %27, i32 %17, i64 0, ptr %6)
  %29 = icmp eq ptr %28, null
  br i1 %29, label %suspend, label %found5
found5:
  %30 = load i64, ptr %28, align 1
  %31 = getelementptr i8, ptr %25, i64 8
  %32 = getelementptr i8, ptr %frame, i64 128
  %33 = freeze ptr %31
  %34 = getelementptr i8, ptr %33, i64 -8
  %35 = call ptr @farside.load_gathered_ahead(ptr %32, ptr %34, i32 %17, i64 0, ptr %6)
  %36 = icmp eq ptr %35, null
  br i1 %36, label %suspend7, label %found9
found9:
  %37 = getelementptr i8, ptr %35, i64 8
  %38 = load i64, ptr %37, align 1
  %39 = getelementptr [4 x i64], ptr %8, i64 %30
  %40 = sub i64 %38, %30
  %41 = add i64 %40, 0
  %42 = mul i64 %41, 32
  %43 = freeze i64 %42
  %44 = getelementptr i8, ptr %frame, i64 256
  %45 = freeze ptr %39
  %46 = call i1 @farside.want_list(ptr %44, ptr %45, i32 %17, i64 %43, i64 32)
  %47 = add i64 %.034, 1
  %48 = icmp ult i64 %47, %10
  %49 = freeze i1 %48
  br i1 %49, label %edge11, label %end, !prof !2
suspend:
  %50 = call ptr @farside.runahead.suspend(ptr %runahead, i64 24)
  %51 = icmp eq ptr %50, null
  br i1 %51, label %stop, label %save
save:
  store i16 0, ptr %50, align 2
  %52 = getelementptr i8, ptr %50, i64 10
  %53 = load i16, ptr %6, align 2
  store i16 %53, ptr %52, align 1
  %54 = getelementptr i8, ptr %50, i64 12
  store i32 %17, ptr %54, align 1
  %55 = getelementptr i8, ptr %50, i64 16
  store ptr %25, ptr %55, align 1
  br label %edge13
suspend7:
  %56 = call ptr @farside.runahead.suspend(ptr %runahead, i64 24)
  %57 = icmp eq ptr %56, null
  br i1 %57, label %stop, label %save8
save8:
  store i16 1, ptr %56, align 2
  %58 = getelementptr i8, ptr %56, i64 2
  %59 = load i16, ptr %6, align 2
  store i16 %59, ptr %58, align 1
  %60 = getelementptr i8, ptr %56, i64 4
  store i32 %17, ptr %60, align 1
  %61 = getelementptr i8, ptr %56, i64 8
  store ptr %25, ptr %61, align 1
  %62 = getelementptr i8, ptr %56, i64 16
  store i64 %30, ptr %62, align 1
  br label %edge13
end:
  call void @farside.runahead.end(ptr %runahead, i32 %17)
  br label %edge11
edge11:
  br label %next
edge13:
  %63 = add i64 %.034, 1
  %64 = icmp ult i64 %63, %10
  %65 = freeze i1 %64
  br i1 %65, label %edge16, label %end14, !prof !2
end14:
  call void @farside.runahead.end(ptr %runahead, i32 %17)
  br label %edge16
edge16:
  br label %next
dispatch:
  %.2 = phi i32 [ %12, %entry ], [ %102, %save21 ], [ %.3, %save25 ], [ %.3, %found26 ]
  %.0 = phi ptr [ %13, %entry ], [ %97, %save21 ], [ %97, %save25 ], [ %97, %found26 ]
  %66 = call i1 @farside.runahead.may_resume(ptr %runahead, ptr %.0)
  br i1 %66, label %resume, label %pause29
found22:
  %67 = load i64, ptr %107, align 1
  br label %retry23
retry23:
  %.036 = phi i64 [ %67, %found22 ], [ %116, %restore30 ]
  %.035 = phi ptr [ %104, %found22 ], [ %114, %restore30 ]
  %.3 = phi i32 [ %102, %found22 ], [ %112, %restore30 ]
  %68 = getelementptr i8, ptr %.035, i64 8
  %69 = getelementptr i8, ptr %frame, i64 128
  %70 = freeze ptr %68
  %71 = getelementptr i8, ptr %70, i64 -8
  %72 = call ptr @farside.load_gathered_ahead(ptr %69, ptr %71, i32 %.3, i64 0, ptr %6)
  %73 = icmp eq ptr %72, null
  br i1 %73, label %suspend24, label %found26
found26:
  %74 = getelementptr i8, ptr %72, i64 8
  %75 = load i64, ptr %74, align 1
  %76 = getelementptr [4 x i64], ptr %8, i64 %.036
  %77 = sub i64 %75, %.036
  %78 = add i64 %77, 0
  %79 = mul i64 %78, 32
  %80 = freeze i64 %79
  %81 = getelementptr i8, ptr %frame, i64 256
  %82 = freeze ptr %76
  %83 = call i1 @farside.want_list(ptr %81, ptr %82, i32 %.3, i64 %80, i64 32)
  br label %dispatch
suspend20:
  %84 = call ptr @farside.runahead.suspend(ptr %runahead, i64 24)
  %85 = icmp eq ptr %84, null
  br i1 %85, label %stop, label %save21
save21:
  store i16 0, ptr %84, align 2
  %86 = getelementptr i8, ptr %84, i64 10
  %87 = load i16, ptr %6, align 2
  store i16 %87, ptr %86, align 1
  %88 = getelementptr i8, ptr %84, i64 12
  store i32 %102, ptr %88, align 1
  %89 = getelementptr i8, ptr %84, i64 16
  store ptr %104, ptr %89, align 1
  br label %dispatch
suspend24:
  %90 = call ptr @farside.runahead.suspend(ptr %runahead, i64 24)
  %91 = icmp eq ptr %90, null
  br i1 %91, label %stop, label %save25
save25:
  store i16 1, ptr %90, align 2
  %92 = getelementptr i8, ptr %90, i64 2
  %93 = load i16, ptr %6, align 2
  store i16 %93, ptr %92, align 1
  %94 = getelementptr i8, ptr %90, i64 4
  store i32 %.3, ptr %94, align 1
  %95 = getelementptr i8, ptr %90, i64 8
  store ptr %.035, ptr %95, align 1
  %96 = getelementptr i8, ptr %90, i64 16
  store i64 %.036, ptr %96, align 1
  br label %dispatch
resume:
  %97 = getelementptr i8, ptr %.0, i64 24
  call void @farside.runahead.prefetch_contexts(ptr %.0, i64 24)
  %98 = load i16, ptr %.0, align 2
  switch i16 %98, label %stop [
    i16 0, label %restore
    i16 1, label %restore30
  ]
pause29:
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
restore:
  %99 = getelementptr i8, ptr %.0, i64 10
  %100 = load i16, ptr %99, align 1
  store i16 %100, ptr %6, align 2
  %101 = getelementptr i8, ptr %.0, i64 12
  %102 = load i32, ptr %101, align 1
  %103 = getelementptr i8, ptr %.0, i64 16
  %104 = load ptr, ptr %103, align 1
  %105 = getelementptr i8, ptr %frame, i64 128
  %106 = freeze ptr %104
  %107 = call ptr @farside.load_gathered_ahead(ptr %105, ptr %106, i32 %102, i64 0, ptr %6)
  %108 = icmp eq ptr %107, null
  br i1 %108, label %suspend20, label %found22
restore30:
  %109 = getelementptr i8, ptr %.0, i64 2
  %110 = load i16, ptr %109, align 1
  store i16 %110, ptr %6, align 2
  %111 = getelementptr i8, ptr %.0, i64 4
  %112 = load i32, ptr %111, align 1
  %113 = getelementptr i8, ptr %.0, i64 8
  %114 = load ptr, ptr %113, align 1
  %115 = getelementptr i8, ptr %.0, i64 16
  %116 = load i64, ptr %115, align 1
  br label %retry23
}
