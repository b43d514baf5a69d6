//! The loops. Each has a twin of the same name in `client.c`, where its purpose is given.

use std::cell::Cell;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::sharing;

pub const BLOCK_ROWS: usize = 4096;
pub const FIELDS: usize = 8;
const PICK_SPACING: usize = 64;
const MAX_BLOCKS: usize = 1024;
const TALLIES: usize = 1 << 18;
const LOCK_BATCH: usize = 256;
const CURSORS: usize = 512;
const PIECE_ROWS: usize = 256;
pub const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
const INVERSE: u64 = 0xf1de_83e1_9937_733d;

#[derive(Default)]
#[repr(transparent)]
pub struct Row([Cell<u64>; FIELDS]);

// SAFETY: in a round, a cell that one thread writes is used by another only under a lock, atomically, or past a barrier.
unsafe impl Sync for Row {}

#[derive(Default)]
pub struct Answer {
    pub count: u64,
    pub sum: u64,
    pub bad: u64,
}

pub struct Worker {
    picks: Vec<u32>,
    tallies: Vec<u32>,
    list: Vec<Vec<u64>>,
    sockets: (UnixStream, UnixStream),
}

impl Worker {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            picks: vec![0; MAX_BLOCKS * BLOCK_ROWS / PICK_SPACING],
            tallies: vec![0; TALLIES],
            list: Vec::with_capacity(8 * BLOCK_ROWS),
            sockets: UnixStream::pair()?,
        })
    }

    #[inline(never)]
    pub fn shuffle_picks(&mut self, s: Span) -> &[u32] {
        let picks = &mut self.picks[..(s.end - s.begin) / PICK_SPACING];
        for (i, row) in s.picked_rows().enumerate() {
            let other = mix(i + ((s.version as usize) << 32)) % (i + 1);
            picks[i] = picks[other];
            picks[other] = row as u32;
        }
        picks
    }

    fn copy_through_kernel(&mut self, to: &[Row], from: &[Row]) {
        // SAFETY: rows are plain bytes in cells, and no other thread uses these in this round.
        let (to, from) = unsafe {
            (
                std::slice::from_raw_parts_mut(to.as_ptr().cast_mut().cast::<u8>(), size_of_val(to)),
                std::slice::from_raw_parts(from.as_ptr().cast::<u8>(), size_of_val(from)),
            )
        };
        self.sockets.0.write_all(from).and_then(|()| self.sockets.1.read_exact(to)).expect("a copy through the kernel");
    }
}

#[derive(Clone, Copy)]
pub struct Span<'a> {
    pub rows: &'a [Row],
    pub begin: usize,
    pub end: usize,
    pub field: usize,
    pub version: u64,
    pub key: u64,
}

impl<'a> Span<'a> {
    fn encode(self, row: usize, field: usize) -> u64 {
        (((row * FIELDS + field) as u64) << 32 | self.version).wrapping_mul(ODD).wrapping_add(self.key)
    }

    pub fn see(self, answer: &mut Answer, row: usize, field: usize, word: u64) {
        let plain = word.wrapping_sub(self.key).wrapping_mul(INVERSE);
        answer.count += 1;
        answer.sum += plain & 0xffff_ffff;
        answer.bad += u64::from(plain >> 32 != (row * FIELDS + field) as u64);
    }

    pub fn cell(self, row: usize) -> &'a Cell<u64> {
        &self.rows[row].0[self.field]
    }

    /// The cell that a word says it is, counted from the table's start.
    pub fn position(self, word: u64) -> usize {
        (word.wrapping_sub(self.key).wrapping_mul(INVERSE) >> 32) as usize
    }

    fn numbered_rows(self) -> impl Iterator<Item = (usize, &'a Row)> {
        (self.begin..).zip(&self.rows[self.begin..self.end])
    }

    fn picked_rows(self) -> impl Iterator<Item = usize> {
        (self.begin / PICK_SPACING..self.end / PICK_SPACING)
            .map(|group| group * PICK_SPACING + mix(group) % PICK_SPACING)
    }

    fn fill(self, index: usize, row: &Row) {
        for (field, cell) in row.0.iter().enumerate() {
            cell.set(self.encode(index, field));
        }
    }

    fn see_row(self, answer: &mut Answer, index: usize, row: &Row) {
        for (field, cell) in row.0.iter().enumerate() {
            self.see(answer, index, field, cell.get());
        }
    }
}

pub fn mix(x: usize) -> usize {
    let x = (x as u64 ^ x as u64 >> 31).wrapping_mul(ODD);
    ((x ^ x >> 29).wrapping_mul(ODD) >> 32) as usize
}

