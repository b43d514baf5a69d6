//! `farside tune --packages`, on a small package of our own. `tests/numpy/check --tuned` has the real ones.

use std::process::Command;

use farside_e2e::{Cluster, Program, Run, Signal, command, is_alive, root, scratch, wait_for, wait_until};

const TUNE: &str = "farside tune --packages 'our packages' -- python3 source/job.py 2000000 20";
const SMALL_RUN: &str = "python3 source/job.py 1000 1";
const BIG_RUN: &str = "python3 source/job.py 12000000 1";

/// `release N` publishes the source of that version in a local index, and installs it as `$COMPILER` or farside-cc builds it.
/// `pose N` has the installed package pass for the published wheel of that version of scipy, and publishes a source and tools for that.
const PRELUDE: &str = r#"
    export PIP_NO_INDEX=1 PIP_FIND_LINKS=$PWD/index XDG_CACHE_HOME=$PWD/cache PATH=$PWD/environment/bin:$PATH
    release() {
        echo $1 > source/VERSION
        tar czf index/farside_test_lookup-$1.tar.gz source
        CC=${COMPILER-farside-cc} pip install --quiet farside-test-lookup==$1
    }
    pose() (
        tar czf index/scipy-$1.tar.gz source
        for tool in cython numpy; do
            mkdir -p $tool-2.4.6.dist-info; touch $tool-2.4.6.dist-info/RECORD
            printf 'Metadata-Version: 2.1\nName: %s\nVersion: 2.4.6\n' $tool > $tool-2.4.6.dist-info/METADATA
            echo 'Wheel-Version: 1.0' > $tool-2.4.6.dist-info/WHEEL
            python3 -m zipfile -c index/$tool-2.4.6-py3-none-any.whl $tool-2.4.6.dist-info
        done
        cd environment/lib/*/site-packages
        mv $(dirname $(grep -l lookup/ */RECORD)) scipy-$1.dist-info
        echo 'Tag: py3-none-manylinux1_x86_64' > scipy-$1.dist-info/WHEEL
        echo 'lookup/_sparsetools.so,,' > scipy-$1.dist-info/RECORD
        [ -L lookup/busy.so ] || { mv lookup/busy.so lookup/_sparsetools.so; ln -s _sparsetools.so lookup/busy.so; }
    )
"#;

/// It passes for scipy's published wheel, and the index lacks its source.
const USE_A_SECOND_PACKAGE: &str = r#"
    site=$(echo $PWD/environment/lib/*/site-packages); info=$site/scipy-1.17.1.dist-info; mkdir $site/scipy $info
    echo 'int rate;' | clang-22 -xc - -shared -o $site/scipy/_sparsetools.so
    printf 'Metadata-Version: 2.1\nName: scipy\nVersion: 1.17.1\n' > $info/METADATA
    echo 'Tag: py3-none-manylinux1_x86_64' > $info/WHEEL
    echo 'scipy/_sparsetools.so,,' > $info/RECORD
    sed -i "1i import ctypes; ctypes.CDLL('$site/scipy/_sparsetools.so')" source/job.py"#;

/// A folder with a virtual environment, in which version 1 is installed.
struct User(tempfile::TempDir);

impl User {
    fn new() -> Self {
        let (user, source) = (Self(scratch()), root().join("tests/programs/python/lookup"));
        user.shell("cp -r \"$0\" source; mkdir index; python3 -m venv environment; release 1").arg(source).success();
        user
    }

    fn shell(&self, script: &str) -> Command {
        self.script(command("sh"), script)
    }

    fn script(&self, mut shell: Command, script: &str) -> Command {
        shell.args(["-ec", &format!("{PRELUDE}{script}")]).current_dir(&self.0);
        shell
    }

    /// Waits until a process has written its id to the file `pid`.
    fn pid(&self) -> u32 {
        wait_for("a process id", || std::fs::read_to_string(self.0.path().join("pid")).ok()?.trim().parse().ok())
    }
}

#[test]
fn the_busy_extension_is_tuned_and_used_until_its_package_changes() {
    let (user, cluster) = (User::new(), Cluster::start(4, "192MiB"));
    let installed = || user.shell("find environment -type f | sort | xargs -d'\n' cksum").success();
    let (expected, before) = (user.shell(BIG_RUN).success(), installed());
    assert!(user.shell(TUNE).success().contains("Tuned farside_test_lookup 1 into our packages"));
    assert_eq!(installed(), before);
    user.shell("farside explain our*/tuned/lookup/idle.so").finish().failure(1, &["is not tuned"]);

    // The second tuning has no source, and is not misled by the first one's folder.
    user.shell(&format!("rm index/*; PYTHONPATH='our packages' {TUNE}")).success();
    let far = format!(
        "PYTHONPATH='our packages' farside run --local-memory=64MiB --without=governor --stats=stats.json -- {BIG_RUN}"
    );
    assert_eq!(user.script(cluster.command("sh"), &far).success(), expected);
    let stats: farside_launch::Stats = serde_json::from_str(&user.shell("cat stats.json").success()).unwrap();
    assert!(stats.sections.iter().any(|section| section.kind == "gather" && section.fetched_bytes > 0));

    let hidden = "mkdir own; echo 'print(7)' > own/sitecustomize.py; PYTHONPATH='our packages:own' python3 -c ''";
    assert_eq!(user.shell(hidden).success(), "7\n");

    let upgraded = user.shell(&format!("release 2; PYTHONPATH='our packages' {BIG_RUN}")).finish();
    assert!(upgraded.stderr.contains("was tuned for farside_test_lookup 1"), "{}", upgraded.stderr);
    assert_eq!(upgraded.success().trim().parse::<u64>().unwrap(), expected.trim().parse::<u64>().unwrap() + 1);
}

