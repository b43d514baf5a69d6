//! Finding the cluster, and asking its lenders how they are.

use std::ffi::OsStr;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use crate::directory::{Cluster, Directory, Pem, Tls};
use anyhow::{Context, Result, bail, ensure};
use farside_lender::Report;
use farside_wire::{Member, Secret, visible_text};

use crate::transient::transient;
use crate::variables::{CLUSTER, ETCD_CA_FILE, ETCD_CERT_FILE, ETCD_KEY_FILE, SECRET_FILE};

/// How long a lender may take to answer before it is shown as down.
pub const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// What to do when etcd does not answer.
pub const ETCD_CURE: &str = "Check --cluster or FARSIDE_CLUSTER, or start a local cluster with `farside playground`";

/// Shells and systemd pass over what they cannot read of such a file.
const FILE_CURE: &str = "If cluster.env should have set it, save that as UTF-8 without a byte order mark";

/// The option that names a cluster.
#[derive(clap::Args)]
pub struct ClusterOptions {
    /// etcd's endpoints, separated by commas. The secret comes from the file that FARSIDE_SECRET_FILE names
    #[arg(long, value_name = "ADDRESSES", env = CLUSTER)]
    cluster: Option<String>,
    /// The certificates may come from pipes, which can be read only once.
    #[arg(skip)]
    read: OnceLock<Box<Cluster>>,
}

impl ClusterOptions {
    /// Whether a cluster was named at all.
    pub fn is_given(&self) -> bool {
        self.endpoints().next().is_some()
    }

    /// Where the directory is, with the certificates to reach it.
    pub fn cluster(&self) -> Result<Cluster> {
        once(&self.read, || self.read_cluster().map(Box::new)).map(|cluster| *cluster)
    }

    fn read_cluster(&self) -> Result<Cluster> {
        ensure!(
            self.is_given(),
            "no cluster is named. Give --cluster or set {CLUSTER}; or try a local one: farside playground -- COMMAND\n{FILE_CURE}"
        );
        let identity = match (read_named(ETCD_CERT_FILE)?, read_named(ETCD_KEY_FILE)?) {
            (Some(certificate), Some(key)) => Some((certificate, key)),
            (None, None) => None,
            _ => bail!("set both {ETCD_CERT_FILE} and {ETCD_KEY_FILE}, or neither"),
        };
        let authority = read_named(ETCD_CA_FILE)?;
        let wants_tls = identity.is_some() || self.endpoints().any(|endpoint| endpoint.starts_with("https://"));
        ensure!(
            authority.is_some() || !wants_tls,
            "TLS to etcd needs {ETCD_CA_FILE}, which names its authority's certificate"
        );
        let tls = authority.map(|authority| Tls { authority, identity });
        Ok(Cluster { endpoints: self.endpoints().collect(), tls })
    }

    /// A client of the directory.
    pub fn directory(&self) -> Result<Directory> {
        Ok(Directory::new(self.cluster()?, secret()?)?)
    }

    fn endpoints(&self) -> impl Iterator<Item = String> {
        self.cluster.iter().flat_map(|list| list.split(',')).map(visible_text).filter(|endpoint| !endpoint.is_empty())
    }
}

/// Adds the cure to an error of the directory.
pub fn with_cure(error: crate::directory::Error) -> anyhow::Error {
    match error {
        crate::directory::Error::WrongSecret(_) => anyhow::anyhow!("{error}. {}", secret_cure()),
        crate::directory::Error::Full => transient(error.to_string()),
        _ => transient(format!("{error}. {ETCD_CURE}")),
    }
}

fn secret_cure() -> String {
    format!("Point {SECRET_FILE} at a copy of the secret file that the lenders use")
}

/// The cluster's secret. It is read only once, for its file may be a pipe, or may change.
pub fn secret() -> Result<Secret> {
    static SECRET: OnceLock<Secret> = OnceLock::new();
    once(&SECRET, read_secret)
}

fn once<T: Clone>(kept: &OnceLock<T>, read: impl FnOnce() -> Result<T>) -> Result<T> {
    let value = kept.get().cloned().map_or_else(read, Ok)?;
    Ok(kept.get_or_init(|| value).clone())
}

