//! The process's environment, read and edited directly: a shell has a `getenv` and an `unsetenv` of its own.

use std::ffi::{CStr, CString, OsStr, c_char};
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;

use farside_launch::{HANDOVER_VARIABLE, Handover, Invitation, PADDING_VARIABLE, PRELOAD_VARIABLE};

use crate::glibc::read_memory;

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
    let handover = get(HANDOVER_VARIABLE)?.to_str()?;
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

/// Whether all of a C string can be read.
pub(crate) fn is_readable(text: *const c_char) -> bool {
    let (mut address, mut piece) = (text.addr(), [0; 256]);
    while let Some(bytes) = read_memory(address, &mut piece) {
        if piece[..bytes].contains(&0) {
            return true;
        }
        address += bytes;
    }
    false
}

/// Whether a list of C strings is null, or can be read.
pub(crate) fn are_readable(list: Strings) -> bool {
    let entry = |index: usize| {
        let mut word = [0; size_of::<usize>()];
        read_memory(list.wrapping_add(index).addr(), &mut word).filter(|&bytes| bytes == word.len())?;
        Some(std::ptr::with_exposed_provenance::<c_char>(usize::from_ne_bytes(word)))
    };
    list.is_null()
        || (0..)
            .map(entry)
            .take_while(|&entry| entry != Some(std::ptr::null()))
            .all(|entry| entry.is_some_and(is_readable))
}
