//! A process that outlives us, however we end, and sets right what we leave behind.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

/// A shell that acts when its input ends: when this is dropped, or our process is gone.
pub struct Survivor(Child);

impl Survivor {
    pub fn start(task: &str) -> Result<Self> {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", &format!("read nothing; {task}")]);
        // In a group of its own, it is spared the signals that are sent to ours.
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
        shell.spawn().map(Self).context("cannot start /bin/sh")
    }

    /// Its process group, which other commands may join.
    pub fn group(&self) -> i32 {
        self.0.id().cast_signed()
    }
}

impl Drop for Survivor {
    fn drop(&mut self) {
        // This closes its input first.
        let _ = self.0.wait();
    }
}
