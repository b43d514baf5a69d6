//! The C library's `mmap` and its kin.
//!
//! Large anonymous mappings are far, so that programs with an allocator of their own run on far memory too. The other
//! functions are here only for speed: allocators call them often, and the way round by the gate is long.

use std::ffi::{c_int, c_long};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use farside_abi::PAGE_BYTES;
use farside_cache::SignalMask;
use farside_gate::{Call, MIN_FAR_BYTES, Verdict, bypass};

use crate::c_library::caller::{Caller, export_with_caller, hookable};
use crate::job::{dormancy, is_for_far_memory, is_mapping_for_far_memory, local_ranges};
use crate::mappings::{self, MAX_CHUNK_BYTES};
use crate::state::backing::is_far;
use crate::state::mode::Mode;
use crate::state::thread::{Thread, profile};
use crate::system_calls::syscalls::{make, returned};
use crate::threads::headroom;

/// The kernel says what is wrong with a mapping that is larger.
const ALL_ADDRESSES_BYTES: usize = 1 << 47;

/// An allocator that has been refused a mapping asks for smaller ones. Those must not come out of the budget, so from then on
/// they are far too.
static HAS_REFUSED: AtomicBool = AtomicBool::new(false);

/// `mmap` uses all six argument registers, so its [`Caller`] goes on the stack, as the seventh.
macro_rules! export_mmap {
    ($name:ident) => {
        #[unsafe(no_mangle)]
        #[unsafe(naked)]
        unsafe extern "C" fn $name() {
            std::arch::naked_asm!(
                hookable!(
                    $name,
                    ".cfi_startproc
                    push qword ptr [rsp]
                    .cfi_adjust_cfa_offset 8
                    call {0}
                    pop rcx
                    .cfi_adjust_cfa_offset -8
                    ret
                    .cfi_endproc"
                ),
                sym mmap_for,
            )
        }
    };
}

export_mmap!(mmap);
export_mmap!(mmap64);
export_with_caller!(munmap(address: usize, bytes: usize) -> c_long, "rdx" => munmap_for);
export_with_caller!(mprotect(address: usize, bytes: usize, protection: c_int) -> c_long, "rcx" => mprotect_for);
export_with_caller!(madvise(address: usize, bytes: usize, advice: c_int) -> c_long, "rcx" => madvise_for);
export_with_caller!(
    mremap(address: usize, bytes: usize, new_bytes: usize, flags: c_int, target: usize) -> c_long, "r9" => mremap_for
);

fn word(value: c_int) -> usize {
    (value as isize).cast_unsigned()
}

/// Whether an `mmap` asks for memory that is far in a job.
fn maps_heap(call: &Call) -> bool {
    let ([_, bytes, _, _, _, offset], protection) = (call.arguments, call.int(2));
    let is_large = bytes >= MIN_FAR_BYTES || bytes > 0 && protection != libc::PROT_NONE && HAS_REFUSED.load(Relaxed);
    is_large && mappings::flags::may_be_far(call) && offset.is_multiple_of(PAGE_BYTES)
}

/// Whether an `mmap` is large, private and anonymous. A sync saves its result, even if that cannot be far.
fn maps_much(call: &Call) -> bool {
    call.arguments[1] >= MIN_FAR_BYTES && mappings::flags::is_anonymous(call)
}

/// Serves a call that [maps heap](maps_heap).
fn map_far(call: &Call) -> Result<usize, c_int> {
    let ([address, bytes, ..], protection) = (call.arguments, call.int(2));
    let map = || {
        mappings::map(Thread::current().tag.get(), bytes, protection)
            .inspect_err(|_| _ = HAS_REFUSED.fetch_or(bytes <= MAX_CHUNK_BYTES, Relaxed))
    };
    match mappings::map_with_hint(address, bytes, protection, call.int(3), map) {
        Err(_) if mappings::may_be_a_reservation(bytes, protection) => {
            // SAFETY: the mapping replaces nothing.
            unsafe { bypass(call) }.inspect(|&start| mappings::reservations::add(start, bytes))
        }
        result => mappings::lock_if_asked(call, result?),
    }
}

/// Whether an `mremap` may make a local mapping large enough to be far.
fn grows_heap(address: usize, new_bytes: usize, flags: c_int) -> bool {
    flags == libc::MREMAP_MAYMOVE && (MIN_FAR_BYTES..ALL_ADDRESSES_BYTES).contains(&new_bytes) && !is_far(address)
}

