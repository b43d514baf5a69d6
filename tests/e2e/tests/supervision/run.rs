//! `farside run`: what it passes on, and what it refuses.

use std::io::Write;
use std::net::TcpListener;
use std::path::PathBuf;

use farside_cluster::directory::LenderRecord;
use farside_e2e::{Cluster, Program, Run, Signal, command, scratch};
use farside_wire::{LenderId, Member};

const BUDGET: [&str; 2] = ["--local-memory", "48MiB"];
const TRY_AGAIN: i32 = farside_launch::EXIT_TRY_AGAIN;
const REFUSED: i32 = farside_launch::EXIT_REFUSED;

fn citizen() -> PathBuf {
    Program::compile("cluster/citizen.c", &[]).far
}

#[test]
fn the_job_is_the_process_that_was_started_with_its_input_output_and_status() {
    let cluster = Cluster::start(2, "64MiB");
    let mut job = cluster.run(&BUDGET, citizen()).args(["3", "--stats", "two words", "--"]).start();
    job.send_line("input");
    let expected = format!("pid {}, no children\n[3][--stats][two words][--] ready\ninput\n", job.pid());
    let outcome = job.finish();
    assert_eq!((outcome.status, &*outcome.stdout, &*outcome.stderr), (3, &*expected, "done\n"));
}

#[test]
fn signals_reach_the_job() {
    let cluster = Cluster::start(2, "64MiB");
    for (signal, status) in [(Signal::USR1, 42), (Signal::TERM, 143), (Signal::PIPE, 141)] {
        let job = cluster.run(&BUDGET, citizen()).start();
        job.wait_for_output("ready");
        job.signal(signal);
        assert_eq!(job.finish().status, status);
    }
}

#[test]
fn the_job_inherits_an_ignored_sigpipe_and_closed_standard_files() {
    let cluster = Cluster::start(2, "64MiB");
    let job = "farside run --local-memory=48MiB sh -c 'kill -PIPE $$; cd /proc/$$/fd; ! [ -e 0 -o -e 1 -o -e 2 ]'";
    cluster.command("sh").args(["-c", &format!("trap '' PIPE; {job} <&- >&- 2>&-")]).success();
}

#[test]
fn a_name_that_would_be_cut_is_refused() {
    for option in ["--name", "--owner", "--replaces"] {
        let mut job = command("farside");
        job.args(["run", "--local-memory=48MiB", option, &"x".repeat(257), "true"])
            .finish()
            .failure(2, &["256 characters"]);
    }
}

#[test]
fn the_stats_file_has_the_promised_keys() {
    let (cluster, folder) = (Cluster::start(2, "64MiB"), scratch());
    cluster.run(&["--local-memory=48MiB", "--stats=run.json"], citizen()).current_dir(&folder).success();
    let stats: serde_json::Value =
        serde_json::from_slice(&std::fs::read(folder.path().join("run.json")).unwrap()).unwrap();
    for key in ["fetched_bytes", "fault_bytes", "written_bytes", "stall_seconds", "stall_max_seconds"] {
        assert!(stats[key].is_number(), "{key}");
    }
    assert!(stats["sections"].is_array());
}

#[test]
fn a_program_that_would_ignore_the_budget_is_refused() {
    let cluster = Cluster::start(2, "64MiB");
    let folder = scratch();
    let (fixed, setuid) = (folder.path().join("static"), folder.path().join("setuid"));
    let source = farside_e2e::root().join("tests/programs/cluster/citizen.c");
    command("clang-22").arg("-static").arg(source).arg("-o").arg(&fixed).success();
    std::fs::copy("/bin/true", &setuid).unwrap();
    command("chmod").arg("u+s").arg(&setuid).success();
    for (program, why) in [(fixed, "statically linked"), (setuid, "is setuid")] {
        cluster.run(&BUDGET, &program).finish().failure(REFUSED, &[why]);
        let script = format!("echo '#!{}' > script; chmod +x script", program.display());
        command("sh").args(["-c", &script]).current_dir(&folder).success();
        cluster.run(&BUDGET, "./script").current_dir(&folder).finish().failure(REFUSED, &[why]);
    }
    cluster.run(&BUDGET, "./nothing").finish().failure(REFUSED, &["no such program"]);
    cluster.run(&BUDGET, "citizen").current_dir(citizen().parent().unwrap()).finish().failure(REFUSED, &["./citizen"]);
}

