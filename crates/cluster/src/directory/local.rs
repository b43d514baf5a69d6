//! A one-member etcd on this machine, for the playground and for tests.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use farside_wire::Secret;
use rustix::process::Signal;

use super::{Cluster, Directory};

const START_TIMEOUT: Duration = Duration::from_secs(60);
/// Another process may take a free port before etcd binds it.
const START_ATTEMPTS: usize = 3;
/// etcd insists on `HOST:PORT`, and takes that for the name of a file in its working directory.
const CLIENT_SOCKET: &str = "client:0";
const PEER_SOCKET: &str = "peer:0";

/// A running etcd. It dies with this value, and with the thread that started it.
#[derive(Debug)]
pub struct LocalEtcd {
    process: Child,
    folder: PathBuf,
    endpoint: String,
    urls: Urls,
}

/// Where etcd listens.
#[derive(Debug)]
struct Urls {
    client: String,
    peer: String,
}

impl LocalEtcd {
    /// Starts etcd on free ports, with its data and its log in `folder`, and waits until it answers. Every user of the
    /// machine can reach it.
    pub fn start(folder: &Path) -> io::Result<Self> {
        let mut attempts = 0;
        loop {
            let (client, peer) = free_addresses()?;
            let urls = Urls { client: format!("http://{client}"), peer: format!("http://{peer}") };
            attempts += 1;
            match Self::start_at(folder, client.to_string(), urls) {
                Err(error) if error.kind() == ErrorKind::BrokenPipe && attempts < START_ATTEMPTS => {}
                outcome => return outcome,
            }
        }
    }

    /// The same with sockets in `folder` and no port, so that it is as private as the folder.
    pub fn start_private(folder: &Path) -> io::Result<Self> {
        let urls = Urls { client: format!("unix://{CLIENT_SOCKET}"), peer: format!("unix://{PEER_SOCKET}") };
        Self::start_at(folder, format!("unix:{}", folder.join(CLIENT_SOCKET).display()), urls)
    }

    fn start_at(folder: &Path, endpoint: String, urls: Urls) -> io::Result<Self> {
        let mut etcd = Self { process: spawn(folder, &urls)?, folder: folder.to_owned(), endpoint, urls };
        etcd.wait_until_ready().map(|()| etcd)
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
        self.process = spawn(&self.folder, &self.urls)?;
        self.wait_until_ready()
    }

    /// Its process.
    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    /// Where clients reach it.
    pub fn address(&self) -> &str {
        &self.endpoint
    }

    /// The cluster whose directory it is.
    pub fn cluster(&self) -> Cluster {
        Cluster { endpoints: vec![self.endpoint.clone()], tls: None }
    }

    fn wait_until_ready(&mut self) -> io::Result<()> {
        // Quotas are read without the secret.
        let directory = Directory::new(self.cluster(), Secret::from_bytes(b"")).map_err(io::Error::other)?;
        let deadline = Instant::now() + START_TIMEOUT;
        while let Err(error) = directory.quotas() {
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

fn spawn(folder: &Path, Urls { client, peer }: &Urls) -> io::Result<Child> {
    let mut command = Command::new("etcd");
    command.current_dir(folder).arg("--data-dir=etcd").args([
        format!("--listen-client-urls={client}"),
        format!("--advertise-client-urls={client}"),
        format!("--listen-peer-urls={peer}"),
        format!("--initial-advertise-peer-urls={peer}"),
        format!("--initial-cluster=default={peer}"),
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
