//! What the pass emits, written by hand: a nest's description, and the fast paths of `fast_paths.ll`.

use std::sync::atomic::AtomicU32;

use farside_abi::{Access, Append, Kind, Nest, Scout, ScoutFunction, Section, Traced, View, Window};

unsafe extern "C" {
    fn farside_resume(nest: *const Nest) -> *mut Window;
    fn farside_leave(frame: *mut Window);
    fn farside_reach(window: *mut Window, address: usize, bytes: usize);
    fn farside_miss(window: *mut Window, address: usize) -> usize;
    fn farside_peek(window: *mut Window, address: usize) -> usize;
    fn farside_look_ahead(scout: *mut Scout, function: ScoutFunction, arguments: *const u8);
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
            farside_look_ahead(scout, Self::scout, std::ptr::from_ref(&(self, ahead)).cast());
        }
    }

    unsafe extern "C" fn scout(frame: *mut Window, arguments: *const u8) {
        let (this, ahead) = *arguments.cast::<(&Loop, &[Step])>();
        let scout = frame.add(this.accesses.len()).cast::<Scout>();
        for (at, &(access, address)) in ahead.iter().enumerate() {
            if at >= (*scout).limit {
                return;
            }
            (*scout).at = at;
            let (Access { section, stores, width, .. }, window) = (this.accesses[access], frame.add(access));
            if stores == 0 || this.sections[section as usize].kind == Kind::Gather {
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
                bytes.map(|bytes| bytes + within).inspect(|&bytes| {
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

unsafe fn traced(cell: usize, line: usize) -> Option<usize> {
    let cell = cell as *mut *const Traced;
    let entry = [*cell, (*cell).add(1)].into_iter().find(|&entry| (*entry).line == line)?;
    *cell = entry;
    Some((*entry).bytes)
}
