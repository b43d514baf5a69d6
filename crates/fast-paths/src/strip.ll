; What strips ask of access slots. It continues `nest.ll`, and uses its pieces and its names.

declare i64 @llvm.abs.i64(i64, i1)
declare i64 @llvm.umax.i64(i64, i64)
declare i64 @llvm.usub.sat.i64(i64, i64)

; Whether a section works in place. A view of one gathered record is narrower.
define linkonce_odr hidden i1 @farside.is_open(ptr %access) alwaysinline nounwind {
  %span = call i64 @farside.get(ptr %access, i64 $View.span)
  %open = icmp ugt i64 %span, $MAX_WIDTH
  ret i1 %open
}

define linkonce_odr hidden i1 @farside.is_closed(ptr %access) alwaysinline nounwind {
  %open = call i1 @farside.is_open(ptr %access)
  %closed = xor i1 %open, true
  ret i1 %closed
}

; Whether a scattered store can be made without the runtime.
define linkonce_odr hidden i1 @farside.may_scatter(ptr %access, ptr %address, i64 %width) alwaysinline nounwind {
  %in_place = call i1 @farside.in_view(ptr %access, ptr %address)
  br i1 %in_place, label %direct, label %look
direct:
  ret i1 true
look:
  %may_log = call i1 @farside.may_log(ptr %access, ptr %address, i64 %width)
  ret i1 %may_log
}

; Where it then goes.
define linkonce_odr hidden ptr @farside.scatter_next(ptr %access, ptr %address, i64 %width) alwaysinline nounwind {
  %in_place = call i1 @farside.in_view(ptr %access, ptr %address)
  br i1 %in_place, label %direct, label %log
direct:
  ret ptr %address
log:
  %pointer = call ptr @farside.log(ptr %access, ptr %address, i64 %width)
  ret ptr %pointer
}

define linkonce_odr hidden i1 @farside.in_rows(ptr %access, ptr %address, i64 %inverse, i64 %twos) alwaysinline nounwind {
  %row = call i64 @farside.row(ptr %access, ptr %address, i64 %inverse, i64 %twos)
  %rows = call i64 @farside.get(ptr %access, i64 $View.span)
  %hit = icmp ult i64 %row, %rows
  ret i1 %hit
}

; How many of %first, %first + %step, ... are below the view's span before the first that is not.
define linkonce_odr hidden i64 @farside.rows_inside(ptr %access, i64 %first, i64 %step) alwaysinline nounwind {
  %span = call i64 @farside.get(ptr %access, i64 $View.span)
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

; How many of %address, %address + %stride, ... are in the view before the first that is not.
define linkonce_odr hidden i64 @farside.steps_inside(ptr %access, ptr %address, i64 %stride) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %low = call i64 @farside.get(ptr %access, i64 $View.low)
  %distance = sub i64 %a, %low
  %steps = call i64 @farside.rows_inside(ptr %access, i64 %distance, i64 %stride)
  ret i64 %steps
}

define linkonce_odr hidden ptr @farside.buffered(ptr %access, ptr %address) alwaysinline nounwind {
  %base = call i64 @farside.get(ptr %access, i64 $View.base)
  %pointer = call ptr @farside.rebase(ptr %address, i64 %base)
  ret ptr %pointer
}

define linkonce_odr hidden i64 @farside.pitch(ptr %access) alwaysinline nounwind {
  %pitch = call i64 @farside.get(ptr %access, i64 $View.pitch)
  ret i64 %pitch
}

define linkonce_odr hidden ptr @farside.mark(ptr %access, i64 %row) alwaysinline nounwind {
  %marks = call i64 @farside.get(ptr %access, i64 $slot.fields.marks)
  %flag.bits = add i64 %marks, %row
  %flag = inttoptr i64 %flag.bits to ptr
  ret ptr %flag
}

define linkonce_odr hidden ptr @farside.cursor_of(ptr %access, i64 %key) alwaysinline nounwind {
  %mask = call i64 @farside.get(ptr %access, i64 $slot.combining.mask)
  %index = and i64 %key, %mask
  %table.bits = call i64 @farside.get(ptr %access, i64 $slot.combining.cursors)
  %table = inttoptr i64 %table.bits to ptr
  %cursor = getelementptr [$Append x i8], ptr %table, i64 %index
  ret ptr %cursor
}

