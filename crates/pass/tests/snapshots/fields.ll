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
; @farside.accesses: (0, 0, 4, 0, 0, 4, -1) (0, 0, 8, 24, 24, 8, -1) (0, 3, 8, 24, 24, 8, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %loop ], [ 0, %choose ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %row = getelementptr [96 x i8], ptr %a, i64 %i
  %day.at = getelementptr i8, ptr %row, i64 16
  %1 = load ptr, ptr %frame, align 8
  %2 = call ptr @farside.field(ptr %1, ptr %day.at, i64 -6148914691236517205, i64 5, i1 false)
  %day = load i32, ptr %2, align 1
  %balance.at = getelementptr i8, ptr %row, i64 40
  %3 = load ptr, ptr %frame, align 8
  %4 = getelementptr i8, ptr %3, i64 128
  %5 = call ptr @farside.field(ptr %4, ptr %balance.at, i64 -6148914691236517205, i64 5, i1 false)
  %balance = load i64, ptr %5, align 1
  %days = zext i32 %day to i64
  %more.owed = add i64 %balance, %days
  %6 = load ptr, ptr %frame, align 8
  %7 = getelementptr i8, ptr %6, i64 256
  %8 = call ptr @farside.field(ptr %7, ptr %balance.at, i64 -6148914691236517205, i64 5, i1 true)
  store i64 %more.owed, ptr %8, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
