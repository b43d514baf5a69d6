//! What the pass emits, written by hand: a nest's description, and the fast paths of `fast_paths.ll`.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicPtr, AtomicU64};

use farside_abi::{
    Access, AccessSlot, Append, Header, INDEX_FACTOR, IndexHead, Kind, LINE_BYTES, LogHead, NO_RUNAHEAD, Nest, Order,
    Route, Runahead, Section, TraceHead, Traced, View,
};

unsafe extern "C" {
    fn farside_resume(nest: *const Nest) -> *mut AccessSlot;
    fn farside_poll(frame: *mut AccessSlot, nest: *const Nest, may_switch: bool) -> *mut AccessSlot;
    fn farside_leave(frame: *mut AccessSlot);
    fn farside_reach(window: *mut AccessSlot, address: usize, bytes: usize);
    fn farside_miss(window: *mut AccessSlot, address: usize) -> usize;
    fn farside_validate(window: *mut AccessSlot, address: usize) -> u32;
    fn farside_peek(window: *mut AccessSlot, address: usize, order: Order) -> usize;
    fn farside_look_ahead(runahead: *mut Runahead, route: &Route, arguments: *const u64);
    pub fn farside_load(address: usize, bytes: usize, into: *mut u8);
    pub fn farside_store(address: usize, bytes: usize, from: *const u8);
}

static ROUTE: Route = Route {
    function: Loop::runahead,
    argument_words: 4,
    record_bytes: 16,
    goes_on: 1,
    branches: 0,
    relieves: NO_RUNAHEAD,
    is_apart: 0,
};

/// A step that waits.
type Record = (*const Step, Order);

/// A rewritten loop, with the runahead slices that its sections and forecasts name.
pub struct Loop {
    nest: &'static Nest,
    pub sections: &'static [Section],
    pub accesses: &'static [Access],
    frame: *mut AccessSlot,
}

/// One access of one iteration.
pub type Step = (usize, usize);

