//! Two futures take turns over one array that does not fit locally, with loops between their awaits and awaits inside loops.

use std::cell::Cell;
use std::future::poll_fn;
use std::hint::black_box;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

fn mix(x: usize) -> usize {
    (x ^ x >> 31).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 11
}

async fn pause() {
    let mut has_paused = false;
    poll_fn(|_| if std::mem::replace(&mut has_paused, true) { Poll::Ready(()) } else { Poll::Pending }).await
}

async fn scatter(cells: &[Cell<usize>], count: usize) -> usize {
    for i in 0..count {
        cells[mix(i) % cells.len()].set(i);
        if i % 5000 == 4999 {
            pause().await;
        }
    }
    count
}

/// Each batch reads what `scatter` has just stored.
async fn gather(cells: &[Cell<usize>], batches: usize, batch: usize) -> usize {
    let mut sum = 0usize;
    for number in 0..batches {
        for i in number * batch..(number + 1) * batch {
            sum = sum.wrapping_mul(31).wrapping_add(cells[mix(i) % cells.len()].get());
        }
        pause().await;
    }
    sum
}

fn main() {
    let cells: Vec<_> = (0..12 << 20).map(|i| Cell::new(mix(i))).collect();
    let mut tasks: Vec<Pin<Box<dyn Future<Output = usize>>>> =
        vec![Box::pin(scatter(&cells, black_box(40_000))), Box::pin(gather(&cells, 12, black_box(5000)))];
    while !black_box(&mut tasks).is_empty() {
        tasks.retain_mut(|task| {
            let polled = task.as_mut().poll(&mut Context::from_waker(Waker::noop()));
            polled.map(|result| println!("{result:016x}")).is_pending()
        });
    }
}
