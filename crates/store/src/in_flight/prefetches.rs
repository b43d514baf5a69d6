//! The bound on a job's prefetches in flight.
//!
//! A reply waits in its socket until its thread comes for it, which may be long after, and meanwhile takes as much of
//! the kernel's memory as of ours. So prefetches that do not fit in one window for the whole job wait in their lane.
//! Whoever needs a waiting one sends it at once, so no thread depends on another's emptying its sockets.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use farside_wire::Class;

use crate::protocol::Completion;
use crate::request::{Op, Request};

/// The bytes that the prefetches of all lanes have asked for, and not yet received.
#[derive(Default)]
pub(crate) struct PrefetchWindow {
    used_bytes: AtomicUsize,
}

impl PrefetchWindow {
    /// Takes the oldest of `waiting`, as long as there is room. Consecutive ones for one slab go together or not at all, up to a line:
    /// if each took the room of the last reply, each would cost a send.
    pub fn admit(&self, waiting: &mut VecDeque<Request>, limit_bytes: usize, mut send: impl FnMut(Request)) {
        while let Some(first) = waiting.front() {
            let (mut count, mut bytes) = (1, window_bytes(first));
            while let Some(next) = waiting.get(count)
                && next.slab == first.slab
                && bytes + window_bytes(next) <= LINE_BYTES
            {
                (count, bytes) = (count + 1, bytes + window_bytes(next));
            }
            let take = |used_bytes: usize| Some(used_bytes + bytes).filter(|&sum| sum <= limit_bytes);
            if self.used_bytes.fetch_update(Relaxed, Relaxed, take).is_err() {
                return;
            }
            waiting.drain(..count).for_each(&mut send);
        }
    }

    /// Takes the request with this token out of `waiting`, whether it fits or not, and with it the next ones, up to a line
    /// in all: a round of small reads should not become a round trip for each.
    pub fn hurry(&self, waiting: &mut VecDeque<Request>, token: u64, mut send: impl FnMut(Request)) {
        let is_meant = |request: &Request| (request.token ^ token) & !Completion::IMPATIENT == 0;
        let Some(place) = waiting.iter().position(is_meant) else { return };
        let mut bytes = 0;
        while waiting.get(place).is_some_and(|next| bytes == 0 || bytes + window_bytes(next) <= LINE_BYTES)
            && let Some(request) = waiting.remove(place)
        {
            bytes += window_bytes(&request);
            send(request);
        }
        self.used_bytes.fetch_add(bytes, Relaxed);
    }

    /// Frees the room of a completed request.
    pub fn release(&self, bytes: usize) {
        if bytes > 0 {
            self.used_bytes.fetch_sub(bytes, Relaxed);
        }
    }
}

/// The room that a request takes in the window.
pub(crate) fn window_bytes(request: &Request) -> usize {
    match (request.class, request.op) {
        (Class::Prefetch, Op::Read { into, .. } | Op::ReadFields { into, .. } | Op::Gather { into, .. }) => into.len(),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::Slab;

    fn read(class: Class, token: u64, bytes: usize) -> Request {
        let op = Op::Read { offset: 0, into: std::ptr::slice_from_raw_parts_mut(std::ptr::null_mut(), bytes) };
        Request { slab: Slab(0), class, op, token }
    }

    fn admitted(window: &PrefetchWindow, waiting: &mut VecDeque<Request>) -> Vec<u64> {
        let mut sent = Vec::new();
        window.admit(waiting, LINE_BYTES, |request| sent.push(request.token));
        sent
    }

    #[test]
    fn a_full_window_holds_back_only_prefetches_that_nobody_waits_for() {
        let window = PrefetchWindow::default();
        let mut waiting = VecDeque::from([read(Class::Prefetch, 0, LINE_BYTES), read(Class::Prefetch, 1, 1)]);
        assert_eq!(admitted(&window, &mut waiting), [0]);
        assert_eq!(window_bytes(&read(Class::Demand, 0, LINE_BYTES)), 0);

        let half = |token: u32| Request { slab: Slab(token), ..read(Class::Prefetch, token.into(), LINE_BYTES / 2) };
        let (mut waiting, mut sent): (VecDeque<_>, _) = ((1..=4).map(half).collect(), Vec::new());
        window.hurry(&mut waiting, 2, |request| sent.push(request.token));
        assert_eq!((sent, waiting.len()), (vec![2, 3], 2));

        window.release(LINE_BYTES);
        assert_eq!(admitted(&window, &mut waiting), [0_u64; 0]);
        window.release(LINE_BYTES / 2);
        assert_eq!(admitted(&window, &mut waiting), [1]);
    }

    #[test]
    fn a_batch_for_one_slab_waits_until_all_of_it_fits() {
        let window = PrefetchWindow { used_bytes: AtomicUsize::new(LINE_BYTES / 2) };
        let mut waiting: VecDeque<_> = (0..3).map(|token| read(Class::Prefetch, token, LINE_BYTES / 4)).collect();
        assert_eq!(admitted(&window, &mut waiting), [0_u64; 0]);
        window.release(LINE_BYTES / 4);
        assert_eq!(admitted(&window, &mut waiting), [0, 1, 2]);
    }
}