#[test]
fn an_exec_without_proc_runs_locally() {
    if command("unshare").args(["--mount", "true"]).finish().status != 0 {
        return farside_e2e::skip("this machine forbids `unshare --mount`");
    }
    let cluster = Cluster::start(2, "64MiB");
    for program in ["'/bin/echo'", "os.open('/bin/echo', os.O_RDONLY)"] {
        let script =
            format!("import os; os.system('mount -t tmpfs none /proc'); os.execve({program}, ['echo', 'ran'], {{}})");
        let mut job = cluster.run(&BUDGET, "unshare");
        assert_eq!(job.args(["--mount", "/usr/bin/python3", "-c", &script]).success(), "ran\n");
    }
}

#[test]
fn the_programs_size_of_rust_stacks_is_not_the_helpers() {
    let cluster = Cluster::start(3, "128MiB");
    let mut job = cluster.run(&BUDGET, "/usr/bin/python3");
    job.args(["-c", "import os; print(len(b'x' * 10**8), os.environ['RUST_MIN_STACK'])"]);
    assert_eq!(job.env("RUST_MIN_STACK", "16384").success(), "100000000 16384\n");
}

#[test]
fn a_filter_may_trap_the_switch_for_huge_pages() {
    let (cluster, program) = (Cluster::start(2, "64MiB"), farside_e2e::Program::compile("cluster/trapped.c", &[]));
    assert_eq!(cluster.run(&BUDGET, &program.far).success(), "trapped\n");
}

#[test]
fn a_program_with_a_sanitizer_runs_locally_and_is_refused_as_a_job() {
    let (cluster, folder) = (Cluster::start(2, "64MiB"), scratch());
    std::fs::write(folder.path().join("p.c"), "int main(void) {}").unwrap();
    for (compiler, sanitizer) in [
        ("farside-cc", "thread"),
        ("farside-cc", "memory"),
        ("clang-22", "address"),
        ("clang-22 -s", "leak"),
        ("gcc", "thread"),
        ("gcc -static-libasan", "address"),
        ("gcc -s -static-libasan", "address"),
        ("gcc -s -static-liblsan", "leak"),
        ("gcc -s -static-libtsan", "thread"),
    ] {
        let script = format!("{compiler} -w -fsanitize={sanitizer} p.c -o p");
        command("sh").args(["-c", &script]).current_dir(&folder).success();
        if compiler == "farside-cc" {
            command(folder.path().join("p")).success();
        }
        cluster.run(&BUDGET, "./p").current_dir(&folder).finish().failure(REFUSED, &["it has a sanitizer"]);
    }
}

#[test]
fn a_cluster_that_cannot_serve_is_refused_with_the_cure() {
    let (mut cluster, folder) = (Cluster::start(1, "64MiB"), scratch());
    let run = |cluster: &Cluster| cluster.run(&BUDGET, citizen());
    run(&cluster).finish().failure(TRY_AGAIN, &["two lenders", "farside lend"]);
    cluster.add_lender();
    run(&cluster).success();

    run(&cluster).env_remove("FARSIDE_CLUSTER").finish().failure(REFUSED, &["FARSIDE_CLUSTER", "playground"]);
    run(&cluster).env("FARSIDE_CLUSTER", "127.0.0.1:1").finish().failure(TRY_AGAIN, &["127.0.0.1:1", "playground"]);
    run(&cluster).env("FARSIDE_CLUSTER", "no such thing").finish().failure(TRY_AGAIN, &["no such thing"]);
    run(&cluster).env_remove("FARSIDE_SECRET_FILE").finish().failure(REFUSED, &["FARSIDE_SECRET_FILE"]);
    let secret = folder.path().join("secret");
    run(&cluster).env("FARSIDE_SECRET_FILE", &secret).finish().failure(REFUSED, &["cannot read the secret"]);
    std::fs::write(&secret, "not the cluster's").unwrap();
    run(&cluster).env("FARSIDE_SECRET_FILE", &secret).finish().failure(REFUSED, &["another secret"]);

    cluster.kill(0);
    cluster.kill(1);
    run(&cluster).finish().failure(TRY_AGAIN, &["lenders answers", "farside doctor"]);
}

/// A lender of any version begins with the same six bytes, and then its version.
#[test]
fn lenders_of_another_version_are_refused_with_the_cure() {
    let cluster = Cluster::start(0, "64MiB");
    let directory = cluster.directory();
    let _leases = [1, 2].map(|id| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (id, address, host) = (LenderId(id), listener.local_addr().unwrap(), format!("host{id}"));
        let challenge = [b"farsid".as_slice(), &999_u16.to_le_bytes(), &[0; 24]].concat();
        std::thread::spawn(move || listener.incoming().flatten().for_each(|mut to| drop(to.write_all(&challenge))));
        let member = Member::new(id, address, host, 1 << 30);
        directory.register_lender(&LenderRecord { member, pid: 1, max_capacity_bytes: 1 << 30 }).unwrap()
    });
    let words = ["protocol version 999", "Install the same Farside"];
    cluster.run(&BUDGET, citizen()).finish().failure(REFUSED, &words);
    cluster.farside(&["status"]).finish().failure(1, &words);
    let doctor = cluster.farside(&["doctor"]).finish();
    assert!(doctor.status == 1 && words.iter().all(|word| doctor.stdout.contains(word)), "{doctor:#?}");
}

