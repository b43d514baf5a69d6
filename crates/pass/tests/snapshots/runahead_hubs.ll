; Each group lists its rows. One group may have more than a window holds, so the inner loop has a runahead slice too.
; holds: farside.grant
; holds: define internal void @f.runahead.

@result = global i64 0

define void @f(ptr %values, ptr %groups, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %group = getelementptr [2 x i64], ptr %groups, i64 %i
  %rows = load ptr, ptr %group ; plan: stream in groups
  %count.at = getelementptr i8, ptr %group, i64 8
  %count = load i64, ptr %count.at ; plan: stream in groups
  br label %sum
sum:
  %r = phi i64 [ 0, %loop ], [ %r.next, %sum ]
  %at = getelementptr i64, ptr %rows, i64 %r
  %row = load i64, ptr %at ; plan: gather 64
  %value.at = getelementptr i64, ptr %values, i64 %row
  %value = load i64, ptr %value.at ; plan: gather 8
  store i64 %value, ptr @result
  %r.next = add i64 %r, 1
  %more.rows = icmp ult i64 %r.next, %count
  br i1 %more.rows, label %sum, label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3, 5]
; Gather [9]
; Gather [11] of [(0, 8)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 64, 1, 0.000000e+00, 1.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 16, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1)
define void @f(ptr %values, ptr %groups, i64 %n) #0 {
before:
  %0 = alloca [4 x i64], align 8
  %1 = alloca [4 x i64], align 8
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
  %2 = phi i64 [ 0, %before ], [ %29, %switch ], [ %i, %switch16 ]
  %3 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %3, label %switch, label %switch16
switch16:
  %i = phi i64 [ %next, %latch ], [ %2, %choose ]
  %4 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %4, label %choose, label %count17, !prof !0
count17:
  %5 = load ptr, ptr %frame, align 8
  %6 = getelementptr i8, ptr %5, i64 384
  %7 = call i1 @farside.look_due(ptr %6)
  br i1 %7, label %look, label %loop, !prof !0
look:
  store ptr %groups, ptr %1, align 8
  %8 = getelementptr i8, ptr %1, i64 8
  store i64 %i, ptr %8, align 8
  %9 = getelementptr i8, ptr %1, i64 16
  store ptr %values, ptr %9, align 8
  %10 = getelementptr i8, ptr %1, i64 24
  store i64 %n, ptr %10, align 8
  call void @farside.look_ahead(ptr %6, ptr @farside.slice, ptr %1)
  br label %loop
loop:
  %group = getelementptr [2 x i64], ptr %groups, i64 %i
  %11 = load ptr, ptr %frame, align 8
  %12 = call ptr @farside.stream(ptr %11, ptr %group)
  %13 = getelementptr i8, ptr %12, i64 8
  %count = load i64, ptr %13, align 1
  %rows = load ptr, ptr %12, align 1
  %14 = load ptr, ptr %frame, align 8
  %15 = getelementptr i8, ptr %14, i64 512
  call void @farside.grant(ptr %15, i64 256)
  br label %count18
count18:
  %r = phi i64 [ 0, %loop ], [ %r.next, %sum ]
  %16 = load ptr, ptr %frame, align 8
  %17 = getelementptr i8, ptr %16, i64 512
  %18 = call i1 @farside.look_due(ptr %17)
  br i1 %18, label %look19, label %sum, !prof !0
look19:
  store ptr %rows, ptr %0, align 8
  %19 = getelementptr i8, ptr %0, i64 8
  store i64 %r, ptr %19, align 8
  %20 = getelementptr i8, ptr %0, i64 16
  store ptr %values, ptr %20, align 8
  %21 = getelementptr i8, ptr %0, i64 24
  store i64 %count, ptr %21, align 8
  call void @farside.look_ahead(ptr %17, ptr @farside.slice.5, ptr %0)
  br label %sum
