; The load in between could be of the record itself.
; holds: Tile
; lacks: farside.append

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
  %id.at = getelementptr i64, ptr %b, i64 %i
  %id = load i64, ptr %id.at
  store i64 %id, ptr %row ; plan: tile in rows
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Tile [4, 6, 9]
; @farside.sections: (1, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 24, 0, 0, 0) (0, 1, 17, 0, 0, 0)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %loop ], [ 0, %choose ]
  %row = getelementptr [32 x i8], ptr %a, i64 %i
  %rest = getelementptr i8, ptr %row, i64 8
  %1 = load ptr, ptr %frame, align 8
  call void @farside.mapped(ptr %1, ptr %rest, i64 24)
  call void @llvm.memset.p0.i64(ptr align 8 %rest, i8 0, i64 24, i1 false)
  %flag = getelementptr i8, ptr %row, i64 16
  store i8 1, ptr %flag, align 1
  %id.at = getelementptr i64, ptr %b, i64 %i
  %id = load i64, ptr %id.at, align 8
  store i64 %id, ptr %row, align 8
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
