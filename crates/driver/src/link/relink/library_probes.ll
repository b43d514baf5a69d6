; An instrumented library lies in the real one's place, where any program may load it. So it reaches the profiler only through these,
; by the linker's `--wrap`. In a process without a runtime it counts into memory that nobody reads.
target triple = "x86_64-unknown-linux-gnu"

@unread = internal global [67108864 x i8] zeroinitializer, align 8
@counts = internal constant { ptr, ptr } { ptr @unread, ptr @unread }

declare extern_weak ptr @__real_farside_profile_enter(ptr) nonlazybind
declare extern_weak void @__real_farside_profile_access(ptr, i32, ptr) nonlazybind
declare extern_weak void @__real_farside_profile_bulk(ptr, i32, ptr, i64) nonlazybind

define internal ptr @nothing() nounwind {
  ret ptr @counts
}

define hidden ptr @__wrap_farside_profile_enter(ptr %function) nounwind {
  %is_absent = icmp eq ptr @__real_farside_profile_enter, null
  %callee = select i1 %is_absent, ptr @nothing, ptr @__real_farside_profile_enter
  %counts = musttail call ptr %callee(ptr %function)
  ret ptr %counts
}

define hidden void @__wrap_farside_profile_access(ptr %counts, i32 %probe, ptr %address) nounwind {
  %is_absent = icmp eq ptr @__real_farside_profile_access, null
  %callee = select i1 %is_absent, ptr @nothing, ptr @__real_farside_profile_access
  musttail call void %callee(ptr %counts, i32 %probe, ptr %address)
  ret void
}

define hidden void @__wrap_farside_profile_bulk(ptr %counts, i32 %probe, ptr %address, i64 %bytes) nounwind {
  %is_absent = icmp eq ptr @__real_farside_profile_bulk, null
  %callee = select i1 %is_absent, ptr @nothing, ptr @__real_farside_profile_bulk
  musttail call void %callee(ptr %counts, i32 %probe, ptr %address, i64 %bytes)
  ret void
}
