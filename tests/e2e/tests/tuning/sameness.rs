//! A tuned program is the program that was built: the same answers, the same calls, and room on its stack.

use std::path::Path;

use farside_e2e::{Cluster, Program, Run, command, root, scratch};

/// What a tuned program prints locally, and on far memory in its planned and its general versions.
fn outputs(tuned: &Path, arguments: &[&str]) -> [String; 3] {
    let cluster = Cluster::start(2, "256MiB");
    let far = |option| cluster.run(&["--local-memory=48MiB", option], tuned).args(arguments).success();
    [command(tuned).args(arguments).success(), far("--without=governor"), far("--governor=general")]
}

fn assert_same_as_stock(program: &Program, small: &[&str], large: &[&str]) {
    let expected = program.stock_output(large);
    assert_eq!(outputs(&program.tune(small), large), [expected.as_str(); 3]);
}

#[test]
fn sums_that_may_be_reordered_are_the_stock_builds_in_every_version() {
    for flag in ["-ffast-math", "-fopenmp-simd"] {
        let program = Program::compile("same/sums.c", &[flag]);
        assert_same_as_stock(&program, &["4000000"], &["16000000"]);
        assert_eq!(command(&program.far).arg("16000000").success(), program.stock_output(&["16000000"]));
    }
}

#[test]
fn arithmetic_rounds_as_in_its_own_file_wherever_it_is_inlined() {
    let other = root().join("tests/programs/same/rounding_other.c");
    let has_fma = is_x86_feature_detected!("fma");
    for flag in ["-fmath-errno", "-fno-math-errno"].into_iter().chain(has_fma.then_some("-mfma")) {
        let program = Program::compile("same/rounding.c", &[other.to_str().unwrap(), flag, "-lm"]);
        assert_eq!(command(&program.far).arg("4000000").success(), program.stock_output(&["4000000"]), "{flag}");
        assert_same_as_stock(&program, &["1000000"], &["4000000"]);
    }
}

#[test]
fn the_greater_of_two_zeros_is_the_stock_builds() {
    for flags in ["-O0", "-O2", "-Oz", "-O3 -march=native", "-O3 -march=native -flto=thin"] {
        let program = Program::compile("same/zeros.c", &Vec::from_iter(flags.split(' ').chain(["-lm"])));
        println!("{flags}");
        assert_same_as_stock(&program, &["20000"], &["150000"]);
    }
}

#[test]
fn all_versions_of_a_loop_choose_alike_between_two_nans() {
    for (flags, rows) in [("-DNUMBER=double", "2000003"), ("-DNUMBER=float -march=native", "4000003")] {
        let program = Program::compile("same/nans.c", &Vec::from_iter(flags.split(' ')));
        let tuned = program.tune(&["2000000"]);
        assert_eq!(command(&tuned).arg(rows).success(), program.stock_output(&[rows]), "{flags}, with one kind of NaN");
        let [local, planned, general] = outputs(&tuned, &[rows, "both"]);
        assert_eq!([&planned, &general], [&local; 2], "{flags}");
    }
}

/// The rows are a whole number of rounds of any vector loop, as the stock build's tails may choose otherwise.
fn assert_nans_are_the_stock_builds(program: &Program) {
    assert_same_as_stock(program, &["262144"], &["1048576"]);
}

#[test]
fn two_nans_give_what_the_stock_builds_main_loop_gives_at_each_level() {
    for flags in ["-O0 -DNUMBER=double", "-O2 -DNUMBER=double", "-O3 -march=native -DNUMBER=float"] {
        println!("{flags}");
        let flags = Vec::from_iter(flags.split(' ').chain(["-lm"]));
        assert_nans_are_the_stock_builds(&Program::compile("same/nan_orders.c", &flags));
    }
}

#[test]
fn two_nans_give_what_the_stock_builds_main_loop_gives_if_the_link_compiles_it() {
    let flags = ["-DNUMBER=double", "-flto=thin", "-fuse-ld=lld", "-lm"];
    assert_nans_are_the_stock_builds(&Program::compile("same/nan_orders.c", &flags));
    assert_nans_are_the_stock_builds(&Program::make("tests/programs/same/rust_nans", "rust_nans"));
}

