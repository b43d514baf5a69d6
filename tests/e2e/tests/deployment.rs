//! The cluster of `docs/cluster.md`, made from the files in `deploy/`: three members of etcd, and lenders started by
//! their unit's command line, all behind TLS. Each "machine" is a loopback address.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

use farside_e2e::{Program, Run, Running, command, root, scratch, wait_until};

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

#[test]
fn the_shipped_files_let_a_lender_with_a_last_copy_stay() {
    let read = |name| std::fs::read_to_string(root().join("deploy").join(name)).unwrap();
    assert!(read("farside-lender.service").contains("\nTimeoutStopSec=infinity\n"));
    let pods = read("kubernetes/lenders.yaml");
    let grace = pods.lines().find_map(|line| line.trim().strip_prefix("terminationGracePeriodSeconds: ")).unwrap();
    assert!(grace.parse::<u64>().unwrap() >= 24 * 3600);
}
