//! A one-member etcd on loopback, for the playground and for tests.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::{Cluster, Directory};

const START_TIMEOUT: Duration = Duration::from_secs(60);
/// Another process may take a free port before etcd binds it.
const START_ATTEMPTS: usize = 3;

/// A running etcd. It dies with this value, and with the thread that started it.
#[derive(Debug)]
pub struct LocalEtcd {
    process: Child,
    folder: PathBuf,
    client: SocketAddr,
    peer: SocketAddr,
}

impl LocalEtcd {
    /// Starts etcd on free ports, with its data and its log in `folder`, and waits until it answers.
    pub fn start(folder: &Path) -> io::Result<Self> {
        let mut attempts = 0;
        loop {
            let (client, peer) = free_addresses()?;
            let mut etcd = Self { process: spawn(folder, client, peer)?, folder: folder.to_owned(), client, peer };
            attempts += 1;
            match etcd.wait_until_ready() {
                Err(error) if error.kind() == ErrorKind::BrokenPipe && attempts < START_ATTEMPTS => {}
                outcome => return outcome.map(|()| etcd),
            }
        }
    }

    /// Kills etcd, as a crash would.
    pub fn kill(&mut self) {
        // Both fail only if it has already gone.
        let _ = self.process.kill();
        let _ = self.process.wait();
    }

    /// Starts it again with the same addresses and data.
    pub fn restart(&mut self) -> io::Result<()> {
        self.kill();
        self.process = spawn(&self.folder, self.client, self.peer)?;
        self.wait_until_ready()
    }

    /// Its process.
    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    /// Where clients reach it.
    pub fn address(&self) -> SocketAddr {
        self.client
    }

    /// The cluster whose directory it is.
    pub fn cluster(&self) -> Cluster {
        Cluster { endpoints: vec![self.client.to_string()], tls: None }
    }

    fn wait_until_ready(&mut self) -> io::Result<()> {
        let directory = Directory::new(self.cluster()).map_err(io::Error::other)?;
        let deadline = Instant::now() + START_TIMEOUT;
        while let Err(error) = directory.members() {
            if let Some(status) = self.process.try_wait()? {
                let log = std::fs::read_to_string(self.folder.join("etcd.log")).unwrap_or_default();
                let last_line = log.lines().last().unwrap_or_default();
                return Err(io::Error::new(ErrorKind::BrokenPipe, format!("etcd ended with {status}: {last_line}")));
            }
            if Instant::now() > deadline {
                return Err(io::Error::new(ErrorKind::TimedOut, error));
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }
}

impl Drop for LocalEtcd {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Two ports on a loopback address that is drawn at random. A port stays free for a while before etcd binds it, so on a
/// shared address two clusters could get the same one, and the slower would take the other's etcd for its own.
fn free_addresses() -> io::Result<(SocketAddr, SocketAddr)> {
    let [b, c, d, ..] = RandomState::new().hash_one(()).to_le_bytes().map(|byte| byte.clamp(1, 254));
    let any_port = SocketAddr::from(([127, b, c, d], 0));
    let (first, second) = (TcpListener::bind(any_port)?, TcpListener::bind(any_port)?);
    Ok((first.local_addr()?, second.local_addr()?))
}

fn spawn(folder: &Path, client: SocketAddr, peer: SocketAddr) -> io::Result<Child> {
    let mut command = Command::new("etcd");
    command.arg("--data-dir").arg(folder.join("etcd")).args([
        format!("--listen-client-urls=http://{client}"),
        format!("--advertise-client-urls=http://{client}"),
        format!("--listen-peer-urls=http://{peer}"),
        format!("--initial-advertise-peer-urls=http://{peer}"),
        format!("--initial-cluster=default=http://{peer}"),
    ]);
    // A lone member has nobody to wait for, and data that is thrown away at the end needs no disk.
    command.args(["--heartbeat-interval=20", "--election-timeout=100", "--unsafe-no-fsync"]);
    // Jobs keep rewriting their entries.
    command.arg("--auto-compaction-retention=1");
    for (name, _) in std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"ETCD_")) {
        command.env_remove(name);
    }
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(folder.join("etcd.log"))?).process_group(0);
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?)) };
    command.spawn()
}
