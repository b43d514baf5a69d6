target triple = "x86_64-pc-linux-gnu"

declare extern_weak i32 @farside_sync_for_library() nonlazybind

define hidden i32 @farside_sync() nounwind uwtable {
  %has_runtime = icmp ne ptr @farside_sync_for_library, null
  br i1 %has_runtime, label %far, label %local
far:
  %result = tail call i32 @farside_sync_for_library()
  ret i32 %result
local:
  ret i32 0
}

!llvm.module.flags = !{!0, !1, !2}
!0 = !{i32 8, !"PIC Level", i32 2}
; Otherwise the library would lose its claim to protected control flow.
!1 = !{i32 8, !"cf-protection-branch", i32 1}
!2 = !{i32 8, !"cf-protection-return", i32 1}
