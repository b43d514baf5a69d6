//! The limits that the program sets are on what the program uses, and it sees them as it has set them.
//!
//! The runtime reserves terabytes of addresses. So the kernel's soft limits on the address space and the data are higher than the
//! program's by that much. Its hard limits are [`LIFTED`], and so are the soft ones while a runtime starts. The next program's
//! runtime knows them by that. A program that will have no runtime is given the true ones.
//!
//! A hard limit that the job has begun with cannot be lifted. It is a *ceiling*, under which the runtime reserves [less](AddressPlan). Both
//! of the kernel's limits then stay at the ceiling, and the program's own are only noted. They bound its far heap.
//! The next program's runtime finds the soft ones in the kernel, and the hard ones [in its environment](LowerHardLimits).
//!
//! Limits that are set for another process with a runtime are lifted too. They bound only its far heap, until its next `exec`.
//!
//! That process may be changing them too, or be about to lose its runtime, and neither can wait for the other, which may be stopped.
//! So each writes first and looks afterwards: the target shows an [`ExecNotice`] before it reads its limits for the last time, and the
//! setter looks for one after it has lifted them. At least one sees the other, and sets the true ones. An `exec` by a bare instruction
//! shows no notice, so [the gatekeeper](farside_gate::limits) sets them when the next program starts.
//!
//! Likewise if it is about to gain a runtime: a step reserves its far addresses and then looks for [`UNDECIDED`], and the setter writes
//! that and then looks for the addresses.

use std::ffi::{CStr, c_int};
use std::fmt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use farside_abi::FAR_BASE;
use farside_cache::{AddressPlan, MAX_POOL_BYTES, StartError};
use farside_gate::limits::{LIFTED, VAST, is_lifted};
use farside_gate::{Call, bypass};
use libc::{RLIM_INFINITY, RLIMIT_AS, RLIMIT_DATA, RLIMIT_NOFILE};

use crate::c_library::glibc::{read_memory, write_memory};

type Resource = libc::__rlimit_resource_t;
/// The soft and the hard one.
type Limits = [u64; 2];

/// For what the runtime maps after its start.
const SLACK_BYTES: u64 = 64 << 20;
/// The soft limit of a process for which another may be about to set true ones. It limits nothing, and is below any lifted hard one.
const UNDECIDED: u64 = LIFTED - 1;

/// A limit on memory, the column of `/proc/self/statm` that it applies to, and the runtime's part of that.
struct Shifted {
    resource: Resource,
    size_column: usize,
    shift_bytes: AtomicU64,
    ceiling: OnceLock<Ceiling>,
    /// The previous program's hard limit, if that was below its ceiling.
    inherited_hard: AtomicU64,
}

struct Ceiling {
    bytes: u64,
    /// The program's own limits.
    programs: [AtomicU64; 2],
}

static SHIFTED: [Shifted; 2] = [Shifted::new(RLIMIT_AS, 0), Shifted::new(RLIMIT_DATA, 5)];
/// Unless there is no ceiling.
static PLAN: OnceLock<AddressPlan> = OnceLock::new();
/// Whether this process has set or inherited any. If not, a filter might forbid the calls for them.
static ARE_SET: AtomicBool = AtomicBool::new(false);

/// The lower of the program's own soft limits on its address space and its data. The kernel cannot count far memory against them.
static MAX_BYTES: AtomicU64 = AtomicU64::new(RLIM_INFINITY);

/// As this process has inherited or set it. It makes no system call.
pub(crate) fn most_bytes() -> Option<u64> {
    Some(MAX_BYTES.load(Relaxed)).filter(|&bytes| bytes != RLIM_INFINITY)
}

/// Another process may have set it.
pub(crate) fn most_bytes_now() -> Option<u64> {
    let soft = |limit: &Shifted| Some(limit.as_the_programs(exchange(limit.resource, None).ok()?)[0]);
    SHIFTED.iter().filter_map(soft).min().or(most_bytes()).filter(|&bytes| bytes != RLIM_INFINITY)
}

/// What this process reserves.
pub(crate) fn plan() -> &'static AddressPlan {
    PLAN.get().unwrap_or(&AddressPlan::UNLIMITED)
}