fn scrambled_cells() -> impl Iterator<Item = (usize, usize)> {
    const CELLS: usize = BLOCK_ROWS * FIELDS;
    (0..CELLS).map(|i| i * 0x5bd1 % CELLS).map(|i| (i ^ i >> 7) * 0x2c1b % CELLS).map(|i| (i / FIELDS, i % FIELDS))
}

/// Runs a loop with an empty answer to add to.
#[inline(always)]
fn answering(body: impl FnOnce(&mut Answer)) -> Answer {
    let mut answer = Answer::default();
    body(&mut answer);
    answer
}

#[inline(never)]
pub fn by_name(name: &str) -> fn(Span, &mut Worker) -> Answer {
    match name {
        "write" => |s, _| answering(|_| s.numbered_rows().for_each(|(index, row)| s.fill(index, row))),
        "read" => |s, _| answering(|answer| s.numbered_rows().for_each(|(index, row)| s.see_row(answer, index, row))),
        "zeros" => |s, _| {
            let cells = s.numbered_rows().flat_map(|(_, row)| &row.0);
            let bad = cells.filter(|cell| cell.get() != 0).count() as u64;
            Answer { count: ((s.end - s.begin) * FIELDS) as u64, sum: 0, bad }
        },
        "write_field" => |s, _| answering(|_| (s.begin..s.end).for_each(|row| s.cell(row).set(s.encode(row, s.field)))),
        "read_field" => |s, _| {
            answering(|answer| s.numbered_rows().for_each(|(i, row)| s.see(answer, i, s.field, row.0[s.field].get())))
        },
        "scatter" => scatter,
        "gather" => gather,
        "echo" => echo,
        "bump" => bump,
        "bump_atomic" => bump_atomic,
        "bump_locked" => sharing::bump_locked,
        "bump_cas" => sharing::bump_cas,
        "regroup" => sharing::regroup,
        "bump_field" => bump_field,
        "deal" => deal,
        "poke" => poke,
        "peek" => peek,
        "partition" => partition,
        "write_tile" => write_tile,
        "read_tile" => read_tile,
        "tally" => tally,
        "write_kernel" => write_kernel,
        "read_kernel" => read_kernel,
        "build_list" => build_list,
        "walk_list" => walk_list,
        _ => panic!("no such operation: {name}"),
    }
}

fn scatter(s: Span, worker: &mut Worker) -> Answer {
    for &row in worker.shuffle_picks(s) {
        s.cell(row as usize).set(s.encode(row as usize, s.field));
    }
    Answer::default()
}

fn gather(s: Span, worker: &mut Worker) -> Answer {
    let mut answer = Answer::default();
    for &row in worker.shuffle_picks(s) {
        s.see(&mut answer, row as usize, s.field, s.cell(row as usize).get());
    }
    answer
}

fn echo(s: Span, worker: &mut Worker) -> Answer {
    let mut answer = Answer::default();
    let picks = worker.shuffle_picks(s);
    for (i, &row) in picks.iter().enumerate() {
        s.cell(row as usize).set(s.encode(row as usize, s.field));
        let earlier = picks[i / 2] as usize;
        s.see(&mut answer, earlier, s.field, s.cell(earlier).get());
    }
    answer
}

fn bump(s: Span, worker: &mut Worker) -> Answer {
    static LOCK: Mutex<()> = Mutex::new(());
    for batch in worker.shuffle_picks(s).chunks(LOCK_BATCH) {
        let _held = LOCK.lock().unwrap();
        for &row in batch {
            let cell = s.cell(row as usize);
            cell.set(cell.get().wrapping_add(ODD));
        }
    }
    Answer::default()
}

fn bump_atomic(s: Span, _: &mut Worker) -> Answer {
    for row in s.picked_rows() {
        // SAFETY: the cell is aligned, and in this round every thread uses it atomically.
        unsafe { AtomicU64::from_ptr(s.cell(row).as_ptr()) }.fetch_add(ODD, Ordering::Relaxed);
    }
    Answer::default()
}

fn bump_field(s: Span, _: &mut Worker) -> Answer {
    for (index, row) in s.numbered_rows() {
        let is_picked = index % PICK_SPACING == mix(index / PICK_SPACING) % PICK_SPACING;
        row.0[s.field].set(row.0[s.field].get().wrapping_add(ODD * u64::from(is_picked)));
    }
    Answer::default()
}

fn poke(s: Span, _: &mut Worker) -> Answer {
    for row in s.picked_rows() {
        // SAFETY: the pointer is a live cell's.
        unsafe { s.cell(row).as_ptr().write_volatile(s.encode(row, s.field)) };
    }
    Answer::default()
}

