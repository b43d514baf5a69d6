//! A cluster like the playground's, whose every process the test can kill, pause, cut off and restart.

use std::ffi::OsStr;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;

use farside_cluster::directory::{Directory, LocalEtcd};
use farside_wire::Secret;
use serde::Deserialize;

use crate::{Proxy, Run, Running, Signal, any_own_port, command, processes_with, scratch, wait_for, wait_until};

/// The output of `farside status --json`.
#[derive(Debug, Deserialize)]
#[allow(missing_docs, reason = "the keys of `farside status --json`")]
pub struct Status {
    pub are_risks_known: bool,
    pub under_replicated_bytes: u64,
    pub no_standby_bytes: u64,
    pub lenders: Vec<LenderStatus>,
    pub jobs: Vec<JobStatus>,
}

/// One of [`Status::lenders`].
#[derive(Clone, Debug, Deserialize)]
#[allow(missing_docs, reason = "the keys of `farside status --json`")]
pub struct LenderStatus {
    pub address: SocketAddr,
    pub pid: u32,
    pub up: bool,
    pub draining: bool,
    pub capacity_bytes: u64,
    pub excess_bytes: u64,
    pub held_bytes: u64,
    pub used_bytes: u64,
    pub slack_bytes: u64,
    pub served_bytes: u64,
    pub written_bytes: u64,
}

/// One of [`Status::jobs`].
#[derive(Debug, Deserialize)]
#[allow(missing_docs, reason = "the keys of `farside status --json`")]
pub struct JobStatus {
    pub id: String,
    pub name: String,
    pub owner: String,
    pub state: String,
    pub age_seconds: u64,
    pub far_bytes: u64,
    pub bytes_per_second: Option<f64>,
    pub stalled_share: Option<f64>,
    pub program: String,
    pub pid: u32,
    pub lent_bytes: u64,
}

impl Status {
    /// What the lenders that are up hold together.
    pub fn used_bytes(&self) -> u64 {
        self.lenders.iter().map(|lender| lender.used_bytes).sum()
    }
}

struct Lender {
    process: Running,
    /// The address that jobs use.
    address: SocketAddr,
    proxy: Option<Proxy>,
}

/// etcd and some lenders, which are numbered in the order of their start. Each is on a host of its own, unless its options name one.
pub struct Cluster {
    lenders: Vec<Lender>,
    lender_options: Vec<String>,
    proxied: bool,
    /// The directory's one member.
    pub etcd: LocalEtcd,
    folder: tempfile::TempDir,
}

impl Cluster {
    /// Starts `lenders` lenders of `capacity` each, 20 µs away.
    pub fn start(lenders: usize, capacity: &str) -> Self {
        Self::with_options(lenders, &["--capacity", capacity, "--latency", "20us"], false)
    }

    /// The same, with each lender behind a proxy, so that [`Cluster::partition`] works.
    pub fn proxied(lenders: usize, capacity: &str) -> Self {
        Self::with_options(lenders, &["--capacity", capacity], true)
    }

    /// Starts lenders with any options of `farside lend`.
    pub fn with_options(lenders: usize, options: &[&str], proxied: bool) -> Self {
        let folder = scratch();
        std::fs::write(folder.path().join("secret"), Secret::generate_text().unwrap()).unwrap();
        let etcd = LocalEtcd::start(folder.path()).expect("etcd starts");
        let lender_options = options.iter().map(ToString::to_string).collect();
        let mut cluster = Self { lenders: Vec::new(), lender_options, proxied, etcd, folder };
        for _ in 0..lenders {
            cluster.add_lender();
        }
        cluster
    }

    /// Like [`Self::with_options`], but the lenders do not act for a silent job. So stopping a job keeps its copies where they are.
    pub fn without_caretakers(lenders: usize, capacity: &str, proxied: bool) -> Self {
        Self::with_options(lenders, &["--capacity", capacity, "--job-silence=24h"], proxied)
    }

    /// Starts one more lender, and returns its number.
    pub fn add_lender(&mut self) -> usize {
        let lender = self.start_lender(self.lenders.len(), any_own_port(), self.proxied.then(Proxy::listen));
        self.lenders.push(lender);
        self.lenders.len() - 1
    }

    /// Starts one more lender, with a host and a capacity of its own instead of the cluster's options.
    pub fn add_lender_on(&mut self, host: &str, capacity: &str) -> usize {
        self.add_lender_with(&["--host", host, "--capacity", capacity])
    }

