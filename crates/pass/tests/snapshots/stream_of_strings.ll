; A string's words and its last byte go on from one loaded offset, so one stream serves both.
; holds: ; Stream [8, 14]

@result = global i64 0

define void @f(ptr %bytes, ptr %offsets, i64 %words, i64 %n) {
entry:
  br label %loop
loop:
  %i = phi i64 [ 0, %entry ], [ %next, %tail ]
  %offset.at = getelementptr i64, ptr %offsets, i64 %i
  %offset = load i64, ptr %offset.at ; plan: stream in offsets
  %string = getelementptr i8, ptr %bytes, i64 %offset
  br label %word
word:
  %done = phi i64 [ 0, %loop ], [ %more, %word ]
  %word.at = getelementptr i8, ptr %string, i64 %done
  %value = load i64, ptr %word.at ; plan: stream in bytes
  %more = add i64 %done, 8
  %goes_on = icmp ult i64 %more, %value
  br i1 %goes_on, label %word, label %tail
tail:
  %length = phi i64 [ %more, %word ]
  %last.at = getelementptr i8, ptr %string, i64 %length
  %last = load i8, ptr %last.at ; plan: stream in bytes
  store i8 %last, ptr @result
  %next = add i64 %i, 1
  %again = icmp ult i64 %next, %n
  br i1 %again, label %loop, label %exit
exit:
  ret void
}

; ---- Output ----
; Stream [3]
; Stream [8, 14]
; @farside.sections: (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (2, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00) (0, -1, 0, 0, 0, 0.000000e+00, 0.000000e+00)
; @farside.accesses: (0, 0, 8, 0, 0, 0, -1) (1, 0, 8, 0, 0, 0, -1) (1, 0, 1, 0, 0, 0, -1)
define void @f(ptr %bytes, ptr %offsets, i64 %words, i64 %n) #0 {
before:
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
  %0 = phi i64 [ 0, %before ], [ %12, %switch ], [ %i, %switch16 ]
  %1 = call i1 @farside.enter(ptr %frame, ptr %countdown, ptr %done1, ptr %allowance, ptr @farside.nest, i1 false)
  br i1 %1, label %switch, label %switch16
switch16:
  %i = phi i64 [ %next, %tail ], [ %0, %choose ]
  %2 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 true)
  br i1 %2, label %choose, label %loop, !prof !0
loop:
  %offset.at = getelementptr i64, ptr %offsets, i64 %i
  %3 = load ptr, ptr %frame, align 8
  %4 = call ptr @farside.stream(ptr %3, ptr %offset.at)
  %offset = load i64, ptr %4, align 1
  %string = getelementptr i8, ptr %bytes, i64 %offset
  br label %word
word:
  %done = phi i64 [ 0, %loop ], [ %more, %word ]
  %5 = call i1 @farside.poll(ptr %frame, ptr %countdown, ptr @farside.nest, i1 false)
  %word.at = getelementptr i8, ptr %string, i64 %done
  %6 = load ptr, ptr %frame, align 8
  %7 = getelementptr i8, ptr %6, i64 128
  %8 = call ptr @farside.stream(ptr %7, ptr %word.at)
  %value = load i64, ptr %8, align 1
  %more = add i64 %done, 8
  %goes_on = icmp ult i64 %more, %value
  br i1 %goes_on, label %word, label %tail
tail:
  %length = phi i64 [ %more, %word ]
  %last.at = getelementptr i8, ptr %string, i64 %length
  %9 = load ptr, ptr %frame, align 8
  %10 = getelementptr i8, ptr %9, i64 256
  %11 = call ptr @farside.stream(ptr %10, ptr %last.at)
  %last = load i8, ptr %11, align 1
  store i8 %last, ptr @result, align 1
  %next = add i64 %i, 1
  %again = icmp ult i64 %next, %n
  br i1 %again, label %switch16, label %exit
exit:
  call void @farside.leave(ptr %frame, ptr %countdown)
  call void @farside.ran(ptr %done1, ptr %allowance, ptr @farside.nest)
  ret void
switch:
  %12 = phi i64 [ %next14, %plain4 ], [ %0, %choose ]
  %13 = load i64, ptr %done1, align 8
  %14 = load i64, ptr %allowance, align 8
  %15 = icmp uge i64 %13, %14
  br i1 %15, label %choose, label %plain2, !prof !0
}
