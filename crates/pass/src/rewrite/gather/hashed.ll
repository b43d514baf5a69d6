; Indexed gathers: aligned lines, found by their addresses. It continues `fast_paths.ll`, and uses its pieces and names.

declare ptr @farside_copy_out(ptr, ptr, i64, ptr) nounwind nonlazybind
declare i64 @llvm.cttz.i64(i64, i1)

define linkonce_odr hidden ptr @farside.index.head(ptr %w) alwaysinline nounwind {
  %bits = call i64 @farside.get(ptr %w, i64 40)
  %head = inttoptr i64 %bits to ptr
  ret ptr %head
}

define linkonce_odr hidden ptr @farside.index.entry(ptr %head, i64 %number) alwaysinline nounwind {
  %bits = call i64 @farside.get(ptr %head, i64 16)
  %list = inttoptr i64 %bits to ptr
  %entry = getelementptr [2 x i64], ptr %list, i64 %number
  ret ptr %entry
}

; The entry of the line at %start and true, or else the vacant slot where its number would go.
define linkonce_odr hidden { ptr, i1 } @farside.index.probe(ptr %w, i64 %start, i64 %line) alwaysinline nounwind {
entry:
  %head = call ptr @farside.index.head(ptr %w)
  %slots = getelementptr i8, ptr %head, i64 56
  %shift = call i64 @farside.get(ptr %w, i64 48)
  %mask = call i64 @farside.get(ptr %w, i64 56)
  %twos = call i64 @llvm.cttz.i64(i64 %line, i1 true)
  %key = lshr i64 %start, %twos
  %hash = mul i64 %key, u0x9e3779b97f4a7c15
  %first = lshr i64 %hash, %shift
  br label %probe
probe:
  %unwrapped = phi i64 [ %first, %entry ], [ %next, %compare ]
  %index = and i64 %unwrapped, %mask
  %slot = getelementptr i16, ptr %slots, i64 %index
  %short = load i16, ptr %slot, align 2
  %is_vacant = icmp eq i16 %short, 0
  br i1 %is_vacant, label %vacant, label %compare
compare:
  %number = zext i16 %short to i64
  %at = call ptr @farside.index.entry(ptr %head, i64 %number)
  %its = call i64 @farside.get(ptr %at, i64 0)
  %next = add i64 %index, 1
  %matches = icmp eq i64 %its, %start
  br i1 %matches, label %found, label %probe, !prof !1
found:
  %present = insertvalue { ptr, i1 } { ptr poison, i1 true }, ptr %at, 0
  ret { ptr, i1 } %present
vacant:
  %absent = insertvalue { ptr, i1 } { ptr poison, i1 false }, ptr %slot, 0
  ret { ptr, i1 } %absent
}

; Whether an access lies within the line at %start.
define linkonce_odr hidden i1 @farside.index.holds(i64 %start, ptr %address, i64 %width, i64 %line) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %within = sub i64 %a, %start
  %slack = sub i64 %line, %width
  %fits = icmp ule i64 %within, %slack
  %is_narrow = icmp ule i64 %width, %line
  %holds = and i1 %fits, %is_narrow
  ret i1 %holds
}

; Points %view, and the index's last line, at an entry's line. Lines are listed much as they are used, so the bytes of a
; later one start to load. A view in place stays, for the top of a tree may be pinned while its leaves are not.
define linkonce_odr hidden i64 @farside.index.open(ptr %w, ptr %view, ptr %entry, i64 %width, i64 %line) alwaysinline nounwind {
  %head = call ptr @farside.index.head(ptr %w)
  %start = call i64 @farside.get(ptr %entry, i64 0)
  %place = call i64 @farside.get(ptr %entry, i64 8)
  call void @farside.prefetch_after(ptr %entry)
  %base = sub i64 %place, %start
  %is_wide = call i1 @farside.is_open(ptr %view)
  br i1 %is_wide, label %done, label %point, !prof !2
point:
  %slack = sub i64 %line, %width
  %span = add i64 %slack, 1
  call void @farside.set(ptr %view, i64 0, i64 %start)
  call void @farside.set(ptr %view, i64 8, i64 %span)
  call void @farside.set(ptr %view, i64 16, i64 %base)
  br label %done
done:
  call void @farside.set(ptr %head, i64 0, i64 %start)
  call void @farside.set(ptr %head, i64 8, i64 %base)
  ret i64 %base
}

