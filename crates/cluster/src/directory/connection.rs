//! Reaching etcd: whichever member answers first, and another when that one stops.
//!
//! The client's own balancer spreads calls over dead endpoints too, so each client here knows only one.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use etcd_client::{Certificate, Channel, Client, ConnectOptions, Identity, TlsOptions};
use farside_wire::{Secret, decode_text};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};
use tonic::transport::Endpoint;

use super::text::printable;

/// The limit on connecting, and on each call.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause before anything that lasts tries again.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A read that a member has passed to a leader which then hangs is never answered. So a new connection asks again this often.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Likewise after a member has said that there is no leader.
const ELECTION_PAUSE: Duration = Duration::from_millis(100);
/// etcd hangs up on clients that ping more often than every five seconds.
const PING_INTERVAL: Duration = Duration::from_secs(10);

/// Where the directory is.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cluster {
    /// etcd's client addresses, as `HOST:PORT`, as URLs, or as `unix:PATH`.
    pub endpoints: Vec<String>,
    /// With this, every endpoint is reached by TLS.
    pub tls: Option<Tls>,
}

/// Certificates for TLS to etcd, in PEM.
#[derive(Clone, Serialize, Deserialize)]
pub struct Tls {
    /// The authority that signed etcd's certificates.
    pub authority: Pem,
    /// This client's certificate and private key, if etcd asks for them.
    pub identity: Option<(Pem, Pem)>,
}

/// A file of certificates, or a key. It is read again for each connection, so it may be replaced while the process runs.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pem {
    path: PathBuf,
    /// It serves if the file has been removed, or was a pipe.
    first_text: String,
}

impl Pem {
    /// Reads it for the first time.
    pub fn read(path: &Path) -> io::Result<Self> {
        Ok(Self { first_text: Self::read_text(path)?, path: std::path::absolute(path)? })
    }

    fn text(&self) -> String {
        let text = self.path.is_file().then(|| Self::read_text(&self.path).ok()).flatten();
        text.unwrap_or_else(|| self.first_text.clone())
    }

    fn read_text(path: &Path) -> io::Result<String> {
        let text = decode_text(&std::fs::read(path)?).filter(|text| text.contains("-----END"));
        let text = text.ok_or_else(|| io::Error::other("it is not in PEM format, or is cut short"))?;
        Ok(text.lines().flat_map(|line| [line.trim(), "\n"]).collect())
    }
}

/// Why a call to the directory failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No member of etcd completed the call.
    #[error("etcd does not answer at {endpoints} ({cause})")]
    Unreachable {
        /// The endpoints that were tried.
        endpoints: String,
        /// The last failure.
        cause: String,
    },
    /// Lenders are listed, such as this one, and none of them has this client's secret.
    #[error("lender {0} has another secret, or an older Farside")]
    WrongSecret(SocketAddr),
    /// etcd has raised its alarm `NOSPACE`.
    #[error("etcd is full (database space exceeded). docs/operating/etcd.md says how to cure that")]
    Full,
    /// A quota was written by hand, and cannot be read.
    #[error("etcd has `{text}` as the quota of {owner}, which is no size. Set or remove it with `farside quota`")]
    BadQuota {
        /// Whose it is.
        owner: String,
        /// What is stored.
        text: String,
    },
    /// The client's thread could not be started.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A shared connection to one member of etcd at a time.
#[derive(Clone)]
pub(crate) struct Connection {
    pub secret: Secret,
    cluster: Arc<Cluster>,
    current: Arc<Mutex<Option<Client>>>,
}

impl Connection {
    pub fn new(cluster: Cluster, secret: Secret) -> Self {
        Self { secret, cluster: Arc::new(cluster), current: Arc::default() }
    }

    /// Makes an idempotent call, and once more on a new connection if it fails.
    pub async fn call<T>(&self, call: impl AsyncFn(&mut Client) -> Result<T, etcd_client::Error>) -> Result<T, Error> {
        self.attempt(async |client| self.bounded(call(client)).await).await
    }

    /// The same for several steps, each of which is [bounded](Self::bounded).
    pub async fn attempt<T>(&self, steps: impl AsyncFn(&mut Client) -> Result<T, Error>) -> Result<T, Error> {
        match steps(&mut self.first_client().await?).await {
            Ok(answer) => Ok(answer),
            Err(_) => steps(&mut self.client().await?).await,
        }
    }

    /// The connection for a call's first try. An election may take several rounds, so one of several members gets twice the time.
    async fn first_client(&self) -> Result<Client, Error> {
        let began = Instant::now();
        match self.client().await {
            Err(_) if self.cluster.endpoints.len() > 1 && began.elapsed() >= CALL_TIMEOUT / 2 => self.client().await,
            outcome => outcome,
        }
    }

