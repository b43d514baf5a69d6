//! The roster has one entry for each address. That belongs to the lender which answers there, whoever wrote it last.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use farside_cluster::directory::{MemberWatch, Standing};
use farside_wire::{Member, Secret};

use farside_cluster::cluster::{self, QUERY_TIMEOUT};

const PAUSE: Duration = Duration::from_secs(1);
/// Every lender hears of each write, so an overloaded etcd is slow to show one. The pause doubles with each that has not shown, up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(32);

/// Who answers at a lender's address.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occupant {
    Itself,
    Another,
    /// That proves nothing: a machine may be unable to reach its own public address.
    Nobody,
}

pub fn occupant(member: &Member, secret: &Secret) -> Occupant {
    match cluster::query(member, secret, QUERY_TIMEOUT) {
        Ok(_) => Occupant::Itself,
        Err(error) if cluster::is_from_a_lender(&error) => Occupant::Another,
        Err(_) => Occupant::Nobody,
    }
}

/// Notices that a lender's entry has been deleted, or wrongly replaced.
pub struct Presence {
    member: Member,
    secret: Secret,
    call: Option<JoinHandle<Occupant>>,
    called_at: Instant,
    pause: Duration,
}

impl Presence {
    pub fn new(member: Member, secret: Secret) -> Self {
        Self { member, secret, call: None, called_at: Instant::now(), pause: PAUSE }
    }

    /// Whether the entry is to be written again. It does not block.
    pub fn is_lost(&mut self, members: &MemberWatch) -> bool {
        let mut standing = members.standing(&self.member);
        if standing.take_if(|standing| *standing == Standing::Listed).is_some() {
            self.pause = PAUSE;
        }
        if standing.is_some() && self.call.is_none() && self.called_at.elapsed() >= self.pause {
            let (member, secret) = (self.member.clone(), self.secret.clone());
            self.call = thread::Builder::new().spawn(move || occupant(&member, &secret)).ok();
            self.called_at = Instant::now();
        }
        let occupant = self.call.take_if(|call| call.is_finished()).and_then(|call| call.join().ok());
        let is_lost =
            matches!(standing.zip(occupant), Some((_, Occupant::Itself) | (Standing::Missing, Occupant::Nobody)));
        if is_lost {
            self.pause = LONGEST_PAUSE.min(2 * self.pause);
        }
        is_lost
    }
}
