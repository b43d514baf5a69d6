; Two nodes of one arena are read through different pointers. They share aligned lines that hold a whole node.
; holds: i64 8, i64 32, i1 false)
; holds: farside.hashed

@result = global i64 0

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %at = getelementptr ptr, ptr %b, i64 %i
  %node = load ptr, ptr %at ; plan: stream
  %other = load ptr, ptr %node ; plan: gather 8 in nodes
  %value.at = getelementptr i8, ptr %other, i64 16
  %value = load i64, ptr %value.at ; plan: gather 8 in nodes
  store i64 %value, ptr @result
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3]
; Gather [4, 6]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 32, 1, 0.000000e+00, 2.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
before:
  %0 = alloca [3 x i64], align 8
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
  %1 = phi i64 [ 0, %before ], [ %17, %switch ], [ %i, %switch9 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch9
switch9:
  %i = phi i64 [ %next, %loop ], [ %1, %choose ]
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
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %at = getelementptr ptr, ptr %b, i64 %i
  %9 = load ptr, ptr %frame, align 8
  %10 = call ptr @farside.stream(ptr %9, ptr %at)
  %node = load ptr, ptr %10, align 1
  %11 = load ptr, ptr %frame, align 8
  %12 = getelementptr i8, ptr %11, i64 128
  %13 = call ptr @farside.hashed(ptr %12, ptr %node, i64 8, i64 32, i1 false)
  %other = load ptr, ptr %13, align 1
  %value.at = getelementptr i8, ptr %other, i64 16
  %14 = load ptr, ptr %frame, align 8
  %15 = getelementptr i8, ptr %14, i64 256
  %16 = call ptr @farside.hashed(ptr %15, ptr %value.at, i64 8, i64 32, i1 false)
  %value = load i64, ptr %16, align 1
  store i64 %value, ptr @result, align 8
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch9, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %17 = phi i64 [ %next7, %plain1 ], [ %1, %choose ]
  %18 = load i64, ptr %done, align 8
  %19 = load i64, ptr %allowance, align 8
  %20 = icmp uge i64 %18, %19
  br i1 %20, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #9 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 384
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load i64, ptr %4, align 8
  %6 = call i64 @farside.runahead.first(ptr %runahead)
  %7 = call i32 @farside.runahead.order(i64 %6)
  %8 = call ptr @farside.runahead.waiting(ptr %runahead)
  %9 = icmp eq ptr %8, null
  br i1 %9, label %next, label %dispatch
stop:
  %.011 = phi i32 [ %12, %begin ], [ %12, %suspend ], [ %.1, %pause ], [ %51, %suspend6 ], [ %.2, %pause9 ], [ %.2, %resume ]
  call void @farside.runahead.return(ptr %runahead, i32 %.011)
  ret void
next:
  %.012 = phi i64 [ %28, %edge ], [ %35, %edge4 ], [ %3, %entry ]
  %.1 = phi i32 [ %12, %edge ], [ %12, %edge4 ], [ %7, %entry ]
  %.010 = phi i64 [ %11, %edge ], [ %11, %edge4 ], [ %6, %entry ]
  %10 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.010)
  br i1 %10, label %begin, label %pause
begin:
  %11 = add i64 %.010, 1
  %12 = call i32 @farside.runahead.order(i64 %.010)
  %13 = getelementptr ptr, ptr %1, i64 %.012
  %14 = freeze ptr %13
  %15 = call ptr @farside.load_ahead(ptr %frame, ptr %14, i32 %12)
  %16 = icmp eq ptr %15, null
  br i1 %16, label %stop, label %found
pause:
  %17 = freeze i64 %.012
  %18 = getelementptr i8, ptr %0, i64 8
  store i64 %17, ptr %18, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %19 = load ptr, ptr %15, align 1
  %20 = getelementptr i8, ptr %frame, i64 128
  %21 = freeze ptr %19
  %22 = call ptr @farside.load_hashed_ahead(ptr %20, ptr %21, i32 %12, i64 8, i64 32)
  %23 = icmp eq ptr %22, null
  br i1 %23, label %suspend, label %found1
found1:
  %24 = load ptr, ptr %22, align 1
  %25 = getelementptr i8, ptr %24, i64 16
  %26 = getelementptr i8, ptr %frame, i64 256
  %27 = freeze ptr %25
  call void @farside.want_hashed(ptr %26, ptr %27, i32 %12, i64 8, i64 32)
  %28 = add i64 %.012, 1
  %29 = icmp ult i64 %28, %5
  %30 = freeze i1 %29
  br i1 %30, label %edge, label %end, !prof !1
suspend:
  %31 = call ptr @farside.runahead.suspend(ptr %runahead, i64 16)
  %32 = icmp eq ptr %31, null
  br i1 %32, label %stop, label %save
save:
  store i16 0, ptr %31, align 2
  %33 = getelementptr i8, ptr %31, i64 4
  store i32 %12, ptr %33, align 1
  %34 = getelementptr i8, ptr %31, i64 8
  store ptr %19, ptr %34, align 1
  %35 = add i64 %.012, 1
  %36 = icmp ult i64 %35, %5
  %37 = freeze i1 %36
  br i1 %37, label %edge4, label %end2, !prof !1
end:
  call void @farside.runahead.end(ptr %runahead, i32 %12)
  br label %edge
edge:
  br label %next
end2:
  call void @farside.runahead.end(ptr %runahead, i32 %12)
  br label %edge4
edge4:
  br label %next
dispatch:
  %.2 = phi i32 [ %7, %entry ], [ %51, %save7 ], [ %51, %found8 ]
  %.0 = phi ptr [ %8, %entry ], [ %47, %save7 ], [ %47, %found8 ]
  %38 = call i1 @farside.runahead.may_resume(ptr %runahead, ptr %.0)
  br i1 %38, label %resume, label %pause9
found8:
  %39 = load ptr, ptr %56, align 1
  %40 = getelementptr i8, ptr %39, i64 16
  %41 = getelementptr i8, ptr %frame, i64 256
  %42 = freeze ptr %40
  call void @farside.want_hashed(ptr %41, ptr %42, i32 %51, i64 8, i64 32)
  br label %dispatch
suspend6:
  %43 = call ptr @farside.runahead.suspend(ptr %runahead, i64 16)
  %44 = icmp eq ptr %43, null
  br i1 %44, label %stop, label %save7
save7:
  store i16 0, ptr %43, align 2
  %45 = getelementptr i8, ptr %43, i64 4
  store i32 %51, ptr %45, align 1
  %46 = getelementptr i8, ptr %43, i64 8
  store ptr %53, ptr %46, align 1
  br label %dispatch
resume:
  %47 = getelementptr i8, ptr %.0, i64 16
  call void @farside.runahead.prefetch_contexts(ptr %.0, i64 16)
  %48 = load i16, ptr %.0, align 2
  %49 = icmp eq i16 %48, 0
  br i1 %49, label %restore, label %stop
pause9:
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
restore:
  %50 = getelementptr i8, ptr %.0, i64 4
  %51 = load i32, ptr %50, align 1
  %52 = getelementptr i8, ptr %.0, i64 8
  %53 = load ptr, ptr %52, align 1
  %54 = getelementptr i8, ptr %frame, i64 128
  %55 = freeze ptr %53
  %56 = call ptr @farside.load_hashed_ahead(ptr %54, ptr %55, i32 %51, i64 8, i64 32)
  %57 = icmp eq ptr %56, null
  br i1 %57, label %suspend6, label %found8
}
