//! The processes that begin while `/proc` is being listed.
//!
//! A listing can miss a line of processes of which each forks and exits, however often it is repeated. But ids are handed out in order,
//! and a child has its id before its parent is gone. So whoever goes on through the new ids, until there are no more, meets one of them alive.

use std::ffi::CStr;

use rustix::fs::{Mode, OFlags};

/// Their ids, in the order of their births. Look at each before asking for the next. Nothing here locks or allocates.
pub struct Newcomers {
    /// The last id that has been tried. `None` if `/proc` does not tell.
    tried: Option<u32>,
    /// The ids up to this one have been handed out.
    known: u32,
}

impl Newcomers {
    /// Call it before the listing begins.
    pub fn from_now_on() -> Self {
        let tried = latest_id();
        Self { tried, known: tried.unwrap_or(0) }
    }
}

impl Iterator for Newcomers {
    type Item = u32;

    fn next(&mut self) -> Option<u32> {
        let tried = self.tried.as_mut()?;
        loop {
            if *tried >= self.known {
                self.known = latest_id().filter(|latest| latest != tried)?;
            }
            if self.known < *tried {
                // The ids have wrapped around. Those up to the end come first.
                match last_number_in(c"/proc/sys/kernel/pid_max") {
                    Some(end) if *tried < end => self.known = end,
                    _ => *tried = 0,
                }
            }
            *tried += 1;
            if is_process(*tried) {
                return Some(*tried);
            }
        }
    }
}

fn latest_id() -> Option<u32> {
    last_number_in(c"/proc/loadavg")
}

fn last_number_in(path: &CStr) -> Option<u32> {
    let mut text = [0; 128];
    let bytes = rustix::io::read(rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty()).ok()?, &mut text).ok()?;
    str::from_utf8(&text[..bytes]).ok()?.split_whitespace().next_back()?.parse().ok()
}

/// Threads take their ids from the same numbers.
fn is_process(id: u32) -> bool {
    // SAFETY: signal 0 is not sent. The kernel only looks for the thread, and then for our right to signal it.
    let is_found = unsafe { libc::syscall(libc::SYS_tgkill, id, id, 0) } == 0;
    is_found || std::io::Error::last_os_error().raw_os_error() == Some(libc::EPERM)
}
