//! Keeps `IORING_OP_MADVISE` away from a job.
//!
//! A ring's operations pass no filter, and with a polling thread they need no system call at all. The kernel would drop
//! the pages that are local and tell nobody, and the rest would come back with their old bytes. So each ring is made with
//! restrictions that allow everything else. The operation then fails with `EACCES`.

use std::ffi::c_int;

use farside_gate::{Call, Verdict, bypass};

use super::far::read;
use crate::job::rings::{self, REGISTER_RESTRICTIONS};

// From <linux/io_uring.h>.
const OP_MADVISE: u8 = 25;
const SETUP_R_DISABLED: u32 = 1 << 6;
const SETUP_COOP_TASKRUN: u32 = 1 << 8;
const SETUP_SINGLE_ISSUER: u32 = 1 << 12;
const SETUP_DEFER_TASKRUN: u32 = 1 << 13;
const SETUP_REGISTERED_FD_ONLY: u32 = 1 << 15;
const REGISTER_PROBE: usize = 8;
const REGISTER_ENABLE_RINGS: usize = 12;
const ALLOW_REGISTRATION: u16 = 0;
const ALLOW_OPERATION: u16 = 1;
const ALLOW_FLAGS: u16 = 2;

/// `struct io_uring_params`, whose third word holds the flags.
type Parameters = [u32; 30];
const FLAGS: usize = 2;

/// `struct io_uring_restriction`.
#[derive(Default)]
#[repr(C)]
struct Restriction {
    kind: u16,
    value: u8,
    reserved: [u8; 13],
}

pub(super) fn set_up(call: &Call) -> Verdict {
    Verdict::Return(read::<Parameters>(call.arguments[1]).and_then(|mut parameters| {
        let asked = parameters[FLAGS];
        // Restrictions need a descriptor. Libraries try again without this flag, as they must on older kernels.
        if asked & SETUP_REGISTERED_FD_ONLY != 0 {
            return Err(libc::EINVAL);
        }
        parameters[FLAGS] |= SETUP_R_DISABLED;
        // These would tie the ring to the thread that enables it. They change only its speed.
        if call.thread.is_some() && asked & (SETUP_R_DISABLED | SETUP_SINGLE_ISSUER) == SETUP_SINGLE_ISSUER {
            parameters[FLAGS] &= !(SETUP_SINGLE_ISSUER | SETUP_DEFER_TASKRUN);
            parameters[FLAGS] |= if asked & SETUP_DEFER_TASKRUN == 0 { 0 } else { SETUP_COOP_TASKRUN };
        }
        let ring = set_up_in_kernel(call.arguments[0], &mut parameters)?;
        let enable =
            || if asked & SETUP_R_DISABLED == 0 { register(ring, REGISTER_ENABLE_RINGS, 0, 0) } else { Ok(()) };
        restrict(ring).and_then(|()| enable()).inspect_err(|_| close(ring))?;
        parameters[FLAGS] = asked;
        // SAFETY: the program has given this place for the answer.
        unsafe { (call.arguments[1] as *mut Parameters).write_unaligned(parameters) };
        Ok(ring)
    }))
}

fn restrict(ring: usize) -> Result<(), c_int> {
    let allow = |kind, value| Restriction { kind, value, ..Restriction::default() };
    let mut allowed = vec![allow(ALLOW_FLAGS, u8::MAX)];
    allowed.extend((0..=last_operation()?).filter(|&code| code != OP_MADVISE).map(|code| allow(ALLOW_OPERATION, code)));
    // The kernel does not say how many registrations it knows, and rejects a list with any that it does not.
    let operations = allowed.len();
    allowed.extend((0..64).filter(|&code| code != REGISTER_RESTRICTIONS).map(|code| allow(ALLOW_REGISTRATION, code)));
    let attempt = |count| register(ring, REGISTER_RESTRICTIONS.into(), allowed.as_ptr().expose_provenance(), count);
    (operations..=allowed.len()).rev().map(attempt).find(Result::is_ok).unwrap_or(Err(libc::ENOSYS))
}

fn last_operation() -> Result<u8, c_int> {
    // `struct io_uring_probe`, which starts with that number.
    let mut probe = [0_u8; 16];
    let ring = set_up_in_kernel(1, &mut Parameters::default())?;
    let probed = register(ring, REGISTER_PROBE, probe.as_mut_ptr().expose_provenance(), 0);
    close(ring);
    probed.map(|()| probe[0])
}

fn set_up_in_kernel(entries: usize, parameters: &mut Parameters) -> Result<usize, c_int> {
    // SAFETY: the call writes only to the parameters.
    unsafe { bypass(&Call::new(libc::SYS_io_uring_setup, &[entries, parameters.as_mut_ptr().expose_provenance()])) }
}

fn register(ring: usize, what: usize, argument: usize, count: usize) -> Result<(), c_int> {
    // SAFETY: each caller passes the argument that its request expects.
    unsafe { rings::register(ring, what, argument, count) }
}

fn close(ring: usize) {
    // SAFETY: nobody else has been told of the ring.
    let _ = unsafe { bypass(&Call::new(libc::SYS_close, &[ring])) };
}
