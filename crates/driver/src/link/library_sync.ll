target triple = "x86_64-pc-linux-gnu"

declare extern_weak void @__tsan_init() nonlazybind
declare ptr @__errno_location() nounwind
declare extern_weak i32 @farside_sync_for_library() nonlazybind

define weak hidden i32 @farside_sync() nounwind uwtable {
  %has_runtime = icmp ne ptr @farside_sync_for_library, null
  br i1 %has_runtime, label %far, label %local
far:
  %result = tail call i32 @farside_sync_for_library()
  ret i32 %result
local:
  ; The runtime may only be out of sight, as after `dlmopen`. An `msync` tells whether there is far memory.
  %error = call i64 asm sideeffect "syscall", "={rax},{rax},{rdi},{rsi},{rdx},~{rcx},~{r11},~{memory}"(i64 26, i64 FAR_BASE, i64 1, i64 1)
  %is_mapped = icmp eq i64 %error, 0
  ; ThreadSanitizer reserves those addresses too.
  %is_unsanitized = icmp eq ptr @__tsan_init, null
  %is_job = and i1 %is_mapped, %is_unsanitized
  br i1 %is_job, label %unseen, label %ask
ask:
  ; A job answers this advice, "FARS", for all of its descendants, and no kernel knows it.
  %answer = call i64 asm sideeffect "syscall", "={rax},{rax},{rdi},{rsi},{rdx},~{rcx},~{r11},~{memory}"(i64 28, i64 20, i64 0, i64 1178686035)
  switch i64 %answer, label %done [ i64 1, label %save
                                    i64 -4, label %ask ] ; EINTR
save:
  ; The job copies this process's heap from outside.
  %saved = call i64 asm sideeffect "syscall", "={rax},{rax},{rdi},{rsi},{rdx},~{rcx},~{r11},~{memory}"(i64 28, i64 21, i64 0, i64 1178686035)
  %negated = trunc i64 %saved to i32
  %failure = sub i32 0, %negated
  switch i64 %saved, label %unseen [ i64 1, label %done
                                     i64 -4, label %save ]
unseen:
  %why = phi i32 [ 38, %local ], [ %failure, %save ] ; ENOSYS
  %errno = call ptr @__errno_location()
  store i32 %why, ptr %errno
  ret i32 -1
done:
  ret i32 0
}

!llvm.module.flags = !{!0, !1, !2}
!0 = !{i32 8, !"PIC Level", i32 2}
; Otherwise the library would lose its claim to protected control flow.
!1 = !{i32 8, !"cf-protection-branch", i32 1}
!2 = !{i32 8, !"cf-protection-return", i32 1}