#[test]
fn all_versions_choose_alike_between_two_nans_in_any_register() {
    let program = Program::compile("same/nans_in_registers.c", &["-march=native", "-flto=thin", "-fuse-ld=lld", "-lm"]);
    let [local, planned, general] = outputs(&program.tune(&["1000003"]), &["2000003"]);
    assert_eq!([&planned, &general], [&local; 2]);
}

#[test]
fn all_versions_choose_alike_between_two_nans_in_rare_kinds_of_arithmetic() {
    for flags in
        ["-DNUMBER=double -march=native", "-DNUMBER=double -march=native -frounding-math", "-DNUMBER=__float128"]
    {
        let program = Program::compile("same/rare_nans.c", &Vec::from_iter(flags.split(' ')));
        let [local, planned, general] = outputs(&program.tune(&["1000003"]), &["2000003"]);
        assert_eq!([&planned, &general], [&local; 2], "{flags}");
    }
}

#[test]
fn a_fused_subtraction_gives_a_nan_the_stock_builds_sign_in_every_version() {
    let program = Program::compile("same/missing_values.c", &["-march=native"]);
    assert_same_as_stock(&program, &["1000003"], &["2000003"]);
}

#[test]
fn a_lone_nan_in_a_negated_product_has_the_stock_builds_sign() {
    for flags in ["-O0", "-O2", "-O3 -march=native"] {
        println!("{flags}");
        let program = Program::compile("same/negated_products.c", &Vec::from_iter(flags.split(' ')));
        assert_same_as_stock(&program, &["524288"], &["2097152"]);
    }
}

#[test]
fn comparisons_return_the_stock_builds_values() {
    let other = root().join("tests/programs/same/differences_other.c");
    for flag in ["-O0", "-O2", "-Os", "-flto=thin"] {
        println!("{flag}");
        let program = Program::compile("same/differences.c", &[other.to_str().unwrap(), flag]);
        assert_same_as_stock(&program, &["1000000", "200000"], &["7000000", "1000"]);
    }
}

const AUDITED: [[&str; 2]; 2] = [["200000", "500000"], ["600000", "3000"]];

#[test]
fn the_linkers_wrappers_see_every_call() {
    let wrap = "-Wl,--wrap=pthread_mutex_lock,--wrap=pthread_mutex_unlock,--wrap=memcmp,--wrap=memchr";
    assert_same_as_stock(&Program::compile("same/audited.c", &["-DWRAP", wrap]), &AUDITED[0], &AUDITED[1]);
}

#[test]
fn a_librarys_wrappers_see_every_call() {
    let library =
        Program::compile("same/audited.c", &["-DWRAPPERS", "-fPIC", "-shared", "-ftls-model=initial-exec"]).stock;
    let program = Program::compile("same/audited.c", &[library.to_str().unwrap()]);
    assert_same_as_stock(&program, &AUDITED[0], &AUDITED[1]);
}

#[test]
fn an_operator_new_without_bitcode_sees_the_loops_stores() {
    for kind in [&["-c"][..], &["-shared"]] {
        let allocator = Program::compile("same/quota.cpp", &[&["-DALLOCATOR", "-fPIC"], kind].concat()).stock;
        let program = Program::compile("same/quota.cpp", &[allocator.to_str().unwrap()]);
        assert_same_as_stock(&program, &["4000000"], &["12000000"]);
    }
}

