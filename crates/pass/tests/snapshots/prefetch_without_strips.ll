; This loop is too short for strips. It reads ahead within the page that it is in, and its slice may rest.
; holds: farside.readable_ahead
; holds: farside.note_strips_prefetch

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %at = getelementptr i32, ptr %b, i64 %i
  %index = load i32, ptr %at ; plan: stream
  %wide = zext i32 %index to i64
  %place = getelementptr i64, ptr %a, i64 %wide
  %old = atomicrmw add ptr %place, i64 1 monotonic, align 8 ; plan: shared
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3]
; Shared [6]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (7, 0, 0, 0, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 4, 0, 0, 0, -1) (1, 3, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
before:
  %sector = alloca [16 x i8], align 16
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
  %1 = phi i64 [ 0, %before ], [ %19, %switch ], [ %i, %switch11 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch11
switch11:
  %i = phi i64 [ %next, %loop ], [ %1, %choose ]
  %3 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %3, label %choose, label %count, !prof !0
count:
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 256
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %before13, !prof !0
look:
  store ptr %b, ptr %0, align 8
  %7 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 16
  store ptr %a, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %9, align 8
  call void @farside.note_strips_prefetch(ptr %5)
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %before13
before13:
  %at = getelementptr i32, ptr %b, i64 %i
  %10 = load ptr, ptr %frame, align 8
  %11 = call ptr @farside.stream(ptr %10, ptr %at)
  %index = load i32, ptr %11, align 1
  %12 = getelementptr i8, ptr %11, i64 192
  %13 = call ptr @farside.readable_ahead(ptr %11, ptr %12, i64 4, i1 false)
  %14 = load i32, ptr %13, align 1
  %wide = zext i32 %index to i64
  %place = getelementptr i64, ptr %a, i64 %wide
  %15 = load ptr, ptr %frame, align 8
  %16 = getelementptr i8, ptr %15, i64 128
  %wide9 = zext i32 %14 to i64
  %place10 = getelementptr i64, ptr %a, i64 %wide9
  call void @farside.prefetch(ptr %place10)
  call void @farside.mapped(ptr %16, ptr %place, i64 8)
  br label %attempt
attempt:
  %17 = call ptr @farside.attempt(ptr %place, i64 8, ptr %sector)
  %old = atomicrmw add ptr %17, i64 1 monotonic, align 8
  %18 = call i1 @farside.commit(ptr %place, i64 8, ptr %sector, ptr %17)
  br i1 %18, label %loop, label %attempt, !prof !1
loop:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch11, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %19 = phi i64 [ %next7, %plain1 ], [ %1, %choose ]
  %20 = load i64, ptr %done, align 8
  %21 = load i64, ptr %allowance, align 8
  %22 = icmp uge i64 %20, %21
  br i1 %22, label %choose, label %plain1, !prof !0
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
  %21 = getelementptr i64, ptr %5, i64 %20
  %22 = getelementptr i8, ptr %frame, i64 128
  %23 = freeze ptr %21
  call void @farside.want(ptr %22, ptr %23, i32 %12)
  %24 = add i64 %.05, 1
  %25 = icmp ult i64 %24, %7
  %26 = freeze i1 %25
  br i1 %26, label %edge, label %end, !prof !1
end:
  call void @farside.runahead.end(ptr %runahead, i32 %12)
  br label %edge
edge:
  br label %next
}
