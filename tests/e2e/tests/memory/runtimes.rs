//! Real runtimes do things with their memory that no small test has thought of. Each must give its plain result, as a job's first
//! process and as a script's step. One that is not on the `PATH` is skipped.

use farside_e2e::{Cluster, Run, command, root, scratch, skip};
use farside_launch::Stats;

/// Open MPI keeps to this machine.
const VARIABLES: [(&str, &str); 6] = [
    ("OMPI_ALLOW_RUN_AS_ROOT", "1"),
    ("OMPI_ALLOW_RUN_AS_ROOT_CONFIRM", "1"),
    ("OMPI_MCA_pml", "ob1"),
    ("OMPI_MCA_btl", "self,vader"),
    ("OMPI_MCA_oob_tcp_if_include", "lo"),
    ("OPENBLAS_NUM_THREADS", "1"),
];

fn is_installed(program: &str) -> bool {
    let is_there = command("sh").args(["-c", r#"command -v "$0""#, program]).finish().status == 0;
    if !is_there {
        skip(&format!("{program} is not installed"));
    }
    is_there
}

/// For a program that must page in that budget.
fn check_paging(budget_mib: u64, words: &[&str]) {
    assert_ne!(check(budget_mib, words), Some(0), "{words:?} wrote nothing to the lenders");
}

/// Returns the least that one of the jobs has written to the lenders.
fn check(budget_mib: u64, words: &[&str]) -> Option<u64> {
    is_installed(words[0]).then_some(())?;
    let (cluster, folder) = (Cluster::start(4, &format!("{}MiB", 4 * budget_mib)), scratch());
    let plain = command(words[0]).args(&words[1..]).envs(VARIABLES).current_dir(&folder).success();
    let written_bytes = |script| {
        let mut job = cluster.run(&[&format!("--local-memory={budget_mib}MiB"), "--stats=stats.json"], "sh");
        assert_eq!(job.args(["-c", script, "sh"]).args(words).envs(VARIABLES).current_dir(&folder).success(), plain);
        let stats: Stats = serde_json::from_slice(&std::fs::read(folder.path().join("stats.json")).unwrap()).unwrap();
        stats.written_bytes
    };
    [r#"exec "$@""#, r#""$@"; exit $?"#].into_iter().map(written_bytes).min()
}

fn source(name: &str) -> String {
    root().join("tests/programs/runtimes").join(name).display().to_string()
}

/// Such a program gets the runtime from the dynamic linker, but none of its threads is the C library's.
#[test]
fn go_without_cgo() {
    if is_installed("go") {
        let folder = scratch();
        let program = folder.path().join("blocks").display().to_string();
        let mut build = command("go");
        build.args(["build", "-buildmode=pie", "-o", &program, &source("blocks.go")]);
        build.env("CGO_ENABLED", "0").env("GOCACHE", root().join("target/go-cache")).success();
        check(128, &[&program]);
    }
}

#[test]
#[ignore = "it needs Open MPI"]
fn open_mpi() {
    if is_installed("mpicc") {
        let folder = scratch();
        let program = folder.path().join("ranks").display().to_string();
        command("mpicc").args(["-O2", &source("ranks.c"), "-o", &program]).success();
        check_paging(384, &["mpirun", "--oversubscribe", "-n", "2", &program]);
    }
}

#[test]
#[ignore = "it needs Julia"]
fn julia() {
    check_paging(512, &["julia", &source("tables.jl")]);
}

#[test]
#[ignore = "it needs SBCL"]
fn sbcl() {
    check_paging(256, &["sbcl", "--dynamic-space-size", "1GB", "--script", &source("tables.lisp")]);
}

/// Its heap is local.
#[test]
#[ignore = "it needs Maxima"]
fn maxima() {
    check(512, &["maxima", "--very-quiet", "--batch-string=print(length(expand((x+y+z+1)^40)))$"]);
}

#[test]
#[ignore = "it needs stress-ng, and takes minutes"]
fn stress_ng() {
    let stressors = [
        "vm 1 --vm-bytes 256M",
        "mmap 1 --mmap-bytes 256M",
        "mmap 1 --mmap-bytes 16M --mmap-mprotect --mmap-file",
        "mremap 1 --mremap-bytes 256M",
        "mremap 1 --mremap-bytes 16M --mremap-mlock",
        "malloc 1 --malloc-bytes 1M --malloc-max 512",
        "bigheap 1 --bigheap-ops 5000",
        "brk 1 --brk-ops 50000",
        "memrate 1 --memrate-bytes 256M",
        "madvise 1",
        "mincore 1",
        "mmapfixed 1",
        "mprotect 1",
        "pagemove 1",
    ];
    for stressor in stressors {
        check(192, &Vec::from_iter(format!("stress-ng --quiet --verify --timeout 4 --{stressor}").split(' ')));
    }
}
