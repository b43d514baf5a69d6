//! The program may be about to read `errno`, and cannot know that we made system calls.

/// Puts `errno` back when it is dropped.
pub(crate) struct KeptErrno(*mut libc::c_int, libc::c_int);

impl KeptErrno {
    #[inline]
    pub fn new() -> Self {
        // SAFETY: the location is this thread's, and always valid.
        unsafe { Self(libc::__errno_location(), *libc::__errno_location()) }
    }
}

impl Drop for KeptErrno {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: as above.
        unsafe { *self.0 = self.1 };
    }
}
