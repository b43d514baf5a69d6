//! Making room over links so slow that one slab takes longer than any timeout.

use std::time::Duration;

use farside_wire::SLAB_UNIT_BYTES;

use super::Cluster;
use crate::protocol::Placement;

const TIME_OF_A_MOVE: Duration = Duration::from_secs(150);

/// The `asker` has asked for an array that fits once copies of the first job have moved to two new lenders.
fn waiting_for_moves(asker: usize) -> Cluster {
    let mut cluster = Cluster::new(1, &[(0, 64), (1, 64), (2, 64), (3, 64)], 2, 1);
    while cluster.take(0, &[4; 2]) {}
    (4..6).for_each(|host| cluster.join(host.to_string(), 200));
    cluster.jobs[asker].coordinator.handle_reserve(0, &[4 * SLAB_UNIT_BYTES; 30], Placement::new(0));
    (cluster.jobs[asker].is_reserving, cluster.jobs[asker].refusals) = (true, 0);
    cluster
}

/// Whether the `asker` is granted that array. The copies take their time, in which `bytes_per_step` arrive. They are thrown away if they `break_after` less.
fn is_granted(asker: usize, bytes_per_step: usize, break_after: Option<Duration>) -> bool {
    let mut cluster = waiting_for_moves(asker);
    cluster.are_pulls_failing = break_after.is_some();
    let (began, mut moves) = (cluster.now, Vec::new());
    while cluster.jobs[asker].is_reserving {
        assert!(cluster.now - began < 20 * TIME_OF_A_MOVE, "no answer: {:?}", cluster.books());
        cluster.step_unchecked();
        let (job, now) = (&mut cluster.jobs[0], cluster.now);
        for (&peer, session) in &mut job.sessions {
            let ends_at = now + break_after.unwrap_or(TIME_OF_A_MOVE);
            moves.extend(session.pulls.drain(..).map(|(pull, copy)| (peer, pull, copy, ends_at)));
        }
        moves.retain(|(peer, pull, copy, ends_at)| {
            let ledger = cluster.lenders[peer.index()].ledger.as_mut().unwrap();
            ledger.count_arrival(copy, bytes_per_step);
            if now >= *ends_at {
                let answer = ledger.finish_pull(job.id, pull, copy, break_after.is_none());
                job.sessions.get_mut(peer).unwrap().answers.push_back(answer);
            }
            now < *ends_at
        });
    }
    let is_granted = cluster.jobs[asker].refusals == 0;
    assert!(!is_granted || cluster.now - began >= TIME_OF_A_MOVE, "it needed no move");
    is_granted
}

#[test]
fn an_allocation_waits_while_the_jobs_own_copies_move_slowly_to_make_room() {
    assert!(is_granted(0, 1, None));
}

#[test]
fn an_allocation_waits_while_another_jobs_copies_move_slowly_to_make_room() {
    assert!(is_granted(1, 1, None));
}

#[test]
fn an_allocation_is_refused_if_the_copies_that_would_make_room_stand_still() {
    assert!(!is_granted(0, 0, None) && !is_granted(1, 0, None));
}

#[test]
fn an_allocation_is_refused_if_the_copies_that_would_make_room_keep_breaking_off() {
    let break_after = Some(Duration::from_secs(7));
    assert!(!is_granted(0, 1, break_after) && !is_granted(1, 1, break_after));
}

#[test]
fn an_allocation_is_refused_if_the_lenders_that_would_make_room_keep_pausing() {
    let mut cluster = waiting_for_moves(0);
    let began = cluster.now;
    while cluster.jobs[0].is_reserving {
        assert!(cluster.now - began < 4 * TIME_OF_A_MOVE, "no answer: {:?}", cluster.books());
        let is_paused = (cluster.now - began).as_secs() % 8 >= 6;
        cluster.lenders[4..].iter_mut().for_each(|lender| lender.is_silent = is_paused);
        cluster.step_unchecked();
        // No move ever ends, but each try brings a little more than the last.
        for (peer, session) in cluster.jobs[0].sessions.iter_mut().filter(|(peer, _)| peer.index() >= 4) {
            let ledger = cluster.lenders[peer.index()].ledger.as_ref().unwrap();
            let bytes = usize::try_from(cluster.now.as_secs()).unwrap();
            session.pulls.drain(..).for_each(|(_, copy)| ledger.count_arrival(&copy, bytes));
        }
    }
    assert_eq!(cluster.jobs[0].refusals, 1);
}
