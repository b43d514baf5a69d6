; The chunks of a dynamic schedule grow by a whole factor. Those of an ordered loop, number 67, do not.
; holds: @__kmpc_bound_num_threads
; holds: i32 67, i64 0, i64 %n, i64 1, i64 64)
; lacks: i32 35, i64 0, i64 %n, i64 1, i64 64)

declare void @__kmpc_dispatch_init_8u(ptr, i32, i32, i64, i64, i64, i64) nounwind
declare i32 @__kmpc_dispatch_next_8u(ptr, i32, ptr, ptr, ptr, ptr) nounwind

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