#[test]
fn a_running_job_and_the_status_name_a_lender_of_another_version() {
    let cluster = Cluster::start(2, "64MiB");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, directory) = (listener.local_addr().unwrap(), cluster.directory());
    let challenge = [b"farsid".as_slice(), &999_u16.to_le_bytes(), &[0; 24]].concat();
    std::thread::spawn(move || listener.incoming().flatten().for_each(|mut to| drop(to.write_all(&challenge))));
    let member = Member::new(LenderId(1), address, "elsewhere", 1 << 30);
    let _lease = directory.register_lender(&LenderRecord { member, pid: 1, max_capacity_bytes: 1 << 30 }).unwrap();

    let words = format!("lender {address}: it speaks protocol version 999");
    let mut ledger = farside_e2e::Ledger::start(&cluster, &[]);
    ledger.run(&["allocate 8", "write"]);
    ledger.process.wait_for_output(&words);
    assert!(cluster.farside(&["status"]).success().contains(&words));
    assert_eq!(ledger.finish().stderr.matches(&words).count(), 1);
}

#[test]
fn a_silent_lender_does_not_keep_a_job_from_starting() {
    let cluster = Cluster::start(3, "64MiB");
    for lender in 0..3 {
        cluster.pause(lender);
        cluster.run(&BUDGET, citizen()).success();
        cluster.resume(lender);
    }
}

#[test]
fn without_the_right_to_userfaultfd_a_job_is_refused_with_the_cure() {
    let denied = Program::compile("cluster/without_userfaultfd.c", &[]).stock;
    let cluster = Cluster::start(2, "64MiB");
    let mut run = cluster.command(&denied);
    run.args(["farside", "run"]).args(BUDGET).arg(citizen()).finish().failure(REFUSED, &["userfaultfd", "sysctl"]);
    let doctor = cluster.command(&denied).args(["farside", "doctor"]).finish();
    assert!(doctor.status == 1 && doctor.stdout.contains("FAIL  kernel"), "{doctor:#?}");
}

#[test]
fn mistakes_in_typing_get_a_clear_message() {
    let cluster = Cluster::start(2, "64MiB");
    let run = |options: &[&str]| cluster.run(options, citizen()).finish();
    run(&["--local-memory=48"]).failure(REFUSED, &["too small", "MiB"]);
    run(&["--local-memory=48GiBs"]).failure(2, &["48GiBs", "512MiB"]);
    run(&["--local-memroy=48MiB"]).failure(2, &["similar", "--local-memory"]);
    run(&["--local-memory=48MiB", "--without=prefech"]).failure(2, &["prefetch"]);
    run(&["--local-memory=48MiB", "--unreachable-timeout=5"]).failure(2, &["30s"]);
    run(&["--local-memory=48MiB", "--stats=/nowhere/run.json"]).failure(REFUSED, &["/nowhere/run.json"]);
    command("farside").args(["playground", "--lenders=0"]).finish().failure(2, &["1 or more"]);
    let (folder, status) = (scratch(), cluster.farside(&["status", "--json"]).success());
    std::fs::write(folder.path().join("status.json"), status).unwrap();
    command("farside").args(["report", "status.json"]).current_dir(&folder).finish().failure(1, &["--stats"]);
    command("farside")
        .arg("status")
        .env("FARSIDE_CLUSTRE", "x")
        .finish()
        .failure(1, &["did you mean FARSIDE_CLUSTER?"]);
}

#[test]
fn the_statistics_are_never_written_through_a_link_that_someone_left_beside_them() {
    let (cluster, folder) = (Cluster::start(2, "32MiB"), farside_e2e::scratch());
    let [stats, draft, victim] = ["stats.json", "stats.json.part", "victim"].map(|name| folder.path().join(name));
    std::fs::write(&victim, "precious").unwrap();
    std::os::unix::fs::symlink(&victim, draft).unwrap();
    cluster.run(&["--local-memory=48MiB", "--stats", stats.to_str().unwrap()], "true").success();
    assert_eq!(std::fs::read_to_string(victim).unwrap(), "precious");
    assert!(std::fs::read_to_string(stats).unwrap().contains("local_memory_bytes"));
}