pub(crate) fn has_ceiling() -> bool {
    PLAN.get().is_some()
}

pub(crate) fn ceiling_bytes(resource: Resource) -> Option<u64> {
    SHIFTED.iter().find(|limit| limit.resource == resource)?.ceiling.get().map(|ceiling| ceiling.bytes)
}

/// Whether the ceiling also counts the addresses that are only reserved.
pub(crate) fn limits_addresses() -> bool {
    ceiling_bytes(RLIMIT_AS).is_some()
}

/// The lower of the kernel's hard limits for `process`, unless both are lifted or infinite.
fn true_hard_limit(process: usize) -> Option<u64> {
    let limits = SHIFTED.iter().filter_map(|limit| exchange_with(process, limit.resource, None).ok());
    limits.map(|[_, hard]| hard).filter(|&hard| hard < VAST).min()
}

/// Takes the hard limits that this program has begun with for its ceiling. Call it before anything is reserved.
pub(crate) fn adopt_ceiling() -> Result<(), StartError> {
    let Some(bytes) = true_hard_limit(0) else { return Ok(()) };
    let plan = AddressPlan::under(bytes)?;
    PLAN.get_or_init(|| plan);
    for limit in &SHIFTED {
        if let Ok([soft, hard @ ..VAST]) = exchange(limit.resource, None) {
            let programs = [soft, hard.min(limit.inherited_hard.load(Relaxed))];
            limit.ceiling.get_or_init(|| Ceiling { bytes: hard, programs: programs.map(AtomicU64::new) });
        }
    }
    Ok(())
}

/// Like [`adopt_ceiling`], for a step. If its limit is lower than the whole job's, which the `gatekeeper` has too, it is left all of that.
pub(crate) fn adopt_jobs_ceiling(gatekeeper: i32) {
    let jobs = || usize::try_from(gatekeeper).ok().filter(|&id| id > 0).and_then(true_hard_limit);
    if true_hard_limit(0).is_some_and(|own| jobs().is_some_and(|jobs| own >= jobs)) {
        let _ = adopt_ceiling();
    }
}

/// The hard limits that the program has set below its ceiling, which the kernel does not know. They end the value of the variable by
/// which the next program joins the job. Without any it prints nothing.
pub(crate) struct LowerHardLimits;

impl LowerHardLimits {
    const SEPARATOR: char = '<';
    /// The longest that they can be in print.
    pub(crate) const MAX_TEXT_BYTES: usize = 2 * 21;

    /// Notes those that end `value`, and returns what comes before them.
    pub(crate) fn inherit(value: &str) -> &str {
        let mut parts = value.split(Self::SEPARATOR);
        let rest = parts.next().unwrap_or(value);
        for (limit, hard) in SHIFTED.iter().zip(parts) {
            limit.inherited_hard.store(hard.parse().unwrap_or(RLIM_INFINITY), Relaxed);
        }
        rest
    }
}

impl fmt::Display for LowerHardLimits {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        let limits = SHIFTED.each_ref().map(|limit| limit.ceiling.get().and_then(Ceiling::lower_hard_limit));
        if limits.iter().any(Option::is_some) {
            for hard in limits {
                write!(to, "{}{}", Self::SEPARATOR, hard.unwrap_or(RLIM_INFINITY))?;
            }
        }
        Ok(())
    }
}

impl Ceiling {
    fn lower_hard_limit(&self) -> Option<u64> {
        Some(self.programs[1].load(Relaxed)).filter(|&hard| hard < self.bytes)
    }
}

impl Shifted {
    const fn new(resource: Resource, size_column: usize) -> Self {
        Self {
            resource,
            size_column,
            shift_bytes: AtomicU64::new(0),
            ceiling: OnceLock::new(),
            inherited_hard: AtomicU64::new(RLIM_INFINITY),
        }
    }

    /// The lowest of the kernel's limits under which a runtime can start.
    fn least_bytes(&self) -> u64 {
        self.ceiling.get().map_or(farside_abi::FAR_RANGE.len() as u64, |ceiling| ceiling.bytes)
    }

