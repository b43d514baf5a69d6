; Outside a loop, only a long copy is announced.
; holds: NoLoop
; holds: farside.expect

define void @f(ptr %a, ptr %b, i64 %n) {
entry:
  store i64 0, ptr %b ; plan: scatter
  call void @llvm.memset.p0.i64(ptr %a, i8 0, i64 %n, i1 false) ; plan: tile
  ret void
}

; ---- Output ----
; left alone: [0] NoLoop
define void @f(ptr %a, ptr %b, i64 %n) #0 {
entry:
  store i64 0, ptr %b, align 8
  call void @farside.expect(ptr %a, i64 %n, i32 1)
  call void @llvm.memset.p0.i64(ptr %a, i8 0, i64 %n, i1 false)
  ret void
}
