//! What Farside's code needs of `libm` and `libgcc_s`, so that this library loads nothing but the C library.
//!
//! Whatever it loaded would come before the libraries that the program's own bring along, such as other maths or a newer `libgcc_s`.

macro_rules! define_privately {
    ($($name:ident)* => $target:path) => {$(
        std::arch::global_asm!(
            concat!(".globl ", stringify!($name)),
            concat!(".hidden ", stringify!($name)),
            concat!(stringify!($name), ": jmp {}"),
            sym $target,
        );
    )*};
}

macro_rules! maths {
    ($($name:ident)*) => {$(
        extern "C" fn $name(argument: f64) -> f64 {
            libm::$name(argument)
        }

        define_privately!($name => $name);
    )*};
}

maths!(exp exp2 expm1 log);

/// A panic aborts, so only the standard library's frames name a cleanup. Told that they have none, it lets the program's exceptions
/// pass them as they pass ours. A panic shows no backtrace either.
#[cfg(panic = "abort")]
extern "C" fn know_nothing() -> usize {
    0
}

#[cfg(panic = "abort")]
define_privately! {
    _Unwind_Backtrace _Unwind_GetDataRelBase _Unwind_GetIP _Unwind_GetIPInfo _Unwind_GetLanguageSpecificData _Unwind_GetRegionStart
    _Unwind_GetTextRelBase _Unwind_Resume _Unwind_SetGR _Unwind_SetIP => know_nothing
}
