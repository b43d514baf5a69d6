; Each row names two sorted lists, which are merged. The runahead slice asks for both whole, and never enters the merge.
; holds: @farside.want_list
; lacks: @farside.load_hashed_ahead
; lacks: @farside.runahead.fuel

define i64 @f(ptr %rows, i64 %n) {
entry:
  br label %row
row:
  %i = phi i64 [ 0, %entry ], [ %next, %done ]
  %at = getelementptr [4 x ptr], ptr %rows, i64 %i
  %left = load ptr, ptr %at ; plan: stream
  %at.1 = getelementptr i8, ptr %at, i64 8
  %left.end = load ptr, ptr %at.1 ; plan: stream
  %at.2 = getelementptr i8, ptr %at, i64 16
  %right = load ptr, ptr %at.2 ; plan: stream
  %at.3 = getelementptr i8, ptr %at, i64 24
  %count = load i64, ptr %at.3 ; plan: stream
  br label %merge
merge:
  %p = phi ptr [ %left, %row ], [ %p.next, %merge ]
  %j = phi i64 [ 0, %row ], [ %j.next, %merge ]
  %x = load i32, ptr %p ; plan: gather 64 in lists
  %q = getelementptr i32, ptr %right, i64 %j
  %y = load i32, ptr %q ; plan: gather 64 in lists
  %less = icmp ult i32 %x, %y
  %p.on = getelementptr i8, ptr %p, i64 4
  %p.next = select i1 %less, ptr %p.on, ptr %p
  %not_less = icmp uge i32 %x, %y
  %step = zext i1 %not_less to i64
  %j.next = add i64 %j, %step
  %left.more = icmp ult ptr %p.next, %left.end
  %right.more = icmp ult i64 %j.next, %count
  %both = and i1 %left.more, %right.more
  br i1 %both, label %merge, label %done
done:
  %last = phi i64 [ %j.next, %merge ]
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %row, label %exit
exit:
  %result = phi i64 [ %last, %done ]
  ret i64 %result
}

; ---- Output ----
; Stream [3]
; Stream [5]
; Stream [7]
; Stream [9]
; Gather [13, 15]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 64, 1, 0.000000e+00, 2.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1) (3, 0, 8, 0, 0, 0, -1) (4, 0, 4, 0, 0, 0, -1) (4, 0, 4, 0, 0, 0, -1)
define i64 @f(ptr %rows, i64 %n) #0 {
before:
  %0 = alloca [3 x i64], align 8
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
  %1 = phi i64 [ 0, %before ], [ %27, %switch ], [ %i, %switch27 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done1, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch27
switch27:
  %i = phi i64 [ %next, %done ], [ %1, %choose ]
  %3 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %3, label %choose, label %count28, !prof !0
count28:
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 768
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %row, !prof !0
look:
  store ptr %rows, ptr %0, align 8
  %7 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 16
  store i64 %n, ptr %8, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %row
row:
  %at = getelementptr [4 x ptr], ptr %rows, i64 %i
  %9 = load ptr, ptr %frame, align 8
  %10 = call ptr @farside.stream(ptr %9, ptr %at)
  %left = load ptr, ptr %10, align 1
  %at.1 = getelementptr i8, ptr %at, i64 8
  %11 = load ptr, ptr %frame, align 8
  %12 = getelementptr i8, ptr %11, i64 128
  %13 = call ptr @farside.stream(ptr %12, ptr %at.1)
  %left.end = load ptr, ptr %13, align 1
  %at.2 = getelementptr i8, ptr %at, i64 16
  %14 = load ptr, ptr %frame, align 8
  %15 = getelementptr i8, ptr %14, i64 256
  %16 = call ptr @farside.stream(ptr %15, ptr %at.2)
  %right = load ptr, ptr %16, align 1
  %at.3 = getelementptr i8, ptr %at, i64 24
  %17 = load ptr, ptr %frame, align 8
  %18 = getelementptr i8, ptr %17, i64 384
  %19 = call ptr @farside.stream(ptr %18, ptr %at.3)
  %count = load i64, ptr %19, align 1
  br label %merge
merge:
  %p = phi ptr [ %left, %row ], [ %p.next, %merge ]
  %j = phi i64 [ 0, %row ], [ %j.next, %merge ]
  %20 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %21 = load ptr, ptr %frame, align 8
  %22 = getelementptr i8, ptr %21, i64 512
  %23 = call ptr @farside.hashed(ptr %22, ptr %p, i64 4, i64 64, i1 false)
  %x = load i32, ptr %23, align 1
  %q = getelementptr i32, ptr %right, i64 %j
  %24 = load ptr, ptr %frame, align 8
  %25 = getelementptr i8, ptr %24, i64 640
  %26 = call ptr @farside.hashed(ptr %25, ptr %q, i64 4, i64 64, i1 false)
  %y = load i32, ptr %26, align 1
  %less = icmp ult i32 %x, %y
  %p.on = getelementptr i8, ptr %p, i64 4
  %p.next = select i1 %less, ptr %p.on, ptr %p
  %not_less = icmp uge i32 %x, %y
  %step = zext i1 %not_less to i64
  %j.next = add i64 %j, %step
  %left.more = icmp ult ptr %p.next, %left.end
  %right.more = icmp ult i64 %j.next, %count
  %both = and i1 %left.more, %right.more
  br i1 %both, label %merge, label %done
done:
  %last = phi i64 [ %j.next, %merge ]
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch27, label %exit
exit:
  %result = phi i64 [ %last, %done ], [ %37, %plain4 ]
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done1, ptr %allowance, ptr @farside.nest)
  ret i64 %result
