//! Farside's second link gives the program that the first link gave.

use farside_e2e::{Run, command, root, scratch, skip};

/// Runs `script` on a copy of `tests/programs/build/links`, with the stock tools and with Farside's, and compares what they
/// print. In the script, `tune PROGRAM` and `tune_library LIBRARY PROGRAM` replace a file by its tuned form, if they can.
fn same_as_stock(script: &str) -> String {
    const STOCK: &str =
        "CC='clang-22 -fuse-ld=lld' CXX='clang++-22 -fuse-ld=lld'; tune() { :; }; tune_library() { :; }";
    const FAR: &str = "CC=farside-cc CXX=farside-c++
                       tune() { farside tune $scope -o $1 -- $1 > log; }
                       tune_library() { farside tune $scope -l $1 -- $2 > log; }";
    let run = |tools: &str| {
        let folder = scratch();
        let sources = root().join("tests/programs/build/links");
        let script = format!("{tools}\ncp $0/* .\n{script}");
        command("sh").args(["-ec", &script]).arg(sources).current_dir(&folder).success()
    };
    let expected = run(STOCK);
    assert_eq!(run(FAR), expected);
    assert_eq!(run(&format!("scope='--scope ran'; {FAR}")), expected);
    expected
}

/// `part.c` as the objects `a.o` to `d.o`. Each needs the one that is named after its own name.
const PARTS: &str = "part() { $CC -O2 -fPIC -c -DNAME=$1 -DNEXT=$2 part.c -o $1.o; }
                     part a rand; part b a; part c b; part d rand";

#[test]
fn constructors_of_archive_members_run_in_the_order_of_extraction() {
    let printed = same_as_stock(&format!(
        "{PARTS}; mkdir other; mv b.o other/a.o; ar rc one.a a.o d.o; ar q one.a other/a.o; ar rc two.a c.o
         $CC -O2 -DFIRST=c main.c sum.c weight.c one.a two.a -o job; ./job; tune ./job; ./job"
    ));
    assert!(printed.starts_with("start c\nstart b\nstart a\n"), "{printed}");
}

#[test]
fn archives_in_a_group() {
    same_as_stock(&format!(
        "{PARTS}; ar rc one.a a.o c.o; ar rc two.a b.o d.o
         $CC -O2 -DFIRST=c main.c sum.c weight.c -Wl,--start-group one.a two.a -Wl,--end-group '-Wl,-(' two.a '-Wl,-)' -o job
         tune ./job; ./job"
    ));
}

#[test]
fn constructors_of_bitcode_and_of_machine_code() {
    same_as_stock(&format!(
        "{PARTS}; clang-22 -O2 -fPIC -c -DNAME=a -DNEXT=rand part.c -o a.o; $CC -O2 -flto=thin -c -DNAME=b -DNEXT=a part.c -o b.o
         $CC -fuse-ld=lld -O2 -flto=thin -DFIRST=b main.c b.o a.o sum.c weight.c -o job; ./job; tune ./job; ./job"
    ));
}

#[test]
fn without_lld_being_asked_for_they_run_in_gnu_lds_order_and_tuning_names_lld() {
    let printed = same_as_stock(&format!(
        "{PARTS}; CC=${{CC% -fuse-ld=lld}}; ar rc a.a a.o
         for lto in thin full; do
           $CC -O2 -flto=$lto -c -DNAME=b -DNEXT=a part.c -o b.o; $CC -O2 -flto=$lto -c -DNAME=c -DNEXT=b part.c -o c.o
           $CC -O2 -flto=$lto -DFIRST=b main.c b.o a.a sum.c weight.c -o job; ./job
           $CC -O2 -flto=$lto -DFIRST=c main.c b.o a.o c.o sum.c weight.c -o job; ./job
           if [ $CC = farside-cc ]; then farside tune -- ./job 2>&1 | grep -q -e -fuse-ld=lld; fi
         done"
    ));
    assert!(printed.starts_with("start b\nstart a\n") && printed.contains("start b\nstart c\nstart a\n"), "{printed}");
}

#[test]
fn constructors_run_in_gnu_lds_order_if_the_stock_compiler_made_the_bitcode() {
    let printed = same_as_stock(&format!(
        "{PARTS}; CC=${{CC% -fuse-ld=lld}}; $CC -O2 -c sum.c weight.c; $CC -O2 -c -DFIRST=b main.c
         for lto in thin full; do
           clang-22 -O2 -flto=$lto -c -DNAME=b -DNEXT=a part.c -o b.o
           $CC -O2 -flto=$lto main.o b.o a.o sum.o weight.o -o job; ./job
         done"
    ));
    assert!(printed.starts_with("start b\nstart a\n"), "{printed}");
}

