; What strips ask of windows. It continues `../fast_paths.ll`, and uses its pieces and its names.

declare i64 @llvm.abs.i64(i64, i1)
declare i64 @llvm.usub.sat.i64(i64, i64)

; Whether a gather or a scatter works in place. A view of one gathered line is narrower.
define linkonce_odr hidden i1 @farside.is_open(ptr %w) alwaysinline nounwind {
  %span = call i64 @farside.get(ptr %w, i64 8)
  %open = icmp ugt i64 %span, 256
  ret i1 %open
}

define linkonce_odr hidden i1 @farside.is_closed(ptr %w) alwaysinline nounwind {
  %open = call i1 @farside.is_open(ptr %w)
  %closed = xor i1 %open, true
  ret i1 %closed
}

define linkonce_odr hidden i1 @farside.in_rows(ptr %w, ptr %address, i64 %inverse, i64 %twos) alwaysinline nounwind {
  %row = call i64 @farside.row(ptr %w, ptr %address, i64 %inverse, i64 %twos)
  %rows = call i64 @farside.get(ptr %w, i64 8)
  %hit = icmp ult i64 %row, %rows
  ret i1 %hit
}

; How many of %first, %first + %step, ... are below the window's span before the first that is not.
define linkonce_odr hidden i64 @farside.rows_inside(ptr %w, i64 %first, i64 %step) alwaysinline nounwind {
  %span = call i64 @farside.get(ptr %w, i64 8)
  %inside = icmp ult i64 %first, %span
  %last = sub i64 %span, 1
  %above = sub i64 %last, %first
  %down = icmp slt i64 %step, 0
  %room = select i1 %down, i64 %first, i64 %above
  %still = icmp eq i64 %step, 0
  %size = call i64 @llvm.abs.i64(i64 %step, i1 false)
  %divisor = select i1 %still, i64 1, i64 %size
  %more = udiv i64 %room, %divisor
  %count = add i64 %more, 1
  %steps = select i1 %still, i64 -1, i64 %count
  %result = select i1 %inside, i64 %steps, i64 0
  ret i64 %result
}

; The same for addresses.
define linkonce_odr hidden i64 @farside.steps_inside(ptr %w, ptr %address, i64 %stride) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %low = call i64 @farside.get(ptr %w, i64 0)
  %distance = sub i64 %a, %low
  %steps = call i64 @farside.rows_inside(ptr %w, i64 %distance, i64 %stride)
  ret i64 %steps
}

define linkonce_odr hidden ptr @farside.buffered(ptr %w, ptr %address) alwaysinline nounwind {
  %base = call i64 @farside.get(ptr %w, i64 16)
  %pointer = call ptr @farside.rebase(ptr %address, i64 %base)
  ret ptr %pointer
}

define linkonce_odr hidden i64 @farside.pitch(ptr %w) alwaysinline nounwind {
  %pitch = call i64 @farside.get(ptr %w, i64 24)
  ret i64 %pitch
}

define linkonce_odr hidden ptr @farside.mark(ptr %w, i64 %row) alwaysinline nounwind {
  %marks = call i64 @farside.get(ptr %w, i64 32)
  %flag.bits = add i64 %marks, %row
  %flag = inttoptr i64 %flag.bits to ptr
  ret ptr %flag
}

define linkonce_odr hidden ptr @farside.cursor_of(ptr %w, i64 %key) alwaysinline nounwind {
  %mask = call i64 @farside.get(ptr %w, i64 56)
  %index = and i64 %key, %mask
  %table.bits = call i64 @farside.get(ptr %w, i64 40)
  %table = inttoptr i64 %table.bits to ptr
  %cursor = getelementptr [2 x i64], ptr %table, i64 %index
  ret ptr %cursor
}

; The table's entry for an append that has no key.
define linkonce_odr hidden ptr @farside.cursor(ptr %w, ptr %address, i64 %width) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %end = add i64 %a, %width
  %last = sub i64 %end, 1
  %shift = call i64 @farside.get(ptr %w, i64 48)
  %line = lshr i64 %last, %shift
  %cursor = call ptr @farside.cursor_of(ptr %w, i64 %line)
  ret ptr %cursor
}

; Whether a store is the next of its cursor.
define linkonce_odr hidden i1 @farside.is_next(ptr %w, ptr %address, i64 %width) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %cursor = call ptr @farside.cursor(ptr %w, ptr %address, i64 %width)
  %next = call i64 @farside.get(ptr %cursor, i64 0)
  %hit = icmp eq i64 %next, %a
  ret i1 %hit
}

; The same with a key. That does not change at the end of a line, so the store must be seen not to enter the next.
define linkonce_odr hidden i1 @farside.is_next_of(ptr %w, ptr %address, i64 %width, i64 %key) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %cursor = call ptr @farside.cursor_of(ptr %w, i64 %key)
  %next = call i64 @farside.get(ptr %cursor, i64 0)
  %hit = icmp eq i64 %next, %a
  br i1 %hit, label %measure, label %refuse, !prof !20
