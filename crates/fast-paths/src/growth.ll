
; ---- A growth log: appends to many vectors, and the copies and frees by which they grow ----

declare i64 @farside_log_copy(ptr, ptr, ptr, i64) nounwind nonlazybind
declare ptr @farside_log_free(ptr, ptr) nounwind nonlazybind
declare ptr @farside_log_realloc(ptr, ptr, i64) nounwind nonlazybind

; A guard, a look at the bit of the store's line, and an entry in the log. %widest is the width of the log's widest store.
define linkonce_odr hidden ptr @farside.log_append(ptr %access, ptr %address, i64 %width, i64 %widest) alwaysinline nounwind {
  %is_local = call i1 @farside.in_view(ptr %access, ptr %address)
  br i1 %is_local, label %direct, label %locate
direct:
  ret ptr %address
locate:
  %a = ptrtoint ptr %address to i64
  %offset = sub i64 %a, $FAR_BASE
  %line = lshr i64 %offset, $LINE_BITS
  %lines = call i64 @farside.get(ptr %access, i64 $slot.growth.lines)
  %has_bit = icmp ult i64 %line, %lines
  br i1 %has_bit, label %look, label %slow, !prof !0
look:
  %table.bits = call i64 @farside.get(ptr %access, i64 $slot.growth.claimed)
  %table = inttoptr i64 %table.bits to ptr
  %index = lshr i64 %line, 6
  %word.at = getelementptr i64, ptr %table, i64 %index
  %word = load i64, ptr %word.at, align 8
  %bit = and i64 %line, 63
  %shifted = lshr i64 %word, %bit
  %is_claimed = trunc i64 %shifted to i1
  br i1 %is_claimed, label %measure, label %slow, !prof !0
measure:
  %within = and i64 %a, $LINE_MASK
  %last = sub i64 $LINE_BYTES, %width
  %fits = icmp ule i64 %within, %last
  br i1 %fits, label %count, label %slow, !prof !0
count:
  %head.bits = call i64 @farside.get(ptr %access, i64 $slot.growth.head)
  %head = inttoptr i64 %head.bits to ptr
  %next = call i64 @farside.get(ptr %head, i64 $GrowthHead.next)
  %end = call i64 @farside.get(ptr %head, i64 $GrowthHead.end)
  %has_room = icmp ne i64 %next, %end
  br i1 %has_room, label %fast, label %slow, !prof !0
fast:
  %padded = add i64 %widest, 15
  %bytes = and i64 %padded, -8
  %after = add i64 %next, %bytes
  call void @farside.set(ptr %head, i64 $GrowthHead.next, i64 %after)
  %high = shl i64 %width, $GrowthHead.WIDTH_SHIFT
  %tagged = or i64 %a, %high
  %entry = inttoptr i64 %next to ptr
  store i64 %tagged, ptr %entry, align 8
  %pointer = getelementptr i8, ptr %entry, i64 8
  ret ptr %pointer
slow:
  %found = call ptr @farside_miss(ptr %access, ptr %address)
  ret ptr %found
}

; Before a copy. Returns the length that it is still to have.
define linkonce_odr hidden i64 @farside.log_copy(ptr %holder, ptr %to, ptr %from, i64 %bytes) alwaysinline nounwind {
  %frame = load ptr, ptr %holder
  %left = call i64 @farside_log_copy(ptr %frame, ptr %to, ptr %from, i64 %bytes)
  ret i64 %left
}

; These two stand for the guard of a block. Unless they return null, the allocator is not to be called.
define linkonce_odr hidden ptr @farside.log_free(ptr %holder, ptr %block) alwaysinline nounwind {
  %frame = load ptr, ptr %holder
  %taken = call ptr @farside_log_free(ptr %frame, ptr %block)
  ret ptr %taken
}

define linkonce_odr hidden ptr @farside.log_realloc(ptr %holder, ptr %block, i64 %bytes) alwaysinline nounwind {
  %frame = load ptr, ptr %holder
  %moved = call ptr @farside_log_realloc(ptr %frame, ptr %block, i64 %bytes)
  ret ptr %moved
}
