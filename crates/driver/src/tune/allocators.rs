//! Which calls of `malloc`, `new` and their like may run the program's own code.
//!
//! A rewritten loop keeps its buffers over a call of Farside's allocator. It must not over any other, which may read the heap,
//! call a handler or wait for a lock.

use std::collections::HashSet;
use std::path::Path;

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

/// Says whether a call of a name may run code that is among the `defined`. The library's operators call each other, and `malloc`.
/// A shared library cannot know what its host will define.
pub fn reaches(defined: &HashSet<String>, is_library: bool) -> impl Fn(&str) -> bool + Sync {
    let has_own_operators = is_library || defined.iter().any(|name| OF_C.contains(&name.as_str()) || is_operator(name));
    move |name| defined.contains(name) || has_own_operators && is_operator(name) || is_library && OF_C.contains(&name)
}
