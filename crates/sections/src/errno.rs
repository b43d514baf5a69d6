//! The program may be about to read `errno`, and cannot know that we made system calls.

use farside_shelter::floats::QuietSse;

/// Puts `errno` back when it is dropped, and likewise the [floating-point flags](farside_shelter::floats).
pub(crate) struct KeptErrno {
    location: *mut libc::c_int,
    value: libc::c_int,
    _floats: QuietSse,
}

impl KeptErrno {
    #[inline]
    pub fn new() -> Self {
        // SAFETY: the location is this thread's, and always valid.
        let (location, value) = unsafe { (libc::__errno_location(), *libc::__errno_location()) };
        Self { location, value, _floats: QuietSse::begin() }
    }
}

impl Drop for KeptErrno {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: as above.
        unsafe { *self.location = self.value };
    }
}

/// The slow half of a call from compiled code: it keeps `errno`, and its time is charged to the calling line.
pub(crate) struct Call {
    _scope: farside_sampler::Scope,
    _errno: KeptErrno,
}

impl Call {
    #[inline]
    pub fn new(activity: farside_sampler::Cost) -> Self {
        Self { _errno: KeptErrno::new(), _scope: farside_sampler::enter(activity) }
    }
}
