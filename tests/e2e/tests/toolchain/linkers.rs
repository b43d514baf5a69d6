//! Where lld and GNU ld read one line differently, the program is still the stock compiler's, before and after tuning.

use farside_e2e::{Run, command, scratch};

/// `object NAME SOURCE` compiles with `$CC`. `part NAME DIGIT BODY` is one whose constructor prints that digit.
const TOOLS: &str = r#"
    object() { echo "int printf(const char *, ...), f(void), g(void), fee(void), tax(void), toll(void); $2" | $CC -O2 -fPIC $FLAGS -c -xc - -o $1.o; }
    part() { object $1 "__attribute__((constructor)) static void start(void) { printf(\"$2\"); } int $1(void) { return $3; }"; }
    main() { object main "$2 int main(void) { printf(\"%d\n\", $1); }"; }"#;

/// `script` links a `job`, which prints `expected` whichever compiler is used.
fn assert_prints(expected: &str, script: &str, is_tuned: bool) {
    let tuning = if is_tuned { "farside tune -- ./job > log; ./job.tuned" } else { "./job" };
    for (compiler, again) in [("clang-22", "./job"), ("farside-cc", tuning)] {
        let (folder, whole) = (scratch(), format!("{TOOLS}\n{script}\n./job; {again}"));
        let output = command("bash").args(["-ec", &whole]).env("CC", compiler).current_dir(&folder).success();
        assert_eq!(output, format!("{expected}\n").repeat(2), "{compiler}: {script}");
    }
}

/// GNU ld comes back for `fee` in a second pass.
const PARTS: &str = "part fee 1 0; part tax 2 'fee()'; part toll 3 0; main 'tax() + toll()'";

#[test]
fn the_constructors_of_an_archives_members_keep_their_order() {
    for (flags, link) in [
        ("", "ar rc lib.a fee.o tax.o toll.o; $CC main.o lib.a"),
        ("", "ar rcT lib.a fee.o tax.o toll.o; $CC main.o lib.a -s"),
        ("", "ar rc lib.a fee.o tax.o toll.o; $CC main.o /usr/lib/../..$PWD/lib.a -Wl,-E,--exclude-libs=lib.a"),
        ("", "ar rc a.a fee.o; ar rc b.a tax.o toll.o; $CC main.o -Wl,--start-group a.a b.a -Wl,--end-group"),
        (
            "",
            "ar rc a.a fee.o; ar rc b.a tax.o; $CC main.o a.a -Wl,--whole-archive b.a -Wl,--no-whole-archive toll.o a.a",
        ),
        ("-flto=thin", "llvm-ar-22 rc lib.a fee.o tax.o toll.o; $CC $FLAGS main.o lib.a"),
    ] {
        assert_prints("2310", &format!("FLAGS={flags}; {PARTS}; {link} -o job"), true);
    }
}

#[test]
fn an_archives_constructors_keep_their_order_in_a_static_program() {
    assert_prints("2310", &format!("{PARTS}; ar rc lib.a fee.o tax.o toll.o; $CC -static main.o lib.a -o job"), false);
}

#[test]
fn an_archives_constructors_keep_their_order_if_its_members_have_one_name() {
    let archive = "part f 9 0; for it in f fee tax toll; do cp $it.o part.o; ar qc lib.a part.o; done; ranlib lib.a";
    assert_prints("2310", &format!("{PARTS}; {archive}; $CC main.o lib.a -o job"), true);
}

#[test]
fn the_same_weak_definition_wins() {
    let script = "object fee '__attribute__((weak)) int f(void) { return 1; } int fee(void) { return 0; }'
                  object toll '__attribute__((weak)) int f(void) { return 3; } int toll(void) { return 0; }'
                  object tax 'int tax(void) { return fee(); }'; object g 'int g(void) { return f(); }'
                  main 'tax() + toll() + g()'; ar rc lib.a fee.o tax.o toll.o; $CC main.o lib.a g.o -o job";
    assert_prints("3", script, true);
}

const RIVALS: &str = "object a 'int f(void) { return 1; }'; object b 'int f(void) { return 2; }'
                      object g 'int g(void) { return f(); }'; main 'g()'";

#[test]
fn thin_archives_give_the_same_members() {
    let link = "mkdir in; for it in a g b; do ar rcT in/$it.a $it.o; done; $CC main.o in/{a,g,b}.a -o job";
    assert_prints("2", &format!("{RIVALS}; {link}"), false);
    assert_prints("1", &format!("{RIVALS}; {}", link.replace("a,g,b", "g,a,b")), true);
}