    fn as_the_programs(&self, [soft, hard]: Limits) -> Limits {
        if let Some(Ceiling { bytes, programs }) = self.ceiling.get() {
            // Others are true ones, which have been set from outside or for an `exec`.
            return if [soft, hard] == [*bytes; 2] {
                programs.each_ref().map(|it| it.load(Relaxed))
            } else {
                [soft, hard]
            };
        }
        let less = |limit: u64, shift| limit.checked_sub(shift).filter(|&rest| rest < VAST);
        let soft = less(soft, LIFTED).or(less(soft, self.shift_bytes.load(Relaxed))).unwrap_or(soft);
        [soft, less(hard, LIFTED).unwrap_or(hard)]
    }

    /// Gives the kernel what `encode` makes of the program's limits and the kernel's hard one. Returns the program's soft limit.
    ///
    /// Another process may set them meanwhile, and its limits then win.
    fn rewrite(&self, encode: impl Fn(Limits, u64) -> Limits) -> u64 {
        let Ok(mut kernels) = exchange(self.resource, None) else { return RLIM_INFINITY };
        let mut programs = self.as_the_programs(kernels);
        loop {
            let new = encode(programs, kernels[1]);
            if new == kernels {
                return programs[0];
            }
            // `found` is what the kernel had just before the attempt, and `now` what it has after.
            let (found, now) = match exchange(self.resource, Some(new)) {
                Ok(old) => (old, new),
                Err(_) => exchange(self.resource, None).map_or((kernels, kernels), |unchanged| (unchanged, unchanged)),
            };
            if found == kernels {
                return programs[0];
            }
            (programs, kernels) = (self.as_the_programs(found), now);
        }
    }

    /// Makes the kernel's soft limit so much higher than the program's, which it returns.
    fn shift_by(&self, bytes: u64) -> u64 {
        match self.ceiling.get() {
            Some(_) => self.rewrite(|_, hard| [hard, hard]),
            None => self.rewrite(|[soft, _], hard| [more(soft, bytes).min(hard), hard]),
        }
    }

    /// Gives the program these limits, and returns its old ones. The child of a `vfork` has no memory of its own to note them in.
    fn set(&self, [soft, hard]: Limits, has_own_memory: bool) -> Result<Limits, c_int> {
        let Some(ceiling) = self.ceiling.get() else {
            let shifted = [more(soft, self.shift_bytes.load(Relaxed)), more(hard, LIFTED)];
            return exchange(self.resource, Some(shifted)).map(|old| self.as_the_programs(old));
        };
        let kernels = exchange(self.resource, None)?;
        let old = self.as_the_programs(kernels);
        if !has_own_memory || kernels[1] != ceiling.bytes || hard > ceiling.bytes {
            return exchange(self.resource, Some([soft, hard])).map(|_| old);
        }
        if hard > old[1] {
            return Err(libc::EPERM);
        }
        for (noted, limit) in ceiling.programs.iter().zip([soft, hard]) {
            noted.store(limit, Relaxed);
        }
        Ok(old)
    }
}

/// Whether a seccomp filter would kill a thread for showing an [`ExecNotice`].
pub(crate) static FORBIDS_RENAMING: AtomicBool = AtomicBool::new(false);

/// Tells other processes that this one is about to run a program without the runtime.
///
/// It is the calling thread's name. A forked child, the child of a `vfork` and a process without `/proc` or a free descriptor can all
/// set that, and the kernel replaces it only after the `exec` has replaced the mappings.
pub(crate) struct ExecNotice {
    old_name: [u8; 16],
}

impl ExecNotice {
    const NAME: &CStr = c"(leaving job)";

    pub(crate) fn show() -> Option<Self> {
        let mut old_name = [0; _];
        let get = Call::new(libc::SYS_prctl, &[libc::PR_GET_NAME as usize, old_name.as_mut_ptr().expose_provenance()]);
        // SAFETY: no name is longer.
        let has_name = !FORBIDS_RENAMING.load(Relaxed) && unsafe { bypass(&get) }.is_ok();
        (has_name && rustix::thread::set_name(Self::NAME).is_ok()).then(|| Self { old_name })
    }