sum:
  %22 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %at = getelementptr i64, ptr %rows, i64 %r
  %23 = load ptr, ptr %frame, align 8
  %24 = getelementptr i8, ptr %23, i64 128
  %25 = call ptr @farside.hashed(ptr %24, ptr %at, i64 8, i64 64, i1 false)
  %row = load i64, ptr %25, align 1
  %value.at = getelementptr i64, ptr %values, i64 %row
  %26 = load ptr, ptr %frame, align 8
  %27 = getelementptr i8, ptr %26, i64 256
  %28 = call ptr @farside.gather(ptr %27, ptr %value.at, i64 0)
  %value = load i64, ptr %28, align 1
  store i64 %value, ptr @result, align 8
  %r.next = add i64 %r, 1
  %more.rows = icmp ult i64 %r.next, %count
  br i1 %more.rows, label %count18, label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch16, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %29 = phi i64 [ %next14, %plain3 ], [ %2, %choose ]
  %30 = load i64, ptr %done, align 8
  %31 = load i64, ptr %allowance, align 8
  %32 = icmp uge i64 %30, %31
  br i1 %32, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #9 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 384
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load i64, ptr %6, align 8
  %8 = call i64 @farside.runahead.first(ptr %runahead)
  %9 = call i32 @farside.runahead.order(i64 %8)
  %10 = call ptr @farside.runahead.waiting(ptr %runahead)
  %11 = icmp eq ptr %10, null
  br i1 %11, label %next, label %dispatch
stop:
  %.047 = phi i32 [ %14, %begin ], [ %14, %found ], [ %.2, %suspend8 ], [ %66, %edge19 ], [ %.2, %edge11 ], [ %14, %suspend ], [ %.1, %pause ], [ %.5, %suspend31 ], [ %96, %edge36 ], [ %.5, %edge34 ], [ %115, %suspend26 ], [ %129, %suspend40 ], [ %.4, %pause43 ], [ %.4, %resume ]
  call void @farside.runahead.return(ptr %runahead, i32 %.047)
  ret void
next:
  %.048 = phi i64 [ %57, %edge18 ], [ %49, %edge13 ], [ %3, %entry ]
  %.1 = phi i32 [ %14, %edge18 ], [ %.3, %edge13 ], [ %9, %entry ]
  %.046 = phi i64 [ %13, %edge18 ], [ %13, %edge13 ], [ %8, %entry ]
  %12 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.046)
  br i1 %12, label %begin, label %pause
begin:
  %13 = add i64 %.046, 1
  %14 = call i32 @farside.runahead.order(i64 %.046)
  %15 = getelementptr [2 x i64], ptr %1, i64 %.048
  %16 = freeze ptr %15
  %17 = call ptr @farside.load_ahead(ptr %frame, ptr %16, i32 %14)
  %18 = icmp eq ptr %17, null
  br i1 %18, label %stop, label %found
pause:
  %19 = freeze i64 %.048
  %20 = getelementptr i8, ptr %0, i64 8
  store i64 %19, ptr %20, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %21 = load ptr, ptr %17, align 1
  %22 = getelementptr i8, ptr %15, i64 8
  %23 = freeze ptr %22
  %24 = getelementptr i8, ptr %23, i64 -8
  %25 = call ptr @farside.load_ahead(ptr %frame, ptr %24, i32 %14)
  %26 = icmp eq ptr %25, null
  br i1 %26, label %stop, label %found6
found6:
  %27 = getelementptr i8, ptr %25, i64 8
  %28 = load i64, ptr %27, align 1
  %29 = getelementptr i64, ptr %21, i64 0
  %30 = sub i64 %28, 0
  %31 = add i64 %30, 0
  %32 = mul i64 %31, 8
  %33 = freeze i64 %32
  %34 = getelementptr i8, ptr %frame, i64 128
  %35 = freeze ptr %29
  %36 = call i1 @farside.want_list(ptr %34, ptr %35, i32 %14, i64 %33, i64 64)
  br i1 %36, label %run1, label %suspend
run1:
  %.049 = phi i64 [ %46, %edge11 ], [ %67, %edge19 ], [ 0, %found6 ]
  %.2 = phi i32 [ %.2, %edge11 ], [ %66, %edge19 ], [ %14, %found6 ]
  %37 = getelementptr i64, ptr %21, i64 %.049
  %38 = getelementptr i8, ptr %frame, i64 128
  %39 = freeze ptr %37
  %40 = call ptr @farside.load_hashed_ahead(ptr %38, ptr %39, i32 %.2, i64 8, i64 64)
  %41 = icmp eq ptr %40, null
  br i1 %41, label %suspend8, label %found10
found10:
  %42 = load i64, ptr %40, align 1
  %43 = getelementptr i64, ptr %5, i64 %42
  %44 = getelementptr i8, ptr %frame, i64 256
  %45 = freeze ptr %43
  call void @farside.want_gather(ptr %44, ptr %45, i32 %.2, i64 0)
  %46 = add i64 %.049, 1
  %47 = icmp ult i64 %46, %28
  %48 = freeze i1 %47
  br i1 %48, label %edge11, label %run2
run2:
  %.3 = phi i32 [ %.2, %found10 ], [ %66, %save9 ]
  %49 = add i64 %.048, 1
  %50 = icmp ult i64 %49, %7
  %51 = freeze i1 %50
  br i1 %51, label %edge13, label %end, !prof !2
