//! Large anonymous mappings, so that programs with an allocator of their own run on far memory too.
//!
//! The kernel knows the far range as one mapping, which belongs to the cache. So the program's calls on far addresses
//! never reach the kernel: each is given its meaning here.

use std::ffi::{c_int, c_long, c_void};
use std::ops::Range;
use std::ptr;
use std::sync::Once;

use farside_heap::{Access, Backing, Heap, MappingError, PAGE_BYTES};
use libc::{MAP_ANONYMOUS, MAP_FAILED, MAP_FIXED, MAP_PRIVATE, PROT_NONE, PROT_READ, PROT_WRITE, off_t};

use crate::backing::FarMemory;
use crate::backing::is_far;
use crate::caller::{Caller, export_with_caller};
use crate::glibc::say;
use crate::mode::{HEAP, Mode};
use crate::thread::{Thread, profile};
use crate::{glibc, job};

type Address = *mut c_void;

/// Smaller mappings are mostly guard pages, signal stacks and the like, and stay local.
const MIN_FAR_BYTES: usize = 256 << 10;
/// `PROT_NONE` is enforced on ranges up to this size.
const MAX_GUARD_BYTES: usize = 64 << 10;
/// Flags that say nothing of what a mapping means.
const INDIFFERENT_FLAGS: c_int = libc::MAP_NORESERVE | libc::MAP_POPULATE | libc::MAP_NONBLOCK;
const READ_WRITE: c_int = PROT_READ | PROT_WRITE;
const MADV_GUARD_INSTALL: c_int = 102;

/// The arguments of `mmap`.
#[derive(Clone, Copy)]
struct Map {
    address: Address,
    bytes: usize,
    protection: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: off_t,
}

/// `mmap` uses all six argument registers, so its [`Caller`] goes on the stack, as the seventh.
macro_rules! export_mmap {
    ($name:ident) => {
        #[unsafe(no_mangle)]
        #[unsafe(naked)]
        unsafe extern "C" fn $name(_: Address, _: usize, _: c_int, _: c_int, _: c_int, _: off_t) -> Address {
            std::arch::naked_asm!(
                ".cfi_startproc",
                "push qword ptr [rsp]",
                ".cfi_adjust_cfa_offset 8",
                "call {}",
                "pop rcx",
                ".cfi_adjust_cfa_offset -8",
                "ret",
                ".cfi_endproc",
                sym mmap_for,
            )
        }
    };
}

export_mmap!(mmap);
export_mmap!(mmap64);
export_with_caller!(munmap(address: Address, bytes: usize) -> c_int, "rdx" => munmap_for);
export_with_caller!(mprotect(address: Address, bytes: usize, protection: c_int) -> c_int, "rcx" => mprotect_for);
export_with_caller!(madvise(address: Address, bytes: usize, advice: c_int) -> c_int, "rcx" => madvise_for);
export_with_caller!(
    mremap(address: Address, bytes: usize, new_bytes: usize, flags: c_int, target: Address) -> Address, "r9" => mremap_for
);

unsafe extern "C" fn mmap_for(
    address: Address,
    bytes: usize,
    protection: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: off_t,
    caller: Caller,
) -> Address {
    let map = Map { address, bytes, protection, flags, descriptor, offset };
    let is_fixed = flags & (MAP_FIXED | libc::MAP_FIXED_NOREPLACE) != 0;
    let is_heap = map.may_be_far() && !is_fixed && bytes >= MIN_FAR_BYTES && caller.is_program();
    match far_heap(caller) {
        Some(heap) if is_fixed && is_far(address.addr()) => {
            as_address(emulate(address, bytes, |range| replace(heap, range, map)).map(|()| address.addr()))
        }
        Some(heap) if is_heap && !Thread::current().is_inside() => {
            let access = if protection == PROT_NONE { Access::Reserved } else { Access::Open };
            let tag = Thread::current().tag.get();
            as_address(emulate(ptr::null_mut(), bytes, |range| {
                heap.map(tag, range.len(), access).map_err(|why| errno_of(why.into(), bytes))
            }))
        }
        _ => {
            // SAFETY: the caller's contract is passed on.
            let start = unsafe { map.in_kernel() };
            if is_heap && start != MAP_FAILED {
                profile(|| farside_profiler::on_alloc(start.addr(), bytes));
            }
            start
        }
    }
}

