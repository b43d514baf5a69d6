; A node's key is loaded again after a call. The runahead slice allocates nothing, but knows what was stored there.
; holds: farside.want
; lacks: Unpredictable

declare ptr @malloc(i64) nounwind
declare void @name(ptr) nounwind

define void @f(ptr %buckets, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %node = call ptr @malloc(i64 32) ; plan: often
  %key = mul i64 %i, 2654435761
  store i64 %key, ptr %node
  call void @name(ptr %node) ; plan: often
  %again = load i64, ptr %node
  %hash = lshr i64 %again, 40
  %bucket = getelementptr ptr, ptr %buckets, i64 %hash
  %head = atomicrmw xchg ptr %bucket, ptr %node monotonic ; plan: shared
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Shared [9]
; @farside.sections: (7, 0, 0, 0, 0, 0.000000e+00, 1.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 3, 8, 0, 0, 0, -1)
define void @f(ptr %buckets, i64 %n) #1 {
before:
  %sector = alloca [16 x i8], align 16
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
  %1 = phi i64 [ 0, %before ], [ %14, %switch ], [ %i, %switch10 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch10
switch10:
  %i = phi i64 [ %next, %loop ], [ %1, %choose ]
  %3 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %3, label %choose, label %count, !prof !0
count:
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 128
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %before12, !prof !0
look:
  store i64 %i, ptr %0, align 8
  %7 = getelementptr i8, ptr %0, i64 8
  store ptr %buckets, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 16
  store i64 %n, ptr %8, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %before12
before12:
  %node = call ptr @malloc(i64 32)
  %key = mul i64 %i, 2654435761
  %9 = call ptr @farside.check_out(ptr %node, i64 0, i64 0, ptr %sector)
  store i64 %key, ptr %9, align 1
  call void @farside.check_in(ptr %node, i64 0, i64 8, ptr %sector, ptr %9)
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @name(ptr %node)
  call void @farside.resume(ptr %frame, ptr %countdown, ptr @farside.nest)
  %10 = call ptr @farside.check_out(ptr %node, i64 0, i64 8, ptr %sector)
  %again = load i64, ptr %10, align 1
  %hash = lshr i64 %again, 40
  %bucket = getelementptr ptr, ptr %buckets, i64 %hash
  %11 = load ptr, ptr %frame, align 8
  call void @farside.mapped(ptr %11, ptr %bucket, i64 8)
  br label %attempt
attempt:
  %12 = call ptr @farside.attempt(ptr %bucket, i64 8, ptr %sector)
  %head = atomicrmw xchg ptr %12, ptr %node monotonic, align 8
  %13 = call i1 @farside.commit(ptr %bucket, i64 8, ptr %sector, ptr %12)
  br i1 %13, label %loop, label %attempt, !prof !1
loop:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch10, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %14 = phi i64 [ %next8, %plain1 ], [ %1, %choose ]
  %15 = load i64, ptr %done, align 8
  %16 = load i64, ptr %allowance, align 8
  %17 = icmp uge i64 %15, %16
  br i1 %17, label %choose, label %plain1, !prof !0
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
  %.05 = phi i64 [ %1, %entry ], [ %15, %edge ]
  %.04 = phi i32 [ %7, %entry ], [ %10, %edge ]
  %.0 = phi i64 [ %6, %entry ], [ %9, %edge ]
  %8 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %8, label %begin, label %pause
begin:
  %9 = add i64 %.0, 1
  %10 = call i32 @farside.runahead.order(i64 %.0)
  %11 = mul i64 %.05, 2654435761
  %12 = lshr i64 %11, 40
  %13 = getelementptr ptr, ptr %3, i64 %12
  %14 = freeze ptr %13
  call void @farside.want(ptr %frame, ptr %14, i32 %10)
  %15 = add i64 %.05, 1
  %16 = icmp ult i64 %15, %5
  %17 = freeze i1 %16
  br i1 %17, label %edge, label %end, !prof !1
pause:
  %18 = freeze i64 %.05
  store i64 %18, ptr %0, align 8
  call void @farside.runahead.pause(ptr %runahead)
  call void @farside.runahead.return(ptr %runahead, i32 %.04)
  ret void
end:
  call void @farside.runahead.end(ptr %runahead, i32 %10)
  br label %edge
edge:
  br label %next
}
