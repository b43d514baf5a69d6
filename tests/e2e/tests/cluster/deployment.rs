//! The cluster of `docs/operating/cluster.md`, made from the files in `deploy/`: three members of etcd, and lenders started by
//! their unit's command line, all behind TLS. Each "machine" is a loopback address.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

use farside_e2e::{Ledger, Program, Run, Running, Signal, command, root, scratch, wait_for, wait_until};

/// An address that no other test process uses, so that the standard ports are free on it.
fn machine(number: u8) -> String {
    let [low, middle, ..] = std::process::id().to_le_bytes();
    format!("127.{}.{low}.{number}", middle.max(1))
}

/// The variables of an environment file, as if its folder had been copied to `installed_at`.
fn environment(file: &Path, installed_at: &str) -> BTreeMap<String, String> {
    let text = std::fs::read_to_string(file).unwrap().replace(installed_at, file.parent().unwrap().to_str().unwrap());
    text.lines().map(|line| line.split_once('=').unwrap()).map(|(name, value)| (name.into(), value.into())).collect()
}

fn start_member(config: &Path, host: &str) -> Running {
    let folder = config.join(format!("etcd-{host}"));
    let mut etcd = command("etcd");
    etcd.envs(environment(&folder.join("etcd.env"), "/etc/etcd")).env("ETCD_DATA_DIR", folder.join("data"));
    // On loopback, every connection comes from 127.0.0.1, which no member's certificate names.
    etcd.arg("--experimental-peer-skip-client-san-verification").start()
}

#[test]
fn the_deployment_serves_jobs_outlives_each_member_of_etcd_and_turns_strangers_away() {
    let folder = scratch();
    let (config, hosts) = (folder.path().join("config"), [1, 2, 3].map(machine));
    command(root().join("deploy/make-config")).arg(&config).args(&hosts).success();
    let mut members: Vec<_> = hosts.iter().map(|host| start_member(&config, host)).collect();

    let variables = environment(&config.join("farside/cluster.env"), "/etc/farside");
    let configured = |program: &str| -> Command {
        let mut command = command(program);
        command.envs(&variables);
        command
    };
    let unit = std::fs::read_to_string(root().join("deploy/farside-lender.service")).unwrap();
    let exec_start = unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/")).unwrap();
    let lenders = [4, 5, 6].map(|number| {
        configured("sh")
            .args(["-c", &format!("exec {exec_start} --host machine{number}")])
            .env("CAPACITY", "128MiB")
            .env("ADDRESS", machine(number))
            .start()
    });
    lenders.iter().for_each(|lender| lender.wait_for_output("\"lending\""));
    let findings = configured("farside").arg("doctor").success();
    assert!(findings.contains("answers under TLS") && findings.contains("is encrypted"), "{findings}");

    let mut job = configured("farside")
        .args(["run", "--local-memory=48MiB"])
        .arg(Program::compile("cluster/ledger.c", &[]).far)
        .start();
    job.send_line("allocate 96\nwrite");
    job.wait_for_output("#2 ok");
    let status = || configured("farside").arg("status").finish().stdout;
    for host in &hosts {
        drop(members.remove(0));
        wait_until("the two others to answer", || status().contains("ledger"));
        members.push(start_member(&config, host));
    }
    job.send_line("check");
    assert!(job.finish().success().ends_with("#3 ok\n"));
    wait_until("the job's memory to come back", || status().contains("3 of 3 lenders are up, with 0 B of"));

    let mut anonymous = configured("farside");
    anonymous.arg("status").env_remove("FARSIDE_ETCD_CERT_FILE").env_remove("FARSIDE_ETCD_KEY_FILE");
    anonymous.finish().failure(1, &["etcd does not answer"]);
    anonymous.env_remove("FARSIDE_ETCD_CA_FILE").finish().failure(1, &["FARSIDE_ETCD_CA_FILE"]);
    command(root().join("deploy/make-config")).arg(folder.path().join("other")).arg(&hosts[0]).success();
    let mut suspicious = configured("farside");
    suspicious.arg("status").env("FARSIDE_ETCD_CA_FILE", folder.path().join("other/authority.pem"));
    suspicious.finish().failure(1, &["certificate"]);
}