measure:
  %end = add i64 %a, %width
  %last = sub i64 %end, 1
  %shift = call i64 @farside.get(ptr %w, i64 48)
  %line = shl i64 1, %shift
  %before = sub i64 %a, 1
  %changed = xor i64 %before, %last
  %stays = icmp ult i64 %changed, %line
  ret i1 %stays
refuse:
  ret i1 false
}

!20 = !{!"branch_weights", i32 2000, i32 1}

; Moves an entry on, and returns where the store goes.
define linkonce_odr hidden ptr @farside.append_at(ptr %cursor, ptr %address, i64 %width) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %end = add i64 %a, %width
  %pointer = call ptr @farside.appended(ptr %cursor, ptr %address)
  call void @farside.set(ptr %cursor, i64 0, i64 %end)
  ; No processor follows a thousand cursors by itself.
  %ahead = getelementptr i8, ptr %pointer, i64 64
  call void @llvm.prefetch.p0(ptr %ahead, i32 0, i32 2, i32 1)
  ret ptr %pointer
}

define linkonce_odr hidden ptr @farside.append_next(ptr %w, ptr %address, i64 %width) alwaysinline nounwind {
  %cursor = call ptr @farside.cursor(ptr %w, ptr %address, i64 %width)
  %pointer = call ptr @farside.append_at(ptr %cursor, ptr %address, i64 %width)
  ret ptr %pointer
}

define linkonce_odr hidden ptr @farside.append_next_of(ptr %w, ptr %address, i64 %width, i64 %key) alwaysinline nounwind {
  %cursor = call ptr @farside.cursor_of(ptr %w, i64 %key)
  %pointer = call ptr @farside.append_at(ptr %cursor, ptr %address, i64 %width)
  ret ptr %pointer
}

; How many appends in a row, from %address on, this entry would serve. The address may be a wrong guess, even null,
; which is what a vacant entry holds.
define linkonce_odr hidden i64 @farside.appends_inside(ptr %w, ptr %cursor, ptr %address, i64 %width) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %next = call i64 @farside.get(ptr %cursor, i64 0)
  %is_next = icmp eq i64 %next, %a
  %is_taken = icmp ne i64 %next, 0
  %hit = and i1 %is_next, %is_taken
  %end = add i64 %a, %width
  %last = sub i64 %end, 1
  %shift = call i64 @farside.get(ptr %w, i64 48)
  %line = shl i64 1, %shift
  %low_bits = sub i64 %line, 1
  %line.last = or i64 %last, %low_bits
  %room = sub i64 %line.last, %last
  %more = udiv i64 %room, %width
  %count = add i64 %more, 1
  %result = select i1 %hit, i64 %count, i64 0
  ret i64 %result
}

define linkonce_odr hidden ptr @farside.appended(ptr %cursor, ptr %address) alwaysinline nounwind {
  %base = call i64 @farside.get(ptr %cursor, i64 8)
  %pointer = call ptr @farside.rebase(ptr %address, i64 %base)
  ret ptr %pointer
}

; Moves an entry on to %next, unless the appends were made in place.
define linkonce_odr hidden void @farside.advance(ptr %cursor, ptr %next, i1 %in_place) alwaysinline nounwind {
  br i1 %in_place, label %done, label %move
move:
  %end = ptrtoint ptr %next to i64
  call void @farside.set(ptr %cursor, i64 0, i64 %end)
  br label %done
done:
  ret void
}

; The iterations that may run before the next look-ahead, the current one included.
define linkonce_odr hidden i64 @farside.credit(ptr %s) alwaysinline nounwind {
  %credit = call i64 @farside.get(ptr %s, i64 0)
  %iterations = add i64 %credit, 1
  ret i64 %iterations
}

define linkonce_odr hidden void @farside.spend(ptr %s, i64 %iterations) alwaysinline nounwind {
  %credit = call i64 @farside.get(ptr %s, i64 0)
  %left = sub i64 %credit, %iterations
  call void @farside.set(ptr %s, i64 0, i64 %left)
  ret void
}

define linkonce_odr hidden i64 @farside.least(i64 %left, i64 %right) alwaysinline nounwind {
  %least = call i64 @llvm.umin.i64(i64 %left, i64 %right)
  ret i64 %least
}

define linkonce_odr hidden i64 @farside.less(i64 %count, i64 %margin) alwaysinline nounwind {
  %rest = call i64 @llvm.usub.sat.i64(i64 %count, i64 %margin)
  ret i64 %rest
}

define linkonce_odr hidden void @farside.prefetch(ptr %address) alwaysinline nounwind {
  %defined = freeze ptr %address
  call void @llvm.prefetch.p0(ptr %defined, i32 0, i32 2, i32 1)
  ret void
}
