; Two nodes of one arena are read through different pointers. They share aligned lines that hold a whole node.
; holds: i64 32, i64 0, i1 true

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
; @farside.accesses: (0, 0, 8, 0, 0, 0) (1, 0, 8, 0, 0, 0) (1, 0, 8, 0, 0, 0)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %0 = alloca [3 x i64], align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %1 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %1, label %plain1, label %count
count:
  %i = phi i64 [ %next, %loop ], [ 0, %choose ]
  %2 = load ptr, ptr %frame, align 8
  %3 = getelementptr i8, ptr %2, i64 384
  %4 = call i1 @farside.look_due(ptr %3)
  br i1 %4, label %look, label %loop, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %5 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %5, align 8
  %6 = getelementptr i8, ptr %0, i64 16
  store i64 %n, ptr %6, align 8
  call void @farside.look_ahead(ptr %3, ptr @farside.route, ptr %0)
  br label %loop
loop:
  %at = getelementptr ptr, ptr %b, i64 %i
  %7 = load ptr, ptr %frame, align 8
  %8 = call ptr @farside.stream(ptr %7, ptr %at)
  %node = load ptr, ptr %8, align 1
  %9 = load ptr, ptr %frame, align 8
  %10 = getelementptr i8, ptr %9, i64 128
  %11 = call ptr @farside.gather(ptr %10, ptr %node, i64 8, i64 32, i64 0, i1 true, i1 false)
  %other = load ptr, ptr %11, align 1
  %value.at = getelementptr i8, ptr %other, i64 16
  %12 = load ptr, ptr %frame, align 8
  %13 = getelementptr i8, ptr %12, i64 256
  %14 = call ptr @farside.gather(ptr %13, ptr %value.at, i64 8, i64 32, i64 0, i1 true, i1 false)
  %value = load i64, ptr %14, align 1
  store i64 %value, ptr @result, align 8
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %count, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
define internal void @f.scout(ptr %frame, ptr %0) #4 {
entry:
  %scout = getelementptr i8, ptr %frame, i64 384
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = alloca i16, align 2
  store i16 0, ptr %4, align 2
  %5 = alloca i16, align 2
  store i16 0, ptr %5, align 2
  %6 = getelementptr i8, ptr %0, i64 16
  %7 = load i64, ptr %6, align 8
  %8 = call i64 @farside.scout.first(ptr %scout)
  %9 = call i32 @farside.scout.order(i64 %8)
  %10 = call ptr @farside.scout.waiting(ptr %scout)
  %11 = icmp eq ptr %10, null
  br i1 %11, label %next, label %dispatch
stop:
  %.011 = phi i32 [ %14, %begin ], [ %14, %suspend ], [ %.1, %pause ], [ %65, %suspend6 ], [ %.2, %pause9 ], [ %.2, %resume ]
  call void @farside.scout.return(ptr %scout, i32 %.011)
  ret void
next:
  %.012 = phi i64 [ %30, %edge ], [ %41, %edge4 ], [ %3, %entry ]
  %.1 = phi i32 [ %14, %edge ], [ %14, %edge4 ], [ %9, %entry ]
  %.010 = phi i64 [ %13, %edge ], [ %13, %edge4 ], [ %8, %entry ]
  %12 = call i1 @farside.scout.may_begin(ptr %scout, i64 %.010)
  br i1 %12, label %begin, label %pause
begin:
  %13 = add i64 %.010, 1
  %14 = call i32 @farside.scout.order(i64 %.010)
  %15 = getelementptr ptr, ptr %1, i64 %.012
  %16 = freeze ptr %15
  %17 = call ptr @farside.peek(ptr %frame, ptr %16, i32 %14)
  %18 = icmp eq ptr %17, null
  br i1 %18, label %stop, label %found
pause:
  %19 = freeze i64 %.012
  %20 = getelementptr i8, ptr %0, i64 8
  store i64 %19, ptr %20, align 8
  call void @farside.scout.pause(ptr %scout)
  br label %stop
found:
  %21 = load ptr, ptr %17, align 1
  %22 = getelementptr i8, ptr %frame, i64 128
  %23 = freeze ptr %21
  %24 = call ptr @farside.peek_gather(ptr %22, ptr %23, i32 %14, i64 8, i64 32, i64 0, i1 true, ptr %4, ptr %5)
  %25 = icmp eq ptr %24, null
  br i1 %25, label %suspend, label %found1