#[test]
fn a_running_lender_takes_the_certificates_of_a_new_authority() {
    let (folder, host) = (scratch(), machine(7));
    let [config, old] = ["config", "old"].map(|name| folder.path().join(name));
    let make_config = || command(root().join("deploy/make-config")).arg(&config).arg(&host).success();
    make_config();
    let (member, variables) =
        (start_member(&config, &host), environment(&config.join("farside/cluster.env"), "/etc/farside"));
    let listen = format!("--listen={}:0", machine(8));
    let lender = command("farside").envs(&variables).args(["lend", "--capacity=8MiB", &listen]).start();
    lender.wait_for_output("lending");

    drop(member);
    std::fs::rename(&config, &old).unwrap();
    make_config();
    std::fs::copy(old.join("farside/secret"), config.join("farside/secret")).unwrap();
    let _member = start_member(&config, &host);
    let status = || command("farside").envs(&variables).arg("status").finish().stdout;
    wait_until("the lender to register again", || status().contains("1 of 1 lenders"));
}

/// Three members of etcd, on which the guide's commands are run.
struct Members {
    running: [Option<Running>; 3],
    hosts: [String; 3],
    folder: tempfile::TempDir,
}

impl Members {
    fn start(machines: [u8; 3]) -> Self {
        let (folder, hosts) = (scratch(), machines.map(machine));
        for name in ["config", "new"] {
            command(root().join("deploy/make-config")).arg(folder.path().join(name)).args(&hosts).success();
        }
        let running = hosts.each_ref().map(|host| Some(start_member(&folder.path().join("config"), host)));
        let members = Self { running, hosts, folder };
        (0..3).for_each(|member| members.await_health(member));
        members
    }

    fn farside(&self, words: &str) -> Command {
        let mut farside = command("farside");
        farside.envs(environment(&self.folder.path().join("config/farside/cluster.env"), "/etc/farside"));
        farside.args(words.split(' '));
        farside
    }

    /// The commands of each example under a heading of the guide.
    fn examples(heading: &str) -> Vec<Vec<String>> {
        let guide = std::fs::read_to_string(root().join("docs/operating/etcd.md")).unwrap();
        let section = guide.split_once(&format!("# {heading}\n")).unwrap().1.split("\n##").next().unwrap();
        let commands = |block: &str| block.lines().filter_map(|line| Some(line.strip_prefix("# ")?.into())).collect();
        section.split("```").skip(1).step_by(2).map(commands).collect()
    }

    /// A shell on the machine that has this part of the configuration.
    fn shell(&self, part: &str, script: &str) -> Command {
        let script = (script.replace("/etc/etcd", &format!("config/{part}")).replace("new/", &format!("new/{part}/")))
            .replace("/etc/default/etcd", &format!("<(sed s,/etc/etcd,config/{part}, config/{part}/etcd.env)"))
            .replace("/var/lib/etcd/default", &format!("config/{part}/data"));
        let mut shell = command("bash");
        shell.args(["-ec", &script]).current_dir(&self.folder);
        shell
    }

    fn on_member(&self, member: usize, line: &str) -> Command {
        let opening = Self::examples("Looking after etcd")[0].join("\n");
        self.shell(&format!("etcd-{}", self.hosts[member]), &format!("{opening}\n{line}"))
    }

    fn await_health(&self, member: usize) {
        wait_until("a member of etcd to answer", || self.on_member(member, "etcdctl get any").finish().status == 0);
    }

    /// Runs the `lines`, and stands in for systemd.
    fn follow(&mut self, member: usize, lines: &[String]) {
        for line in lines.iter().filter(|line| !line.starts_with("chown")) {
            let Some(order) = line.strip_prefix("systemctl ") else {
                self.on_member(member, line).success();
                continue;
            };
            self.running[member] = None;
            if order != "stop etcd" {
                self.running[member] = Some(start_member(&self.folder.path().join("config"), &self.hosts[member]));
            }
            if order == "restart etcd" {
                self.await_health(member);
            }
        }
    }

