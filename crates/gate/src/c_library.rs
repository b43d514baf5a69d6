//! Tells the C library's own system calls from those that other code makes with a `syscall` instruction.
//!
//! The filter is installed before `exec`, and serves every descendant, so it cannot know where a library will lie. But a
//! library is mapped in whole pages, so the offset of an instruction in its page is the same in every process.

use std::ffi::{c_int, c_long, c_void};
use std::ops::Range;

use farside_abi::PAGE_BYTES;

use crate::instructions::{MOVE_TO_EAX, SYSCALL};

/// A call's number is loaded at most this far ahead of its instruction.
const REACH_BYTES: usize = 256;

/// The code of the C library and of its dynamic linker, in this process.
pub struct CLibrary([Range<usize>; 2]);

impl CLibrary {
    /// Finds both. It enters the dynamic linker.
    pub fn locate() -> Self {
        Self([c"gnu_get_libc_version", c"__tls_get_addr"].map(|name| {
            // SAFETY: the name is a C string.
            let function = unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) }.addr();
            let mut segment = function..function;
            // SAFETY: `widen` is given the range that it expects.
            unsafe { libc::dl_iterate_phdr(Some(widen), (&raw mut segment).cast()) };
            segment
        }))
    }

    /// Whether an instruction is theirs.
    pub fn contains(&self, address: usize) -> bool {
        self.0.iter().any(|code| code.contains(&address))
    }

    /// The number of the call that returns to `address`, if it is theirs and their code loads it as a constant.
    pub fn number_of_call_before(&self, address: usize) -> Option<c_long> {
        let segment = self.0.iter().find(|code| code.contains(&address))?;
        let start = (address - REACH_BYTES).max(segment.start);
        // SAFETY: the segment is readable, and is never unloaded.
        Self::number_of_last_call(unsafe { std::slice::from_raw_parts(start as *const u8, address - start) })
    }

    /// The same for any `code` that ends in a call. It is a guess, as that may compute its numbers.
    pub fn number_of_last_call(code: &[u8]) -> Option<c_long> {
        let code = code.strip_suffix(&SYSCALL)?;
        let since_last_call = code.windows(SYSCALL.len()).rposition(|it| it == SYSCALL).unwrap_or(0);
        code[since_last_call..].windows(5).rev().find_map(|it| match *it {
            [MOVE_TO_EAX, low, high @ 0..=1, 0, 0] => Some(u16::from_le_bytes([low, high]).into()),
            _ => None,
        })
    }

    /// The pages of the C library's file that hold its code, as offsets.
    pub(crate) fn code_in_file(&self) -> Range<usize> {
        let code = &self.0[0];
        // SAFETY: the description is plain pointers, which the call fills. The library's addresses are its offsets in the file.
        let base = unsafe {
            let mut library: libc::Dl_info = std::mem::zeroed();
            libc::dladdr(std::ptr::without_provenance(code.start), &raw mut library);
            library.dli_fbase.addr()
        };
        code.start - code.start % PAGE_BYTES - base..code.end.next_multiple_of(PAGE_BYTES) - base
    }

    /// The offsets at which the filter lets a library set a handler, or put code where the same holds for that.
    pub fn offsets_that_hide_handlers(&self) -> Vec<usize> {
        let calls =
            [libc::SYS_rt_sigaction, libc::SYS_mmap, libc::SYS_mprotect, libc::SYS_pkey_mprotect, libc::SYS_mremap];
        calls.into_iter().flat_map(|number| self.page_offsets(number)).collect()
    }

    /// The offsets in their pages of the addresses that their calls with this number return to. If one is missed, its
    /// calls are merely stopped for nothing.
    pub fn page_offsets(&self, number: c_long) -> Vec<usize> {
        let load = [&[MOVE_TO_EAX], &number.to_le_bytes()[..4]].concat();
        let mut offsets = Vec::new();
        for segment in self.0.iter().filter(|segment| !segment.is_empty()) {
            // SAFETY: the segment is readable, and is never unloaded.
            let code = unsafe { std::slice::from_raw_parts(segment.start as *const u8, segment.len()) };
            for (start, _) in code.windows(load.len()).enumerate().filter(|(_, it)| it[0] == MOVE_TO_EAX && *it == load)
            {
                let distance = code[start..].windows(SYSCALL.len()).take(REACH_BYTES).position(|it| it == SYSCALL);
                offsets
                    .extend(distance.map(|distance| (segment.start + start + distance + SYSCALL.len()) % PAGE_BYTES));
            }
        }
        offsets
    }
}

/// Widens a range to the segment of `library` that holds its start, if there is one.
unsafe extern "C" fn widen(library: *mut libc::dl_phdr_info, _: usize, range: *mut c_void) -> c_int {
    // SAFETY: `dl_iterate_phdr` describes a loaded library, which has that many headers, and passes the range on.
    let (library, range) = unsafe { (&*library, &mut *range.cast::<Range<usize>>()) };
    // SAFETY: as above.
    let headers = unsafe { std::slice::from_raw_parts(library.dlpi_phdr, library.dlpi_phnum.into()) };
    for header in headers.iter().filter(|header| header.p_type == libc::PT_LOAD) {
        #[expect(clippy::cast_possible_truncation, reason = "addresses are 64 bits wide")]
        let (start, bytes) = ((library.dlpi_addr + header.p_vaddr) as usize, header.p_memsz as usize);
        if (start..start + bytes).contains(&range.start) {
            *range = start..start + bytes;
        }
    }
    0
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Without them every program behind the gate would pay for each thread and each handler.
    #[test]
    fn the_c_librarys_calls_are_found() {
        for number in [libc::SYS_rt_sigaction, libc::SYS_set_robust_list, libc::SYS_clone, libc::SYS_clone3] {
            let offsets = CLibrary::locate().page_offsets(number);
            assert!((1..=8).contains(&offsets.len()), "call {number}: {offsets:x?}");
        }
    }
}
