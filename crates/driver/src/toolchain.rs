//! Where the stock tools and our own files are.

use std::ffi::c_int;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, ExitStatus, Output, Stdio};
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use farside_abi::{LLVM_MAJOR, RUNTIME_LIBRARY};
use rustix::event::{PollFd, PollFlags};
use rustix::process::{Pid, PidfdFlags};

/// One of LLVM's programs, by the name that Debian gives it.
pub fn llvm_tool(name: &str) -> Command {
    Command::new(format!("{name}-{LLVM_MAJOR}"))
}

/// The folder that holds Farside's programs.
pub fn home() -> Result<PathBuf> {
    let mut path = std::env::current_exe().context("cannot find this program's own folder")?;
    path.pop();
    Ok(path)
}

/// The folder that holds [`RUNTIME_LIBRARY`].
pub fn runtime_folder() -> Result<PathBuf> {
    let home = home()?;
    ensure!(home.join(RUNTIME_LIBRARY).exists(), "{RUNTIME_LIBRARY} is not in {}; run `make build`", home.display());
    Ok(home)
}

/// The folder that holds `farside.h`: an installation's, or else the source tree's.
pub fn include_folder() -> Result<PathBuf> {
    let installed = home()?.join("include");
    let in_tree = || Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name("runtime").join("include");
    Ok(if installed.exists() { installed } else { in_tree() })
}

/// Replaces this process with `command`, and returns only if that fails.
pub fn become_tool(command: &mut Command) -> anyhow::Error {
    let error = command.exec();
    anyhow::Error::new(error).context(cannot_start(command))
}

/// Runs `command` with our input and output, and gathers its standard error. Whatever ends us ends it too.
pub fn run_in_our_place(command: &mut Command) -> Result<Output> {
    // SAFETY: the call takes no pointer and no lock.
    unsafe {
        command.pre_exec(|| {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGTERM);
            Ok(())
        })
    };
    command.stdin(Stdio::inherit()).stdout(Stdio::inherit()).output().with_context(|| cannot_start(command))
}

/// Runs `command` to its end.
pub fn run(command: &mut Command) -> Result<ExitStatus> {
    let mut child = command.spawn().with_context(|| cannot_start(command))?;
    CHILD.store(child.id().cast_signed(), Relaxed);
    // A wait would also return when another of our threads stops the child to sample it.
    let end = rustix::process::pidfd_open(Pid::from_child(&child), PidfdFlags::empty())?;
    rustix::io::retry_on_intr(|| rustix::event::poll(&mut [PollFd::new(&end, PollFlags::IN)], None))?;
    let status = child.wait();
    CHILD.store(0, Relaxed);
    Ok(status?)
}

/// Runs `command`, which must succeed, and returns its standard output. Its warnings are dropped.
pub fn capture(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| cannot_start(command))?;
    let (program, complaint) = (command.get_program().display(), String::from_utf8_lossy(&output.stderr));
    ensure!(output.status.success(), "{program} failed ({}):\n{}", output.status, complaint.trim_end());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// A child's status as our own, in the shell's convention.
pub fn exit_code(status: ExitStatus) -> ExitCode {
    let code = status.code().or(status.signal().map(|signal| 128 + signal));
    code.and_then(|code| u8::try_from(code).ok()).map_or(ExitCode::FAILURE, ExitCode::from)
}

fn cannot_start(command: &Command) -> String {
    format!("cannot start {} (`farside doctor` says what is missing)", command.get_program().display())
}

/// While this lives, a signal that asks us to end is only noted. Then it takes effect.
pub struct HeldInterrupts(Vec<(c_int, libc::sighandler_t)>);

static HELD_SIGNAL: AtomicI32 = AtomicI32::new(0);
/// The process that [`run`] is waiting for, or 0.
static CHILD: AtomicI32 = AtomicI32::new(0);

impl HeldInterrupts {
    /// Begins to hold those that are not ignored. Children get the default actions, as `exec` resets handlers.
    pub fn begin() -> Self {
        extern "C" fn note(signal: c_int) {
            HELD_SIGNAL.store(signal, Relaxed);
            // Ctrl-C has reached it already.
            if let child @ 1.. = CHILD.load(Relaxed)
                && signal != libc::SIGINT
            {
                // SAFETY: it takes no pointer, and may be called in a handler.
                unsafe { libc::kill(child, signal) };
            }
        }
        let handler = note as extern "C" fn(c_int) as libc::sighandler_t;
        // SAFETY: the handler does only what a handler may.
        let hold = |&signal: &c_int| unsafe {
            let before = libc::signal(signal, handler);
            if before == libc::SIG_IGN {
                libc::signal(signal, before);
            }
            (signal, before)
        };
        Self([libc::SIGINT, libc::SIGTERM, libc::SIGHUP].iter().map(hold).collect())
    }
}

impl Drop for HeldInterrupts {
    fn drop(&mut self) {
        // SAFETY: these are the actions that the signals had before, and raising signal 0 does nothing.
        unsafe {
            for &(signal, action) in &self.0 {
                libc::signal(signal, action);
            }
            libc::raise(HELD_SIGNAL.swap(0, Relaxed));
        }
    }
}
