; a[b[i]]: the runahead slice reads the index, and only asks for the record, once for both fields.
; holds: of [(0, 12)]
; holds: farside.want
; holds: farside.runahead.end

@result = global i32 0

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %at = getelementptr i32, ptr %b, i64 %i
  %index = load i32, ptr %at ; plan: stream
  %wide = zext i32 %index to i64
  %row = getelementptr [96 x i8], ptr %a, i64 %wide
  %x = load i32, ptr %row ; plan: gather 4 in rows
  %y.at = getelementptr i8, ptr %row, i64 8
  %y = load i32, ptr %y.at ; plan: gather 4 in rows
  %sum = add i32 %x, %y
  store i32 %sum, ptr @result
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3]
; Gather [6, 8] of [(0, 12)]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (5, 0, 0, 12, 0, 0.000000e+00, 2.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 4, 0, 0, 0, -1) (1, 0, 12, 0, 0, 0, -1)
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
  %1 = phi i64 [ 0, %before ], [ %16, %switch ], [ %i, %switch12 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch12
switch12:
  %i = phi i64 [ %next, %loop ], [ %1, %choose ]
  %3 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %3, label %choose, label %count, !prof !0
count:
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 256
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %loop, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %7 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %9, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %at = getelementptr i32, ptr %b, i64 %i
  %10 = load ptr, ptr %frame, align 8
  %11 = call ptr @farside.stream(ptr %10, ptr %at)
  %index = load i32, ptr %11, align 1
  %wide = zext i32 %index to i64
  %row = getelementptr [96 x i8], ptr %a, i64 %wide
  %12 = load ptr, ptr %frame, align 8
  %13 = getelementptr i8, ptr %12, i64 128
  %14 = call ptr @farside.gather(ptr %13, ptr %row, i64 0)
  %15 = getelementptr i8, ptr %14, i64 8
  %y = load i32, ptr %15, align 1
  %x = load i32, ptr %14, align 1
  %sum = add i32 %x, %y
  store i32 %sum, ptr @result, align 4
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch12, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %16 = phi i64 [ %next10, %plain1 ], [ %1, %choose ]
  %17 = load i64, ptr %done, align 8
  %18 = load i64, ptr %allowance, align 8
  %19 = icmp uge i64 %17, %18
  br i1 %19, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #7 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 256
  %1 = load ptr, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load i64, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load i64, ptr %6, align 8
  %8 = call i64 @farside.runahead.first(ptr %runahead)
  %9 = call i32 @farside.runahead.order(i64 %8)
  br label %next
stop:
  %.04 = phi i32 [ %12, %begin ], [ %.1, %pause ]
  call void @farside.runahead.return(ptr %runahead, i32 %.04)
  ret void
next:
  %.05 = phi i64 [ %3, %entry ], [ %24, %edge ]
  %.1 = phi i32 [ %9, %entry ], [ %12, %edge ]
  %.0 = phi i64 [ %8, %entry ], [ %11, %edge ]
  %10 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %10, label %begin, label %pause
begin:
  %11 = add i64 %.0, 1
  %12 = call i32 @farside.runahead.order(i64 %.0)
  %13 = getelementptr i32, ptr %1, i64 %.05
  %14 = freeze ptr %13
  %15 = call ptr @farside.load_ahead(ptr %frame, ptr %14, i32 %12)
  %16 = icmp eq ptr %15, null
  br i1 %16, label %stop, label %found
pause:
  %17 = freeze i64 %.05
  %18 = getelementptr i8, ptr %0, i64 8
  store i64 %17, ptr %18, align 8
  call void @farside.runahead.pause(ptr %runahead)
  br label %stop
found:
  %19 = load i32, ptr %15, align 1
  %20 = zext i32 %19 to i64
  %21 = getelementptr [96 x i8], ptr %5, i64 %20
  %22 = getelementptr i8, ptr %frame, i64 128
  %23 = freeze ptr %21
  call void @farside.want_gather(ptr %22, ptr %23, i32 %12, i64 0)
  %24 = add i64 %.05, 1
  %25 = icmp ult i64 %24, %7
  %26 = freeze i1 %25
  br i1 %26, label %edge, label %end, !prof !2
end:
  call void @farside.runahead.end(ptr %runahead, i32 %12)
  br label %edge
edge:
  br label %next
}
