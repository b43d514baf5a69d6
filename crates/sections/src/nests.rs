//! The job's state for each nest that has run. A thread has one frame for each such state.
//!
//! Inlining makes copies of a loop, and a program may go from one to another in the middle of a sweep: the two halves
//! of a recursive split do. With a frame each, every change would throw away one batch and start another. So copies
//! that fetch into buffers share their state. That is as safe as entering one nest twice, since a frame knows nothing
//! of a nest but its description.

use std::ffi::{CStr, CString};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};

use farside_abi::{Access, Kind, Lookup, Nest, Section, Switching};
use farside_launch::{Governing, LoopStats};
use parking_lot::Mutex;

use crate::governing::ways::Governed;
use crate::job::Job;

pub(crate) struct NestState {
    /// Nests are numbered from zero.
    pub number: usize,
    pub governed: Governed,
    description: Description,
}

/// All that is said of a nest, but for the profile's estimates, in which copies differ.
#[derive(PartialEq)]
struct Description {
    sections: Vec<Outline>,
    accesses: Vec<Access>,
    runahead_count: u32,
    switching: Switching,
}

impl Description {
    /// Such as `job.c:12 Stream Gather`.
    fn name(&self) -> String {
        let site = self.sections.first().map(|section| section.site.to_string_lossy().into_owned());
        let kinds = self.sections.iter().map(|section| format!("{:?}", section.kind));
        site.into_iter().chain(kinds).collect::<Vec<_>>().join(" ")
    }
}

/// A [`Section`] without the profile's estimates.
#[derive(PartialEq)]
struct Outline {
    kind: Kind,
    runahead: u32,
    stride: i32,
    record_bytes: u32,
    lookup: Lookup,
    wanders: bool,
    is_random: bool,
    site: CString,
}

static ALL: Mutex<Vec<&'static NestState>> = Mutex::new(Vec::new());

static REFUSAL: OnceLock<fn() -> !> = OnceLock::new();
static HAS_ANY: AtomicBool = AtomicBool::new(false);

/// From now on no rewritten loop may run: `refuse` is called at once if one has, and otherwise before the first.
pub fn forbid_nests(refuse: fn() -> !) {
    REFUSAL.get_or_init(|| refuse);
    if has_entered_a_nest() {
        refuse();
    }
}

/// Whether any thread has run the rewritten version of a loop. It takes no lock.
pub fn has_entered_a_nest() -> bool {
    crate::job::Job::current().is_some() && HAS_ANY.load(SeqCst)
}

/// What each nest has cost in each way.
pub fn loop_stats() -> Vec<LoopStats> {
    ALL.lock().iter().flat_map(|known| known.governed.stats()).collect()
}

/// A nest's state, if it has run before.
#[inline]
pub(crate) fn find(nest: &Nest) -> Option<&'static NestState> {
    // SAFETY: only `record` stores here, and what it stores lives for ever.
    unsafe { nest.state.load(Acquire).cast::<NestState>().as_ref() }
}

/// A nest's state.
#[inline]
pub(crate) fn get(nest: &Nest) -> &'static NestState {
    find(nest).unwrap_or_else(|| record(nest))
}

#[cold]
fn record(nest: &Nest) -> &'static NestState {
    HAS_ANY.store(true, SeqCst);
    REFUSAL.get().inspect(|refuse| refuse());
    let (description, mut all) = (describe(nest), ALL.lock());
    let looks_ahead = description
        .sections
        .iter()
        .any(|section| matches!(section.kind, Kind::Stream | Kind::Fields | Kind::Gather | Kind::Shared));
    let copy = all.iter().copied().find(|other| looks_ahead && other.description == description);
    let known = find(nest).or(copy).unwrap_or_else(|| {
        let governing = Job::current().map_or(&Governing::Off, |job| &job.config.governing);
        let governed = Governed::new(description.name(), parts(nest).0, nest.switching, governing);
        let known = &*Box::leak(Box::new(NestState { number: all.len(), governed, description }));
        all.push(known);
        known
    });
    nest.state.store(std::ptr::from_ref(known).cast_mut().cast(), Release);
    known
}

/// A nest's sections and accesses.
pub(crate) fn parts(nest: &Nest) -> (&[Section], &[Access]) {
    // SAFETY: the pass emits these arrays with these lengths.
    unsafe {
        let sections = std::slice::from_raw_parts(nest.sections, nest.section_count as usize);
        (sections, std::slice::from_raw_parts(nest.accesses, nest.access_count as usize))
    }
}

fn describe(nest: &Nest) -> Description {
    let (sections, accesses) = parts(nest);
    // Every field is named, so that a new one cannot be forgotten.
    let section = |&Section { kind, runahead, stride, record_bytes, lookup, range_share, density, site }| {
        // SAFETY: the pass emits a C string.
        let site = unsafe { CStr::from_ptr(site) }.to_owned();
        Outline {
            kind,
            runahead,
            stride,
            record_bytes,
            lookup,
            wanders: range_share > 0.0,
            is_random: density > 0.0,
            site,
        }
    };
    Description {
        sections: sections.iter().map(section).collect(),
        accesses: accesses.to_vec(),
        runahead_count: nest.runahead_count,
        switching: nest.switching,
    }
}
