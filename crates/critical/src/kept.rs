//! What a thread has besides its registers that the runtime's work would change: `errno` and the floating-point flags.

use std::ffi::c_int;

use farside_shelter::floats::QuietSse;

/// Puts both back when it is dropped.
pub(crate) struct Kept {
    location: *mut c_int,
    errno: c_int,
    _floats: QuietSse,
}

impl Kept {
    #[inline]
    pub fn new() -> Self {
        // SAFETY: the location is this thread's, and always valid.
        let (location, errno) = unsafe {
            let location = libc::__errno_location();
            (location, *location)
        };
        Self { location, errno, _floats: QuietSse::begin() }
    }
}

impl Drop for Kept {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: as above.
        unsafe { *self.location = self.errno };
    }
}

#[cfg(test)]
mod tests {
    use std::ffi::c_int;
    use std::hint::black_box;
    use std::io::Error;

    const FE_DIVBYZERO: c_int = 4;

    unsafe extern "C" {
        safe fn fetestexcept(flags: c_int) -> c_int;
    }

    #[test]
    fn work_leaves_no_trace_in_errno_or_the_flags() {
        let traces = || (Error::last_os_error().raw_os_error(), fetestexcept(FE_DIVBYZERO));
        std::fs::File::open("").unwrap_err();
        let inside = crate::run(|| {
            std::fs::File::open("/dev/null/below").unwrap_err();
            black_box(black_box(1.0) / black_box(0.0));
            traces()
        });
        assert_eq!(inside, (Some(libc::ENOTDIR), FE_DIVBYZERO));
        assert_eq!(traces(), (Some(libc::ENOENT), 0));
    }
}
