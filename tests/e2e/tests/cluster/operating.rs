//! What an operator sees of a lender and a job, and what a stranger cannot.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use farside_e2e::{Cluster, Ledger, Run, Signal, command, processes_with, root, wait_until};

/// An address on which a port is free for certain: no other test process uses it.
fn metrics_address(port: u16) -> String {
    let [low, middle, ..] = std::process::id().to_le_bytes();
    format!("127.{}.{low}.200:{port}", middle.max(1))
}

fn scrape(address: &str) -> String {
    get(address, "/metrics")
}

fn get(address: &str, path: &str) -> String {
    let mut connection = TcpStream::connect(address).unwrap();
    connection.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    std::io::read_to_string(connection).unwrap()
}

fn metric(page: &str, name: &str) -> f64 {
    let value = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("no {name} in {page}")).parse().unwrap()
}

#[test]
fn lenders_and_jobs_serve_every_metric_that_the_alerts_and_the_dashboard_use() {
    let (of_lender, of_job) = (metrics_address(7401), metrics_address(7402));
    let cluster = Cluster::start(1, "128MiB");
    let lender = cluster
        .farside(&["lend", "--host=b", "--capacity=128MiB", "--listen=127.0.0.1:0", "--metrics", &of_lender])
        .start();
    lender.wait_for_output("lending");
    let mut ledger = Ledger::filled(&cluster, &["--metrics", &of_job]);

    let pages = scrape(&of_lender) + &scrape(&of_job);
    assert!(metric(&pages, "farside_lender_used_bytes") >= f64::from(96 << 20));
    assert!(metric(&pages, "farside_job_written_bytes_total") >= f64::from(192 << 20));
    let alerts = std::fs::read_to_string(root().join("deploy/alerts.yml")).unwrap();
    let dashboard = std::fs::read_to_string(root().join("deploy/grafana.json")).unwrap();
    assert!(serde_json::from_str::<serde_json::Value>(&dashboard).unwrap()["panels"].is_array());
    let both = alerts + &dashboard;
    let with_host = r#"farside_lender_host{host="b"}"#;
    for name in both.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|word| word.starts_with("farside_")) {
        metric(&pages, if name == "farside_lender_host" { with_host } else { name });
    }

    ledger.process.signal(Signal::STOP);
    wait_until("a stopped job's scrape to fail", || scrape(&of_job).contains(" 503 "));
    assert!(get(&of_job, "/health").contains(" 503 "));
    ledger.process.signal(Signal::CONT);
    wait_until("scrapes to work again", || scrape(&of_job).contains(" 200 "));
    wait_until("a warning that two lenders cannot repair", || get(&of_job, "/health").contains("no room set aside"));
    ledger.run(&["check"]);
}

#[test]
fn a_job_in_the_queue_warns_but_passes_its_health_check() {
    let (cluster, address) = (Cluster::start(2, "128MiB"), metrics_address(7406));
    let mut first = Ledger::start(&cluster, &["--reserve=64MiB"]);
    first.run(&["check"]);
    let queued = cluster.run(&["--local-memory=48MiB", "--reserve=64MiB", "--metrics", &address], "true").start();
    queued.wait_for_output("no room yet");
    let page = get(&address, "/health");
    assert!(page.contains(" 200 ") && page.contains("waiting to start"), "{page}");
}