/// Serves an `mmap` or `mremap` that the gate has stopped, if its result is part of the heap.
pub(crate) fn serve_stopped(call: &Call) -> Option<Verdict> {
    let [address, bytes, new_bytes, ..] = call.arguments;
    let result = match call.number {
        _ if Mode::get() != Mode::Far => None,
        libc::SYS_mmap if maps_heap(call) && is_mapping_for_far_memory(bytes, call.int(2)) => Some(map_far(call)),
        libc::SYS_mmap
            if maps_much(call) && call.int(3) & libc::MAP_FIXED == 0 && !call.places_code_at_a_usual_address() =>
        {
            // SAFETY: the mapping replaces nothing.
            Some(
                mappings::flags::admit_local(call)
                    .and_then(|()| unsafe { bypass(call) })
                    .inspect(|&start| local_ranges::add(start, bytes)),
            )
        }
        // SAFETY: the program has asked for it.
        libc::SYS_mremap if grows_heap(address, new_bytes, call.int(3)) && is_for_far_memory(new_bytes) => unsafe {
            mappings::grow_into_far_memory(Thread::current().tag.get(), address, bytes, new_bytes)
        },
        _ => None,
    };
    result.map(Verdict::Return)
}

pub(crate) unsafe extern "C" fn mmap_for(
    address: usize,
    bytes: usize,
    protection: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: usize,
    caller: Caller,
) -> c_long {
    let call = Call::new(libc::SYS_mmap, &[address, bytes, word(protection), word(flags), word(descriptor), offset]);
    let (is_heap, thread) = (maps_heap(&call) && caller.is_program(), Thread::current());
    if is_heap && thread.maps_for_program() && is_mapping_for_far_memory(bytes, call.int(2)) {
        return returned(thread.inside(|| map_far(&call)));
    }
    let is_data = protection & libc::PROT_WRITE != 0 && flags & libc::MAP_SHARED == 0;
    let adds_much = bytes >= MIN_FAR_BYTES && flags & libc::MAP_FIXED == 0 && caller.is_program();
    if adds_much && !thread.is_inside() && !headroom::allows(bytes, is_data) {
        return returned(Err(libc::ENOMEM));
    }
    let is_much = caller.is_program() && maps_much(&call);
    if is_much && flags & libc::MAP_32BIT != 0 {
        // It is a part of a step's growth, and only a step that has started its runtime knows the budget.
        if dormancy::is_dormant() && mappings::flags::is_low_and_counted(&call) {
            is_for_far_memory(bytes);
        }
        if let Err(error) = thread.inside(|| mappings::flags::admit_local(&call)) {
            return returned(Err(error));
        }
    }
    // SAFETY: the caller's contract is passed on.
    let result = unsafe { make(&call, caller) };
    if let Some(start) = result.ok().filter(|&start| is_much && !is_far(start)) {
        local_ranges::add(start, bytes);
    }
    if let (Ok(start), true) = (result, is_heap) {
        profile(|| farside_profiler::on_alloc(start, bytes));
    }
    returned(result)
}

unsafe extern "C" fn munmap_for(address: usize, bytes: usize, caller: Caller) -> c_long {
    if caller.is_program() {
        profile(|| farside_profiler::on_free(address));
    }
    // SAFETY: the caller's contract is passed on.
    returned(unsafe { make(&Call::new(libc::SYS_munmap, &[address, bytes]), caller) })
}

pub(crate) unsafe extern "C" fn mremap_for(
    address: usize,
    bytes: usize,
    new_bytes: usize,
    flags: c_int,
    target: usize,
    caller: Caller,
) -> c_long {
    let is_heap = grows_heap(address, new_bytes, flags) && caller.is_program();
    if is_heap && Thread::current().maps_for_program() && is_for_far_memory(new_bytes) {
        let (thread, _signals) = (Thread::current(), SignalMask::block());
        // SAFETY: the caller's contract is passed on.
        let grow = || unsafe { mappings::grow_into_far_memory(thread.tag.get(), address, bytes, new_bytes) };
        if let Some(result) = thread.inside(grow) {
            return returned(result);
        }
    }
    // Without this flag there is no fifth argument.
    let target = if flags & libc::MREMAP_FIXED == 0 { 0 } else { target };
    // SAFETY: the caller's contract is passed on.
    let result =
        unsafe { make(&Call::new(libc::SYS_mremap, &[address, bytes, new_bytes, word(flags), target]), caller) };
    if let (Ok(moved), true) = (result, new_bytes >= MIN_FAR_BYTES && caller.is_program()) {
        profile(|| {
            farside_profiler::on_free(address);
            farside_profiler::on_alloc(moved, new_bytes);
        });
    }
    returned(result)
}

unsafe extern "C" fn mprotect_for(address: usize, bytes: usize, protection: c_int, caller: Caller) -> c_long {
    if caller.is_program() && protection & libc::PROT_EXEC == 0 && protection != libc::PROT_READ {
        crate::c_library::small_stacks::note_protection(address, bytes);
    }
    // SAFETY: the caller's contract is passed on.
    returned(unsafe { make(&Call::new(libc::SYS_mprotect, &[address, bytes, word(protection)]), caller) })
}

unsafe extern "C" fn madvise_for(address: usize, bytes: usize, advice: c_int, caller: Caller) -> c_long {
    // SAFETY: the caller's contract is passed on.
    returned(unsafe { make(&Call::new(libc::SYS_madvise, &[address, bytes, word(advice)]), caller) })
}