    /// Whether the process with this folder in `/proc` has one.
    fn is_shown_by(folder: &Path) -> bool {
        farside_shelter::privately(|| {
            let threads = std::fs::read_dir(folder.join("task")).into_iter().flatten().flatten();
            let mut names = threads.flat_map(|thread| std::fs::read(thread.path().join("comm")));
            names.any(|name| name.trim_ascii_end() == Self::NAME.to_bytes())
        })
    }
}

impl Drop for ExecNotice {
    fn drop(&mut self) {
        let _ = CStr::from_bytes_until_nul(&self.old_name).map(rustix::thread::set_name);
    }
}

fn more(limit: u64, shift: u64) -> u64 {
    if limit < VAST { limit + shift } else { limit }
}

/// True limits that leave no room for a runtime stay as they are.
fn lift() {
    for limit in &SHIFTED {
        limit.rewrite(|[soft, _], hard| match limit.ceiling.get() {
            _ if hard < limit.least_bytes() => [soft, hard],
            Some(_) => [hard, hard],
            None => [more(soft, LIFTED).min(hard), hard],
        });
    }
}

/// Returns the lower of the program's soft limits.
fn lower() -> u64 {
    SHIFTED.iter().map(|limit| limit.shift_by(limit.shift_bytes.load(Relaxed))).fold(RLIM_INFINITY, u64::min)
}

/// Whether the hard limits let a runtime start. A supervisor may have set true ones just after this program's `exec`.
pub(crate) fn allow_a_start() -> bool {
    SHIFTED.iter().all(|limit| !exchange(limit.resource, None).is_ok_and(|[_, hard]| hard < limit.least_bytes()))
}

/// The start of a runtime, during which the soft limits are lifted.
pub(crate) struct Start {
    mapped_bytes: [u64; 2],
}

impl Start {
    pub(crate) fn begin() -> Self {
        lift();
        Self { mapped_bytes: measure_mappings() }
    }

    /// False if another process has set true limits since, or may be about to. Ask once the far addresses are reserved: whoever comes
    /// later sees those. If the answer is no, release them and [`stay_local`].
    pub(crate) fn may_go_on(&self) -> bool {
        let is_in_the_way = |limit: &Shifted| {
            exchange(limit.resource, None).is_ok_and(|[soft, _]| soft == UNDECIDED || soft < limit.least_bytes())
        };
        !SHIFTED.iter().any(is_in_the_way)
    }

    /// Leaves out of the limits what has been mapped meanwhile.
    pub(crate) fn finish(self) {
        let mapped_bytes = farside_shelter::privately(measure_mappings);
        for ((limit, before), after) in SHIFTED.iter().zip(self.mapped_bytes).zip(mapped_bytes) {
            limit.shift_bytes.fetch_add(after.saturating_sub(before) + SLACK_BYTES, Relaxed);
        }
        MAX_BYTES.store(lower(), Relaxed);
        ARE_SET.fetch_or(most_bytes().is_some(), Relaxed);
    }
}

/// The figure for the data includes the main stack, which a start hardly changes.
fn measure_mappings() -> [u64; 2] {
    let sizes = crate::c_library::glibc::read_text(c"/proc/self/statm");
    let pages = |limit: &Shifted| sizes.split(' ').nth(limit.size_column)?.parse::<u64>().ok();
    SHIFTED.each_ref().map(|limit| pages(limit).unwrap_or(0) * farside_abi::PAGE_BYTES as u64)
}

/// Starts a runtime, and leaves out of the limits what that maps.
pub(crate) fn around_start<T>(work: impl FnOnce() -> T) -> T {
    let start = Start::begin();
    let result = work();
    start.finish();
    result
}

/// Gives the true limits to a step that was invited, and will have no runtime after all.
pub(crate) fn stay_local() {
    for limit in &SHIFTED {
        limit.rewrite(|programs, _| programs.map(|bytes| bytes.min(limit.inherited_hard.load(Relaxed))));
    }
}

/// Makes the `exec` of a program that will have the runtime.
pub(crate) fn around_exec<T>(exec: impl FnOnce() -> T) -> T {
    farside_shelter::restore_file_limit();
    if !ARE_SET.load(Relaxed) {
        return exec();
    }
    for limit in &SHIFTED {
        match limit.ceiling.get() {
            // The next runtime learns the soft one so, and needs the whole ceiling.
            Some(_) => limit.rewrite(|[soft, _], hard| [soft, hard]),
            None => limit.shift_by(LIFTED),
        };
    }
    (exec(), lower()).0
}

