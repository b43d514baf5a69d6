//! Random requests of every kind against a plain array, while scans keep changing the region's layout.

use farside_wire::{Fields, SLAB_UNIT_BYTES};

use super::*;
use crate::storage::layout::UNIT_BYTES;
use crate::storage::memory::Pool;

const UNITS: usize = 2;
const BYTES: usize = UNITS * UNIT_BYTES;

fn narrow(number: usize) -> u32 {
    number.try_into().unwrap()
}

/// A region, and the array that it must agree with. Only the bytes of `own` are used.
struct Trial<'a> {
    region: &'a Region,
    own: Range<usize>,
    model: Vec<u8>,
    rng: fastrand::Rng,
    /// How many pieces of requests have met transposed units, and how many have not.
    pieces: [usize; 2],
}

impl Trial<'_> {
    fn request(&mut self, pattern: Pattern, is_write: bool, stride: usize, most_items: usize) {
        let Self { rng, own, .. } = self;
        let lists_fields = pattern == Pattern::Rows && !is_write;
        let field = |rng: &mut fastrand::Rng| Field { offset: rng.u16(..200), width: rng.u16(1..12) };
        let fields: Vec<_> = match (pattern, lists_fields) {
            (Pattern::Range, _) => vec![Field { offset: 0, width: 1 }],
            (_, true) => (0..rng.usize(1..4)).map(|_| field(rng)).collect(),
            (_, false) => vec![Field { offset: 0, width: rng.u16(1..80) }],
        };
        let selected = Fields::new(&fields).unwrap();
        let (width, last) = (selected.row_bytes(), own.end - selected.reach_bytes());
        let (offset, step) = (rng.usize(own.start..=last), if pattern == Pattern::Range { 1 } else { stride });
        let count = rng.usize(..=most_items.min((last - offset) / step.max(1) + 1));
        let start =
            |item| if pattern == Pattern::Elements { rng.usize(own.start..=last) } else { offset + item * step };
        let starts: Vec<_> = (0..count).map(start).collect();
        let offsets: Vec<_> = starts.iter().map(|&start| U32::new(narrow(start))).collect();
        let (mut data, mut mask) = (vec![0; count * width], vec![0; (count * width).div_ceil(8)]);
        rng.fill(&mut data);
        rng.fill(&mut mask);
        let mask = (is_write && pattern != Pattern::Range && rng.bool()).then_some(&mask[..]);
        let (offset, stride) = (narrow(offset), narrow(stride));
        let shape = Shape { pattern, stride, width: narrow(width), ..Shape::range(is_write, offset, narrow(count)) };
        let body = Body { fields: lists_fields.then_some(selected), parts: &[], offsets: &offsets, data: &data, mask };

        let (mut reply, middle) = (vec![0; count * width], rng.usize(..=count));
        for items in [0..middle, middle..count] {
            let access = Access::new(self.region, &shape, &body, items.clone()).unwrap();
            self.pieces[usize::from(access.is_plain)] += 1;
            match (is_write, pattern) {
                (true, _) => access.write(),
                (false, Pattern::Rows) => access.read(&mut reply),
                (false, _) => access.read(&mut reply[items.start * width..items.end * width]),
            }
        }

        if is_write {
            for (byte, &value) in data.iter().enumerate() {
                let bit = if pattern == Pattern::Rows { byte / width } else { byte };
                if mask.is_none_or(|mask| is_set(mask, bit)) {
                    self.model[starts[byte / width] + byte % width] = value;
                }
            }
        } else {
            let mut expected = Vec::new();
            for Field { offset, width } in fields {
                let cells = starts.iter().map(|start| &self.model[start + usize::from(offset)..][..width.into()]);
                cells.for_each(|cell| expected.extend_from_slice(cell));
            }
            assert!(reply == expected, "{shape:?}");
        }
    }

    fn run(region: &Region, own: Range<usize>) {
        let rng = fastrand::Rng::with_seed(own.start as u64);
        let mut trial = Trial { region, own, model: vec![0; BYTES], rng, pieces: [0; 2] };
        let patterns = [Pattern::Range, Pattern::Rows, Pattern::Elements];
        for stride in [128, 96, 64, 1000, 72] {
            (0..8).for_each(|_| trial.request(Pattern::Range, true, 0, BYTES));
            for _ in 0..BYTES * stride / (2 << 20) {
                trial.request(Pattern::Rows, false, stride, usize::MAX);
                let (pattern, is_write) = (patterns[trial.rng.usize(..3)], trial.rng.bool());
                let stride = [stride, stride, 0, 5, 4096][trial.rng.usize(..5)];
                trial.request(pattern, is_write, stride, if pattern == Pattern::Rows && stride > 5 { 400 } else { 40 });
            }
        }
        assert!(trial.pieces.iter().all(|&pieces| pieces > 100), "both layouts are met: {:?}", trial.pieces);
    }
}

