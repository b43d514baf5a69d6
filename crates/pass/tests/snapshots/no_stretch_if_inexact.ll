; A 32-bit index may wrap round, so its stride is not certain.
; lacks: farside.steps_inside

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  br label %loop
loop: ; plan: trips 100000
  %i = phi i64 [ 0, %entry ], [ %next, %loop ]
  %narrow = phi i32 [ -5, %entry ], [ %narrow.next, %loop ]
  %narrow.next = add i32 %narrow, 1
  %wide = zext i32 %narrow to i64
  %at = getelementptr i64, ptr %a, i64 %wide
  %x = load i64, ptr %at ; plan: stream
  %other = getelementptr i64, ptr %b, i64 %wide
  store i64 %x, ptr %other ; plan: tile
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [6]
; Tile [8]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (1, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 1, 8, 0, 0, 0, -1)
define void @f(ptr %a, ptr %b, i64 %n) #0 {
choose:
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %loop ], [ 0, %choose ]
  %narrow = phi i32 [ %narrow.next, %loop ], [ -5, %choose ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %narrow.next = add i32 %narrow, 1
  %wide = zext i32 %narrow to i64
  %at = getelementptr i64, ptr %a, i64 %wide
  %1 = load ptr, ptr %frame, align 8
  %2 = call ptr @farside.stream(ptr %1, ptr %at)
  %x = load i64, ptr %2, align 1
  %other = getelementptr i64, ptr %b, i64 %wide
  %3 = load ptr, ptr %frame, align 8
  %4 = getelementptr i8, ptr %3, i64 128
  call void @farside.mapped(ptr %4, ptr %other, i64 8)
  store i64 %x, ptr %other, align 8
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
