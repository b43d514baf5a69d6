//! An agent connects lenders that cannot call each other, so that they can still repair the data of a job that is stopped.
//!
//! It only passes bytes on, and only to a listed lender. The two prove the secret to each other, and under TLS the agent sees nothing.
//! At the same port it answers two questions: whether the job lives, and how large it is.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use farside_launch::SharedJobState;
use farside_lender::{BRIDGE_PASS_BYTES, bridge_pass};
use farside_wire::{JobId, Member, Secret};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::cluster::QUERY_TIMEOUT;

/// Each takes up to two of the agent's descriptors. Further callers are hung up on.
const MAX_CALLERS: usize = 64;
const BUFFER_BYTES: usize = 64 << 10;
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
const KEEPALIVE: Duration = Duration::from_secs(10);

/// What a [liveness probe](crate::liveness_probe) says in place of a pass.
pub const QUESTION: &[u8; BRIDGE_PASS_BYTES] = b"farside: is this job living?\r\n\r\n";

/// What a job's agent says to that.
pub fn answer(job: JobId) -> [u8; 8] {
    job.0.to_le_bytes()
}

/// What asks a job's agent for the size of the job's slabs. Only those who have the secret may know that.
pub fn size_question(job: JobId, secret: &Secret) -> [u8; BRIDGE_PASS_BYTES] {
    let signature = secret.sign(b"size", &job.0.to_le_bytes());
    std::array::from_fn(|index| signature.as_bytes()[index])
}

/// What an agent needs to connect one lender to another.
#[derive(Clone)]
pub struct Bridge {
    /// The job whose agent this is.
    pub job: JobId,
    /// The cluster's secret.
    pub secret: Secret,
    /// Gives the cluster's present lenders, the only ones to which callers are connected.
    pub members: Arc<dyn Fn() -> Vec<Member> + Send + Sync>,
    /// Has the job's size. It is set once the agent serves the job.
    pub job_state: Arc<OnceLock<&'static SharedJobState>>,
}

impl Bridge {
    /// Starts the one thread that serves all callers.
    pub fn serve(self, listener: std::net::TcpListener) -> io::Result<()> {
        listener.set_nonblocking(true)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
        let places = Arc::new(Semaphore::new(MAX_CALLERS));
        let accept = async move {
            loop {
                match (listener.accept().await, Arc::clone(&places).try_acquire_owned(), self.clone()) {
                    (Ok((caller, _)), Ok(place), bridge) => {
                        tokio::spawn(async move { drop((bridge.connect(caller).await, place)) });
                    }
                    // Only its answer tells this agent from another program that hangs up.
                    (Ok((caller, _)), Err(_), _) => _ = SockRef::from(&caller).send(&answer(self.job)),
                    (Err(_), ..) => sleep(ACCEPT_PAUSE).await,
                }
            }
        };
        std::thread::Builder::new().spawn(move || runtime.block_on(accept)).map(drop)
    }

    async fn connect(&self, mut caller: TcpStream) -> io::Result<()> {
        let mut pass = [0; BRIDGE_PASS_BYTES];
        timeout(QUERY_TIMEOUT, caller.read_exact(&mut pass)).await??;
        if pass == *QUESTION {
            return caller.write_all(&answer(self.job)).await;
        } else if pass == size_question(self.job, &self.secret) {
            let job_state = self.job_state.get().ok_or(io::ErrorKind::NotFound)?;
            let sizes = [job_state.granted_bytes(), job_state.reserved_bytes()];
            return caller.write_all(sizes.map(u64::to_le_bytes).as_flattened()).await;
        }
        let meant = (self.members)().into_iter().find(|member| bridge_pass(member.id, &self.secret) == pass);
        let address = meant.ok_or(io::ErrorKind::PermissionDenied)?.address;
        let mut lender = timeout(QUERY_TIMEOUT, TcpStream::connect(address)).await??;
        for stream in [&caller, &lender] {
            stream.set_nodelay(true)?;
            SockRef::from(stream)
                .set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE))?;
        }
        tokio::io::copy_bidirectional_with_sizes(&mut caller, &mut lender, BUFFER_BYTES, BUFFER_BYTES).await.map(drop)
    }
}
