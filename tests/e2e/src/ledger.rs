//! A job that writes and checks its heap on command: `tests/programs/cluster/ledger.c`.

use std::process::Command;

use crate::{Cluster, Outcome, Program, Run, Running};

/// A running ledger, with 48 MiB of local memory.
pub struct Ledger {
    /// Its process.
    pub process: Running,
    commands: usize,
}

impl From<Running> for Ledger {
    fn from(process: Running) -> Self {
        Self { process, commands: 0 }
    }
}

impl Ledger {
    /// Starts one with an empty heap. `options` go to `farside run`.
    pub fn start(cluster: &Cluster, options: &[&str]) -> Self {
        Self::from(Self::command(cluster, options).start())
    }

    /// The command that starts one.
    pub fn command(cluster: &Cluster, options: &[&str]) -> Command {
        let options = [&["--local-memory", "48MiB"], options].concat();
        cluster.run(&options, Program::compile("cluster/ledger.c", &[]).far)
    }

    /// Starts one that has written and synced 96 MiB, twice what it can keep.
    pub fn filled(cluster: &Cluster, options: &[&str]) -> Self {
        let mut ledger = Self::start(cluster, options);
        ledger.run(&["allocate 96", "write"]);
        ledger
    }

    /// Sends a command, and does not wait.
    pub fn begin(&mut self, command: &str) {
        self.process.send_line(command);
        self.commands += 1;
    }

    /// Sends a command, and returns its answer.
    #[track_caller]
    pub fn ask(&mut self, command: &str) -> String {
        self.begin(command);
        self.answer()
    }

    /// Waits for the answer to the latest command.
    #[track_caller]
    pub fn answer(&self) -> String {
        let number = format!("#{} ", self.commands);
        self.process.wait_for_output(&number);
        self.process.stdout().lines().find_map(|line| line.strip_prefix(&number)).unwrap().to_owned()
    }

    /// Insists that each command succeeds.
    #[track_caller]
    pub fn run(&mut self, commands: &[&str]) {
        for command in commands {
            assert_eq!(self.ask(command), "ok", "{command}:\n{}", self.process.stderr());
        }
    }

    /// Lets it end, and insists that it never saw wrong data, whatever else became of it.
    #[track_caller]
    pub fn finish(self) -> Outcome {
        let outcome = self.process.finish();
        assert!(outcome.stdout.lines().all(|line| line.ends_with(" ok") || line.ends_with(" refused")), "{outcome:#?}");
        outcome
    }
}