#[test]
fn an_operator_new_that_comes_only_after_the_tuning_sees_the_loops_stores() {
    let script = "clang++-22 -O2 -DALLOCATOR -fPIC -shared $0 -o libquota.so
                  clang++-22 -O2 -DALLOCATOR -fPIC -shared -static-libstdc++ $0 -o libwhole.so; echo 'unsigned long quota_left;' > left.c
                  far() { farside playground --capacity 256MiB -- farside run --local-memory 48MiB --without governor -- $@ 12000000; }
                  clang-22 -fPIC -shared left.c -o libleft.so; LINK='-L. -lleft -Wl,-rpath,.'
                  farside-c++ -O2 $0 $LINK -o job; farside tune -- ./job 4000000 > log
                  ./job 12000000; far env LD_PRELOAD=./libquota.so ./job.tuned; far env LD_PRELOAD=./libwhole.so ./job.tuned
                  echo '#include <new>
                        void *(*volatile taken)(std::size_t); static int takes = (taken = ::operator new, 0);' > takes.cpp
                  farside-c++ -O2 -fno-pie -no-pie $0 takes.cpp $LINK -o job; farside tune -- ./job 4000000 > log
                  far env LD_PRELOAD=./libquota.so ./job.tuned
                  mkdir newer; cp libquota.so newer/libleft.so; far env LD_LIBRARY_PATH=newer ./job.tuned
                  sed 's/operator \\(new\\|delete\\)(/operator \\1[](/' $0 > arrays.cpp
                  clang++-22 -O2 -DALLOCATOR -fPIC -shared arrays.cpp -o newer/libleft.so
                  farside-c++ -O2 arrays.cpp $LINK -o job; farside tune -- ./job 4000000 > log; far env LD_LIBRARY_PATH=newer ./job.tuned
                  echo 'int work(int, char **); int main(int count, char **words) { return work(count, words); }' > host.cpp
                  farside-c++ -O2 -fPIC -shared -Dmain=work $0 $LINK -o libwork.so
                  clang++-22 host.cpp -lwork $LINK -o host; farside tune -l libwork.so -- ./host 4000000 > log
                  clang++-22 -O2 -DALLOCATOR host.cpp $0 -lwork $LINK -o host; far ./host";
    let (source, folder) = (root().join("tests/programs/same/quota.cpp"), scratch());
    let printed = command("sh").args(["-ec", script]).arg(source).current_dir(&folder).success();
    assert_eq!(printed, "6071999816\n".repeat(7));
}

#[test]
fn an_operator_new_that_a_library_gains_with_a_copy_of_the_cpp_library_sees_the_loops_stores() {
    let script = "echo 'unsigned long quota_left;' | clang-22 -xc - -fPIC -shared -o libleft.so
                  farside-c++ -O2 $0 -L. -lleft -Wl,-rpath,.,--gc-sections -s -o job; farside tune -- ./job 4000000 > log
                  clang++-22 -O2 -DALLOCATOR -fPIC -shared -static-libstdc++ $0 -o libleft.so
                  farside playground --capacity 256MiB -- farside run --local-memory 48MiB --without governor -- ./job.tuned 12000000";
    let (source, folder) = (root().join("tests/programs/same/quota.cpp"), scratch());
    assert_eq!(command("sh").args(["-ec", script]).arg(source).current_dir(&folder).success(), "6071999816\n");
}

#[test]
fn a_library_in_rust_empties_its_buffers_for_its_hosts_malloc() {
    let script = "rustc --edition=2021 -O -Cpanic=abort --crate-type=cdylib -Clinker-plugin-lto -Clinker=farside-cc $0/hosted.rs
                  host() { clang-22 -O2 $1 $0/host.c -L. -lhosted -Wl,-rpath,. -o host; }
                  host; farside tune -l libhosted.so -- ./host 4000000 > log; host -DREADS; ./host 12000000
                  farside playground --capacity 512MiB -- farside run --local-memory 48MiB --without governor -- ./host 12000000";
    let (sources, folder) = (root().join("tests/programs/same"), scratch());
    let printed = command("sh").args(["-ec", script]).arg(sources).current_dir(&folder).success();
    let (local, far) = printed.trim_end().split_once('\n').unwrap();
    assert!(local == far && local != "0", "{printed}");
}

#[test]
fn a_library_with_its_own_copy_of_the_cpp_library_leaves_the_sections_on() {
    let flags = ["-DLOOP", "-fPIC", "-shared", "-static-libstdc++"];
    let library = Program::compile("same/no_exceptions.cpp", &flags).stock;
    let program = Program::compile("same/quota.cpp", &["-DUSUAL", "-Wl,--no-as-needed", library.to_str().unwrap()]);
    let (cluster, folder) = (Cluster::start(2, "256MiB"), scratch());
    let stats = folder.path().join("stats.json");
    let options = ["--local-memory=48MiB", "--without=governor", "--stats", stats.to_str().unwrap()];
    cluster.run(&options, program.tune(&["4000000"])).arg("12000000").success();
    let stats: farside_launch::Stats = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    assert!(stats.sections.iter().any(|section| section.kind == "combining"), "{:#?}", stats.sections);
}

#[test]
fn signals_arrive_after_new_has_thrown_through_a_loop_without_exceptions() {
    let object = Program::compile("same/no_exceptions.cpp", &["-DLOOP", "-fno-exceptions", "-c"]).far;
    let program = Program::compile("same/no_exceptions.cpp", &[object.to_str().unwrap()]);
    assert_same_as_stock(&program, &["2000000"], &["8000000"]);
}

