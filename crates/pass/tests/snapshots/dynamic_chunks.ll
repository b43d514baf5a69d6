; The chunks of a dynamic schedule grow by a whole factor. Those of an ordered loop, number 67, do not.
; holds: @__kmpc_bound_num_threads
; holds: i32 67, i64 0, i64 %n, i64 1, i64 64)
; lacks: i32 35, i64 0, i64 %n, i64 1, i64 64)

declare void @__kmpc_dispatch_init_8u(ptr, i32, i32, i64, i64, i64, i64) nounwind
declare i32 @__kmpc_dispatch_next_8u(ptr, i32, ptr, ptr, ptr, ptr) nounwind
declare void @__kmpc_fork_call(ptr, i32, ptr, ...) nounwind

define void @regions(ptr %place) {
  call void (ptr, i32, ptr, ...) @__kmpc_fork_call(ptr %place, i32 0, ptr @f35)
  call void (ptr, i32, ptr, ...) @__kmpc_fork_call(ptr %place, i32 0, ptr @f67)
  ret void
}

define void @f35(ptr %place, ptr %a, i64 %n) {
entry:
  %bounds = alloca i64
  call void @__kmpc_dispatch_init_8u(ptr %place, i32 0, i32 35, i64 0, i64 %n, i64 1, i64 64)
  br label %chunk
chunk: ; plan: nest
  %i = load i64, ptr %bounds
  %at = getelementptr i64, ptr %a, i64 %i
  store i64 %i, ptr %at ; plan: tile
  %got = call i32 @__kmpc_dispatch_next_8u(ptr %place, i32 0, ptr %bounds, ptr %bounds, ptr %bounds, ptr %bounds)
  %more = icmp ne i32 %got, 0
  br i1 %more, label %chunk, label %exit
exit:
  ret void
}

define void @f67(ptr %place, ptr %a, i64 %n) {
entry:
  %bounds = alloca i64
  call void @__kmpc_dispatch_init_8u(ptr %place, i32 0, i32 67, i64 0, i64 %n, i64 1, i64 64)
  br label %chunk
chunk: ; plan: nest
  %i = load i64, ptr %bounds
  %at = getelementptr i64, ptr %a, i64 %i
  store i64 %i, ptr %at ; plan: tile
  %got = call i32 @__kmpc_dispatch_next_8u(ptr %place, i32 0, ptr %bounds, ptr %bounds, ptr %bounds, ptr %bounds)
  %more = icmp ne i32 %got, 0
  br i1 %more, label %chunk, label %exit
exit:
  ret void
}

; ---- Output ----
; left alone: [5] ShortLoop
; left alone: [5] ShortLoop
define void @regions(ptr %place) {
  call void (ptr, i32, ptr, ...) @__kmpc_fork_call(ptr %place, i32 0, ptr @f35)
  call void (ptr, i32, ptr, ...) @__kmpc_fork_call(ptr %place, i32 0, ptr @f67)
  ret void
}
define void @f35(ptr %place, ptr %a, i64 %n) {
entry:
  %bounds = alloca i64, align 8
  %0 = call i32 @__kmpc_bound_num_threads(ptr %place)
  %1 = zext i32 %0 to i64
  %2 = udiv i64 %n, 64
  %3 = udiv i64 %2, %1
  %4 = udiv i64 %3, 32
  %5 = call i64 @farside.least(i64 %4, i64 1048576)
  %6 = mul i64 64, %5
  %7 = icmp eq i64 %5, 0
  %8 = select i1 %7, i64 64, i64 %6
  call void @__kmpc_dispatch_init_8u(ptr %place, i32 0, i32 35, i64 0, i64 %n, i64 1, i64 %8)
  br label %chunk
chunk:
  %i = load i64, ptr %bounds, align 8
  %at = getelementptr i64, ptr %a, i64 %i
  store i64 %i, ptr %at, align 8
  %got = call i32 @__kmpc_dispatch_next_8u(ptr %place, i32 0, ptr %bounds, ptr %bounds, ptr %bounds, ptr %bounds)
  %more = icmp ne i32 %got, 0
  br i1 %more, label %chunk, label %exit
exit:
  ret void
}
define void @f67(ptr %place, ptr %a, i64 %n) {
entry:
  %bounds = alloca i64, align 8
  call void @__kmpc_dispatch_init_8u(ptr %place, i32 0, i32 67, i64 0, i64 %n, i64 1, i64 64)
  br label %chunk
chunk:
  %i = load i64, ptr %bounds, align 8
  %at = getelementptr i64, ptr %a, i64 %i
  store i64 %i, ptr %at, align 8
  %got = call i32 @__kmpc_dispatch_next_8u(ptr %place, i32 0, ptr %bounds, ptr %bounds, ptr %bounds, ptr %bounds)
  %more = icmp ne i32 %got, 0
  br i1 %more, label %chunk, label %exit
exit:
  ret void
}
