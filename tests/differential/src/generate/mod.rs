//! Writes random programs that have no data race and no undefined behaviour, and so have one right output.
//!
//! A program makes a few arrays, then runs phases over them, each on one to four threads. A phase is some rounds, with
//! a barrier after each; a round is some loop nests. Then come a phase of [idioms](idiom), in half of the C programs
//! one under OpenMP, and one of [lookups](lookup). A program prints what each thread computed, and a digest of each array.
//!
//! Then it makes two new arrays, for what has gone wrong before: loops that take [turns] at sectors, [hazards](hazard) for
//! runahead slices, [exits](exit) from the middle of a loop, and [flags](flag) that another thread waits for.
//!
//! A second family of programs is shorter, and is C and C++ at once. Its phases have other [shapes](shape), and it ends with some [tables](table), a [sort] and vectors that [grow](growth).

mod dialect;
mod exit;
mod flag;
mod growth;
mod hazard;
mod idiom;
mod index;
mod layout;
mod lookup;
mod phase;
mod shape;
mod sort;
mod statement;
mod table;
mod turns;

use fastrand::Rng;

pub use dialect::Dialect;
use layout::Array;
pub use layout::pick;
use phase::Style;

/// The C source that every program links.
pub const SUPPORT: &str =
    concat!(include_str!("support.c"), include_str!("hazards.c"), include_str!("exits.c"), include_str!("janitor.c"));

/// A kind of generated program.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Family {
    /// C and Rust, with threads, and loops for every kind of section
    Loops,
    /// C and C++, with many shapes of control flow, at every level of optimisation, and in libraries
    Shapes,
}

/// The source of the program with this seed.
pub fn program(seed: u64, dialect: Dialect) -> String {
    let mut rng = Rng::with_seed(seed);
    let arrays: Vec<_> = (0..rng.usize(2..=4)).map(|_| Array::random(&mut rng)).collect();
    let make = |rng: &mut Rng, number: usize| {
        let contents = if rng.u8(..6) == 0 { 0 } else { rng.u32(1..) };
        format!("make({number}, {}, {contents});", arrays[number].length * arrays[number].record_bytes())
    };

    let mut lines: Vec<_> = arrays.iter().enumerate().map(|(number, array)| dialect.record(number, array)).collect();
    let mut main = vec!["start();".to_owned()];
    main.extend((0..arrays.len()).map(|number| make(&mut rng, number)));
    let mut styles: Vec<_> = (0..rng.u64(3..=7)).map(|_| Style::Free).collect();
    styles.push(Style::Idioms);
    styles.extend((dialect == Dialect::C && seed.is_multiple_of(2)).then_some(Style::Team));
    styles.push(Style::Lookups);
    for (number, style) in (0..).zip(styles) {
        let array = rng.usize(..arrays.len());
        match rng.u8(..12) {
            0 => main.extend([format!("digest({array});"), make(&mut rng, array)]),
            1 => main.push(format!("relocate({array});")),
            2 => main.push(format!("digest({array});")),
            _ => {}
        }
        main.extend((rng.u8(..3) > 0).then(|| "evict();".to_owned()));
        let (body, call) = phase::write(number, &arrays, dialect, style, rng.fork());
        lines.extend(body);
        main.extend(call);
    }
    main.extend((0..arrays.len()).map(|number| format!("digest({number});")));
    main.push("digest_counters();".into());
    second_half(&mut rng, arrays, dialect, &mut lines, &mut main);

    let [open, close] = dialect.main().map(str::to_owned);
    lines.extend([open].into_iter().chain(main).chain([close]));
    dialect.prelude().to_owned() + &indent(&lines)
}

/// The source of the program of shapes with this seed.
pub fn program_of_shapes(seed: u64, is_cpp: bool) -> String {
    let (mut rng, dialect) = (Rng::with_seed(seed), Dialect::C);
    let arrays = [Array::random(&mut rng), Array::large(&mut rng)];
    let (mut lines, mut main) = (Vec::new(), vec!["start();".to_owned()]);
    for (number, array) in arrays.iter().enumerate() {
        lines.push(dialect.record(number, array));
        main.push(format!("make({number}, {}, {});", array.length * array.record_bytes(), rng.u32(1..)));
    }
    for number in 0..5 {
        let (body, call) = phase::write(number, &arrays, dialect, Style::Shapes, rng.fork());
        lines.extend(body);
        main.extend(["evict();".to_owned()].into_iter().chain(call));
    }
    table::write(&mut rng, &mut lines, &mut main);
    sort::write(&mut rng, &mut lines, &mut main);
    growth::write(&mut rng, &mut lines, &mut main);
    main.extend(["digest(0), digest(1);", "return 0;"].map(str::to_owned));
    let [open, close] = dialect.main().map(str::to_owned);
    lines.extend([open].into_iter().chain(main).chain([close]));
    let text = [dialect.prelude(), include_str!("shapes.c"), &indent(&lines)].concat();
    if is_cpp { format!("{}extern \"C\" {{\n{text}}}\n", include_str!("prelude.cpp")) } else { text }
}

/// Frees the arrays, and adds the phases that need a large one to the `lines` of functions and to those of `main`.
fn second_half(
    rng: &mut Rng,
    mut arrays: Vec<Array>,
    dialect: Dialect,
    lines: &mut Vec<String>,
    main: &mut Vec<String>,
) {
    /// The first half has fewer phases than this.
    const FIRST_PHASE: u64 = 20;
    main.extend((0..arrays.len()).map(|number| format!("make({number}, 0, 0);")));
    for array in [Array::random(rng), Array::large(rng)] {
        lines.push(dialect.record(arrays.len(), &array));
        main.push(format!("make({}, {}, {});", arrays.len(), array.length * array.record_bytes(), rng.u32(1..)));
        arrays.push(array);
    }
    let large = arrays.len() - 1;
    let exits = (dialect == Dialect::C).then_some(Style::Exit);
    let styles = [Style::Turns].into_iter().chain(exits).chain([Style::Hazards, Style::Flags]);
    for (number, style) in (FIRST_PHASE..).zip(styles) {
        match style {
            Style::Hazards => main.push(format!("make_hazards({});", u8::from(rng.bool()))),
            Style::Flags => {
                let bytes = arrays[large].length * arrays[large].record_bytes();
                main.extend([large - 1, large].map(|array| format!("digest({array});")));
                main.push(format!("make({large}, {bytes}, 0);"));
            }
            _ => main.push("evict();".to_owned()),
        }
        let (body, call) = phase::write(number, &arrays, dialect, style, rng.fork());
        lines.extend(body);
        main.extend(call);
    }
}

fn indent(lines: &[String]) -> String {
    let mut text = String::new();
    let mut depth = 0;
    for line in lines {
        depth -= usize::from(line.starts_with('}'));
        text.extend(["    ".repeat(depth).as_str(), line, "\n"]);
        depth += usize::from(line.ends_with('{'));
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_names_one_program() {
        for seed in 0..500 {
            assert_eq!(program(seed, Dialect::C), program(seed, Dialect::C));
            assert_ne!(program(seed, Dialect::Rust), program(seed + 1, Dialect::Rust));
        }
    }
}
