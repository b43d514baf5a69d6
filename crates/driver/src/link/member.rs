//! One object of a link: its machine code, its bitcode, and which of the two a second link may use.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use farside_pass::Module;
use farside_plan::Obstacle;
use object::read::elf::{ElfFile64, ElfSymbol64, SectionHeader};
use object::{LittleEndian, Object, ObjectSection, ObjectSymbol, elf};

use crate::{seal, section};

/// How every bitcode file starts: its magic number, then the block that names its producer.
const BITCODE_START: &[u8] = b"BC\xc0\xde\x35\x14\0\0";

/// Where a fat object keeps its bitcode.
const FAT_SECTION: &str = ".llvm.lto";
/// The same without its first letter, where no linker looks.
const HIDDEN_SECTION: &str = "llvm.lto";
/// Where unoptimised bitcode is. It is hidden likewise, since `ar` leaves such an object out of its index if it has an older LLVM's plugin.
const EMBEDDED_SECTION: &str = ".llvmbc";

/// The vector function ABI starts the names of a library's vector functions so.
const VECTOR_FUNCTION_PREFIX: &[u8] = b"_ZGV";

/// Bitcode does not say that its assembly is in this syntax, so `farside-cc` records the flag beside the object's seal.
pub const INTEL_FLAG: &str = "-masm=intel";

/// Recorded likewise. LTO merges all bitcode that was made with this flag.
pub const FULL_LTO_FLAG: &str = "-flto=full";

/// Recorded for [an object](super::coroutines) whose bitcode was saved before any pass had run.
pub const UNOPTIMISED_FLAG: &str = "-fno-lto";

/// Whether it is such an object.
fn is_unoptimised(contents: &[u8]) -> bool {
    was_built_with(contents, UNOPTIMISED_FLAG)
}

/// The flags that `farside-cc` has recorded in an object.
pub fn recorded_flags(contents: &[u8]) -> Vec<String> {
    let line = String::from_utf8_lossy(section::find(contents, seal::IN_OBJECT).unwrap_or_default());
    let ours = line.rsplit_once(seal::PREFIX).and_then(|(_, rest)| rest.split('\0').next());
    // Under `-frecord-command-line`, clang puts a backslash before each space.
    ours.unwrap_or_default().split([' ', '\\']).filter(|word| !word.is_empty()).skip(1).map(str::to_owned).collect()
}

fn was_built_with(contents: &[u8], flag: &str) -> bool {
    recorded_flags(contents).iter().any(|recorded| recorded == flag)
}

/// Whether `contents` is a bitcode file.
pub fn is_bitcode(contents: &[u8]) -> bool {
    contents.starts_with(&BITCODE_START[..4])
}

/// The object itself if it is bitcode, or else the bitcode that it has beside its machine code.
pub fn bitcode(contents: &[u8]) -> Option<&[u8]> {
    // A partial link by GNU ld strings its inputs' sections together, which is no longer a bitcode file.
    let is_one_module = |bitcode: &&[u8]| memchr::memmem::find_iter(bitcode, BITCODE_START).eq([0]);
    let unoptimised = || {
        [EMBEDDED_SECTION, &EMBEDDED_SECTION[1..]]
            .iter()
            .find_map(|name| section::find(contents, name))
            .filter(|_| is_unoptimised(contents))
    };
    let beside =
        || section::find(contents, FAT_SECTION).xor(section::find(contents, HIDDEN_SECTION)).or_else(unoptimised);
    if is_bitcode(contents) { Some(contents) } else { beside().filter(is_one_module) }
}

/// Makes a link with LTO take the machine code of a fat object, as it does of the stock compiler's if that had no `-flto`.
pub fn hide_bitcode(path: &Path) -> std::io::Result<()> {
    let contents = std::fs::read(path)?;
    let Ok(file) = ElfFile64::<LittleEndian>::parse(&*contents) else { return Ok(()) };
    let name = if is_unoptimised(&contents) { EMBEDDED_SECTION } else { FAT_SECTION };
    let Some(header) = file.section_by_name(name).map(|it| it.elf_section_header()) else { return Ok(()) };
    // Names share their letters, so it is the place at which this one starts that changes.
    let place = std::ptr::from_ref(&header.sh_name).addr() - contents.as_ptr().addr();
    File::options()
        .write(true)
        .open(path)?
        .write_all_at(&(header.sh_name(LittleEndian) + 1).to_le_bytes(), place as u64)
}