    /// Starts one more lender, with these options of `farside lend` instead of the cluster's.
    pub fn add_lender_with(&mut self, options: &[&str]) -> usize {
        let own = options.iter().map(ToString::to_string).collect();
        let usual = std::mem::replace(&mut self.lender_options, own);
        let lender = self.add_lender();
        self.lender_options = usual;
        lender
    }

    /// Kills a lender if it still runs, and starts a new one at its address.
    pub fn restart(&mut self, lender: usize) {
        let Lender { process, address, proxy } = self.lenders.remove(lender);
        drop(process);
        let listen = if proxy.is_some() { any_own_port() } else { address };
        let new = self.start_lender(lender, listen, proxy);
        self.lenders.insert(lender, new);
    }

    /// The same, with these options of `farside lend` instead of the cluster's.
    pub fn restart_with(&mut self, lender: usize, options: &[&str]) {
        let usual = std::mem::replace(&mut self.lender_options, options.iter().map(ToString::to_string).collect());
        self.restart(lender);
        self.lender_options = usual;
    }

    fn start_lender(&self, number: usize, listen: SocketAddr, proxy: Option<Proxy>) -> Lender {
        let mut command = self.farside(&["lend", "--threads=1", "--log-json", "--listen", &listen.to_string()]);
        command.args(proxy.iter().map(|proxy| format!("--advertise={}", proxy.address())));
        if !self.lender_options.iter().any(|option| option.starts_with("--host")) {
            command.arg(format!("--host=host{number}"));
        }
        let process = command.args(&self.lender_options).start();
        let listening = logged_address(&process, "listening");
        proxy.iter().for_each(|proxy| proxy.point_at(listening));
        Lender { address: logged_address(&process, "lending"), process, proxy }
    }

    /// Restarts etcd with an empty disk.
    pub fn wipe_etcd(&mut self) {
        self.etcd.kill();
        std::fs::remove_dir_all(self.folder.path().join("etcd")).unwrap();
        self.etcd.restart().unwrap();
    }

    /// A proxy to etcd, and the option that sends a command through it.
    pub fn etcd_proxy(&self) -> (Proxy, String) {
        let proxy = Proxy::listen();
        proxy.point_at(self.etcd.address().parse().unwrap());
        let option = format!("--cluster={}", proxy.address());
        (proxy, option)
    }

    /// The file that holds the secret.
    pub fn secret_file(&self) -> PathBuf {
        self.folder.path().join("secret")
    }

    /// A client of the directory, with the secret.
    pub fn directory(&self) -> Directory {
        Directory::new(self.etcd.cluster(), Secret::from_bytes(&std::fs::read(self.secret_file()).unwrap())).unwrap()
    }