#[test]
fn a_switch_whose_cases_share_a_target() {
    assert_same_as_stock(&Program::compile("same/awkward.cpp", &["-DSWITCH"]), &["500000"], &["2000000"]);
}

#[test]
fn an_inner_loop_after_a_caught_exception() {
    assert_same_as_stock(&Program::compile("same/awkward.cpp", &[]), &["500000"], &["500000"]);
}

#[test]
fn naked_noinline_and_labelled_functions_are_left_whole() {
    for level in ["-O0", "-O2"] {
        assert_same_as_stock(&Program::compile("same/attributes.c", &[level]), &["2000000"], &["2000000"]);
    }
}

#[test]
fn recursive_frames_stay_small_and_jumps_stay_jumps() {
    let program = Program::compile("same/frames.c", &[]);
    let numbers = |text: &str| text.lines().map(|line| line.parse().unwrap()).collect::<Vec<u64>>();
    let stock = numbers(&program.stock_output(&["8000", "1000"]));
    assert_eq!(stock[2], 0);
    for output in outputs(&program.tune(&["1000000", "125000"]), &["1200000", "150000"]) {
        let tuned = numbers(&output);
        assert!(tuned[0] <= stock[0] + 256 && tuned[1] <= stock[1] + 256 && tuned[2] == 0, "{tuned:?} for {stock:?}");
    }
}

/// The shell's `ulimit` sets the hard limit too.
#[test]
fn a_recursion_that_nearly_fills_its_stack_in_the_stock_build_still_fits_once_tuned() {
    let program = Program::compile("speculation/recursion.c", &[]);
    let tuned = program.tune(&["1000000", "main"]);
    let largest_frame = |program: &Path| {
        let frames = command(program).args(["4", "main"]).success();
        frames.split_whitespace().map(|bytes| bytes.parse::<usize>().unwrap()).max().unwrap()
    };
    let frame_bytes = largest_frame(&program.stock);
    assert!(largest_frame(&tuned) > frame_bytes, "tuned frames are no larger, so this would prove nothing");

    let cluster = Cluster::start(2, "256MiB");
    for stack in ["main", "thread", "sized-thread"] {
        let depth = ((960 << 10) / frame_bytes).to_string();
        let run = |launcher: &str, program: &Path| {
            let script = format!("ulimit -s 1024; exec {launcher} \"$@\"");
            cluster.command("bash").args(["-c", &script, "bash"]).arg(program).args(["100000", stack, &depth]).success()
        };
        let expected = run("", &program.stock);
        assert_eq!(run("", &tuned), expected);
        assert_eq!(run("farside run --local-memory 64MiB --governor general --", &tuned), expected);
    }
}

/// These stacks cannot be made larger.
#[test]
fn a_recursion_goes_as_deep_on_a_stack_of_the_programs_own() {
    let program = Program::compile("same/own_stacks.c", &["-Wl,-z,now"]);
    let frames = program.stock_output(&["20000"]);
    let arguments: Vec<_> = ["20000"].into_iter().chain(frames.split_whitespace()).collect();
    assert!(!program.stock_output(&arguments).contains("overflows"));
    assert_same_as_stock(&program, &["300000"], &arguments);
}

/// What the stock build and the tuned one print locally, with a stack of 8 MiB.
fn assert_same_locally(program: &Program, small: &[&str], large: &[&str]) {
    let run = |file: &Path| command("sh").args(["-c", "ulimit -Ss 8192; exec $0 $@"]).arg(file).args(large).success();
    assert_eq!(run(&program.tune(small)), run(&program.stock));
}

#[test]
fn jumps_that_pass_a_record_stay_jumps() {
    for variant in ["-DRESULT=0", "-DALIGNMENT=32"] {
        assert_same_locally(&Program::compile("same/jumps.c", &[variant]), &["10", "100000"], &["20000000", "1"]);
    }
}

#[test]
fn a_chunk_of_a_dynamic_loop_may_wait_for_the_next() {
    for way in ["-DYIELDS", "-DFENCES", "-DADDS"] {
        assert_same_locally(&Program::compile("same/pairs.c", &["-fopenmp", way]), &["400"], &["2000"]);
    }
}

