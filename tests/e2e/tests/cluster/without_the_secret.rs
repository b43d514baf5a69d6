//! What someone without the secret can do at the ports of lenders and of a job's agent: nothing.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use farside_e2e::{Cluster, Ledger, PATIENCE, Run, command, is_alive, listening, processes_with, wait_for, wait_until};
use fastrand::Rng;

/// Lenders and a job, all with `--metrics`.
struct Target {
    ledger: Ledger,
    /// Every port on which one of their processes listens, with that process.
    ports: Vec<(u32, SocketAddr)>,
    cluster: Cluster,
}

impl Target {
    fn start(lender_options: &[&str]) -> Self {
        let options = [&["--capacity=128MiB", "--metrics=127.0.0.1:0"], lender_options].concat();
        let cluster = Cluster::with_options(2, &options, false);
        let ledger = Ledger::filled(&cluster, &["--metrics=127.0.0.1:0"]);
        let processes = processes_with(cluster.secret_file().to_str().unwrap());
        let ports: Vec<_> = processes.into_iter().flat_map(|pid| listening(pid).map(move |port| (pid, port))).collect();
        assert_eq!(ports.len(), 6, "two for each lender, and two for the agent: {ports:?}");
        Self { ledger, ports, cluster }
    }

    fn metrics_ports(&self) -> Vec<(u32, SocketAddr)> {
        let agents_port = self.cluster.directory().jobs().unwrap().leased[0].agent_address.unwrap();
        let others = [self.cluster.address(0), self.cluster.address(1), agents_port];
        self.ports.iter().copied().filter(|(_, port)| !others.contains(port)).collect()
    }

    fn assert_unharmed(&mut self) {
        assert!(self.ports.iter().all(|&(pid, _)| is_alive(pid)));
        for (_, port) in self.metrics_ports() {
            wait_until("good health", || ask(port, b"GET /health HTTP/1.1\r\n\r\n").starts_with("HTTP/1.1 200"));
        }
        self.ledger.run(&["check"]);
    }
}

fn resident_bytes(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

/// The server is free to hang up, or to stop reading.
fn send(port: SocketAddr, bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(port).unwrap();
    socket.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    let _ = socket.write_all(bytes);
    socket
}

/// The start of the answer.
fn ask(port: SocketAddr, request: &[u8]) -> String {
    let (socket, mut answer) = (send(port, request), String::new());
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let _ = socket.take(12).read_to_string(&mut answer);
    answer
}

#[test]
fn no_header_ends_a_lender_or_an_agent() {
    let mut target = Target::start(&[]);
    let mut rng = Rng::with_seed(1);
    for (_, port) in target.metrics_ports() {
        for _ in 0..20 {
            // Weights that have no order.
            let weight = |_| if rng.u8(..4) == 0 { "a;q=nan".to_owned() } else { format!("a;q={}", rng.u8(..)) };
            let weights = (0..40).map(weight).collect::<Vec<_>>().join(",");
            let answer = ask(port, format!("GET /other HTTP/1.1\r\nTE: {weights}\r\n\r\n").as_bytes());
            assert_eq!(answer, "HTTP/1.1 404");
        }
    }
    target.assert_unharmed();
}

#[test]
fn endless_and_unfinished_requests_take_no_memory_and_hold_up_nobody() {
    let mut target = Target::start(&[]);
    let mut held = Vec::new();
    for (pid, port) in target.metrics_ports() {
        let before_bytes = resident_bytes(pid);
        let answer = ask(port, &[b"GET /other HTTP/1.1\r\n", &*b"a:b\r\n".repeat(400_000), b"\r\n"].concat());
        held.push(send(port, &[b"GET /other HTTP/1.1\r\n", &*b"a:b\r\n".repeat(400_000)].concat()));
        for request in ["", "GET /met", "GET /metrics HTTP/1.1\r\nContent-Length: 2000\r\n\r\n"].repeat(30) {
            held.push(send(port, request.as_bytes()));
        }
        assert!(resident_bytes(pid) < before_bytes + (16 << 20), "{answer}");
    }
    target.assert_unharmed();
}

/// Openings of every protocol that a port might speak, damaged at random.
fn fuzz_every_port(lender_options: &[&str]) {
    let client_hello =
        [b"\x16\x03\x01\x00\x2f\x01\x00\x00\x2b\x03\x03".as_slice(), &[7; 32], b"\0\0\x02\x13\x01\x01\0\0\0"];
    let openings: [&[u8]; 6] = [
        b"GET /metrics HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\nffffffff\r\n",
        b"POST /health HTTP/1.1\r\nContent-Length: 18446744073709551615\r\nConnection: upgrade\r\n\r\n",
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        &client_hello.concat(),
        &[0; 96],
        &[0xff; 96],
    ];
    let mut target = Target::start(lender_options);
    std::thread::scope(|scope| {
        for (seed, &(pid, port)) in (0..).zip(&target.ports) {
            scope.spawn(move || {
                let (mut rng, mut held, before_bytes) = (Rng::with_seed(seed), Vec::new(), resident_bytes(pid));
                for _ in 0..300 {
                    let mut bytes = rng.choice(openings).unwrap().repeat(rng.choice([1, 1, 2, 500]).unwrap());
                    for _ in 0..rng.u8(..4) {
                        let index = rng.usize(..bytes.len());
                        bytes[index] = rng.u8(..);
                    }
                    bytes.truncate(if rng.bool() { rng.usize(..bytes.len()) } else { usize::MAX });
                    let socket = send(port, &bytes);
                    held.extend((rng.u8(..8) == 0).then_some(socket));
                }
                assert!(resident_bytes(pid) < before_bytes + (16 << 20));
            });
        }
    });
    target.assert_unharmed();
}

#[test]
fn garbage_at_every_port_harms_nothing() {
    fuzz_every_port(&["--tls=false"]);
}

#[test]
fn garbage_at_every_port_harms_nothing_under_tls() {
    fuzz_every_port(&["--tls"]);
}

#[test]
fn silent_strangers_make_way_when_a_lender_is_out_of_descriptors() {
    let cluster = Cluster::start(1, "8MiB");
    let pid = cluster.process(0).pid();
    let open = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
    command("prlimit").arg(format!("--pid={pid}")).arg(format!("--nofile={}", open + 20)).success();
    let strangers: Vec<_> = (0..30).map(|_| send(cluster.address(0), b"")).collect();
    let _ = std::io::copy(&mut &strangers[0], &mut std::io::sink());
    drop(strangers);
    // One that merely stayed for too long is not counted.
    let rejected = wait_for("a report", || {
        let status: serde_json::Value =
            serde_json::from_str(&cluster.farside(&["status", "--json"]).success()).unwrap();
        status["lenders"][0]["rejected_connections"].as_u64().filter(|_| status["lenders"][0]["up"] == true)
    });
    assert!(rejected > 0);
}