switch:
  %27 = phi i64 [ %next25, %plain4 ], [ %1, %choose ]
  %28 = load i64, ptr %done1, align 8
  %29 = load i64, ptr %allowance, align 8
  %30 = icmp uge i64 %28, %29
  br i1 %30, label %choose, label %plain2, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #9 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 768
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load i64, ptr %4, align 8
  %6 = call i64 @farside.runahead.first(ptr %runahead)
  %7 = call i32 @farside.runahead.order(i64 %6)
  br label %next
stop:
  %.015 = phi i32 [ %10, %begin ], [ %10, %found ], [ %10, %found5 ], [ %10, %found6 ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.015)
  ret void
next:
  %.016 = phi i64 [ %3, %entry ], [ %53, %edge9 ]
  %.1 = phi i32 [ %7, %entry ], [ %10, %edge9 ]
  %.0 = phi i64 [ %6, %entry ], [ %9, %edge9 ]
  %8 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %8, label %begin, label %pause
begin:
  %9 = add i64 %.0, 1
  %10 = call i32 @farside.runahead.order(i64 %.0)
  %11 = getelementptr [4 x ptr], ptr %1, i64 %.016
  %12 = freeze ptr %11
  %13 = call ptr @farside.load_ahead(ptr %frame, ptr %12, i32 %10)
  %14 = icmp eq ptr %13, null
  br i1 %14, label %stop, label %found
pause:
  %15 = freeze i64 %.016
  %16 = getelementptr i8, ptr %0, i64 8
  store i64 %15, ptr %16, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %17 = load ptr, ptr %13, align 1
  %18 = getelementptr i8, ptr %11, i64 8
  %19 = getelementptr i8, ptr %frame, i64 128
  %20 = freeze ptr %18
  %21 = call ptr @farside.load_ahead(ptr %19, ptr %20, i32 %10)
  %22 = icmp eq ptr %21, null
  br i1 %22, label %stop, label %found5
found5:
  %23 = load ptr, ptr %21, align 1
  %24 = getelementptr i8, ptr %11, i64 16
  %25 = getelementptr i8, ptr %frame, i64 256
  %26 = freeze ptr %24
  %27 = call ptr @farside.load_ahead(ptr %25, ptr %26, i32 %10)
  %28 = icmp eq ptr %27, null
  br i1 %28, label %stop, label %found6
found6:
  %29 = load ptr, ptr %27, align 1
  %30 = getelementptr i8, ptr %11, i64 24
  %31 = getelementptr i8, ptr %frame, i64 384
  %32 = freeze ptr %30
  %33 = call ptr @farside.load_ahead(ptr %31, ptr %32, i32 %10)
  %34 = icmp eq ptr %33, null
  br i1 %34, label %stop, label %found7
found7:
  %35 = load i64, ptr %33, align 1
  %36 = ptrtoint ptr %23 to i64
  %37 = ptrtoint ptr %17 to i64
  %38 = sub i64 %36, %37
  %39 = add i64 %38, 0
  %40 = mul i64 %39, 1
  %41 = freeze i64 %40
  %42 = getelementptr i8, ptr %frame, i64 512
  %43 = freeze ptr %17
  %44 = call i1 @farside.want_list(ptr %42, ptr %43, i32 %10, i64 %41, i64 64)
  %45 = getelementptr i32, ptr %29, i64 0
  %46 = sub i64 %35, 0
  %47 = add i64 %46, 0
  %48 = mul i64 %47, 4
  %49 = freeze i64 %48
  %50 = getelementptr i8, ptr %frame, i64 640
  %51 = freeze ptr %45
  %52 = call i1 @farside.want_list(ptr %50, ptr %51, i32 %10, i64 %49, i64 64)
  %53 = add i64 %.016, 1
  %54 = icmp ult i64 %53, %5
  %55 = freeze i1 %54
  br i1 %55, label %edge9, label %end, !prof !1
end:
  call void @farside.runahead.end(ptr %runahead, i32 %10)
  br label %edge9
edge9:
  br label %next
}
