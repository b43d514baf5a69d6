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
  %narrow = phi i32 [ %narrow.next, %loop ], [ -5, %choose ]
  %1 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %narrow.next = add i32 %narrow, 1
  %wide = zext i32 %narrow to i64
  %at = getelementptr i64, ptr %a, i64 %wide
  %2 = load ptr, ptr %frame, align 8
  %3 = call ptr @farside.stream(ptr %2, ptr %at)
  %x = load i64, ptr %3, align 1
  %other = getelementptr i64, ptr %b, i64 %wide
  %4 = load ptr, ptr %frame, align 8
  %5 = getelementptr i8, ptr %4, i64 128
  call void @farside.mapped(ptr %5, ptr %other, i64 8)
  store i64 %x, ptr %other, align 8
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
}