fn read_secret() -> Result<Secret> {
    let Some(path) = named_path(SECRET_FILE) else {
        bail!("{SECRET_FILE} is not set. Set it to the path of the file that holds the cluster's secret.\n{FILE_CURE}");
    };
    let shown = path.display();
    let contents =
        std::fs::read(&path).with_context(|| format!("cannot read the secret in {shown} ({SECRET_FILE})"))?;
    ensure!(
        !Secret::meant_by(&contents).is_empty(),
        "the secret in {shown} is empty. Make one with `openssl rand -hex 32`"
    );
    Ok(Secret::from_bytes(&contents))
}

fn named_path(variable: &str) -> Option<PathBuf> {
    let value = std::env::var_os(variable)?;
    // A shell leaves that of a line which ends as on Windows.
    let path = value.as_bytes().strip_suffix(b"\r").unwrap_or(value.as_bytes());
    (!path.is_empty()).then(|| OsStr::from_bytes(path).into())
}

fn read_named(variable: &str) -> Result<Option<Pem>> {
    let read = |path: PathBuf| Pem::read(&path).with_context(|| format!("cannot read {} ({variable})", path.display()));
    named_path(variable).map(read).transpose()
}

/// Asks one lender for its report. Another lender at its address does not count.
pub fn query(member: &Member, secret: &Secret, timeout: Duration) -> io::Result<Report> {
    farside_lender::query(member.id, member.address, secret, timeout)
}

/// Asks one lender for its report, again and again while it is silent, for up to `patience`. A refusal fails at once.
pub fn query_patiently(member: &Member, secret: &Secret, patience: Duration) -> io::Result<Report> {
    let began = Instant::now();
    loop {
        let answer = query(member, secret, QUERY_TIMEOUT);
        let is_silent =
            answer.as_ref().is_err_and(|it| matches!(it.kind(), ErrorKind::TimedOut | ErrorKind::WouldBlock));
        if !is_silent || began.elapsed() >= patience {
            return answer;
        }
    }
}

/// Asks many lenders at once, and returns their answers in the same order.
pub fn query_all<'a>(members: impl Iterator<Item = &'a Member>, secret: &Secret) -> Vec<io::Result<Report>> {
    ask_all(members, |member| query(member, secret, QUERY_TIMEOUT))
}

/// The same for any question.
pub fn ask_all<'a, M: Sync + 'a, T: Send>(
    members: impl Iterator<Item = &'a M>,
    ask: impl Fn(&M) -> T + Sync,
) -> Vec<T> {
    /// A few racks may be silent, and cost only one timeout. Yet two hundred jobs that ask at once have process ids enough.
    const MAX_THREADS: usize = 64;
    farside_lender::ask_all(&Vec::from_iter(members), MAX_THREADS, |member| ask(member))
}

/// Whether another lender has answered in the place of one that was asked, so that the list of those is out of date.
pub fn is_any_replaced(answers: &[std::io::Result<Report>]) -> bool {
    answers.iter().any(|answer| answer.as_ref().is_err_and(|error| error.kind() == ErrorKind::AddrInUse))
}

/// Whether a query has failed because some lender answered: another one, or one with another secret or protocol.
pub fn is_from_a_lender(error: &io::Error) -> bool {
    // The kernel gives such errors too, as for a firewall.
    error.raw_os_error().is_none()
        && matches!(error.kind(), ErrorKind::AddrInUse | ErrorKind::PermissionDenied | ErrorKind::Unsupported)
}

/// The message for a lender that answered and turned us away, or `None` if the failure was of another kind.
pub fn rejection(member: &Member, error: &io::Error) -> Option<String> {
    let address = member.address;
    match error.kind() {
        ErrorKind::PermissionDenied => Some(format!("lender {address} has another secret. {}", secret_cure())),
        ErrorKind::Unsupported => Some(format!("lender {address}: {error}. Install the same Farside on every machine")),
        _ => None,
    }
}

/// The message for a lender that jobs find slow, if any do.
pub fn slowness(address: SocketAddr, report: &Report) -> Option<String> {
    let jobs = Some(report.slowed_jobs).filter(|&jobs| jobs > 0)?;
    Some(format!(
        "lender {address} is far slower than the others for {jobs} of the jobs. Check its link and its load, or drain it"
    ))
}

/// The message for a lender that answers, but holds no lease.
pub fn without_lease(address: SocketAddr) -> String {
    format!("lender {address} answers, but has no lease, so new jobs do not use it. Check that it reaches etcd")
}
