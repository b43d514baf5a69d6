; Readers get copies of their operands, long copies go to the runtime, and what is volatile stays in place.
; holds: farside.check_out_string
; holds: farside.copy
; holds: load volatile i8, ptr %a

declare i32 @memcmp(ptr, ptr, i64)
declare i64 @strlen(ptr)

define i32 @f(ptr %a, ptr %b, i64 %n) {
entry:
  %byte = load volatile i8, ptr %a ; plan: shared
  call void @llvm.memcpy.p0.p0.i64(ptr %a, ptr %b, i64 %n, i1 false) ; plan: shared from shared
  call void @llvm.memset.p0.i64(ptr %b, i8 1, i64 24, i1 false)
  %length = tail call i64 @strlen(ptr %a)
  %order = tail call i32 @memcmp(ptr %a, ptr %b, i64 %length)
  ret i32 %order
}

; ---- Output ----
; left alone: [0] NoLoop
define i32 @f(ptr %a, ptr %b, i64 %n) #0 {
before:
  %sector = alloca [256 x i8], align 16
  %byte = load volatile i8, ptr %a, align 1
  call void @farside.expect(ptr %b, i64 %n, i32 0)
  call void @farside.expect(ptr %a, i64 %n, i32 1)
  %0 = call i1 @farside.is_away(ptr %b)
  %1 = call i1 @farside.is_away(ptr %a)
  %2 = or i1 %0, %1
  br i1 %2, label %handed, label %direct
direct:
  call void @llvm.memcpy.p0.p0.i64(ptr %a, ptr %b, i64 %n, i1 false)
  br label %entry
handed:
  call void @farside.copy(ptr %a, ptr %b, i64 %n)
  br label %entry
entry:
  %3 = call ptr @farside.check_out(ptr %b, i64 0, i64 0, ptr %sector)
  call void @llvm.memset.p0.i64(ptr %3, i8 1, i64 24, i1 false)
  call void @farside.check_in(ptr %b, i64 0, i64 24, ptr %sector, ptr %3)
  %4 = call ptr @farside.check_out_string(ptr %a, ptr %sector)
  %length = call i64 @strlen(ptr %4)
  %5 = call ptr @farside.comparer(ptr %a, ptr %b, ptr @memcmp)
  %order = tail call i32 %5(ptr %a, ptr %b, i64 %length)
  ret i32 %order
}
