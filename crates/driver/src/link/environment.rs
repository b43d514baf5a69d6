//! Whether a program may set the rounding mode, or look at the flags of arithmetic, while its own code runs.
//!
//! LLVM takes the arithmetic that it can see to depend on neither, and so merges, moves and drops it. A call to another file prevents
//! that in the stock build. So such calls stay, unless all the code that can run is seen to leave that environment alone.
//! A library can be replaced later, so the program then [checks the mode](Trust) as it runs.

use std::collections::HashSet;
use std::path::Path;

use farside_pass::{Floats, Module};
use object::read::elf::ElfFile64;
use object::{LittleEndian, Object, ObjectSection, ObjectSymbol, SectionKind};

/// The C library's functions that use the environment, or that bring in code which nobody has seen.
#[rustfmt::skip]
pub const CALLS: &[&str] = &[
    "dlmopen", "dlopen", "feenableexcept", "fegetenv", "fegetexceptflag", "feholdexcept", "fesetenv", "fesetmode", "fesetround",
    "fetestexcept", "feupdateenv",
];

/// The toolchain's own libraries, up to the first dot. They change the environment only when they are asked to by one of those calls.
#[rustfmt::skip]
const TOOLCHAIN: &[&str] = &[
    "ld-linux-x86-64", "libc", "libc++", "libc++abi", "libclang_rt", "libfarside_runtime", "libgcc", "libgcc_eh", "libgcc_s", "libgomp",
    "libm", "libmvec", "libomp", "libstdc++",
];

/// What a second link has taken for granted.
#[derive(Default)]
pub struct Trust {
    /// The arithmetic that it may inline between files.
    pub floats: Floats,
    /// The libraries' functions after which the mode is to be checked; none, if there is no such arithmetic.
    pub functions: HashSet<String>,
}

impl Trust {
    /// Adds the checks to a module that has been optimised.
    pub fn add_checks(&self, module: &Module) {
        self.floats.check_after_calls(module, |name| self.functions.contains(name));
    }

    /// A module that checks the mode once the libraries' constructors have run, if that is needed.
    pub fn first_check(&self) -> Option<String> {
        let text = r#"
            target triple = "x86_64-unknown-linux-gnu"
            @slot = private global ptr @farside.check_rounding, section ".init_array.0", align 8
            declare void @farside_check_rounding(i32, i32) nonlazybind
            define internal void @farside.check_rounding() nounwind {
              CHECK
              ret void
            }"#;
        (self.floats != Floats::NONE).then(|| text.replace("CHECK", &self.floats.check_as_text()))
    }
}

/// The arithmetic that a file's machine code might affect by calls.
fn reached_by_calls(contents: &[u8]) -> Floats {
    let Ok(file) = ElfFile64::<LittleEndian>::parse(contents) else { return Floats::NONE };
    let mut wanted = file.symbols().chain(file.dynamic_symbols()).filter(ObjectSymbol::is_undefined);
    if wanted.any(|symbol| symbol.name().is_ok_and(|name| CALLS.contains(&name))) { Floats::ALL } else { Floats::NONE }
}

/// The functions of a shared library, unless it is the toolchain's. Any of them might come to change the environment.
pub fn functions_of(name: &Path, contents: &[u8]) -> Vec<String> {
    let file = ElfFile64::<LittleEndian>::parse(contents).ok().filter(|_| !is_toolchains(name));
    let defined = file.iter().flat_map(|file| file.dynamic_symbols()).filter(|symbol| !symbol.is_undefined());
    defined.filter_map(|symbol| Some(symbol.name().ok()?.to_owned())).collect()
}

fn is_toolchains(path: &Path) -> bool {
    TOOLCHAIN.contains(&path.file_name().unwrap_or_default().to_string_lossy().split('.').next().unwrap_or_default())
}

/// The arithmetic that a file without bitcode might affect, by calls or by instructions. Any bytes that look like such an instruction count.
pub fn reached_by_code(name: &Path, contents: &[u8]) -> Floats {
    let file = ElfFile64::<LittleEndian>::parse(contents).ok();
    let Some(file) = file.filter(|_| !is_toolchains(name)) else { return Floats::NONE };
    let code = file.sections().filter(|section| section.kind() == SectionKind::Text).flat_map(|section| section.data());
    code.map(reached_by_bytes).fold(reached_by_calls(contents), Floats::or)
}

fn reached_by_bytes(code: &[u8]) -> Floats {
    // The byte after such an opcode says which instruction it is, and whether its operand is in memory.
    let is_one_of = |at: usize, kinds: &[u8]| {
        code.get(at + 1).is_some_and(|byte| byte >> 6 != 3 && kinds.contains(&(byte >> 3 & 7)))
    };
    let has_prefix = |at: usize| matches!(code[..at], [.., 0x0f] | [.., 0xc5, 0xf8] | [.., 0xc4, _, 0x78 | 0xf8]);
    // `fxrstor`, `ldmxcsr`, `stmxcsr` and `xrstor`; then `fldenv`, `fldcw` and `fstenv`.
    if memchr::memchr_iter(0xae, code).any(|at| has_prefix(at) && is_one_of(at, &[1, 2, 3, 5])) {
        Floats::ALL
    } else if memchr::memchr_iter(0xd9, code).any(|at| is_one_of(at, &[4, 5, 6])) {
        Floats::LONG
    } else {
        Floats::NONE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_encoding_is_seen_and_a_fence_is_not() {
        for (code, floats) in [
            (&b"\x0f\xae\x54\x24\xfc"[..], Floats::ALL),
            (b"\xc5\xf8\xae\x17", Floats::ALL),
            (b"\xc4\xc1\x78\xae\x10", Floats::ALL),
            (b"\xd9\x6c\x24\xfe", Floats::LONG),
            (b"\x0f\xae\xe8\xd9\xe8\x0f\xae", Floats::NONE),
        ] {
            assert_eq!(reached_by_bytes(code), floats, "{code:x?}");
        }
    }
}
