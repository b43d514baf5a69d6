//! An agent connects lenders that cannot call each other, so that they can still repair the data of a job that is stopped.
//!
//! It only passes bytes on, and only to a listed lender. The two prove the secret to each other, and under TLS the agent sees nothing.
//! At the same port it answers two questions: whether the job lives, and how large it is.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use farside_launch::SharedJobState;
use farside_lender::{BRIDGE_PASS_BYTES, bridge_pass};
use farside_wire::{JobId, Member, Secret};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, copy_buf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use crate::cluster::QUERY_TIMEOUT;

/// Callers that have yet to say what they want. Each takes one of the agent's descriptors. Further ones get only its [`answer`],
/// by which a lender knows that it should call again. So do those for which no bridge is free.
const MAX_CALLERS: usize = 64;
/// Each takes two descriptors. They are counted apart, so that questions are answered however many there are.
const MAX_BRIDGES: usize = 64;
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

/// The size of a job's slabs, counting one copy.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sizes {
    /// Of those that the lenders have granted.
    pub granted_bytes: u64,
    /// With those that lenders have been asked for. A request that waits for room is at none, and does not count.
    pub requested_bytes: u64,
}

impl From<&SharedJobState> for Sizes {
    fn from(job_state: &SharedJobState) -> Self {
        Self { granted_bytes: job_state.granted_bytes(), requested_bytes: job_state.asked_bytes() }
    }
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
    /// Gives the job's present size, if the agent knows that.
    pub sizes: Arc<dyn Fn() -> Option<Sizes> + Send + Sync>,
}

impl Bridge {
    /// Starts the one thread that serves all callers.
    pub fn serve(self, listener: std::net::TcpListener) -> io::Result<()> {
        listener.set_nonblocking(true)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
        let places = Arc::new(Semaphore::new(MAX_CALLERS));
        let bridges = Arc::new(Semaphore::new(MAX_BRIDGES));
        let accept = async move {
            loop {
                match (listener.accept().await, Arc::clone(&places).try_acquire_owned(), self.clone()) {
                    (Ok((caller, _)), Ok(place), bridge) => {
                        let bridges = Arc::clone(&bridges);
                        tokio::spawn(async move { bridge.connect(caller, place, &bridges).await });
                    }
                    // Only its answer tells this agent from another program that hangs up.
                    (Ok((caller, _)), Err(_), _) => _ = SockRef::from(&caller).send(&answer(self.job)),
                    (Err(_), ..) => sleep(ACCEPT_PAUSE).await,
                }
            }
        };
        std::thread::Builder::new().spawn(move || runtime.block_on(accept)).map(drop)
    }