; The table's entry for an append that has no key.
define linkonce_odr hidden ptr @farside.cursor(ptr %access, ptr %address, i64 %width) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %end = add i64 %a, %width
  %last = sub i64 %end, 1
  %shift = call i64 @farside.get(ptr %access, i64 $slot.combining.block_shift)
  %block = lshr i64 %last, %shift
  %cursor = call ptr @farside.cursor_of(ptr %access, i64 %block)
  ret ptr %cursor
}

; Whether a store is the next of its cursor.
define linkonce_odr hidden i1 @farside.is_next(ptr %access, ptr %address, i64 %width) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %cursor = call ptr @farside.cursor(ptr %access, ptr %address, i64 %width)
  %next = call i64 @farside.get(ptr %cursor, i64 $Append.next)
  %hit = icmp eq i64 %next, %a
  ret i1 %hit
}

; Whether a store is the next of the cursor with this key. A key does not change at the end of a block, so the store must be seen not to enter the next.
define linkonce_odr hidden i1 @farside.is_next_of(ptr %access, ptr %address, i64 %width, i64 %key) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %cursor = call ptr @farside.cursor_of(ptr %access, i64 %key)
  %next = call i64 @farside.get(ptr %cursor, i64 $Append.next)
  %hit = icmp eq i64 %next, %a
  br i1 %hit, label %measure, label %refuse, !prof !20
measure:
  %end = add i64 %a, %width
  %last = sub i64 %end, 1
  %shift = call i64 @farside.get(ptr %access, i64 $slot.combining.block_shift)
  %block = shl i64 1, %shift
  %before = sub i64 %a, 1
  %changed = xor i64 %before, %last
  %stays = icmp ult i64 %changed, %block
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
  call void @farside.set(ptr %cursor, i64 $Append.next, i64 %end)
  ; No processor follows a thousand cursors by itself.
  %ahead = getelementptr i8, ptr %pointer, i64 64
  call void @llvm.prefetch.p0(ptr %ahead, i32 0, i32 2, i32 1)
  ret ptr %pointer
}

define linkonce_odr hidden ptr @farside.append_next(ptr %access, ptr %address, i64 %width) alwaysinline nounwind {
  %cursor = call ptr @farside.cursor(ptr %access, ptr %address, i64 %width)
  %pointer = call ptr @farside.append_at(ptr %cursor, ptr %address, i64 %width)
  ret ptr %pointer
}

define linkonce_odr hidden ptr @farside.append_next_of(ptr %access, ptr %address, i64 %width, i64 %key) alwaysinline nounwind {
  %cursor = call ptr @farside.cursor_of(ptr %access, i64 %key)
  %pointer = call ptr @farside.append_at(ptr %cursor, ptr %address, i64 %width)
  ret ptr %pointer
}

; How many appends in a row, from %address on, this entry would serve. The address may be a wrong guess, even null,
; which is what a vacant entry holds.
define linkonce_odr hidden i64 @farside.appends_inside(ptr %access, ptr %cursor, ptr %address, i64 %width) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %next = call i64 @farside.get(ptr %cursor, i64 $Append.next)
  %is_next = icmp eq i64 %next, %a
  %is_taken = icmp ne i64 %next, 0
  %hit = and i1 %is_next, %is_taken
  %end = add i64 %a, %width
  %last = sub i64 %end, 1
  %shift = call i64 @farside.get(ptr %access, i64 $slot.combining.block_shift)
  %block = shl i64 1, %shift
  %low_bits = sub i64 %block, 1
  %block.last = or i64 %last, %low_bits
  %room = sub i64 %block.last, %last
  %more = udiv i64 %room, %width
  %count = add i64 %more, 1
  %result = select i1 %hit, i64 %count, i64 0
  ret i64 %result
}

define linkonce_odr hidden ptr @farside.appended(ptr %cursor, ptr %address) alwaysinline nounwind {
  %base = call i64 @farside.get(ptr %cursor, i64 $Append.base)
  %pointer = call ptr @farside.rebase(ptr %address, i64 %base)
  ret ptr %pointer
}

; Moves an entry on to %next, unless the appends were made in place.
define linkonce_odr hidden void @farside.advance(ptr %cursor, ptr %next, i1 %in_place) alwaysinline nounwind {
  br i1 %in_place, label %done, label %move
move:
  %end = ptrtoint ptr %next to i64
  call void @farside.set(ptr %cursor, i64 $Append.next, i64 %end)
  br label %done
done:
  ret void
}

