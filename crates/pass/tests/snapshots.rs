//! What the pass makes of small functions. Each file in `snapshots/` holds its input, and then the expected output.
//! `BLESS=1 cargo test -p farside-pass` rewrites the outputs.
//!
//! The input has one instruction to a line, and carries its own plan in comments:
//!
//! - after an access, `; plan: PATTERN [NUMBER] [in OBJECT] [from PATTERN]`;
//! - after a call, `; plan: often` (else it never ran);
//! - after a loop's header, `; plan: trips NUMBER`, `; plan: nest`, or both; or `; plan: never`.
//!
//! `; holds: TEXT` and `; lacks: TEXT` state what matters about the output, so that a careless blessing fails too.
//! `; defines: SYMBOL` says that the program has its own.

use std::fmt::Write;
use std::{env, fs, path::Path};

use farside_pass::Module;
use farside_plan::{
    AccessPlan, CallPlan, FunctionId, FunctionPlan, Location, LoopPlan, Outcome, Pattern, Plan, SiteId,
};

const DIVIDER: &str = "\n; ---- Output ----\n";
const TARGET: &str = "target datalayout = \"e-m:e-i64:64-i128:128-n8:16:32:64-S128\"\n\
                      target triple = \"x86_64-unknown-linux-gnu\"\n";
const COUNT: u64 = 1 << 24;
/// Enough for a frame, but too few for strips, which would double each output.
const USUAL_TRIPS: u64 = 5;

#[test]
fn outputs_are_as_recorded() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/snapshots");
    let mut failures = Vec::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let (text, name) = (fs::read_to_string(&path).unwrap(), path.file_name().unwrap().display().to_string());
        let (input, recorded) = text.split_once(DIVIDER).unwrap_or((&text, ""));
        let output = transform(input);
        failures.extend(
            directives(input, "holds").filter(|it| !output.contains(it)).map(|it| format!("{name} lacks {it}")),
        );
        failures
            .extend(directives(input, "lacks").filter(|it| output.contains(it)).map(|it| format!("{name} holds {it}")));
        failures
            .extend(effects_in_runaheads(&output).map(|line| format!("a runahead of {name} has an effect: {line}")));
        if env::var_os("BLESS").is_some() {
            fs::write(&path, format!("{input}{DIVIDER}{output}")).unwrap();
        } else if output != recorded {
            failures.push(format!("{name} has changed:\n{output}"));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// The lines of runahead slices that could be seen from outside, or that promise the optimiser something about a guessed value.
fn effects_in_runaheads(output: &str) -> impl Iterator<Item = &str> {
    const FORBIDDEN: [&str; 15] = [
        "volatile",
        "atomic",
        "cmpxchg",
        "fence",
        "asm",
        "invoke",
        "unreachable",
        "llvm.assume",
        "llvm.trap",
        "stacksave",
        "noundef",
        "!range",
        "!nonnull",
        "!align",
        "dereferenceable",
    ];
    let is_known_call = |line: &str| ["@farside.", "@llvm.", "@_ZSt11_Hash_bytes"].iter().any(|it| line.contains(it));
    let runaheads =
        output.split("\ndefine ").filter(|text| text.lines().next().is_some_and(|it| it.contains(".runahead")));
    runaheads.flat_map(|runahead| runahead.lines().skip(1)).filter(move |line| {
        FORBIDDEN.iter().any(|word| line.contains(word)) || line.contains("call ") && !is_known_call(line)
    })
}

fn directives<'a>(input: &'a str, name: &str) -> impl Iterator<Item = &'a str> {
    let prefix = format!("; {name}: ");
    input.lines().filter_map(move |line| line.strip_prefix(&prefix))
}

fn transform(input: &str) -> String {
    let module = Module::parse(format!("{TARGET}{input}").as_bytes()).unwrap();
    let mut output = String::new();
    let defines = |name: &str| directives(input, "defines").any(|defined| defined == name);
    for remark in farside_pass::rewrite(&module, &plan(input), &defines, || ()).unwrap() {
        match remark.outcome {
            Outcome::LeftAlone { accesses, obstacle } => {
                writeln!(output, "; left alone: {accesses:?} {obstacle:?}").unwrap()
            }
            Outcome::Rewritten(sections) => sections.iter().for_each(|section| {
                let fields =
                    if section.fields.is_empty() { String::new() } else { format!(" of {:?}", section.fields) };
                let why = section.obstacle.as_ref().map(|why| format!(" because {why:?}")).unwrap_or_default();
                writeln!(output, "; {:?} {:?}{fields}{why}", section.kind, section.accesses).unwrap();
            }),
        }
    }
    module.verify().unwrap();
    module.run_passes("function(mem2reg,simplifycfg<no-speculate-blocks>,adce),globaldce").unwrap();
    output += &essentials(&module.to_text());
    module.optimise().unwrap();
    module.verify().unwrap();
    output
}

