//! Files and values as operators really write them: each means what it looks like, or is refused with the cause.

use std::os::unix::fs::PermissionsExt;

use farside_e2e::{Cluster, Run, command, root, scratch, wait_until};

/// The ways in which editors and shells save a text.
fn savings(text: &str) -> [Vec<u8>; 5] {
    let windows = text.replace('\n', "\r\n");
    let marked = format!("\u{feff}{windows}");
    [
        marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        marked.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        windows.into(),
        marked.into(),
    ]
}

#[test]
fn a_secret_is_the_same_however_it_was_saved() {
    let mut cluster = Cluster::start(0, "8MiB");
    let text = "two lines, as of\nopenssl rand -base64 64\n";
    std::fs::write(cluster.secret_file(), text).unwrap();
    cluster.add_lender();
    for (saved, empty) in savings(text).into_iter().zip(savings("\n")) {
        std::fs::write(cluster.secret_file(), saved).unwrap();
        assert!(cluster.status().lenders[0].up);
        std::fs::write(cluster.secret_file(), empty).unwrap();
        cluster.farside(&["status"]).finish().failure(1, &["is empty"]);
    }
}

#[test]
fn entries_that_were_signed_with_a_byte_order_mark_are_still_read() {
    // Version 0.3.0 has written this.
    const KEY: &str = "/farside/1/history/ffffffff94bdd983-000000678cf29c52";
    const VALUE: &str = r#"{"signature":"8e9f1ca22e9d74eff7905ef12c19ae8085ccdf08dd7423e96f7a3edd880b495c","value":{"id":"000000678cf29c52","name":"nightly","owner":"alice","host":"node1","ended_at":1799497340,"seconds":0,"status":0,"local_memory_bytes":50331648,"peak_local_bytes":7057408,"peak_reserved_bytes":0,"thrashing_seconds":0.0}}"#;
    let cluster = Cluster::start(0, "8MiB");
    std::fs::write(cluster.secret_file(), "\u{feff}only for tests\r\n").unwrap();
    put(&cluster, KEY, VALUE);
    assert!(cluster.farside(&["status", "--history"]).success().contains("nightly"));
}

fn put(cluster: &Cluster, key: &str, value: &str) {
    command("etcdctl").args(["--endpoints", cluster.etcd.address(), "put", key, value]).success();
}