fn region() -> Region {
    Pool::commit(UNITS as u64 * SLAB_UNIT_BYTES, 0).unwrap().allocate(BYTES as u64).unwrap()
}

#[test]
fn every_request_sees_the_same_bytes_in_any_layout() {
    Trial::run(&region(), 0..BYTES);
}

#[test]
fn hinted_records_arrive_in_columns_and_a_late_hint_changes_nothing() {
    for stride in [64, 96, 128, 1000] {
        let (region, rng) = (region(), fastrand::Rng::with_seed(1));
        let hint = |offset| {
            let (pattern, stride) = (Pattern::Rows, narrow(stride));
            let shape = Shape { pattern, stride, ..Shape::range(true, narrow(offset), 0) };
            let body = Body { fields: None, parts: &[], offsets: &[], data: &[], mask: None };
            let access = Access::new(&region, &shape, &body, 0..0).unwrap();
            access.write();
            !access.units.layout_at(offset).is_plain()
        };
        let mut trial = Trial { region: &region, own: UNIT_BYTES..BYTES, model: vec![0; BYTES], rng, pieces: [0; 2] };
        trial.request(Pattern::Range, true, 0, BYTES);
        assert_eq!([UNIT_BYTES, 0].map(hint), [false, true]);

        (trial.own, trial.pieces) = (0..UNIT_BYTES, [0; 2]);
        (0..8).for_each(|_| trial.request(Pattern::Range, true, 0, BYTES));
        trial.request(Pattern::Rows, false, stride, usize::MAX);
        assert_eq!(trial.pieces[1], 0, "the unit has stayed in columns");
        trial.own = 0..BYTES;
        (0..20).for_each(|_| trial.request(Pattern::Range, false, 0, 20_000));
    }
}

#[test]
fn long_scatters_of_narrow_elements_land_in_columns_in_their_order() {
    let (region, mut rng) = (region(), fastrand::Rng::with_seed(1));
    (0..UNITS).for_each(|unit| region.layouts.expect_scans(unit * UNIT_BYTES, 128));
    let (mut model, count) = (vec![0; BYTES], 700);
    // So close together that many overlap.
    let own = UNIT_BYTES - 2000..UNIT_BYTES + 2000;
    for width in 1..=8 {
        let starts: Vec<_> = (0..count).map(|_| rng.usize(own.start..own.end - width)).collect();
        let offsets: Vec<_> = starts.iter().map(|&start| U32::new(narrow(start))).collect();
        let mut data = vec![0; count * width];
        rng.fill(&mut data);
        let shape = Shape { pattern: Pattern::Elements, width: narrow(width), ..Shape::range(true, 0, narrow(count)) };
        let body = Body { fields: None, parts: &[], offsets: &offsets, data: &data, mask: None };
        for items in [0..300, 300..count] {
            let access = Access::new(&region, &shape, &body, items).unwrap();
            assert!(!access.is_plain);
            access.write();
        }
        for (&start, element) in starts.iter().zip(data.chunks(width)) {
            model[start..][..width].copy_from_slice(element);
        }

        let (shape, mut reply) = (Shape::range(false, narrow(own.start), narrow(own.len())), vec![0; own.len()]);
        let body = Body { offsets: &[], data: &[], ..body };
        Access::new(&region, &shape, &body, 0..own.len()).unwrap().read(&mut reply);
        assert!(reply == model[own.clone()], "{width}");
    }
}

#[test]
fn fields_of_short_rows_are_read_whole() {
    let (region, rng) = (region(), fastrand::Rng::with_seed(1));
    let mut trial = Trial { region: &region, own: 0..20_000, model: vec![0; BYTES], rng, pieces: [0; 2] };
    for stride in [8, 16, 32].repeat(300) {
        trial.request(Pattern::Range, true, 0, BYTES);
        trial.request(Pattern::Rows, false, stride, 100);
    }
}

#[test]
fn workers_that_share_a_unit_never_see_it_half_transposed() {
    let region = region();
    std::thread::scope(|scope| {
        for own in [0..UNIT_BYTES / 2 + 3, UNIT_BYTES / 2 + 3..BYTES] {
            scope.spawn(|| Trial::run(&region, own));
        }
    });
}