; Adds a line that the runahead slice wants at a vacant %slot, if the runtime need not be asked.
define linkonce_odr hidden i1 @farside.index.note(ptr %head, ptr %slot, i64 %start) alwaysinline nounwind {
  %len = call i64 @farside.get(ptr %head, i64 24)
  %room = call i64 @farside.get(ptr %head, i64 32)
  %low = call i64 @farside.get(ptr %head, i64 40)
  %span = call i64 @farside.get(ptr %head, i64 48)
  %has_room = icmp ult i64 %len, %room
  %distance = sub i64 %start, %low
  %claimed = icmp ult i64 %distance, %span
  %allowed = and i1 %has_room, %claimed
  br i1 %allowed, label %note, label %done, !prof !0
note:
  %number = add i64 %len, 1
  %entry = call ptr @farside.index.entry(ptr %head, i64 %number)
  call void @farside.set(ptr %entry, i64 0, i64 %start)
  call void @farside.set(ptr %entry, i64 8, i64 0)
  call void @farside.set(ptr %head, i64 24, i64 %number)
  %short = trunc i64 %number to i16
  store i16 %short, ptr %slot, align 2
  br label %done
done:
  ret i1 %allowed
}

; The real loop's loads and stores: a guard and an addition, and a probe for each new line. A record's other fields are
; in the line that was found last.
define linkonce_odr hidden ptr @farside.indexed(ptr %w, ptr %address, i64 %width, i64 %line, i1 %stores) alwaysinline nounwind {
  %hit = call i1 @farside.in_view(ptr %w, ptr %address)
  br i1 %hit, label %own, label %recall
own:
  %own.base = call i64 @farside.get(ptr %w, i64 16)
  br label %fast
recall:
  %head = call ptr @farside.index.head(ptr %w)
  %last = call i64 @farside.get(ptr %head, i64 0)
  %is_last = call i1 @farside.index.holds(i64 %last, ptr %address, i64 %width, i64 %line)
  br i1 %is_last, label %same, label %measure
same:
  %last.base = call i64 @farside.get(ptr %head, i64 8)
  br label %fast
measure:
  %a = ptrtoint ptr %address to i64
  %high_bits = sub i64 0, %line
  %start = and i64 %a, %high_bits
  %fits = call i1 @farside.index.holds(i64 %start, ptr %address, i64 %width, i64 %line)
  br i1 %fits, label %look, label %slow, !prof !0
look:
  %probed = call { ptr, i1 } @farside.index.probe(ptr %w, i64 %start, i64 %line)
  %entry = extractvalue { ptr, i1 } %probed, 0
  %is_listed = extractvalue { ptr, i1 } %probed, 1
  br i1 %is_listed, label %listed, label %slow, !prof !0
listed:
  %place = call i64 @farside.get(ptr %entry, i64 8)
  %is_there = icmp ne i64 %place, 0
  br i1 %is_there, label %open, label %slow, !prof !0
open:
  %new.base = call i64 @farside.index.open(ptr %w, ptr %w, ptr %entry, i64 %width, i64 %line)
  br label %fast
fast:
  %base = phi i64 [ %own.base, %own ], [ %last.base, %same ], [ %new.base, %open ]
  %pointer = call ptr @farside.rebase(ptr %address, i64 %base)
  %buffered = icmp ne i64 %base, 0
  %marked = and i1 %stores, %buffered
  br i1 %marked, label %mark, label %done
mark:
  %distance = call i64 @farside.get(ptr %w, i64 32)
  %flags = call ptr @farside.rebase(ptr %pointer, i64 %distance)
  call void @llvm.memset.p0.i64(ptr %flags, i8 -1, i64 %width, i1 false)
  br label %done
done:
  ret ptr %pointer
slow:
  %found = call ptr @farside_miss(ptr %w, ptr %address)
  ret ptr %found
}

; A range that a call reads: in place, or else in %copy. Its view is never on a buffered line.
define linkonce_odr hidden ptr @farside.range(ptr %w, ptr %address, i64 %bytes, ptr %copy) alwaysinline nounwind {
  %end = getelementptr i8, ptr %address, i64 %bytes
  %first = call i1 @farside.in_view(ptr %w, ptr %address)
  %last = call i1 @farside.in_view(ptr %w, ptr %end)
  %hit = and i1 %first, %last
  br i1 %hit, label %direct, label %slow
direct:
  ret ptr %address
slow:
  %found = call ptr @farside_copy_out(ptr %w, ptr %address, i64 %bytes, ptr %copy)
  ret ptr %found
}

