//! Buffered loops stay right when a run breaks what the profile saw: arguments alias, a loop ends early, a call
//! reads, writes or throws, an allocation is refused, another thread synchronises, a table grows.

use farside_e2e::{Cluster, Program, Run, command};

#[test]
fn loops_tuned_on_a_kind_input_survive_a_cruel_one() {
    let program = Program::compile("slow_paths.cpp", &["-std=c++17"]);
    let tuned = program.tune(&["kind"]);
    let explanation = command("farside").arg("explain").arg(&tuned).success();
    let source = include_str!("../../../programs/slow_paths.cpp");
    for (kind, statement) in [
        ("combining", "to[i] = from[i] * 3"),
        ("stream", "to[i] = from[i] * 3"),
        ("combining", "to[i] = from[i] + 5"),
        ("combining", "to[i] = from[i] ^ i"),
        ("combining", "row[2] = *stamp + i"),
        ("combining", "to[i] = mix(~i)"),
        ("combining", "to[i] = mix(i)"),
        ("stream", "sum += from[i]"),
        ("gather", "counts[key] += i"),
    ] {
        let place =
            format!("slow_paths.cpp:{},", 1 + source.lines().position(|line| line.contains(statement)).unwrap());
        let is_buffered = explanation.lines().any(|line| line.trim_start().starts_with(kind) && line.contains(&place));
        assert!(is_buffered, "`{statement}` has no {kind} section, so this test would prove nothing:\n{explanation}");
    }

    let cluster = Cluster::start(4, "256MiB");
    for input in ["kind", "cruel"] {
        let output = cluster.run(&["--local-memory", "48MiB"], &tuned).arg(input).success();
        assert_eq!(output, program.stock_output(&[input]), "on the {input} input");
    }
}