#[test]
fn whatever_makes_gnu_ld_link_it_does_the_lto_that_was_asked_for() {
    let printed = same_as_stock(&format!(
        "{PARTS}; CC=${{CC% -fuse-ld=lld}}
         echo 'double less_one(double n) {{ return n * .1 - 1; }}' > other.c
         echo 'double less_one(double); int ask(void) {{ return 700 + (less_one(10) != 0); }}' > ask.c
         job() {{ $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.c other.c \"$@\" -o job; ./job | grep '^70'; }}; job
         for lto in thin full; do job -flto=$lto -DNAME=first -DNEXT=a part.c a.o; job -flto=$lto -Wl,--traditional-format; done"
    ));
    assert_eq!(printed, "700\n701\n701\n701\n701\n");
}

#[test]
fn a_library_goes_on_using_what_the_program_puts_in_place_of_its_own() {
    same_as_stock(
        "cat sum.c weight.c > both.c
         for sources in '-O2 sum.c weight.c' '-O0 both.c' '-O2 -fsemantic-interposition both.c'; do
           $CC -fPIC -shared $sources -o libsum.so; $CC -O2 -DREPLACES main.c -L. -lsum -Wl,-rpath,. -o job
           tune_library libsum.so ./job; ./job; nm -D libsum.so | grep -o '. weight'
         done",
    );
}

#[test]
fn a_library_keeps_its_exports_and_their_versions() {
    same_as_stock(&format!(
        "{PARTS}; ar rc libweight.a a.o; $CC -O2 -fPIC -c weight.c; ar r libweight.a weight.o; ar rc libshown.a d.o
         echo 'ONE {{ global: sum; }}; TWO {{ global: d; }};' > versions
         $CC -O2 -fPIC -shared sum.c -L. -lweight -u a -u d -lshown -Wl,--exclude-libs,libweight.a,--version-script=versions -o libsum.so
         $CC -O2 -DREPLACES main.c -L. -lsum -Wl,-rpath,. -o job
         tune_library libsum.so ./job; ./job; nm -D --defined-only libsum.so | cut -c18-"
    ));
}

#[test]
fn an_installed_program_keeps_the_libraries_that_it_was_installed_with() {
    same_as_stock(
        "cmake -B build -DCMAKE_C_COMPILER=${CC%% *} -DCMAKE_BUILD_TYPE=Release -DCMAKE_INSTALL_PREFIX=installed > log
         cmake --build build > log; cmake --install build > log; rm -r build
         tune installed/bin/job; installed/bin/job",
    );
}

#[test]
fn cmake_finds_an_archiver_for_link_time_optimisation() {
    same_as_stock(
        "echo 'cmake_minimum_required(VERSION 3.16)\n project(job C)\n add_library(sum STATIC sum.c weight.c)
               add_executable(job main.c)\n target_link_libraries(job sum)' > CMakeLists.txt
         cmake -B build -DCMAKE_C_COMPILER=${CC%% *} -DCMAKE_BUILD_TYPE=Release -DCMAKE_INTERPROCEDURAL_OPTIMIZATION=ON > log
         cmake --build build > log; tune build/job; build/job",
    );
}

#[test]
fn a_library_whose_last_call_is_optimised_away_is_still_loaded() {
    same_as_stock(&format!(
        "{PARTS}; $CC -shared a.o -o liba.so; echo 'int a(void); int unused(void) {{ return a(); }}' > unused.c
         $CC -O2 main.c sum.c weight.c unused.c -L. -Wl,--as-needed,-rpath,. -la -o job; ./job; tune ./job; ./job"
    ));
}

#[test]
fn calls_to_a_vector_library_stay() {
    same_as_stock(
        "$CC -O2 -c -fveclib=libmvec -fno-math-errno growth.c
         $CC -O2 -DFIRST=growth main.c sum.c weight.c growth.o -lmvec -lm -o job
         for step in built tuned; do ./job; nm -D job | grep -o '_ZGV[a-zA-Z0-9_]*'; tune ./job; done
         case $CC in farside-cc) farside explain job | grep -q 'growth.o is left as it was';; esac",
    );
}

#[test]
fn assembly_in_intels_syntax() {
    same_as_stock(
        "$CC -O2 -masm=intel -c intel.c sum.c; $CC -O2 -DFIRST=seven main.c intel.o sum.o weight.c -o job; tune ./job; ./job",
    );
}

/// AT&T's syntax reads these lines too, but takes their operands for addresses.
#[test]
fn assembly_that_both_syntaxes_read() {
    same_as_stock(
        "echo -masm=intel > flags; echo '__asm__(\".globl five; five: push 5; pop rax; ret\");' > five.c
         $CC -O2 @flags -c five.c intel.c sum.c; $CC -O2 -DFIRST=five main.c five.o sum.o weight.c -o job; tune ./job; ./job",
    );
}

#[test]
fn assembly_keeps_the_files_that_it_read_when_it_was_built() {
    same_as_stock(
        "mkdir data; printf a > data/byte
         $CC -O2 -Idata -DFIRST=embedded main.c embeds.c sum.c weight.c -o job; tune ./job; ./job
         for flags in -O2 '-O2 -DINSIDE' '-O2 -flto=thin' '-O2 -flto=thin -DINSIDE'; do
           printf a > byte; $CC $flags -DFIRST=embedded main.c embeds.c sum.c weight.c -o job
           printf b > byte; tune ./job; ./job
         done",
    );
}

#[test]
fn what_objcopy_has_done_to_an_object_stays() {
    let printed = same_as_stock(
        "echo 'int real(void) { return 1; } int mock(void) { return 2; }' > real.c; echo 'int real(void) { return 3; }' > other.c
         echo 'const volatile char stamp __attribute__((section(\"stamps\"))) = 4; int get(void) { return stamp; }' > stamp.c
         printf 5 > new
         try() { $CC -O2 -c -DFIRST=$1 main.c sum.c weight.c real.c other.c; $CC -O2 -c stamp.c -ostamp.o; $2
                 $CC -O2 main.o sum.o weight.o real.o stamp.o $3 -o job; ./job; tune ./job; ./job; }
         try real 'objcopy --redefine-sym real=mock main.o'
         try real 'objcopy --weaken-symbol real real.o' other.o
         try get 'objcopy --update-section stamps=new stamp.o'
         try real 'objcopy --redefine-sym real=mock --redefine-sym mock=real real.o'
         from_input() { $CC -O2 -xc -c - -o stamp.o < stamp.c; objcopy --update-section stamps=new stamp.o; }; try get from_input
         by_text() { $CC -O2 -S stamp.c; sed -i 's/byte\\s*4 .*0x4$/byte 6/' stamp.s; $CC -c stamp.s; }; try get by_text",
    );
    assert!(printed.ends_with("\n6\n"), "{printed}");
}

#[test]
fn swapped_references_a_dropped_constructor_and_edits_of_a_piped_object_stay() {
    let printed = same_as_stock(
        "echo 'int real(void), mock(void); int both(void) { return 10 * real() + mock(); }' > both.c
         echo 'volatile int late; int real(void) { return 1 + late; } int mock(void) { return 2; }
               __attribute__((constructor)) static void start(void) { late = 4; }' > real.c
         swap() { objcopy --redefine-sym real=mock --redefine-sym mock=real $1; }
         try() { $CC -O2 -c -DFIRST=both main.c sum.c weight.c both.c real.c; $1
                 $CC -O2 main.o sum.o weight.o both.o real.o -o job; ./job; tune ./job; ./job; }
         try 'swap both.o'
         try 'objcopy -R .init_array -R .rela.init_array real.o'
         piped() { $CC -O2 -c real.c -o - | cat > real.o; swap real.o; }; try piped",
    );
    assert!(printed.contains("\n12\n") && printed.ends_with("\n25\n"), "{printed}");
}

#[test]
fn flags_and_sources_that_come_through_pipes() {
    let printed = same_as_stock(
        "cat intel.c | $CC -O2 -masm=intel -xc -c /dev/stdin -o intel.o
         echo -DFIRST=seven | $CC -O2 @/dev/stdin main.c intel.o sum.c weight.c -o job; tune ./job; ./job",
    );
    assert!(printed.ends_with("\n7\n"), "{printed}");
}

#[test]
fn a_program_may_be_stripped_before_it_is_tuned_but_not_edited() {
    let script =
        "cp $0/* .; echo 'const char stamp __attribute__((section(\"stamps\"), retain)) = 4;' > stamp.c; printf 5 > new
                  farside-cc -O2 -g -c main.c sum.c weight.c stamp.c; strip -g *.o; farside-cc -O2 *.o -o job; strip job
                  farside tune -- ./job 2>&1; farside explain job.tuned
                  objcopy --update-section stamps=new job; farside tune -- ./job";
    let folder = scratch();
    let mut shell = command("sh");
    let outcome =
        shell.args(["-ec", script]).arg(root().join("tests/programs/build/links")).current_dir(&folder).finish();
    assert!(outcome.stdout.contains("sum.c") && !outcome.stdout.contains("edited"), "{outcome:#?}");
    assert!(outcome.status != 0 && outcome.stderr.contains("has been edited since it was linked"), "{outcome:#?}");
}

#[test]
fn options_that_do_not_go_with_bitcode_or_with_lld() {
    same_as_stock(
        "$CC -O2 -fembed-bitcode -c weight.c; $CC -O2 main.c sum.c weight.o -o job; tune ./job; ./job
         CC=${CC% -fuse-ld=lld}; GNU=-Wl,-rpath,.,--copy-dt-needed-entries
         $CC -O2 -fPIC -shared $GNU sum.c weight.c -o libsum.so; $CC -shared $GNU -xc /dev/null -Wl,--no-as-needed -L. -lsum -o libnone.so
         $CC -O2 main.c $GNU -L. -lnone -o job; ./job",
    );
}

#[test]
fn options_for_split_units_and_for_llvms_own_assembler() {
    same_as_stock(
        "echo 'struct A { virtual int f() { return 5; } }; A *volatile a = new A; extern \"C\" int five() { return a->f(); }' > five.cpp
         echo '__asm__(\".globl five; five: push 5; pop rax; ret\");' > five.c
         $CC -O2 -c -DFIRST=five main.c sum.c weight.c
         for part in '-fsplit-lto-unit five.cpp' '-mllvm -x86-asm-syntax=intel five.c'; do
           $CC -O2 -c $part -o five.o; $CXX main.o sum.o weight.o five.o -o job; ./job; tune ./job; ./job
         done",
    );
}

#[test]
fn options_for_whole_programs_for_sanitizers_and_for_bitcode() {
    same_as_stock(
        "echo 'struct A { virtual int f() { return 5; } virtual int g() { return 6; } }; struct B : A { int f() { return 7; } };
               A *volatile a = new A, *volatile b = new B; extern \"C\" int ask() { return a->f() * b->f() * b->g(); }' > ask.cpp
         job() { $CXX -O2 $* -fvisibility=hidden -DFIRST=ask -xc main.c sum.c weight.c -xc++ ask.cpp -o job; ./job; }
         job -flto=thin -fwhole-program-vtables; tune ./job; ./job
         job -flto -fsanitize=cfi; job -flto -fvirtual-function-elimination
         case $CC in farside-cc) tune ./job 2>&1 | grep -q 'cannot be tuned';; esac
         ${CC% -fuse-ld=lld} -O2 -Werror -fsanitize=undefined,address -c sum.c; $CC -c -emit-llvm sum.c; ls sum.*",
    );
}

#[test]
fn whole_program_vtables_beside_a_file_without_lto() {
    same_as_stock(
        "echo 'struct A { virtual int f() { return 5; } }; A *volatile a = new A; extern \"C\" int ask() { return a->f(); }' > ask.cpp
         echo 'int other() { return 0; }' > other.cpp; $CXX -O2 -c other.cpp; $CC -O2 -DFIRST=ask -c main.c sum.c weight.c
         $CXX -O2 -flto -fvisibility=hidden -fwhole-program-vtables -fuse-ld=lld ask.cpp *.o -o job; tune ./job; ./job",
    );
}

#[test]
fn assembly_that_uses_another_functions_macro_is_not_cut_from_it() {
    same_as_stock(
        r#"echo 'void define(void) { __asm__(".macro five; mov $5, %eax; .endm"); }
                 int ask(void) { int it; __asm__("five" : "=a"(it)); return it; }' > ask.c
           $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.c -o job; tune ./job; ./job"#,
    );
}

/// A program that prints what `total` makes of its argument, and has a `scale` of its own.
const NAMESAKE: &str = r#"echo 'int printf(const char *, ...); long atol(const char *), total(long); long scale(long x) { return SCALE; }
                                int main(int count, char **words) { printf("%ld ", total(count > 1 ? atol(words[1]) : 1)); }' > host.c"#;