#[test]
fn a_team_that_starts_on_a_fiber_agrees_on_its_longer_chunks() {
    for level in ["-O1", "-O2"] {
        let program = Program::compile("same/team_on_fiber.c", &["-fopenmp", level]);
        let tuned = program.tune(&[]);
        assert!(command("nm").arg("-D").arg(&tuned).success().contains("__kmpc_bound_num_threads"), "none is longer");
        assert_eq!(command(&tuned).arg("fiber").success(), program.stock_output(&["fiber"]));
    }
}

#[test]
fn a_function_knows_its_caller_and_defines_its_names_once() {
    for variant in [
        "-DCALLER",
        r#"-DASSEMBLY=".equiv FIVE, 5\n mov $FIVE, %%eax""#,
        r#"-DASSEMBLY="/**/ 1: here$1 : mov $5, %%eax""#,
        r#"-DASSEMBLY="/**/ 1: here : mov $5, %%eax""#,
        r#"-DASSEMBLY="\"a label\" : mov $5, %%eax""#,
    ] {
        assert_same_locally(&Program::compile("same/caller.c", &[variant]), &[], &[]);
    }
}

#[test]
fn a_recursion_does_not_ask_for_its_limit_in_a_sandbox() {
    assert_same_locally(&Program::compile("same/sandboxed.c", &[]), &["100000"], &["10", "filter"]);
}

#[test]
fn a_recursion_does_not_ask_for_its_limit_under_a_filter_from_a_bare_instruction() {
    let header = root().join("tests/programs/same/bare_prctl.h");
    let program = Program::compile("same/sandboxed.c", &["-include", header.to_str().unwrap()]);
    assert_same_locally(&program, &["100000"], &["10", "filter"]);
}

#[test]
fn threads_fit_a_limit_that_is_lowered_in_a_sandbox() {
    let program = Program::compile("same/limited_sandbox.c", &[]);
    for limit in ["address-space", "data"] {
        assert_same_locally(&program, &["100000"], &["10", limit]);
    }
}

#[test]
fn a_recursion_fits_the_limit_that_its_program_has_raised() {
    assert_same_locally(
        &Program::compile("same/raised_limit.c", &[]),
        &["10", "100000", "8"],
        &["2200000", "1", "128"],
    );
}

#[test]
fn a_recursion_fits_the_limit_that_its_program_has_lowered() {
    let program = Program::compile("same/raised_limit.c", &[]);
    let tuned = program.tune(&["10", "100000", "8"]);
    let run = |file: &Path| command("sh").args(["-c", "ulimit -Ss 8192; exec $0 65000 1 4"]).arg(file).success();
    assert_eq!(run(&tuned), run(&program.stock));
}

#[test]
fn a_function_that_takes_a_record_keeps_its_frame_in_a_cycle_that_is_not_seen() {
    let library = Program::compile("same/record_in_cycle.c", &["-DLIBRARY", "-fPIC", "-shared"]).stock;
    let program = Program::compile("same/record_in_cycle.c", &[library.to_str().unwrap()]);
    assert_eq!(command(program.tune(&["200000"])).arg("1").success(), program.stock_output(&["1"]));
}

#[test]
fn a_recursion_between_two_files_keeps_its_frames() {
    let other = root().join("tests/programs/same/across_other.c");
    let program = Program::compile("same/across.c", &[other.to_str().unwrap()]);
    let level_bytes = |program: &Path| command(program).arg("2000").success().trim().parse::<u64>().unwrap();
    let [stock, untuned, tuned] = [&program.stock, &program.far, &program.tune(&["300000"])].map(|it| level_bytes(it));
    assert!(untuned <= stock && tuned <= stock, "{untuned} and {tuned} for {stock}");
}

/// The programs print the bytes of stack that each of their loops, or a level of each of their recursions, takes.
fn assert_levels_are_no_larger(stock: &Path, tuned: &Path) {
    let level_bytes = |program: &Path| {
        Vec::from_iter(command(program).arg("2000").success().lines().map(|line| line.parse::<u64>().unwrap()))
    };
    let (stock, tuned) = (level_bytes(stock), level_bytes(tuned));
    assert!(!stock.is_empty() && stock.len() == tuned.len());
    assert!(tuned.iter().zip(&stock).all(|(tuned, stock)| tuned <= stock), "{tuned:?} for {stock:?}");
}

#[test]
fn a_recursion_through_a_library_keeps_its_frames_on_a_fiber() {
    for flag in ["-O0", "-O1", "-O2", "-Os", "-flto=thin"] {
        let program = Program::compile("same/unseen_cycle.c", &[flag]);
        assert_levels_are_no_larger(&program.stock, &program.tune(&["300000"]));
    }
}

