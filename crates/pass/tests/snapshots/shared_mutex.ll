; A mutex among shared data is locked by the runtime, and the runahead slice asks for its sector.
; holds: farside.locker
; holds: farside.unlocker
; holds: (1, 0, 20, 0, 0, 0, -1)

declare i32 @pthread_mutex_lock(ptr) nounwind
declare i32 @pthread_mutex_unlock(ptr) nounwind

define void @f(ptr %mutexes, ptr %counts, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %key = urem i64 %i, 7919
  %mutex = getelementptr [40 x i8], ptr %mutexes, i64 %key
  %locked = call i32 @pthread_mutex_lock(ptr %mutex) ; plan: often
  %at = getelementptr i64, ptr %counts, i64 %key
  store i64 %i, ptr %at ; plan: shared
  %unlocked = call i32 @pthread_mutex_unlock(ptr %mutex) ; plan: often
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Shared [6]
; @farside.sections: (7, 0, 0, 0, 0, 0.000000e+00, 1.000000e+00) (7, 0, 0, 0, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 8, 0, 0, 0, -1) (1, 0, 20, 0, 0, 0, -1)
define void @f(ptr %mutexes, ptr %counts, i64 %n) #1 {
before:
  %sector = alloca [8 x i8], align 16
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
  %1 = phi i64 [ 0, %before ], [ %14, %switch ], [ %i, %switch9 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch9
switch9:
  %i = phi i64 [ %next, %loop ], [ %1, %choose ]
  %3 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %3, label %choose, label %count, !prof !0
count:
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 256
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %loop, !prof !0
look:
  store i64 %i, ptr %0, align 8
  %7 = getelementptr i8, ptr %0, i64 8
  store ptr %mutexes, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 16
  store ptr %counts, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %9, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %key = urem i64 %i, 7919
  %mutex = getelementptr [40 x i8], ptr %mutexes, i64 %key
  call void @farside.leave(ptr %frame, ptr %countdown)
  %10 = call ptr @farside.locker(ptr %mutex, ptr @pthread_mutex_lock)
  %locked = call i32 %10(ptr %mutex)
  call void @farside.resume(ptr %frame, ptr %countdown, ptr @farside.nest)
  %at = getelementptr i64, ptr %counts, i64 %key
  %11 = load ptr, ptr %frame, align 8
  call void @farside.mapped(ptr %11, ptr %at, i64 8)
  %12 = call ptr @farside.check_out(ptr %at, i64 0, i64 0, ptr %sector)
  store i64 %i, ptr %12, align 1
  call void @farside.check_in(ptr %at, i64 0, i64 8, ptr %sector, ptr %12)
  call void @farside.leave(ptr %frame, ptr %countdown)
  %13 = call ptr @farside.unlocker(ptr %mutex, ptr @pthread_mutex_unlock)
  %unlocked = call i32 %13(ptr %mutex)
  call void @farside.resume(ptr %frame, ptr %countdown, ptr @farside.nest)
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch9, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %14 = phi i64 [ %next7, %plain1 ], [ %1, %choose ]
  %15 = load i64, ptr %done, align 8
  %16 = load i64, ptr %allowance, align 8
  %17 = icmp uge i64 %15, %16
  br i1 %17, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #0 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 256
  %1 = load i64, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load ptr, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load ptr, ptr %4, align 8
  %6 = getelementptr i8, ptr %0, i64 24
  %7 = load i64, ptr %6, align 8
  %8 = call i64 @farside.runahead.first(ptr %runahead)
  %9 = call i32 @farside.runahead.order(i64 %8)
  br label %next
next:
  %.05 = phi i64 [ %1, %entry ], [ %19, %edge ]
  %.04 = phi i32 [ %9, %entry ], [ %12, %edge ]
  %.0 = phi i64 [ %8, %entry ], [ %11, %edge ]
  %10 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %10, label %begin, label %pause
begin:
  %11 = add i64 %.0, 1
  %12 = call i32 @farside.runahead.order(i64 %.0)
  %13 = urem i64 %.05, 7919
  %14 = getelementptr [40 x i8], ptr %3, i64 %13
  %15 = getelementptr i8, ptr %frame, i64 128
  %16 = freeze ptr %14
  call void @farside.want(ptr %15, ptr %16, i32 %12)
  %17 = getelementptr i64, ptr %5, i64 %13
  %18 = freeze ptr %17
  call void @farside.want(ptr %frame, ptr %18, i32 %12)
  %19 = add i64 %.05, 1
  %20 = icmp ult i64 %19, %7
  %21 = freeze i1 %20
  br i1 %21, label %edge, label %end, !prof !1
pause:
  %22 = freeze i64 %.05
  store i64 %22, ptr %0, align 8
  call void @farside.runahead.pause(ptr %runahead)
  call void @farside.runahead.return(ptr %runahead, i32 %.04)
  ret void
end:
  call void @farside.runahead.end(ptr %runahead, i32 %12)
  br label %edge
edge:
  br label %next
}