/// Call it before an `exec` that the program makes by itself, and whose outcome is unknown here.
pub(crate) fn before_bare_exec(may_ask: bool, may_succeed: impl FnOnce() -> bool) {
    let is_shifted = |limit: &Shifted| exchange(limit.resource, None).is_ok_and(|it| limit.as_the_programs(it) != it);
    if (may_ask || ARE_SET.load(Relaxed)) && SHIFTED.iter().any(is_shifted) && may_succeed() {
        make_true();
    }
}

/// Makes the `exec` of a program that will have no runtime. Another process may have set the limits, which shows only if this one
/// `may_ask` the kernel.
///
/// A hard limit cannot be lifted again without privilege. So if the `exec` fails although it `may_succeed`, this process may be
/// unable to map any more.
pub(crate) fn around_stock_exec(may_ask: bool, may_succeed: impl FnOnce() -> bool, exec: impl FnOnce()) {
    farside_shelter::restore_file_limit();
    if !((may_ask || ARE_SET.load(Relaxed)) && may_succeed()) {
        return exec();
    }
    let notice = ExecNotice::show();
    make_true();
    exec();
    drop(notice);
    for limit in &SHIFTED {
        match limit.ceiling.get() {
            Some(_) => limit.shift_by(0),
            None => limit.rewrite(|[soft, hard], _| [more(soft, limit.shift_bytes.load(Relaxed)), more(hard, LIFTED)]),
        };
    }
}

/// Gives the kernel the program's own limits.
fn make_true() {
    for limit in &SHIFTED {
        limit.rewrite(|programs, _| programs);
    }
}

/// Sets another process's limits, lifted if that has a runtime and keeps it. Returns the kernel's old ones.
fn set_for_another(process: usize, resource: Resource, new: Limits) -> Result<Limits, c_int> {
    let folder = format!("/proc/{process}");
    // A step that wakes gives up its reservation of the far addresses just before it maps them, and that of the pool just after.
    let has_runtime = || has_mapping_at(folder.as_ref(), &[FAR_BASE - MAX_POOL_BYTES, FAR_BASE]);
    let keeps_runtime = || !ExecNotice::is_shown_by(folder.as_ref()) && has_runtime();
    let (set, lifted) = (|new| exchange_with(process, resource, Some(new)), new.map(|limit| more(limit, LIFTED)));
    if has_ceiling() {
        return set(new);
    }
    // The first that succeeds tells the old limits.
    let mut old = Err(libc::EPERM);
    let mut has_kept_runtime = keeps_runtime();
    loop {
        if has_kept_runtime {
            old = old.or(set(lifted));
            // One look can miss the notice: a thread other than the first changes its id for its `exec`.
            if keeps_runtime() && keeps_runtime() {
                return old;
            }
        }
        // No runtime starts under a true hard limit.
        if exchange_with(process, resource, None).is_ok_and(|[_, hard]| hard >= VAST) {
            old = old.or(set([UNDECIDED, lifted[1]]));
        }
        has_kept_runtime = keeps_runtime();
        if !has_kept_runtime {
            return old.or(set(new));
        }
    }
}

/// Whether the process with this folder in `/proc` has them reserved.
pub(crate) fn has_far_addresses(folder: &Path) -> bool {
    has_mapping_at(folder, &[FAR_BASE])
}

fn has_mapping_at(folder: &Path, starts: &[usize]) -> bool {
    let list = farside_shelter::privately(|| std::fs::read(folder.join("maps"))).unwrap_or_default();
    farside_shelter::proc::mappings(&list).any(|mapping| starts.contains(&mapping.addresses.start))
}

/// The id of the process whose limits a call concerns, or 0 for this one.
fn process_of(call: &Call) -> usize {
    let is_another =
        call.number == libc::SYS_prlimit64 && call.int(0) != 0 && call.int(0).cast_unsigned() != std::process::id();
    if is_another { call.int(0).cast_unsigned() as usize } else { 0 }
}

