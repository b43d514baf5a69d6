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
    /// Takes room for a request, if there is enough.
    pub fn admit(&self, request: &Request, limit_bytes: usize) -> bool {
        let bytes = window_bytes(request);
        let take = |used_bytes: usize| Some(used_bytes + bytes).filter(|&sum| sum <= limit_bytes);
        bytes == 0 || self.used_bytes.fetch_update(Relaxed, Relaxed, take).is_ok()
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

    #[test]
    fn a_full_window_holds_back_only_prefetches_that_nobody_waits_for() {
        let window = PrefetchWindow::default();
        assert!(window.admit(&read(Class::Prefetch, 0, LINE_BYTES), LINE_BYTES));
        assert!(!window.admit(&read(Class::Prefetch, 0, 1), LINE_BYTES));
        assert!(window.admit(&read(Class::Demand, 0, LINE_BYTES), LINE_BYTES));

        let mut waiting: VecDeque<_> = (1..=4).map(|token| read(Class::Prefetch, token, LINE_BYTES / 2)).collect();
        let mut sent = Vec::new();
        window.hurry(&mut waiting, 2, |request| sent.push(request.token));
        assert_eq!((sent, waiting.len()), (vec![2, 3], 2));

        window.release(LINE_BYTES);
        assert!(!window.admit(&waiting[0], LINE_BYTES));
        window.release(LINE_BYTES / 2);
        assert!(window.admit(&waiting[0], LINE_BYTES));
    }
}
