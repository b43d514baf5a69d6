//! Small tables that loops compute from constants. The stock compiler computes some of their entries itself, and rounds those otherwise.

use fastrand::Rng;

use super::pick;

const TABLES: usize = 24;

/// Adds functions that each fill a table to `lines`, and statements that print digests of the tables to `main`.
pub fn write(rng: &mut Rng, lines: &mut Vec<String>, main: &mut Vec<String>) {
    for number in 0..TABLES {
        let (length, element) =
            (pick(rng, &[3, 8, 16, 24, 31, 32, 32, 40, 64]), pick(rng, &["double", "double", "float"]));
        let (suffix, function) = (if element == "float" { "f" } else { "" }, pick(rng, &["sin", "cos", "exp", "tanh"]));
        let listed = (8..8 + length).map(|value: u32| value.to_string()).collect::<Vec<_>>().join(", ");
        let source = match rng.u8(..3) {
            0 => format!("static const int from[] = {{{listed}}};"),
            1 => format!("int from[] = {{{listed}}};"),
            _ => format!("int from[{length}]; for (int i = 0; i < {length}; i++) from[i] = i + 8;"),
        };
        let term = pick(rng, &["i", "from[i]"]);
        let entry = match rng.u8(..6) {
            0 | 1 => format!("{term} * .1{suffix} - 1"),
            2 => format!("from[i] * .1{suffix} - from[i - 1] * .1{suffix}"),
            3 => format!("unknown + {term} * .1{suffix}"),
            4 => format!("__builtin_pow{suffix}(unknown, {term} * .5{suffix} - 5)"),
            _ => format!("__builtin_{function}{suffix}({term} * .37{suffix})"),
        };
        lines.extend([
            format!("__attribute__((noinline)) void table{number}({element} *to, {element} unknown) {{"),
            source,
            format!("for (int i = 1; i < {length}; i++) to[i] = {entry};"),
            "}".to_owned(),
        ]);
        main.extend([
            format!("static {element} entries{number}[64];"),
            format!("table{number}(entries{number}, .7331);"),
            format!(
                r#"__builtin_printf("table {number}: %lx\n", peek((u8 *)entries{number}, sizeof entries{number}));"#
            ),
        ]);
    }
}