    /// Insists that lenders, a running job, a waiting one and their quota come through the `work`.
    fn beside_jobs(&mut self, work: impl FnOnce(&mut Self)) {
        let lend = |host| format!("lend --capacity=256MiB --threads=1 --listen={}:0 --host={host}", self.hosts[0]);
        let lenders = ["a", "b", "c"].map(|host| self.farside(&lend(host)).start());
        lenders.iter().for_each(|lender| lender.wait_for_output("lending"));
        self.farside("quota alice 128MiB").success();
        let mut run = self.farside("run --local-memory=48MiB --owner=alice --reserve=112MiB");
        let mut job = Ledger::from(run.arg(Program::compile("cluster/ledger.c", &[]).far).start());
        job.run(&["allocate 64", "write"]);
        let mut next = Ledger::from(run.start());
        next.process.wait_for_output("quota");

        work(self);
        wait_until("all to be listed", || {
            let status = self.farside("status").finish().stdout;
            ["3 of 3 lenders", "running", "waiting"].iter().all(|words| status.contains(words))
        });
        job.run(&["check", "write", "check"]);
        assert!(!next.process.stderr().contains("starting"));
        job.finish().success();
        next.run(&["allocate 64", "write", "check"]);
    }
}

#[test]
fn the_guide_backs_etcd_up_and_restores_it() {
    Members::start([11, 12, 13]).beside_jobs(|members| {
        let [save, stop, restore] = &Members::examples("Backing it up and restoring it")[..] else { panic!() };
        members.follow(0, save);
        members.farside("quota bob 1GiB").success();
        (0..3).for_each(|member| members.follow(member, stop));

        // A restore that fails leaves the old data where it is.
        members.on_member(0, "mv backup.db aside.db").success();
        let steps = restore.iter().take_while(|line| !line.starts_with("chown"));
        let failures = steps.filter(|line| members.on_member(0, line).finish().status != 0).count();
        assert_eq!(failures, 1);
        members.on_member(0, "test -s /var/lib/etcd/default/member/snap/db; mv aside.db backup.db").success();

        (0..3).for_each(|member| members.follow(member, restore));
        (0..3).for_each(|member| members.await_health(member));
        let quotas = members.farside("quota").success();
        assert!(quotas.contains("alice") && !quotas.contains("bob"), "{quotas}");
    });
}

