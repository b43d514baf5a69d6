//! Numbers for the nests that run. A thread has one frame for each number.
//!
//! Inlining makes copies of a loop, and a program may go from one to another in the middle of a sweep: the two halves of
//! a recursive split do. With a frame each, every change would throw away one look-ahead and start another. So copies
//! that fetch into buffers share a number. That is as safe as entering one nest twice, since a frame knows nothing of a
//! nest but its description.

use std::ffi::{CStr, CString};
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::{Access, Kind, Nest, Section};
use parking_lot::Mutex;

/// All that is said of a nest, but for the profile's estimates, in which copies differ.
#[derive(PartialEq)]
struct Description {
    sections: Vec<Outline>,
    accesses: Vec<Access>,
    scout_count: u32,
}

/// A [`Section`], in the same way.
#[derive(PartialEq)]
struct Outline {
    kind: Kind,
    scout: u32,
    stride: i32,
    line_bytes: u32,
    aligned: u32,
    wanders: bool,
    is_random: bool,
    site: CString,
}

/// By number, less one.
static DESCRIPTIONS: Mutex<Vec<Description>> = Mutex::new(Vec::new());

/// Whether any thread has run the rewritten version of a loop.
pub fn has_entered_a_nest() -> bool {
    !DESCRIPTIONS.lock().is_empty()
}

/// Never zero.
#[inline]
pub(crate) fn number_of(nest: &Nest) -> usize {
    match nest.number.load(Relaxed) {
        0 => assign(nest),
        number => number as usize,
    }
}

#[cold]
fn assign(nest: &Nest) -> usize {
    let (description, mut all) = (describe(nest), DESCRIPTIONS.lock());
    let looks_ahead = description
        .sections
        .iter()
        .any(|section| matches!(section.kind, Kind::Stream | Kind::Fields | Kind::Gather | Kind::Shared));
    let number = 1 + all.iter().take_while(|other| !looks_ahead || **other != description).count();
    if number > all.len() {
        all.push(description);
    }
    nest.number.store(u32::try_from(number).expect("a program has fewer nests"), Relaxed);
    number
}

fn describe(nest: &Nest) -> Description {
    // SAFETY: the pass emits these arrays with these lengths.
    let (sections, accesses) = unsafe {
        let sections = std::slice::from_raw_parts(nest.sections, nest.section_count as usize);
        (sections, std::slice::from_raw_parts(nest.accesses, nest.access_count as usize))
    };
    // Every field is named, so that a new one cannot be forgotten.
    let section = |&Section { kind, scout, stride, line_bytes, aligned, range_share, density, site }| {
        // SAFETY: the pass emits a C string.
        let site = unsafe { CStr::from_ptr(site) }.to_owned();
        Outline { kind, scout, stride, line_bytes, aligned, wanders: range_share > 0.0, is_random: density > 0.0, site }
    };
    Description {
        sections: sections.iter().map(section).collect(),
        accesses: accesses.to_vec(),
        scout_count: nest.scout_count,
    }
}