/// Whether a link with LTO would look for bitcode in an object.
pub fn offers_bitcode(contents: &[u8]) -> bool {
    section::find(contents, FAT_SECTION).is_some()
}

/// Whether an object offers bitcode that is of no use.
pub fn is_unreadable(contents: &[u8]) -> bool {
    offers_bitcode(contents) && bitcode(contents).is_none()
}

/// Whether rustc made the object of this name.
pub fn is_rusts(name: &str) -> bool {
    name.ends_with(".rcgu.o")
}

/// The bitcode that Rust's `core` and `alloc` carry. With it tuning can follow a loop through them, as when it formats a far
/// string.
pub fn rust_library_bitcode<'a>(name: &str, contents: &'a [u8]) -> Option<&'a [u8]> {
    ["core-", "alloc-"].iter().any(|stem| name.starts_with(stem)).then(|| rusts_embedded_bitcode(name, contents))?
}

/// The bitcode that rustc has put beside an object's machine code, for its own LTO.
pub fn rusts_embedded_bitcode<'a>(name: &str, contents: &'a [u8]) -> Option<&'a [u8]> {
    is_rusts(name).then(|| section::find(contents, EMBEDDED_SECTION))?.filter(|bitcode| is_bitcode(bitcode))
}

/// The symbols for which the machine code would take another file's definition.
pub fn wanted(contents: &[u8]) -> Vec<String> {
    let Ok(file) = object::File::parse(contents) else { return Vec::new() };
    let wanted = file.symbols().filter(|symbol| symbol.is_undefined() || symbol.is_weak());
    wanted.filter_map(|symbol| Some(symbol.name().ok()?.to_owned())).collect()
}

/// The names of the inline functions and variables of which the machine code has a copy. Every file that needs one has its own.
/// Their names need not look like C++: they may be `extern "C"`, or variables outside any namespace.
pub fn copies(contents: &[u8]) -> Vec<String> {
    let Ok(file) = ElfFile64::<LittleEndian>::parse(contents) else { return Vec::new() };
    let is_copy = |symbol: &ElfSymbol64<LittleEndian>| {
        let section = symbol.section_index().and_then(|index| file.elf_section_table().section(index).ok());
        symbol.is_weak()
            && section.is_some_and(|section| section.sh_flags(LittleEndian) & u64::from(elf::SHF_GROUP) != 0)
    };
    file.symbols().filter(is_copy).filter_map(|symbol| Some(symbol.name().ok()?.to_owned())).collect()
}

/// The symbols that the machine code defines for other files, each with whether the program has chosen its section.
pub fn definitions(contents: &[u8]) -> Vec<(String, bool)> {
    const USUAL: &[&str] = &["bss", "data", "lbss", "ldata", "lrodata", "ltext", "rodata", "tbss", "tdata", "text"];
    let Ok(file) = ElfFile64::<LittleEndian>::parse(contents) else { return Vec::new() };
    let describe = |symbol: ElfSymbol64<LittleEndian>| {
        let section = symbol.section_index().and_then(|index| file.section_by_index(index).ok());
        let kind =
            section.and_then(|section| Some(section.name().ok()?.split('.').nth(1).unwrap_or_default().to_owned()));
        Some((symbol.name().ok()?.to_owned(), kind.is_some_and(|kind| !USUAL.contains(&kind.as_str()))))
    };
    file.symbols().filter(|symbol| symbol.is_global() && !symbol.is_undefined()).filter_map(describe).collect()
}

/// Why the fat object `name` must keep its machine code, if it must.
pub fn obstacle(name: &str, contents: &[u8]) -> Option<Obstacle> {
    let object = name.to_owned();
    if seal::is_of_another_release(contents) {
        Some(Obstacle::OtherRelease { object })
    } else if calls_vector_library(contents) {
        Some(Obstacle::VectorLibrary { object })
    } else if seal::is_broken(contents, seal::IN_OBJECT) {
        Some(Obstacle::Edited { object })
    } else if has_fragile_assembly(contents) {
        Some(Obstacle::Assembly { object })
    } else {
        has_unrepeatable_arithmetic(contents).then_some(Obstacle::UnrepeatablePasses { object })
    }
}