/// The tables and the functions, without the fast paths' bodies or the untouched versions of loops.
fn essentials(module: &str) -> String {
    let (mut kept, mut in_function, mut in_plain) = (String::new(), false, false);
    for line in module.lines().filter(|line| !line.is_empty()) {
        let line = line.split_once("  ; preds").map_or(line, |(label, _)| label.trim_end());
        if line.starts_with("@farside.sections") || line.starts_with("@farside.accesses") {
            let (name, rows) = (line.split(' ').next().unwrap(), line.split("} {").skip(1));
            let rows: Vec<_> = rows.map(|row| row.split(['}', '@']).next().unwrap().replace("i32 ", "")).collect();
            let rows: Vec<_> =
                rows.iter().map(|row| row.trim().trim_end_matches(", ptr").replace("float ", "")).collect();
            writeln!(kept, "; {name}: ({})", rows.join(") (")).unwrap();
        }
        in_function |= line.starts_with("define") && !line.contains("@farside.");
        if !line.starts_with(' ') {
            in_plain = line.starts_with("plain");
        }
        if in_function && !in_plain {
            writeln!(kept, "{line}").unwrap();
        }
        in_function &= line != "}";
    }
    kept
}

fn plan(input: &str) -> Plan {
    let mut plan = Plan::default();
    for definition in input.split("\ndefine ").skip(1) {
        let symbol = definition.split(['@', '(']).nth(1).unwrap();
        let mut function = FunctionPlan { symbol: symbol.into(), entries: 1, ..FunctionPlan::default() };
        let mut ordinal = 0;
        for line in definition.lines().skip(1).take_while(|&line| line != "}") {
            let words: Vec<_> = line.split_once("; plan: ").map_or(Vec::new(), |(_, words)| words.split(' ').collect());
            if !line.starts_with(' ') {
                let trips = after(&words, "trips").map_or(USUAL_TRIPS, |trips| trips[0].parse().unwrap());
                let iterations = if words == ["never"] { 0 } else { COUNT };
                let nest = words.contains(&"nest");
                let runs = LoopPlan { entries: iterations / trips, iterations, nest, ..LoopPlan::default() };
                function.loops.insert(ordinal, runs);
                continue;
            }
            if words == ["often"] {
                function.calls.insert(ordinal, CallPlan { count: COUNT, ..CallPlan::default() });
            } else if !words.is_empty() {
                function.accesses.insert(ordinal, access(&words, ordinal));
            }
            ordinal += 1;
        }
        plan.functions.insert(FunctionId::new(symbol), function);
    }
    plan
}

fn after<'a>(words: &'a [&'a str], keyword: &str) -> Option<&'a [&'a str]> {
    words.iter().position(|&word| word == keyword).map(|place| &words[place + 1..])
}

fn access(words: &[&str], ordinal: u32) -> AccessPlan {
    AccessPlan {
        pattern: pattern(words),
        source_pattern: after(words, "from").map(pattern),
        site: SiteId(0),
        group: after(words, "in").map_or(1000 + ordinal, |object| object[0].bytes().map(u32::from).sum()),
        source_group: 2000 + ordinal,
        count: COUNT,
        inferred: false,
        density: 1.0,
        obstacle: None,
        location: Location::default(),
    }
}

fn pattern(words: &[&str]) -> Pattern {
    let number = words.get(1).and_then(|word| word.parse().ok()).unwrap_or(1);
    match words[0] {
        "tile" => Pattern::SWEEP,
        "wander" => Pattern::Tile { range_share: 0.001, random: false, backward: false },
        "random" => Pattern::Tile { range_share: 0.0, random: true, backward: false },
        "stream" => Pattern::Stream { backward: false },
        "fields" => Pattern::Fields { stride: number },
        "combining" => Pattern::Combining { count: number },
        "gather" => Pattern::Gather { writes: false, line_bytes: number },
        "scatter" => Pattern::Scatter,
        "shared" => Pattern::Shared,
        other => panic!("no pattern is called {other}"),
    }
}
