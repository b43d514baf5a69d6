; A walk along a long list. Its runahead slice is told each link, and asks for the nodes and for what they pick.
; holds: (9, 0, 8, 0,
; holds: look_due
; lacks: Unpredictable

@result = global i64 0

define void @f(ptr %first, ptr %table) {
entry:
  br label %loop
loop: ; plan: trips 1000
  %node = phi ptr [ %first, %entry ], [ %link, %loop ]
  %key = load i64, ptr %node ; plan: gather 8 in nodes
  %at = getelementptr i64, ptr %table, i64 %key
  %value = load i64, ptr %at ; plan: gather 8 in table
  store i64 %value, ptr @result
  %link.at = getelementptr i8, ptr %node, i64 8
  %link = load ptr, ptr %link.at ; plan: gather 8 in nodes
  %more = icmp ne ptr %link, null
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Gather [2, 7]
; Gather [4] of [(0, 8)]
; @farside.sections: (5, 0, 0, 16, 1, 0.000000e+00, 2.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (9, 0, 8, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (0, 0, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1)
define void @f(ptr %first, ptr %table) #0 {
before:
  %0 = alloca [2 x i64], align 8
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
  %1 = phi ptr [ %first, %before ], [ %16, %switch ], [ %node, %switch8 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch8
switch8:
  %node = phi ptr [ %link, %loop ], [ %1, %choose ]
  %3 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %3, label %choose, label %count, !prof !0
count:
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 512
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %loop, !prof !0
look:
  store ptr %node, ptr %0, align 8
  %7 = getelementptr i8, ptr %0, i64 8
  store ptr %table, ptr %7, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %8 = load ptr, ptr %frame, align 8
  %9 = call ptr @farside.hashed(ptr %8, ptr %node, i64 8, i64 16, i1 false)
  %key = load i64, ptr %9, align 1
  %at = getelementptr i64, ptr %table, i64 %key
  %10 = load ptr, ptr %frame, align 8
  %11 = getelementptr i8, ptr %10, i64 128
  %12 = call ptr @farside.gather(ptr %11, ptr %at, i64 0)
  %value = load i64, ptr %12, align 1
  store i64 %value, ptr @result, align 8
  %link.at = getelementptr i8, ptr %node, i64 8
  %13 = load ptr, ptr %frame, align 8
  %14 = getelementptr i8, ptr %13, i64 256
  %15 = call ptr @farside.hashed(ptr %14, ptr %link.at, i64 8, i64 16, i1 false)
  %link = load ptr, ptr %15, align 1
  %more = icmp ne ptr %link, null
  br i1 %more, label %switch8, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %16 = phi ptr [ %link6, %plain1 ], [ %1, %choose ]
  %17 = load i64, ptr %done, align 8
  %18 = load i64, ptr %allowance, align 8
  %19 = icmp uge i64 %17, %18
  br i1 %19, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #9 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 512
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load ptr, ptr %2, align 8
  %4 = call i64 @farside.runahead.first(ptr %runahead)
  %5 = call i32 @farside.runahead.order(i64 %4)
  %6 = call ptr @farside.runahead.waiting(ptr %runahead)
  %7 = icmp eq ptr %6, null
  br i1 %7, label %next, label %dispatch
stop:
  %.011 = phi i32 [ %10, %suspend ], [ %10, %save ], [ %10, %found ], [ %.1, %pause ], [ %58, %suspend6 ], [ %.2, %pause9 ], [ %.2, %resume ]
  call void @farside.runahead.return(ptr %runahead, i32 %.011)
  ret void
next:
  %.012 = phi ptr [ %24, %edge ], [ %30, %edge5 ], [ %1, %entry ]
  %.1 = phi i32 [ %10, %edge ], [ %10, %edge5 ], [ %5, %entry ]
  %.010 = phi i64 [ %9, %edge ], [ %9, %edge5 ], [ %4, %entry ]
  %8 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.010)
  br i1 %8, label %begin, label %pause
begin:
  %9 = add i64 %.010, 1
  %10 = call i32 @farside.runahead.order(i64 %.010)
  %11 = freeze ptr %.012
  %12 = call ptr @farside.load_hashed_ahead(ptr %frame, ptr %11, i32 %10, i64 8, i64 16)
  %13 = icmp eq ptr %12, null
  br i1 %13, label %suspend, label %found
pause:
  %14 = freeze ptr %.012
  store ptr %14, ptr %0, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %15 = load i64, ptr %12, align 1
  %16 = getelementptr i64, ptr %3, i64 %15
  %17 = getelementptr i8, ptr %frame, i64 128
  %18 = freeze ptr %16
  call void @farside.want_gather(ptr %17, ptr %18, i32 %10, i64 0)
  %19 = getelementptr i8, ptr %.012, i64 8
  %20 = getelementptr i8, ptr %frame, i64 384
  %21 = freeze ptr %19
  %22 = call ptr @farside.load_ahead(ptr %20, ptr %21, i32 %10)
  %23 = icmp eq ptr %22, null
  br i1 %23, label %stop, label %found1
found1:
  %24 = load ptr, ptr %22, align 1
  %25 = getelementptr i8, ptr %.012, i64 8
  %26 = getelementptr i8, ptr %frame, i64 256
  %27 = freeze ptr %25
  call void @farside.want_hashed(ptr %26, ptr %27, i32 %10, i64 8, i64 16)
  %28 = icmp ne ptr %24, null
  %29 = freeze i1 %28
  br i1 %29, label %edge, label %end, !prof !2
found2:
  %30 = load ptr, ptr %40, align 1
  %31 = icmp ne ptr %30, null
  %32 = freeze i1 %31
  br i1 %32, label %edge5, label %end3, !prof !2
suspend:
  %33 = call ptr @farside.runahead.suspend(ptr %runahead, i64 16)
  %34 = icmp eq ptr %33, null
  br i1 %34, label %stop, label %save
save:
  store i16 0, ptr %33, align 2
  %35 = getelementptr i8, ptr %33, i64 4
  store i32 %10, ptr %35, align 1
  %36 = getelementptr i8, ptr %33, i64 8
  store ptr %.012, ptr %36, align 1
  %37 = getelementptr i8, ptr %.012, i64 8
  %38 = getelementptr i8, ptr %frame, i64 384
  %39 = freeze ptr %37
  %40 = call ptr @farside.load_ahead(ptr %38, ptr %39, i32 %10)
  %41 = icmp eq ptr %40, null
  br i1 %41, label %stop, label %found2
end:
  call void @farside.runahead.end(ptr %runahead, i32 %10)
  br label %edge
edge:
  br label %next
end3:
  call void @farside.runahead.end(ptr %runahead, i32 %10)
  br label %edge5
edge5:
  br label %next
dispatch:
  %.2 = phi i32 [ %5, %entry ], [ %58, %save7 ], [ %58, %found8 ]
  %.0 = phi ptr [ %6, %entry ], [ %54, %save7 ], [ %54, %found8 ]
  %42 = call i1 @farside.runahead.may_resume(ptr %runahead, ptr %.0)
  br i1 %42, label %resume, label %pause9
found8:
  %43 = load i64, ptr %62, align 1
  %44 = getelementptr i64, ptr %3, i64 %43
  %45 = getelementptr i8, ptr %frame, i64 128
  %46 = freeze ptr %44
  call void @farside.want_gather(ptr %45, ptr %46, i32 %58, i64 0)
  %47 = getelementptr i8, ptr %60, i64 8
  %48 = getelementptr i8, ptr %frame, i64 256
  %49 = freeze ptr %47
  call void @farside.want_hashed(ptr %48, ptr %49, i32 %58, i64 8, i64 16)
  br label %dispatch
suspend6:
  %50 = call ptr @farside.runahead.suspend(ptr %runahead, i64 16)
  %51 = icmp eq ptr %50, null
  br i1 %51, label %stop, label %save7
save7:
  store i16 0, ptr %50, align 2
  %52 = getelementptr i8, ptr %50, i64 4
  store i32 %58, ptr %52, align 1
  %53 = getelementptr i8, ptr %50, i64 8
  store ptr %60, ptr %53, align 1
  br label %dispatch
resume:
  %54 = getelementptr i8, ptr %.0, i64 16
  call void @farside.runahead.prefetch_contexts(ptr %.0, i64 16)
  %55 = load i16, ptr %.0, align 2
  %56 = icmp eq i16 %55, 0
  br i1 %56, label %restore, label %stop
pause9:
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
restore:
  %57 = getelementptr i8, ptr %.0, i64 4
  %58 = load i32, ptr %57, align 1
  %59 = getelementptr i8, ptr %.0, i64 8
  %60 = load ptr, ptr %59, align 1
  %61 = freeze ptr %60
  %62 = call ptr @farside.load_hashed_ahead(ptr %frame, ptr %61, i32 %58, i64 8, i64 16)
  %63 = icmp eq ptr %62, null
  br i1 %63, label %suspend6, label %found8
}