    /// Takes out a lease, on a new connection if need be, and returns the connection too.
    pub async fn grant(&self, time: Duration) -> Result<(Client, i64), Error> {
        let grant = |mut client: Client| async move {
            let lease = self.bounded(client.lease_grant(time.as_secs().cast_signed(), None)).await?;
            Ok((client, lease.id()))
        };
        match grant(self.first_client().await?).await {
            Ok(granted) => Ok(granted),
            Err(_) => grant(self.client().await?).await,
        }
    }

    /// Waits a bounded time for one step. Its failure gives up the current connection, unless another would do no better.
    pub async fn bounded<T>(&self, step: impl Future<Output = Result<T, etcd_client::Error>>) -> Result<T, Error> {
        match within_timeout(step).await {
            Ok(answer) => Ok(answer),
            Err(cause) if cause.ends_with("database space exceeded") => Err(Error::Full),
            Err(cause) => Err(self.give_up(cause).await),
        }
    }

    /// Forgets the current connection, which failed because of `cause`.
    pub async fn give_up(&self, cause: String) -> Error {
        // Whoever keeps the lock is making a new one already.
        if let Ok(mut current) = timeout(RETRY_PAUSE, self.current.lock()).await {
            *current = None;
        }
        self.unreachable(&cause)
    }

    /// The current connection, or a new one to the member that first proves to be part of a quorum.
    pub async fn client(&self) -> Result<Client, Error> {
        let mut current = timeout(CALL_TIMEOUT, self.current.lock()).await.map_err(|_| self.unreachable(&silence()))?;
        if let Some(client) = &*current {
            return Ok(client.clone());
        }
        let mut race = JoinSet::new();
        for endpoint in &self.cluster.endpoints {
            race.spawn(within_timeout(connect(endpoint.clone(), self.options())));
        }
        let mut cause = "no endpoints".to_owned();
        while let Some(Ok(outcome)) = race.join_next().await {
            match outcome {
                Ok(client) => return Ok(current.insert(client).clone()),
                Err(failure) => cause = failure,
            }
        }
        Err(self.unreachable(&cause))
    }

    fn options(&self) -> ConnectOptions {
        let options = ConnectOptions::new().with_keep_alive(PING_INTERVAL, CALL_TIMEOUT).with_require_leader(true);
        let Some(tls) = &self.cluster.tls else { return options };
        let mut config = TlsOptions::new().ca_certificate(Certificate::from_pem(tls.authority.text()));
        if let Some((certificate, key)) = &tls.identity {
            config = config.identity(Identity::from_pem(certificate.text(), key.text()));
        }
        options.with_tls(config)
    }

    pub fn unreachable(&self, cause: &str) -> Error {
        Error::Unreachable { endpoints: self.cluster.endpoints.join(","), cause: printable(cause) }
    }
}

async fn connect(endpoint: String, options: ConnectOptions) -> Result<Client, etcd_client::Error> {
    let client = if endpoint.starts_with("unix:") {
        let socket =
            Endpoint::from_shared(endpoint)?.http2_keep_alive_interval(PING_INTERVAL).keep_alive_timeout(CALL_TIMEOUT);
        Client::from_channel(Channel::Tonic(socket.keep_alive_while_idle(true).connect().await?), Some(options)).await?
    } else {
        Client::connect([endpoint], Some(options)).await?
    };
    let (mut probes, began) = (JoinSet::new(), Instant::now());
    let mut due = began;
    loop {
        if Instant::now() >= due {
            let mut client = client.clone();
            probes.spawn(async move { client.get("/farside", None).await });
            due = Instant::now() + PROBE_INTERVAL;
        }
        tokio::select! {
            () = sleep_until(due) => {}
            Some(Ok(answer)) = probes.join_next() => match answer {
                Err(error) if is_election(&error) && began.elapsed() < CALL_TIMEOUT - RETRY_PAUSE => {
                    due = Instant::now() + ELECTION_PAUSE.max(began.elapsed() / 8);
                }
                answer => return answer.map(|_| client),
            },
        }
    }
}

fn is_election(error: &etcd_client::Error) -> bool {
    matches!(error, etcd_client::Error::GRpcStatus(status)
        if status.code() == tonic::Code::Unavailable && status.message().starts_with("etcdserver:"))
}

fn silence() -> String {
    format!("silent for {} s", CALL_TIMEOUT.as_secs())
}

async fn within_timeout<T>(step: impl Future<Output = Result<T, etcd_client::Error>>) -> Result<T, String> {
    match timeout(CALL_TIMEOUT, step).await {
        Ok(outcome) => outcome.map_err(|error| root_cause(&error)),
        Err(_) => Err(silence()),
    }
}

/// The innermost message, which is the one that a person can act on.
pub(crate) fn root_cause(error: &etcd_client::Error) -> String {
    let mut cause: &dyn std::error::Error = match error {
        etcd_client::Error::GRpcStatus(status) if std::error::Error::source(status).is_none() => {
            return status.message().to_owned();
        }
        etcd_client::Error::GRpcStatus(status) => status,
        etcd_client::Error::TransportError(transport) => transport,
        other => other,
    };
    while let Some(source) = cause.source() {
        cause = source;
    }
    cause.to_string()
}
