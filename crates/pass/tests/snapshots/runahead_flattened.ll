; A flattening iterator follows the chain that it has, and then gathers the head of the next. The runahead slice starts there.
; holds: farside.load_gathered_ahead
; lacks: Unpredictable

@found = global i32 0

define void @f(ptr %keys, ptr %heads, ptr %links, i32 %first, i64 %n) {
entry:
  br label %key
key: ; plan: nest
  %i = phi i64 [ 0, %entry ], [ %next, %advance ]
  %head = phi i32 [ %first, %entry ], [ %next.head, %advance ]
  br label %chain
chain:
  %row = phi i32 [ %head, %key ], [ %link, %chain ]
  %link.at = getelementptr i32, ptr %links, i32 %row
  %link = load i32, ptr %link.at ; plan: gather 4 in links
  store i32 %link, ptr @found
  %goes_on = icmp ne i32 %link, 0
  br i1 %goes_on, label %chain, label %advance
advance:
  %key.at = getelementptr i64, ptr %keys, i64 %i
  %bucket = load i64, ptr %key.at ; plan: stream
  %head.at = getelementptr i32, ptr %heads, i64 %bucket
  %next.head = load i32, ptr %head.at ; plan: gather 4 in heads
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %key, label %exit
exit:
  ret void
}

; ---- Output ----
; Gather [6] of [(0, 4)]
; Stream [11]
; Gather [13] of [(0, 4)]
; @farside.sections: (5, 0, 0, 4, 0, 0.000000e+00, 1.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 4, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 4, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (2, 0, 4, 0, 0, 0, -1)
define void @f(ptr %keys, ptr %heads, ptr %links, i32 %first, i64 %n) #0 {
before:
  %0 = alloca [6 x i64], align 8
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
  %1 = phi i64 [ 0, %before ], [ %22, %switch ], [ %i, %switch13 ]
  %2 = phi i32 [ %first, %before ], [ %23, %switch ], [ %head, %switch13 ]
  %3 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %3, label %switch, label %switch13
switch13:
  %i = phi i64 [ %next, %advance ], [ %1, %choose ]
  %head = phi i32 [ %next.head, %advance ], [ %2, %choose ]
  %4 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %4, label %choose, label %chain, !prof !0
chain:
  %row = phi i32 [ %link, %chain ], [ %head, %switch13 ]
  %5 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %link.at = getelementptr i32, ptr %links, i32 %row
  %6 = load ptr, ptr %frame, align 8
  %7 = call ptr @farside.gather(ptr %6, ptr %link.at, i64 0)
  %link = load i32, ptr %7, align 1
  store i32 %link, ptr @found, align 4
  %goes_on = icmp ne i32 %link, 0
  br i1 %goes_on, label %chain, label %count
count:
  %8 = load ptr, ptr %frame, align 8
  %9 = getelementptr i8, ptr %8, i64 384
  %10 = call i1 @farside.look_due(ptr %9)
  br i1 %10, label %look, label %advance, !prof !0
look:
  store i32 %head, ptr %0, align 8
  %11 = getelementptr i8, ptr %0, i64 8
  store ptr %links, ptr %11, align 8
  %12 = getelementptr i8, ptr %0, i64 16
  store ptr %keys, ptr %12, align 8
  %13 = getelementptr i8, ptr %0, i64 24
  store i64 %i, ptr %13, align 8
  %14 = getelementptr i8, ptr %0, i64 32
  store ptr %heads, ptr %14, align 8
  %15 = getelementptr i8, ptr %0, i64 40
  store i64 %n, ptr %15, align 8
  call void @farside.look_ahead(ptr %9, ptr @farside.slice, ptr %0)
  br label %advance
advance:
  %key.at = getelementptr i64, ptr %keys, i64 %i
  %16 = load ptr, ptr %frame, align 8
  %17 = getelementptr i8, ptr %16, i64 128
  %18 = call ptr @farside.stream(ptr %17, ptr %key.at)
  %bucket = load i64, ptr %18, align 1
  %head.at = getelementptr i32, ptr %heads, i64 %bucket
  %19 = load ptr, ptr %frame, align 8
  %20 = getelementptr i8, ptr %19, i64 256
  %21 = call ptr @farside.gather(ptr %20, ptr %head.at, i64 0)
  %next.head = load i32, ptr %21, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch13, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %22 = phi i64 [ %next11, %plain3 ], [ %1, %choose ]
  %23 = phi i32 [ %next.head10, %plain3 ], [ %2, %choose ]
  %24 = load i64, ptr %done, align 8
  %25 = load i64, ptr %allowance, align 8
  %26 = icmp uge i64 %24, %25
  br i1 %26, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #7 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 384
  %1 = load i32, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load ptr, ptr %2, align 8
  %4 = alloca i16, align 2
  store i16 0, ptr %4, align 2
  %5 = getelementptr i8, ptr %0, i64 16
  %6 = load ptr, ptr %5, align 8
  %7 = getelementptr i8, ptr %0, i64 24
  %8 = load i64, ptr %7, align 8
  %9 = getelementptr i8, ptr %0, i64 32
  %10 = load ptr, ptr %9, align 8
  %11 = alloca i16, align 2
  store i16 0, ptr %11, align 2
  %12 = getelementptr i8, ptr %0, i64 40
  %13 = load i64, ptr %12, align 8
  %14 = call i64 @farside.runahead.first(ptr %runahead)
  %15 = call i32 @farside.runahead.order(i64 %14)
  %16 = call ptr @farside.runahead.waiting(ptr %runahead)
  %17 = icmp eq ptr %16, null
  br i1 %17, label %next, label %dispatch
stop:
  %.034 = phi i32 [ %20, %begin ], [ %20, %suspend8 ], [ %20, %edge16 ], [ %20, %suspend ], [ %20, %edge5 ], [ %20, %edge11 ], [ %.1, %pause ], [ %.4, %suspend20 ], [ %.4, %edge23 ], [ %104, %suspend26 ], [ %104, %found28 ], [ %.2, %pause30 ], [ %.2, %resume ]
  call void @farside.runahead.return(ptr %runahead, i32 %.034)
  ret void
next:
  %.039 = phi i64 [ %8, %entry ], [ %43, %found ], [ %43, %save ], [ %61, %edge16 ]
  %.035 = phi i32 [ %1, %entry ], [ %42, %found ], [ %42, %save ], [ %.035, %edge16 ]
  %.1 = phi i32 [ %15, %entry ], [ %20, %found ], [ %20, %save ], [ %20, %edge16 ]
  %.033 = phi i64 [ %14, %entry ], [ %19, %found ], [ %19, %save ], [ %19, %edge16 ]
  %18 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.033)
  br i1 %18, label %begin, label %pause
