; The first loop notes row numbers, which the second reads a column at. The first loop's scout asks for those lines too.
; holds: farside.origin
; holds: farside.set_origin

@result = global i64 0

define void @f(ptr %keys, ptr %table, ptr %column, ptr %rows, i64 %n) {
entry:
  br label %batch
batch: ; plan: trips 16 nest
  %first = phi i64 [ 0, %entry ], [ %last, %done ]
  %last = add i64 %first, 1024
  br label %probe
probe: ; plan: trips 1024
  %i = phi i64 [ %first, %batch ], [ %i.next, %probe ]
  %noted = phi i64 [ 0, %batch ], [ %noted.next, %probe ]
  %key.at = getelementptr i64, ptr %keys, i64 %i
  %key = load i64, ptr %key.at ; plan: stream
  %slot = getelementptr i64, ptr %table, i64 %key
  %row = load i64, ptr %slot ; plan: gather 8
  %note = getelementptr i64, ptr %rows, i64 %noted
  store i64 %row, ptr %note
  %noted.next = add i64 %noted, 1
  %i.next = add i64 %i, 1
  %probing = icmp ne i64 %i.next, %last
  br i1 %probing, label %probe, label %between
between:
  br label %read
read: ; plan: trips 1024
  %j = phi i64 [ 0, %between ], [ %j.next, %read ]
  %match = getelementptr i64, ptr %rows, i64 %j
  %index = load i64, ptr %match
  %cell = getelementptr i64, ptr %column, i64 %index
  %value = load i64, ptr %cell ; plan: gather 8
  store i64 %value, ptr @result
  %j.next = add i64 %j, 1
  %reading = icmp ne i64 %j.next, 1024
  br i1 %reading, label %read, label %done
done:
  %more = icmp ult i64 %last, %n
  br i1 %more, label %batch, label %exit
exit:
  ret void
}
