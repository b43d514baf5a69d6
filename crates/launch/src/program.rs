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
/// The extended attribute that holds a file's capabilities.
const CAPABILITIES: &CStr = c"security.capability";
const GLIBC_LINKER: &[u8] = b"ld-linux-x86-64.so.2";
/// Those that need far memory's addresses.
const SANITIZERS: [&str; 8] = ["asan", "dfsan", "hwasan", "lsan", "msan", "nsan", "tsan", "tysan"];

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

/// Whether the program at `path` could have far memory. Unlike [`check_program`], it also looks for the sanitizers that it imports.
pub fn can_be_far(path: &Path) -> bool {
    let is_fit = |executable: Executable| executable.obstacle().is_none() && !executable.imports_sanitizer();
    let Ok(path) = CString::new(path.as_os_str().as_bytes()) else { return false };
    with_executable(&path, MAX_INTERPRETERS, |_, executable| executable.is_ok_and(is_fit)) == Some(true)
}

/// Whether a list of libraries, or of imports, has one of GCC's or LLVM's sanitizers that need far memory's addresses.
pub fn names_sanitizer(names: &[u8]) -> bool {
    let is_sanitizer = |name: &[u8]| {
        let rest = name.strip_prefix(b"libclang_rt.").or_else(|| name.strip_prefix(b"lib"));
        let ending = rest.and_then(after_sanitizer);
        ending.is_some_and(|ending| ending.starts_with(b".so") || ending.starts_with(b"-"))
    };
    names.split(|byte| b"/: \0".contains(byte)).any(is_sanitizer)
}

/// What follows the name of such a sanitizer, if `text` begins with one.
fn after_sanitizer(text: &[u8]) -> Option<&[u8]> {
    SANITIZERS.iter().find_map(|name| text.strip_prefix(name.as_bytes()))
}

/// Whether an `exec` of the file at `path` would give this process another user, another group, or capabilities.
pub fn grants_privileges(path: &CStr) -> bool {
    let Ok(status) = rustix::fs::stat(path) else { return false };
    let (mode, user) = (Mode::from_raw_mode(status.st_mode), rustix::process::geteuid());
    let sets_user = mode.contains(Mode::SUID) && status.st_uid != user.as_raw();
    let sets_group = mode.contains(Mode::SGID | Mode::XGRP) && status.st_gid != rustix::process::getegid().as_raw();
    let has_capabilities = !user.is_root() && rustix::fs::getxattr(path, CAPABILITIES, &mut [0_u8; 0][..]).is_ok();
    (sets_user || sets_group || has_capabilities) && is_executable(path)
}

/// Whether a job's child can run the program at `path` on far memory. Nobody has asked for that by name, so any doubt keeps it local:
/// another C library may be unable to load the runtime, and Go starts programs in a way that a job refuses.
pub fn suits_a_child(path: &CStr) -> bool {
    let suits = |executable: Executable| {
        executable.obstacle().is_none()
            && executable.dynamic_linker().flatten().is_some_and(|linker| linker.starts_with(b"/lib"))
            && !executable.is_go()
            && !executable.imports_sanitizer()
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
        if sets_id || rustix::fs::fgetxattr(&self.file, CAPABILITIES, &mut [0_u8; 0][..]).is_ok() {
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

    fn is_go(&self) -> bool {
        self.section(".go.buildinfo").is_some()
    }

    fn imports_sanitizer(&self) -> bool {
        let imports = self.section(".dynstr").unwrap_or_default();
        let has = |mark: &[u8]| memmem::find(imports, mark).is_some();
        let is_a_start = |name: &[u8]| name.strip_prefix(b"__").and_then(after_sanitizer) == Some(b"_init");
        has(b"\0__dfsan_")
            || has(b"san_init\0") && imports.split(|&byte| byte == 0).any(is_a_start)
            || has(b"san.so") && names_sanitizer(imports)
    }

    /// Whether a sanitizer is linked in, as by GCC's `-static-libasan`. The runtime finds the others itself, by their exports.
    fn holds_sanitizer(&self) -> bool {
        // Each starts from there, as hardly any other program does. So the constants are seldom read.
        let text = self.section(".preinit_array").and_then(|_| self.section(".rodata")).unwrap_or_default();
        let has = |mark: &[u8]| memmem::find(text, mark).is_some();
        has(b"CHECK failed: ")
            && [b"ASAN_OPTIONS\0", b"LSAN_OPTIONS\0", b"TSAN_OPTIONS\0"].iter().any(|&mark| has(mark))
    }
}
