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
choose:
  %frame = alloca ptr, align 8
  store ptr null, ptr %frame, align 8
  %0 = call i1 @farside.enter(ptr %frame, ptr @farside.nest, i1 false)
  br i1 %0, label %plain1, label %loop
loop:
  %i = phi i64 [ %next, %tail ], [ 0, %choose ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %offset.at = getelementptr i64, ptr %offsets, i64 %i
  %1 = load ptr, ptr %frame, align 8
  %2 = call ptr @farside.stream(ptr %1, ptr %offset.at)
  %offset = load i64, ptr %2, align 1
  %string = getelementptr i8, ptr %bytes, i64 %offset
  br label %word
word:
  %done = phi i64 [ 0, %loop ], [ %more, %word ]
  call void @farside.poll(ptr %frame, ptr @farside.nest)
  %word.at = getelementptr i8, ptr %string, i64 %done
  %3 = load ptr, ptr %frame, align 8
  %4 = getelementptr i8, ptr %3, i64 128
  %5 = call ptr @farside.stream(ptr %4, ptr %word.at)
  %value = load i64, ptr %5, align 1
  %more = add i64 %done, 8
  %goes_on = icmp ult i64 %more, %value
  br i1 %goes_on, label %word, label %tail
tail:
  %length = phi i64 [ %more, %word ]
  %last.at = getelementptr i8, ptr %string, i64 %length
  %6 = load ptr, ptr %frame, align 8
  %7 = getelementptr i8, ptr %6, i64 256
  %8 = call ptr @farside.stream(ptr %7, ptr %last.at)
  %last = load i8, ptr %8, align 1
  store i8 %last, ptr @result, align 1
  %next = add i64 %i, 1
  %again = icmp ult i64 %next, %n
  br i1 %again, label %loop, label %exit
exit:
  call void @farside.leave(ptr %frame)
  ret void
}
