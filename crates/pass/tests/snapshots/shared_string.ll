; A string that a gather has found is read through sectors, and the runahead slice asks for it.
; holds: farside.check_out_string
; holds: call void @farside.want(

@result = global i64 0

declare i64 @strlen(ptr) nounwind memory(argmem: read)

define void @f(ptr %names, ptr %rows, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %row.at = getelementptr i64, ptr %rows, i64 %i
  %row = load i64, ptr %row.at ; plan: stream
  %name.at = getelementptr ptr, ptr %names, i64 %row
  %name = load ptr, ptr %name.at ; plan: gather 8
  %length = call i64 @strlen(ptr %name) ; plan: often
  store i64 %length, ptr @result
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Tile [3] because OpaqueCall { callee: "strlen" }
; Gather [5] of [(0, 8)]
; @farside.sections: (1, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (7, 0, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (2, 4, 1, 0, 0, 0, -1)
define void @f(ptr %names, ptr %rows, i64 %n) #1 {
before:
  %sector = alloca [256 x i8], align 16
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
  %1 = phi i64 [ 0, %before ], [ %15, %switch ], [ %i, %switch9 ]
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
  store ptr %rows, ptr %0, align 8
  %7 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 16
  store ptr %names, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %9, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %row.at = getelementptr i64, ptr %rows, i64 %i
  %10 = load ptr, ptr %frame, align 8
  call void @farside.mapped(ptr %10, ptr %row.at, i64 8)
  %row = load i64, ptr %row.at, align 8
  %name.at = getelementptr ptr, ptr %names, i64 %row
  %11 = load ptr, ptr %frame, align 8
  %12 = getelementptr i8, ptr %11, i64 128
  %13 = call ptr @farside.gather(ptr %12, ptr %name.at, i64 0)
  %name = load ptr, ptr %13, align 1
  call void @farside.leave(ptr %frame, ptr %countdown)
  %14 = call ptr @farside.check_out_string(ptr %name, ptr %sector)
  %length = call i64 @strlen(ptr %14)
  call void @farside.resume(ptr %frame, ptr %countdown, ptr @farside.nest)
  store i64 %length, ptr @result, align 8
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch9, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %15 = phi i64 [ %next7, %plain1 ], [ %1, %choose ]
  %16 = load i64, ptr %done, align 8
  %17 = load i64, ptr %allowance, align 8
  %18 = icmp uge i64 %16, %17
  br i1 %18, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #8 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 384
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
  %.011 = phi i32 [ %15, %begin ], [ %15, %suspend ], [ %.1, %pause ], [ %59, %suspend6 ], [ %.2, %pause9 ], [ %.2, %resume ]
  call void @farside.runahead.return(ptr %runahead, i32 %.011)
  ret void
next:
  %.012 = phi i64 [ %31, %edge ], [ %40, %edge4 ], [ %3, %entry ]
  %.1 = phi i32 [ %15, %edge ], [ %15, %edge4 ], [ %10, %entry ]
  %.010 = phi i64 [ %14, %edge ], [ %14, %edge4 ], [ %9, %entry ]
  %13 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.010)
  br i1 %13, label %begin, label %pause
begin:
  %14 = add i64 %.010, 1
  %15 = call i32 @farside.runahead.order(i64 %.010)
  store i16 -1, ptr %6, align 2
  %16 = getelementptr i64, ptr %1, i64 %.012
  %17 = freeze ptr %16
  %18 = call ptr @farside.load_ahead(ptr %frame, ptr %17, i32 %15)
  %19 = icmp eq ptr %18, null
  br i1 %19, label %stop, label %found
pause:
  %20 = freeze i64 %.012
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
  br i1 %27, label %suspend, label %found1
found1:
  %28 = load ptr, ptr %26, align 1
  %29 = getelementptr i8, ptr %frame, i64 256
  %30 = freeze ptr %28
  call void @farside.want(ptr %29, ptr %30, i32 %15)
  %31 = add i64 %.012, 1
  %32 = icmp ult i64 %31, %8
  %33 = freeze i1 %32
  br i1 %33, label %edge, label %end, !prof !2
suspend:
  %34 = call ptr @farside.runahead.suspend(ptr %runahead, i64 16)
  %35 = icmp eq ptr %34, null
  br i1 %35, label %stop, label %save
save:
  store i16 0, ptr %34, align 2
  %36 = getelementptr i8, ptr %34, i64 2
  %37 = load i16, ptr %6, align 2
  store i16 %37, ptr %36, align 1
  %38 = getelementptr i8, ptr %34, i64 4
  store i32 %15, ptr %38, align 1
  %39 = getelementptr i8, ptr %34, i64 8
  store ptr %23, ptr %39, align 1
  %40 = add i64 %.012, 1
  %41 = icmp ult i64 %40, %8
  %42 = freeze i1 %41
  br i1 %42, label %edge4, label %end2, !prof !2
end:
  call void @farside.runahead.end(ptr %runahead, i32 %15)
  br label %edge
edge:
  br label %next
end2:
  call void @farside.runahead.end(ptr %runahead, i32 %15)
  br label %edge4
edge4:
  br label %next
dispatch:
  %.2 = phi i32 [ %10, %entry ], [ %59, %save7 ], [ %59, %found8 ]
  %.0 = phi ptr [ %11, %entry ], [ %53, %save7 ], [ %53, %found8 ]
  %43 = call i1 @farside.runahead.may_resume(ptr %runahead, ptr %.0)
  br i1 %43, label %resume, label %pause9
found8:
  %44 = load ptr, ptr %64, align 1
  %45 = getelementptr i8, ptr %frame, i64 256
  %46 = freeze ptr %44
  call void @farside.want(ptr %45, ptr %46, i32 %59)
  br label %dispatch
suspend6:
  %47 = call ptr @farside.runahead.suspend(ptr %runahead, i64 16)
  %48 = icmp eq ptr %47, null
  br i1 %48, label %stop, label %save7
save7:
  store i16 0, ptr %47, align 2
  %49 = getelementptr i8, ptr %47, i64 2
  %50 = load i16, ptr %6, align 2
  store i16 %50, ptr %49, align 1
  %51 = getelementptr i8, ptr %47, i64 4
  store i32 %59, ptr %51, align 1
  %52 = getelementptr i8, ptr %47, i64 8
  store ptr %61, ptr %52, align 1
  br label %dispatch
resume:
  %53 = getelementptr i8, ptr %.0, i64 16
  call void @farside.runahead.prefetch_contexts(ptr %.0, i64 16)
  %54 = load i16, ptr %.0, align 2
  %55 = icmp eq i16 %54, 0
  br i1 %55, label %restore, label %stop
pause9:
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
restore:
  %56 = getelementptr i8, ptr %.0, i64 2
  %57 = load i16, ptr %56, align 1
  store i16 %57, ptr %6, align 2
  %58 = getelementptr i8, ptr %.0, i64 4
  %59 = load i32, ptr %58, align 1
  %60 = getelementptr i8, ptr %.0, i64 8
  %61 = load ptr, ptr %60, align 1
  %62 = getelementptr i8, ptr %frame, i64 128
  %63 = freeze ptr %61
  %64 = call ptr @farside.load_gathered_ahead(ptr %62, ptr %63, i32 %59, i64 0, ptr %6)
  %65 = icmp eq ptr %64, null
  br i1 %65, label %suspend6, label %found8
}
