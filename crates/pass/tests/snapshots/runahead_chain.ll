; A chained table. The runahead slice guards the division, follows the chain on fuel, and goes on to the next key when a node has
; not arrived.
; holds: farside.load_gathered_ahead
; holds: farside.runahead.fuel
; holds: select i1

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %at = getelementptr i64, ptr %b, i64 %i
  %key = load i64, ptr %at ; plan: stream
  %hash = urem i64 %key, %n
  %bucket = getelementptr ptr, ptr %a, i64 %hash
  br label %walk
walk: ; plan: trips 2
  %link = phi ptr [ %bucket, %loop ], [ %node, %compare ]
  %node = load ptr, ptr %link ; plan: gather 8 in links
  %none = icmp eq ptr %node, null
  br i1 %none, label %latch, label %compare
compare:
  %key.at = getelementptr i8, ptr %node, i64 8
  %found = load i64, ptr %key.at ; plan: gather 8 in nodes
  %same = icmp eq i64 %found, %key
  br i1 %same, label %latch, label %walk
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3]
; Gather [8] of [(0, 8)]
; Gather [12] of [(0, 8)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
before:
  %0 = alloca [4 x i64], align 8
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
  %1 = phi i64 [ 0, %before ], [ %19, %switch ], [ %i, %switch16 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch16
switch16:
  %i = phi i64 [ %next, %latch ], [ %1, %choose ]
  %3 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %3, label %choose, label %count, !prof !0
count:
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 384
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %loop, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %7 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 16
  store i64 %n, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 24
  store ptr %a, ptr %9, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %at = getelementptr i64, ptr %b, i64 %i
  %10 = load ptr, ptr %frame, align 8
  %11 = call ptr @farside.stream(ptr %10, ptr %at)
  %key = load i64, ptr %11, align 1
  %hash = urem i64 %key, %n
  %bucket = getelementptr ptr, ptr %a, i64 %hash
  br label %walk
walk:
  %link = phi ptr [ %bucket, %loop ], [ %node, %compare ]
  %12 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %13 = load ptr, ptr %frame, align 8
  %14 = getelementptr i8, ptr %13, i64 128
  %15 = call ptr @farside.gather(ptr %14, ptr %link, i64 0)
  %node = load ptr, ptr %15, align 1
  %none = icmp eq ptr %node, null
  br i1 %none, label %latch, label %compare
compare:
  %key.at = getelementptr i8, ptr %node, i64 8
  %16 = load ptr, ptr %frame, align 8
  %17 = getelementptr i8, ptr %16, i64 256
  %18 = call ptr @farside.gather(ptr %17, ptr %key.at, i64 0)
  %found = load i64, ptr %18, align 1
  %same = icmp eq i64 %found, %key
  br i1 %same, label %latch, label %walk
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch16, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %19 = phi i64 [ %next14, %plain4 ], [ %1, %choose ]
  %20 = load i64, ptr %done, align 8
  %21 = load i64, ptr %allowance, align 8
  %22 = icmp uge i64 %20, %21
  br i1 %22, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #7 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 384
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load i64, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load ptr, ptr %6, align 8
  %8 = alloca i16, align 2
  store i16 0, ptr %8, align 2
  %9 = alloca i16, align 2
  store i16 0, ptr %9, align 2
  %10 = call i64 @farside.runahead.first(ptr %runahead)
  %11 = call i32 @farside.runahead.order(i64 %10)
  %12 = call ptr @farside.runahead.waiting(ptr %runahead)
  %13 = icmp eq ptr %12, null
  br i1 %13, label %next, label %dispatch
stop:
  %.043 = phi i32 [ %16, %begin ], [ %16, %suspend ], [ %16, %suspend11 ], [ %16, %edge15 ], [ %.1, %pause ], [ %.4, %suspend28 ], [ %.5, %suspend34 ], [ %.5, %edge38 ], [ %.2, %pause39 ], [ %.2, %resume ]
  call void @farside.runahead.return(ptr %runahead, i32 %.043)
  ret void
next:
  %.044 = phi i64 [ %39, %edge16 ], [ %66, %edge22 ], [ %3, %entry ]
  %.1 = phi i32 [ %16, %edge16 ], [ %16, %edge22 ], [ %11, %entry ]
  %.042 = phi i64 [ %15, %edge16 ], [ %15, %edge22 ], [ %10, %entry ]
  %14 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.042)
  br i1 %14, label %begin, label %pause
begin:
  %15 = add i64 %.042, 1
  %16 = call i32 @farside.runahead.order(i64 %.042)
  store i16 -1, ptr %8, align 2
  store i16 -1, ptr %9, align 2
  %17 = getelementptr i64, ptr %1, i64 %.044
  %18 = freeze ptr %17
  %19 = call ptr @farside.load_ahead(ptr %frame, ptr %18, i32 %16)
  %20 = icmp eq ptr %19, null
  br i1 %20, label %stop, label %found
pause:
  %21 = freeze i64 %.044
  %22 = getelementptr i8, ptr %0, i64 8
  store i64 %21, ptr %22, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %23 = load i64, ptr %19, align 1
  %24 = freeze i64 %5
  %25 = icmp ugt i64 %24, 0
  %26 = select i1 %25, i64 %24, i64 1
  %27 = urem i64 %23, %26
  %28 = getelementptr ptr, ptr %7, i64 %27
  br label %run1
run1:
  %.047 = phi ptr [ %28, %found ], [ %33, %edge15 ]
  %29 = getelementptr i8, ptr %frame, i64 128
  %30 = freeze ptr %.047
  %31 = call ptr @farside.load_gathered_ahead(ptr %29, ptr %30, i32 %16, i64 0, ptr %8)
  %32 = icmp eq ptr %31, null
  br i1 %32, label %suspend, label %found7
found7:
  %33 = load ptr, ptr %31, align 1
  %34 = icmp eq ptr %33, null
  %35 = freeze i1 %34
  br i1 %35, label %run3, label %edge9
found13:
  %36 = load i64, ptr %54, align 1
  %37 = icmp eq i64 %36, %23
  %38 = freeze i1 %37
  br i1 %38, label %run3, label %edge15
run3:
  %39 = add i64 %.044, 1
  %40 = icmp ult i64 %39, %5
  %41 = freeze i1 %40
  br i1 %41, label %edge16, label %end, !prof !2
suspend:
  %42 = call ptr @farside.runahead.suspend(ptr %runahead, i64 32)
  %43 = icmp eq ptr %42, null
  br i1 %43, label %stop, label %save
save:
  store i16 0, ptr %42, align 2
  %44 = getelementptr i8, ptr %42, i64 8
  %45 = load i16, ptr %8, align 2
  store i16 %45, ptr %44, align 1
  %46 = getelementptr i8, ptr %42, i64 10
  %47 = load i16, ptr %9, align 2
  store i16 %47, ptr %46, align 1
  %48 = getelementptr i8, ptr %42, i64 12
  store i32 %16, ptr %48, align 1
  %49 = getelementptr i8, ptr %42, i64 16
  store i64 %23, ptr %49, align 1
  %50 = getelementptr i8, ptr %42, i64 24
  store ptr %.047, ptr %50, align 1
  br label %edge18
edge9:
  %51 = getelementptr i8, ptr %33, i64 8
  %52 = getelementptr i8, ptr %frame, i64 256
  %53 = freeze ptr %51
  %54 = call ptr @farside.load_gathered_ahead(ptr %52, ptr %53, i32 %16, i64 0, ptr %9)
  %55 = icmp eq ptr %54, null
  br i1 %55, label %suspend11, label %found13
suspend11:
  %56 = call ptr @farside.runahead.suspend(ptr %runahead, i64 32)
  %57 = icmp eq ptr %56, null
  br i1 %57, label %stop, label %save12
save12:
  store i16 1, ptr %56, align 2
  %58 = getelementptr i8, ptr %56, i64 8
  %59 = load i16, ptr %8, align 2
  store i16 %59, ptr %58, align 1
  %60 = getelementptr i8, ptr %56, i64 10
  %61 = load i16, ptr %9, align 2
  store i16 %61, ptr %60, align 1
  %62 = getelementptr i8, ptr %56, i64 12
  store i32 %16, ptr %62, align 1
  %63 = getelementptr i8, ptr %56, i64 16
  store i64 %23, ptr %63, align 1
  %64 = getelementptr i8, ptr %56, i64 24
  store ptr %33, ptr %64, align 1
  br label %edge18
edge15:
  %65 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %65, label %run1, label %stop
end:
  call void @farside.runahead.end(ptr %runahead, i32 %16)
  br label %edge16
edge16:
  br label %next
edge18:
  %66 = add i64 %.044, 1
  %67 = icmp ult i64 %66, %5
  %68 = freeze i1 %67
  br i1 %68, label %edge22, label %end20, !prof !2
end20:
  call void @farside.runahead.end(ptr %runahead, i32 %16)
  br label %edge22
edge22:
  br label %next
dispatch:
  %.2 = phi i32 [ %11, %entry ], [ %.4, %save29 ], [ %.3, %rest25 ], [ %.5, %save35 ]
  %.0 = phi ptr [ %12, %entry ], [ %104, %save29 ], [ %104, %rest25 ], [ %104, %save35 ]
  %69 = call i1 @farside.runahead.may_resume(ptr %runahead, ptr %.0)
  br i1 %69, label %resume, label %pause39
retry:
  %.148 = phi ptr [ %115, %restore ], [ %.049, %edge38 ]
  %.045 = phi i64 [ %113, %restore ], [ %.146, %edge38 ]
  %.4 = phi i32 [ %111, %restore ], [ %.5, %edge38 ]
  %70 = getelementptr i8, ptr %frame, i64 128
  %71 = freeze ptr %.148
  %72 = call ptr @farside.load_gathered_ahead(ptr %70, ptr %71, i32 %.4, i64 0, ptr %8)
  %73 = icmp eq ptr %72, null
  br i1 %73, label %suspend28, label %found30
found30:
  %74 = load ptr, ptr %72, align 1
  %75 = icmp eq ptr %74, null
  %76 = freeze i1 %75
  br i1 %76, label %rest25, label %edge32
retry33:
  %.049 = phi ptr [ %74, %edge32 ], [ %125, %restore40 ]
  %.146 = phi i64 [ %.045, %edge32 ], [ %123, %restore40 ]
  %.5 = phi i32 [ %.4, %edge32 ], [ %121, %restore40 ]
  %77 = getelementptr i8, ptr %.049, i64 8
  %78 = getelementptr i8, ptr %frame, i64 256
  %79 = freeze ptr %77
  %80 = call ptr @farside.load_gathered_ahead(ptr %78, ptr %79, i32 %.5, i64 0, ptr %9)
  %81 = icmp eq ptr %80, null
  br i1 %81, label %suspend34, label %found36
found36:
  %82 = load i64, ptr %80, align 1
  %83 = icmp eq i64 %82, %.146
  %84 = freeze i1 %83
  br i1 %84, label %rest25, label %edge38
rest25:
  %.3 = phi i32 [ %.4, %found30 ], [ %.5, %found36 ]
  br label %dispatch
suspend28:
  %85 = call ptr @farside.runahead.suspend(ptr %runahead, i64 32)
  %86 = icmp eq ptr %85, null
  br i1 %86, label %stop, label %save29
save29:
  store i16 0, ptr %85, align 2
  %87 = getelementptr i8, ptr %85, i64 8
  %88 = load i16, ptr %8, align 2
  store i16 %88, ptr %87, align 1
  %89 = getelementptr i8, ptr %85, i64 10
  %90 = load i16, ptr %9, align 2
  store i16 %90, ptr %89, align 1
  %91 = getelementptr i8, ptr %85, i64 12
  store i32 %.4, ptr %91, align 1
  %92 = getelementptr i8, ptr %85, i64 16
  store i64 %.045, ptr %92, align 1
  %93 = getelementptr i8, ptr %85, i64 24
  store ptr %.148, ptr %93, align 1
  br label %dispatch
edge32:
  br label %retry33
suspend34:
  %94 = call ptr @farside.runahead.suspend(ptr %runahead, i64 32)
  %95 = icmp eq ptr %94, null
  br i1 %95, label %stop, label %save35
save35:
  store i16 1, ptr %94, align 2
  %96 = getelementptr i8, ptr %94, i64 8
  %97 = load i16, ptr %8, align 2
  store i16 %97, ptr %96, align 1
  %98 = getelementptr i8, ptr %94, i64 10
  %99 = load i16, ptr %9, align 2
  store i16 %99, ptr %98, align 1
  %100 = getelementptr i8, ptr %94, i64 12
  store i32 %.5, ptr %100, align 1
  %101 = getelementptr i8, ptr %94, i64 16
  store i64 %.146, ptr %101, align 1
  %102 = getelementptr i8, ptr %94, i64 24
  store ptr %.049, ptr %102, align 1
  br label %dispatch
edge38:
  %103 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %103, label %retry, label %stop
resume:
  %104 = getelementptr i8, ptr %.0, i64 32
  call void @farside.runahead.prefetch_contexts(ptr %.0, i64 32)
  %105 = load i16, ptr %.0, align 2
  switch i16 %105, label %stop [
    i16 0, label %restore
    i16 1, label %restore40
  ]
pause39:
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
restore:
  %106 = getelementptr i8, ptr %.0, i64 8
  %107 = load i16, ptr %106, align 1
  store i16 %107, ptr %8, align 2
  %108 = getelementptr i8, ptr %.0, i64 10
  %109 = load i16, ptr %108, align 1
  store i16 %109, ptr %9, align 2
  %110 = getelementptr i8, ptr %.0, i64 12
  %111 = load i32, ptr %110, align 1
  %112 = getelementptr i8, ptr %.0, i64 16
  %113 = load i64, ptr %112, align 1
  %114 = getelementptr i8, ptr %.0, i64 24
  %115 = load ptr, ptr %114, align 1
  br label %retry
restore40:
  %116 = getelementptr i8, ptr %.0, i64 8
  %117 = load i16, ptr %116, align 1
  store i16 %117, ptr %8, align 2
  %118 = getelementptr i8, ptr %.0, i64 10
  %119 = load i16, ptr %118, align 1
  store i16 %119, ptr %9, align 2
  %120 = getelementptr i8, ptr %.0, i64 12
  %121 = load i32, ptr %120, align 1
  %122 = getelementptr i8, ptr %.0, i64 16
  %123 = load i64, ptr %122, align 1
  %124 = getelementptr i8, ptr %.0, i64 24
  %125 = load ptr, ptr %124, align 1
  br label %retry33
}
