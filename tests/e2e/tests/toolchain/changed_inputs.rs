//! What has changed since a program was linked never gets into its tuned form unnoticed, and nothing of the program is lost.

use farside_e2e::{Outcome, Run, command, root, scratch};

/// `rate N` makes an archive whose function returns that, and `link` a `job` that prints `$RATE`.
fn shell(script: &str) -> Outcome {
    const TOOLS: &str = r#"
        rate() { echo "int rate(void) { return $1; }" | clang-22 -c -xc - -o rate.o; ar rc librate.a rate.o; }
        link() {
            echo "int printf(const char *, ...), rate(void), price(void); extern char _binary_rate_txt_start[];
                  int main() { printf(\"%d\n\", ${RATE:-rate()}); }" > job.c
            farside-cc -O2 job.c "$@" -o job
        }
        tune() { farside tune "$@" -- ./job > log; }
        library() { echo "$1" > map; echo "$2" | clang-22 -shared -fPIC -xc - -Wl,--version-script=map -o libprice.so; }"#;
    let folder = scratch();
    command("bash").args(["-ec", &format!("{TOOLS}\n{script}")]).current_dir(&folder).finish()
}

/// The job can be tuned after its `build`, and not after the `change`.
fn assert_refused(build: &str, change: &str, reason: &str) {
    let outcome = shell(&format!("{build}\ntune; ./job.tuned\n{change}\ntune"));
    assert_eq!(outcome.stdout, "19\n", "{outcome:?}");
    outcome.failure(1, &[reason]);
}

#[test]
fn an_installed_archive() {
    assert_refused("rate 19; link /usr/lib/../..$PWD/librate.a", "rate 7", "librate.a, which has changed");
}

#[test]
fn an_archive_that_a_script_names() {
    for (input, option) in [("$PWD/librate.a", "-lscript"), ("-lrate", "libscript.so")] {
        let build = format!("rate 19; echo \"GROUP({input})\" > libscript.so; link -L. -fuse-ld=lld {option}");
        assert_refused(&build.replace("-L.", "-L. -L/usr/lib/../..$PWD"), "rate 7", "librate.a, which has changed");
    }
}

#[test]
fn an_embedded_file() {
    let build = r"printf '\23' > rate.txt
                  RATE='*_binary_rate_txt_start'; link -fuse-ld=lld -Wl,--format=binary,rate.txt,--format=default";
    assert_refused(build, "echo > rate.txt", "rate.txt, which has changed");
}

const OLD_LIBRARY: &str = "library 'V1 { price; };' 'int price(void) { return 9; }'
                           rate 10; RATE='price() + rate()'; link -L. -lprice -lrate -Wl,-rpath,$PWD";

#[test]
fn a_new_version_of_a_librarys_function() {
    let upgrade = r#"library 'V1 { price; }; V2 { price; } V1;' \
        'int old(void) { return 9; } int new(void) { return 0; } asm(".symver old, price@V1; .symver new, price@@V2");'"#;
    assert_refused(OLD_LIBRARY, upgrade, "the new price@V2");
}

#[test]
fn a_librarys_new_namesake_of_the_programs_function() {
    let upgrade = "library 'V1 { price; rate; };' 'int price(void) { return 9; } int rate(void) { return 0; }'";
    assert_refused(OLD_LIBRARY, upgrade, "has gained rate");
}

#[test]
fn a_librarys_new_namesake_is_noticed_if_the_archive_is_installed_or_the_caller_is_bitcode() {
    let upgrade = "library 'V1 { price; rate; };' 'int price(void) { return 9; } int rate(void) { return 0; }'";
    for archive in ["/usr/lib/../..$PWD/librate.a", "-lrate -flto", "-lrate -flto=thin -s"] {
        assert_refused(&OLD_LIBRARY.replace("-lrate", archive), upgrade, "has gained rate");
    }
}

#[test]
fn a_function_that_has_moved_to_a_librarys_library() {
    let build = "library '{ *; };' 'int price(void) { return 9; } int rate(void) { return 10; }'
                 rate 0; RATE='price() + rate()'; link -L. -lprice -lrate -Wl,-rpath,$PWD";
    let upgrade = "cp libprice.so libcore.so
                   echo 'int price(void) { return 9; }' | clang-22 -shared -xc - -Wl,$PWD/libcore.so -o libprice.so";
    assert_refused(build, upgrade, " rate");
}

const UNVERSIONED_LIBRARY: &str =
    "library '{ *; };' 'int price(void) { return 19; }'; RATE='price()'; link -L. -lprice -Wl,-rpath,$PWD";

#[test]
fn a_librarys_first_versions() {
    let upgrade = r#"library 'V1 { price; }; V2 { price; } V1;' \
        'int old(void) { return 19; } int new(void) { return 0; } asm(".symver old, price@V1; .symver new, price@@V2");'
        test $(./job) = 19"#;
    assert_refused(UNVERSIONED_LIBRARY, upgrade, "has gained versions of price");
}

#[test]
fn one_version_is_no_change() {
    let upgrade = "library 'V1 { price; };' 'int price(void) { return 19; }'";
    assert_eq!(shell(&format!("{UNVERSIONED_LIBRARY}; {upgrade}; tune; ./job.tuned")).success(), "19\n");
}

#[test]
fn a_function_that_only_discarded_code_had_called_is_no_change() {
    let script = r#"echo 'void *calloc(unsigned long, unsigned long); void *unused(void) { return calloc(1, 1); }' > unused.c
        farside-cc -O2 $sources/*.c unused.c -Wl,--gc-sections -o job; farside tune -- ./job 1000000 > log
        nm -D job job.tuned | grep -c ' U calloc'"#;
    let sources = root().join("tests/programs/build/clearing");
    assert_eq!(shell(&format!("sources={}; {script}", sources.display())).success(), "1\n");
}

#[test]
fn data_that_was_added_to_the_file() {
    assert_refused("RATE=19; link", "echo settings >> job", "data has been appended");
    assert_refused("RATE=19; link", "objcopy --add-section .settings=job.c job", "lose its section .settings");
}

#[test]
fn what_the_compiler_makes_is_no_change() {
    let script = r#"echo 'void *calloc(unsigned long a, unsigned long b) { return 0; }' | clang-22 -c -xc - -o own.o; ar rc own.a own.o
        farside-cc -O2 -fstack-size-section $sources/*.c own.a -o job; farside tune -- ./job 1000000 > log
        nm -D job job.tuned | grep -c ' U calloc'"#;
    let sources = root().join("tests/programs/build/clearing");
    assert_eq!(shell(&format!("sources={}; {script}", sources.display())).success(), "1\n");
}

#[test]
fn a_program_that_is_built_again_while_it_is_tuned_in_place() {
    let outcome = shell(
        r#"RATE=7; link; mv job new
           RATE='({ int rename(const char *, const char *); rename("new", "job"); 19; })'; link
           tune -o job || ./job"#,
    );
    assert!(outcome.stdout == "7\n" && outcome.stderr.contains("again during the tuning"), "{outcome:?}");
}

#[test]
fn a_private_programs_tuned_form_is_private() {
    assert_eq!(shell("umask 022; RATE=19; link; chmod 700 job; tune; stat -c %a job.tuned").success(), "700\n");
}

#[test]
fn debug_information_beside_a_library_is_left_alone() {
    let script = "mkdir lib; echo 'int rate(void) { return 19; }' | farside-cc -g -shared -fPIC -xc - -o lib/librate.so
                  objcopy --only-keep-debug lib/librate.so lib/librate.so.debug
                  objcopy --strip-debug --add-gnu-debuglink=lib/librate.so.debug lib/librate.so
                  link -Llib -lrate -Wl,-rpath,$PWD/lib; tune -l lib; ./job.tuned";
    assert_eq!(shell(script).success(), "19\n");
}