#[test]
fn recursions_in_rust_keep_their_frames_on_a_fiber() {
    let script =
        "rustc --edition=2024 -O $0 -o stock; rustc --edition=2024 -O $0 -Clinker-plugin-lto -Clinker=farside-cc -o job
                  farside tune -- ./job 300000";
    let (source, folder) = (root().join("tests/programs/same/fiber.rs"), scratch());
    command("sh").args(["-ec", script]).arg(source).current_dir(&folder).success();
    assert_levels_are_no_larger(&folder.path().join("stock"), &folder.path().join("job.tuned"));
}

#[test]
fn a_tuned_recursion_needs_no_more_of_a_fibers_stack() {
    let program = Program::compile("same/fiber_depth.c", &["-g"]);
    assert_levels_are_no_larger(&program.stock, &program.tune(&[]));
}

#[test]
fn tuned_loops_need_no_more_of_any_stack_that_the_program_provides() {
    for flag in ["-O0", "-O2", "-fstack-protector-all"] {
        // Lazy binding takes its own stack, at whichever call of a function comes first.
        let program = Program::compile("same/provided_stacks.c", &[flag, "-Wl,-z,now"]);
        assert_levels_are_no_larger(&program.stock, &program.tune(&[]));
    }
}

#[test]
fn a_tuned_function_gets_all_its_arguments_in_every_calling_convention() {
    let program = Program::compile("same/conventions.c", &[]);
    assert_eq!(command(program.tune(&[])).success(), program.stock_output(&[]));
}

#[test]
fn a_backtrace_is_no_guard() {
    let tuned = Program::compile("backtrace.c", &["-fno-omit-frame-pointer", "-DTRACE"]).tune(&["64"]);
    let explanation = command("farside").arg("explain").arg(tuned).success();
    assert!(explanation.contains("backtrace.c:17"), "{explanation}");
}

#[test]
fn a_recursion_stays_within_its_programs_own_guard() {
    assert_same_locally(&Program::compile("same/guarded.c", &[]), &["5"], &["190000"]);
}

#[test]
fn a_guard_on_the_depth_trips_no_earlier_than_in_the_stock_build() {
    assert_same_locally(&Program::compile("same/guarded.c", &[]), &["5"], &["196500"]);
    for level in ["-O0", "-O2"] {
        let program = Program::compile("same/guarded_apart.c", &[level]);
        let depth = |file: &Path| command(file).success().lines().next().unwrap().parse::<u64>().unwrap();
        assert!(depth(&program.tune(&[])) >= depth(&program.stock), "{level}");
    }
}

#[test]
fn a_recursion_through_a_streams_own_buffer_fits_its_stack() {
    for read in ["-DREAD=stream.peek()", "-DREAD=stream.get()", "-DREAD=stream.ignore().gcount()"] {
        assert_same_locally(&Program::compile("same/refilling.cpp", &[read]), &["5"], &["50000"]);
    }
}

#[test]
fn a_recursion_stays_within_a_guard_that_cannot_be_seen() {
    let hidden =
        "-D__builtin_frame_address(level)=({ char *at = __builtin_frame_address(0); __asm__(\"\" : \"+r\"(at)); at; })";
    assert_same_locally(&Program::compile("same/guarded.c", &[hidden]), &["5"], &["190000"]);
}

#[test]
fn a_fiber_that_changes_threads_uses_each_ones_variable() {
    let accessor = Program::compile("same/migrating.c", &["-DACCESSOR", "-c"]).far;
    let apart = ["-DFIBER", accessor.to_str().unwrap()];
    for flags in [&apart[..], &["-DFIBER", "-DACCESSOR", "-DLARGE"], &["-DFIBER", "-DACCESSOR", "-O0"]] {
        let program = Program::compile("same/migrating.c", flags);
        assert_eq!(program.stock_output(&["1000"]), "500 500\n");
        assert_same_locally(&program, &["100"], &["1000"]);
    }
}

#[test]
fn a_fiber_that_changes_threads_uses_each_ones_variable_if_its_accessor_may_be_replaced() {
    for flags in [&["-DWEAK"][..], &["-fPIC", "-fsemantic-interposition"]] {
        let program = Program::compile("same/migrating.c", &[&["-DFIBER", "-DACCESSOR"], flags].concat());
        assert_eq!(program.stock_output(&["1000"]), "500 500\n");
        assert_same_locally(&program, &["100"], &["1000"]);
    }
}

