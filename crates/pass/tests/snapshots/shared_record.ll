; A record is copied once, and only what was written goes back. An atomic is attempted until it holds, and ends the record.
; holds: Shared
; holds: farside.check_out
; holds: farside.commit

define void @f(ptr %keys, ptr %table, i64 %n) {
entry:
  br label %loop
loop: ; plan: nest
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %key.at = getelementptr i64, ptr %keys, i64 %i
  %key = load i64, ptr %key.at ; plan: tile
  %lock = getelementptr [4 x i64], ptr %table, i64 %key
  %was = atomicrmw xchg ptr %lock, i32 1 acquire ; plan: shared in table
  %count.at = getelementptr i8, ptr %lock, i64 8
  %count = load i64, ptr %count.at ; plan: shared in table
  %more = add i64 %count, 1
  store i64 %more, ptr %count.at ; plan: shared in table
  %last.at = getelementptr i8, ptr %lock, i64 24
  store i64 %i, ptr %last.at ; plan: shared in table
  store atomic i32 0, ptr %lock release, align 4 ; plan: shared in table
  %next = add i64 %i, 1
  %again = icmp ult i64 %next, %n
  br i1 %again, label %loop, label %done
done:
  ret void
}

; ---- Output ----
; Tile [3]
; Shared [5, 7, 9, 11, 12]
; @farside.sections: (1, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (7, 0, 0, 0, 0, 0.000000e+00, 5.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 3, 4, 0, 0, 0, -1) (1, 3, 24, 0, 0, 0, -1) (1, 3, 4, 0, 0, 0, -1)
define void @f(ptr %keys, ptr %table, i64 %n) #0 {
before:
  %sector = alloca [24 x i8], align 16
  %0 = alloca [4 x i64], align 8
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
  %1 = phi i64 [ 0, %before ], [ %19, %switch ], [ %i, %switch13 ]
  %2 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done1, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %2, label %switch, label %switch13
switch13:
  %i = phi i64 [ %next, %loop ], [ %1, %choose ]
  %3 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %3, label %choose, label %count14, !prof !0
count14:
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 512
  %6 = call i1 @farside.look_due(ptr %5)
  br i1 %6, label %look, label %before16, !prof !0
look:
  store ptr %keys, ptr %0, align 8
  %7 = getelementptr i8, ptr %0, i64 8
  store i64 %i, ptr %7, align 8
  %8 = getelementptr i8, ptr %0, i64 16
  store ptr %table, ptr %8, align 8
  %9 = getelementptr i8, ptr %0, i64 24
  store i64 %n, ptr %9, align 8
  call void @farside.look_ahead(ptr %5, ptr @farside.slice, ptr %0)
  br label %before16
before16:
  %key.at = getelementptr i64, ptr %keys, i64 %i
  %10 = load ptr, ptr %frame, align 8
  call void @farside.mapped(ptr %10, ptr %key.at, i64 8)
  %key = load i64, ptr %key.at, align 8
  %lock = getelementptr [4 x i64], ptr %table, i64 %key
  %11 = load ptr, ptr %frame, align 8
  %12 = getelementptr i8, ptr %11, i64 128
  call void @farside.mapped(ptr %12, ptr %lock, i64 4)
  br label %attempt
attempt:
  %13 = call ptr @farside.attempt(ptr %lock, i64 4, ptr %sector)
  %was = atomicrmw xchg ptr %13, i32 1 acquire, align 4
  %14 = call i1 @farside.commit(ptr %lock, i64 4, ptr %sector, ptr %13)
  br i1 %14, label %before17, label %attempt, !prof !1
before17:
  %count.at = getelementptr i8, ptr %lock, i64 8
  %15 = call ptr @farside.check_out(ptr %count.at, i64 0, i64 8, ptr %sector)
  %16 = getelementptr i8, ptr %15, i64 16
  %count = load i64, ptr %15, align 1
  %more = add i64 %count, 1
  store i64 %more, ptr %15, align 1
  store i64 %i, ptr %16, align 1
  call void @farside.check_in(ptr %count.at, i64 0, i64 8, ptr %sector, ptr %15)
  call void @farside.check_in(ptr %count.at, i64 16, i64 8, ptr %sector, ptr %15)
  br label %attempt18
attempt18:
  %17 = call ptr @farside.attempt(ptr %lock, i64 4, ptr %sector)
  store atomic i32 0, ptr %17 release, align 4
  %18 = call i1 @farside.commit(ptr %lock, i64 4, ptr %sector, ptr %17)
  br i1 %18, label %loop, label %attempt18, !prof !1
loop:
  %next = add i64 %i, 1
  %again = icmp ult i64 %next, %n
  br i1 %again, label %switch13, label %done
done:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done1, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %19 = phi i64 [ %next11, %plain2 ], [ %1, %choose ]
  %20 = load i64, ptr %done1, align 8
  %21 = load i64, ptr %allowance, align 8
  %22 = icmp uge i64 %20, %21
  br i1 %22, label %choose, label %plain2, !prof !0
}
define internal void @f.runahead(ptr %frame, ptr %0) #9 {
entry:
  %runahead = getelementptr i8, ptr %frame, i64 512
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
  %.05 = phi i64 [ %3, %entry ], [ %28, %edge ]
  %.1 = phi i32 [ %9, %entry ], [ %12, %edge ]
  %.0 = phi i64 [ %8, %entry ], [ %11, %edge ]
  %10 = call i1 @farside.runahead.may_begin(ptr %runahead, i64 %.0)
  br i1 %10, label %begin, label %pause
begin:
  %11 = add i64 %.0, 1
  %12 = call i32 @farside.runahead.order(i64 %.0)
  %13 = getelementptr i64, ptr %1, i64 %.05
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
  %19 = load i64, ptr %15, align 1
  %20 = getelementptr [4 x i64], ptr %5, i64 %19
  %21 = getelementptr i8, ptr %frame, i64 128
  %22 = freeze ptr %20
  call void @farside.want(ptr %21, ptr %22, i32 %12)
  %23 = getelementptr i8, ptr %20, i64 8
  %24 = getelementptr i8, ptr %frame, i64 256
  %25 = freeze ptr %23
  call void @farside.want(ptr %24, ptr %25, i32 %12)
  %26 = getelementptr i8, ptr %frame, i64 384
  %27 = freeze ptr %20
  call void @farside.want(ptr %26, ptr %27, i32 %12)
  %28 = add i64 %.05, 1
  %29 = icmp ult i64 %28, %7
  %30 = freeze i1 %29
  br i1 %30, label %edge, label %end, !prof !1
end:
  call void @farside.runahead.end(ptr %runahead, i32 %12)
  br label %edge
edge:
  br label %next
}