#[test]
fn the_guide_cures_a_full_etcd() {
    let mut members = Members::start([14, 15, 16]);
    for member in 0..3 {
        let lines = ["echo ETCD_QUOTA_BACKEND_BYTES=4000000 >> /etc/etcd/etcd.env", "systemctl restart etcd"];
        members.follow(member, &lines.map(String::from));
    }
    members.beside_jobs(|members| {
        let mut fill = members.on_member(0, "yes | head -c 500000 | etcdctl put ballast");
        wait_until("etcd to be full", || fill.finish().stderr.contains("space exceeded"));
        members.farside("quota bob 1GiB").finish().failure(1, &["space exceeded"]);
        let cure = &Members::examples("Curing a full one")[0];
        members.follow(0, &cure[..1]);
        wait_until("all members to shrink", || {
            members.follow(0, &cure[1..]);
            let status = members.on_member(0, "etcdctl endpoint status --cluster -w fields").success();
            let sizes = status.lines().filter_map(|line| line.strip_prefix(r#""DBSize" : "#)?.parse::<u64>().ok());
            sizes.filter(|&bytes| bytes < 2_000_000).count() == 3
        });
        members.farside("quota bob 1GiB").success();
    });
}

#[test]
fn the_guide_changes_the_certificates() {
    Members::start([17, 18, 19]).beside_jobs(|members| {
        members.shell("farside", "cp -r /etc/etcd old").success();
        // Such a file may have lost its last newline on its way.
        members.shell("farside", "truncate -s -1 config/*/authority.pem").success();
        for round in Members::examples("Changing the certificates") {
            (0..3).for_each(|member| members.follow(member, &round));
            members.farside("quota").success();
            members.shell("farside", &round[0]).success();
        }
        let (mut outdated, old) = (members.farside("quota"), members.folder.path().join("old"));
        outdated.env("FARSIDE_ETCD_CERT_FILE", old.join("cert.pem")).env("FARSIDE_ETCD_KEY_FILE", old.join("key.pem"));
        outdated.finish().failure(1, &["etcd does not answer"]);
    });
}

#[test]
fn a_command_outlasts_the_pause_or_the_death_of_etcds_leader() {
    let members = Members::start([21, 22, 23]);
    for fault in [Signal::STOP, Signal::STOP, Signal::KILL] {
        (0..3).for_each(|member| members.await_health(member));
        let leads =
            |&member: &usize| members.on_member(member, "etcdctl endpoint status").finish().stdout.contains("true");
        let leader = members.running[wait_for("a leader", || (0..3).find(leads))].as_ref().unwrap();
        leader.signal(fault);
        members.farside("quota alice 1GiB").success();
        leader.signal(Signal::CONT);
    }
}

#[test]
fn make_config_takes_ipv6_addresses_and_no_ports() {
    let folder = scratch();
    let make_config =
        |host| command(root().join("deploy/make-config")).args(["config", host]).current_dir(&folder).finish();
    make_config("etcd1:2379").failure(2, &["without a port"]);
    make_config("::1").success();
    let read = |name| std::fs::read_to_string(folder.path().join("config").join(name)).unwrap();
    assert!(read("farside/cluster.env").contains("=https://[::1]:2379\n"));
    assert_eq!(read("etcd-::1/etcd.env").matches("https://[::1]:23").count(), 5);
}

#[test]
fn make_config_asks_for_lease_checkpoints_as_each_version_of_etcd_spells_that() {
    let folder = scratch();
    let make_config = |version| {
        let mut script = command(root().join("deploy/make-config"));
        script.args(["--etcd-version", version, version, "etcd1"]).current_dir(&folder).finish()
    };
    for (version, has_gates) in [("3.4.23", false), ("3.5", false), ("3.6", true), ("3.7.1", true)] {
        make_config(version).success();
        let settings = std::fs::read_to_string(folder.path().join(version).join("etcd-etcd1/etcd.env")).unwrap();
        assert_eq!(settings.contains("\nETCD_FEATURE_GATES=LeaseCheckpoint=true\n"), has_gates, "{version}");
        assert_eq!(settings.contains("\nETCD_EXPERIMENTAL_ENABLE_LEASE_CHECKPOINT=true\n"), !has_gates, "{version}");
    }
    make_config("3.3").failure(2, &["from 3.4 on"]);
}

#[test]
fn the_shipped_files_let_a_lender_with_a_last_copy_stay() {
    let read = |name| std::fs::read_to_string(root().join("deploy").join(name)).unwrap();
    assert!(read("farside-lender.service").contains("\nTimeoutStopSec=infinity\n"));
    let pods = read("kubernetes/lenders.yaml");
    let grace = pods.lines().find_map(|line| line.trim().strip_prefix("terminationGracePeriodSeconds: ")).unwrap();
    assert!(grace.parse::<u64>().unwrap() >= 24 * 3600);
}

#[test]
fn the_retry_of_a_killed_pod_needs_no_room_for_two_heaps() {
    const CONTAINER: [&str; 4] = ["--pid", "--fork", "--kill-child", "--mount-proc"];
    if command("unshare").args(CONTAINER).arg("true").finish().status != 0 {
        return farside_e2e::skip("this machine forbids `unshare --pid`");
    }
    let manifest = std::fs::read_to_string(root().join("deploy/kubernetes/job.yaml")).unwrap();
    let words = manifest.lines().find_map(|line| line.trim().strip_prefix("command: [")?.strip_suffix(']')).unwrap();
    let words = words.replace("=auto", "=48MiB");
    let (cluster, ledger) = (farside_e2e::Cluster::start(2, "128MiB"), Program::compile("cluster/ledger.c", &[]));
    let start_pod = || {
        let mut pod =
            Ledger::from(cluster.command("unshare").args(CONTAINER).args(words.split(", ")).arg(&ledger.far).start());
        pod.run(&["allocate 96", "write", "check"]);
        pod
    };
    start_pod().process.signal(Signal::KILL);
    start_pod();
}

#[test]
fn a_lender_that_is_a_containers_first_process_stops_when_told_to_while_it_waits_for_etcd() {
    const CONTAINER: [&str; 4] = ["--map-root-user", "--pid", "--fork", "--kill-child"];
    if command("unshare").args(CONTAINER).arg("true").finish().status != 0 {
        return farside_e2e::skip("this machine forbids `unshare --pid`");
    }
    let mut cluster = farside_e2e::Cluster::start(0, "8MiB");
    cluster.etcd.kill();
    let lend = ["farside", "lend", "--capacity=8MiB", "--threads=1", "--host=a", "--listen=127.0.0.1:0"];
    let container = cluster.command("unshare").args(CONTAINER).args(lend).start();
    container.wait_for_output("listening");
    let lender = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", container.pid())).unwrap();
    farside_e2e::signal(lender.trim().parse().unwrap(), farside_e2e::Signal::TERM);
    assert_eq!(container.finish().status, 128 + libc::SIGTERM);
}
