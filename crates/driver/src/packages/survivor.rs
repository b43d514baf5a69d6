//! A process that outlives us, however we end, and sets right what we leave behind.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

/// A shell that acts when its input ends: when this is dropped, or our process is gone.
pub struct Survivor(Child);

impl Survivor {
    /// `task` finds what it was last [told](Self::tell) in `$last`.
    pub fn start(task: &str) -> Result<Self> {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", &format!("last=; while read line; do last=$line; done; {task}")]);
        // In a group of its own, it is spared the signals that are sent to ours.
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
        shell.spawn().map(Self).context("cannot start /bin/sh")
    }

    pub fn tell(&self, line: &str) {
        // One that has been killed is only missed if we are killed too.
        let _ = self.0.stdin.as_ref().map(|mut input| input.write_all(format!("{line}\n").as_bytes()));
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
