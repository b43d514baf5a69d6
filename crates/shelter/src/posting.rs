//! Messages from threads that others depend on. Standard error may take nothing for hours, as when it is a pipe to a pager.
//!
//! So one thread does the writing, and does nothing else. While it keeps up, a message has been written when [`post`] returns, and
//! none is lost at an exit. Once it has fallen behind, nobody waits for it until it has caught up.

use crate::PerProcess;
use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::Duration;

use crate::say;

const PATIENCE: Duration = Duration::from_millis(500);
/// Beyond so many waiting messages, the oldest are dropped.
const MAX_WAITING: usize = 256;
const STACK_BYTES: usize = 128 << 10;

#[derive(Default)]
struct Queue {
    waiting: VecDeque<String>,
    is_writing: bool,
    is_behind: bool,
}

static QUEUE: PerProcess<Mutex<Queue>> = PerProcess::empty();
static CHANGED: PerProcess<Condvar> = PerProcess::empty();
/// The process that has the writing thread. A forked child has not.
static WRITER: AtomicU32 = AtomicU32::new(0);

/// Starts the writing thread.
pub fn start_posting() -> io::Result<()> {
    std::thread::Builder::new().name("farside-notices".into()).stack_size(STACK_BYTES).spawn(write_for_ever)?;
    WRITER.store(crate::process_mark(), Relaxed);
    Ok(())
}

/// Like [`say`], but it never waits for long. It locks, so it is not for a signal's handler.
pub fn post(text: String) {
    if WRITER.load(Relaxed) != crate::process_mark() {
        return say(&text);
    }
    post_within(text, PATIENCE);
}

/// Says whether it was written in that time. The writing thread must have been started.
pub(crate) fn post_within(text: String, patience: Duration) -> bool {
    let mut queue = QUEUE.lock().unwrap_or_else(PoisonError::into_inner);
    if queue.waiting.len() == MAX_WAITING {
        queue.waiting.pop_front();
    }
    queue.waiting.push_back(text);
    CHANGED.notify_all();
    let is_awaited = |queue: &mut Queue| !queue.is_behind && (queue.is_writing || !queue.waiting.is_empty());
    let (mut queue, wait) =
        CHANGED.wait_timeout_while(queue, patience, is_awaited).unwrap_or_else(PoisonError::into_inner);
    queue.is_behind |= wait.timed_out();
    !queue.is_behind
}

fn write_for_ever() {
    loop {
        let mut queue = QUEUE.lock().unwrap_or_else(PoisonError::into_inner);
        if queue.waiting.is_empty() {
            (queue.is_writing, queue.is_behind) = (false, false);
            CHANGED.notify_all();
            queue = CHANGED.wait_while(queue, |it| it.waiting.is_empty()).unwrap_or_else(PoisonError::into_inner);
        }
        let text = queue.waiting.pop_front().expect("there is one");
        queue.is_writing = true;
        drop(queue);
        say(&text);
    }
}
