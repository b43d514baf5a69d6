//! What is swept again is kept in spare budget, and never outlives a store to it, whichever way that store goes.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[allow(dead_code, reason = "it runs no slice")]
#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use std::time::{Duration, Instant};

use compiled::{Loop, simple_loop, with_shared};
use farside_abi::{Access, Effect, Kind, LINE_BYTES, NO_RUNAHEAD, Section};
use farside_cache::{Cache, Home};
use farside_governor::grants::Want;
use support::Far;

const BUDGET_BYTES: usize = 96 << 20;
const LINES: usize = 60;
/// It does not divide a line, so rows straddle lines, and each line has its fields at other offsets.
const STRIDE: usize = 328;
const ROWS: usize = LINES * LINE_BYTES / STRIDE;
const PATIENCE: Duration = Duration::from_secs(60);

/// Rows that begin with two words. Those of the first field pack well, and those of the second not at all.
struct Table {
    cache: &'static Cache,
    far: Far,
    mirror: Vec<[u8; 16]>,
}

fn fetched_bytes() -> u64 {
    farside_sections::stats().iter().filter(|it| it.kind == "fields").map(|it| it.fetched_bytes).sum()
}

fn loop_over(kind: Kind, effect: Effect, stride: usize, offsets: &[u32]) -> Loop {
    let simple = simple_loop(kind, effect, 0.0);
    let access = |&offset: &u32| Access { offset, column_offset: offset, column_width: 8, ..simple.accesses[0] };
    let section = Section { stride: stride.try_into().unwrap(), runahead: NO_RUNAHEAD, ..simple.sections[0] };
    Loop::new(vec![section], offsets.iter().map(access).collect())
}

impl Table {
    /// Stores a word at this offset of each `step`th row, through a section of this kind. The lines are then on the lenders.
    unsafe fn store(&mut self, kind: Kind, offset: usize, step: usize, mut value: impl FnMut() -> u64) {
        let mut nest = loop_over(kind, Effect::Store, step * STRIDE, &[0]);
        nest.enter();
        for row in (0..ROWS).step_by(step) {
            let (address, bytes) = (self.far.range().start + row * STRIDE + offset, value().to_le_bytes());
            let write = |pointer: *mut u8| pointer.cast::<[u8; 8]>().write_volatile(bytes);
            let pointer = nest.pointer(0, address);
            if kind == Kind::Shared {
                with_shared(address, 8, true, write)
            } else {
                write(pointer)
            }
            self.mirror[row][offset..][..8].copy_from_slice(&bytes);
        }
        nest.leave();
        let began = Instant::now();
        for line in self.far.lines() {
            while !matches!(self.cache.home(line), Home::Lenders { .. }) {
                assert!(began.elapsed() < PATIENCE, "a line stays mapped after {kind:?}");
                self.cache.pager.retire(line);
                self.cache.pager.settle(line);
            }
        }
    }

    /// Checks both fields of the rows from `first` on, and returns the bytes that this has fetched.
    unsafe fn sweep(&self, first: usize) -> usize {
        let (mut nest, before) = (loop_over(Kind::Fields, Effect::Load, STRIDE, &[0, 8]), fetched_bytes());
        nest.enter();
        for (row, field) in (first..ROWS).flat_map(|row| [(row, 0), (row, 1)]) {
            let pointer = nest.pointer(field, self.far.range().start + row * STRIDE + 8 * field);
            assert_eq!(
                pointer.cast::<[u8; 8]>().read(),
                self.mirror[row][8 * field..][..8],
                "row {row}, field {field}"
            );
        }
        nest.leave();
        (fetched_bytes() - before) as usize
    }

    /// Each sweep starts elsewhere, and so cuts its chunks differently.
    unsafe fn sweep_until_kept(&self) {
        let (began, mut firsts) = (Instant::now(), (0..1000).step_by(37).cycle());
        while self.sweep(firsts.next().unwrap()) > ROWS {
            assert!(began.elapsed() < PATIENCE, "the fields are not kept");
        }
    }
}

#[test]
fn swept_fields_are_kept_until_they_change_or_their_room_is_wanted() {
    let cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let mut table = Table { cache, far: Far::new(cache, LINES), mirror: vec![[0; 16]; ROWS] };
    let mut rng = fastrand::Rng::with_seed(1);
    unsafe {
        table.store(Kind::Fields, 0, 1, || rng.u64(..500));
        table.store(Kind::Fields, 8, 1, || rng.u64(..));
        table.sweep_until_kept();

        table.store(Kind::Fields, 8, 1, || rng.u64(..));
        assert!((8 * ROWS..10 * ROWS).contains(&table.sweep(0)), "an update of one field spares the other");

        let ways = [
            (Kind::Fields, 4, 1),
            (Kind::Fields, 0, 3),
            (Kind::Scatter, 0, 99),
            (Kind::Guard, 8, 999),
            (Kind::Shared, 0, 998),
        ];
        for (kind, offset, step) in ways {
            table.sweep_until_kept();
            table.store(kind, offset, step, || rng.u64(..));
            table.sweep(0);
        }
        table.sweep_until_kept();
    }

    let (rival, began) = (cache.buffers.room(), Instant::now());
    assert!(cache.usage().granted_bytes > 0);
    while cache.usage().granted_bytes > 0 {
        rival.ask(Want { bytes: BUDGET_BYTES, stake: 1e9 });
        assert!(began.elapsed() < PATIENCE, "the room is not given back");
        std::thread::sleep(Duration::from_millis(5));
    }
    assert!(unsafe { table.sweep(0) } >= 16 * ROWS);
}
