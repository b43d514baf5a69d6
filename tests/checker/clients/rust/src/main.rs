//! The checker's Rust client: the twin of `client.c`, with `Vec`s, bounds checks and threads that last one round.

mod operations;
mod sharing;

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::sync::RwLock;

use operations::{Answer, BLOCK_ROWS, Row, Span, Worker};

const THREADS: usize = 4;
const ENOMEM: u64 = 12;

static TABLES: [RwLock<Vec<Row>>; 256] = [const { RwLock::new(Vec::new()) }; 256];

struct Operation {
    id: usize,
    thread: usize,
    name: String,
    table: usize,
    first: usize,
    blocks: usize,
    field: usize,
    version: usize,
}

impl Operation {
    fn parse(line: &str) -> Option<Self> {
        let words: Vec<_> = line.split(' ').collect();
        let number = |index: usize| words.get(index)?.parse().ok();
        Some(Self {
            id: number(0)?,
            thread: number(1)?,
            name: (*words.get(2)?).to_owned(),
            table: number(3)?,
            first: number(4)?,
            blocks: number(5)?,
            field: number(6)?,
            version: number(7)?,
        })
    }

    fn carry_out(&self, key: u64, worker: &mut Worker) -> Answer {
        let table = &TABLES[self.table];
        match self.name.as_str() {
            "sync" => {
                println!("syncing {}", self.id);
                outcome(farside::sync().map_err(|error| error.raw_os_error().unwrap_or(0) as u64))
            }
            "allocate" => resize(&mut table.write().unwrap(), self.blocks),
            _ if table.read().unwrap().is_empty() => Answer::default(),
            "resize" => resize(&mut table.write().unwrap(), self.blocks),
            "free" => {
                *table.write().unwrap() = Vec::new();
                Answer::default()
            }
            name => {
                let span = Span {
                    rows: &table.read().unwrap(),
                    begin: self.first * BLOCK_ROWS,
                    end: (self.first + self.blocks) * BLOCK_ROWS,
                    field: self.field,
                    version: self.version as u64,
                    key: key.wrapping_add(self.table as u64),
                };
                match name {
                    "select" => {}
                    "bump_latched" => return sharing::bump_latched(span, self.thread, worker),
                    "follow" => return sharing::follow(span, self.thread, worker),
                    _ => return operations::by_name(name)(span, worker),
                }
                let scratch = 1 + self.thread;
                let index =
                    Span { rows: &TABLES[scratch].read().unwrap(), key: key.wrapping_add(scratch as u64), ..span };
                sharing::select(span, index, self.thread, worker)
            }
        }
    }
}

fn outcome(result: Result<(), u64>) -> Answer {
    Answer { count: result.is_ok().into(), sum: result.err().unwrap_or(0), bad: 0 }
}

fn resize(table: &mut Vec<Row>, blocks: usize) -> Answer {
    let rows = blocks * BLOCK_ROWS;
    if table.try_reserve_exact(rows.saturating_sub(table.len())).is_err() {
        return outcome(Err(ENOMEM));
    }
    table.resize_with(rows, Row::default);
    table.shrink_to_fit();
    outcome(Ok(()))
}

fn main() -> io::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let key: u64 = arguments.next().and_then(|key| key.parse().ok()).expect("usage: client KEY [SCRIPT]");
    let script = File::open(arguments.next().as_deref().unwrap_or("/dev/stdin"))?;
    let mut lines = BufReader::new(script).lines().map_while(Result::ok);
    let mut workers = (0..THREADS).map(|_| Worker::new()).collect::<io::Result<Vec<_>>>()?;
    println!("ready {}", std::process::id());
    loop {
        let round: &Vec<_> = &lines.by_ref().map_while(|line| Operation::parse(&line)).collect();
        if round.is_empty() {
            return Ok(());
        }
        std::thread::scope(|scope| {
            for (thread, worker) in workers.iter_mut().enumerate() {
                scope.spawn(move || {
                    for operation in round.iter().filter(|operation| operation.thread == thread) {
                        let Answer { count, sum, bad } = operation.carry_out(key, worker);
                        println!("answer {} {count} {sum} {bad}", operation.id);
                    }
                });
            }
        });
        println!("done");
    }
}
