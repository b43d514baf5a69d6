; An iterator that lives in memory: the runahead slice steps its own copy, and stores nothing.
; holds: farside.want
; lacks: Unpredictable

@result = global i64 0

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %at = load ptr, ptr %b
  %after = getelementptr i8, ptr %at, i64 8
  store ptr %after, ptr %b
  %index = load i64, ptr %at ; plan: stream
  %place = getelementptr i64, ptr %a, i64 %index
  %value = load i64, ptr %place ; plan: gather 8
  store i64 %value, ptr @result
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [5]
; Gather [7] of [(0, 8)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 8, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (2, 1, 8, 0, 0, 0, -1) (0, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (2, 0, 8, 0, 0, 0, -1)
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
  %1 = phi i64 [ 0, %before ], [ %18, %switch ], [ %i, %switch9 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %entry
entry:
  %3 = call i1 @farside.is_far(ptr %b)
  br label %switch9
switch9:
  %i = phi i64 [ %1, %entry ], [ %next, %loop ]
  %4 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %4, label %choose, label %count, !prof !0
count:
  %5 = load ptr, ptr %frame, align 8
  %6 = getelementptr i8, ptr %5, i64 512
  %7 = call i1 @farside.look_due(ptr %6)
  br i1 %7, label %look, label %loop, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %8 = getelementptr i8, ptr %0, i64 8
  store ptr %a, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 16
  store i64 %i, ptr %9, align 8
  %10 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %10, align 8
  call void @farside.look_ahead(ptr %6, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %at = load ptr, ptr %b, align 8
  %after = getelementptr i8, ptr %at, i64 8
  %11 = load ptr, ptr %frame, align 8
  call void @farside.mapped_if(ptr %11, ptr %b, i64 8, i1 %3)
  store ptr %after, ptr %b, align 8
  %12 = load ptr, ptr %frame, align 8
  %13 = getelementptr i8, ptr %12, i64 128
  %14 = call ptr @farside.stream(ptr %13, ptr %at)
  %index = load i64, ptr %14, align 1
  %place = getelementptr i64, ptr %a, i64 %index
  %15 = load ptr, ptr %frame, align 8
  %16 = getelementptr i8, ptr %15, i64 256
  %17 = call ptr @farside.gather(ptr %16, ptr %place, i64 0)
  %value = load i64, ptr %17, align 1
  store i64 %value, ptr @result, align 8
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch9, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %18 = phi i64 [ %next7, %plain1 ], [ %1, %choose ]
  %19 = load i64, ptr %done, align 8
  %20 = load i64, ptr %allowance, align 8
  %21 = icmp uge i64 %19, %20
  br i1 %21, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #7 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 512
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load ptr, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load i64, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load i64, ptr %6, align 8
  %8 = call i64 @farside.runahead.first(ptr %runahead)
  %9 = call i32 @farside.runahead.order(i64 %8)
  %10 = getelementptr i8, ptr %frame, i64 384
  %11 = freeze ptr %1
  %12 = call ptr @farside.load_ahead(ptr %10, ptr %11, i32 %9)
  %13 = icmp eq ptr %12, null
  br i1 %13, label %stop, label %found
found:
  %14 = load ptr, ptr %12, align 1
  br label %next
stop:
  %.05 = phi i32 [ %9, %entry ], [ %17, %begin ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.05)
  ret void
next:
  %.07 = phi i64 [ %5, %found ], [ %29, %edge ]
  %.06 = phi ptr [ %14, %found ], [ %18, %edge ]
  %.1 = phi i32 [ %9, %found ], [ %17, %edge ]
  %.0 = phi i64 [ %8, %found ], [ %16, %edge ]
  %15 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %15, label %begin, label %pause
begin:
  %16 = add i64 %.0, 1
  %17 = call i32 @farside.runahead.order(i64 %.0)
  %18 = getelementptr i8, ptr %.06, i64 8
  %19 = getelementptr i8, ptr %frame, i64 128
  %20 = freeze ptr %.06
  %21 = call ptr @farside.load_ahead(ptr %19, ptr %20, i32 %17)
  %22 = icmp eq ptr %21, null
  br i1 %22, label %stop, label %found1
pause:
  %23 = freeze i64 %.07
  %24 = getelementptr i8, ptr %0, i64 16
  store i64 %23, ptr %24, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found1:
  %25 = load i64, ptr %21, align 1
  %26 = getelementptr i64, ptr %3, i64 %25
  %27 = getelementptr i8, ptr %frame, i64 256
  %28 = freeze ptr %26
  call void @farside.want_gather(ptr %27, ptr %28, i32 %17, i64 0)
  %29 = add i64 %.07, 1
  %30 = icmp ult i64 %29, %7
  %31 = freeze i1 %30
  br i1 %31, label %edge, label %end, !prof !2
end:
  call void @farside.runahead.end(ptr %runahead, i32 %17)
  br label %edge
edge:
  br label %next
}
