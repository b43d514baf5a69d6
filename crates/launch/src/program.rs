//! Whether the dynamic linker would load the runtime into a program. Any other program would silently ignore the budget.

use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use object::elf::{ELFMAG, EM_X86_64, FileHeader64};
use object::read::elf::{FileHeader, ProgramHeader};
use object::{Endianness, ReadCache};

/// The kernel reads this much of a `#!` line, and follows this many of them.
const SCRIPT_LINE_BYTES: usize = 256;
const MAX_INTERPRETERS: usize = 5;
const GLIBC_LINKER: &[u8] = b"ld-linux-x86-64.so.2";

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
    match dynamic_linker(&ReadCache::new(file)) {
        Some(Some(linker)) if linker.ends_with(GLIBC_LINKER) => None,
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
