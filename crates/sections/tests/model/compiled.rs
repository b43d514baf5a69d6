//! What the pass emits, written by hand: a nest's description, and the fast paths of `fast_paths.ll`.

use std::ops::Range;
use std::sync::atomic::AtomicU32;

use farside_abi::{Access, Append, Kind, Nest, Scout, ScoutFunction, Section, TraceHead, Traced, View, Window};

unsafe extern "C" {
    fn farside_resume(nest: *const Nest) -> *mut Window;
    fn farside_leave(frame: *mut Window);
    fn farside_reach(window: *mut Window, address: usize, bytes: usize);
    fn farside_miss(window: *mut Window, address: usize) -> usize;
    fn farside_peek(window: *mut Window, address: usize) -> usize;
    fn farside_look_ahead(
        scout: *mut Scout,
        function: ScoutFunction,
        arguments: *const u64,
        words: usize,
        resumes: u32,
    );
}

/// A rewritten loop with one scout.
pub struct Loop {
    nest: &'static Nest,
    pub sections: &'static [Section],
    pub accesses: &'static [Access],
    frame: *mut Window,
}

/// One access of one iteration.
pub type Step = (usize, usize);

impl Loop {
    pub fn new(sections: Vec<Section>, accesses: Vec<Access>) -> Self {
        let (sections, accesses) = (&*sections.leak(), &*accesses.leak());
        let nest = Box::leak(Box::new(Nest {
            number: AtomicU32::new(0),
            section_count: sections.len() as u32,
            access_count: accesses.len() as u32,
            scout_count: 1,
            sections: sections.as_ptr(),
            accesses: accesses.as_ptr(),
        }));
        Self { nest, sections, accesses, frame: std::ptr::null_mut() }
    }

    pub unsafe fn enter(&mut self) {
        self.frame = farside_resume(self.nest);
    }

    pub unsafe fn leave(&mut self) {
        farside_leave(self.frame);
    }

    /// The loop's header. The scout will predict `ahead`, one step an iteration.
    pub unsafe fn header(&self, ahead: &[Step]) {
        let scout = self.frame.add(self.accesses.len()).cast::<Scout>();
        (*scout).credit -= 1;
        if (*scout).credit < 0 {
            let Range { start, end } = ahead.as_ptr_range();
            let arguments = [self.nest as *const Nest as u64, start as u64, end as u64];
            farside_look_ahead(scout, Self::scout, arguments.as_ptr(), arguments.len(), 1);
        }
    }

    unsafe extern "C" fn scout(frame: *mut Window, arguments: *mut u8) {
        let [nest, step, end] = &mut *arguments.cast::<[usize; 3]>();
        let nest = &*(*nest as *const Nest);
        let scout = frame.add(nest.access_count as usize).cast::<Scout>();
        for at in (*scout).at.. {
            if *step == *end {
                return;
            }
            if at >= (*scout).limit {
                return (*scout).stopped = at;
            }
            let (access, address) = *(*step as *const Step);
            ((*scout).at, *step) = (at, *step + size_of::<Step>());
            let (Access { section, stores, width, .. }, window) = (*nest.accesses.add(access), frame.add(access));
            if stores == 0 || (*nest.sections.add(section as usize)).kind == Kind::Gather {
                match farside_peek(window, address) {
                    0 => (*scout).unfinished = 1,
                    bytes => drop(std::hint::black_box(
                        std::slice::from_raw_parts(bytes as *const u8, width as usize).to_vec(),
                    )),
                }
            }
        }
    }

    /// Where an access finds its bytes.
    pub unsafe fn pointer(&self, index: usize, address: usize) -> *mut u8 {
        let (access, window) = (self.accesses[index], self.frame.add(index));
        let (section, width) = (&self.sections[access.section as usize], access.width as usize);
        let Window { view, marks, table, shift, extent, trace, .. } = *window;
        let in_view = address.wrapping_sub(view.low) < view.span;
        let hit = match section.kind {
            Kind::Guard | Kind::Tile => {
                if !in_view {
                    farside_reach(window, address, width);
                }
                Some(address)
            }
            Kind::Stream => in_view.then(|| address.wrapping_add(view.base)),
            Kind::Fields => row(view, address, section.stride.unsigned_abs() as usize).map(|row| {
                if access.stores != 0 {
                    *((marks + row) as *mut u8) = u8::MAX;
                }
                view.base + row * view.pitch
            }),
            _ if in_view => Some(address),
            Kind::Scatter => None,
            Kind::Cursor => {
                let cursor = (table as *mut Append).add((address + width - 1) >> shift & extent);
                ((*cursor).next == address).then(|| {
                    (*cursor).next += width;
                    address.wrapping_add((*cursor).base)
                })
            }
            Kind::Gather => {
                let line = section.line_bytes as usize;
                let aligned = self.accesses.iter().any(|other| other.section == access.section && other.stores != 0);
                let within = if aligned { address % line } else { access.offset as usize };
                let bytes = (within + width <= line).then(|| traced(trace, address - within)).flatten();
                let place = |traced: Traced| {
                    if traced.number() == 0 { address } else { extent + traced.number() * line + within }
                };
                bytes.map(place).inspect(|&bytes| {
                    if bytes != address && access.stores != 0 {
                        ((bytes + marks) as *mut u8).write_bytes(u8::MAX, width);
                    }
                })
            }
        };
        hit.unwrap_or_else(|| farside_miss(window, address)) as *mut u8
    }
}

fn row(view: View, address: usize, stride: usize) -> Option<usize> {
    let distance = address.wrapping_sub(view.low);
    (distance.is_multiple_of(stride) && distance / stride < view.span).then_some(distance / stride)
}

unsafe fn traced(head: usize, line: usize) -> Option<Traced> {
    let cursor = &raw mut (*(head as *mut TraceHead)).cursor;
    let step = (0..2).find(|&step| (*(*cursor as *const Traced).add(step)).line() == line)?;
    if step > 0 {
        *cursor += size_of::<Traced>();
    }
    Some(*(*cursor as *const Traced))
}
