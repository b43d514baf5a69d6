//! What the gatekeeper waits for.

/// Each has the number of its job, child or family.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    Listener,
    JobsSocket(u64),
    ChildsSocket(u64),
    ChildsEnd(u64),
    ChildsFault(u64),
    Lifeline(u64),
}

const KINDS: u64 = 6;

impl Source {
    /// What epoll is to know it by.
    pub fn key(self) -> u64 {
        let (kind, number) = match self {
            Self::Listener => (0, 0),
            Self::JobsSocket(number) => (1, number),
            Self::ChildsSocket(number) => (2, number),
            Self::ChildsEnd(number) => (3, number),
            Self::ChildsFault(number) => (4, number),
            Self::Lifeline(number) => (5, number),
        };
        number * KINDS + kind
    }

    pub fn with_key(key: u64) -> Self {
        let number = key / KINDS;
        match key % KINDS {
            0 => Self::Listener,
            1 => Self::JobsSocket(number),
            2 => Self::ChildsSocket(number),
            3 => Self::ChildsEnd(number),
            4 => Self::ChildsFault(number),
            _ => Self::Lifeline(number),
        }
    }
}