impl Map {
    fn may_be_far(self) -> bool {
        self.flags & !(INDIFFERENT_FLAGS | MAP_FIXED) == MAP_PRIVATE | MAP_ANONYMOUS
            && matches!(self.protection, PROT_NONE | READ_WRITE)
    }

    unsafe fn in_kernel(self) -> Address {
        let Self { address, bytes, protection, flags, descriptor, offset } = self;
        let (protection, flags, descriptor) = (c_long::from(protection), c_long::from(flags), c_long::from(descriptor));
        // SAFETY: the caller's contract is passed on.
        returned_address(unsafe {
            libc::syscall(libc::SYS_mmap, address, bytes, protection, flags, descriptor, offset)
        })
    }
}

/// `MAP_FIXED` on part of a far mapping: how allocators commit and decommit.
fn replace(heap: &Heap<FarMemory>, range: Range<usize>, map: Map) -> Result<(), c_int> {
    if map.flags & MAP_FIXED == 0 {
        return Err(libc::EEXIST);
    }
    if !map.may_be_far() {
        say("refused to map a file, or shared or executable memory, over a far mapping");
        return Err(libc::ENOMEM);
    }
    heap.backing().cache.unguard(range.clone());
    let replaced = if map.protection == PROT_NONE {
        heap.close(range)
    } else {
        heap.open(range.clone()).map(|()| heap.backing().zero(range))
    };
    replaced.map_err(|error| errno_of(error, map.bytes))
}

unsafe extern "C" fn munmap_for(address: Address, bytes: usize, caller: Caller) -> c_int {
    match far_heap(caller).filter(|_| is_far(address.addr())) {
        Some(heap) => as_status(emulate(address, bytes, |range| {
            if range.is_empty() {
                return Err(libc::EINVAL);
            }
            heap.backing().cache.unguard(range.clone());
            heap.unmap(range);
            Ok(())
        })),
        None => {
            if caller.is_program() {
                profile(|| farside_profiler::on_free(address.addr()));
            }
            // SAFETY: the caller's contract is passed on.
            returned_status(unsafe { libc::syscall(libc::SYS_munmap, address, bytes) })
        }
    }
}

unsafe extern "C" fn mremap_for(
    address: Address,
    bytes: usize,
    new_bytes: usize,
    flags: c_int,
    target: Address,
    caller: Caller,
) -> Address {
    let onto_far = flags & libc::MREMAP_FIXED != 0 && is_far(target.addr());
    if is_inherited(address) {
        // Pages that the child has not fetched yet would become zeros.
        return as_address(Err(libc::ENOMEM));
    }
    let Some(heap) = far_heap(caller).filter(|_| is_far(address.addr()) || onto_far) else {
        // SAFETY: the caller's contract is passed on.
        let moved = unsafe { libc::syscall(libc::SYS_mremap, address, bytes, new_bytes, c_long::from(flags), target) };
        let moved = returned_address(moved);
        if moved != MAP_FAILED && new_bytes >= MIN_FAR_BYTES && caller.is_program() {
            profile(|| {
                farside_profiler::on_free(address.addr());
                farside_profiler::on_alloc(moved.addr(), new_bytes);
            });
        }
        return moved;
    };
    let tag = Thread::current().tag.get();
    as_address(emulate(address, bytes, |old| {
        if flags & !libc::MREMAP_MAYMOVE != 0 || old.is_empty() || new_bytes == 0 {
            return Err(libc::EINVAL);
        }
        let new_bytes = new_bytes.checked_next_multiple_of(PAGE_BYTES).ok_or(libc::EINVAL)?;
        heap.backing().cache.unguard(old.clone());
        heap.remap(old, tag, new_bytes, flags != 0).map_err(|error| match error {
            MappingError::NotMapped => libc::EFAULT,
            MappingError::Exhausted(_) if flags == 0 => libc::ENOMEM,
            error => errno_of(error, new_bytes),
        })
    }))
}

