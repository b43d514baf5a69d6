//! The process's environment, read and edited directly: a shell has a `getenv` and an `unsetenv` of its own.

use std::ffi::{CStr, CString, OsStr, c_char};
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;

use farside_abi::PAGE_BYTES;
use farside_launch::{HANDOVER_VARIABLE, Handover, Invitation, PADDING_VARIABLE, PRELOAD_VARIABLE};

use crate::c_library::glibc::read_memory;
use crate::c_library::limits::LowerHardLimits;

const AT_IGNORE: usize = 1;

/// What a job's first process has [taken](take_handover), and gives to its next program.
pub(crate) static HANDOVER: OnceLock<Handover> = OnceLock::new();

/// What a step was invited with.
pub(crate) static INVITATION: OnceLock<String> = OnceLock::new();

/// How a program comes to be in a job.
pub(crate) enum Arrival {
    /// In the process that `farside run` became.
    First(Handover),
    /// In a descendant, which has called the agent.
    Child(farside_launch::Call),
}

/// A list of C strings that ends in a null.
pub(crate) type Strings = *const *const c_char;

unsafe extern "C" {
    static mut environ: Strings;
}

pub(crate) fn current() -> Strings {
    // SAFETY: a program that changes its environment while another thread uses it has a data race of its own.
    unsafe { environ }
}

/// The runtime starts before even glibc's constructor, which will store the same.
///
/// # Safety
/// There is only this thread, and `initial` is the list that the kernel made.
pub(crate) unsafe fn adopt(initial: Strings) {
    if current().is_null() {
        // SAFETY: passed on to the caller.
        unsafe { environ = initial };
    }
}

/// # Safety
/// `list` is null or a list of C strings, and outlives the result.
pub(crate) unsafe fn entries<'a>(list: Strings) -> impl Iterator<Item = &'a CStr> {
    // SAFETY: nothing is read past the null.
    (0..).map_while(move |index| unsafe {
        (!list.is_null() && !list.add(index).read().is_null()).then(|| CStr::from_ptr(list.add(index).read()))
    })
}

/// The value in `entry`, if that sets the variable `name`.
pub(crate) fn value<'a>(entry: &'a CStr, name: &str) -> Option<&'a OsStr> {
    entry.to_bytes().strip_prefix(name.as_bytes())?.strip_prefix(b"=").map(OsStr::from_bytes)
}

pub(crate) fn get(name: &str) -> Option<&'static OsStr> {
    // SAFETY: as in `current`.
    unsafe { entries(current()) }.find_map(|entry| value(entry, name))
}

/// Takes the handover, if this process is a job, and leaves the environment as the previous program meant it to be.
///
/// # Safety
/// Call it once, before any thread starts.
pub(crate) unsafe fn take_handover() -> Option<Arrival> {
    let mut preload = get(PRELOAD_VARIABLE)?.as_bytes().rsplitn(2, |&byte| byte == b':');
    let (runtime, users) = (OsStr::from_bytes(preload.next()?), preload.next());
    let handover = LowerHardLimits::inherit(get(HANDOVER_VARIABLE)?.to_str()?);
    // SAFETY: passed on to the caller.
    let inherit = || unsafe { Handover::inherit(handover, runtime.into()) }.map(Arrival::First);
    let handover = Invitation::follow(handover)
        .inspect(|_| _ = INVITATION.set(handover.into()))
        .map(Arrival::Child)
        .or_else(inherit)?;

    let restored = users.and_then(|users| CString::new([PRELOAD_VARIABLE.as_bytes(), b"=", users].concat()).ok());
    let is_ours =
        |entry| [HANDOVER_VARIABLE, PRELOAD_VARIABLE, PADDING_VARIABLE].iter().any(|name| value(entry, name).is_some());
    // SAFETY: no other thread uses the list, and the new one is shorter. It is edited in place, as `main` gets it too.
    unsafe {
        let mut kept: Vec<_> = entries(current()).filter(|entry| !is_ours(entry)).map(CStr::as_ptr).collect();
        kept.extend(restored.map(|entry| entry.into_raw().cast_const()));
        kept.push(std::ptr::null());
        // The auxiliary vector follows the null. The two words that have become free are an entry of it that means nothing.
        kept.resize(entries(current()).count() + 1, std::ptr::without_provenance(AT_IGNORE));
        current().cast_mut().copy_from_nonoverlapping(kept.as_ptr(), kept.len());
    }
    Some(handover)
}

/// Reads the program's memory, and asks whether it may only on coming to another page.
#[derive(Default)]
struct Reader {
    good_page: Option<usize>,
}

impl Reader {
    fn byte(&mut self, address: usize) -> Option<u8> {
        if self.good_page != Some(address / PAGE_BYTES) {
            read_memory(address, &mut [0])?;
            self.good_page = Some(address / PAGE_BYTES);
        }
        // SAFETY: its page is readable, and a program does not unmap the arguments of a call that is under way.
        Some(unsafe { std::ptr::with_exposed_provenance::<u8>(address).read() })
    }

    /// With its terminator.
    fn string_bytes(&mut self, start: usize) -> Option<usize> {
        let mut end = start;
        while self.byte(end)? != 0 {
            end += 1;
        }
        Some(end + 1 - start)
    }
}

/// The size of a list's C strings and of their pointers. `None` if any of that cannot be read, or if a string is larger than allowed.
fn list_bytes(list: Strings, max_string_bytes: usize) -> Option<usize> {
    let (mut pointers, mut strings, mut bytes) = (Reader::default(), Reader::default(), 0);
    for entry in (list.addr()..=usize::MAX).step_by(size_of::<usize>()).take_while(|_| !list.is_null()) {
        let mut word = [0; size_of::<usize>()];
        for (offset, byte) in word.iter_mut().enumerate() {
            *byte = pointers.byte(entry + offset)?;
        }
        match usize::from_ne_bytes(word) {
            0 => break,
            start => bytes += word.len() + strings.string_bytes(start).filter(|&it| it <= max_string_bytes)?,
        }
    }
    Some(bytes)
}

/// Whether all of a C string can be read.
pub(crate) fn is_readable(text: *const c_char) -> bool {
    Reader::default().string_bytes(text.addr()).is_some()
}

/// Whether a list of C strings is null, or can be read.
pub(crate) fn are_readable(list: Strings) -> bool {
    list_bytes(list, usize::MAX).is_some()
}

/// Whether a stock `exec` would have room for these lists, and for a path of that length.
pub(crate) fn fit_an_exec(path_bytes: usize, arguments: Strings, environment: Strings) -> bool {
    /// Linux's `MAX_ARG_STRLEN`.
    const MAX_STRING_BYTES: usize = 32 * PAGE_BYTES;
    let sum =
        || Some(path_bytes + 1 + list_bytes(arguments, MAX_STRING_BYTES)? + list_bytes(environment, MAX_STRING_BYTES)?);
    sum().is_some_and(|bytes| bytes <= farside_launch::most_argument_bytes())
}
