//! What a job inherits from its caller, and this program changes. It raises its limit on open files; and Rust's start-up ignores `SIGPIPE`,
//! and opens `/dev/null` in place of closed standard files.

use std::io;
use std::sync::OnceLock;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

struct Inherited {
    on_broken_pipe: libc::sighandler_t,
    is_closed: [bool; 3],
    open_files: Rlimit,
}

static INHERITED: OnceLock<Inherited> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static NOTE: extern "C" fn() = note;

extern "C" fn note() {
    // SAFETY: a new program has no handlers, and the other call only asks.
    INHERITED.get_or_init(|| unsafe {
        Inherited {
            on_broken_pipe: libc::signal(libc::SIGPIPE, libc::SIG_IGN),
            is_closed: [0, 1, 2].map(|file| libc::fcntl(file, libc::F_GETFD) < 0),
            open_files: getrlimit(Resource::Nofile),
        }
    });
}

/// Call it just before the `exec`.
pub fn restore() -> io::Result<()> {
    let Inherited { on_broken_pipe, is_closed, open_files } = INHERITED.get().expect("it is noted before `main`");
    // SAFETY: that is no handler, and no file is closed while this program runs.
    unsafe {
        libc::signal(libc::SIGPIPE, *on_broken_pipe);
        (0..)
            .zip(is_closed)
            .filter(|it| *it.1)
            .for_each(|(file, _)| _ = libc::fcntl(file, libc::F_SETFD, libc::FD_CLOEXEC));
    }
    Ok(setrlimit(Resource::Nofile, *open_files)?)
}