/// Whether the machine code calls vector forms of `exp` and its like, as it does with `-fveclib`. They round otherwise than the
/// plain forms, and the bitcode does not say which calls were to use them.
fn calls_vector_library(contents: &[u8]) -> bool {
    let Ok(file) = ElfFile64::<LittleEndian>::parse(contents) else { return false };
    file.symbols().any(|symbol| symbol.is_undefined() && symbol.name_bytes().is_ok_and(is_vector_function))
}

/// Whether an object's bitcode has assembly that could come out otherwise in another compilation: it reads files, or it stands
/// outside any function and is in Intel's syntax.
fn has_fragile_assembly(contents: &[u8]) -> bool {
    let Some(module) = bitcode(contents).and_then(|bitcode| Module::parse(bitcode).ok()) else { return false };
    let is_intel = was_built_with(contents, INTEL_FLAG);
    module.assembly_reads_files() || (is_intel && !module.assembly_only_declares())
}

/// Whether the compiler may have computed some of an object's arithmetic itself, by passes that cannot be run again.
fn has_unrepeatable_arithmetic(contents: &[u8]) -> bool {
    let bitcode = bitcode(contents).filter(|_| was_built_with(contents, super::passes::UNREPEATABLE_FLAG));
    bitcode.and_then(|bitcode| Module::parse(bitcode).ok()).is_some_and(|module| farside_pass::has_open_calls(&module))
}

/// Whether a fat object has assembly outside its functions, or defines a macro. The assembly inside them may rely on that.
pub fn has_outer_assembly(contents: &[u8]) -> bool {
    bitcode_beside(contents)
        .is_some_and(|module| !module.assembly_only_declares() || module.assembly_words().contains(".macro"))
}

/// Whether a fat object has a function whose result depends on the thread, and whose calls LLVM would move if it saw the body.
pub fn hides_question_for_thread(contents: &[u8]) -> bool {
    bitcode_beside(contents).is_some_and(|module| module.has_movable_question_for_thread())
}

/// Whether a fat object has calls that would go through the loader if they were inlined elsewhere.
pub fn binds_own_exports(contents: &[u8]) -> bool {
    bitcode_beside(contents).is_some_and(|module| module.binds_own_exports())
}

fn bitcode_beside(contents: &[u8]) -> Option<Module> {
    Module::parse(bitcode(contents).filter(|_| !is_bitcode(contents))?).ok()
}

/// Machine code for bitcode whose assembly reads files, which may be others by the time that it is tuned.
pub fn with_files_read(contents: &[u8]) -> Option<Vec<u8>> {
    let module = Module::parse(is_bitcode(contents).then_some(contents)?).ok()?;
    module.assembly_reads_files().then_some(())?;
    module.optimise().ok()?;
    module.into_object().ok()
}

/// Whether a symbol names a vector form of a function.
pub fn is_vector_function(name: &[u8]) -> bool {
    // C++ starts the names of guard variables in the same way, and goes on with a capital or a digit.
    name.strip_prefix(VECTOR_FUNCTION_PREFIX).is_some_and(|rest| matches!(rest, [b'b'..=b'e', b'N' | b'M', ..]))
}

/// Whether the machine code defines an indirect function, as `ifunc` and `target_clones` do. LLVM 22's ThinLTO crashes on
/// some modules that take the address of one.
pub fn has_indirect_function(contents: &[u8]) -> bool {
    let Ok(file) = ElfFile64::<LittleEndian>::parse(contents) else { return false };
    file.symbols().any(|symbol| symbol.elf_symbol().st_type() == elf::STT_GNU_IFUNC)
}

/// An archive with one member. lld needs no index.
pub fn archive_of(name: &str, contents: &[u8]) -> Vec<u8> {
    let entry = |name: &str, data: &[u8]| {
        let header = format!("{name:<16}{:<12}{:<6}{:<6}{:<8}{:<10}`\n", 0, 0, 0, 644, data.len());
        [header.as_bytes(), data, &b"\n"[..data.len() % 2]].concat()
    };
    [&object::archive::MAGIC[..], &entry("//", format!("{name}/\n").as_bytes()), &entry("/0", contents)].concat()
}
