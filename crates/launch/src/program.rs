//! Whether the dynamic linker would load the runtime into a program. Any other program would silently ignore the budget.
//!
//! Only the making of a message allocates, as the caller may be the child of a `vfork`.

use std::ffi::{CStr, CString};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use memchr::memmem;
use object::Endianness;
use object::elf::{ELFMAG, EM_X86_64, FileHeader64};
use object::read::elf::{FileHeader, ProgramHeader, SectionHeader};
use rustix::fs::{Access, FileType, Mode, OFlags};
use rustix::path::Arg;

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
    let Ok(path) = CString::new(path.as_os_str().as_bytes()) else { return Ok(()) };
    let refusal = with_executable(&path, MAX_INTERPRETERS, |path, executable| {
        let why = match executable {
            Ok(executable) => executable.obstacle()?.to_owned(),
            Err(error) => format!("Farside cannot read it ({error})"),
        };
        Some(format!("{} cannot run on far memory: {why}", CStr::to_string_lossy(path)))
    });
    refusal.flatten().map_or(Ok(()), Err)
}

/// Whether a job's child can run the program at `path` on far memory. Nobody has asked for that by name, so any doubt keeps it local:
/// another C library may be unable to load the runtime, and Go starts programs in a way that a job refuses.
pub fn suits_a_child(path: &CStr) -> bool {
    let suits = |executable: Executable| {
        let imports = executable.section(".dynstr").unwrap_or_default();
        executable.obstacle().is_none()
            && executable.dynamic_linker().flatten().is_some_and(|linker| linker.starts_with(b"/lib"))
            && executable.section(".go.buildinfo").is_none()
            && [&b"san_init\0"[..], b"san.so.", b"__dfsan_"].iter().all(|mark| memmem::find(imports, mark).is_none())
    };
    with_executable(path, MAX_INTERPRETERS, |_, executable| executable.is_ok_and(suits)) == Some(true)
}

/// Whether the kernel would take the file at `path` for a program. A shell tries that even with a script that has no `#!` line.
pub fn is_a_program(path: &CStr) -> bool {
    with_executable(path, MAX_INTERPRETERS, |_, _| ()).is_some()
}

/// Whether `path` is a file that this process may execute.
pub fn is_executable(path: impl Arg + Copy) -> bool {
    rustix::fs::stat(path).is_ok_and(|status| FileType::from_raw_mode(status.st_mode).is_file())
        && rustix::fs::access(path, Access::EXEC_OK).is_ok()
}

/// Follows `#!` lines to a compiled program, or to a file that cannot be read.
fn with_executable<T>(
    path: &CStr,
    interpreters: usize,
    judge: impl FnOnce(&CStr, std::io::Result<Executable>) -> T,
) -> Option<T> {
    let executable = is_executable(path).then(|| Executable::open(path))?;
    let script = match &executable {
        Ok(Executable { bytes, .. }) if !bytes.starts_with(&ELFMAG) => &bytes[..bytes.len().min(SCRIPT_LINE_BYTES)],
        _ => return Some(judge(path, executable)),
    };
    let name = script.strip_prefix(b"#!")?.trim_ascii_start().split(|byte| b" \t\n\0".contains(byte)).next()?;
    let mut interpreter = [0; SCRIPT_LINE_BYTES];
    interpreter[..name.len()].copy_from_slice(name);
    drop(executable);
    with_executable(CStr::from_bytes_until_nul(&interpreter).ok()?, interpreters.checked_sub(1)?, judge)
}

struct Executable {
    file: OwnedFd,
    bytes: memmap2::Mmap,
}

impl Executable {
    fn open(path: &CStr) -> std::io::Result<Self> {
        let file = rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty())?;
        // SAFETY: the kernel is about to map the same file as code, so nobody may change it.
        Ok(Self { bytes: unsafe { memmap2::Mmap::map(&file) }?, file })
    }

    fn obstacle(&self) -> Option<&'static str> {
        let sets_id = rustix::fs::fstat(&self.file).is_ok_and(|status| status.st_mode & 0o6000 != 0);
        if sets_id || rustix::fs::fgetxattr(&self.file, c"security.capability", &mut [0_u8; 0][..]).is_ok() {
            return Some(
                "it is setuid or setgid, or has file capabilities, so the dynamic linker will not load Farside's runtime \
                 into it. If it is a wrapper such as sudo, put it before `farside run`",
            );
        }
        match self.dynamic_linker() {
            Some(Some(linker)) if linker.ends_with(GLIBC_LINKER) => self.holds_sanitizer().then_some(HAS_SANITIZER),
            Some(None) => {
                Some("it is statically linked, so Farside's runtime cannot be loaded into it. Link it dynamically")
            }
            _ => Some("it is not an x86-64 program that uses glibc. Use a build that is"),
        }
    }

    fn header(&self) -> Option<(&FileHeader64<Endianness>, Endianness)> {
        let header = FileHeader64::<Endianness>::parse(&*self.bytes).ok()?;
        Some((header, header.endian().ok().filter(|&endian| header.e_machine(endian) == EM_X86_64)?))
    }

    /// What an x86-64 program names as its dynamic linker, if anything.
    #[expect(clippy::option_option, reason = "a foreign program, or one without a linker")]
    fn dynamic_linker(&self) -> Option<Option<&[u8]>> {
        let ((header, endian), data) = (self.header()?, &*self.bytes);
        let segments = header.program_headers(endian, data).ok()?;
        Some(segments.iter().find_map(|segment| segment.interpreter(endian, data).ok().flatten()))
    }

    fn section(&self, name: &str) -> Option<&[u8]> {
        let ((header, endian), data) = (self.header()?, &*self.bytes);
        header.sections(endian, data).ok()?.section_by_name(endian, name.as_bytes())?.1.data(endian, data).ok()
    }

    /// Whether a sanitizer is linked in, as by GCC's `-static-libasan`. The runtime finds the others itself, by their exports.
    fn holds_sanitizer(&self) -> bool {
        // Each starts from there, as hardly any other program does. So the symbols are seldom read.
        let names = self.section(".preinit_array").and_then(|_| self.section(".strtab")).unwrap_or_default();
        [b"__asan_init\0", b"__lsan_init\0", b"__tsan_init\0"].iter().any(|&mark| memmem::find(names, mark).is_some())
    }
}