begin:
  %19 = add i64 %.033, 1
  %20 = call i32 @farside.runahead.order(i64 %.033)
  store i16 -1, ptr %4, align 2
  store i16 -1, ptr %11, align 2
  %21 = getelementptr i64, ptr %6, i64 %.039
  %22 = getelementptr i8, ptr %frame, i64 128
  %23 = freeze ptr %21
  %24 = call ptr @farside.load_ahead(ptr %22, ptr %23, i32 %20)
  %25 = icmp eq ptr %24, null
  br i1 %25, label %stop, label %found7
pause:
  %26 = freeze i32 %.035
  store i32 %26, ptr %0, align 8
  %27 = freeze i64 %.039
  %28 = getelementptr i8, ptr %0, i64 24
  store i64 %27, ptr %28, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
run1:
  %.036 = phi i32 [ %33, %edge5 ], [ %42, %edge11 ]
  %29 = getelementptr i32, ptr %3, i32 %.036
  %30 = freeze ptr %29
  %31 = call ptr @farside.load_gathered_ahead(ptr %frame, ptr %30, i32 %20, i64 0, ptr %4)
  %32 = icmp eq ptr %31, null
  br i1 %32, label %suspend, label %found
found:
  %33 = load i32, ptr %31, align 1
  %34 = icmp ne i32 %33, 0
  %35 = freeze i1 %34
  br i1 %35, label %edge5, label %next
found7:
  %36 = load i64, ptr %24, align 1
  %37 = getelementptr i32, ptr %10, i64 %36
  %38 = getelementptr i8, ptr %frame, i64 256
  %39 = freeze ptr %37
  %40 = call ptr @farside.load_gathered_ahead(ptr %38, ptr %39, i32 %20, i64 0, ptr %11)
  %41 = icmp eq ptr %40, null
  br i1 %41, label %suspend8, label %found10
found10:
  %42 = load i32, ptr %40, align 1
  %43 = add i64 %.039, 1
  %44 = icmp ult i64 %43, %13
  %45 = freeze i1 %44
  br i1 %45, label %edge11, label %end, !prof !2
suspend:
  %46 = call ptr @farside.runahead.suspend(ptr %runahead, i64 24)
  %47 = icmp eq ptr %46, null
  br i1 %47, label %stop, label %save
save:
  store i16 0, ptr %46, align 2
  %48 = getelementptr i8, ptr %46, i64 10
  %49 = load i16, ptr %4, align 2
  store i16 %49, ptr %48, align 1
  %50 = getelementptr i8, ptr %46, i64 12
  store i32 %20, ptr %50, align 1
  %51 = getelementptr i8, ptr %46, i64 16
  store ptr %29, ptr %51, align 1
  br label %next
edge5:
  %52 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %52, label %run1, label %stop
suspend8:
  %53 = call ptr @farside.runahead.suspend(ptr %runahead, i64 24)
  %54 = icmp eq ptr %53, null
  br i1 %54, label %stop, label %save9
save9:
  store i16 1, ptr %53, align 2
  %55 = getelementptr i8, ptr %53, i64 8
  %56 = load i16, ptr %4, align 2
  store i16 %56, ptr %55, align 1
  %57 = getelementptr i8, ptr %53, i64 10
  %58 = load i16, ptr %11, align 2
  store i16 %58, ptr %57, align 1
  %59 = getelementptr i8, ptr %53, i64 12
  store i32 %20, ptr %59, align 1
  %60 = getelementptr i8, ptr %53, i64 16
  store ptr %37, ptr %60, align 1
  %61 = add i64 %.039, 1
  %62 = icmp ult i64 %61, %13
  %63 = freeze i1 %62
  br i1 %63, label %edge16, label %end14, !prof !2
