; Indexed gathers: aligned lines, found by their addresses. It continues `fast_paths.ll`, and uses its pieces and names.

declare ptr @farside_copy_out(ptr, ptr, i64, ptr) nounwind
declare i64 @llvm.cttz.i64(i64, i1)

; Where the bytes of the line at %start are, or zero.
define linkonce_odr hidden i64 @farside.index.find(ptr %w, i64 %start, i64 %line) alwaysinline nounwind {
entry:
  %head.bits = call i64 @farside.get(ptr %w, i64 40)
  %count = call i64 @farside.get(ptr %w, i64 56)
  %head = inttoptr i64 %head.bits to ptr
  %entries = getelementptr i8, ptr %head, i64 32
  %twos = call i64 @llvm.cttz.i64(i64 %line, i1 true)
  %number = lshr i64 %start, %twos
  %hash = mul i64 %number, u0x9e3779b97f4a7c15
  %high = lshr i64 %hash, 32
  %scaled = mul i64 %high, %count
  %index = lshr i64 %scaled, 32
  %first = getelementptr [2 x i64], ptr %entries, i64 %index
  br label %probe
probe:
  %at = phi ptr [ %first, %entry ], [ %next, %other ]
  %its = call i64 @farside.get(ptr %at, i64 0)
  %matches = icmp eq i64 %its, %start
  br i1 %matches, label %done, label %other, !prof !1
other:
  %next = getelementptr i8, ptr %at, i64 16
  %vacant = icmp eq i64 %its, 0
  br i1 %vacant, label %done, label %probe
done:
  %place = call i64 @farside.get(ptr %at, i64 8)
  ret i64 %place
}

; Points %view at the line of an access. False if the index lacks it, or if the access straddles two.
define linkonce_odr hidden i1 @farside.index.open(ptr %w, ptr %view, ptr %address, i64 %width, i64 %line) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %mask = sub i64 %line, 1
  %within = and i64 %a, %mask
  %start = sub i64 %a, %within
  %end = add i64 %within, %width
  %fits = icmp ule i64 %end, %line
  br i1 %fits, label %look, label %absent, !prof !0
look:
  %place = call i64 @farside.index.find(ptr %w, i64 %start, i64 %line)
  %found = icmp ne i64 %place, 0
  br i1 %found, label %open, label %absent
open:
  %base = sub i64 %place, %start
  %slack = sub i64 %line, %width
  %span = add i64 %slack, 1
  call void @farside.set(ptr %view, i64 0, i64 %start)
  call void @farside.set(ptr %view, i64 8, i64 %span)
  call void @farside.set(ptr %view, i64 16, i64 %base)
  ret i1 true
absent:
  ret i1 false
}

; Notes that the scout wants the line of an access that the index lacks, if the runtime need not be asked.
define linkonce_odr hidden i1 @farside.index.note(ptr %w, ptr %address, i64 %width, i64 %line) alwaysinline nounwind {
  %a = ptrtoint ptr %address to i64
  %mask = sub i64 %line, 1
  %within = and i64 %a, %mask
  %start = sub i64 %a, %within
  %end = add i64 %within, %width
  %fits = icmp ule i64 %end, %line
  %head.bits = call i64 @farside.get(ptr %w, i64 40)
  %head = inttoptr i64 %head.bits to ptr
  %next = call i64 @farside.get(ptr %head, i64 0)
  %last = call i64 @farside.get(ptr %head, i64 8)
  %low = call i64 @farside.get(ptr %head, i64 16)
  %span = call i64 @farside.get(ptr %head, i64 24)
  %room = icmp ult i64 %next, %last
  %distance = sub i64 %start, %low
  %claimed = icmp ult i64 %distance, %span
  %allowed = and i1 %room, %claimed
  %plain = and i1 %allowed, %fits
  br i1 %plain, label %note, label %done, !prof !0
note:
  %note.place = inttoptr i64 %next to ptr
  store i64 %start, ptr %note.place, align 8
  %after = add i64 %next, 16
  call void @farside.set(ptr %head, i64 0, i64 %after)
  br label %done
done:
  ret i1 %plain
}

; The real loop's loads and stores: a guard and an addition, and a probe for each new line.
define linkonce_odr hidden ptr @farside.indexed(ptr %w, ptr %address, i64 %width, i64 %line, i1 %stores) alwaysinline nounwind {
  %hit = call i1 @farside.in_view(ptr %w, ptr %address)
  br i1 %hit, label %fast, label %look, !prof !1
look:
  %opened = call i1 @farside.index.open(ptr %w, ptr %w, ptr %address, i64 %width, i64 %line)
  br i1 %opened, label %fast, label %slow, !prof !0
fast:
  %base = call i64 @farside.get(ptr %w, i64 16)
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

; A load whose value the scout needs. Null: suspend the iteration.
define linkonce_odr hidden ptr @farside.peek_indexed(ptr %w, ptr %address, i32 %order, i64 %width, i64 %line) alwaysinline nounwind {
  %view = getelementptr i8, ptr %w, i64 64
  %hit = call i1 @farside.in_view(ptr %view, ptr %address)
  br i1 %hit, label %fast, label %look
look:
  %opened = call i1 @farside.index.open(ptr %w, ptr %view, ptr %address, i64 %width, i64 %line)
  br i1 %opened, label %fast, label %wanted
fast:
  %base = call i64 @farside.get(ptr %view, i64 16)
  %moved = call ptr @farside.rebase(ptr %address, i64 %base)
  %pointer = call ptr @farside.nonnull(ptr %moved)
  ret ptr %pointer
wanted:
  %noted = call i1 @farside.index.note(ptr %w, ptr %address, i64 %width, i64 %line)
  br i1 %noted, label %later, label %slow, !prof !0
later:
  ret ptr null
slow:
  %found = call ptr @farside_peek(ptr %w, ptr %address, i32 %order)
  ret ptr %found
}

; An access whose value the scout does not need. If it is at hand, the processor prefetches it.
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