unsafe extern "C" fn mprotect_for(address: Address, bytes: usize, protection: c_int, caller: Caller) -> c_int {
    let Some(heap) = far_heap(caller).filter(|_| is_far(address.addr())) else {
        // SAFETY: the caller's contract is passed on.
        return returned_status(unsafe { libc::syscall(libc::SYS_mprotect, address, bytes, c_long::from(protection)) });
    };
    as_status(emulate(address, bytes, |range| {
        let cache = heap.backing().cache;
        // A large range is closed to give its memory up for a while, and not to catch accesses.
        if protection == PROT_NONE && range.len() > MAX_GUARD_BYTES {
            return Ok(());
        }
        match if protection == PROT_NONE { Ok(()) } else { heap.open(range.clone()) } {
            // What is not a mapping is a block from `malloc`, which is committed already.
            Ok(()) | Err(MappingError::NotMapped) => {}
            Err(error) => return Err(errno_of(error, bytes)),
        }
        if matches!(protection, PROT_WRITE | READ_WRITE) {
            cache.unguard(range);
            return Ok(());
        }
        farside_sections::stop();
        match (cache.guard(range, protection), protection & libc::PROT_EXEC) {
            (true, _) => Ok(()),
            (false, 0) => {
                static ONCE: Once = Once::new();
                ONCE.call_once(|| {
                    say("protected memory has to stay local, and there is too much; some is left writable")
                });
                Ok(())
            }
            (false, _) => Err(libc::ENOMEM),
        }
    }))
}

unsafe extern "C" fn madvise_for(address: Address, bytes: usize, advice: c_int, caller: Caller) -> c_int {
    if is_inherited(address) && matches!(advice, libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED) {
        // Pages that were merely dropped would be fetched from the parent again.
        let flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | libc::MAP_NORESERVE;
        // SAFETY: the caller has given up the contents.
        let zeros =
            unsafe { Map { address, bytes, protection: READ_WRITE, flags, descriptor: -1, offset: 0 }.in_kernel() };
        return if zeros == MAP_FAILED { -1 } else { 0 };
    }
    let Some(heap) = far_heap(caller).filter(|_| is_far(address.addr())) else {
        // SAFETY: the caller's contract is passed on.
        return returned_status(unsafe { libc::syscall(libc::SYS_madvise, address, bytes, c_long::from(advice)) });
    };
    as_status(emulate(address, bytes, |range| {
        match advice {
            libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED => {
                heap.backing().cache.unguard(range.clone());
                heap.backing().zero(range);
            }
            libc::MADV_FREE => heap.backing().discard(range),
            // These promise something that far memory does not do.
            libc::MADV_REMOVE | libc::MADV_WIPEONFORK | MADV_GUARD_INSTALL => return Err(libc::EINVAL),
            _ => {}
        }
        Ok(())
    }))
}

/// A job cannot promise to keep all of its memory local.
#[unsafe(no_mangle)]
extern "C" fn mlockall(flags: c_int) -> c_int {
    if matches!(Mode::get(), Mode::Far | Mode::Forked) {
        return as_status(Err(libc::ENOMEM));
    }
    // SAFETY: it takes no pointer.
    returned_status(unsafe { libc::syscall(libc::SYS_mlockall, c_long::from(flags)) })
}

/// Whether this is a job's forked child, and the address is in what was its parent's far memory.
fn is_inherited(address: Address) -> bool {
    Mode::get() == Mode::Forked && is_far(address.addr())
}

/// The heap, if the process is a job and the program is calling.
fn far_heap(caller: Caller) -> Option<&'static Heap<FarMemory>> {
    HEAP.get().filter(|_| Mode::get() == Mode::Far && caller.is_program())
}

/// Runs `call` inside the runtime on the whole pages that were named. Its error is an `errno`.
fn emulate<T>(address: Address, bytes: usize, call: impl FnOnce(Range<usize>) -> Result<T, c_int>) -> Result<T, c_int> {
    let start = address.addr();
    if !start.is_multiple_of(PAGE_BYTES) {
        return Err(libc::EINVAL);
    }
    let end = bytes.checked_next_multiple_of(PAGE_BYTES).and_then(|bytes| start.checked_add(bytes));
    Thread::current().inside(|| call(start..end.ok_or(libc::ENOMEM)?))
}

fn errno_of(error: MappingError, bytes: usize) -> c_int {
    if let MappingError::Exhausted(why) = error {
        job::report_refusal(bytes, &why);
    }
    libc::ENOMEM
}

fn as_status(result: Result<(), c_int>) -> c_int {
    result.map_err(glibc::set_errno).map_or(-1, |()| 0)
}

fn as_address(result: Result<usize, c_int>) -> Address {
    result.map_err(glibc::set_errno).map_or(MAP_FAILED, ptr::with_exposed_provenance_mut)
}

fn returned_status(returned: c_long) -> c_int {
    if returned == 0 { 0 } else { -1 }
}

fn returned_address(returned: c_long) -> Address {
    usize::try_from(returned).map_or(MAP_FAILED, ptr::with_exposed_provenance_mut)
}
