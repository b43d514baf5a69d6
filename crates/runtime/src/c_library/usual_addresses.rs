//! The job's code at addresses that its descendants use too, where the gate cannot stop every call that matters.
//!
//! That is the libraries that a program starts with, if it could not be given addresses of
//! its own, as under a hard limit on the stack. Such code is fixed, so it is searched once for the instructions that the gate would
//! miss. The rest of the libraries' range is then reserved, and the kernel puts later code where the gate sees it. Only a program
//! that dictates an address can still put code there, and that is noted.

use std::ffi::c_int;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use farside_abi::PAGE_BYTES;
use farside_gate::{Call, LOW_ADDRESSES, Verdict, bypass, instructions, main_stacks, usual_range_at};
use farside_shelter::proc::{self, Mapping};

use crate::c_library::glibc::{next, read_text, say};
use crate::c_library::{limits, symbols};
use crate::state::thread::Thread;

/// Code is read from its file in such pieces. Touching it in memory would count against the budget.
const PIECE_BYTES: usize = 64 << 10;
const CURE: &str = "Start the job without a hard limit on the stack (`ulimit -Hs`) and without `setarch -L`, and not by \
    an `exec` beside other threads";

/// A file that may do so unseen.
static MAY_SET_HANDLERS: OnceLock<String> = OnceLock::new();
/// The lowest address of a main stack from which the gate sees every handler being set.
static WATCHED_STACK: OnceLock<usize> = OnceLock::new();
static HAS_PLACED_CODE: AtomicBool = AtomicBool::new(false);

/// Reserves the range. Call it before the program runs.
pub(crate) fn prepare() -> io::Result<()> {
    let Some(usual) = mapping_area()? else { return Ok(()) };
    if limits::limits_addresses() {
        MAY_SET_HANDLERS.get_or_init(|| "under a hard `ulimit -v`, any library that it loads later".into());
        return Ok(());
    }
    reserve(&usual)
}

/// Searches the code. `unseen_offsets` are those that the filter lets pass. Call it before any tuned code runs.
pub(crate) fn survey(unseen_offsets: &[usize]) -> io::Result<()> {
    let maps = std::fs::read("/proc/self/maps")?;
    let has_call =
        |piece: &[u8]| unseen_offsets.iter().any(|&offset| instructions::has_call_returning_to(piece, offset));
    for code in programs_code(&maps) {
        // The gate stops every such call of an executable's.
        let is_unseen = !LOW_ADDRESSES.contains(&code.addresses.start) && usual_range_at(&code.addresses).is_some();
        if is_unseen && code.search(has_call).unwrap_or(true) {
            MAY_SET_HANDLERS.get_or_init(|| code.path.display().to_string());
        }
    }
    WATCHED_STACK.get_or_init(|| main_stacks().start);
    Ok(())
}

/// Whether the program has an instruction that may change its user, at an address where a local program could have its C library.
pub(crate) fn may_set_user_unseen() -> bool {
    let Ok(maps) = std::fs::read("/proc/self/maps") else { return true };
    let is_unseen =
        |code: &Code| LOW_ADDRESSES.contains(&code.addresses.start) || usual_range_at(&code.addresses).is_some();
    programs_code(&maps)
        .into_iter()
        .filter(is_unseen)
        .any(|code| code.search(instructions::may_set_user).unwrap_or(true))
}

/// The code of all files in the list `maps`, but for the C library, the dynamic linker and the runtime.
fn programs_code(maps: &[u8]) -> Vec<Code<'_>> {
    let mut code: Vec<_> = proc::mappings(maps).filter_map(Code::of).collect();
    // Their calls have stand-ins, or are the runtime's. An auditing library has another copy of the same files.
    // SAFETY: it is not called.
    let in_dynamic_linker = unsafe { next!(c"__tls_get_addr" as unsafe extern "C" fn()) } as usize;
    let functions = [symbols::in_glibc(c"_exit"), in_dynamic_linker, (survey as *const ()).addr()];
    let known = code.iter().filter(|code| functions.iter().any(|it| code.addresses.contains(it)));
    let known_paths = Vec::from_iter(known.map(|code| code.path));
    code.retain(|code| !known_paths.contains(&code.path));
    code
}

/// Whether a handler might be set without a stand-in, so that no tuned loop may run.
pub(crate) fn may_hide_handlers() -> bool {
    MAY_SET_HANDLERS.get().is_some()
}

/// Call it when tuned code has been loaded. It says once why that runs as if untuned, if it does.
pub(crate) fn explain_to_tuned_code() {
    static SAID: AtomicBool = AtomicBool::new(false);
    if let Some(name) = MAY_SET_HANDLERS.get().filter(|_| !SAID.swap(true, SeqCst)) {
        Thread::current().inside(|| say(format_args!(
            "this job runs as if untuned: {name} may set a signal's handler by an instruction that Farside cannot see at \
             the usual addresses of libraries. {CURE}"
        )));
    }
}

