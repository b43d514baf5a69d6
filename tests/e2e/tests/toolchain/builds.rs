//! The compiler wrappers stand in for the stock tools, and what they build can be tuned without its build folder.

use std::path::PathBuf;
use std::process::Command;

use farside_e2e::{Run, command, root, scratch};

const STOCK: [(&str, &str); 3] = [("CC", "clang-22"), ("CXX", "clang++-22"), ("CARGO", "cargo")];
const FAR: [(&str, &str); 3] = [("CC", "farside-cc"), ("CXX", "farside-c++"), ("CARGO", "cargo farside")];

/// A copy of some sources in `sources/`, beside an empty `out/`.
struct Folder(tempfile::TempDir);

impl Folder {
    fn with(sources: &str) -> Self {
        let folder = Self(scratch());
        command("cp")
            .arg("-r")
            .arg(root().join("tests/programs/build").join(sources))
            .arg(folder.at("sources"))
            .success();
        std::fs::create_dir(folder.at("out")).unwrap();
        folder
    }

    fn at(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn shell(&self, place: &str, script: &str) -> Command {
        let mut shell = command("sh");
        shell.args(["-ec", script]).current_dir(self.at(place));
        shell
    }

    /// Runs a build, which must be as silent as the stock tools are. Only the script's own words name the tools.
    fn build(&self, tools: [(&str, &str); 3], script: &str) {
        let names: String = tools.iter().map(|(name, tool)| format!("{name}='{tool}'\n")).collect();
        let outcome = self.shell("sources", &(names + script)).env_remove("CC").env_remove("CARGO").finish();
        assert_eq!(outcome.stderr, "");
        outcome.success();
    }
}

/// `script` leaves `../out/job`. The far build of it, untuned and tuned, prints what the stock build prints, although
/// its sources and objects have gone and it has been moved. Returns what `farside explain` says.
fn check(sources: &str, script: &str) -> String {
    let (stock, far) = (Folder::with(sources), Folder::with(sources));
    stock.build(STOCK, script);
    far.build(FAR, script);
    far.shell("", "rm -r sources; mv out moved").success();

    let expected = stock.shell("out", "./job").success();
    assert_eq!(far.shell("moved", "./job").success(), expected);
    let tune = far.shell("", "farside tune -o moved/tuned -- moved/job").success();
    assert!(tune.starts_with(&expected) && tune.contains("farside explain moved/tuned"), "{tune}");
    assert_eq!(far.shell("moved", "./tuned").success(), expected);
    // As a large program is: cut into the part that ran and the rest, and those into pieces.
    assert!(far.shell("moved", "farside tune --scope ran -o cut -- ./job").success().starts_with(&expected));
    assert_eq!(far.shell("moved", "./cut").success(), expected);
    far.shell("moved", "farside explain tuned").success()
}

/// As [`check`], for a build in which the random reads of `tally.c` must be found and named.
fn check_tally(script: &str) {
    let explanation = check("project", script);
    assert!(explanation.contains("tally.c:7"), "{explanation}");
}

#[test]
fn one_command_with_openmp() {
    check_tally("$CC -O3 -Wall -Wextra -Werror -fopenmp main.c tally.c scramble.c -o ../out/job");
}

#[test]
fn without_optimisation() {
    check_tally("$CC main.c tally.c scramble.c -o ../out/job");
}

#[test]
fn the_users_own_lto_linker_and_code_model() {
    check_tally(
        "$CC -O2 -g -flto -fuse-ld=lld -fno-pie -no-pie -march=native -s main.c tally.c scramble.c -o ../out/job",
    );
}

#[test]
fn archives_by_path_by_name_whole_thin_and_without_an_index() {
    check_tally(
        "$CC -O2 -c *.c; mkdir lib
         ar rcS lib/libtally.a unused.o tally.o; ar rcT lib/thin.a scramble.o; ar rc plugin.a plugin.o; ranlib plugin.a
         $CC -fuse-ld=lld main.o -Llib -ltally lib/thin.a -Wl,--whole-archive plugin.a -Wl,--no-whole-archive -o ../out/job",
    );
}

#[test]
fn objects_that_other_tools_made() {
    check_tally(
        "clang-22 -O2 -flto=full -c main.c; $CC -O2 -c tally.c scramble.c plugin.c; ld -r scramble.o plugin.o -o both.o
         $CC -flto -fuse-ld=lld main.o tally.o both.o -o ../out/job",
    );
}

#[test]
fn shared_libraries_found_by_origin() {
    check_tally(
        "$CC -O2 -fPIC -shared -Wl,--no-undefined scramble.c -o ../out/libscramble.so
         $CC -O2 -fPIC -shared -Wl,-soname,libplugin.so.1 plugin.c -o ../out/libplugin.so.1; cp ../out/libplugin.so.1 p.so
         $CC -O2 main.c tally.c -L../out -lscramble p.so -Wl,-rpath,'$ORIGIN' -o ../out/job",
    );
}

#[test]
fn response_files_version_scripts_and_spaces() {
    check_tally(
        r#"$CC -O2 -c main.c scramble.c; $CC -O2 -c tally.c -o 'the tally.o'
           echo '{ global: tally; local: *; };' > exports; echo '"the tally.o" --version-script exports' > for-ld
           echo 'main.o scramble.o -rdynamic -Wl,@for-ld,-Map=map,--gc-sections' > for-cc
           $CC @for-cc -o ../out/job; test -s map"#,
    );
}

#[test]
fn wrapped_weak_common_and_exported_symbols_and_huge_variables() {
    check_tally(
        "$CC -O2 -fcommon -mcmodel=medium exotic.c main.c tally.c scramble.c -Wl,--wrap=tally \
             -Wl,--export-dynamic-symbol=found_by_name -o ../out/job",
    );
}

#[test]
fn constructors_destructors_and_exceptions() {
    check("project", "$CXX -std=c++17 -O2 -pthread first.cpp second.cpp -o ../out/job");
}

#[test]
fn cmake() {
    check_tally(
        "cmake -B build -DCMAKE_C_COMPILER=$CC -DCMAKE_CXX_COMPILER=$CXX -DCMAKE_BUILD_TYPE=Release \
               -DCMAKE_BUILD_RPATH_USE_ORIGIN=ON
         cmake --build build; build/noisy; cp -a build/job build/*.so* ../out
         if cmake --build build | grep Linking; then exit 1; fi",
    );
}

#[test]
fn the_probes_of_a_configure_script() {
    Folder::with("project").build(
        FAR,
        "$CC --version; $CC -v 2>log; $CC -dumpmachine; $CC -print-search-dirs; $CC -Wl,--version
         $CC -Werror -DNEEDS_HEADER -E main.c; $CC -Werror -M main.c; $CC -Werror -fsyntax-only main.c
         $CC -Werror -O2 -S tally.c; $CC -Werror -c tally.s; nm tally.o | grep ' T tally'
         $CC -c scramble.c; $CC -r tally.o scramble.o -o both.o; nm both.o | grep ' T scramble'
         echo 'int main(void) { return 0; }' | $CC -x c - -static; ./a.out
         echo 'char no(); int main(void) { return no(); }' > probe.c
         if $CC -O2 probe.c 2>log; then exit 1; fi; grep 'undefined symbol: no' log",
    );
}

#[test]
fn cargo_with_a_build_script_a_macro_and_the_users_flags() {
    let explanation = check(
        "crate",
        r#"mkdir .cargo; echo 'build.rustflags = ["--cfg", "configured"]' > .cargo/config.toml
           export PATH="$PATH:$PWD/root/bin"; $CARGO install -q --path . --root "$PWD/root"; cp root/bin/job ../out"#,
    );
    assert!(explanation.contains("main.rs:11"), "{explanation}");
}

#[test]
fn cargo_with_a_wrapper_in_its_configuration() {
    check(
        "crate",
        r#"mkdir .cargo; echo 'build.rustc-wrapper = "./wrap"' > .cargo/config.toml
           printf '#!/bin/sh\nexec "$@" --cfg configured\n' > wrap; chmod +x wrap
           $CARGO build -q --release; cp $(find target -path '*/release/job') ../out"#,
    );
}

#[test]
fn cargo_with_fat_lto_and_stripping() {
    let script =
        "RUSTFLAGS='--cfg configured' $CARGO build -q --profile fat; cp $(find target -path '*/fat/job') ../out";
    assert!(check("crate", script).contains("main.rs:11"));
}

/// As [`check`], for a package of `powf`s under each of these settings of its profile.
fn check_powers(settings: &[&str]) {
    for setting in settings {
        let install = format!("$CARGO install -q --path . --root . --config 'profile.release.{setting}' 2> log");
        check("powers", &format!("unset CARGO_INCREMENTAL; {install}; cp bin/powers ../out/job"));
    }
}

#[test]
fn rusts_powers_are_folded_only_where_the_stock_build_folds_them() {
    check_powers(&["lto=false", "lto=true", "incremental=true", "opt-level=0"]);
}

#[test]
fn rusts_powers_are_folded_as_in_the_stock_build_where_rustc_inlines_less() {
    check_powers(&["package.power.opt-level=0", "codegen-units=1", "lto=\"off\""]);
}

#[test]
fn rusts_powers_are_folded_as_in_the_stock_build_in_the_dev_profile() {
    check(
        "powers",
        "unset CARGO_INCREMENTAL; $CARGO install -q --debug --path . --root . 2> log; cp bin/powers ../out/job",
    );
}

#[test]
fn rusts_max_and_min_give_the_stock_builds_zero() {
    for option in ["", "--debug"] {
        check("zeros", &format!("$CARGO install -q {option} --path . --root . 2> log; cp bin/zeros ../out/job"));
    }
}

#[test]
fn a_recursion_gains_no_variables_that_rustc_keeps_apart() {
    // Under `incremental` each module is a unit of its own. A profiling run has larger frames.
    for incremental in [0, 1] {
        let build = format!("CARGO_INCREMENTAL={incremental} $CARGO install -q --path . --root ../out 2> log");
        let (stock, far) = (Folder::with("levels"), Folder::with("levels"));
        stock.build(STOCK, &build);
        far.build(FAR, &build);
        far.shell("out/bin", "farside tune -o tuned ./levels; farside tune --scope ran -o cut ./levels").success();
        for (folder, program) in [(&stock, "./levels"), (&far, "./levels"), (&far, "./tuned"), (&far, "./cut")] {
            assert_eq!(folder.shell("out/bin", program).success(), "true\n".repeat(3), "{program} of {build}");
        }
    }
}

#[test]
fn cargo_test_and_run_beside_a_stock_build() {
    Folder::with("crate").build(
        FAR,
        "cargo build -q; $CARGO test -q; $CARGO run -q
         readelf -d target/*/debug/job | grep farside; if readelf -d target/debug/job | grep farside; then exit 1; fi
         if (cargo build; $CARGO build) 2>&1 | grep Compiling; then exit 1; fi",
    );
}

#[test]
fn mistakes_are_named_with_their_cures() {
    let folder = Folder::with("project");
    folder.build(FAR, "echo 'int main(int count, char **words) { return count - 1; }' | $CC -x c - -o ../out/job");
    let fails = |line: &str, words: &[&str]| folder.shell("out", line).finish().failure(1, words);
    fails("farside tune -- true", &["not built with Farside", "farside-cc"]);
    fails("farside tune -- ./missing", &["cannot read ./missing"]);
    fails("farside tune -o no/such/folder -- ./job", &["no/such/folder"]);
    fails("farside tune -- ./job surplus", &["./job failed"]);
    fails("farside tune --plan job -- ./job", &["not a Farside plan"]);
    fails("farside explain job", &["not tuned", "farside tune"]);
}

#[test]
fn tuning_says_nothing_of_loops_that_it_could_not_vectorise() {
    let folder = Folder::with("project");
    let edit = "sed -i 's/^    for /_Pragma(\"omp simd\") &/' tally.c";
    folder.build(FAR, &format!("{edit}; $CC -O2 -w -fopenmp-simd main.c tally.c scramble.c -o ../out/job"));
    let outcome = folder.shell("out", "farside tune ./job").finish();
    assert!(!outcome.stderr.contains("vectorized"), "{}", outcome.stderr);
    outcome.success();
}

#[test]
fn a_kept_plan_gives_the_same_program_again() {
    let folder = Folder::with("project");
    folder.build(FAR, "$CC -O2 main.c tally.c scramble.c -o ../out/job");
    let script = "farside tune --keep kept -o once ./job; farside tune --plan kept/plan.json -o twice ./once
                  ls kept/*.1-canonical.ll kept/profile.json; cmp once twice";
    folder.shell("out", script).success();
}

#[test]
fn a_kept_plan_survives_edits_elsewhere_and_no_others() {
    let folder = Folder::with("project");
    let build =
        |edit: &str| folder.build(FAR, &format!("{edit}; $CC -O2 $first main.c tally.c scramble.c -o ../out/job"));
    let follow = || folder.shell("out", "farside tune --plan kept/plan.json ./job; farside explain job.tuned").finish();
    build("sed -i 's/^uint64_t tally/__attribute__((noinline)) &/' tally.c");
    folder.shell("out", "farside tune --keep kept ./job").success();

    build(
        "first=new.c; echo 'int other(void) { return 1; }' > new.c; echo 'int added(int x) { return 3 * x; }' >> tally.c; sed -i 's/%d plugins/%d parts/' main.c",
    );
    assert!(follow().success().contains("tally.c:7"));
    build("sed -i '1i\\\\' tally.c main.c");
    let moved = follow().success();
    assert!(moved.contains("tally.c:8") && moved.contains("main.c:19"), "{moved}");
    assert!(!moved.contains("tally.c:7") && !moved.contains("main.c:18"), "{moved}");
    build("sed -i 's/at++/at += 2/' tally.c");
    follow().failure(1, &["tally has changed", "without --plan"]);
    folder.build(FAR, "echo 'int main(void) { return 0; }' | $CC -x c - -o ../out/job");
    follow().failure(1, &["tally is not in the program"]);
}