#[test]
fn a_recursion_calls_the_function_that_replaces_its_own() {
    let printed = same_as_stock(&format!(
        "{NAMESAKE}; $CC -O2 '-DSCALE=total(x - 1) + 2' -c host.c
         echo 'long total(long); __attribute__((weak)) long scale(long x) {{ return total(x - 1) + 1.5; }}
               long total(long x) {{ return x ? scale(x) : 0; }}' > tree.c
         $CC -O2 host.o tree.c -o job; tune ./job; ./job 100000
         $CC -O2 -shared -fPIC tree.c -o libtree.so; $CC host.o ./libtree.so -o job; tune_library ./libtree.so ./job; ./job 100000"
    ));
    assert_eq!(printed, "200000 200000 ");
}

#[test]
fn a_call_that_was_bound_inside_its_library_never_reaches_a_namesake() {
    let printed = same_as_stock(&format!(
        "{NAMESAKE}; $CC -O2 -DSCALE=-x -c host.c
         job() {{ $CC -O2 -shared -fPIC $* -o libown.so; $CC host.o ./libown.so -o job; tune_library ./libown.so ./job; ./job 21; }}
         echo 'long scale(long x) {{ return 2 * x; }}' > scale.c; echo 'long scale(long), (*method)(long) = scale;' > table.c
         echo 'long scale(long); __attribute__((visibility(\"hidden\"))) long inner(long x) {{ return x > 10 ? scale(x) : x; }}' > inner.c
         echo 'long inner(long); long total(long x) {{ return inner(x); }}' > total.c
         job -flto scale.c table.c inner.c total.c; job -flto=thin scale.c table.c inner.c total.c
         echo '__attribute__((noinline))' | cat - scale.c inner.c > both.c
         job -fno-semantic-interposition both.c total.c; job -fno-semantic-interposition both.c table.c total.c"
    ));
    assert_eq!(printed, "42 42 42 42 ");
}

#[test]
fn explain_names_an_object_that_a_partial_link_has_made() {
    let script = "cp $0/* .; farside-cc -O2 -c main.c sum.c weight.c
                  for link in ld farside-cc; do
                    $link -r sum.o weight.o -o both.o; farside-cc main.o both.o -o job; farside tune -- ./job > log
                    farside explain job.tuned | grep 'both.o is left as it was'
                  done";
    let (folder, sources) = (scratch(), root().join("tests/programs/build/links"));
    command("sh").args(["-ec", script]).arg(sources).current_dir(&folder).success();
}

