//! The file that one night's `--stats` leaves for the next night's `--learn-from`.

use std::path::Path;

use farside_e2e::{Cluster, Outcome, Run, command, scratch, skip};
use farside_launch::{LoopStats, Stats};

const NIGHTLY: [&str; 3] = ["--local-memory=48MiB", "--learn-from=run.json", "--stats=run.json"];

fn record() -> Stats {
    let site = "job.c:7 (stream)".into();
    let learnt = LoopStats { site, way: "paged".into(), seconds: 1.0, wall_seconds: 1.0, iterations: 9 };
    Stats { loops: vec![learnt], ..Stats::default() }
}

fn night_after(cluster: &Cluster, folder: &Path, text: &str) -> Outcome {
    std::fs::write(folder.join("run.json"), text).unwrap();
    cluster.run(&NIGHTLY, "true").current_dir(folder).finish()
}

fn loops_in(text: &str) -> Vec<LoopStats> {
    serde_json::from_str::<Stats>(text).unwrap().loops
}

#[test]
fn a_record_that_is_empty_or_cut_short_costs_a_warning_and_is_replaced() {
    let (cluster, folder, whole) = (Cluster::start(2, "64MiB"), scratch(), record().to_json());
    for text in ["", &whole[..whole.len() / 2], &format!("{}\0\0\0", &whole[..100])] {
        let outcome = night_after(&cluster, folder.path(), text);
        assert!(outcome.status == 0 && outcome.stderr.contains("learns nothing"), "{outcome:#?}");
        assert_eq!(loops_in(&std::fs::read_to_string(folder.path().join("run.json")).unwrap()), []);
    }
}

#[test]
fn a_record_that_an_editor_has_saved_is_read() {
    let (cluster, folder) = (Cluster::start(2, "64MiB"), scratch());
    let outcome =
        night_after(&cluster, folder.path(), &format!("\u{feff}{}", record().to_json().replace('\n', "\r\n")));
    assert_eq!((outcome.status, outcome.stderr.as_str()), (0, ""));
}

#[test]
fn costs_that_were_multiplied_are_cut_down_and_those_that_overflowed_are_dropped() {
    let (cluster, folder, sound) = (Cluster::start(2, "64MiB"), scratch(), record().loops.remove(0));
    let times =
        |seconds| LoopStats { site: format!("job.c:{seconds}"), seconds, wall_seconds: seconds, ..sound.clone() };
    let loops = vec![sound.clone(), times(5e6), times(1e25), times(f64::INFINITY)];
    let text = Stats { loops, elapsed_seconds: 60.0, ..Stats::default() }.to_json();
    let outcome = night_after(&cluster, folder.path(), &text);
    assert_eq!((outcome.status, outcome.stderr.as_str()), (0, ""));
    let kept = loops_in(&std::fs::read_to_string(folder.path().join("run.json")).unwrap());
    assert_eq!(kept, [sound.clone(), LoopStats { wall_seconds: 60.0, ..times(5e6) }]);
}

#[test]
fn another_programs_json_is_refused_as_a_record_and_kept() {
    let (cluster, folder, text) = (Cluster::start(2, "64MiB"), scratch(), r#"{"name": "settings"}"#);
    night_after(&cluster, folder.path(), text).failure(78, &["is not a file that --stats has written"]);
    assert_eq!(std::fs::read_to_string(folder.path().join("run.json")).unwrap(), text);
}

#[test]
fn a_full_disk_leaves_the_record_whole() {
    const OWN_MOUNTS: [&str; 2] = ["--map-root-user", "--mount"];
    let options = &OWN_MOUNTS[usize::from(rustix::process::geteuid().is_root())..];
    if command("unshare").args(options).arg("true").finish().status != 0 {
        return skip("this machine forbids `unshare --mount`");
    }
    let (cluster, folder) = (Cluster::start(2, "64MiB"), scratch());
    // The first night's figures outgrow their block while the disk is full. It is still full as the second night begins.
    let script = format!(
        "mkdir disk && mount -t tmpfs -o size=64k none disk && cd disk
         farside run {nightly} -- sh -c 'cat /dev/zero > output 2> /dev/null; sleep 3' || exit
         cat /dev/zero >> output 2> /dev/null
         farside run {nightly} -- true && rm output && farside run {nightly} -- true && cat run.json",
        nightly = NIGHTLY.join(" ")
    );
    let outcome = cluster.command("unshare").args(options).args(["sh", "-c", &script]).current_dir(&folder).finish();
    assert!(outcome.status == 0 && !outcome.stderr.contains("learns nothing"), "{outcome:#?}");
    assert_eq!(loops_in(&outcome.stdout), []);
}
