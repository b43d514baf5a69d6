//! Just enough HTTP for `/metrics` and `/health`.
//!
//! Anyone may connect, and the process holds copies or a job's lease. So there is no general parser here: headers and
//! bodies are skipped, and each connection gets one answer.
//!
//! **Invariant:** whatever clients do, this takes one thread, [`MAX_VISITS`] descriptors and a fixed amount of memory,
//! and no client waits for another.

mod head;

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec};

use head::Head;

/// A further connection displaces the oldest.
const MAX_VISITS: usize = 64;
/// So that a connection gets several turns before newer ones can displace it.
const ACCEPTS_PER_ROUND: usize = MAX_VISITS / 8;
const VISIT_LIMIT: Duration = Duration::from_secs(30);
/// The pause after each round. It bounds the processor time, and the questions to a job, that clients can cause.
const ROUND_PAUSE: Duration = Duration::from_millis(5);
/// The agent of a job that has just ended may need a moment to give the port up.
const BINDING_TIME: Duration = Duration::from_secs(5);
const READ_BYTES: usize = 16 << 10;

/// The answer to one request.
pub struct Response {
    /// The HTTP status code.
    pub status: u16,
    /// The value of `Content-Type`.
    pub content_type: &'static str,
    /// It is left out of the answer to a `HEAD`.
    pub body: String,
}

impl Response {
    /// A response in plain text.
    pub fn plain(status: u16, body: &str) -> Self {
        Self { status, content_type: "text/plain; charset=utf-8", body: body.to_owned() }
    }

    fn encode(&self, has_body: bool) -> Vec<u8> {
        let Self { status, content_type, body } = self;
        let reason = match status {
            200 => "OK",
            404 => "Not Found",
            _ => "Service Unavailable",
        };
        let (length, body) = (body.len(), if has_body { body.as_str() } else { "" });
        let headers = format!("Content-Type: {content_type}\r\nContent-Length: {length}\r\nConnection: close\r\n");
        format!("HTTP/1.1 {status} {reason}\r\n{headers}\r\n{body}").into_bytes()
    }
}

/// A running server. It goes on if this is dropped.
pub struct Server {
    /// Where it listens.
    pub address: SocketAddr,
    listener: Arc<TcpListener>,
}

impl Server {
    /// Frees the port at once, whatever the server's thread is waiting for.
    pub fn stop(self) {
        let _ = rustix::net::shutdown(&self.listener, rustix::net::Shutdown::Both);
    }
}

/// Answers each request with the `page` of its path, from a thread of its own.
pub fn serve(address: SocketAddr, mut page: impl FnMut(&[u8]) -> Response + Send + 'static) -> io::Result<Server> {
    let listener = Arc::new(bind(address)?);
    listener.set_nonblocking(true)?;
    let server = Server { address: listener.local_addr()?, listener: Arc::clone(&listener) };
    std::thread::Builder::new().name("metrics".into()).spawn(move || {
        let mut visits = VecDeque::new();
        while rustix::net::sockopt::socket_acceptconn(&listener) != Ok(false) {
            wait(&listener, &visits);
            admit(&listener, &mut visits);
            attend(&mut visits, &mut page);
            std::thread::sleep(ROUND_PAUSE);
        }
    })?;
    Ok(server)
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let deadline = Instant::now() + BINDING_TIME;
    loop {
        match TcpListener::bind(address) {
            Err(error) if error.kind() == ErrorKind::AddrInUse && Instant::now() < deadline => {
                std::thread::sleep(ROUND_PAUSE)
            }
            outcome => return outcome,
        }
    }
}

fn wait(listener: &TcpListener, visits: &VecDeque<Visit>) {
    let mut sockets: Vec<_> = visits.iter().map(|visit| PollFd::new(&visit.socket, visit.interest())).collect();
    sockets.push(PollFd::new(listener, PollFlags::IN));
    let patience = visits.front().map(|oldest| VISIT_LIMIT.saturating_sub(oldest.opened_at.elapsed()));
    // After a failed wait, as after any other, every socket is tried.
    let _ = rustix::event::poll(&mut sockets, patience.and_then(|time| Timespec::try_from(time).ok()).as_ref());
}

