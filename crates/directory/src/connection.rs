//! Reaching etcd: whichever member answers first, and another when that one stops.
//!
//! The client's own balancer spreads calls over dead endpoints too, so each client here knows only one.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use etcd_client::{Certificate, Channel, Client, ConnectOptions, Identity, TlsOptions};
use farside_wire::Secret;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tonic::transport::Endpoint;

use crate::text::printable;

/// The limit on connecting, and on each call.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause before anything that lasts tries again.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(500);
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
        Ok(Self { first_text: std::fs::read_to_string(path)?, path: std::path::absolute(path)? })
    }

    fn text(&self) -> String {
        let text = self.path.is_file().then(|| std::fs::read_to_string(&self.path).ok()).flatten();
        text.filter(|text| text.contains("-----END")).unwrap_or_else(|| self.first_text.clone())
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
        match steps(&mut self.client().await?).await {
            Ok(answer) => Ok(answer),
            Err(_) => steps(&mut self.client().await?).await,
        }
    }

    /// Waits a bounded time for one step. Its failure gives up the current connection.
    pub async fn bounded<T>(&self, step: impl Future<Output = Result<T, etcd_client::Error>>) -> Result<T, Error> {
        match within_timeout(step).await {
            Ok(answer) => Ok(answer),
            Err(cause) => Err(self.give_up(cause).await),
        }
    }

    /// Forgets the current connection, which failed because of `cause`.
    pub async fn give_up(&self, cause: String) -> Error {
        *self.current.lock().await = None;
        self.unreachable(cause)
    }

    /// The current connection, or a new one to the member that first proves to be part of a quorum.
    pub async fn client(&self) -> Result<Client, Error> {
        let mut current = self.current.lock().await;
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
        Err(self.unreachable(cause))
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

    fn unreachable(&self, cause: String) -> Error {
        Error::Unreachable { endpoints: self.cluster.endpoints.join(","), cause: printable(&cause) }
    }
}

async fn connect(endpoint: String, options: ConnectOptions) -> Result<Client, etcd_client::Error> {
    let mut client = if endpoint.starts_with("unix:") {
        let socket =
            Endpoint::from_shared(endpoint)?.http2_keep_alive_interval(PING_INTERVAL).keep_alive_timeout(CALL_TIMEOUT);
        Client::from_channel(Channel::Tonic(socket.keep_alive_while_idle(true).connect().await?), Some(options)).await?
    } else {
        Client::connect([endpoint], Some(options)).await?
    };
    client.get("/farside", None).await?;
    Ok(client)
}

async fn within_timeout<T>(step: impl Future<Output = Result<T, etcd_client::Error>>) -> Result<T, String> {
    match timeout(CALL_TIMEOUT, step).await {
        Ok(outcome) => outcome.map_err(|error| root_cause(&error)),
        Err(_) => Err(format!("silent for {} s", CALL_TIMEOUT.as_secs())),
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