#[test]
fn the_secret_may_come_from_a_pipe() {
    let cluster = Cluster::start(1, "64MiB");
    let piped = |words: &str| {
        let script = format!(r#"exec env FARSIDE_SECRET_FILE=<(cat "$FARSIDE_SECRET_FILE") farside {words}"#);
        cluster.command("bash").args(["-c", &script]).start()
    };
    piped("status").finish().success();
    let lender = piped("lend --capacity=64MiB --threads=1 --listen=127.0.0.1:0 --metrics=127.0.0.1:0");
    lender.wait_for_output("lending");
    for words in ["quota", "run --local-memory=48MiB true"] {
        piped(words).finish().success();
    }
}

#[test]
fn settings_and_certificates_are_the_same_however_they_were_saved() {
    let folder = scratch();
    let [low, middle, ..] = std::process::id().to_le_bytes();
    let host = format!("127.{}.{low}.20", middle.max(1));
    command(root().join("deploy/make-config")).args(["config", &host]).current_dir(&folder).success();
    let config = folder.path().join("config/farside");
    let script = "set -a; . <(sed s,/etc/etcd,., etcd.env); exec etcd";
    let _etcd = command("bash").args(["-c", script]).current_dir(config.join(format!("../etcd-{host}"))).start();
    let read = |name| std::fs::read_to_string(config.join(name)).unwrap();
    let [.., windows, marked] = savings(&read("cluster.env").replace("/etc/farside", "."));
    let sourcing = |words: &str| {
        let script = format!("set -a; . ./cluster.env; exec farside {words}");
        command("bash").args(["-c", &script]).current_dir(&config).start()
    };
    std::fs::write(config.join("cluster.env"), windows).unwrap();
    let lender = sourcing("lend --capacity 8MiB\r --threads=1 --listen 127.0.0.1\r:0");
    lender.wait_for_output("lending");
    for name in ["authority.pem", "cert.pem", "key.pem"] {
        for saved in savings(&read(name)) {
            std::fs::write(config.join(name), saved).unwrap();
            sourcing("status").finish().success();
        }
    }
    std::fs::write(config.join("key.pem"), "-----BEGIN").unwrap();
    sourcing("status").finish().failure(1, &["key.pem", "cut short"]);
    std::fs::write(config.join("cluster.env"), marked).unwrap();
    sourcing("status").finish().failure(1, &["byte order mark"]);
}

const UNSEEN: [(&str, &str); 4] = [("", " "), ("", "\r"), ("\u{feff}", ""), ("\u{a0}", "\u{200b}")];

#[test]
fn what_cannot_be_seen_makes_no_other_host() {
    let mut cluster = Cluster::start(0, "8MiB");
    for (before, after) in UNSEEN {
        cluster.add_lender_on(&format!("{before}rack1{after}"), "8MiB");
    }
    cluster.run(&["--local-memory=48MiB"], "true").finish().failure(75, &["two hosts"]);
    cluster.farside(&["lend", "--capacity=8MiB", "--host", "\r"]).finish().failure(2, &["needs a name"]);
}

#[test]
fn what_cannot_be_seen_makes_no_other_owner_or_job() {
    let cluster = Cluster::start(2, "64MiB");
    for (before, after) in UNSEEN {
        let [owner, name] = ["alice", "nightly"].map(|name| format!("{before}{name}{after}"));
        for [of_quota, of_job] in [[&owner, "alice"], ["alice", &owner]] {
            cluster.farside(&["quota", of_quota, "8MiB"]).success();
            cluster.run(&["--local-memory=48MiB", "--owner", of_job], "true").finish().failure(78, &["has a quota"]);
            assert!(!cluster.farside(&["quota", of_job, "--remove"]).success().contains("alice"));
        }
        let old =
            cluster.run(&["--local-memory=48MiB", "--name", &name], "sh").args(["-c", "echo ready; read x"]).start();
        old.wait_for_output("ready");
        cluster.run(&["--local-memory=48MiB", "--replaces=nightly"], "true").success();
        wait_until("the old job's end", || !old.is_running());
    }
}

#[test]
fn a_quota_is_obeyed_or_refused_but_never_misread() {
    let cluster = Cluster::start(2, "64MiB");
    let submit = |owner| cluster.run(&["--local-memory=48MiB", "--owner", owner], "true").finish();
    for (key, value) in [("alice", "2TiB\n"), ("bob", "plenty"), ("carol ", "1073741824")] {
        put(&cluster, &format!("/farside/1/quotas/{key}"), value);
    }
    submit("alice").failure(78, &["quota of 2.0 TiB"]);
    submit("bob").failure(78, &["`plenty`", "no size"]);
    submit("carol").failure(78, &["quota of 1.0 GiB"]);
    assert!(cluster.farside(&["quota"]).finish().stderr.contains("`plenty`"));
    for owner in ["bob", "carol"] {
        cluster.farside(&["quota", owner, "--remove"]).success();
        submit(owner).success();
    }
}

#[test]
fn a_size_without_its_unit_is_refused() {
    for words in ["quota bob 2", "lend --capacity 8MiB --keep-free 2", "run --local-memory 48MiB --reserve 620 true"] {
        command("farside").args(words.split(' ')).finish().failure(2, &["Give a unit"]);
    }
}

#[test]
fn the_history_says_what_another_secret_hides() {
    let mut cluster = Cluster::start(2, "64MiB");
    cluster.run(&["--local-memory=48MiB"], "true").success();
    wait_until("the entry", || !cluster.directory().history().unwrap().is_empty());
    std::fs::write(cluster.secret_file(), "a new secret").unwrap();
    cluster.farside(&["status", "--history"]).finish().failure(1, &["another secret"]);
    cluster.restart(0);
    assert!(cluster.farside(&["status", "--history"]).finish().stderr.contains("1 of the jobs ended under another"));
}

#[test]
fn a_script_is_told_the_name_that_it_was_run_by() {
    let (cluster, folder) = (Cluster::start(2, "64MiB"), scratch());
    std::fs::create_dir(folder.path().join("bin")).unwrap();
    let script = folder.path().join("bin/job");
    std::fs::write(&script, "#!/bin/sh\necho $0\n").unwrap();
    std::fs::set_permissions(&script, PermissionsExt::from_mode(0o755)).unwrap();
    for name in ["./bin/job", "bin/../bin//job", "job"] {
        let [stock, far] = ["env", "farside run --local-memory=48MiB"].map(|runner| {
            let script = format!("PATH=bin:$PATH {runner} {name}");
            cluster.command("sh").args(["-c", &script]).current_dir(&folder).success()
        });
        assert_eq!(far, stock);
    }
}
