; Two fields of a 96-byte record: one read, one updated.
; holds: of [(0, 4), (24, 8)]

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %row = getelementptr [96 x i8], ptr %a, i64 %i
  %day.at = getelementptr i8, ptr %row, i64 16
  %day = load i32, ptr %day.at ; plan: fields 96 in rows
  %balance.at = getelementptr i8, ptr %row, i64 40
  %balance = load i64, ptr %balance.at ; plan: fields 96 in rows
  %days = zext i32 %day to i64
  %more.owed = add i64 %balance, %days
  store i64 %more.owed, ptr %balance.at ; plan: fields 96 in rows
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Fields [4, 6, 9] of [(0, 4), (24, 8)]
; @farside.sections: (3, -1, 96, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 4, 0, 0, 4, -1) (0, 0, 8, 24, 24, 8, -1) (0, 5, 8, 24, 24, 8, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %allowance = alloca i64, align 8
  store i64 65536, ptr %allowance, align 8
  %countdown = alloca i64, align 8
  store i64 0, ptr %countdown, align 8
  %done = alloca i64, align 8
  store i64 0, ptr %done, align 8
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %loop ], [ 0, %choose ]
  %1 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %row = getelementptr [96 x i8], ptr %a, i64 %i
  %day.at = getelementptr i8, ptr %row, i64 16
  %2 = load ptr, ptr %frame, align 8
  %3 = call ptr @farside.field(ptr %2, ptr %day.at, i64 -6148914691236517205, i64 5, i1 false)
  %day = load i32, ptr %3, align 1
  %balance.at = getelementptr i8, ptr %row, i64 40
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 128
  %6 = call ptr @farside.field(ptr %5, ptr %balance.at, i64 -6148914691236517205, i64 5, i1 false)
  %balance = load i64, ptr %6, align 1
  %days = zext i32 %day to i64
  %more.owed = add i64 %balance, %days
  %7 = load ptr, ptr %frame, align 8
  %8 = getelementptr i8, ptr %7, i64 256
  %9 = call ptr @farside.field(ptr %8, ptr %balance.at, i64 -6148914691236517205, i64 5, i1 true)
  store i64 %more.owed, ptr %9, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
}
