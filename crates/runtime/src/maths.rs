//! The few functions of `libm` that Farside's code calls, so that this library need not load it.
//!
//! It would then come before a maths library that one of the program's libraries links, and the program would compute with the wrong one.

macro_rules! define_privately {
    ($($name:ident)*) => {$(
        extern "C" fn $name(argument: f64) -> f64 {
            libm::$name(argument)
        }

        std::arch::global_asm!(
            concat!(".globl ", stringify!($name)),
            concat!(".hidden ", stringify!($name)),
            concat!(stringify!($name), ": jmp {}"),
            sym $name,
        );
    )*};
}

define_privately!(exp exp2 expm1 log);
