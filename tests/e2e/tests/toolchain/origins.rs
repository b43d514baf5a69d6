//! A tuned program loads what the original loads by `$ORIGIN`, wherever it is written.

use farside_e2e::{Run, command, scratch};

/// `app/bin/job` prints what its three libraries in `app/lib` give. Others of the same names lie wherever a moved copy would look.
const LAYOUT: &str = r#"
    mkdir -p top/app/bin/below top/app/lib top/app/bin.libs top/app/bin/lib top/lib top/other/bin top/other/lib; cd top
    library() { echo "int $2(void) { return $3; }" | clang-22 -xc - -shared -fPIC -o $1/lib$2.so $4; }
    for folder in app/lib lib app/bin/lib other/lib; do
        value=$([ $folder = app/lib ] && echo 1 || echo 7)
        library $folder pathed $value; library $folder opened $value; library $folder searched $value
        library $folder named $value '-Wl,-soname,${ORIGIN}/../lib/libnamed.so'
    done
    library app/bin.libs beside 1
    cat > job.c <<'END'
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <stdio.h>
        int pathed(void), named(void), beside(void);
        static int ask(void *library, const char *name) { return ((int (*)(void))dlsym(library, name))(); }
        int main(void) {
            char computed[64];
            snprintf(computed, sizeof computed, "%c{ORIGIN}/../lib/libopened.so", '$');
            printf("%d%d%d", pathed(), named(), beside());
            printf("%d", ask(dlopen("$ORIGIN/../lib/libopened.so", RTLD_NOW), "opened"));
            printf("%d", ask(dlmopen(LM_ID_BASE, computed, RTLD_NOW), "opened"));
            printf("%d%d\n", ask(dlopen("libsearched.so", RTLD_NOW), "searched"), dlopen(NULL, RTLD_NOW) != NULL);
        }
END
    build() { farside-cc -O2 job.c -Lapp/lib -Lapp/bin.libs -lpathed -lnamed -lbeside -Wl,-rpath,'$ORIGIN/../lib:$ORIGIN.libs' "$@" -o app/bin/job; }
    tune() { farside tune "$@" > /dev/null; }
"#;
const RIGHT: &str = "1111111\n";

fn run(script: &str) -> farside_e2e::Outcome {
    let folder = scratch();
    command("sh").args(["-ec", &format!("{LAYOUT}{script}")]).current_dir(&folder).finish()
}

#[test]
fn a_program_that_is_tuned_into_another_folder_loads_the_same_libraries() {
    let printed = run("build; app/bin/job
         for output in app/bin/tuned app/tuned app/bin/below/tuned other/bin/tuned; do tune -o $output -- app/bin/job; $output; done
         tune -o app/bin/below/again -- other/bin/tuned; app/bin/below/again
         tune -o app/tuned -- app/tuned; app/tuned
         build -Wl,--disable-new-dtags; tune -o app/inherited -- app/bin/job
         cd ..; mv top moved; moved/app/inherited; moved/other/bin/tuned");
    assert_eq!(printed.success(), RIGHT.repeat(9));
}

#[test]
fn a_program_that_is_tuned_through_a_symbolic_link_loads_the_same_libraries() {
    let printed = run("build; ln -s bin/job app/job; ln -s ../other/bin app/out
         tune -- app/job; app/job.tuned
         tune -o app/out/tuned -- app/job; app/out/tuned
         tune -o app/job -- app/job; app/job");
    assert_eq!(printed.success(), RIGHT.repeat(3));
}

#[test]
fn a_folder_that_the_loader_cannot_be_sent_back_to_is_refused() {
    let outcome = run("build; mv app a:b; tune -- a:b/bin/job; a:b/bin/job.tuned; tune -o other/tuned -- a:b/bin/job");
    assert_eq!(outcome.stdout, RIGHT);
    outcome.failure(1, &["write the tuned program to the original's folder"]);
}

#[test]
fn a_program_that_is_tuned_into_its_install_folder_runs_without_the_build_folder() {
    let printed = run("library app/lib named 1; build; cp -r app dist
         tune -o dist/bin/job -- app/bin/job; dist/bin/job
         rm -r app; dist/bin/job");
    assert_eq!(printed.success(), RIGHT.repeat(2));
}

#[test]
fn the_new_folder_does_not_replace_a_library_that_the_original_takes_from_the_system() {
    let printed = run("library other/lib unrelated 7; mv other/lib/libunrelated.so other/lib/libm.so.6
         build -Wl,--no-as-needed -lm; tune -o other/bin/tuned -- app/bin/job; other/bin/tuned
         ldd other/bin/tuned | grep -c 'other/.*/lib/libm.so' || true");
    assert_eq!(printed.success(), format!("{RIGHT}0\n"));
}

#[test]
fn a_program_that_opens_libraries_without_the_token_is_tuned_from_any_folder() {
    let printed = run(r#"cat > opens.c <<'END'
            #include <dlfcn.h>
            #include <stdio.h>
            #ifdef WRAP
            void *__real_dlopen(const char *name, int flags);
            void *__wrap_dlopen(const char *name, int flags) { return __real_dlopen(name, flags); }
            #endif
            int main(void) { printf("%d", dlopen(NAME, RTLD_NOW) != NULL); }
END
         opens() { mkdir "$1"; folder=$1; shift; farside-cc -O2 opens.c "$@" -o "$folder/job"; tune -o other/tuned -- "$folder/job"; other/tuned; }
         opens 14:00 '-DNAME="libm.so.6"'
         opens 'a$b' '-DNAME="libm.so.6"'
         opens wraps '-DNAME="libm.so.6"' -DWRAP -Wl,--wrap=dlopen
         opens app/15:00 '-DNAME="$ORIGIN/../bin.libs/libbeside.so"'"#);
    assert_eq!(printed.success(), "1111");
}