    /// Any command, in this cluster's environment.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = command(program);
        command.env("FARSIDE_CLUSTER", self.etcd.address()).env("FARSIDE_SECRET_FILE", self.secret_file());
        command
    }

    /// `farside ARGUMENTS`.
    pub fn farside(&self, arguments: &[&str]) -> Command {
        let mut command = self.command("farside");
        command.args(arguments);
        command
    }

    /// `farside run OPTIONS -- PROGRAM`; add the program's arguments.
    pub fn run(&self, options: &[&str], program: impl AsRef<OsStr>) -> Command {
        let mut command = self.farside(&["run"]);
        command.args(options).arg("--").arg(program);
        command
    }

    /// The two forms of [`Self::run`] for kernels that can crash in a move: without huge pages, and without moves. A move kills the second.
    pub fn runs_on_old_kernels(&self, options: &[&str], program: impl AsRef<OsStr>) -> [Command; 2] {
        let mut copying = self.command(crate::Program::compile("cluster/without_moves.c", &[]).stock);
        copying.args(["farside", "run", "--without=moves"]).args(options).arg("--").arg(&program);
        [self.run(&[options, &["--without=huge-pages"]].concat(), program), copying]
    }

    /// `farside status --json`, with the lenders in the order of their numbers. A silent lender costs it 3 s.
    pub fn status(&self) -> Status {
        let mut status: Status = serde_json::from_str(&self.farside(&["status", "--json"]).success()).unwrap();
        if !status.are_risks_known {
            // No test is to take the sums for measured ones.
            (status.under_replicated_bytes, status.no_standby_bytes) = (u64::MAX, u64::MAX);
        }
        status.lenders.sort_by_key(|listed| self.lenders.iter().position(|lender| lender.address == listed.address));
        status
    }

    /// Waits until some lender has been written to, and returns the one that has had the most traffic.
    pub fn wait_for_busiest(&self) -> usize {
        wait_for("traffic", || {
            let lenders = self.status().lenders.into_iter().enumerate();
            let used = lenders.filter(|(_, lender)| lender.written_bytes > 0 && lender.used_bytes > 0);
            used.max_by_key(|(_, lender)| lender.served_bytes + lender.written_bytes).map(|(number, _)| number)
        })
    }

    /// Waits until every slab that has a copy on a lender that answers has two.
    pub fn wait_for_repair(&self) {
        wait_until("repair", || self.status().under_replicated_bytes == 0);
    }

    /// The address at which jobs reach a lender.
    pub fn address(&self, lender: usize) -> SocketAddr {
        self.lenders[lender].address
    }

    /// A lender's process.
    pub fn process(&self, lender: usize) -> &Running {
        &self.lenders[lender].process
    }

    /// Lets the lenders go before other processes, where the user may allow that. They stand for other machines, which the
    /// jobs do not crowd.
    pub fn prefer_lenders(&self) {
        const NICENESS: i32 = -10;
        for lender in &self.lenders {
            for thread in std::fs::read_dir(format!("/proc/{}/task", lender.process.pid())).unwrap().flatten() {
                let id = thread.file_name().to_str().unwrap().parse().unwrap();
                let _ = rustix::process::setpriority_process(rustix::process::Pid::from_raw(id), NICENESS);
            }
        }
    }

    /// The agents of its jobs.
    pub fn agents(&self) -> Vec<u32> {
        self.helpers("agent")
    }

    /// The gatekeepers of its jobs.
    pub fn gatekeepers(&self) -> Vec<u32> {
        self.helpers("gatekeeper")
    }

    fn helpers(&self, name: &str) -> Vec<u32> {
        let ending = format!("\0{name}\0");
        let has_the_name = |pid: &u32| {
            std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| line.ends_with(ending.as_bytes()))
        };
        processes_with(self.secret_file().to_str().unwrap()).into_iter().filter(has_the_name).collect()
    }

    /// Stops a lender with `SIGTERM`, and returns its exit status.
    pub fn stop(&mut self, lender: usize) -> i32 {
        self.process(lender).signal(Signal::TERM);
        self.lenders[lender].process.wait()
    }

    /// Kills a lender, and waits until it is dead.
    pub fn kill(&self, lender: usize) {
        self.process(lender).signal(Signal::KILL);
        wait_until("a lender's death", || !self.process(lender).is_running());
    }

    /// Stops a lender with `SIGSTOP`, and waits for that: its other threads serve on until the one that takes the signal has a core.
    pub fn pause(&self, lender: usize) {
        self.process(lender).signal(Signal::STOP);
        let runs = |thread: std::fs::DirEntry| {
            let stat = std::fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
            stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with(['R', 'S', 'D']))
        };
        let threads = format!("/proc/{}/task", self.process(lender).pid());
        wait_until("a lender's stop", || !std::fs::read_dir(&threads).into_iter().flatten().flatten().any(runs));
    }

    /// Lets a paused lender go on.
    pub fn resume(&self, lender: usize) {
        self.process(lender).signal(Signal::CONT);
    }

    /// Cuts a lender off from all who connect to it. It still reaches etcd, so it looks alive there.
    pub fn partition(&self, lender: usize) {
        self.proxy(lender).set_cut(true);
    }

    /// Ends a partition, and delivers all that it held back.
    pub fn heal(&self, lender: usize) {
        self.proxy(lender).set_cut(false);
    }

    /// The proxy in front of a lender.
    pub fn proxy(&self, lender: usize) -> &Proxy {
        self.lenders[lender].proxy.as_ref().expect("partitions need `Cluster::proxied`")
    }
}

/// Waits for a lender to log `message`, and returns the address on that line.
fn logged_address(process: &Running, message: &str) -> SocketAddr {
    process.wait_for_output(&format!("\"message\":\"{message}\""));
    wait_for("the end of a log line", || {
        let log = process.stderr();
        let mut lines = log.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
        lines.find(|line| line["message"] == message)?["address"].as_str()?.parse().ok()
    })
}
