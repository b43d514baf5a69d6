//! Whether the dynamic linker would load the runtime into a program. Any other program would silently ignore the budget.

use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use object::elf::{ELFMAG, EM_X86_64, FileHeader64, SHT_PREINIT_ARRAY, SHT_SYMTAB};
use object::read::elf::{FileHeader, ProgramHeader, SectionHeader, Sym};
use object::{Endianness, ReadCache};

/// The kernel reads this much of a `#!` line, and follows this many of them.
const SCRIPT_LINE_BYTES: usize = 256;
const MAX_INTERPRETERS: usize = 5;
const GLIBC_LINKER: &[u8] = b"ld-linux-x86-64.so.2";

/// Why a program with a sanitizer is refused.
pub const HAS_SANITIZER: &str =
    "it has a sanitizer, which needs the same addresses. Build it without, or run it locally";

/// Checks the executable at `path`, or the interpreter of the script there. The error is a message for the user.
///
/// A file that `exec` would reject anyway passes, so that the caller gets the kernel's own error.
pub fn check_program(path: &Path) -> Result<(), String> {
    let mut path = path.to_owned();
    for _ in 0..=MAX_INTERPRETERS {
        if !is_executable(&path) {
            break;
        }
        let refusal = |why: &str| format!("{} cannot run on far memory: {why}", path.display());
        let mut start = [0; SCRIPT_LINE_BYTES];
        let opened = File::open(&path).and_then(|file| file.read_at(&mut start, 0).map(|_| file));
        let file = opened.map_err(|error| refusal(&format!("Farside cannot read it ({error})")))?;
        if start.starts_with(&ELFMAG) {
            return obstacle(file).map_or(Ok(()), |why| Err(refusal(why)));
        }
        let Some(line) = start.strip_prefix(b"#!") else { break };
        let interpreter = line.trim_ascii_start().split(|byte| b" \t\n\0".contains(byte)).next().unwrap_or_default();
        path = OsStr::from_bytes(interpreter).into();
    }
    Ok(())
}

/// Whether `path` is a file that this process may execute.
pub fn is_executable(path: &Path) -> bool {
    path.is_file() && rustix::fs::access(path, rustix::fs::Access::EXEC_OK).is_ok()
}

fn obstacle(file: File) -> Option<&'static str> {
    let sets_id = file.metadata().is_ok_and(|metadata| metadata.mode() & 0o6000 != 0);
    if sets_id || rustix::fs::fgetxattr(&file, "security.capability", &mut [0_u8; 0][..]).is_ok() {
        return Some(
            "it is setuid or setgid, or has file capabilities, so the dynamic linker will not load Farside's runtime \
             into it. If it is a wrapper such as sudo, put it before `farside run`",
        );
    }
    let data = ReadCache::new(file);
    match dynamic_linker(&data) {
        Some(Some(linker)) if linker.ends_with(GLIBC_LINKER) => {
            (holds_sanitizer(&data) == Some(true)).then_some(HAS_SANITIZER)
        }
        Some(None) => {
            Some("it is statically linked, so Farside's runtime cannot be loaded into it. Link it dynamically")
        }
        _ => Some("it is not an x86-64 program that uses glibc. Use a build that is"),
    }
}

/// What an x86-64 program names as its dynamic linker, if anything. Only the headers are read.
#[expect(clippy::option_option, reason = "a foreign program, or one without a linker")]
fn dynamic_linker(data: &ReadCache<File>) -> Option<Option<&[u8]>> {
    let header = FileHeader64::<Endianness>::parse(data).ok()?;
    let endian = header.endian().ok().filter(|&endian| header.e_machine(endian) == EM_X86_64)?;
    let segments = header.program_headers(endian, data).ok()?;
    Some(segments.iter().find_map(|segment| segment.interpreter(endian, data).ok().flatten()))
}

/// Whether a sanitizer is linked in, as by GCC's `-static-libasan`. The runtime finds the others itself, by their exports.
fn holds_sanitizer(data: &ReadCache<File>) -> Option<bool> {
    let header = FileHeader64::<Endianness>::parse(data).ok()?;
    let endian = header.endian().ok()?;
    let sections = header.sections(endian, data).ok()?;
    // Each starts from there, as hardly any other program does. So the symbols are seldom read.
    sections.iter().find(|section| section.sh_type(endian) == SHT_PREINIT_ARRAY)?;
    let symbols = sections.symbols(endian, data, SHT_SYMTAB).ok()?;
    let names = sections.section(symbols.string_section()).ok()?.data(endian, data).ok()?;
    let mut defined = symbols.iter().filter(|symbol| !symbol.is_undefined(endian));
    Some(defined.any(|symbol| {
        let name = names.get(symbol.st_name(endian) as usize..).unwrap_or_default();
        [b"__asan_init\0", b"__lsan_init\0", b"__tsan_init\0"].iter().any(|&mark| name.starts_with(mark))
    }))
}