fn peek(s: Span, _: &mut Worker) -> Answer {
    let mut answer = Answer::default();
    for row in s.picked_rows() {
        // SAFETY: the pointer is a live cell's.
        s.see(&mut answer, row, s.field, unsafe { s.cell(row).as_ptr().read_volatile() });
    }
    answer
}

fn partition(s: Span, worker: &mut Worker) -> Answer {
    let mut cursors = [0; MAX_BLOCKS];
    let order = &mut worker.picks[..(s.end - s.begin) / BLOCK_ROWS];
    for block in 0..order.len() {
        let other = mix(block + s.version as usize) % (block + 1);
        order[block] = order[other];
        order[other] = block as u32;
        cursors[block] = s.begin + block * BLOCK_ROWS;
    }
    for i in 0..s.end - s.begin {
        let cursor = &mut cursors[order[i % order.len()] as usize];
        s.fill(*cursor, &s.rows[*cursor]);
        *cursor += 1;
    }
    Answer::default()
}

fn deal(s: Span, _: &mut Worker) -> Answer {
    let count = (s.end - s.begin) * FIELDS;
    let mut cursors: [usize; CURSORS] = std::array::from_fn(|i| s.begin * FIELDS + i * (count / CURSORS));
    for i in 0..count {
        let cursor = &mut cursors[(i * 0x2c1b + mix(i / CURSORS)) % CURSORS];
        s.rows[*cursor / FIELDS].0[*cursor % FIELDS].set(s.encode(0, *cursor));
        *cursor += 1;
    }
    Answer::default()
}

fn write_tile(s: Span, _: &mut Worker) -> Answer {
    for base in (s.begin..s.end).step_by(BLOCK_ROWS) {
        let block = &s.rows[base..base + BLOCK_ROWS];
        for (row, field) in scrambled_cells() {
            block[row].0[field].set(s.encode(base + row, field));
        }
    }
    Answer::default()
}

fn read_tile(s: Span, _: &mut Worker) -> Answer {
    let mut answer = Answer::default();
    for base in (s.begin..s.end).step_by(BLOCK_ROWS) {
        let block = &s.rows[base..base + BLOCK_ROWS];
        for (row, field) in scrambled_cells() {
            s.see(&mut answer, base + row, field, block[row].0[field].get());
        }
    }
    answer
}

fn tally(s: Span, worker: &mut Worker) -> Answer {
    let mut answer = Answer::default();
    let tallies = &mut worker.tallies[..TALLIES];
    for (index, row) in s.numbered_rows() {
        answer.sum = 0;
        s.see(&mut answer, index, s.field, row.0[s.field].get());
        tallies[mix(index) % TALLIES] += answer.sum as u32;
    }
    answer.sum = tallies.iter_mut().map(|tally| u64::from(std::mem::take(tally))).sum();
    answer
}

fn write_kernel(s: Span, worker: &mut Worker) -> Answer {
    let piece: [Row; PIECE_ROWS] = std::array::from_fn(|_| Row::default());
    for base in (s.begin..s.end).step_by(PIECE_ROWS) {
        (base..).zip(&piece).for_each(|(index, row)| s.fill(index, row));
        worker.copy_through_kernel(&s.rows[base..base + PIECE_ROWS], &piece);
    }
    Answer::default()
}

fn read_kernel(s: Span, worker: &mut Worker) -> Answer {
    let mut answer = Answer::default();
    let piece: [Row; PIECE_ROWS] = std::array::from_fn(|_| Row::default());
    for base in (s.begin..s.end).step_by(PIECE_ROWS) {
        worker.copy_through_kernel(&piece, &s.rows[base..base + PIECE_ROWS]);
        (base..).zip(&piece).for_each(|(index, row)| s.see_row(&mut answer, index, row));
    }
    answer
}

fn build_list(s: Span, worker: &mut Worker) -> Answer {
    worker.list.clear();
    for index in 0..s.end {
        let mut node = Vec::new();
        if node.try_reserve_exact(3).is_err() {
            break;
        }
        node.extend((0..3).map(|field| s.encode(index, field)));
        worker.list.push(node);
    }
    Answer { count: worker.list.len() as u64, ..Answer::default() }
}

fn walk_list(s: Span, worker: &mut Worker) -> Answer {
    let mut answer = Answer::default();
    for (index, node) in worker.list.iter().enumerate() {
        node.iter().enumerate().for_each(|(field, &word)| s.see(&mut answer, index, field, word));
    }
    answer
}
