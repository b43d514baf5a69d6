//! A small forked child that has become another user is *estranged*: it keeps none of the job's rights, and neither do its descendants.
//!
//! One of those is the right to a userfaultfd that can hold up the kernel's own accesses. Each forked process has to make one for
//! itself. So an estranged child can fork only if its new user has that right.

use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use farside_cache::Userfault;
use farside_gate::{Call, bypass};
use farside_launch::forks::Message;
use rustix::thread::CapabilitySet;

use super::{connection, filters};
use crate::c_library::usual_addresses;

pub(super) const REFUSAL: &str = "refused the `fork` of a forked child that has become another user, as its own child could not read far \
    memory. Let that user open /dev/userfaultfd, or fork before changing the user";

static IS_ESTRANGED: AtomicBool = AtomicBool::new(false);

/// Whether this process's children could become another user without the runtime's knowledge. Known from its first served fork on.
static MAY_GO_UNSEEN: OnceLock<bool> = OnceLock::new();

/// Call it before a fork whose child the guardian will serve.
pub(super) fn prepare() {
    let may_go_unseen = || {
        let may_set_user =
            rustix::thread::capabilities(None).is_ok_and(|it| it.permitted.contains(CapabilitySet::SETUID));
        may_set_user && usual_addresses::may_set_user_unseen()
    };
    if filters::may_use_aio() {
        MAY_GO_UNSEEN.get_or_init(|| farside_shelter::privately(may_go_unseen));
    }
}

/// Call it in a new child whose userfaultfd is parked in `socket`. Says whether it stays there.
///
/// The exit of a child that has put it out of reach waits for the kernel, so only one that might not do so in time does it now.
pub(super) fn keeps_parked(socket: BorrowedFd) -> bool {
    let may_go_unseen = MAY_GO_UNSEEN.get() == Some(&true) && filters::may_use_aio();
    if may_go_unseen {
        put_userfault_out_of_reach(socket);
    }
    !may_go_unseen
}

pub(super) fn is_estranged() -> bool {
    IS_ESTRANGED.load(Relaxed)
}

/// Whether this process's children could make a userfaultfd without the loan of the job's device.
pub(super) fn has_own_right() -> bool {
    match filters::FORBIDS_USERFAULTFD.load(Relaxed) {
        true => Userfault::device().is_some(),
        false => Userfault::is_allowed(),
    }
}

/// Gives up all that lets this process change or end the job. Call it between forks, with room for a descriptor.
pub(super) fn begin() {
    IS_ESTRANGED.store(true, Relaxed);
    farside_shelter::unshare_ending();
    connection::lineage().for_each(|job| _ = job.place.job_state.let_go());
    if let Some(welcome) = crate::job::dormancy::welcome() {
        let _ = welcome.job_state.let_go();
    }
    for (_, connection) in connection::servers() {
        let Some(socket) = connection.socket() else { continue };
        let _ = Message::Estranged.send(socket, None);
        if filters::may_use_aio() && connection.has_parked_userfault.swap(false, Relaxed) {
            put_userfault_out_of_reach(socket);
        }
    }
}

/// The child's own userfaultfd waits unread in its `socket`, so that it reads no zeros even if all other holders are killed. But the
/// new user could receive it from there. An asynchronous poll that never completes holds a file just as long, and nobody can get it back.
fn put_userfault_out_of_reach(socket: BorrowedFd) {
    let mut context = 0_usize;
    // SAFETY: the kernel only fills in the context.
    if unsafe { bypass(&Call::new(libc::SYS_io_setup, &[1, (&raw mut context).expose_provenance()])) }.is_err() {
        return;
    }
    if let Ok((Message::Userfault, Some(userfault))) = Message::receive(socket)
        && !poll_for_ever(context, &userfault)
    {
        // A right answer comes first.
        std::mem::forget(farside_shelter::shelter(userfault));
    }
}

fn poll_for_ever(context: usize, file: &OwnedFd) -> bool {
    const IOCB_CMD_POLL: u16 = 5;
    // SAFETY: a request is plain integers. With zeros for its events, it waits for none.
    let mut request: libc::iocb = unsafe { std::mem::zeroed() };
    request.aio_lio_opcode = IOCB_CMD_POLL;
    request.aio_fildes = file.as_raw_fd().cast_unsigned();
    let requests = [(&raw mut request).expose_provenance()];
    // SAFETY: the kernel uses the list and the request only during the call.
    let submitted =
        unsafe { bypass(&Call::new(libc::SYS_io_submit, &[context, 1, requests.as_ptr().expose_provenance()])) };
    submitted == Ok(1)
}
