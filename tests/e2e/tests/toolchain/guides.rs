//! The guides in `docs/`, and the tools away from the source tree.
//!
//! A block marked `file=NAME` is written to that file, and the blocks marked `sh` are run.

use std::path::Path;

use farside_e2e::{Cluster, Run, command, root, scratch};

/// Writes a guide's files into `folder`, and returns its commands as one script.
fn unpack(guide: &str, folder: &Path) -> String {
    let text = std::fs::read_to_string(root().join("docs").join(guide)).unwrap();
    let mut script = "set -euxo pipefail\n".to_owned();
    for block in text.split("```").skip(1).step_by(2) {
        let (marks, body) = block.split_once('\n').unwrap();
        if let Some((_, name)) = marks.split_once(" file=") {
            std::fs::create_dir_all(folder.join(name).parent().unwrap()).unwrap();
            std::fs::write(folder.join(name), body).unwrap();
        } else if marks == "sh" {
            script += body;
        }
    }
    script
}

#[test]
fn the_rust_guide_works() {
    let folder = scratch();
    command("bash").arg("-c").arg(unpack("start/rust.md", folder.path())).current_dir(&folder).success();
}

#[test]
fn the_guide_to_libraries_works() {
    let (folder, cluster) = (scratch(), Cluster::start(4, "192MiB"));
    cluster.command("bash").arg("-c").arg(unpack("jobs/libraries.md", folder.path())).current_dir(&folder).success();
    let stats = std::fs::read_to_string(folder.path().join("run.json")).unwrap();
    assert!(stats.contains("lookup.c:"), "{stats}");
}

#[test]
fn the_cmake_guide_works_with_installed_tools_and_those_on_sizing_and_slow_jobs_after_it() {
    let (prefix, folder) = (scratch(), scratch());
    let make = |target| {
        let prefix = format!("PREFIX={}", prefix.path().display());
        command("make").args(["--assume-old=build", target, &prefix]).current_dir(root()).success();
    };
    make("install");
    let path = format!("{}/bin:/usr/local/bin:/usr/bin:/bin", prefix.path().display());
    let follow = |mut bash: std::process::Command, guide| {
        bash.arg("-c").arg(unpack(guide, folder.path())).env("PATH", &path).current_dir(&folder).success();
    };

    follow(command("bash"), "start/cmake.md");
    let libraries = command("ldd").arg(folder.path().join("readings.tuned")).success();
    assert!(libraries.contains(prefix.path().to_str().unwrap()), "{libraries}");
    follow(command("bash"), "jobs/rehearsing.md");
    follow(command("bash"), "jobs/sizing.md");
    let cluster = Cluster::start(4, "128MiB");
    follow(cluster.command("bash"), "jobs/slow-jobs.md");
    let page = std::fs::read_to_string(folder.path().join("run.html")).unwrap();
    assert!(page.contains("main.cpp:") && page.contains(&cluster.address(0).to_string()), "{page}");

    make("uninstall");
    assert_eq!(prefix.path().join("bin").read_dir().unwrap().count(), 0);
}

#[test]
fn a_lender_needs_no_llvm() {
    let libraries = command("ldd").arg(farside_e2e::tools().join("farside")).success();
    assert!(!libraries.contains("LLVM") && !libraries.contains("farside"), "{libraries}");
}

#[test]
fn the_demo_checks_the_answer_and_prints_the_slowdown() {
    let output = command(root().join("scripts/demo")).args(["--mb=128", "rollup"]).success();
    assert!(output.contains("Same answer") && output.contains("Slowdowns: rollup"), "{output}");
}

#[test]
fn uninstalling_from_a_prefix_with_a_blank_is_refused_and_deletes_nothing() {
    let folder = scratch();
    let neighbour = folder.path().join("tools");
    std::fs::create_dir(&neighbour).unwrap();
    let mut make = command("make");
    make.arg("-C").arg(root()).arg("uninstall").arg(format!("PREFIX={} 2027", neighbour.display()));
    let outcome = make.finish();
    assert!(neighbour.exists());
    outcome.failure(2, &["no blanks"]);
}
