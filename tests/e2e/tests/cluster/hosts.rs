//! Which lenders count as one host when nobody says so with `--host`.

use std::net::TcpListener;

use farside_e2e::{Cluster, Ledger, Run, Running, Signal, command, scratch, skip, wait_until};

/// Starts a lender in a container that has a name of its own, on a machine whose kernel has this boot id.
fn lend_in_container(cluster: &Cluster, name: &str, boot_id: char) -> Running {
    lend_in_container_with(cluster, name, boot_id, "--listen=127.0.0.1:0")
}

fn lend_in_container_with(cluster: &Cluster, name: &str, boot_id: char, options: &str) -> Running {
    let script = r#"hostname "$1" && echo "$2" > "$3" && mount --bind "$3" /proc/sys/kernel/random/boot_id &&
                    exec farside lend --capacity=256MiB --threads=1 $4"#;
    let boot_id = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx".replace('x', &boot_id.to_string());
    let file = cluster.secret_file().with_file_name(name);
    cluster.command("unshare").args(["-um", "sh", "-c", script, "sh", name, &boot_id]).arg(file).arg(options).start()
}

fn has_containers() -> bool {
    let folder = scratch();
    let mut trial = command("unshare");
    trial.args(["-um", "mount", "--bind"]).args([folder.path(), folder.path()]).finish().status == 0
}

#[test]
fn a_machine_with_two_containers_never_holds_both_copies() {
    if !has_containers() {
        return skip("it needs namespaces for mounts and host names");
    }
    let cluster = Cluster::start(0, "8MiB");
    let containers = [("a0", 'a'), ("a1", 'a'), ("b0", 'b'), ("b1", 'b')];
    let lenders = containers.map(|(name, machine)| lend_in_container(&cluster, name, machine));
    lenders.iter().for_each(|lender| lender.wait_for_output("lending"));
    let mut job = Ledger::start(&cluster, &[]);
    job.run(&["allocate 160", "write"]);

    let status = cluster.status();
    let held_by = |machine: &[Running]| -> u64 {
        let there = status.lenders.iter().filter(|listed| machine.iter().any(|lender| lender.pid() == listed.pid));
        there.map(|listed| listed.used_bytes).sum()
    };
    assert!(held_by(&lenders[..2]) >= 160 << 20 && held_by(&lenders[2..]) >= 160 << 20, "{status:#?}");
    let hosts = Vec::from_iter(cluster.directory().members().unwrap().into_iter().map(|member| member.host));
    assert_eq!(std::collections::BTreeSet::from_iter(&hosts).len(), 2, "{hosts:?}");

    lenders[..2].iter().for_each(|lender| lender.signal(Signal::KILL));
    let _replacement = lend_in_container(&cluster, "c0", 'c');
    job.run(&["check"]);
}

#[test]
fn a_container_that_joins_an_emptied_etcd_shares_the_host_of_one_that_is_not_listed_again_yet() {
    if !has_containers() {
        return skip("it needs namespaces for mounts and host names");
    }
    let mut cluster = Cluster::start(0, "8MiB");
    let first = lend_in_container(&cluster, "first", 'a');
    first.wait_for_output("lending");
    first.signal(Signal::STOP);
    cluster.wipe_etcd();
    let second = lend_in_container(&cluster, "second", 'a');
    second.wait_for_output("lending");
    first.signal(Signal::CONT);
    wait_until("both to be listed", || cluster.directory().members().is_ok_and(|members| members.len() == 2));
    let status = cluster.farside(&["status"]).success();
    assert!(["first", "second", "two copies need two hosts"].iter().all(|words| status.contains(words)), "{status}");
}

#[test]
fn a_container_whose_boot_id_is_a_mount_must_name_its_host() {
    if !has_containers() {
        return skip("it needs namespaces for mounts and host names");
    }
    let cluster = Cluster::start(0, "8MiB");
    let forwarder = TcpListener::bind("127.0.0.1:0").unwrap();
    let on_a_network = format!("--listen=0.0.0.0:0 --advertise={}", forwarder.local_addr().unwrap());
    let unnamed = lend_in_container_with(&cluster, "unnamed", 'a', &on_a_network);
    unnamed.wait_for_output("boot id of its own");
    let outcome = unnamed.finish();
    assert!(outcome.status != 0 && outcome.stderr.contains("--host"), "{outcome:#?}");
    assert!(cluster.directory().members().unwrap().is_empty());

    let trial = lend_in_container(&cluster, "trial", 'b');
    trial.wait_for_output("boot id of its own");
    trial.wait_for_output("lending");

    let named = lend_in_container_with(&cluster, "named", 'c', &format!("{on_a_network} --host=server"));
    let plain = cluster.farside(&["lend", "--capacity=8MiB"]).args(on_a_network.split(' ')).start();
    for lender in [named, plain] {
        lender.wait_for_output("listening");
        assert!(!lender.stderr().contains("boot id"), "{}", lender.stderr());
    }
}

/// The options of two lenders on this machine: one whose `--host` is the machine's name, and one without.
fn named_and_unnamed() -> [Vec<String>; 2] {
    let unnamed = ["lend", "--capacity=64MiB", "--threads=1", "--listen=127.0.0.1:0"].map(String::from).to_vec();
    let host = format!("--host={}", command("hostname").success().trim());
    [[&unnamed[..], &[host]].concat(), unnamed]
}

fn lend(cluster: &Cluster, options: &[String]) -> Running {
    let lender = cluster.command("farside").args(options).start();
    lender.wait_for_output("lending");
    lender
}

fn assert_two_lenders_on_one_host(cluster: &Cluster) {
    wait_until("both to be listed", || cluster.directory().members().is_ok_and(|members| members.len() == 2));
    let status = cluster.farside(&["status"]).success();
    assert!(status.contains("two copies need two hosts"), "{status}");
    let job = cluster.run(&["--local-memory=48MiB"], "true").finish();
    assert!(job.status != 0 && job.stderr.contains("two copies need two hosts"), "{job:#?}");
}

#[test]
fn a_lender_without_a_host_shares_the_host_of_one_whose_host_names_its_machine() {
    let [named, unnamed] = named_and_unnamed();
    for order in [[&named, &unnamed], [&unnamed, &named]] {
        let cluster = Cluster::start(0, "8MiB");
        let _lenders = order.map(|options| lend(&cluster, options));
        assert_two_lenders_on_one_host(&cluster);
    }
}

#[test]
fn a_lender_that_joins_an_emptied_etcd_shares_the_host_that_names_its_machine() {
    let ([named, unnamed], mut cluster) = (named_and_unnamed(), Cluster::start(0, "8MiB"));
    let first = lend(&cluster, &named);
    first.signal(Signal::STOP);
    cluster.wipe_etcd();
    let _second = lend(&cluster, &unnamed);
    first.signal(Signal::CONT);
    assert_two_lenders_on_one_host(&cluster);
}
