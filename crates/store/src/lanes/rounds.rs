//! A lane's rounds: gathers from many slabs under one ticket.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::{Lane, LaneGuard, Purpose, Ticket};
use crate::request::Gather;

impl Lane {
    /// Queues a round of gathers, once the lane has room for another request. With a flag, they are for bytes that the program may
    /// never need: if any fails, the flag is set and the job goes on.
    ///
    /// # Safety
    /// As for [`Self::read`], for each gather.
    pub unsafe fn gather(
        &'static self,
        width: u32,
        gathers: &[Gather],
        has_failed: Option<&Arc<AtomicBool>>,
    ) -> Ticket {
        self.wait_for_room();
        let (is_needed, has_failed) = (has_failed.is_none(), has_failed.cloned());
        let then = |has_come: bool| _ = has_failed.filter(|_| !has_come).map(|flag| flag.store(true, Relaxed));
        // SAFETY: passed on to the caller.
        unsafe { self.lock().gather(width, gathers, is_needed, then) }
    }
}

impl LaneGuard {
    /// Queues a round of gathers. `then` is told whether all their bytes have come. If they are needed, a failure ends the job instead.
    ///
    /// # Safety
    /// As for [`Self::read`], for each gather.
    pub unsafe fn gather(
        &mut self,
        width: u32,
        gathers: &[Gather],
        is_needed: bool,
        then: impl FnOnce(bool) + Send + 'static,
    ) -> Ticket {
        let purpose = if is_needed { Some(Purpose::read(|_| then(true))) } else { self.purpose_ahead(then) };
        let Some(index) = purpose.map(|purpose| self.take_token(purpose)) else { return Ticket::DONE };
        let (lanes, token) = (self.lane.lanes, &mut self.inner.tokens[index]);
        token.window_bytes = 0;
        token.reply_bytes = gathers.iter().map(|gather| lanes.socket_bytes(gather.into.len())).sum();
        lanes.job.expect_reply(token.reply_bytes);
        let token = token.for_store();
        // SAFETY: passed on to the caller.
        unsafe { self.inner.channel.submit_round(width, gathers, token) };
        self.inner.tokens[index].ticket()
    }
}