/// Whether the program has put code at a usual address since its start.
pub(crate) fn has_placed_code() -> bool {
    HAS_PLACED_CODE.load(SeqCst) || WATCHED_STACK.get().is_some_and(|&lowest| is_executable_stack(lowest - PAGE_BYTES))
}

/// A main stack never shrinks, so this also tells whether it has ever reached that page.
fn is_executable_stack(page: usize) -> bool {
    let mut residency = 0_u8;
    let probe = Call::new(libc::SYS_mincore, &[page, PAGE_BYTES, (&raw mut residency).expose_provenance()]);
    let is_it = |it: Mapping| it.is_main_stack() && it.rights.starts_with("rwx") && it.addresses.start <= page;
    // SAFETY: the call writes one byte. It fails if nothing is mapped there, which spares nearly every job the reading.
    unsafe { bypass(&probe) }.is_ok() && proc::mappings(read_text(c"/proc/self/maps").as_bytes()).any(is_it)
}

/// Notes a call that puts code at a usual address, or decides one that only suggests such an address.
pub(crate) fn serve(call: &Call, refuse: fn() -> !) -> Option<Verdict> {
    if !call.places_code_at_a_usual_address() {
        return None;
    }
    if call.number == libc::SYS_mmap && call.int(3) & (libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE) == 0 {
        let mut anywhere = *call;
        anywhere.arguments[0] = 0;
        // SAFETY: the mapping replaces nothing, and all of the program's threads have one table of descriptors.
        return Some(Verdict::Return(unsafe { bypass(&anywhere) }));
    }
    HAS_PLACED_CODE.store(true, SeqCst);
    // A later look might never come: an unseen handler can interrupt a loop while that holds one of our locks.
    farside_sections::forbid_nests(refuse);
    None
}

/// The usual range in which the kernel puts new mappings, if it does.
fn mapping_area() -> io::Result<Option<Range<usize>>> {
    let page = take_addresses(PAGE_BYTES)?;
    give_back(&page);
    Ok(usual_range_at(&page))
}

/// Takes every address in `usual` that the kernel would choose, in ever smaller pieces. So the stack keeps its room to grow.
fn reserve(usual: &Range<usize>) -> io::Result<()> {
    let mut bytes = usual.len().next_power_of_two();
    while bytes >= PAGE_BYTES {
        match take_addresses(bytes) {
            Ok(piece) if usual.start <= piece.start && piece.end <= usual.end => {
                let advice = [piece.start, bytes, libc::MADV_DONTDUMP as usize];
                // SAFETY: the advice changes no contents. Without it a debugger would write all of them to a core.
                let _ = unsafe { bypass(&Call::new(libc::SYS_madvise, &advice)) };
                continue;
            }
            Ok(piece) => give_back(&piece),
            Err(error) if bytes == PAGE_BYTES => return Err(error),
            Err(_) => {}
        }
        bytes /= 2;
    }
    Ok(())
}

fn take_addresses(bytes: usize) -> io::Result<Range<usize>> {
    const FLAGS: c_int = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: it replaces nothing.
    let start = unsafe { bypass(&Call::new(libc::SYS_mmap, &[0, bytes, 0, FLAGS as usize, usize::MAX])) };
    start.map(|start| start..start + bytes).map_err(io::Error::from_raw_os_error)
}

fn give_back(piece: &Range<usize>) {
    // SAFETY: it has just been taken, and nobody uses it.
    let _ = unsafe { bypass(&Call::new(libc::SYS_munmap, &[piece.start, piece.len()])) };
}

/// An executable mapping of a file.
struct Code<'a> {
    addresses: Range<usize>,
    offset: u64,
    path: &'a Path,
}

impl<'a> Code<'a> {
    fn of(mapping: Mapping<'a>) -> Option<Self> {
        Some(Self { path: mapping.code_path()?, offset: mapping.offset, addresses: mapping.addresses })
    }

    /// Whether `is_match` holds for any of its pieces, each of which begins a page.
    fn search(&self, is_match: impl Fn(&[u8]) -> bool) -> io::Result<bool> {
        // This finds the program even if it has been deleted.
        let program = Path::new("/proc/self/exe");
        let file = File::open(if program.read_link().is_ok_and(|it| it == self.path) { program } else { self.path })?;
        let mut buffer = vec![0; PIECE_BYTES + PAGE_BYTES];
        let bytes = usize::try_from(file.metadata()?.len().saturating_sub(self.offset)).map_err(io::Error::other)?;
        let bytes = bytes.min(self.addresses.len());
        // Pieces overlap, for the instructions that straddle their ends.
        for start in (0..bytes).step_by(PIECE_BYTES) {
            let piece = &mut buffer[..(bytes - start).min(PIECE_BYTES + PAGE_BYTES)];
            file.read_exact_at(piece, self.offset + start as u64)?;
            if is_match(piece) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
