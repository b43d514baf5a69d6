//! Which calls the gate stops. A stopped call costs tens of microseconds, in a job's children too, so rules are narrow.

use std::ffi::c_long;

use farside_abi::FAR_RANGE;

use crate::Call;

/// A condition on a call's arguments, which are named by their index.
#[derive(Clone, Copy)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum When {
    /// Whatever they are.
    Always,
    /// The `bytes` from `address` on touch far memory. The filter also stops calls that miss it by a few gigabytes.
    Far { address: usize, bytes: Option<usize> },
    /// The low half of `argument` is `value`.
    Is { argument: usize, value: i32 },
    /// It has one of these `bits`.
    Has { argument: usize, bits: i32 },
    /// It has none of them.
    Lacks { argument: usize, bits: i32 },
    /// All of these hold.
    All(&'static [When]),
}

/// A job asks for its calls with this advice to `madvise`, which no kernel knows.
pub(crate) const JOIN_ADVICE: i32 = 0x4641_5253;

const FAR: When = When::Far { address: 0, bytes: Some(1) };

/// A call is stopped if any row with its number holds.
pub const RULES: &[(c_long, When)] = &[
    (libc::SYS_madvise, When::Is { argument: 2, value: JOIN_ADVICE }),
    (libc::SYS_mmap, When::All(&[When::Has { argument: 3, bits: libc::MAP_FIXED }, FAR])),
    (libc::SYS_munmap, FAR),
    (libc::SYS_mremap, FAR),
    (libc::SYS_mprotect, FAR),
    (libc::SYS_madvise, FAR),
    (libc::SYS_mlockall, When::Always),
];

impl When {
    fn holds(self, call: &Call) -> bool {
        match self {
            Self::Always => true,
            Self::Far { address, bytes } => {
                let (start, bytes) = (call.arguments[address], bytes.map_or(0, |bytes| call.arguments[bytes]));
                start < FAR_RANGE.end && start.saturating_add(bytes.max(1)) > FAR_RANGE.start
            }
            Self::Is { argument, value } => call.int(argument) == value,
            Self::Has { argument, bits } => call.int(argument) & bits != 0,
            Self::Lacks { argument, bits } => call.int(argument) & bits == 0,
            Self::All(conditions) => conditions.iter().all(|condition| condition.holds(call)),
        }
    }
}

impl Call {
    /// Whether a rule holds for it. Unlike the filter, this is exact.
    pub fn matches_a_rule(&self) -> bool {
        RULES.iter().any(|(number, when)| *number == self.number && when.holds(self))
    }
}

/// Whether any rule has this number.
pub const fn is_gated(number: c_long) -> bool {
    let mut index = 0;
    while index < RULES.len() && RULES[index].0 != number {
        index += 1;
    }
    index < RULES.len()
}
