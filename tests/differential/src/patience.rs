//! Tells a command that hangs from one that waits for its turn on a crowded machine.
//!
//! A second counts in full while the machine has a core for each thread that wants one. With four or more for each core, it counts a quarter.

use std::io;
use std::process::{Command, Output, Stdio};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

const PERIOD: Duration = Duration::from_millis(200);
/// A job that spins adds to the load itself, so there is a bound on what that gains it.
const MOST_CROWDING: f64 = 4.0;

/// A shell's command for [`output`]. `timeout` has no limit of its own here. At `SIGALRM` it ends all that the line has started.
pub fn shell(line: &str) -> Command {
    let mut command = Command::new("timeout");
    command.args(["--kill-after=5", "0", "sh", "-c", line]);
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// How many threads want each of the machine's cores, up to a bound.
pub fn crowding() -> f64 {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    let load: f64 = read("/proc/loadavg").split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0.0);
    let cores = read("/proc/cpuinfo").lines().filter(|line| line.starts_with("processor")).count();
    (load / cores.max(1) as f64).min(MOST_CROWDING)
}

/// Runs a command from [`shell`]. It ends with status 124 once it has used up the `patience`.
pub fn output(command: &mut Command, patience: Duration, crowding: fn() -> f64) -> io::Result<Output> {
    let child = command.spawn()?;
    let (id, (is_running, has_ended)) = (Pid::from_child(&child), channel::<()>());
    std::thread::spawn(move || {
        let mut spent = Duration::ZERO;
        while has_ended.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
            spent += PERIOD.div_f64(crowding().max(1.0));
            if spent >= patience {
                let _ = kill_process(id, Signal::ALARM);
                return;
            }
        }
    });
    let output = child.wait_with_output();
    drop(is_running);
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hang_is_ended_with_all_that_it_has_started() {
        let ended = output(&mut shell("sleep 1000 | sleep 1000"), 10 * PERIOD, || 0.5).unwrap();
        assert!(!ended.status.success());
    }

    #[test]
    fn a_command_outlasts_its_patience_on_a_crowded_machine() {
        let ended = output(&mut shell("sleep 1; echo done"), PERIOD, || 1e4).unwrap();
        assert_eq!((ended.status.code(), &ended.stdout[..]), (Some(0), &b"done\n"[..]));
    }
}
