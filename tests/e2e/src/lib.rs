//! Support for tests that drive the built tools from outside. Run `make build` first; `make test` does.
//!
//! ```no_run
//! use farside_e2e::{Cluster, Program, Run};
//!
//! let job = Program::job("rollup");
//! let arguments = ["--mb", "128", "--threads", "4"];
//! let cluster = Cluster::start(4, "128MiB");
//! let running = cluster.run(&["--local-memory", "48MiB"], &job.far).args(arguments).start();
//! cluster.kill(cluster.wait_for_busiest());
//! assert_eq!(running.finish().success(), job.stock_output(&arguments));
//! ```
//!
//! Everything here panics on failure, and every process dies with the value that started it.

mod cluster;
mod footprint;
mod ledger;
mod process;
mod program;
mod proxy;

use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

pub use cluster::{Cluster, JobStatus, LenderStatus, Status};
pub use ledger::Ledger;
pub use process::{Outcome, Run, Running, is_alive, listening, processes_with, signal};
pub use program::Program;
pub use proxy::Proxy;
pub use rustix::process::Signal;

/// The limit on any one wait. It only turns a hang into a failure, and says nothing of speed.
pub const PATIENCE: Duration = Duration::from_secs(600);

/// The option of `farside run` for a job that is to stay without an agent, once that has been killed.
pub const ONLY_ONE_AGENT: &str = "--only-one-agent";

/// The repository's root.
pub fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("this crate is two folders down")
}

/// The folder that `make build` fills.
pub fn tools() -> PathBuf {
    let tools = root().join("target/release");
    assert!(tools.join("farside").exists(), "there is no {}/farside: run `make build`", tools.display());
    tools
}

/// A command with the built tools first on its `PATH`, and no `FARSIDE_` or cargo settings of the test's own.
/// The lenders that it starts use TLS, unless they are given `--tls=false`.
pub fn command(program: impl AsRef<std::ffi::OsStr>) -> Command {
    let inherited = std::env::var_os("PATH").unwrap_or_default();
    let path = std::env::join_paths(std::iter::once(tools()).chain(std::env::split_paths(&inherited)));
    let mut command = Command::new(program);
    command.env("PATH", path.expect("the folders came from a PATH"));
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("FARSIDE_") || ["MAKEFLAGS", "MAKELEVEL", "CARGO_TARGET_DIR"].contains(&&*text) {
            command.env_remove(name);
        }
    }
    // Otherwise `farside tune` would leave a function alone if its rewrite did not verify.
    command.env("STRICT_FARSIDE_REWRITES", "1");
    // On loopback a lender would do without TLS, which every real cluster has.
    command.env("FARSIDE_TLS", "true");
    command
}

/// Any port on a loopback address that is this process's alone.
///
/// On a shared address another test could take a killed lender's port, and so answer its callers or keep it from restarting.
fn any_own_port() -> SocketAddr {
    let [low, middle, high, _] = std::process::id().to_le_bytes();
    // Process ids have 22 bits. The checker's addresses begin at 127.64.
    SocketAddr::from(([127, 128 + high, middle, low], 0))
}

/// A folder that is removed when the value is dropped.
pub fn scratch() -> tempfile::TempDir {
    tempfile::TempDir::with_prefix("farside-test-").expect("a temporary folder")
}

/// Says that this test cannot check something on this machine, where cargo would show only that it passed.
///
/// `make test` counts these lines at its end.
pub fn skip(why: &str) {
    let line = format!("skipped: {}: {why}\n", std::thread::current().name().unwrap_or("a test"));
    // Cargo captures only the printing macros.
    std::io::stderr().write_all(line.as_bytes()).expect("standard error is open");
    let list = File::options().create(true).append(true).open(root().join("target/skipped"));
    list.and_then(|mut list| list.write_all(line.as_bytes())).expect("`make build` has made the folder");
}

/// Polls until `probe` gives a value.
#[track_caller]
pub fn wait_for<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let (deadline, mut pause) = (Instant::now() + PATIENCE, Duration::from_millis(2));
    loop {
        if let Some(value) = probe() {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        std::thread::sleep(pause);
        pause = (2 * pause).min(Duration::from_millis(50));
    }
}

/// Polls until `holds` is true.
#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}