suspend:
  %52 = call ptr @farside.runahead.suspend(ptr %runahead, i64 32)
  %53 = icmp eq ptr %52, null
  br i1 %53, label %stop, label %save
save:
  store i16 0, ptr %52, align 2
  %54 = getelementptr i8, ptr %52, i64 12
  store i32 %14, ptr %54, align 1
  %55 = getelementptr i8, ptr %52, i64 16
  store ptr %21, ptr %55, align 1
  %56 = getelementptr i8, ptr %52, i64 24
  store i64 %28, ptr %56, align 1
  %57 = add i64 %.048, 1
  %58 = icmp ult i64 %57, %7
  %59 = freeze i1 %58
  br i1 %59, label %edge18, label %end16, !prof !2
suspend8:
  %60 = call ptr @farside.runahead.suspend(ptr %runahead, i64 32)
  %61 = icmp eq ptr %60, null
  br i1 %61, label %stop, label %save9
save9:
  store i16 1, ptr %60, align 2
  %62 = getelementptr i8, ptr %60, i64 4
  store i32 %.2, ptr %62, align 1
  %63 = getelementptr i8, ptr %60, i64 8
  store i64 %28, ptr %63, align 1
  %64 = getelementptr i8, ptr %60, i64 16
  store i64 %.049, ptr %64, align 1
  %65 = getelementptr i8, ptr %60, i64 24
  store ptr %37, ptr %65, align 1
  %66 = add i32 %.2, 1
  %67 = add i64 %.049, 1
  %68 = icmp ult i64 %67, %28
  %69 = freeze i1 %68
  br i1 %69, label %edge19, label %run2
edge11:
  %70 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %70, label %run1, label %stop
end:
  call void @farside.runahead.end(ptr %runahead, i32 %.3)
  br label %edge13
edge13:
  br label %next
end16:
  call void @farside.runahead.end(ptr %runahead, i32 %14)
  br label %edge18
edge18:
  br label %next
edge19:
  %71 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %71, label %run1, label %stop
dispatch:
  %.4 = phi i32 [ %9, %entry ], [ %.6, %rest22 ], [ %115, %save27 ], [ %129, %save41 ], [ %129, %found42 ]
  %.0 = phi ptr [ %10, %entry ], [ %112, %rest22 ], [ %112, %save27 ], [ %112, %save41 ], [ %112, %found42 ]
  %72 = call i1 @farside.runahead.may_resume(ptr %runahead, ptr %.0)
  br i1 %72, label %resume, label %pause43
rest21:
  %.150 = phi i64 [ %82, %edge34 ], [ %97, %edge36 ], [ 0, %restore ]
  %.5 = phi i32 [ %.5, %edge34 ], [ %96, %edge36 ], [ %115, %restore ]
  %73 = getelementptr i64, ptr %117, i64 %.150
  %74 = getelementptr i8, ptr %frame, i64 128
  %75 = freeze ptr %73
  %76 = call ptr @farside.load_hashed_ahead(ptr %74, ptr %75, i32 %.5, i64 8, i64 64)
  %77 = icmp eq ptr %76, null
  br i1 %77, label %suspend31, label %found33
found33:
  %78 = load i64, ptr %76, align 1
  %79 = getelementptr i64, ptr %5, i64 %78
  %80 = getelementptr i8, ptr %frame, i64 256
  %81 = freeze ptr %79
  call void @farside.want_gather(ptr %80, ptr %81, i32 %.5, i64 0)
  %82 = add i64 %.150, 1
  %83 = icmp ult i64 %82, %119
  %84 = freeze i1 %83
  br i1 %84, label %edge34, label %rest22
rest22:
  %.6 = phi i32 [ %.5, %found33 ], [ %96, %save32 ]
  br label %dispatch
suspend26:
  %85 = call ptr @farside.runahead.suspend(ptr %runahead, i64 32)
  %86 = icmp eq ptr %85, null
  br i1 %86, label %stop, label %save27
save27:
  store i16 0, ptr %85, align 2
  %87 = getelementptr i8, ptr %85, i64 12
  store i32 %115, ptr %87, align 1
  %88 = getelementptr i8, ptr %85, i64 16
  store ptr %117, ptr %88, align 1
  %89 = getelementptr i8, ptr %85, i64 24
  store i64 %119, ptr %89, align 1
  br label %dispatch
suspend31:
  %90 = call ptr @farside.runahead.suspend(ptr %runahead, i64 32)
  %91 = icmp eq ptr %90, null
  br i1 %91, label %stop, label %save32
