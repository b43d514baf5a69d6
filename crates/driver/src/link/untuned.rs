//! What analysis alone can do for a program that is never tuned: a hint before each loop that sweeps an array.

use anyhow::{Result, ensure};
use farside_pass::{Cycles, Module};

use super::line::{self, REPORTS, Word};
use super::{Bundle, Interface, ORDINARY_IMPORT_INSTRUCTIONS, Part, Relink, in_parallel, member, replace};

/// Replaces the program that `words` have linked by one with hints, and with `stored` as its bundle.
///
/// It stays as it is if there is nothing to hint at, or if the user wants a link of lld's own.
/// A large program goes without hints too, and so does one with unoptimised bitcode: compiling it all again would double its build's time.
pub fn add_hints(bundle: Bundle, stored: &[u8], words: &[Word]) -> Result<()> {
    let is_for_debugging = line::values(words, &["plugin-opt"]).any(|option| option == "O0" || option == "O1");
    let is_dear = |part: &Part| matches!(part, Part::Object { contents, .. } if member::is_unoptimised(contents));
    if is_for_debugging
        || bundle.parts.iter().any(is_dear)
        || line::values(words, REPORTS).next().is_some()
        || bundle.is_large()
    {
        return Ok(());
    }
    let output = line::output(words);
    let is_lto = line::values(words, &["fat-lto-objects"]).next().is_some();
    let libraries = bundle.libraries();
    let mut relink = Relink::unpack(bundle, Interface::of(&std::fs::read(output)?)?, &libraries)?;
    ensure!(!relink.has_open_calls_in_lto()?, "finding out what that link computed would treble its time");
    // An untuned program sees no further between files than its stock build.
    let sees_across = relink.compiled_bitcode();
    if sees_across {
        relink.compile_only_bitcode();
    } else {
        relink.keep_files_apart();
    }
    let (mut units, found) = in_parallel(&relink.resolve(ORDINARY_IMPORT_INSTRUCTIONS)?, |unit| {
        let module = Module::parse(&unit.contents)?;
        ensure!(!farside_pass::may_round_otherwise(&module), "its sums might not be those of the stock build");
        module.run_passes("function(loop-simplify)")?;
        let is_hinted = farside_pass::hint_sweeps(&module);
        module.verify()?;
        Ok((module.to_bitcode(), (is_hinted, Cycles::likely_calls_of(&module))))
    })?;
    let (mut hinted, calls): (Vec<_>, Vec<_>) = found.into_iter().unzip();
    // Compiled again, a recursion may have larger frames, and an untuned program has no larger stacks.
    let cycles = Cycles::new(&calls);
    if sees_across && is_lto {
        for unit in &units {
            ensure!(!cycles.pass_through(&Module::parse(&unit.contents)?), "no module can keep its code by itself");
        }
    } else if !sees_across {
        let mut changed = Vec::new();
        for (unit, _) in units.into_iter().zip(hinted).filter(|&(_, is_hinted)| is_hinted) {
            if !cycles.pass_through(&Module::parse(&unit.contents)?) {
                changed.push(unit);
            }
        }
        relink.compile_only(&changed);
        (hinted, units) = (vec![true; changed.len()], changed);
    }
    if !hinted.contains(&true) {
        return Ok(());
    }
    let (objects, _) = in_parallel(&units, |unit| {
        let module = Module::parse(&unit.contents)?;
        // With LTO the stock build too inlines between files.
        if is_lto {
            farside_pass::limit_frames(&module)
        } else {
            farside_pass::keep_frames(&module)
        }
        module.optimise()?;
        Ok((module.into_object()?, ()))
    })?;
    Ok(replace(output, &relink.link(&objects, &[(Bundle::SECTION, stored)])?)?)
}