found1:
  %26 = load ptr, ptr %24, align 1
  %27 = getelementptr i8, ptr %26, i64 16
  %28 = getelementptr i8, ptr %frame, i64 256
  %29 = freeze ptr %27
  call void @farside.want_gather(ptr %28, ptr %29, i32 %14, i64 8, i64 32, i64 0, i1 true)
  %30 = add i64 %.012, 1
  %31 = icmp ult i64 %30, %7
  %32 = freeze i1 %31
  br i1 %32, label %edge, label %end, !prof !1
suspend:
  %33 = call ptr @farside.scout.suspend(ptr %scout, i64 24)
  %34 = icmp eq ptr %33, null
  br i1 %34, label %stop, label %save
save:
  store i16 0, ptr %33, align 2
  %35 = getelementptr i8, ptr %33, i64 8
  %36 = load i16, ptr %4, align 2
  store i16 %36, ptr %35, align 1
  %37 = getelementptr i8, ptr %33, i64 10
  %38 = load i16, ptr %5, align 2
  store i16 %38, ptr %37, align 1
  %39 = getelementptr i8, ptr %33, i64 12
  store i32 %14, ptr %39, align 1
  %40 = getelementptr i8, ptr %33, i64 16
  store ptr %21, ptr %40, align 1
  %41 = add i64 %.012, 1
  %42 = icmp ult i64 %41, %7
  %43 = freeze i1 %42
  br i1 %43, label %edge4, label %end2, !prof !1
end:
  call void @farside.scout.end(ptr %scout, i32 %14)
  br label %edge
edge:
  br label %next
end2:
  call void @farside.scout.end(ptr %scout, i32 %14)
  br label %edge4
edge4:
  br label %next
dispatch:
  %.2 = phi i32 [ %9, %entry ], [ %65, %save7 ], [ %65, %found8 ]
  %.0 = phi ptr [ %10, %entry ], [ %57, %save7 ], [ %57, %found8 ]
  %44 = call i1 @farside.scout.may_resume(ptr %scout, ptr %.0)
  br i1 %44, label %resume, label %pause9
found8:
  %45 = load ptr, ptr %70, align 1
  %46 = getelementptr i8, ptr %45, i64 16
  %47 = getelementptr i8, ptr %frame, i64 256
  %48 = freeze ptr %46
  call void @farside.want_gather(ptr %47, ptr %48, i32 %65, i64 8, i64 32, i64 0, i1 true)
  br label %dispatch
suspend6:
  %49 = call ptr @farside.scout.suspend(ptr %scout, i64 24)
  %50 = icmp eq ptr %49, null
  br i1 %50, label %stop, label %save7
save7:
  store i16 0, ptr %49, align 2
  %51 = getelementptr i8, ptr %49, i64 8
  %52 = load i16, ptr %4, align 2
  store i16 %52, ptr %51, align 1
  %53 = getelementptr i8, ptr %49, i64 10
  %54 = load i16, ptr %5, align 2
  store i16 %54, ptr %53, align 1
  %55 = getelementptr i8, ptr %49, i64 12
  store i32 %65, ptr %55, align 1
  %56 = getelementptr i8, ptr %49, i64 16
  store ptr %67, ptr %56, align 1
  br label %dispatch
resume:
  %57 = getelementptr i8, ptr %.0, i64 24
  call void @farside.scout.prefetch_records(ptr %.0, i64 24)
  %58 = load i16, ptr %.0, align 2
  %59 = icmp eq i16 %58, 0
  br i1 %59, label %restore, label %stop
pause9:
  call void @farside.scout.pause(ptr %scout)
  br label %stop
restore:
  %60 = getelementptr i8, ptr %.0, i64 8
  %61 = load i16, ptr %60, align 1
  store i16 %61, ptr %4, align 2
  %62 = getelementptr i8, ptr %.0, i64 10
  %63 = load i16, ptr %62, align 1
  store i16 %63, ptr %5, align 2
  %64 = getelementptr i8, ptr %.0, i64 12
  %65 = load i32, ptr %64, align 1
  %66 = getelementptr i8, ptr %.0, i64 16
  %67 = load ptr, ptr %66, align 1
  %68 = getelementptr i8, ptr %frame, i64 128
  %69 = freeze ptr %67
  %70 = call ptr @farside.peek_gather(ptr %68, ptr %69, i32 %65, i64 8, i64 32, i64 0, i1 true, ptr %4, ptr %5)
  %71 = icmp eq ptr %70, null
  br i1 %71, label %suspend6, label %found8
}