; A load whose value the slice needs. Null: suspend the iteration.
define linkonce_odr hidden ptr @farside.peek_indexed(ptr %w, ptr %address, i32 %order, i64 %width, i64 %line) alwaysinline nounwind {
  %view = getelementptr i8, ptr %w, i64 64
  %hit = call i1 @farside.in_view(ptr %view, ptr %address)
  br i1 %hit, label %own, label %measure
own:
  %own.base = call i64 @farside.get(ptr %view, i64 16)
  br label %fast
measure:
  %a = ptrtoint ptr %address to i64
  %high_bits = sub i64 0, %line
  %start = and i64 %a, %high_bits
  %fits = call i1 @farside.index.holds(i64 %start, ptr %address, i64 %width, i64 %line)
  br i1 %fits, label %look, label %slow, !prof !0
look:
  %probed = call { ptr, i1 } @farside.index.probe(ptr %w, i64 %start, i64 %line)
  %at = extractvalue { ptr, i1 } %probed, 0
  %is_listed = extractvalue { ptr, i1 } %probed, 1
  br i1 %is_listed, label %listed, label %wanted
listed:
  %place = call i64 @farside.get(ptr %at, i64 8)
  %is_there = icmp ne i64 %place, 0
  br i1 %is_there, label %open, label %later
open:
  %new.base = call i64 @farside.index.open(ptr %w, ptr %view, ptr %at, i64 %width, i64 %line)
  br label %fast
fast:
  %base = phi i64 [ %own.base, %own ], [ %new.base, %open ]
  %moved = call ptr @farside.rebase(ptr %address, i64 %base)
  %pointer = call ptr @farside.nonnull(ptr %moved)
  ret ptr %pointer
wanted:
  %head = call ptr @farside.index.head(ptr %w)
  %noted = call i1 @farside.index.note(ptr %head, ptr %at, i64 %start)
  br i1 %noted, label %later, label %slow, !prof !0
later:
  ret ptr null
slow:
  %found = call ptr @farside_peek(ptr %w, ptr %address, i32 %order)
  ret ptr %found
}

; An access whose value the slice does not need. If it is at hand, the processor prefetches it.
define linkonce_odr hidden void @farside.want_indexed(ptr %w, ptr %address, i32 %order, i64 %width, i64 %line) alwaysinline nounwind {
  %pointer = call ptr @farside.peek_indexed(ptr %w, ptr %address, i32 %order, i64 %width, i64 %line)
  %resident = icmp eq ptr %pointer, %address
  br i1 %resident, label %prefetch, label %done
prefetch:
  call void @llvm.prefetch.p0(ptr %address, i32 0, i32 2, i32 1)
  br label %done
done:
  ret void
}

; The lines of a list that an inner loop is about to scan, or the first 32 KiB of a long one. True if none is missing.
define linkonce_odr hidden i1 @farside.want_list(ptr %w, ptr %from, i32 %order, i64 %length, i64 %line) alwaysinline nounwind {
entry:
  %a = ptrtoint ptr %from to i64
  %any = icmp sgt i64 %length, 0
  br i1 %any, label %first, label %done
first:
  %most = call i64 @llvm.umin.i64(i64 %length, i64 32768)
  %end = add i64 %a, %most
  %mask = sub i64 0, %line
  %start = and i64 %a, %mask
  br label %each
each:
  %at = phi i64 [ %start, %first ], [ %next, %on ]
  %so_far = phi i1 [ true, %first ], [ %all, %on ]
  %address = inttoptr i64 %at to ptr
  %pointer = call ptr @farside.peek_indexed(ptr %w, ptr %address, i32 %order, i64 1, i64 %line)
  %resident = icmp eq ptr %pointer, %address
  br i1 %resident, label %prefetch, label %on
prefetch:
  call void @llvm.prefetch.p0(ptr %address, i32 0, i32 2, i32 1)
  br label %on
on:
  %here = icmp ne ptr %pointer, null
  %all = and i1 %so_far, %here
  %next = add i64 %at, %line
  %left = sub i64 %end, %next
  %more = icmp sgt i64 %left, 0
  br i1 %more, label %each, label %done
done:
  %whole = phi i1 [ true, %entry ], [ %all, %on ]
  ret i1 %whole
}
