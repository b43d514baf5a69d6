//! A TCP proxy that can be cut, to partition a process that goes on running.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Condvar, Mutex, Weak};
use std::thread;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[derive(Default)]
struct State {
    target: Option<SocketAddr>,
    cut: bool,
    closed: bool,
    clients: Vec<Weak<TcpStream>>,
    refused: Vec<u32>,
    admitted: Option<Vec<u32>>,
}

#[derive(Default)]
struct Gate {
    state: Mutex<State>,
    changed: Condvar,
}

impl Gate {
    fn set(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock().unwrap());
        self.changed.notify_all();
    }

    /// Waits until traffic may pass, and returns where to; `None` once the proxy is closed.
    fn pass(&self) -> Option<SocketAddr> {
        let blocked = |state: &mut State| !state.closed && (state.cut || state.target.is_none());
        let state = self.changed.wait_while(self.state.lock().unwrap(), blocked).unwrap();
        state.target.filter(|_| !state.closed)
    }
}

/// While it is cut, nothing passes either way, not even a close. What was sent meanwhile arrives late when it heals,
/// which is the harsher kind of partition.
pub struct Proxy {
    address: SocketAddr,
    listener: TcpListener,
    gate: Arc<Gate>,
}

impl Proxy {
    /// How many connections it has passed on.
    pub fn connections_made(&self) -> usize {
        self.gate.state.lock().unwrap().clients.len()
    }

    /// Listens on a free port. Connections wait until there is a target.
    pub fn listen() -> Self {
        // Each connection of each job costs the test two descriptors, and the usual soft limit is 1,024.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
        let listener = TcpListener::bind(crate::any_own_port()).unwrap();
        let address = listener.local_addr().unwrap();
        let proxy = Self { address, listener: listener.try_clone().unwrap(), gate: Arc::default() };
        let gate = Arc::clone(&proxy.gate);
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Some(target) = gate.pass() else { return };
                let refused = gate.state.lock().unwrap().refused.clone();
                let admitted = gate.state.lock().unwrap().admitted.clone();
                if is_from(&client, &refused) || admitted.is_some_and(|pids| !is_from(&client, &pids)) {
                    continue;
                }
                let Ok(server) = TcpStream::connect(target) else { continue };
                let (client, server) = (Arc::new(client), Arc::new(server));
                gate.state.lock().unwrap().clients.push(Arc::downgrade(&client));
                for (from, to) in [(Arc::clone(&client), Arc::clone(&server)), (server, client)] {
                    let gate = Arc::clone(&gate);
                    thread::spawn(move || forward(&from, &to, &gate));
                }
            }
        });
        proxy
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Sends new connections to `target`.
    pub fn point_at(&self, target: SocketAddr) {
        self.gate.set(|state| state.target = Some(target));
    }

    /// Makes its later connections take little from their senders during a partition, as a real one would. Otherwise
    /// each takes megabytes.
    pub fn absorb_little(&self) {
        rustix::net::sockopt::set_socket_recv_buffer_size(&self.listener, 128 << 10).unwrap();
    }

    /// Closes the connections that it has now.
    pub fn hang_up(&self) {
        let clients = std::mem::take(&mut self.gate.state.lock().unwrap().clients);
        clients.iter().filter_map(Weak::upgrade).for_each(|client| _ = client.shutdown(Shutdown::Both));
    }

    /// Makes the connections that it has now lose every packet, or ends that. Their senders' kernels then keep all that they are given.
    pub fn set_deaf(&self, is_deaf: bool) {
        let mut drop_all =
            libc::sock_filter { code: (libc::BPF_RET | libc::BPF_K).try_into().unwrap(), jt: 0, jf: 0, k: 0 };
        let filter = libc::sock_fprog { len: 1, filter: &raw mut drop_all };
        let option = if is_deaf { libc::SO_ATTACH_FILTER } else { libc::SO_DETACH_FILTER };
        let (value, length) = ((&raw const filter).cast(), size_of_val(&filter).try_into().unwrap());
        for client in self.gate.state.lock().unwrap().clients.iter().filter_map(Weak::upgrade) {
            // SAFETY: the pointer and the length describe `filter`.
            let result = unsafe { libc::setsockopt(client.as_raw_fd(), libc::SOL_SOCKET, option, value, length) };
            // A connection that was made meanwhile has no filter to take off.
            assert!(result == 0 || !is_deaf, "{}", std::io::Error::last_os_error());
        }
    }

    /// Hangs up on the later calls of these processes.
    pub fn refuse(&self, pids: &[u32]) {
        self.gate.set(|state| state.refused = pids.to_vec());
    }

    /// Hangs up on the later calls of all other processes. Unlike [`Self::refuse`], that includes threads with descriptors of their own.
    pub fn admit_only(&self, pids: &[u32]) {
        self.gate.set(|state| state.admitted = Some(pids.to_vec()));
    }

    /// Starts or ends the partition.
    pub fn set_cut(&self, cut: bool) {
        self.gate.set(|state| state.cut = cut);
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.gate.set(|state| state.closed = true);
        // Wakes the accepting thread.
        let _ = TcpStream::connect_timeout(&self.address, std::time::Duration::from_secs(1));
    }
}

/// Whether one of these processes has the other end.
fn is_from(client: &TcpStream, pids: &[u32]) -> bool {
    let mut sockets = pids.iter().filter_map(|&pid| crate::footprint::descriptors(pid)).flatten().map(TcpStream::from);
    let ends = [client.peer_addr().ok(), client.local_addr().ok()];
    sockets.any(|socket| [socket.local_addr().ok(), socket.peer_addr().ok()] == ends)
}

fn forward(mut from: &TcpStream, mut to: &TcpStream, gate: &Gate) {
    let _ = to.set_nodelay(true);
    let mut buffer = vec![0; 256 << 10];
    loop {
        let length = from.read(&mut buffer).unwrap_or(0);
        if gate.pass().is_none() || length == 0 || to.write_all(&buffer[..length]).is_err() {
            let _ = to.shutdown(Shutdown::Both);
            return;
        }
    }
}
