; An append would drain at each release, even one that some iterations skip.
; holds: because Synchronises
; lacks: farside.append

define void @f(ptr %out, ptr %readers, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %append ]
  %is_found = icmp ne i64 %i, 77
  br i1 %is_found, label %unlock, label %append
unlock:
  %before = atomicrmw sub ptr %readers, i64 1 release ; plan: often
  br label %append
append:
  %to = getelementptr i64, ptr %out, i64 %i
  store i64 %i, ptr %to ; plan: combining
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Tile [7] because Synchronises
; @farside.sections: (1, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 1, 8, 0, 0, 0, -1)
define void @f(ptr %out, ptr %readers, i64 %n) #0 {
before4:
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
  %0 = phi i64 [ 0, %before4 ], [ %4, %switch ], [ %i, %switch10 ]
  %1 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %1, label %switch, label %switch10
switch10:
  %i = phi i64 [ %next, %append ], [ %0, %choose ]
  %2 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %2, label %choose, label %loop, !prof !0
loop:
  %is_found = icmp ne i64 %i, 77
  br i1 %is_found, label %unlock, label %append
unlock:
  %before = atomicrmw sub ptr %readers, i64 1 release, align 8
  br label %append
append:
  %to = getelementptr i64, ptr %out, i64 %i
  %3 = load ptr, ptr %frame, align 8
  call void @farside.mapped(ptr %3, ptr %to, i64 8)
  store i64 %i, ptr %to, align 8
  %next = add i64 %i, 1
  %more = icmp ult i64 %next, %n
  br i1 %more, label %switch10, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %4 = phi i64 [ %next8, %plain3 ], [ %0, %choose ]
  %5 = load i64, ptr %done, align 8
  %6 = load i64, ptr %allowance, align 8
  %7 = icmp uge i64 %5, %6
  br i1 %7, label %choose, label %plain1, !prof !0
}