#[test]
fn a_library_that_is_not_yet_needed_is_dropped() {
    for first in ["-la", "$PWD/liba.so"] {
        let link = format!("$CC -L. -Wl,--as-needed,-rpath,$PWD {first} main.o g.o -lb -o job");
        assert_prints("2", &format!("{RIVALS}; $CC -shared a.o -o liba.so; $CC -shared b.o -o libb.so; {link}"), true);
    }
}

#[test]
fn a_library_that_is_named_twice_loads_where_it_is_first_wanted() {
    let script = "object a 'int f(void) { return 1; } int fee(void) { return 0; }'; $CC -shared a.o -o liba.so
                  object b 'int f(void) { return 2; } int tax(void) { return 0; }'; $CC -shared b.o -o libb.so
                  main 'f() + fee() + tax()'; $CC -L. -Wl,--as-needed,-rpath,$PWD -la main.o -lb -la -o job";
    assert_prints("2", script, true);
}

#[test]
fn a_library_that_only_gnu_ld_keeps_loads_in_its_stock_place() {
    // Only dead code calls `fee`, and only `libg` calls `toll`. An archive's `rand` stands before the C library's.
    let script = "FLAGS=-fsemantic-interposition
                  object a 'int f(void) { return 1; } int fee(void) { return 0; } int toll(void) { return 0; }'
                  object b 'int f(void) { return 2; } int tax(void) { return f(); }'
                  object g 'int g(void) { return toll(); }'; for it in a b g; do $CC -shared $it.o -o lib$it.so; done
                  object own 'int rand(void) { return 10; }'; ar rc own.a own.o
                  FLAGS='-ffunction-sections'; DECLARED='int rand(void);'
                  link() { $CC -L. -Wl,--gc-sections,--as-needed,-rpath,$PWD \"$@\" -o job; }";
    let dead = r#"main 'tax() + rand()' "$DECLARED int unused(void) { return fee(); }""#;
    let indirect = r#"main 'tax() + g() + rand()' "$DECLARED""#;
    let dead_under_lto = format!(r#"FLAGS="$FLAGS -flto"; {dead}"#);
    for (expected, main, line) in [
        ("12", dead, "-la main.o own.a -lb -la"),
        ("11", dead, "main.o own.a -la -lb"),
        ("11", &dead_under_lto, "-flto -Wl,--no-gc-sections main.o own.a -la -lb"),
        ("11", indirect, "main.o own.a -lg -la -lb"),
        ("12", indirect, "main.o own.a -la -lg -lb -la"),
    ] {
        assert_prints(expected, &format!("{script}; {main}; link {line}"), true);
    }
}

#[test]
fn libraries_load_as_in_the_stock_link_where_lto_decides_which_are_needed() {
    // `libg` loads `liba`, and has referred to `fee` before the link meets it.
    let script = "FLAGS=-fsemantic-interposition
                  object a 'int f(void) { return 1; } int fee(void) { return 0; }'; $CC -shared a.o -o liba.so
                  object b 'int f(void) { return 2; } int tax(void) { return 0; }'; $CC -shared b.o -o libb.so
                  object g 'int g(void) { return fee() + f(); }'; $CC -shared g.o -L. -la -Wl,-rpath,$PWD -o libg.so
                  link() { $CC $FLAGS -L. -Wl,--as-needed,-rpath,$PWD main.o \"$@\" -o job; }";
    let dead = "'int unused(void) { return fee(); }'";
    for (expected, lto, sum, line) in [
        ("2", "-flto", "g()", "-lg -la -Wl,--no-as-needed -lb"),
        ("2", "-flto=thin", "g() + tax()", "-lg -la -lb"),
        ("1", "-flto", "g() + fee() + tax()", "-lg -la -lb"),
    ] {
        assert_prints(expected, &format!("{script}; FLAGS={lto}; main '{sum}' {dead}; link {line}"), true);
    }
}

#[test]
fn a_symbolic_library_keeps_its_exceptions() {
    for exception in ["--dynamic-list=list", "--export-dynamic-symbol=scale"] {
        let script = format!(
            "object lib 'int scale = 1, other = 10; int f(void) {{ return scale * other; }}'; echo '{{ scale; }};' > list
             $CC -shared lib.o -Wl,-Bsymbolic,{exception} -o lib.so
             main 'f()' 'int scale = 3, other = 7;'; $CC main.o $PWD/lib.so -o job
             test $(./job) = 30; test $CC = clang-22 || farside tune -l lib.so -- ./job > log"
        );
        assert_prints("30", &script, false);
    }
}

#[test]
fn a_library_that_a_script_names_is_dropped_too() {
    let script = "main '(int)ldexp(1.5, power)' 'double ldexp(double, int); int power = 1;'";
    assert_prints("3", &format!("{script}; $CC -Wl,--as-needed -lm main.o -o job"), true);
}