save32:
  store i16 1, ptr %90, align 2
  %92 = getelementptr i8, ptr %90, i64 4
  store i32 %.5, ptr %92, align 1
  %93 = getelementptr i8, ptr %90, i64 8
  store i64 %119, ptr %93, align 1
  %94 = getelementptr i8, ptr %90, i64 16
  store i64 %.150, ptr %94, align 1
  %95 = getelementptr i8, ptr %90, i64 24
  store ptr %73, ptr %95, align 1
  %96 = add i32 %.5, 1
  %97 = add i64 %.150, 1
  %98 = icmp ult i64 %97, %119
  %99 = freeze i1 %98
  br i1 %99, label %edge36, label %rest22
edge34:
  %100 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %100, label %rest21, label %stop
edge36:
  %101 = call i1 @farside.runahead.fuel(ptr %runahead)
  br i1 %101, label %rest21, label %stop
found42:
  %102 = load i64, ptr %138, align 1
  %103 = getelementptr i64, ptr %5, i64 %102
  %104 = getelementptr i8, ptr %frame, i64 256
  %105 = freeze ptr %103
  call void @farside.want_gather(ptr %104, ptr %105, i32 %129, i64 0)
  br label %dispatch
suspend40:
  %106 = call ptr @farside.runahead.suspend(ptr %runahead, i64 32)
  %107 = icmp eq ptr %106, null
  br i1 %107, label %stop, label %save41
save41:
  store i16 1, ptr %106, align 2
  %108 = getelementptr i8, ptr %106, i64 4
  store i32 %129, ptr %108, align 1
  %109 = getelementptr i8, ptr %106, i64 8
  store i64 %131, ptr %109, align 1
  %110 = getelementptr i8, ptr %106, i64 16
  store i64 %133, ptr %110, align 1
  %111 = getelementptr i8, ptr %106, i64 24
  store ptr %135, ptr %111, align 1
  br label %dispatch
resume:
  %112 = getelementptr i8, ptr %.0, i64 32
  call void @farside.runahead.prefetch_contexts(ptr %.0, i64 32)
  %113 = load i16, ptr %.0, align 2
  switch i16 %113, label %stop [
    i16 0, label %restore
    i16 1, label %restore44
  ]
pause43:
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
restore:
  %114 = getelementptr i8, ptr %.0, i64 12
  %115 = load i32, ptr %114, align 1
  %116 = getelementptr i8, ptr %.0, i64 16
  %117 = load ptr, ptr %116, align 1
  %118 = getelementptr i8, ptr %.0, i64 24
  %119 = load i64, ptr %118, align 1
  %120 = getelementptr i64, ptr %117, i64 0
  %121 = sub i64 %119, 0
  %122 = add i64 %121, 0
  %123 = mul i64 %122, 8
  %124 = freeze i64 %123
  %125 = getelementptr i8, ptr %frame, i64 128
  %126 = freeze ptr %120
  %127 = call i1 @farside.want_list(ptr %125, ptr %126, i32 %115, i64 %124, i64 64)
  br i1 %127, label %rest21, label %suspend26
restore44:
  %128 = getelementptr i8, ptr %.0, i64 4
  %129 = load i32, ptr %128, align 1
  %130 = getelementptr i8, ptr %.0, i64 8
  %131 = load i64, ptr %130, align 1
  %132 = getelementptr i8, ptr %.0, i64 16
  %133 = load i64, ptr %132, align 1
  %134 = getelementptr i8, ptr %.0, i64 24
  %135 = load ptr, ptr %134, align 1
  %136 = getelementptr i8, ptr %frame, i64 128
  %137 = freeze ptr %135
  %138 = call ptr @farside.load_hashed_ahead(ptr %136, ptr %137, i32 %129, i64 8, i64 64)
  %139 = icmp eq ptr %138, null
  br i1 %139, label %suspend40, label %found42
}
define internal void @f.runahead.1(ptr %frame, ptr %0) #9 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 512
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load i64, ptr %6, align 8
  %8 = call i64 @farside.runahead.first(ptr %runahead)
  %9 = call i32 @farside.runahead.order(i64 %8)
  %10 = call ptr @farside.runahead.waiting(ptr %runahead)
  %11 = icmp eq ptr %10, null
  br i1 %11, label %next, label %dispatch
stop:
  %.09 = phi i32 [ %14, %suspend ], [ %.1, %pause ], [ %49, %suspend4 ], [ %.2, %pause7 ], [ %.2, %resume ]
  call void @farside.runahead.return(ptr %runahead, i32 %.09)
  ret void