fn admit(listener: &TcpListener, visits: &mut VecDeque<Visit>) {
    for socket in listener.incoming().take(ACCEPTS_PER_ROUND).map_while(Result::ok) {
        if visits.len() == MAX_VISITS {
            visits.pop_front();
        }
        if socket.set_nonblocking(true).is_ok() {
            visits.push_back(Visit { socket, opened_at: Instant::now(), head: Head::default(), unsent: None });
        }
    }
}

/// Gives every visit a turn. A page can take seconds, so all who wait for the same one share it.
fn attend(visits: &mut VecDeque<Visit>, page: &mut impl FnMut(&[u8]) -> Response) {
    let is_passing = |error: io::Error| matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted);
    visits.retain_mut(|visit| visit.opened_at.elapsed() < VISIT_LIMIT && visit.receive().unwrap_or_else(is_passing));
    let mut pages: Vec<(&[u8], Response)> = Vec::new();
    for Visit { head, unsent, .. } in visits.iter_mut().filter(|visit| visit.unsent.is_none()) {
        let Some((method, path)) = head.request() else { continue };
        let index = pages.iter().position(|(known, _)| *known == path).unwrap_or_else(|| {
            pages.push((path, page(path)));
            pages.len() - 1
        });
        *unsent = Some(pages[index].1.encode(method != b"HEAD"));
    }
    visits.retain_mut(|visit| visit.send().map_or_else(is_passing, |()| true));
}

/// One connection. It outlasts its answer until the client closes, as closing it with bytes unread could lose the answer.
struct Visit {
    socket: TcpStream,
    opened_at: Instant,
    head: Head,
    /// What is left of the answer, once there is one.
    unsent: Option<Vec<u8>>,
}

impl Visit {
    fn is_sending(&self) -> bool {
        self.unsent.as_ref().is_some_and(|unsent| !unsent.is_empty())
    }

    fn interest(&self) -> PollFlags {
        if self.is_sending() { PollFlags::OUT } else { PollFlags::IN }
    }

    /// False if the visit is over.
    fn receive(&mut self) -> io::Result<bool> {
        if self.is_sending() {
            return Ok(true);
        }
        let mut piece = [0; READ_BYTES];
        let bytes = self.socket.read(&mut piece)?;
        self.head.handle_received(&piece[..bytes]);
        Ok(bytes > 0)
    }

    fn send(&mut self) -> io::Result<()> {
        let Some(unsent) = self.unsent.as_mut().filter(|unsent| !unsent.is_empty()) else { return Ok(()) };
        let bytes = self.socket.write(unsent)?;
        unsent.drain(..bytes);
        if unsent.is_empty() { self.socket.shutdown(Shutdown::Write) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ask(pieces: &[&[u8]]) -> String {
        let echo = |path: &[u8]| Response::plain(200, &String::from_utf8_lossy(path));
        let mut socket = TcpStream::connect(serve(([127, 0, 0, 1], 0).into(), echo).unwrap().address).unwrap();
        pieces.iter().for_each(|piece| socket.write_all(piece).unwrap());
        socket.shutdown(Shutdown::Write).unwrap();
        io::read_to_string(socket).unwrap()
    }

    #[test]
    fn a_whole_head_gets_one_answer_whatever_its_headers_and_body() {
        let long = vec![b'a'; 3 * READ_BYTES];
        let answer = ask(&[b"GET /pa", b"ge?query HTTP/1.1\r\nCookie: ", &long, b"\r\n\r", b"\n", &long]);
        assert!(answer.starts_with("HTTP/1.1 200 OK\r\n") && answer.ends_with("\r\n\r\n/page"), "{answer}");
        assert!(ask(&[b"HEAD /page HTTP/1.0\n\n"]).ends_with("Content-Length: 5\r\nConnection: close\r\n\r\n"));
        assert_eq!(ask(&[b"GET /page HTTP/1.1\r\n"]), "");
    }
}
