//! What `make packages` builds, installed away from the source tree.

use farside_e2e::{Cluster, Run, command, root, scratch};

/// Builds a program with the packaged compiler, removes that, and runs the program with the wheel's `farside`.
const SCRIPT: &str = r#"
    for package in packages/*.deb; do dpkg-deb --extract "$package" debian; done
    test -x "debian$(sed -n 's/^ExecStart=\([^ ]*\).*/\1/p' debian/lib/systemd/system/farside-lender.service)"
    echo '#include <farside.h>
          int main() { return farside_sync(); }' > job.c
    debian/usr/bin/farside-cc -O2 job.c -o job
    debian/usr/bin/farside run --local-memory 48MiB -- ./job
    readelf --dynamic job | grep 'RUNPATH.*:/usr/lib/farside'
    trusted=$(sed -n 's/^add-auto-load-safe-path //p' debian/etc/gdb/gdbinit.d/farside.gdb)
    readelf --string-dump .debug_gdb_scripts "debian$trusted" | grep -a FarMemoryGuard

    python3 -m venv environment
    . environment/bin/activate
    pip install --quiet --no-index packages/*.whl
    PATH=$PATH:$PWD/debian/usr/bin farside tune --help
    rm -r debian
    farside run --local-memory 48MiB -- ./job
    python3 -c 'import farside; farside.sync(); assert farside.stats() is None'
    farside run --local-memory 256MiB -- python3 -c 'import farside
kept = bytes(range(256)) * (1 << 16)
farside.sync()
assert farside.stats().written_bytes >= 2 * len(kept) and farside.stats().local_memory_bytes == 256 << 20'
    farside run --local-memory 64MiB --stats run.json -- python3 -c 'print(sum((b"\1" * (96 << 20))[::4096]))'
"#;

#[test]
fn a_stale_build_is_not_installed() {
    let (folder, mut make) = (scratch(), command("make"));
    let stamp = folder.path().join("built");
    std::fs::File::create(&stamp).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    make.args([format!("BUILT={}", stamp.display()), format!("PREFIX={}", folder.path().display())]);
    make.arg("install").env("SUDO_USER", "alice").current_dir(root()).finish().failure(2, &["make build"]);
}

#[test]
fn the_debian_packages_build_and_run_a_job_and_the_wheel_runs_that_and_python() {
    let (cluster, folder) = (Cluster::start(2, "256MiB"), scratch());
    std::fs::create_dir(folder.path().join("packages")).unwrap();
    std::fs::write(folder.path().join("packages/farside-0.0.1-py3-none-any.whl"), "an earlier release").unwrap();
    command(root().join("scripts/make-packages")).arg(folder.path().join("packages")).success();
    let said =
        cluster.command("bash").args(["-euxc", SCRIPT]).env("PATH", "/usr/bin:/bin").current_dir(&folder).success();
    assert!(said.ends_with("\n24576\n"), "{said}");
    let stats = std::fs::read(folder.path().join("run.json")).unwrap();
    assert!(serde_json::from_slice::<farside_launch::Stats>(&stats).unwrap().written_bytes > 0);
}

#[test]
#[ignore = "it builds Farside anew"]
fn pip_builds_and_installs_from_the_repository() {
    let (cluster, folder) = (Cluster::start(2, "256MiB"), scratch());
    let script = r#"python3 -m venv environment && . environment/bin/activate && pip install --quiet "git+file://$0"
        farside run --local-memory 64MiB -- python3 -c 'import farside; print(farside.stats().local_memory_bytes >> 20)'"#;
    assert_eq!(cluster.command("bash").args(["-euc", script]).arg(root()).current_dir(&folder).success(), "64\n");
}
