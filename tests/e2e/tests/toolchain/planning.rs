//! A real profile leads to the right sites and sections, and `farside explain` says so.

use farside_e2e::{Program, Run, command, root};

#[test]
fn each_pattern_gets_its_section() {
    let program = Program::compile("patterns.c", &[]);
    let tuned = program.tune(&[]);
    assert_eq!(command(&tuned).success(), program.stock_output(&[]));

    let explanation = command("farside").arg("explain").arg(&tuned).success();
    let source = std::fs::read_to_string(root().join("tests/programs/patterns.c")).unwrap();
    for (number, line) in (1..).zip(source.lines()) {
        let expected = match line.rsplit_once("; // ").map(|(_, note)| note.strip_prefix("plan: ").ok_or(note)) {
            Some(Ok("none")) => format!("\npatterns.c:{number}: 5.9% of far accesses\n  The access to"),
            Some(Ok(kind)) => format!("{kind:9} at patterns.c:{number},"),
            Some(Err("site")) => format!("\npatterns.c:{number} "),
            _ => continue,
        };
        assert!(explanation.contains(&expected), "no {expected:?} in:\n{explanation}");
    }
}