next:
  %.010 = phi i64 [ %26, %edge ], [ %33, %edge3 ], [ %3, %entry ]
  %.1 = phi i32 [ %14, %edge ], [ %14, %edge3 ], [ %9, %entry ]
  %.08 = phi i64 [ %13, %edge ], [ %13, %edge3 ], [ %8, %entry ]
  %12 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.08)
  br i1 %12, label %begin, label %pause
begin:
  %13 = add i64 %.08, 1
  %14 = call i32 @farside.runahead.order(i64 %.08)
  %15 = getelementptr i64, ptr %1, i64 %.010
  %16 = getelementptr i8, ptr %frame, i64 128
  %17 = freeze ptr %15
  %18 = call ptr @farside.load_hashed_ahead(ptr %16, ptr %17, i32 %14, i64 8, i64 64)
  %19 = icmp eq ptr %18, null
  br i1 %19, label %suspend, label %found
pause:
  %20 = freeze i64 %.010
  %21 = getelementptr i8, ptr %0, i64 8
  store i64 %20, ptr %21, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %22 = load i64, ptr %18, align 1
  %23 = getelementptr i64, ptr %5, i64 %22
  %24 = getelementptr i8, ptr %frame, i64 256
  %25 = freeze ptr %23
  call void @farside.want_gather(ptr %24, ptr %25, i32 %14, i64 0)
  %26 = add i64 %.010, 1
  %27 = icmp ult i64 %26, %7
  %28 = freeze i1 %27
  br i1 %28, label %edge, label %end, !prof !2
suspend:
  %29 = call ptr @farside.runahead.suspend(ptr %runahead, i64 16)
  %30 = icmp eq ptr %29, null
  br i1 %30, label %stop, label %save
save:
  store i16 0, ptr %29, align 2
  %31 = getelementptr i8, ptr %29, i64 4
  store i32 %14, ptr %31, align 1
  %32 = getelementptr i8, ptr %29, i64 8
  store ptr %15, ptr %32, align 1
  %33 = add i64 %.010, 1
  %34 = icmp ult i64 %33, %7
  %35 = freeze i1 %34
  br i1 %35, label %edge3, label %end1, !prof !2
end:
  call void @farside.runahead.end(ptr %runahead, i32 %14)
  br label %edge
edge:
  br label %next
end1:
  call void @farside.runahead.end(ptr %runahead, i32 %14)
  br label %edge3
edge3:
  br label %next
dispatch:
  %.2 = phi i32 [ %9, %entry ], [ %49, %save5 ], [ %49, %found6 ]
  %.0 = phi ptr [ %10, %entry ], [ %45, %save5 ], [ %45, %found6 ]
  %36 = call i1 @farside.runahead.may_resume(ptr %runahead, ptr %.0)
  br i1 %36, label %resume, label %pause7
found6:
  %37 = load i64, ptr %54, align 1
  %38 = getelementptr i64, ptr %5, i64 %37
  %39 = getelementptr i8, ptr %frame, i64 256
  %40 = freeze ptr %38
  call void @farside.want_gather(ptr %39, ptr %40, i32 %49, i64 0)
  br label %dispatch
suspend4:
  %41 = call ptr @farside.runahead.suspend(ptr %runahead, i64 16)
  %42 = icmp eq ptr %41, null
  br i1 %42, label %stop, label %save5
save5:
  store i16 0, ptr %41, align 2
  %43 = getelementptr i8, ptr %41, i64 4
  store i32 %49, ptr %43, align 1
  %44 = getelementptr i8, ptr %41, i64 8
  store ptr %51, ptr %44, align 1
  br label %dispatch
resume:
  %45 = getelementptr i8, ptr %.0, i64 16
  call void @farside.runahead.prefetch_contexts(ptr %.0, i64 16)
  %46 = load i16, ptr %.0, align 2
  %47 = icmp eq i16 %46, 0
  br i1 %47, label %restore, label %stop
pause7:
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
restore:
  %48 = getelementptr i8, ptr %.0, i64 4
  %49 = load i32, ptr %48, align 1
  %50 = getelementptr i8, ptr %.0, i64 8
  %51 = load ptr, ptr %50, align 1
  %52 = getelementptr i8, ptr %frame, i64 128
  %53 = freeze ptr %51
  %54 = call ptr @farside.load_hashed_ahead(ptr %52, ptr %53, i32 %49, i64 8, i64 64)
  %55 = icmp eq ptr %54, null
  br i1 %55, label %suspend4, label %found6
}