#[test]
fn larger_stacks_leave_room_for_all_threads_under_a_limit_on_memory() {
    let program = Program::compile("speculation/recursion.c", &[]);
    let tuned = program.tune(&["1000000", "main"]);
    for limit in ["-v", "-d"] {
        let script = format!("ulimit -s 8192 {limit} 1000000; exec \"$0\" 100000 crowd 1000");
        let run = |program: &Path| command("bash").args(["-c", &script]).arg(program).success();
        assert_eq!(run(&tuned), run(&program.stock));
    }
}

/// Runs a script beside `libsum.so`, and a stock program `job` that is linked to it.
fn with_a_library(extra_source: &str, script: &str) -> String {
    let folder = scratch();
    let build = format!(
        "echo '{extra_source}' > extra.c; farside-cc -O2 -fPIC -shared -Wl,-Bsymbolic,-rpath,$1 -Dmain=work $0/main.c $0/sum.c $0/weight.c extra.c -o libsum.so
         echo 'int work(int, char **); int main(int count, char **words) {{ work(count, words); }}' > job.c
         clang-22 job.c -L. -lsum -Wl,-rpath,. -o job; ./job > expected; {script}"
    );
    let sources = root().join("tests/programs/build/links");
    command("sh").args(["-ec", &build]).arg(sources).arg(farside_e2e::tools()).current_dir(&folder).success()
}

#[test]
fn a_program_that_is_linked_to_a_tuned_library_runs_without_a_job() {
    with_a_library("", "farside tune -l libsum.so -- ./job on a larger array; ./job | cmp - expected");
}

#[test]
fn a_program_runs_although_only_its_library_needs_the_runtime() {
    with_a_library("int farside_sync(void); int keep(void) { return farside_sync(); }", "");
}

/// The heap fits the budget, so only a sync writes anything.
#[test]
fn a_library_that_syncs_does_so_in_a_job_and_needs_no_runtime_elsewhere() {
    with_a_library(
        "int farside_sync(void); int save(void) { return farside_sync(); }",
        "echo 'int work(int, char **), save(void); int main(int count, char **words) { work(count, words); return save(); }' > job.c
         clang-22 job.c -L. -lsum -Wl,-rpath,. -o job
         check() {
           ./job | cmp - expected; if readelf -d libsum.so | grep libfarside; then exit 1; fi
           farside playground --capacity 64MiB -- farside run --local-memory 128MiB --stats stats.json -- ./job
           python3 -c 'import json; assert json.load(open(\"stats.json\"))[\"written_bytes\"] > 0'
         }
         check; farside tune -l libsum.so -- ./job on a larger array; check",
    );
}

#[test]
fn a_library_that_cannot_see_the_runtime_does_not_confirm_a_sync() {
    let script = "echo 'int farside_sync(void); int save(void) { return farside_sync(); }' > save.c
                  farside-cc -fPIC -shared -Wl,-z,nodynamic-undefined-weak save.c -o libsave.so
                  echo 'int save(void); int main(void) { return -save(); }' | clang-22 -xc - -L. -lsave -Wl,-rpath,. -o job
                  echo 'int save(void); long syscall(long, ...); void __tsan_init(void) {}
                        int main(void) { syscall(9, 4L << 44, 4096L, 0L, 0x100022L, -1L, 0L); return save(); }' > sanitized.c
                  farside-cc -fPIC -shared save.c -o libusual.so
                  clang-22 sanitized.c -rdynamic -L. -lusual -Wl,-rpath,. -o sanitized; ./sanitized
                  ./job; farside playground --capacity 32MiB -- farside run --local-memory 48MiB -- ./job || echo $?";
    let folder = scratch();
    assert_eq!(command("sh").args(["-ec", script]).current_dir(&folder).success(), "1\n");
}

#[test]
fn a_tuned_library_brings_no_runtime_and_no_static_thread_locals() {
    with_a_library(
        "",
        "farside tune -l libsum.so -- ./job on a larger array; nm -D libsum.so | grep farside_enter_2
         if readelf -d libsum.so | grep 'libfarside\\|STATIC_TLS'; then exit 1; fi
         python3 -c 'import ctypes; ctypes.CDLL(\"./libsum.so\").work(1, None)'",
    );
}