end:
  call void @farside.runahead.end(ptr %runahead, i32 %20)
  br label %edge11
edge11:
  %64 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %64, label %run1, label %stop
end14:
  call void @farside.runahead.end(ptr %runahead, i32 %20)
  br label %edge16
edge16:
  %65 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %65, label %next, label %stop
dispatch:
  %.2 = phi i32 [ %15, %entry ], [ %.4, %save21 ], [ %.4, %found22 ], [ %104, %save27 ]
  %.0 = phi ptr [ %16, %entry ], [ %91, %save21 ], [ %91, %found22 ], [ %91, %save27 ]
  %66 = call i1 @farside.runahead.may_resume(ptr %runahead, ptr %.0)
  br i1 %66, label %resume, label %pause30
rest17:
  %.137 = phi i32 [ %71, %edge23 ], [ %74, %found28 ]
  %.3 = phi i32 [ %.4, %edge23 ], [ %104, %found28 ]
  %67 = getelementptr i32, ptr %3, i32 %.137
  br label %retry
retry:
  %.038 = phi ptr [ %98, %restore ], [ %67, %rest17 ]
  %.4 = phi i32 [ %96, %restore ], [ %.3, %rest17 ]
  %68 = freeze ptr %.038
  %69 = call ptr @farside.load_gathered_ahead(ptr %frame, ptr %68, i32 %.4, i64 0, ptr %4)
  %70 = icmp eq ptr %69, null
  br i1 %70, label %suspend20, label %found22
found22:
  %71 = load i32, ptr %69, align 1
  %72 = icmp ne i32 %71, 0
  %73 = freeze i1 %72
  br i1 %73, label %edge23, label %dispatch
found28:
  %74 = load i32, ptr %109, align 1
  %75 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %75, label %rest17, label %stop
suspend20:
  %76 = call ptr @farside.runahead.suspend(ptr %runahead, i64 24)
  %77 = icmp eq ptr %76, null
  br i1 %77, label %stop, label %save21
save21:
  store i16 0, ptr %76, align 2
  %78 = getelementptr i8, ptr %76, i64 10
  %79 = load i16, ptr %4, align 2
  store i16 %79, ptr %78, align 1
  %80 = getelementptr i8, ptr %76, i64 12
  store i32 %.4, ptr %80, align 1
  %81 = getelementptr i8, ptr %76, i64 16
  store ptr %.038, ptr %81, align 1
  br label %dispatch
edge23:
  %82 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %82, label %rest17, label %stop
suspend26:
  %83 = call ptr @farside.runahead.suspend(ptr %runahead, i64 24)
  %84 = icmp eq ptr %83, null
  br i1 %84, label %stop, label %save27
save27:
  store i16 1, ptr %83, align 2
  %85 = getelementptr i8, ptr %83, i64 8
  %86 = load i16, ptr %4, align 2
  store i16 %86, ptr %85, align 1
  %87 = getelementptr i8, ptr %83, i64 10
  %88 = load i16, ptr %11, align 2
  store i16 %88, ptr %87, align 1
  %89 = getelementptr i8, ptr %83, i64 12
  store i32 %104, ptr %89, align 1
  %90 = getelementptr i8, ptr %83, i64 16
  store ptr %106, ptr %90, align 1
  br label %dispatch
resume:
  %91 = getelementptr i8, ptr %.0, i64 24
  call void @farside.runahead.prefetch_contexts(ptr %.0, i64 24)
  %92 = load i16, ptr %.0, align 2
  switch i16 %92, label %stop [
    i16 0, label %restore
    i16 1, label %restore31
  ]
pause30:
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
restore:
  %93 = getelementptr i8, ptr %.0, i64 10
  %94 = load i16, ptr %93, align 1
  store i16 %94, ptr %4, align 2
  %95 = getelementptr i8, ptr %.0, i64 12
  %96 = load i32, ptr %95, align 1
  %97 = getelementptr i8, ptr %.0, i64 16
  %98 = load ptr, ptr %97, align 1
  br label %retry
restore31:
  %99 = getelementptr i8, ptr %.0, i64 8
  %100 = load i16, ptr %99, align 1
  store i16 %100, ptr %4, align 2
  %101 = getelementptr i8, ptr %.0, i64 10
  %102 = load i16, ptr %101, align 1
  store i16 %102, ptr %11, align 2
  %103 = getelementptr i8, ptr %.0, i64 12
  %104 = load i32, ptr %103, align 1
  %105 = getelementptr i8, ptr %.0, i64 16
  %106 = load ptr, ptr %105, align 1
  %107 = getelementptr i8, ptr %frame, i64 256
  %108 = freeze ptr %106
  %109 = call ptr @farside.load_gathered_ahead(ptr %107, ptr %108, i32 %104, i64 0, ptr %11)
  %110 = icmp eq ptr %109, null
  br i1 %110, label %suspend26, label %found28
}