impl Loop {
    pub fn new(sections: Vec<Section>, accesses: Vec<Access>) -> Self {
        let (sections, accesses) = (&*sections.leak(), &*accesses.leak());
        let runaheads =
            sections.iter().map(|section| section.runahead).chain(accesses.iter().map(|access| access.forecaster));
        let nest = Box::leak(Box::new(Nest {
            state: AtomicPtr::default(),
            may_switch: 0,
            section_count: sections.len() as u32,
            access_count: accesses.len() as u32,
            runahead_count: runaheads.filter(|&runahead| runahead != NO_RUNAHEAD).max().unwrap_or(0) + 1,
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

    /// Counts an iteration.
    pub unsafe fn poll(&self) {
        let header = self.frame.sub(1).cast::<Header>();
        (*header).countdown -= 1;
        if (*header).countdown < 0 {
            assert_eq!(farside_poll(self.frame, self.nest, false), self.frame);
        }
    }

    /// The loop's header. The slices will predict `ahead`, one step an iteration.
    pub unsafe fn header(&self, ahead: &[Step]) {
        self.poll();
        for number in (0..self.nest.runahead_count as usize).rev() {
            let runahead = self.frame.add(self.accesses.len() + number).cast::<Runahead>();
            (*runahead).credit -= 1;
            if (*runahead).credit < 0 {
                let Range { start, end } = ahead.as_ptr_range();
                let arguments = [self.nest as *const Nest as u64, number as u64, start as u64, end as u64];
                farside_look_ahead(runahead, &ROUTE, arguments.as_ptr());
            }
        }
    }

    unsafe extern "C" fn runahead(frame: *mut AccessSlot, arguments: *mut u8) {
        let [nest, number, step, end] = &mut *arguments.cast::<[usize; 4]>();
        let (nest, number) = (&*(*nest as *const Nest), *number);
        let accesses = std::slice::from_raw_parts(nest.accesses, nest.access_count as usize);
        let runahead = frame.add(accesses.len() + number).cast::<Runahead>();
        // False if it has to wait, and there is no room for its record.
        let visit = |(step, order): Record| {
            let (access, address) = *step;
            let Access { section, stores, width, offset, .. } = accesses[access];
            let spec = &*nest.sections.add(section as usize);
            (*runahead).at = order.iteration();
            let is_forecast = |other: &Access| other.section == section && other.forecaster as usize == number;
            if let Some(forecast) = accesses.iter().position(is_forecast) {
                farside_peek(frame.add(forecast), address - offset as usize, order);
            } else if spec.runahead as usize == number
                && (stores == 0 || matches!(spec.kind, Kind::Gather | Kind::Shared))
            {
                match farside_peek(frame.add(access), address, order) {
                    0 if (*runahead).records >= (*runahead).records_end => return false,
                    0 => {
                        ((*runahead).records as *mut Record).write((step, order));
                        (*runahead).records += size_of::<Record>();
                    }
                    bytes => drop(std::hint::black_box(
                        std::slice::from_raw_parts(bytes as *const u8, width as usize).to_vec(),
                    )),
                }
            }
            true
        };
        if (*runahead).waiting == 0 {
            for at in ((*runahead).at..).take_while(|&at| at < (*runahead).limit) {
                if *step == *end || !visit((*step as *const Step, Order::of(at as u16))) {
                    return;
                }
                *step += size_of::<Step>();
            }
        } else {
            let records = ((*runahead).waiting..).step_by(size_of::<Record>());
            if !records.take_while(|&at| at < (*runahead).waiting_end).all(|at| visit((at as *const Record).read())) {
                return;
            }
        }
        (*runahead).paused = 1;
    }

    /// An atomic load of a word from a gather, and whether a buffer served it.
    #[allow(dead_code, reason = "the model has no atomics")]
    pub unsafe fn load_atomically(&self, index: usize, address: usize) -> (u64, bool) {
        let found = self.pointer(index, address);
        let copy = (found as usize != address).then(|| found.cast::<u64>().read_unaligned());
        match copy.filter(|_| farside_validate(self.frame.add(index), address) != 0) {
            Some(value) => (value, true),
            None => (AtomicU64::from_ptr(address as *mut u64).load(SeqCst), false),
        }
    }

    /// Where an access finds its bytes.
    pub unsafe fn pointer(&self, index: usize, address: usize) -> *mut u8 {
        let (access, window) = (self.accesses[index], self.frame.add(index));
        let (section, width) = (&self.sections[access.section as usize], access.width as usize);
        let AccessSlot { view, marks, table, shift, mask, trace, .. } = *window;
        let in_view = address.wrapping_sub(view.low) < view.span;
        let hit = match section.kind {
            Kind::ListRanking => unreachable!("only a runahead uses a trail"),
            Kind::Guard | Kind::Tile | Kind::Shared => {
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
            Kind::Gather if section.aligned != 0 => {
                let view =
                    if in_view { Some(view) } else { indexed(window, address, width, section.line_bytes as usize) };
                view.map(|view| address.wrapping_add(view.base)).inspect(|&bytes| {
                    if bytes != address && access.stores != 0 {
                        ((bytes + marks) as *mut u8).write_bytes(u8::MAX, width);
                    }
                })
            }
            _ if in_view => Some(address),
            Kind::Scatter => {
                let head = table as *mut LogHead;
                let is_claimed = address.wrapping_sub(shift) < mask && address % LINE_BYTES + width <= LINE_BYTES;
                (is_claimed && (*head).next != (*head).end).then(|| {
                    let entry = (*head).next;
                    (*head).next += LogHead::entry_bytes(width);
                    *(entry as *mut usize) = address;
                    entry + size_of::<usize>()
                })
            }
            Kind::Partition if (address + width - 1) % (1 << shift) < width => {
                (*window).marks = key(address);
                None
            }
            Kind::Combining | Kind::Partition => {
                let mut entry = (address + width - 1) >> shift;
                if section.kind == Kind::Partition {
                    entry = key(address);
                    (*window).marks = entry;
                }
                let cursor = (table as *mut Append).add(entry & mask);
                ((*cursor).next == address).then(|| {
                    (*cursor).next += width;
                    address.wrapping_add((*cursor).base)
                })
            }
            Kind::Gather => {
                let within = access.offset as usize;
                traced(trace, address - within).map(|traced| traced.place + within)
            }
        };
        hit.unwrap_or_else(|| farside_miss(window, address)) as *mut u8
    }
}

/// A loop with one access, of eight bytes.
#[allow(dead_code, reason = "the model makes its own")]
pub fn simple_loop(kind: Kind, stores: u32, density: f32) -> Loop {
    let site = c"simple".as_ptr();
    Loop::new(
        vec![Section {
            kind,
            runahead: NO_RUNAHEAD,
            stride: 0,
            line_bytes: 8,
            aligned: 0,
            range_share: 0.0,
            density,
            site,
        }],
        vec![Access {
            section: 0,
            stores,
            width: 8,
            offset: 0,
            column_offset: 0,
            column_width: 0,
            forecaster: NO_RUNAHEAD,
        }],
    )
}

/// A poor key: it changes within a line and stays the same across the ends of some, and cursors share it.
fn key(address: usize) -> usize {
    address / 3000 % 500
}

fn row(view: View, address: usize, stride: usize) -> Option<usize> {
    let distance = address.wrapping_sub(view.low);
    (distance.is_multiple_of(stride) && distance / stride < view.span).then_some(distance / stride)
}

unsafe fn traced(head: usize, line: usize) -> Option<Traced> {
    let cursor = &raw mut (*(head as *mut TraceHead)).cursor;
    if (*(*cursor).add(1)).line == line {
        *cursor = (*cursor).add(1);
    }
    Some(**cursor).filter(|traced| traced.line == line)
}

/// A view of the line of an access, if the index has it.
unsafe fn indexed(window: *mut AccessSlot, address: usize, width: usize, line_bytes: usize) -> Option<View> {
    let line = Some(address - address % line_bytes).filter(|line| address + width <= line + line_bytes)?;
    let (head, view) =
        ((*window).table as *mut IndexHead, View { low: line, span: line_bytes - width + 1, base: 0, pitch: 0 });
    if (*head).last_line == line {
        return Some(View { base: (*head).last_base, ..view });
    }
    let first = (line / line_bytes).wrapping_mul(INDEX_FACTOR) >> (*window).shift;
    let numbers = (first..).map(|slot| usize::from(*head.add(1).cast::<u16>().add(slot & (*window).mask)));
    let mut probes =
        numbers.take_while(|&number| number != 0).map(|number| *((*head).list as *const Traced).add(number));
    let base = probes.find(|traced| traced.line == line && traced.place != 0)?.place.wrapping_sub(line);
    ((*head).last_line, (*head).last_base, (*window).view) = (line, base, View { base, ..view });
    Some((*window).view)
}