#[test]
fn the_doctor_fails_an_etcd_that_takes_no_writes() {
    let cluster = Cluster::start(3, "8MiB");
    let url = format!("http://{}/v3/maintenance/alarm", cluster.etcd.address());
    let alarm = |action: &str| {
        let body = format!(r#"{{"action": "{action}", "alarm": "NOSPACE", "memberID": 1}}"#);
        command("curl").args(["--silent", "--fail", "--noproxy", "*", &url, "--data", &body]).success();
    };
    alarm("ACTIVATE");
    let outcome = cluster.farside(&["doctor"]).finish();
    assert!(outcome.status == 1 && outcome.stdout.contains("database space exceeded"), "{outcome:#?}");
    alarm("DEACTIVATE");
    cluster.farside(&["doctor"]).success();
}

#[test]
fn a_lender_is_ready_once_it_has_joined_and_stays_so() {
    let (cluster, address) = (Cluster::start(1, "8MiB"), metrics_address(7405));
    let (proxy, through_proxy) = cluster.etcd_proxy();
    proxy.set_cut(true);
    let lender = cluster
        .farside(&["lend", "--capacity=8MiB", "--listen=127.0.0.1:0", "--metrics", &address, &through_proxy])
        .start();
    lender.wait_for_output("serving metrics");
    assert!(get(&address, "/ready").contains(" 503 "));
    proxy.set_cut(false);
    wait_until("it to be ready", || get(&address, "/ready").contains(" 200 "));
    proxy.set_cut(true);
    wait_until("a warning", || get(&address, "/health").contains("etcd is out of reach"));
    assert!(get(&address, "/ready").contains(" 200 "));
}

#[test]
fn a_lender_is_not_ready_while_data_has_one_copy() {
    let (mut cluster, address) = (Cluster::start(2, "128MiB"), metrics_address(7406));
    let _job = Ledger::filled(&cluster, &[]);
    cluster.kill(0);
    wait_until("its lease to lapse", || cluster.directory().members().is_ok_and(|members| members.len() == 1));
    let lender = cluster.add_lender_with(&["--capacity=8MiB", "--metrics", &address]);
    let log = || cluster.process(lender).stderr();
    let is_ready = || get(&address, "/ready").contains(" 200 ");
    wait_until("it to judge the data", || log().contains("not ready: data awaits repair") || is_ready());
    assert!(!is_ready());
    cluster.add_lender();
    wait_until("it to be ready", || get(&address, "/ready").contains(" 200 "));
}

#[test]
fn a_reservation_that_needs_a_restarting_lender_may_be_tried_again() {
    let mut cluster = Cluster::start(4, "128MiB");
    let submit = |cluster: &Cluster, size| cluster.run(&["--local-memory=48MiB", "--reserve", size], "true").finish();
    assert_eq!(cluster.stop(0), 0);
    submit(&cluster, "144MiB").failure(75, &["have just stopped"]);
    submit(&cluster, "1GiB").failure(78, &["even the empty cluster"]);
    cluster.restart(0);
    submit(&cluster, "144MiB").success();
}

#[test]
fn a_size_without_its_unit_empties_no_lender() {
    let cluster = Cluster::start(1, "8MiB");
    cluster.farside(&["resize", &cluster.address(0).to_string(), "32"]).finish().failure(1, &["Give a unit"]);
    cluster.farside(&["resize", &cluster.address(0).to_string(), "0.5"]).finish().failure(2, &["Give a unit"]);
}

#[test]
fn a_lender_without_etcd_warns_but_passes_its_health_check() {
    let (mut cluster, address) = (Cluster::start(0, "8MiB"), metrics_address(7403));
    let lender = cluster.farside(&["lend", "--capacity=8MiB", "--listen=127.0.0.1:0", "--metrics", &address]).start();
    lender.wait_for_output("lending");
    wait_until("good health", || get(&address, "/health").contains(r#""status":"pass""#));
    cluster.etcd.kill();
    wait_until("a warning", || get(&address, "/health").contains("etcd is out of reach"));
    assert!(get(&address, "/health").contains(" 200 "));
}

#[test]
fn a_lender_logs_json_and_leaves_the_roster_when_it_is_stopped_empty() {
    let cluster = Cluster::start(2, "8MiB");
    cluster.process(0).signal(Signal::TERM);
    cluster.process(0).wait_for_output("stopped\"");
    for line in cluster.process(0).stderr().lines() {
        let entry: serde_json::Value = serde_json::from_str(line).unwrap();
        assert!(["timestamp", "level", "message"].iter().all(|key| entry[key].is_string()), "{line}");
    }
    assert_eq!(cluster.status().lenders.len(), 1);
}

#[test]
fn the_doctor_takes_neither_reserved_nor_drained_memory_for_free_and_misses_the_runtime() {
    let cluster = Cluster::start(3, "64MiB");
    cluster.farside(&["drain", &cluster.address(0).to_string()]).success();
    let mut ledger = Ledger::start(&cluster, &["--reserve=32MiB"]);
    ledger.run(&["check"]);

    let folder = tempfile::tempdir_in(farside_e2e::tools()).unwrap();
    std::fs::hard_link(farside_e2e::tools().join("farside"), folder.path().join("farside")).unwrap();
    let findings = cluster.command(folder.path().join("farside")).arg("doctor").finish().stdout;
    let is_overstated = findings.lines().any(|line| line.contains(" has 6") && line.contains("MiB free"));
    assert!(!is_overstated && findings.contains("no job can start here"), "{findings}");
}

#[test]
fn neither_the_doctor_nor_the_status_calls_data_safe_that_no_lender_has_shown() {
    let cluster = Cluster::start(2, "8MiB");
    (0..2).for_each(|lender| cluster.kill(lender));
    let findings = cluster.farside(&["doctor"]).finish().stdout;
    assert!(findings.contains("nothing is known") && !findings.contains("all of it has copies"), "{findings}");
    assert!(cluster.farside(&["status"]).success().contains("Nothing is known of the data"));
}

#[test]
fn the_doctor_names_a_dead_lender_until_it_is_forgotten() {
    let cluster = Cluster::start(3, "8MiB");
    cluster.farside(&["doctor"]).success();
    let address = cluster.address(1).to_string();
    cluster.farside(&["drain", "--forget", &address]).finish().failure(1, &["still holds its lease"]);
    cluster.kill(1);
    let outcome = cluster.farside(&["doctor"]).finish();
    assert!(
        outcome.status == 1 && outcome.stdout.contains(&format!("farside drain --forget {address}")),
        "{outcome:#?}"
    );
    wait_until("its lease to lapse", || cluster.farside(&["drain", "--forget", &address]).finish().status == 0);
    cluster.farside(&["doctor"]).success();
}

#[test]
fn the_doctor_names_a_lender_that_was_left_without_tls_and_jobs_run_meanwhile() {
    let cluster = Cluster::with_options(2, &["--capacity=128MiB", "--tls"], false);
    assert!(cluster.farside(&["doctor"]).success().contains("every connection to a lender is encrypted"));
    let careless = cluster.farside(&["lend", "--capacity=128MiB", "--listen=127.0.0.1:0", "--tls=false"]).start();
    careless.wait_for_output("lending");
    let outcome = cluster.farside(&["doctor"]).finish();
    assert!(outcome.status == 1 && outcome.stdout.contains("1 of 3 lenders take heaps in the clear"), "{outcome:#?}");
    Ledger::filled(&cluster, &[]).run(&["check"]);
}

#[test]
fn a_watch_follows_the_cluster_and_outlives_etcd() {
    let mut cluster = Cluster::start(2, "8MiB");
    let watch = cluster.farside(&["status", "--watch"]).start();
    watch.wait_for_output("2 of 2 lenders");
    cluster.etcd.kill();
    watch.wait_for_output("etcd does not answer");
    cluster.kill(0);
    cluster.etcd.restart().unwrap();
    watch.wait_for_output("1 of 2 lenders");
}

#[test]
fn a_lender_is_private_unless_told_otherwise_and_explains_bad_addresses() {
    let cluster = Cluster::start(0, "8MiB");
    assert!(command("farside").args(["lend", "--help"]).success().contains("[default: 127.0.0.1:7400]"));
    let lend = |listen: &str| cluster.farside(&["lend", "--capacity=8MiB", "--listen", listen]).finish();
    lend("0.0.0.0:0").failure(1, &["--advertise"]);
    lend("7400").failure(2, &["HOST:PORT"]);
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    lend(&taken.local_addr().unwrap().to_string()).failure(1, &["in use"]);
}

#[test]
fn a_lender_that_is_reached_beyond_loopback_uses_tls_unless_told_not_to() {
    let cluster = Cluster::start(0, "8MiB");
    let uses_tls = |listen: &str, options: &[&str], variable: Option<&str>| {
        let mut lend = cluster.farside(&["lend", "--capacity=8MiB", "--threads=1", "--log-json", "--listen", listen]);
        let lender =
            lend.args(options).env_remove("FARSIDE_TLS").envs(variable.map(|value| ("FARSIDE_TLS", value))).start();
        lender.wait_for_output("\"lending\"");
        let log = lender.stderr();
        assert!(log.contains("\"tls\":"), "{log}");
        log.contains("\"tls\":true")
    };
    let advertise = format!("--advertise={}", metrics_address(7407));
    assert!(uses_tls("0.0.0.0:0", &[&advertise], None));
    assert!(!uses_tls("0.0.0.0:0", &[&advertise, "--tls=false"], None));
    assert!(!uses_tls("0.0.0.0:0", &[&advertise], Some("false")));
    assert!(!uses_tls("127.0.0.1:0", &[], None));
    assert!(uses_tls("127.0.0.1:0", &["--tls"], Some("false")));
}

#[test]
fn the_secret_is_in_no_command_line_environment_or_log() {
    let cluster = Cluster::start(2, "128MiB");
    let _ledger = Ledger::filled(&cluster, &[]);
    let secret = std::fs::read_to_string(cluster.secret_file()).unwrap();
    let processes = processes_with(cluster.secret_file().to_str().unwrap());
    assert!(processes.len() >= 4, "two lenders, a job and its agent");
    for path in processes.iter().flat_map(|pid| ["cmdline", "environ"].map(|file| format!("/proc/{pid}/{file}"))) {
        assert!(!String::from_utf8_lossy(&std::fs::read(path).unwrap()).contains(secret.trim()));
    }
    assert!(!cluster.process(0).stderr().contains(secret.trim()));
}

fn peak_resident_bytes(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() << 10
}

/// Sends a megabyte of one byte, and waits for the lender to hang up.
fn send_garbage(address: SocketAddr, byte: u8) {
    let mut connection = TcpStream::connect(address).unwrap();
    connection.set_read_timeout(Some(farside_e2e::PATIENCE)).unwrap();
    let _ = connection.write_all(&vec![byte; 1 << 20]);
    let end = connection.read_to_end(&mut Vec::new());
    assert!(end.as_ref().map_or_else(|error| error.kind() == std::io::ErrorKind::ConnectionReset, |_| true), "{end:?}");
}

#[test]
fn strangers_neither_disturb_a_job_nor_swell_a_lender() {
    let cluster = Cluster::start(2, "128MiB");
    let mut ledger = Ledger::filled(&cluster, &[]);
    ledger.begin("churn");
    let _mute: Vec<_> = (0..300).map(|_| TcpStream::connect(cluster.address(0)).unwrap()).collect();
    for byte in 0..=u8::MAX {
        send_garbage(cluster.address(0), byte);
    }
    ledger.run(&["check"]);
    assert!(peak_resident_bytes(cluster.process(0).pid()) < (128 + 64) << 20);
    ledger.finish().success();
}

#[test]
fn every_command_has_examples_and_completions() {
    let completions = command("farside").args(["completions", "bash"]).success();
    for name in [
        "run",
        "tune",
        "explain",
        "report",
        "playground",
        "lend",
        "status",
        "drain",
        "resize",
        "cancel",
        "quota",
        "doctor",
        "completions",
    ] {
        let help = command("farside").args([name, "--help"]).success();
        assert!(help.contains("Example") && completions.contains(name), "{help}");
    }
}

#[test]
fn the_next_job_gets_the_metrics_port_while_the_agent_of_the_last_waits_for_etcd() {
    let (cluster, address) = (Cluster::start(2, "64MiB"), metrics_address(7404));
    let (proxy, through_proxy) = cluster.etcd_proxy();
    let mut first = Ledger::start(&cluster, &["--metrics", &address, &through_proxy]);
    first.run(&["check"]);
    proxy.set_cut(true);
    first.finish().success();
    let mut second = Ledger::start(&cluster, &["--metrics", &address]);
    second.run(&["check"]);
    wait_until("its metrics", || scrape(&address).contains(" 200 "));
}

#[test]
fn the_doctor_and_the_status_name_a_lender_that_is_cut_off_from_etcd() {
    let mut cluster = Cluster::start(1, "8MiB");
    let (proxy, through_proxy) = cluster.etcd_proxy();
    let lender = cluster.add_lender_with(&["--capacity=8MiB", &through_proxy]);
    proxy.set_cut(true);
    wait_until("its lease to lapse", || cluster.directory().members().unwrap().len() == 1);
    let words = format!("{} answers, but has no lease", cluster.address(lender));
    let doctor = cluster.farside(&["doctor"]).finish();
    assert!(doctor.status == 1 && doctor.stdout.contains(&words), "{doctor:#?}");
    assert!(cluster.farside(&["status"]).success().contains(&words));
}
