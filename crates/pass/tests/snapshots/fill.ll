; A record that is cleared and then set is one append, and a stretch moves the cursor on once. The load in between has
; no guard, so the loop declines its frame if that pointer is far.
; holds: Cursor [4, 6, 8]
; holds: farside.is_far(ptr %b)
; holds: farside.advance
; lacks: farside.mapped

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop: ; plan: trips 1000
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %row = getelementptr [32 x i8], ptr %a, i64 %i
  %rest = getelementptr i8, ptr %row, i64 8
  call void @llvm.memset.p0.i64(ptr align 8 %rest, i8 0, i64 24, i1 false) ; plan: tile in rows
  %flag = getelementptr i8, ptr %row, i64 16
  store i8 1, ptr %flag ; plan: tile in rows
  %id = load i64, ptr %b
  store i64 %id, ptr %row ; plan: tile in rows
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Cursor [4, 6, 8]
; @farside.sections: (4, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 32, 0, 0, 0)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.is_far(ptr %b)
  %1 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 %0)
  br i1 %1, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %loop ], [ 0, %choose ]
  %row = getelementptr [32 x i8], ptr %a, i64 %i
  %rest = getelementptr i8, ptr %row, i64 8
  %2 = getelementptr i8, ptr %rest, i64 -8
  %3 = load ptr, ptr %frame, align 8
  %4 = call ptr @farside.append(ptr %3, ptr %2, i64 32)
  %5 = getelementptr i8, ptr %4, i64 8
  %6 = getelementptr i8, ptr %4, i64 16
  call void @llvm.memset.p0.i64(ptr %5, i8 0, i64 24, i1 false)
  store i8 1, ptr %6, align 1
  %id = load i64, ptr %b, align 8
  store i64 %id, ptr %4, align 1
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