    async fn connect(&self, mut caller: TcpStream, place: OwnedSemaphorePermit, bridges: &Semaphore) -> io::Result<()> {
        let mut pass = [0; BRIDGE_PASS_BYTES];
        timeout(QUERY_TIMEOUT, caller.read_exact(&mut pass)).await??;
        if pass == *QUESTION {
            return caller.write_all(&answer(self.job)).await;
        } else if pass == size_question(self.job, &self.secret) {
            let Sizes { granted_bytes, requested_bytes } = (self.sizes)().ok_or(io::ErrorKind::NotFound)?;
            return caller.write_all([granted_bytes, requested_bytes].map(u64::to_le_bytes).as_flattened()).await;
        }
        let meant = (self.members)().into_iter().find(|member| bridge_pass(member.id, &self.secret) == pass);
        let address = meant.ok_or(io::ErrorKind::PermissionDenied)?.address;
        drop(place);
        let Ok(_bridge) = bridges.try_acquire() else { return caller.write_all(&answer(self.job)).await };
        let mut lender = timeout(QUERY_TIMEOUT, TcpStream::connect(address)).await??;
        for stream in [&caller, &lender] {
            stream.set_nodelay(true)?;
            SockRef::from(stream)
                .set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE))?;
        }
        let ((from_caller, mut to_caller), (from_lender, mut to_lender)) = (caller.split(), lender.split());
        let [mut from_caller, mut from_lender] =
            [from_caller, from_lender].map(|half| BufReader::with_capacity(BUFFER_BYTES, half));
        // Either side's end is the bridge's. A lender that hangs would never close its own, while its kernel answers keepalives.
        tokio::select! {
            outcome = copy_buf(&mut from_caller, &mut to_lender) => outcome.map(drop),
            outcome = copy_buf(&mut from_lender, &mut to_caller) => outcome.map(drop),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{SocketAddr, TcpListener, TcpStream};
    use std::time::Instant;

    use farside_wire::LenderId;

    use super::*;

    const JOB: JobId = JobId(1);
    const LENDER: LenderId = LenderId(2);

    fn secret() -> Secret {
        Secret::from_bytes(b"secret")
    }

    /// The port of an agent, and that of its one lender.
    fn start() -> (SocketAddr, TcpListener) {
        let [port, lender] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let (address, member) = (port.local_addr().unwrap(), Member::new(LENDER, lender.local_addr().unwrap(), "a", 0));
        let sizes = Arc::new(|| Some(Sizes { granted_bytes: 3, requested_bytes: 4 }));
        Bridge { job: JOB, secret: secret(), members: Arc::new(move || vec![member.clone()]), sizes }
            .serve(port)
            .unwrap();
        (address, lender)
    }

    fn call(agent: SocketAddr, words: &[u8]) -> TcpStream {
        let mut stream = TcpStream::connect(agent).unwrap();
        stream.write_all(words).unwrap();
        stream
    }

    #[test]
    fn an_agent_tells_its_size_while_all_its_bridges_are_taken() {
        let (agent, lender) = start();
        let bridge = |_| (call(agent, &bridge_pass(LENDER, &secret())), lender.accept().unwrap());
        let _bridges = Vec::from_iter((0..MAX_BRIDGES).map(bridge));
        let mut answer = [0; 16];
        call(agent, &size_question(JOB, &secret())).read_exact(&mut answer).unwrap();
        assert_eq!(answer, [3, 4].map(u64::to_le_bytes).as_flattened());
    }

    #[test]
    fn a_caller_can_tell_a_busy_agent_from_a_lost_lender() {
        let (agent, lender) = start();
        let bridge = |_| (call(agent, &bridge_pass(LENDER, &secret())), lender.accept().unwrap());
        let _bridges = Vec::from_iter((0..MAX_BRIDGES).map(bridge));
        let mut said = Vec::new();
        call(agent, &bridge_pass(LENDER, &secret())).read_to_end(&mut said).unwrap();
        assert_eq!(said, answer(JOB));
    }

    #[test]
    fn a_bridge_to_a_hung_lender_ends_when_its_caller_has_gone() {
        let (agent, lender) = start();
        drop(call(agent, &bridge_pass(LENDER, &secret())));
        let (mut hung, began) = (lender.accept().unwrap().0, Instant::now());
        assert_eq!(hung.read(&mut [0]).unwrap(), 0);
        // A write would end any bridge, since its caller refuses that. So the agent's socket is watched from outside.
        let agents_end = format!(":{:04X}", hung.peer_addr().unwrap().port());
        let lenders_end = format!(":{:04X}", hung.local_addr().unwrap().port());
        let is_held = |line: &str| {
            let fields = Vec::from_iter(line.split_whitespace());
            let (own, peer, inode) = (fields[1], fields[2], fields[9]);
            own.ends_with(&agents_end) && peer.ends_with(&lenders_end) && inode != "0"
        };
        while std::fs::read_to_string("/proc/net/tcp").unwrap().lines().any(is_held) {
            assert!(began.elapsed() < Duration::from_mins(1), "the agent keeps the bridge");
            std::thread::sleep(ACCEPT_PAUSE);
        }
    }
}