/// The resource, and the addresses of the new and the old limits, if a call concerns a limit on memory, or this process's on files.
fn arguments(call: &Call) -> Option<(Resource, usize, usize)> {
    let arguments = match call.number {
        libc::SYS_setrlimit => (call.int(0).cast_unsigned(), call.arguments[1], 0),
        libc::SYS_prlimit64 => (call.int(1).cast_unsigned(), call.arguments[2], call.arguments[3]),
        _ => return None,
    };
    let is_ours =
        matches!(arguments.0, RLIMIT_AS | RLIMIT_DATA) || arguments.0 == RLIMIT_NOFILE && process_of(call) == 0;
    is_ours.then_some(arguments)
}

fn as_the_programs(resource: Resource, kernels: Limits) -> Limits {
    let limit = SHIFTED.iter().find(|limit| limit.resource == resource);
    limit.map_or_else(|| farside_shelter::as_the_programs(kernels), |limit| limit.as_the_programs(kernels))
}

/// Another process's limits as its program has them. Only lifted ones show that it has a runtime.
fn as_anothers(resource: Resource, kernels: Limits) -> Limits {
    if kernels.into_iter().any(is_lifted) { as_the_programs(resource, kernels) } else { kernels }
}

/// Corrects the limits that the kernel has told the program.
///
/// # Safety
/// The call must just have succeeded.
pub(crate) unsafe fn amend(call: &Call) {
    if let Some((resource, _, old @ 1..)) = arguments(call) {
        let old = std::ptr::with_exposed_provenance_mut::<Limits>(old);
        let correct = if process_of(call) == 0 { as_the_programs } else { as_anothers };
        // SAFETY: the kernel has written them there.
        unsafe { old.write_unaligned(correct(resource, old.read_unaligned())) };
    }
}

/// A call that sets one of these limits.
pub(crate) struct Change {
    pub(crate) resource: Resource,
    pub(crate) new: Limits,
    old_address: usize,
    process: usize,
}

impl Change {
    /// `None` also if the new limits are unreadable or invalid, which the kernel will say.
    pub(crate) fn of(call: &Call) -> Option<Self> {
        let ((resource, new_address, old_address), mut bytes) = (arguments(call)?, [[0; size_of::<u64>()]; 2]);
        read_memory(new_address, bytes.as_flattened_mut()).filter(|&read_bytes| read_bytes == size_of::<Limits>())?;
        let [soft, hard] = bytes.map(u64::from_ne_bytes);
        (soft <= hard).then_some(Self { resource, new: [soft, hard], old_address, process: process_of(call) })
    }

    /// `has_own_memory` is false in the child of a `vfork`. The error is an `errno`.
    pub(crate) fn make(&self, has_own_memory: bool) -> Result<usize, c_int> {
        let Self { resource, old_address, process, .. } = *self;
        let old = match SHIFTED.iter().find(|limit| limit.resource == resource) {
            Some(_) if process != 0 => as_anothers(resource, set_for_another(process, resource, self.new)?),
            Some(limit) => {
                let old = limit.set(self.new, has_own_memory)?;
                ARE_SET.store(true, Relaxed);
                has_own_memory.then(|| MAX_BYTES.store(lower(), Relaxed));
                old
            }
            None => farside_shelter::change_file_limit(|| exchange(resource, Some(self.new)))?,
        };
        let is_told = old_address == 0 || write_memory(old_address, old.map(u64::to_ne_bytes).as_flattened());
        if is_told { Ok(0) } else { Err(libc::EFAULT) }
    }
}

/// Returns the kernel's old limits.
fn exchange(resource: Resource, new: Option<Limits>) -> Result<Limits, c_int> {
    exchange_with(0, resource, new)
}

fn exchange_with(process: usize, resource: Resource, new: Option<Limits>) -> Result<Limits, c_int> {
    let (mut old, new) = ([0; 2], new.as_ref().map_or(0, |new| new.as_ptr().expose_provenance()));
    let arguments = [process, resource as usize, new, old.as_mut_ptr().expose_provenance()];
    // SAFETY: each is an `rlimit`, or null.
    unsafe { bypass(&Call::new(libc::SYS_prlimit64, &arguments)) }.map(|_| old)
}
