//! The formats of `/proc`. Parsing allocates nothing, and takes bytes, as names there need not be UTF-8.

use std::ffi::OsStr;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::str::FromStr;

/// One line of a process's `maps`, or a heading in its `smaps`.
#[derive(Clone, Debug, PartialEq)]
pub struct Mapping<'a> {
    /// What it covers.
    pub addresses: Range<usize>,
    /// Such as `r-xp`.
    pub rights: &'a str,
    /// Of its first byte in its file.
    pub offset: u64,
    /// The device and the inode, unless it is anonymous.
    pub file: Option<(&'a str, u64)>,
    /// A file's path, a name such as `[stack]`, or nothing.
    pub name: &'a [u8],
}

impl<'a> Mapping<'a> {
    /// `None` for any other line.
    pub fn parse(line: &'a [u8]) -> Option<Self> {
        let mut fields = line.splitn(6, |&byte| byte == b' ');
        let mut next = || str::from_utf8(fields.next()?).ok();
        let ((start, end), rights, offset, device, inode) =
            (next()?.split_once('-')?, next()?, next()?, next()?, next()?.parse().ok()?);
        Some(Self {
            addresses: usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?,
            rights,
            offset: u64::from_str_radix(offset, 16).ok()?,
            file: (inode != 0).then_some((device, inode)),
            name: fields.next().unwrap_or_default().trim_ascii_start(),
        })
    }

    /// Whether it is not shared.
    pub fn is_private(&self) -> bool {
        self.rights.ends_with('p')
    }

    /// Whether it is the main thread's stack.
    pub fn is_main_stack(&self) -> bool {
        self.name == b"[stack]"
    }

    /// Its file's path, if it is executable and has one.
    pub fn code_path(&self) -> Option<&'a Path> {
        (self.rights.contains('x') && self.name.starts_with(b"/")).then(|| OsStr::from_bytes(self.name).as_ref())
    }
}

/// Those of a whole list, by rising address.
pub fn mappings(list: &[u8]) -> impl Iterator<Item = Mapping<'_>> + Clone {
    list.split(|&byte| byte == b'\n').filter_map(Mapping::parse)
}

/// A field of a process's or a thread's `stat`, by its number in `proc_pid_stat(5)`.
#[derive(Clone, Copy)]
pub enum Stat {
    /// One letter, as `ps` shows it.
    State = 3,
    /// The parent's process id.
    Parent = 4,
    /// The kernel's `PF_` flags.
    Flags = 9,
    /// Processor time outside the kernel.
    UserTicks = 14,
    /// Processor time in the kernel.
    SystemTicks = 15,
    /// How many the process has.
    Threads = 20,
    /// When it began, after the machine's boot.
    StartTicks = 22,
    /// As `wait` gives it.
    ExitCode = 52,
}

impl Stat {
    /// Its value in the file's `text`.
    pub fn in_text<T: FromStr>(self, text: &[u8]) -> Option<T> {
        // The name before these may hold spaces and brackets.
        let after_name = str::from_utf8(text.rsplit(|&byte| byte == b')').next()?).ok()?;
        after_name.split_whitespace().nth(self as usize - Self::State as usize)?.parse().ok()
    }
}

/// False under another namespace's `/proc`, whose ids would here be those of strangers.
pub fn is_of_this_namespace() -> bool {
    let mut buffer = [std::mem::MaybeUninit::uninit(); 16];
    let own = rustix::fs::readlinkat_raw(rustix::fs::CWD, c"/proc/self", &mut buffer);
    own.is_ok_and(|(name, _)| number(name) == Some(std::process::id()))
}

pub(crate) fn number(name: &[u8]) -> Option<u32> {
    str::from_utf8(name).ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mapped_files_name_may_hold_any_bytes() {
        let list = b"1000-3000 r-xp 0000a000 fe:00 7      /my \xff lib.so (deleted)\nVmFlags: rd ex mr mw me\n\
                     a000-b000 rw-p 00000000 00:00 0 \n";
        let name = b"/my \xff lib.so (deleted)";
        let code =
            Mapping { addresses: 0x1000..0x3000, rights: "r-xp", offset: 0xa000, file: Some(("fe:00", 7)), name };
        let heap = Mapping { addresses: 0xa000..0xb000, rights: "rw-p", offset: 0, file: None, name: b"" };
        assert_eq!(Vec::from_iter(mappings(list)), [code, heap]);
    }

    #[test]
    fn a_threads_name_cannot_pass_for_its_state() {
        let text = b"12 (a) Z 1 \xff) T 34 12 12";
        assert_eq!((Stat::State.in_text(text), Stat::Parent.in_text(text)), (Some('T'), Some(34)));
    }
}
