; Without buffers, a record needs one hint, and nothing else is checked.
; holds: Tile [3, 9]
; lacks: farside.mapped_if

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %latch ]
  %row = getelementptr [2 x i64], ptr %a, i64 %i
  %key = load i64, ptr %row ; plan: tile in rows
  %limit = load i64, ptr %b
  %small = icmp ult i64 %key, %limit
  br i1 %small, label %update, label %latch
update:
  %field = getelementptr i8, ptr %row, i64 8
  %twice = add i64 %key, %key
  store i64 %twice, ptr %field ; plan: tile in rows
  br label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Tile [3, 9]
; @farside.sections: (1, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 8, 0, 0, 0) (0, 1, 8, 0, 0, 0)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr @farside.nest)
  br i1 %0, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %latch ], [ 0, %choose ]
  %row = getelementptr [2 x i64], ptr %a, i64 %i
  %1 = load ptr, ptr %frame, align 8
  call void @farside.mapped(ptr %1, ptr %row, i64 8)
  %key = load i64, ptr %row, align 8
  %limit = load i64, ptr %b, align 8
  %small = icmp ult i64 %key, %limit
  br i1 %small, label %update, label %latch
update:
  %field = getelementptr i8, ptr %row, i64 8
  %twice = add i64 %key, %key
  store i64 %twice, ptr %field, align 8
  br label %latch
latch:
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