#[test]
fn a_folder_is_tuned_again_only_if_it_or_its_script_or_package_has_changed() {
    let user = User::new();
    let is_tuned_after = |change: &str| !user.shell(&format!("{change}; {TUNE}")).success().contains("is up to date");
    assert!(is_tuned_after("true"));
    assert!(!is_tuned_after(&format!("PYTHONPATH='our packages' {SMALL_RUN}")));
    for change in ["echo >> source/job.py", "truncate -s0 our*/tuned/lookup/busy.so", "release 2"] {
        assert!(is_tuned_after(change), "{change}");
    }
}

#[test]
fn a_folder_stays_up_to_date_without_the_cache_of_builds() {
    let user = User::new();
    // The recipe fails on our package, which shows where its build would be cached. Its training ends at its first import.
    let cache_a_build = format!(
        "site=$(echo environment/lib/*/site-packages); install -D $site/lookup/busy.so build/lookup/_sparsetools.so
         COMPILER=clang-22 release 2; pose 1.17.1; {TUNE} || true; echo 'raise SystemExit' > $site/numpy.py
         log=$(echo cache/farside/packages/*.log); mv build ${{log%.log}}; {TUNE}"
    );
    user.shell(&cache_a_build).success();
    assert!(user.shell(&format!("rm -r cache; {TUNE}")).success().contains("is up to date"));
}

#[test]
fn a_folder_stays_up_to_date_beside_a_package_that_cannot_be_built() {
    let user = User::new();
    user.shell(USE_A_SECOND_PACKAGE).success();
    for outcome in ["Tuned farside_test_lookup 1 into", "is up to date"] {
        let tuning = user.shell(TUNE).finish();
        assert!(tuning.stderr.contains("scipy 1.17.1 is left as it is"), "{}", tuning.stderr);
        assert!(tuning.success().contains(outcome), "{outcome}");
    }
}

#[test]
fn a_package_whose_training_has_failed_once_is_tried_again() {
    let user = User::new();
    // The failed build shows where one would be cached. The training ends at its first import, and can fail in the comparison.
    let cache_a_build = format!(
        r#"{USE_A_SECOND_PACKAGE}; {TUNE}; log=$(echo cache/farside/packages/*.log)
        install -D $site/lookup/idle.so ${{log%.log}}/scipy/_sparsetools.so
        echo 'import os; raise SystemExit("FAILS" in os.environ and "TUNED_NUMPY_ALL_SIZES" in os.environ)' > $site/numpy.py"#
    );
    user.shell(&cache_a_build).success();
    let tuning = user.shell(&format!("FAILS=1 {TUNE}")).finish();
    assert!(tuning.stderr.contains("scipy 1.17.1 is left as it is"), "{}", tuning.stderr);
    for outcome in ["scipy 1.17.1 into", "is up to date"] {
        let output = user.shell(TUNE).success();
        assert!(output.contains(outcome), "{output}");
    }
}

#[test]
fn a_package_whose_build_cannot_be_repeated_is_left_alone() {
    let user = User::new();
    // The installed build has a setting that its source does not know of.
    let compiler = r#"printf '#!/bin/sh\nexec clang-22 "$@" -UVERSION -DVERSION=99' > cc; chmod +x cc"#;
    let expected = user.shell(&format!("{compiler}; COMPILER=$PWD/cc release 2; {SMALL_RUN}")).success();
    let tuning = user.shell(TUNE).finish();
    assert_eq!(user.shell(&format!("PYTHONPATH='our packages' {SMALL_RUN}")).success(), expected);
    assert!(tuning.stderr.contains("farside_test_lookup 2 is left as it is"), "{}", tuning.stderr);
    assert!(tuning.success().contains("No package can be tuned"));

    for change in ["pose 1.17.0", "pose 1.17.1; sed -i s/manylinux1/linux/ environment/lib/*/*/scipy*/WHEEL"] {
        let tuning = user.shell(&format!("{change}; {TUNE}")).finish();
        assert!(tuning.stderr.contains("checked only with the published wheels of"), "{}", tuning.stderr);
        assert!(tuning.success().contains("No package can be tuned"));
    }
}

#[test]
fn a_job_keeps_its_tuning_and_an_extension_that_cannot_be_loaded_gives_way() {
    let user = User::new();
    user.shell(TUNE).success();
    let first = user.shell("realpath our*/tuned/lookup/busy.so; mkfifo gate").success();
    let late = "import os; print(os.getpid(), file=open('pid', 'w'), flush=True); open('gate').read(); \
                import lookup; print(lookup.busy.__file__)";
    let job = user.shell("PYTHONPATH='our packages' exec python3 -c \"$0\"").arg(late).start();
    user.pid();
    user.shell("farside tune --packages 'our packages' -- true; echo > gate").success();
    assert_eq!(job.finish().success(), first);

    // Of the two trees so far, only the one that was replaced long ago goes.
    let age = "touch -d '8 days ago' our*/.farside-trees/*";
    assert_eq!(user.shell(&format!("{age}; {TUNE} > log; ls our*/.farside-trees | wc -l")).success(), "2\n");

    let expected = user.shell(SMALL_RUN).success();
    let run =
        user.shell(&format!("truncate -s0 our*/tuned/lookup/busy.so; PYTHONPATH='our packages' {SMALL_RUN}")).finish();
    assert!(run.stderr.contains("the tuned lookup.busy cannot be loaded"), "{}", run.stderr);
    assert_eq!(run.success(), expected);
}

#[test]
fn an_upgrade_that_leaves_the_old_record_behind_is_noticed() {
    let user = User::new();
    user.shell(&format!("{TUNE}; PIP_IGNORE_INSTALLED=1; export PIP_IGNORE_INSTALLED; release 2")).success();
    let with_folder = user.shell(&format!("PYTHONPATH='our packages' {SMALL_RUN}")).success();
    assert_eq!(with_folder, user.shell(SMALL_RUN).success());
}

#[test]
fn no_library_of_a_package_is_loaded_twice() {
    let user = User::new();
    let linking = r#"echo 'int rate;' | clang-22 -xc - -shared -Wl,-soname,librate.so -o librate.so
        printf '#!/bin/sh\nexec farside-cc "$@" %s -Wl,-rpath,\\$ORIGIN/../lookup.libs' $PWD/librate.so > cc; chmod +x cc
        COMPILER=$PWD/cc release 2; site=$(echo environment/lib/*/site-packages)
        install -Dt $site/lookup.libs librate.so; echo lookup.libs/librate.so,, >> $site/farside_test_lookup-2.dist-info/RECORD"#;
    let tuning = user.shell(&format!("{linking}; {TUNE}")).finish();
    assert!(tuning.stderr.contains("would not share its state"), "{tuning:?}");

    // A recipe may copy such a library, as numpy's does.
    let as_by_a_recipe = r#"tree='our packages/tuned'; cp -r environment/lib/*/*/lookup* "$tree"; ln -s . "$tree/.stock"
        echo '[{"name": "", "version": "", "files": ["lookup/busy.so"], "is_copy": 0, "bundled": ["lookup.libs/librate.so"]}]' > "$tree/packages.json"
        PYTHONPATH='our packages' python3 -c 'import lookup; print(open("/proc/self/maps").read())' | grep -o 'our packages.*' | sort -u"#;
    let from_the_folder = user.shell(as_by_a_recipe).success();
    assert!(from_the_folder.contains("busy.so") && !from_the_folder.contains("librate"), "{from_the_folder}");
}

#[test]
fn the_folder_hides_none_of_a_scripts_own_modules() {
    let user = User::new();
    user.shell(&format!("{TUNE}; echo 'print(7)' > json.py; echo 'import json' > main.py")).success();
    assert_eq!(user.shell("PYTHONPATH='our packages' python3 main.py").success(), "7\n");
}

#[test]
fn a_command_that_is_costly_to_sample_is_sampled_less_often() {
    let job = "import mmap, resource, time
stops = lambda: resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
maps = [mmap.mmap(-1, 1) for _ in range(40_000)]
before, end = stops(), time.process_time() + 1
while time.process_time() < end: pass
print(stops() - before, file=open('stops', 'w'), flush=True)";
    let user = User(scratch());
    let stops =
        user.shell("farside tune --packages tuned -- python3 -c \"$0\" > log || true; cat stops").arg(job).success();
    // With a sample after every 5 ms, there are nearly 200.
    assert!(stops.trim().parse::<u32>().unwrap() < 150, "{stops}");
}

#[test]
fn what_stands_in_the_way_is_named_and_nothing_is_written() {
    let user = User::new();
    user.shell("COMPILER=clang-22 release 2; pose 1.17.1").success();
    let tune = |first: &str| user.shell(&format!("{first} {TUNE}")).finish();
    tune("PATH=$PWD/environment/bin:$(dirname $(command -v farside))").failure(1, &["apt-get install clang-22 lld-22"]);
    tune("").failure(1, &["its build failed", ".log"]);
    user.shell("grep 'No module named .numpy' cache/farside/packages/*.log").success();
    tune("rm index/*;").failure(1, &["scipy 1.17.1 is left as it is", "no source distribution"]);
    user.shell("farside tune --packages 'our packages' -- false").finish().failure(1, &["false failed"]);
    assert_eq!(user.shell("ls -A our*").success(), "");
    tune("echo pass > 'our packages/sitecustomize.py';").failure(1, &["a folder of its own"]);
    user.shell("farside tune --packages environment/lib/*/site-packages -- true")
        .finish()
        .failure(1, &["installed packages"]);
}

#[test]
fn a_tuning_that_is_ended_leaves_no_build_running() {
    let user = User::new();
    let endless = r#"echo "os.system('echo \$\$ > $PWD/pid; exec sleep 1000')" >> source/backend.py"#;
    let mut tuning = user.shell(&format!("COMPILER=clang-22 release 2; {endless}; pose 1.17.1; exec {TUNE}")).start();
    let build = user.pid();
    tuning.signal(Signal::TERM);
    tuning.wait();
    wait_until("the build's end", || !is_alive(build));
}

#[test]
fn a_tuning_that_is_killed_leaves_no_process_stopped() {
    let user = User(scratch());
    // With a session of its own, the kernel does not wake it for being an orphan.
    let job = "setsid sh -c 'echo $$ > pid; while test -e pid; do :; done'";
    let mut tuning = user.shell(&format!("exec farside tune --packages tuned -- {job}")).start();
    let job = user.pid();
    let is_stopped =
        |pid| std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().to_lowercase().contains(") t ");
    loop {
        // A sample is too short to be met by a wait that sleeps.
        while !is_stopped(job) {}
        tuning.signal(Signal::STOP);
        wait_until("the tuning's stop", || is_stopped(tuning.pid()));
        if is_stopped(job) {
            break;
        }
        tuning.signal(Signal::CONT);
    }
    tuning.signal(Signal::KILL);
    tuning.wait();
    user.shell("rm pid").success();
    wait_until("the job's end", || !is_alive(job));
}

#[test]
fn no_parent_sees_its_child_being_sampled() {
    let job = "import os, time
if not os.fork():
    while time.process_time() < 1: pass
    os._exit(0)
print(os.waitpid(-1, os.WUNTRACED | os.WCONTINUED)[1], file=open('status', 'w'), flush=True)";
    let (user, script) = (User(scratch()), "farside tune --packages tuned -- python3 -c \"$0\" > log; cat status");
    assert_eq!(user.shell(script).arg(job).success(), "0\n");
}

#[test]
fn a_copy_whose_data_has_changed_is_not_used() {
    let user = User::new();
    let change = |rate| format!("echo {rate} > $(echo environment/lib/*/*/lookup)/rate");
    let run = "PYTHONPATH='our packages' python3 -c 'import lookup; print(open(lookup.busy.__file__[:-7] + \"rate\").read())'";
    assert_eq!(user.shell(&format!("{}; {TUNE} >&2; {}; {run}", change(1), change(2))).success().trim(), "2");
}

#[test]
fn a_recipe_takes_no_newer_tool_than_it_was_checked_with() {
    let user = User::new();
    let newer = "cp -r numpy-2.4.6.dist-info numpy-9.dist-info; sed -i s/2.4.6/9/ numpy-9.dist-info/METADATA
        python3 -m zipfile -c index/numpy-9-py3-none-any.whl numpy-9.dist-info";
    let tuning = user.shell(&format!("COMPILER=clang-22 release 2; pose 1.17.1; {newer}; {TUNE}")).finish();
    tuning.failure(1, &["its build failed"]);
    let tools = user.shell("grep -h 'Successfully installed' cache/farside/packages/*.log").success();
    assert!(tools.contains("numpy-2.4.6"), "{tools}");
}

/// Otherwise importing it would turn the GIL on. `tests/numpy/test_unchanged.py` sees that itself, on a free-threaded Python.
#[test]
fn scipys_recipe_declares_its_modules_fit_for_free_threading() {
    let (user, recipe) = (User(scratch()), root().join("crates/driver/recipes/scipy.sh"));
    let build = r#"mkdir -p environment/bin scipy/sparse/csgraph; touch scipy/sparse/csgraph/_traversal.pyx
        printf '#!/bin/sh\necho "$@"' > tool; install tool environment/bin/python; install tool environment/bin/cython
        CXX=true CFLAGS= OUT=out sh -eu "$0" scipy/sparse/csgraph/_traversal.so"#;
    let options = user.shell(build).arg(recipe).success();
    assert!(options.contains("-Xfreethreading_compatible=True"), "{options}");
}

#[test]
fn scipys_recipe_fails_if_any_compiler_does() {
    let (user, recipe) = (User(scratch()), root().join("crates/driver/recipes/scipy.sh"));
    let tools = r#"mkdir -p environment/bin scipy/sparse/sparsetools scipy/sparse/csgraph
        touch scipy/sparse/sparsetools/csr.cxx scipy/sparse/csgraph/_traversal.pyx
        ln -s $PWD/compiler environment/bin/python
        printf '#!/bin/sh\ncase "$*" in *$BROKEN*) exit 1; esac' > compiler; chmod +x compiler"#;
    user.shell(tools).success();
    let build = r#"CXX=./compiler PLAIN_CXX=./compiler CFLAGS= OUT=out sh -eu "$0" scipy/sparse/_sparsetools.so"#;
    user.shell(build).arg(&recipe).env("BROKEN", "nothing").success();
    for broken in ["csr.cxx", "other.cxx", "scipy_methods.cpp", "graft.link"] {
        user.shell(build).arg(&recipe).env("BROKEN", broken).finish().failure(1, &[]);
    }
}

#[test]
fn recipes_split_only_the_tables_that_outgrow_a_jobs_room() {
    let (cluster, program) = (Cluster::start(3, "128MiB"), Program::compile("python/parts.c", &["-lm"]));
    assert_eq!(program.stock_output(&[]), "0 0 0 0 0\n");
    assert_eq!(cluster.run(&["--local-memory=96MiB"], &program.stock).success(), "0 1 1 1 0\n");
}
