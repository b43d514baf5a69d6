//! Which calls of `malloc`, `new` and their like may run the program's own code.
//!
//! A rewritten loop keeps its buffers over a call of Farside's allocator. It must not over any other, which may read the heap,
//! call a handler or wait for a lock.

use std::collections::HashSet;
use std::path::Path;

use farside_pass::analysis::known::is_rusts_allocator;
use object::read::elf::ElfFile64;
use object::{LittleEndian, Object, ObjectKind, ObjectSymbol};

const OF_C: &[&str] = &["aligned_alloc", "calloc", "free", "malloc", "posix_memalign", "realloc"];
/// How the names of `new`, `new[]`, `delete` and `delete[]` start, where they belong to no class.
const OF_CXX: &[&str] = &["_Znwm", "_Znam", "_ZdlPv", "_ZdaPv"];
/// How the names of the files start whose allocators are, or end in, Farside's.
const USUAL_FILES: &[&str] = &["ld-linux", "libc.so", "libc++", "libfarside_runtime", "libstdc++"];

fn is_operator(name: &str) -> bool {
    OF_CXX.iter().any(|start| name.starts_with(start))
        && !matches!(name, "_ZnwmPv" | "_ZnamPv" | "_ZdlPvS_" | "_ZdaPvS_")
}

/// The allocator's functions that an object, a library or an executable defines, unless `file_name` says that they are the usual.
pub fn defined_in(file_name: &Path, contents: &[u8]) -> Vec<String> {
    let file_name = file_name.file_name().unwrap_or_default().to_string_lossy();
    let file = ElfFile64::<LittleEndian>::parse(contents).ok();
    let Some(file) = file.filter(|_| !USUAL_FILES.iter().any(|usual| file_name.starts_with(usual))) else {
        return Vec::new();
    };
    let symbols = if file.kind() == ObjectKind::Relocatable { file.symbols() } else { file.dynamic_symbols() };
    let names = symbols.filter(|symbol| symbol.is_global() && !symbol.is_undefined()).filter_map(|it| it.name().ok());
    names.filter(|name| OF_C.contains(name) || is_operator(name)).map(str::to_owned).collect()
}

/// Says whether a call of a name may run code that is among the `defined`. The library's operators call each other, and `malloc`, as
/// Rust's allocator does. A shared library cannot know what its host will define.
pub fn reaches(defined: &HashSet<String>, is_library: bool) -> impl Fn(&str) -> bool + Sync {
    let has_own_malloc = is_library || OF_C.iter().any(|&name| defined.contains(name));
    let has_own_operators = has_own_malloc || defined.iter().any(|name| is_operator(name));
    move |name| {
        defined.contains(name)
            || has_own_operators && is_operator(name)
            || has_own_malloc && is_rusts_allocator(name)
            || is_library && OF_C.contains(&name)
    }
}

/// Whether a module names an operator that, by what [`reaches`] says, is the usual one.
pub fn trusts_an_operator(bitcode: &[u8], reaches: &dyn Fn(&str) -> bool) -> bool {
    OF_CXX.iter().any(|name| !reaches(name) && memchr::memmem::find(bitcode, name.as_bytes()).is_some())
}

/// A module with the ELF note by which a program tells the runtime of that trust.
pub fn note_of_trust() -> String {
    let (name, bytes) = (farside_abi::TRUSTS_NEW_NOTE, farside_abi::TRUSTS_NEW_NOTE.len() + 1);
    format!(
        r#"target triple = "x86_64-unknown-linux-gnu"
           @note = private constant {{ i32, i32, i32, [{bytes} x i8] }} {{ i32 {bytes}, i32 0, i32 0, [{bytes} x i8] c"{name}\00" }},
             section ".note.farside", align 4"#
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rusts_allocator_is_trusted_only_where_malloc_is() {
        let (none, own) = (HashSet::new(), HashSet::from(["malloc".to_owned()]));
        for name in ["_RNvCs1a_7___rustc11___rdl_alloc", "_RNvCs1a_7___rustc14___rust_dealloc"] {
            assert!(reaches(&none, true)(name) && reaches(&own, false)(name) && !reaches(&none, false)(name));
        }
        assert!(!reaches(&none, true)("_RNvCs1a_7___rustc35___rust_no_alloc_shim_is_unstable_v2"));
    }
}