; The iterations that may run before the next look-ahead, the current one included.
define linkonce_odr hidden i64 @farside.iterations_left(ptr %slice) alwaysinline nounwind {
  %countdown = call i64 @farside.get(ptr %slice, i64 $Runahead.countdown)
  %iterations = add i64 %countdown, 1
  ret i64 %iterations
}

define linkonce_odr hidden void @farside.count_iterations(ptr %slice, i64 %iterations) alwaysinline nounwind {
  %countdown = call i64 @farside.get(ptr %slice, i64 $Runahead.countdown)
  %left = sub i64 %countdown, %iterations
  call void @farside.set(ptr %slice, i64 $Runahead.countdown, i64 %left)
  ret void
}

define linkonce_odr hidden void @farside.note_strips_prefetch(ptr %slice) alwaysinline nounwind {
  %flag = getelementptr i8, ptr %slice, i64 $Runahead.strips_prefetch
  store i8 1, ptr %flag
  ret void
}

define linkonce_odr hidden i64 @farside.least(i64 %left, i64 %right) alwaysinline nounwind {
  %least = call i64 @llvm.umin.i64(i64 %left, i64 %right)
  ret i64 %least
}

define linkonce_odr hidden i64 @farside.greatest(i64 %left, i64 %right) alwaysinline nounwind {
  %greatest = call i64 @llvm.umax.i64(i64 %left, i64 %right)
  ret i64 %greatest
}

; A sixty-fourth of the iterations that a view of a buffer holds, if each takes %step of it.
define linkonce_odr hidden i64 @farside.reach(ptr %access, i64 %step, i1 %is_buffered) alwaysinline nounwind {
  %span = call i64 @farside.get(ptr %access, i64 $View.span)
  %iterations = udiv i64 %span, %step
  %part = udiv i64 %iterations, 64
  %reach = select i1 %is_buffered, i64 %part, i64 0
  ret i64 %reach
}

define linkonce_odr hidden i64 @farside.less(i64 %count, i64 %margin) alwaysinline nounwind {
  %rest = call i64 @llvm.usub.sat.i64(i64 %count, i64 %margin)
  ret i64 %rest
}

; %later, if its %bytes are in a buffer or in the page of %now; else %now.
define linkonce_odr hidden ptr @farside.readable_ahead(ptr %now, ptr %later, i64 %bytes, i1 %is_buffered) alwaysinline nounwind {
  %here = ptrtoint ptr %now to i64
  %page = and i64 %here, -$PAGE_BYTES
  %there = ptrtoint ptr %later to i64
  %offset = sub i64 %there, %page
  %last = sub i64 $PAGE_BYTES, %bytes
  %most = select i1 %is_buffered, i64 -1, i64 %last
  %readable = icmp ule i64 %offset, %most
  %chosen = select i1 %readable, ptr %later, ptr %now
  ret ptr %chosen
}

define linkonce_odr hidden void @farside.prefetch(ptr %address) alwaysinline nounwind {
  %defined = freeze ptr %address
  call void @llvm.prefetch.p0(ptr %defined, i32 0, i32 3, i32 1)
  ret void
}

; Narrows a view, so that no access of %width within it overlaps the %bytes at %hole. It keeps the side that %near is on.
define linkonce_odr hidden void @farside.cut_out(ptr %view, ptr %near, i64 %width, ptr %hole, i64 %bytes) alwaysinline nounwind {
  %low = call i64 @farside.get(ptr %view, i64 $View.low)
  %span = call i64 @farside.get(ptr %view, i64 $View.span)
  %end = add i64 %low, %span
  %hole.bits = ptrtoint ptr %hole to i64
  %first = freeze i64 %hole.bits
  %above = add i64 %first, %bytes
  %reach = sub i64 %width, 1
  %below = call i64 @llvm.usub.sat.i64(i64 %first, i64 %reach)
  %near.bits = ptrtoint ptr %near to i64
  %is_above = icmp uge i64 %near.bits, %above
  %is_higher = icmp ugt i64 %above, %low
  %rises = and i1 %is_above, %is_higher
  %new.low = select i1 %rises, i64 %above, i64 %low
  %lowered = call i64 @llvm.umin.i64(i64 %end, i64 %below)
  %new.end = select i1 %is_above, i64 %end, i64 %lowered
  %new.span = call i64 @llvm.usub.sat.i64(i64 %new.end, i64 %new.low)
  call void @farside.set(ptr %view, i64 $View.low, i64 %new.low)
  call void @farside.set(ptr %view, i64 $View.span, i64 %new.span)
  ret void
}
