; A loop that allocates and stores at random may outgrow memory, so its original comes back to choose again.
; holds: label %choose, label %plain

declare ptr @malloc(i64) nounwind

define i64 @f(ptr %table, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %node = call ptr @malloc(i64 16) ; plan: often
  %key = urem i64 %i, 7919
  %at = getelementptr ptr, ptr %table, i64 %key
  store ptr %node, ptr %at ; plan: shared
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  %last = phi i64 [ %key, %loop ]
  ret i64 %last
}

; ---- Output ----
; Shared [5]
; @farside.sections: (7, 0, 0, 0, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 8, 0, 0, 0, -1)
define i64 @f(ptr %table, i64 %n) #1 {
before:
  %sector = alloca [8 x i8], align 16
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
  %1 = phi i64 [ 0, %before ], [ %11, %switch ], [ %i, %switch7 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch7
switch7:
  %i = phi i64 [ %next, %loop ], [ %1, %choose ]
  %3 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %3, label %choose, label %count, !prof !0
count:
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 128
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %loop, !prof !0
look:
  store i64 %i, ptr %0, align 8
  %7 = getelementptr i8, ptr %0, i64 8
  store ptr %table, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 16
  store i64 %n, ptr %8, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %loop
loop:
  %node = call ptr @malloc(i64 16)
  %key = urem i64 %i, 7919
  %at = getelementptr ptr, ptr %table, i64 %key
  %9 = load ptr, ptr %frame, align 8
  call void @farside.mapped(ptr %9, ptr %at, i64 8)
  %10 = call ptr @farside.check_out(ptr %at, i64 0, i64 0, ptr %sector)
  store ptr %node, ptr %10, align 1
  call void @farside.check_in(ptr %at, i64 0, i64 8, ptr %sector, ptr %10)
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch7, label %exit
exit:
  %last = phi i64 [ %key, %loop ], [ %key3, %plain1 ]
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret i64 %last
switch:
  %11 = phi i64 [ %next5, %plain1 ], [ %1, %choose ]
  %12 = load i64, ptr %done, align 8
  %13 = load i64, ptr %allowance, align 8
  %14 = icmp uge i64 %12, %13
  br i1 %14, label %choose, label %plain1, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #0 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 128
  %1 = load i64, ptr %0, align 8
  %2 = getelementptr i8, ptr %0, i64 8
  %3 = load ptr, ptr %2, align 8
  %4 = getelementptr i8, ptr %0, i64 16
  %5 = load i64, ptr %4, align 8
  %6 = call i64 @farside.runahead.first(ptr %runahead)
  %7 = call i32 @farside.runahead.order(i64 %6)
  br label %next
next:
  %.05 = phi i64 [ %1, %entry ], [ %14, %edge ]
  %.04 = phi i32 [ %7, %entry ], [ %10, %edge ]
  %.0 = phi i64 [ %6, %entry ], [ %9, %edge ]
  %8 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %8, label %begin, label %pause
begin:
  %9 = add i64 %.0, 1
  %10 = call i32 @farside.runahead.order(i64 %.0)
  %11 = urem i64 %.05, 7919
  %12 = getelementptr ptr, ptr %3, i64 %11
  %13 = freeze ptr %12
  call void @farside.want(ptr %frame, ptr %13, i32 %10)
  %14 = add i64 %.05, 1
  %15 = icmp ult i64 %14, %5
  %16 = freeze i1 %15
  br i1 %16, label %edge, label %end, !prof !1
pause:
  %17 = freeze i64 %.05
  store i64 %17, ptr %0, align 8
  call void @farside.runahead.pause(ptr %runahead)
  call void @farside.runahead.return(ptr %runahead, i32 %.04)
  ret void
end:
  call void @farside.runahead.end(ptr %runahead, i32 %10)
  br label %edge
edge:
  br label %next
}
