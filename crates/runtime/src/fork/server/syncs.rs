//! The syncs that descendants have asked for. One runs at a time, so that a long repair takes only one of the readers.

use farside_shelter::Kept;

use crate::fork::messages::Message;

/// The sockets on which they wait.
#[derive(Default)]
pub(super) struct Syncs {
    running: Vec<Kept>,
    /// These have asked since the running sync began, so its answer may be older than their question.
    next: Vec<Kept>,
}

impl Syncs {
    pub fn ask(&mut self, socket: Kept) {
        self.next.push(socket);
    }

    /// Whether a sync is to begin now.
    pub fn begin(&mut self) -> bool {
        let is_due = self.running.is_empty() && !self.next.is_empty();
        if is_due {
            std::mem::swap(&mut self.running, &mut self.next);
        }
        is_due
    }

    /// A socket that closes without a word tells of a failure.
    pub fn end(&mut self, is_saved: bool) {
        for socket in self.running.drain(..).filter(|_| is_saved) {
            let _ = socket.with(|socket| Message::Done.send(socket, None));
        }
    }
}