#[test]
fn what_lld_would_link_otherwise_than_gnu_ld() {
    let printed = same_as_stock(
        "CC=${CC% -fuse-ld=lld}; REST='-O2 main.c sum.c weight.c'
         echo '__attribute__((used, section(\"rules\"))) static int one = 1, two = 2; extern int __start_rules[], __stop_rules[];
               int how_many(void) { return __stop_rules - __start_rules; }' > rules.c
         echo '{ global: main; missing; };' > versions
         $CC $REST -DFIRST=how_many rules.c -Wl,--gc-sections,--version-script=versions -o job; ./job; tune ./job; ./job
         part() { echo \"$2\" > $1.c; $CC -O2 -c $1.c; ar rcs $1.a $1.o; }
         part usual 'int rate(void) { return 100; }'; part ours 'int rate(void) { return 200; }'
         part bill 'int rate(void); int bill(void) { return rate(); }'
         $CC $REST -DFIRST=bill bill.a usual.a bill.a ours.a -o job; ./job
         $CC $REST -DFIRST=rate usual.a bill.a ours.a -o job; tune ./job; ./job
         $CC $REST -DFIRST=bill usual.a bill.a ours.a -Wl,--fatal-warnings -o job; ./job; readelf -lW job | grep -o 'GNU_STACK.* RW '
         echo 'volatile int is; __attribute__((constructor)) static void start(void) { is = 7; } int started(void) { return is; }' > old.c
         $CC $REST -DFIRST=started -fno-use-init-array old.c -o job; ./job",
    );
    assert!(printed.contains("\n200\n") && printed.ends_with("\n7\n"), "{printed}");
}

#[test]
fn what_gnu_ld_does_for_the_libraries_of_libraries() {
    let printed = same_as_stock(
        "CC=${CC% -fuse-ld=lld}; $CC -O2 -DFIRST=bill -c main.c sum.c weight.c; REST='main.o sum.o weight.o -o job -L.'
         library() { name=$1; echo \"$2\" > $1.c; shift 2; $CC -O2 -fPIC -shared $name.c -o lib$name.so -L. $*; }
         library fees 'int rate(void) { return 100; } int fee(void) { return rate(); }' -O0 -Wl,-soname,libfees.so
         library bills 'int fee(void); int bill(void) { return fee(); }' -lfees -Wl,-rpath,.
         echo 'int rate(void) { return 200; }' > rate.c
         $CC -O2 $REST rate.c -lbills -Wl,-rpath,.; ./job; tune ./job; ./job
         library bills 'int fee(void); int bill(void) { return fee(); }'
         library loud 'int puts(const char *); __attribute__((constructor)) void greet(void) { puts(__func__); }'
         echo 'void greet(void); void dead(void) { greet(); }' > dead.c
         LD_RUN_PATH=. $CC -O2 $REST -ffunction-sections dead.c -Wl,--gc-sections,--as-needed -lbills -lfees -lloud
         ./job; tune ./job; ./job",
    );
    assert!(printed.contains("\n200\n") && printed.contains("greet"), "{printed}");
}

#[test]
fn a_file_that_calls_its_own_wrapped_function_and_a_map_in_a_folder() {
    same_as_stock(
        "CC=${CC% -fuse-ld=lld}; mkdir maps; $CC -O2 -c weight.c; ar rc weight.a weight.o
         echo 'int rate(void) { return 1; } int bill(void) { return rate(); }' > bill.c
         echo 'int __wrap_rate(void) { return 2; }' > wrap.c
         $CC -O0 -DFIRST=bill main.c sum.c bill.c wrap.c weight.a -Wl,--wrap=rate -o job; ./job
         $CC -O0 main.c sum.c weight.a -Wl,-Map=maps/ -o job; ls maps",
    );
}

#[test]
fn symbols_that_only_a_script_or_assembly_uses() {
    same_as_stock(
        r#"echo '__attribute__((section(".rules.1"))) int one = 1; __attribute__((section(".rules.2"))) int two = 2;
                 extern int first[], last[]; int how_many(void) { return last - first; }' > rules.c
           echo 'SECTIONS { .rules : { first = .; KEEP(*(SORT(.rules.*))) last = .; } } INSERT AFTER .data;' > rules.ld
           $CC -O2 -DFIRST=how_many main.c sum.c weight.c rules.c -Wl,-T,rules.ld -o job; ./job; tune ./job; ./job
           echo 'int ticks = 7;' > ticks.c
           echo 'int ask(void) { int it; __asm__(".ifdef NONE; xor %0, %0; .else; mov ticks(%%rip), %0; .endif" : "=r"(it)); return it; }' > ask.c
           for flags in -O2 '-O2 -fno-integrated-as -Wa,--defsym,NONE=1'; do
             $CC $flags -c ask.c; $CC -O2 -DFIRST=ask main.c sum.c weight.c ticks.c ask.o -o job; ./job; tune ./job; ./job
           done"#,
    );
}

#[test]
fn variables_that_assembly_changes_or_that_list_an_initialiser() {
    same_as_stock(
        r#"echo 'long mode; int is; static void start(void) { is = 100; }
                 __attribute__((section(".init_array"))) void (*entry)(void) = start;
                 int ask(void) { if (is) mode = 5; __asm__ volatile("incq mode(%%rip)" ::: "memory"); return mode + is; }' > ask.c
           $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.c -o job; ./job; tune ./job; ./job"#,
    );
}

#[test]
fn functions_that_mean_something_else_in_another_file() {
    same_as_stock(
        r#"echo '__asm__(".macro twice; addl %eax, %eax; .endm"); int one(int x) { __asm__("twice" : "+a"(x)); return x; }' > one.c
           echo 'int two(int x) { return __builtin_constant_p(x) ? 1000 : x; }' > two.c
           echo 'int one(int), two(int); int ask(void) { return one(7) + two(7); }' > ask.c
           $CC -O2 -DFIRST=ask main.c sum.c weight.c one.c two.c ask.c -o job; ./job; tune ./job; ./job"#,
    );
}

#[test]
fn assembly_with_a_dollar_in_a_name_or_with_another_functions_macro() {
    same_as_stock(
        r#"echo 'int a$b = 1; void set(void) { a$b = 2; }
                 int ask(void) { __asm__ volatile("addl $5, a$b(%%rip)" ::: "memory"); return a$b; }' > dollar.c
           echo 'void define(void) { __asm__(".macro five; mov $5, %eax; .endm"); }
                 int ask(void) { int it; __asm__("five" : "=a"(it)); return it; }' > macro.c
           try() { $CC -O2 -DFIRST=ask main.c sum.c weight.c $1 -o job; tune ./job; ./job; }
           try dollar.c; scope='--scope all'; try macro.c"#,
    );
}

/// The function calls through a pointer, so it may recurse, and would get a plain copy.
#[test]
fn assembly_that_defines_a_common_symbol_in_a_tuned_function() {
    same_as_stock(
        r#"echo 'void *malloc(unsigned long); static void nothing(void) {} void (*volatile hook)(void) = nothing; long *table;
                 __attribute__((noinline)) long work(long picks) {
                   long sum; __asm__ volatile(".local thing; .comm thing, 8; mov $5, %%eax" : "=a"(sum)); hook();
                   for (long i = 0; i < picks; i++) sum += table[(i * 0x9e3779b97f4a7c15 >> 20) % 2000000];
                   return sum; }
                 int ask(void) { table = malloc(16000000); for (long i = 0; i < 2000000; i++) table[i] = i; return work(1000000); }' > ask.c
           $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.c -o job; tune ./job; ./job"#,
    );
}

#[test]
fn a_tuning_that_is_terminated_leaves_nothing_beside_the_program() {
    same_as_stock(
        r#"echo '#include <signal.h>
                 #include <unistd.h>
                 int ask(void) { creat("has-run", 0600); kill(getppid(), SIGTERM); return sleep(600); }' > ask.c
           $CC -O2 -include fcntl.h -DFIRST=ask main.c sum.c weight.c ask.c -o job
           tune ./job && touch has-run; ls -A | grep -e farside -e has-run"#,
    );
}

#[test]
fn an_exception_is_caught_in_the_large_code_model() {
    same_as_stock(
        r#"CXX=${CXX% -fuse-ld=lld}
           echo 'int main() { try { throw 7; } catch (int it) { __builtin_printf("%d", it); } }' > catches.cpp
           $CXX -O2 -mcmodel=large catches.cpp -o job; ./job
           $CC -O2 -mcmodel=large -c sum.c weight.c; $CXX -O2 catches.cpp sum.o weight.o -o job; ./job
           $CC -O2 -mcmodel=large main.c sum.o weight.o -o job; tune ./job; ./job"#,
    );
}

/// A function or a block that cannot be reached has no code, and so shares its address with the next.
#[test]
fn an_exception_is_caught_once_tuned_or_with_lto_or_behind_an_empty_function() {
    let printed = same_as_stock(
        r#"CXX=${CXX% -fuse-ld=lld}; $CC -O2 -c -DFIRST=ask main.c sum.c weight.c
           echo 'void never() { __builtin_unreachable(); } __attribute__((noinline)) void fail() { throw 7; } void (*kept)() = never;
                 extern "C" int ask() { try { fail(); } catch (int it) { return it; } return 0; }' > ask.cpp
           for flags in -rdynamic -fbasic-block-sections=all -mcmodel=large '-mcmodel=large -flto'; do
             $CXX -O2 $flags main.o sum.o weight.o ask.cpp -o job; ./job; tune ./job; ./job
           done"#,
    );
    assert!(printed.ends_with("\n7\n"), "{printed}");
}

#[test]
fn an_untuned_recursion_through_a_callback_fits_its_stack() {
    same_as_stock(
        "echo 'long via(long (*p)(long), long d) { return p(d) + 1; }' > via.c; $CC -O2 -fPIC -shared via.c -o libvia.so; ulimit -Ss 8192
         for other in via.c ./libvia.so; do $CC -O2 callback.c $other -o job; ./job 100000; done
         for lto in full thin; do $CC -O2 -flto=$lto callback.c ./libvia.so -o job; ./job 60000; done",
    );
}

#[test]
fn an_untuned_recursion_through_a_callback_that_a_library_has_kept_fits_its_stack() {
    same_as_stock(
        "echo 'long (*steps[2])(long); long step(int which, long d) { return steps[which](d) + 1; }' > step.c
         sed 's/via(f,/step(0,/; s/via(g,/step(1,/; s/^long \\*a, n,/extern long (*steps[2])(long); long *a, n, step(int, long),/
              s/n = 1000000/steps[0] = f, steps[1] = g, &/' callback.c > steps.c
         $CC -O2 -fPIC -shared step.c -o libstep.so; $CC -O2 steps.c ./libstep.so -o job; ulimit -Ss 8192; ./job 100000",
    );
}

#[test]
fn thread_local_variables_that_are_emulated() {
    let printed = same_as_stock(
        "echo '__thread int rate = 5;' > rate.c; echo 'extern __thread int rate; int ask(void) { return rate; }' > ask.c
         $CC -O2 -femulated-tls -fPIC -shared rate.c -o librate.so; $CC -O2 -femulated-tls -c ask.c
         $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.o ./librate.so -o job; tune ./job; ./job",
    );
    assert!(printed.ends_with("\n5\n"), "{printed}");
}

/// C forbids it, but a call to another file keeps the two accesses in order: whether both are there, or one, or neither.
const PUNS: &str = "echo 'void set(float *to) { *to = 1; } int get(int *from) { return *from; } void nothing(void) {}' > other.c
    echo 'void set(float *), nothing(void); int get(int *); int word, *volatile as_int = &word; float *volatile as_float = (float *)&word;
          int ask(void) { int *i = as_int; float *f = as_float;
            *i = 0; set(f); int one = *i != 0;
            *i = 0; nothing(); *f = 1; nothing(); int two = *i != 0;
            *i = 0; nothing(); int before = get(i); set(f); return one + 2 * two + 4 * (get(i) != before); }' > ask.c";

#[test]
fn memory_that_is_read_as_another_type_across_a_call() {
    let printed = same_as_stock(&format!(
        "{PUNS}; $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.c other.c -o job; tune ./job; ./job"
    ));
    assert!(printed.ends_with("\n7\n"), "{printed}");
}

#[test]
fn a_file_that_is_compiled_without_lto_stays_out_of_it() {
    let printed = same_as_stock(&format!(
        "{PUNS}; $CC -O2 -flto -fno-lto -c other.c; $CC -O2 -c sum.c; ar rc other.a other.o sum.o
         job() {{ $CC -O2 -flto=thin main.c weight.c \"$@\" other.a -lm -o job; ./job; tune ./job; ./job; }}
         job -DFIRST=tables tables.c; job -DFIRST=ask ask.c"
    ));
    assert!(printed.ends_with("\n7\n"), "{printed}");
}

/// It inlines a large function that has one caller, and then computes its result fused. ThinLTO would not.
#[test]
fn a_full_lto_is_the_stock_builds() {
    same_as_stock(
        r#"echo "volatile long sink; double large(double n) { $(seq -f 'sink += %g;' 60 | xargs) return n * .1 - 1; }" > large.c
           echo 'double large(double); int ask(void) { return large(10) == 0; }' > ask.c
           $CC -O2 -flto -DFIRST=ask main.c sum.c weight.c ask.c large.c -o job; ./job; tune ./job; ./job"#,
    );
}

#[test]
fn an_untuned_recursion_of_lambdas_fits_its_stack() {
    same_as_stock("$CXX -O2 lambdas.cpp -o job; ulimit -Ss 8192; ./job 100000");
}

#[test]
fn a_library_that_is_built_again_after_its_tuning_was_killed() {
    same_as_stock(
        "library() { echo \"int rate(void) { return $1; }\" > rate.c; $CC -O2 -fPIC -shared rate.c -o librate.so; }
         library 10; $CC -O2 -DFIRST=rate main.c sum.c weight.c -L. -lrate -Wl,-rpath,. -o job
         printf '#!/bin/sh\\nkill -KILL $PPID' > killer; chmod +x killer; TMPDIR=$PWD tune_library librate.so ./killer || true
         library 20; tune_library librate.so ./job; ./job; ls librate.so*",
    );
}

#[test]
fn a_program_with_matrices_that_reads_a_file_beside_itself() {
    same_as_stock(
        r#"echo 'typedef double square __attribute__((matrix_type(3, 3))); square given;
                 int corner(void) { return (given * __builtin_matrix_transpose(given))[1][1]; }' > corner.c
           echo '#include <stdlib.h>
                 #include <string.h>
                 #include <unistd.h>
                 int corner(void); int ask(void) { static char path[4096]; readlink("/proc/self/exe", path, 4000);
                   strcpy(strrchr(path, 47), "/corner.c"); if (access(path, R_OK)) exit(1); return corner(); }' > ask.c
           $CC -O2 -fenable-matrix -c corner.c; $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.c corner.o -o job
           tune ./job; ./job; ! ls -A | grep farside
           $CC -O2 -fenable-matrix -flto=thin -DFIRST=corner main.c sum.c weight.c corner.c -o job; tune ./job; ./job"#,
    );
}

#[test]
fn a_common_variable_that_a_library_initialises() {
    same_as_stock(
        "CC=${CC% -fuse-ld=lld}; echo 'int rate = 5;' > rate.c; $CC -O2 -fPIC -shared rate.c -o librate.so
         echo 'int rate; int ask(void) { return rate; }' > ask.c
         $CC -O2 -fcommon -DFIRST=ask main.c sum.c weight.c ask.c -L. -lrate -Wl,-rpath,. -o job; ./job
         $CC -O2 -fcommon -DFIRST=ask main.c sum.c weight.c ask.c -rdynamic -o job; tune ./job; ./job",
    );
}

#[test]
fn dead_code_that_is_named_like_an_instruction_or_needs_a_library_by_its_bare_name() {
    same_as_stock(
        r#"CC=${CC% -fuse-ld=lld}; echo 'int rate(void) { return 1; }' > rate.c; $CC -O2 -fPIC -shared rate.c -o librate.so
           echo 'int missing(void), rate(void); int add(void) { return missing() + rate(); }
                 int ask(void) { int it = 1; __asm__("add $1, %0" : "+r"(it)); return it; }' > ask.c
           $CC -O2 -ffunction-sections -DFIRST=ask main.c sum.c weight.c ask.c -Wl,--as-needed,--gc-sections,-rpath,. librate.so -o job
           tune ./job; ./job"#,
    );
}

#[test]
fn an_untuned_recursion_over_global_variables_keeps_its_frames() {
    same_as_stock(
        "echo 'long *a, n, s0; __attribute__((noinline)) long odd(long d);
               __attribute__((noinline)) long even(long d) {
                 if (!d) return 0;
                 long s = 0; for (long i = 0; i < 64; i++) s += a[(d * 64 + i) * 7919 % n];
                 long r = odd(d - 1); for (long i = 0; i < 32; i++) a[(d * 32 + i) % n] += r & 3;
                 return s + r % 1000003; }
               long odd(long d) {
                 if (!d) return 1;
                 long s = 0; for (long i = 0; i < 64; i++) s ^= a[(d * 64 + i) % n];
                 long r = even(d - 1); for (long i = 0; i < 16; i++) s += a[(r + i * 977) % n];
                 return s + r % 999983; }
               void *malloc(unsigned long); int rand(void);
               int ask(void) { n = 1000000 + rand() % 2, a = malloc(n * 8); for (long i = 0; i < n; i++) a[i] = i % 1013; return even(150000); }' > ask.c
         $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.c -o job; ulimit -s 8192; ./job",
    );
}

#[test]
fn a_version_script_whose_patterns_overlap() {
    same_as_stock(
        "CC=${CC% -fuse-ld=lld}; echo 'ONE { global: w*; }; TWO { local: we*; };' > versions
         $CC -O2 -fPIC -shared weight.c -Wl,--version-script=versions -o libweight.so; nm -D libweight.so | grep -o ' T .*'",
    );
}

#[test]
fn a_library_in_a_folder_that_only_gnu_ld_knows() {
    if command("unshare").args(["--map-root-user", "--mount", "true"]).finish().status != 0 {
        return skip("no mount namespace can be made");
    }
    same_as_stock(
        "CC=${CC% -fuse-ld=lld}; mkdir local; $CC -O2 -fPIC -shared weight.c -o local/libweight.so
         unshare --map-root-user --mount sh -ec \"mount --bind local /usr/local/lib; $CC -O2 main.c sum.c -lweight -o job
                                                  export LD_LIBRARY_PATH=/usr/local/lib; [ $CC = clang-22 ] || farside tune -o job -- ./job > log; ./job\"",
    );
}

#[test]
fn rivals_that_are_weak_shared_or_static_and_those_on_which_the_linkers_agree() {
    same_as_stock(
        "CC=${CC% -fuse-ld=lld}; $CC -O2 -DFIRST=bill -c main.c sum.c weight.c; REST='main.o sum.o weight.o -o job'
         part() { echo \"$2\" > $1.c; $CC -O2 -fPIC -c $1.c; ar rcs $1.a $1.o; }
         part usual 'int rate(void) { return 100; }'; part ours 'int rate(void) { return 200; }'
         part weak '__attribute__((weak)) int rate(void) { return 300; }'; $CC -shared ours.o -o libours.so
         part bill 'int rate(void); int bill(void) { return rate(); }'; part other 'int rate(void); int more(void) { return rate(); }'
         $CC $REST weak.a bill.a ours.a; ./job
         $CC $REST usual.a bill.a -L. -lours -Wl,-rpath,.; ./job
         $CC $REST -static usual.a bill.a ours.a; ./job
         $CC $REST bill.a usual.a other.a ours.a; tune ./job; ./job
         $CC $REST -Wl,--start-group usual.a bill.a -Wl,--end-group; tune ./job; ./job
         echo '{ local: *; };' | $CC $REST bill.a usual.a -Wl,--version-script=/dev/stdin; tune ./job; ./job",
    );
}

#[test]
fn rivals_beside_a_group_or_in_one_archive_and_archives_that_options_ask_for() {
    same_as_stock(
        "CC=${CC% -fuse-ld=lld}; $CC -O2 -DFIRST=bill -c main.c sum.c weight.c; REST='main.o sum.o weight.o -o job'
         part() { echo \"$2\" > $1.c; $CC -O2 -fPIC -c $1.c; ar rcs $1.a $1.o; }
         part usual 'int rate(void) { return 100; }'; part ours 'int rate(void) { return 200; }'
         part bill 'int rate(void); int bill(void) { return rate(); }'; $CC -shared ours.o -o libours.so
         ar rcs all.a usual.o bill.o ours.o; $CC $REST all.a; ./job
         $CC $REST usual.a -Wl,--start-group bill.a -Wl,--end-group -L. -lours -Wl,-rpath,.; ./job
         $CC $REST -Wl,-u,rate usual.a bill.a; tune ./job; ./job
         ar rcsT thin.a bill.o usual.o; echo '{ local: *; };' | $CC $REST thin.a -Wl,--version-script,/dev/stdin; tune ./job; ./job",
    );
}

#[test]
fn arithmetic_on_globals_and_a_table_from_a_file_of_another_level() {
    same_as_stock(
        "echo 'void edges(double *to) { for (int i = 0; i < 64; i++) to[i] = -1 + i * .1; }' > edges.c
         echo 'void edges(double *); double low = -1, ten = 10, step = .1;
               int ask(void) { static double all[64]; edges(all); return 2 * (low + ten * step == 0) + (all[10] == 0); }' > ask.c
         for levels in '2 3' '3 2'; do
           set -- $levels; $CC -O$1 -c edges.c; $CC -O$2 -DFIRST=ask main.c sum.c weight.c ask.c edges.o -o job; ./job; tune ./job; ./job
         done",
    );
}

#[test]
fn tables_whose_length_only_the_link_knows_or_that_come_from_records() {
    same_as_stock(
        "echo 'int bins = 32; static const struct { double weight, steps; } records[32] = {[10] = {7, 10}, [11] = {7, 3}};
               __attribute__((noinline)) void one(double *to) { for (int i = 0, n = bins; i < n; i++) to[i] = -1 + i * .1; }
               __attribute__((noinline)) void two(double *to) { for (int i = 0; i < 32; i++) to[i] = -1 + records[i].steps * .1;
                 for (int i = 0, n = bins; i < n; i++) to[0] += i * .3; }
               int ask(void) { static double a[32], b[32]; one(a), two(b); return 2 * (a[10] == 0) + (b[10] == 0); }' > ask.c
         $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.c -o job; ./job; tune ./job; ./job",
    );
}

#[test]
fn members_of_one_name_and_old_constructors_in_a_member_that_is_not_taken() {
    same_as_stock(
        "CC=${CC% -fuse-ld=lld}; $CC -O2 -DFIRST=bill -c main.c sum.c weight.c; REST='main.o sum.o weight.o -o job'
         add() { echo \"$3\" > $2.c; $CC -O2 -fno-use-init-array -c $2.c; ar q $1 $2.o 2> /dev/null; }
         BILL='int rate(void); int bill(void) { return rate(); }'
         add all.a rate 'int rate(void) { return 100; }'; add all.a bill \"$BILL\"; add all.a rate 'int rate(void) { return 200; }'
         $CC $REST all.a; ./job
         add some.a bill \"$BILL\"; add some.a rate 'int rate(void) { return 300; }'
         add some.a old 'volatile int is; __attribute__((constructor)) static void start(void) { is = 7; }'
         $CC -c -xc /dev/null -o threshold.o; $CC $REST threshold.o some.a; tune ./job; ./job
         echo 'extern volatile int is; int rate(void) { return is; }' > rate.c; $CC -c rate.c
         ar rcsT thin.a bill.o rate.o old.o; $CC $REST thin.a; ./job
         cat > unique.s <<END
.section .data.shared, \"awG\", @progbits, shared, comdat; .type shared, @gnu_unique_object; shared: .long 0
.section .note.GNU-stack
END
         unique() { echo \"$1\" > one.c; $CC -c one.c; $CC -c unique.s; ld -r one.o unique.o -o part.o; ar q both.a part.o 2> /dev/null; }
         unique \"$BILL\"; unique 'int rate(void) { return 400; }'; $CC $REST both.a; tune ./job; ./job",
    );
}

#[test]
fn an_untuned_program_keeps_its_tables_under_any_flags() {
    same_as_stock(
        "echo '__attribute__((noinline)) void edges(double *to) { for (int i = 0; i < 32; i++) to[i] = -1 + i * .1; }
               int ask(void) { static double all[32]; edges(all); return all[10] == 0; }' > ask.c
         echo 'long *volatile rows; void sweep(long n) { long *to = rows; for (long i = 0; i < n; i++) to[i] += i; }' > sweep.c
         $CC -O2 -fno-vectorize -rdynamic -DFIRST=ask main.c sum.c weight.c ask.c sweep.c -o job; ./job",
    );
}

#[test]
fn tables_that_the_compiler_computes_in_part_or_only_under_some_flags() {
    same_as_stock(
        "for flags in -O2 '-O2 -DPRAGMA' '-O2 -fno-vectorize' '-O1 -funroll-loops' '-O3 -fno-math-errno' '-O2 -mllvm -unroll-threshold=900'; do
           $CC $flags -DFIRST=tables main.c sum.c weight.c tables.c -lm -o job; ./job; tune ./job; ./job
         done",
    );
}

#[test]
fn results_that_are_left_to_the_compiler_are_the_stock_builds_and_other_files_are_tuned() {
    same_as_stock(
        "$CC -O2 -DFIRST=loose -c main.c sum.c weight.c
         for flags in -ffast-math -fopenmp-simd -freciprocal-math '-ffp-contract=fast -march=native' -DREASSOCIATES -DVECTORISES; do
           $CC -O2 $flags -c loose.c; $CC main.o sum.o weight.o loose.o -lm -o job; ./job; tune ./job; ./job
           if [ -e log ]; then grep -q 'loose.o is left as it was' log; farside explain job | grep -q sum.c; fi
         done",
    );
}

#[test]
fn results_are_the_stock_builds_if_the_compiler_fuses_in_spite_of_a_pragma() {
    same_as_stock(
        "$CC -O2 -DFIRST=fused -c main.c sum.c weight.c
         for flags in -ffp-contract=fast -ffast-math; do
           $CC -O2 -march=native $flags -c fused.c; $CC main.o sum.o weight.o fused.o -o job; ./job; tune ./job; ./job
         done",
    );
}

#[test]
fn results_are_the_stock_builds_after_the_users_own_lto_and_in_a_library_that_has_nothing_else() {
    same_as_stock(
        "for flags in '-flto=thin -ffast-math' '-flto -ffast-math' '-flto=thin -fopenmp-simd'; do
           $CC -O2 $flags -DFIRST=loose main.c sum.c weight.c loose.c -lm -o job; ./job; tune ./job; ./job
         done
         $CC -O2 -fopenmp-simd -fPIC -shared loose.c -lm -o libloose.so
         clang-22 -O2 -DFIRST=loose main.c sum.c weight.c ./libloose.so -o job; tune_library libloose.so ./job; ./job",
    );
}

#[test]
fn a_strict_file_goes_on_calling_the_copy_that_a_loose_file_has_of_an_inline_function() {
    same_as_stock(
        "for lto in '' -flto=thin; do
           $CXX -O2 $lto -ffast-math -DLOOSE -c copies.cpp -o loose.o; $CXX -O2 -c copies.cpp
           $CXX -O2 $lto loose.o copies.o -o job; ./job; tune ./job; ./job
         done",
    );
}

#[test]
fn a_table_in_a_coroutine() {
    same_as_stock(
        "$CXX -O2 -std=c++20 coroutine.cpp -o job 2>&1; ./job
         $CXX -O2 -std=c++20 -ffunction-sections -frecord-command-line -c coroutine.cpp; $CXX coroutine.o -o job 2>&1; ./job; tune ./job; ./job
         readelf -SW coroutine.o | grep -c '[.]llvmbc' || true; case $CC in farside-cc) farside explain job | grep -q coroutine.cpp;; esac",
    );
}

#[test]
fn a_piped_source_compiles_without_a_folder_for_temporary_files() {
    same_as_stock(
        "echo __clang_major__ | TMPDIR=/nonexistent $CC -E -P -
         echo 'int main(void) {}' | TMPDIR=/nonexistent $CC -O2 -xc -c - -o job.o; $CC job.o -o job; ./job",
    );
}

#[test]
fn a_coroutine_that_is_compiled_through_pipes_has_the_stock_table() {
    same_as_stock(
        "job() { $CXX coroutine.o -o job 2>&1; ./job; tune ./job; ./job; rm coroutine.o; }
         CXX=\"$CXX -O2 -std=c++20\"
         cat coroutine.cpp | $CXX -xc++ -c - -o coroutine.o; job
         cat coroutine.cpp | $CXX -xc++ /dev/stdin -o job 2>&1; ./job
         cat coroutine.cpp | $CXX -xc++ -c /dev/fd/3 -o coroutine.o 3<&0 < /dev/null; job
         echo unread | { $CXX -c coroutine.cpp -MMD -MF -; cat; }; job",
    );
}

#[test]
fn the_bitcode_of_another_releases_object_is_never_compiled() {
    let script = "cp $0/* .; age() { LC_ALL=C sed -i -E 's/(farside-seal=.{16})@/\\1 /' $1; }
                  farside-cc -O2 -c main.c sum.c weight.c; age sum.o
                  farside-cc *.o -o job 2>&1; farside tune -- ./job 2>&1; test \"$(./job)\" = \"$(./job.tuned)\"
                  farside-cc -O2 -flto=thin -c weight.c; age weight.o; farside-cc -flto=thin *.o -o job";
    let folder = scratch();
    let mut shell = command("sh");
    let outcome =
        shell.args(["-ec", script]).arg(root().join("tests/programs/build/links")).current_dir(&folder).finish();
    for said in ["warning: sum.o was compiled by another release", "sum.o is left as it was"] {
        assert!(outcome.stdout.contains(said), "{outcome:#?}");
    }
    assert!(!outcome.stdout.contains("weight.o"), "{outcome:#?}");
    assert!(outcome.status != 0 && outcome.stderr.contains("weight.o was compiled with -flto by"), "{outcome:#?}");
}

#[test]
fn an_installed_archives_bitcode_is_tuned_as_it_was_linked_unless_it_is_another_releases() {
    if command("unshare").args(["--map-root-user", "--mount", "true"]).finish().status != 0 {
        return skip("no mount namespace can be made");
    }
    let script = "cp $0/* .; mkdir local; mount --bind local /usr/local/lib
                  farside-cc -O2 -flto=thin -c main.c sum.c weight.c; llvm-ar-22 rc local/libsum.a sum.o
                  farside-cc -flto=thin main.o weight.o -lsum -o job; farside tune --keep kept -- ./job > log; ls kept/*-sum.o.0-input.ll
                  LC_ALL=C sed -i -E 's/(farside-seal=.{16})@/\\1 /' local/libsum.a
                  echo 'INPUT(/usr/local/lib/libsum.a)' > local/libscript.so
                  for input in -lsum '-fuse-ld=lld /usr/local/lib/libsum.a' -lscript; do
                    farside-cc -flto=thin main.o weight.o $input -o job 2>&1 || true
                  done";
    let (folder, mut shell) = (scratch(), command("unshare"));
    shell.args(["--map-root-user", "--mount", "sh", "-ec", script]).arg(root().join("tests/programs/build/links"));
    let printed = shell.current_dir(&folder).success();
    assert_eq!(printed.matches("libsum.a(sum.o) was compiled with -flto by another release").count(), 3, "{printed}");
}

#[test]
fn tables_and_powers_that_the_users_own_lto_computes() {
    same_as_stock(
        "echo '#include <math.h>
               double power(double x, double y) { return pow(x, y); }
               double large(double n) { volatile long x = 0;
               #pragma unroll
                 for (int i = 0; i < 60; i++) x += i;
                 return n * .1 - 1; }' > other.c
         echo 'int printf(const char *, ...); double power(double, double), large(double); volatile double x = .7331;
               int ask(void) { for (int i = 0; i < 100; i++) printf(\"%a\\\\n\", large(10) + POWER); return 0; }' > ask.c
         job() { $CC -flto=thin main.c sum.c weight.c \"$@\" -lm -o job; ./job; tune ./job; ./job; }
         job -O2 -DFIRST=tables tables.c; job -O2 -DPRAGMA -DFIRST=tables tables.c
         job -O3 -fno-math-errno -DFIRST=tables tables.c
         job -O2 -DFIRST=ask -DPOWER=0 ask.c other.c; job -O2 -fno-math-errno -DFIRST=ask '-DPOWER=power(x + i, -1)' ask.c other.c",
    );
}

#[test]
fn a_table_that_the_compiler_computes_is_the_stock_builds() {
    same_as_stock(
        "echo '#include <math.h>
               __attribute__((noinline)) void edges(double *to) { for (int i = 0; i < N; i++) to[i] = -1 + i * .1; }
               __attribute__((noinline)) void sines(float *to) { for (int i = 0; i < N; i++) to[i] = sinf(i * .37f); }
               int ask(void) { static union { double edges[N]; float sines[N]; unsigned words[N]; } one, two; unsigned sum = 0;
                 edges(one.edges), sines(two.sines); for (int i = 0; i < N; i++) sum = sum * 31 + one.words[i] + two.words[i]; return sum; }' > ask.c
         for flags in '-O2 -DN=32' '-O2 -DN=64' '-O3 -DN=64'; do
           $CC $flags -DFIRST=ask main.c sum.c weight.c ask.c -lm -o job; ./job; tune ./job; ./job
         done",
    );
}

#[test]
fn a_test_for_nan_in_a_strict_file_survives_a_caller_that_assumes_none() {
    let printed = same_as_stock(
        "echo 'int is_missing(double x) { return x != x; }' > strict.c; $CC -O2 -c strict.c
         echo 'int is_missing(double); volatile double price = 0. / 0., rate = 2; int ask(void) { return is_missing(price * rate); }' > ask.c
         $CC -O2 -ffinite-math-only -Wno-everything -c ask.c
         $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.o strict.o -o job; ./job; tune ./job; ./job
         echo 'int is_vast(double x) { return __builtin_isinf(x) != 0; }' > strict.c
         echo 'int is_vast(double); int via(double x) { return 2 * is_vast(x) - 1; }' > via.c; $CC -O2 -fno-honor-infinities -c via.c
         echo 'int via(double); volatile double price = 1. / 0.; int ask(void) { return via(price); }' > ask.c
         $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.c via.o strict.c -o job; tune ./job; ./job",
    );
    assert!(printed.ends_with("\n1\n"), "{printed}");
}

#[test]
fn arithmetic_in_another_file_follows_the_rounding_mode() {
    let printed = same_as_stock(
        "echo '#include <fenv.h>
               void down(void) { fesetround(FE_DOWNWARD); } void up(void) { fesetround(FE_UPWARD); }' > modes.c
         echo 'double ratio(double a, double b) { return a / b; }' > ratio.c
         echo 'void down(void), up(void); double ratio(double, double); volatile double one = 1;
               int ask(void) { double x = one; down(); double low = ratio(x, 3); up(); return low < ratio(x, 3); }' > ask.c
         $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.c modes.c ratio.c -lm -o job; ./job; tune ./job; ./job
         echo '#include <xmmintrin.h>
               __attribute__((noinline)) void down(void) { _MM_SET_ROUNDING_MODE(_MM_ROUND_DOWN); }
               __attribute__((noinline)) void up(void) { _MM_SET_ROUNDING_MODE(_MM_ROUND_UP); }' > direct.c
         $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.c direct.c ratio.c -o job; tune ./job; ./job
         $CC -O2 -fPIC -shared modes.c -lm -o libmodes.so
         $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.c ratio.c -L. -lmodes -Wl,-rpath,. -o job; tune ./job; ./job
         echo 'void down(void), up(void); void lower(void) { down(); } void upper(void) { up(); }' > via.c
         $CC -O2 -fPIC -shared via.c -L. -lmodes -Wl,-rpath,. -o libvia.so
         $CC -O2 -DFIRST=ask -Ddown=lower -Dup=upper main.c sum.c weight.c ask.c ratio.c -L. -lvia -Wl,-rpath,. -o job; tune ./job; ./job",
    );
    assert!(printed.ends_with("\n1\n"), "{printed}");
}

#[test]
fn arithmetic_follows_a_rounding_mode_from_prebuilt_instructions_a_host_or_a_plug_in() {
    let printed = same_as_stock(
        "echo '#include <xmmintrin.h>
               void mode(int is_up) { _MM_SET_ROUNDING_MODE(is_up ? _MM_ROUND_UP : _MM_ROUND_DOWN); }' > mode.c
         echo 'void mode(int is_up) { short word = is_up ? 0xb7f : 0x77f; __asm__(\"fldcw %0\" :: \"m\"(word)); }' > long.c
         echo '#include <dlfcn.h>
               void mode(int is_up) { ((void (*)(int))dlsym(dlopen(\"./libmode.so\", RTLD_NOW), \"mode\"))(is_up); }' > opens.c
         echo '__attribute__((visibility(\"hidden\"))) T ratio(T a, T b) { return a / b; }' > ratio.c
         echo 'void mode(int); T ratio(T, T); volatile T one = 1;
               int ask(void) { T x = one; mode(0); T low = ratio(x, 3); mode(1); return low < ratio(x, 3); }' > ask.c
         clang-22 -O2 -c mode.c long.c; clang-22 -O2 -fPIC -shared mode.c -o libmode.so
         job() { $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.c ratio.c \"$@\" -o job; tune ./job; ./job; }
         job -DT=double mode.o; job '-DT=long double' long.o; job -DT=double opens.c
         $CC -O2 -DT=double -fPIC -shared ask.c ratio.c -o libask.so
         clang-22 -O2 -DFIRST=ask main.c sum.c weight.c mode.o -L. -lask -Wl,-rpath,. -o host; tune_library libask.so ./host; ./host",
    );
    assert_eq!(printed.lines().filter(|&line| line == "1").count(), 4, "{printed}");
}

#[test]
fn arithmetic_follows_a_rounding_mode_from_a_start_file_or_a_library_named_like_the_toolchains() {
    same_as_stock(
        "echo '#include <fenv.h>
               __attribute__((constructor)) static void up(void) { fesetround(FE_UPWARD); }' > up.c
         echo 'double third(double x) { return x / 3; }' > third.c
         echo 'double third(double); int ask(void) { return (third(1) > 0x1.5555555555555p-2) + 2 * (third(0x1p-1022) > 0); }' > ask.c
         clang-22 -fPIC -shared up.c -lm -o libompl.so; $CC -O2 -c -DFIRST=ask main.c sum.c weight.c ask.c third.c
         for more in -mdaz-ftz ./libompl.so; do $CC main.o sum.o weight.o ask.o third.o $more -o job; tune ./job; ./job; done",
    );
}

#[test]
fn arithmetic_follows_a_rounding_mode_that_a_library_sets_only_after_the_tuning() {
    let printed = same_as_stock(
        r##"library() { echo "#include <fenv.h>
              $2 void mode(int is_up) { $3; }" | clang-22 -O2 -xc - -fPIC -shared -lm -o $1; }
            echo 'double ratio(double a, double b) { return a / b; }' > ratio.c
            echo 'void mode(int); double ratio(double, double); volatile double one = 1; void (*volatile by_pointer)(int) = mode;
                  int ask(void) { double x = one; SET(0); double low = ratio(x, 3); SET(1); return low < ratio(x, 3); }' > ask.c
            echo '__attribute__((noinline)) double third(double x) { return x / 3; }
                  int ask(void) { return third(1) > 0x1.5555555555555p-2; }' > alone.c
            job() { $CC -O2 -DFIRST=ask main.c sum.c weight.c ./libmode.so -o "$@"; tune ./$1; }
            library libmode.so; job direct -DSET=mode ask.c ratio.c; job indirect -DSET=by_pointer ask.c ratio.c; job alone alone.c
            library libup.so '__attribute__((constructor)) static' 'fesetround(FE_UPWARD)'
            library libmode.so '' 'fesetround(is_up ? FE_UPWARD : FE_TONEAREST)'
            ./indirect; ./direct; LD_PRELOAD=./libup.so ./alone"##,
    );
    assert_eq!(printed.lines().filter(|&line| line == "1").count(), 3, "{printed}");
}

#[test]
fn arithmetic_follows_the_rounding_mode_if_only_its_file_has_lto() {
    let printed = same_as_stock(
        "echo 'long third(long n) { union { double real; long bits; } it = {n / 3.}; return it.bits; }' > third.c
         echo '#include <fenv.h>
               long third(long); volatile long one = 1;
               int ask(void) { long n = one; fesetround(FE_DOWNWARD); long low = third(n); fesetround(FE_UPWARD); return 700 + (low < third(n)); }' > ask.c
         $CC -O2 -c -DFIRST=ask main.c sum.c weight.c ask.c; $CC -O2 -flto=thin -c third.c
         $CC -O2 -flto=thin *.o -lm -o job; tune ./job; ./job",
    );
    assert!(printed.contains("701\n"), "{printed}");
}

#[test]
fn arithmetic_that_a_large_inline_function_of_integers_feeds_follows_the_rounding_mode() {
    let printed = same_as_stock(
        r#"echo '#include <fenv.h>
              #define TEN(it) it it it it it it it it it it
              #define LARGE TEN(TEN(seen = seen * 3 + 1;))
              volatile long seen;
              static long third(long n) { return __builtin_bit_cast(long, n / 3.) & 1; }
              inline long calls(long (*back)(long), long n) { LARGE return back(n); }
              inline long returns() { LARGE return 1; }
              inline void stores(long *to) { LARGE *to = 1; }
              extern "C" int ask() {
                  fesetround(FE_UPWARD); long n; stores(&n); n = third(n);
                  return 7000 + 100 * calls(third, 1) + 10 * third(returns()) + n;
              }' > ask.cpp
           $CC -O2 -c -DFIRST=ask main.c sum.c weight.c ask.cpp; $CXX *.o -o job; tune ./job; ./job"#,
    );
    assert!(printed.contains("7000\n"), "{printed}");
}

#[test]
fn a_file_whose_only_arithmetic_is_a_timer_inlines_a_large_function_that_no_other_file_has() {
    let script = r#"cp $0/* .
        echo '#define TEN(it) it it it it it it it it it it
              volatile long seen;
              template <int> long work(long n) { TEN(TEN(seen = seen * n + 1;)) return seen; }
              #include <time.h>
              static double now() { timespec it; clock_gettime(CLOCK_MONOTONIC, &it); return it.tv_sec + it.tv_nsec * 1e-9; }
              long other(long n); volatile double took;
              extern "C" int ask() { double start = now(); seen = work<1>(seen) + work<2>(seen) + other(seen); took = now() - start; return 1; }' > ask.cpp
        { head -3 ask.cpp; echo 'long other(long n) { return work<2>(n) + work<2>(n + 1); }'; } | sed 's/^ *volatile.*/extern volatile long seen;/' > other.cpp
        farside-cc -O2 -c -DFIRST=ask main.c sum.c weight.c ask.cpp other.cpp; farside-c++ *.o -o job
        farside tune -- ./job > log; [ "$(./job)" = "$(./job.tuned)" ]
        for file in job job.tuned; do nm $file | grep -o '_Z4workILi[12]' | sort -u | xargs; done"#;
    let (folder, sources) = (scratch(), root().join("tests/programs/build/links"));
    let printed = command("sh").args(["-ec", script]).arg(sources).current_dir(&folder).success();
    assert_eq!(printed, "_Z4workILi1 _Z4workILi2\n_Z4workILi2\n");
}

#[test]
fn a_refusal_shows_through_a_wrapper_of_malloc() {
    let printed = same_as_stock(
        "echo '#include <stdlib.h>
               void *get(size_t bytes) { return malloc(bytes); } void put(void *block) { free(block); }' > wrap.c
         echo '#include <errno.h>
               void *get(unsigned long), put(void *); volatile unsigned long vast = 1UL << 60;
               int ask(void) { errno = 0; void *trial = get(vast); int why = errno, had = !!trial; put(trial); return 100 * had + why; }' > ask.c
         $CC -O2 -DFIRST=ask main.c sum.c weight.c ask.c wrap.c -o job; ./job; tune ./job; ./job",
    );
    assert!(printed.ends_with("\n12\n"), "{printed}");
}

#[test]
fn a_refusal_shows_through_a_wrapper_of_new() {
    let printed = same_as_stock(
        "echo 'char *get(unsigned long bytes) { return new char[bytes]; } void put(char *block) { delete[] block; }' > wrap.cpp
         echo 'char *get(unsigned long); void put(char *); volatile unsigned long vast = 1UL << 60;
               extern \"C\" int ask() { try { put(get(vast)); } catch (...) { return 12; } return 0; }' > ask.cpp
         $CC -O2 -c -DFIRST=ask main.c sum.c weight.c; $CXX -O2 main.o sum.o weight.o ask.cpp wrap.cpp -o job; tune ./job; ./job",
    );
    assert!(printed.ends_with("\n12\n"), "{printed}");
}

#[test]
fn an_exception_passes_through_a_function_of_c() {
    let printed = same_as_stock(
        "echo 'void each(int count, void (*visit)(int)) { for (int i = 0; i < count; i++) visit(i); }' > each.c
         echo 'extern \"C\" void each(int, void (*)(int)); volatile int most = 9; void (*volatile visit)(int) = [](int i) { if (i == 5) throw i; };
               extern \"C\" int ask() { try { each(most, visit); } catch (int i) { return i; } return 0; }' > ask.cpp
         $CC -O2 -c -DFIRST=ask main.c sum.c weight.c each.c
         $CXX -O2 main.o sum.o weight.o each.o ask.cpp -o job; ./job; tune ./job; ./job
         sed -i '1s/extern \"C\"//' ask.cpp; $CXX -O2 -fno-exceptions -xc++ -c each.c
         $CXX -O2 main.o sum.o weight.o each.o ask.cpp -o job; ./job; tune ./job; ./job",
    );
    assert!(printed.ends_with("\n5\n"), "{printed}");
}

#[test]
fn a_program_that_an_earlier_release_tuned_is_refused() {
    let script = "echo \"void $0(void *); int main(void) { $0(0); }\" | farside-cc -xc - -o job
                  farside playground --capacity 32MiB -- farside run --local-memory 48MiB -- ./job";
    let folder = scratch();
    for call in ["farside_enter", "farside_check_rounding"] {
        command("sh").args(["-ec", script, call]).current_dir(&folder).finish().failure(78, &["tune it again"]);
    }
}

#[test]
fn a_pointer_to_a_function_with_clones() {
    same_as_stock("$CC -O2 -DFIRST=through_table main.c clones.c sum.c weight.c -o job; tune ./job; ./job");
}

#[test]
fn a_pointer_to_an_indirect_function() {
    same_as_stock(
        "$CXX -O2 -c indirect.cpp; $CXX -O2 -c -DOTHER indirect.cpp -o other.o; $CC -O2 -c -DFIRST=chosen main.c sum.c weight.c
         $CXX main.o indirect.o other.o sum.o weight.o -o job; tune ./job; ./job",
    );
}

#[test]
fn a_file_with_clones_keeps_its_place_and_its_archive() {
    same_as_stock(&format!(
        "{PARTS}; cat clones.c part.c > both.c; $CC -O2 -c -DNAME=first -DNEXT=a both.c; ar rc both.a both.o
         for strip in '' -s; do
           $CC -O2 $strip -DFIRST=first main.c both.a a.o sum.c weight.c -rdynamic -Wl,--exclude-libs,ALL -o job
           tune ./job; ./job
         done"
    ));
}

#[test]
fn a_copy_of_an_inline_function_or_variable_is_no_export() {
    same_as_stock(
        "$CXX -O2 -fPIC -shared inline.cpp -o libsum.so; $CC -O2 main.c -L. -lsum -Wl,-rpath,. -o job
         tune_library libsum.so ./job; ./job",
    );
}

#[test]
fn calls_to_a_vector_library_stay_in_the_users_own_lto() {
    same_as_stock(
        "$CC -O2 -flto=thin -fveclib=libmvec -fno-math-errno -DFIRST=growth main.c sum.c weight.c growth.c -lmvec -lm -o job
         nm -D job | grep -o '_ZGV[a-zA-Z0-9_]*'",
    );
}

#[test]
fn a_program_that_calls_a_vector_library_is_not_tuned_after_a_full_lto() {
    same_as_stock(
        "$CC -O2 -flto -fveclib=libmvec -fno-math-errno -DFIRST=growth main.c sum.c weight.c growth.c -lmvec -lm -o job; ./job
         case $CC in farside-cc) tune ./job 2>&1 | grep -q 'without -fveclib';; esac",
    );
}

#[test]
fn no_buffer_of_another_file_joins_a_recursive_frame() {
    same_as_stock("$CC -O2 -DFIRST=descend main.c sum.c weight.c descent.c label.c -o job; ulimit -s 2048; ./job");
}
