//! How a process that reaches too few lenders learns of others, when neither its agent nor a lender can tell it.
//!
//! The question and the answer lie in the shared job state, so they take no descriptor and no right. The job's fallback answers.

use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, Ordering::SeqCst};

use farside_wire::{Member, control};

/// Room for some hundred members. Any one of them tells of the rest.
const ANSWER_BYTES: usize = 4096;

/// All zeros is its first value.
#[repr(C)]
pub struct Enquiry {
    is_asked: AtomicBool,
    wakings: AtomicU32,
    /// A frame, whose checksum shows whether it is whole.
    answer: [AtomicU8; ANSWER_BYTES],
}

impl Enquiry {
    /// Asks for the members, and returns the answer to an earlier question, if there is one.
    pub fn ask(&self) -> Option<Vec<Member>> {
        self.is_asked.store(true, SeqCst);
        let frame = Vec::from_iter(self.answer.iter().map(|byte| byte.load(SeqCst)));
        control::decode(&frame, ANSWER_BYTES).ok().flatten().map(|(members, _)| members)
    }

    /// A process of the job has been suspended, so all lenders that the job knew may have been replaced.
    pub fn note_waking(&self) {
        self.wakings.fetch_add(1, SeqCst);
    }

    /// A number that changes at each [waking](Self::note_waking). A list of the members is current only if this has not changed since.
    pub fn wakings(&self) -> u32 {
        self.wakings.load(SeqCst)
    }

    /// Whether anybody has asked since the last call.
    pub fn take_question(&self) -> bool {
        self.is_asked.swap(false, SeqCst)
    }

    /// There is no answer after this.
    pub fn withdraw_answer(&self) {
        self.answer.iter().for_each(|byte| byte.store(0, SeqCst));
    }

    /// Answers with as many of the `members` as fit.
    pub fn answer(&self, members: &[Member]) {
        let frame = control::encode(&members);
        if frame.len() > ANSWER_BYTES {
            return self.answer(&members[..members.len() / 2]);
        }
        self.answer.iter().zip(frame).for_each(|(place, byte)| place.store(byte, SeqCst));
    }
}
