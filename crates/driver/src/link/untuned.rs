//! What analysis alone can do for a program that is never tuned: a hint before each loop that sweeps an array.

use std::path::Path;

use anyhow::Result;
use farside_pass::Module;

use super::line::{self, REPORTS, Word};
use super::{Bundle, Relink, in_parallel};

/// ThinLTO's own default. With no profile to follow, more inlining would only slow the link.
pub const ORDINARY_IMPORT_INSTRUCTIONS: usize = 100;

/// Links the program that `words` describe, with hints, and with `stored` as its bundle.
///
/// Returns false, having written nothing, if there is nothing to hint at, or if the user wants a link of lld's own.
/// A large program goes without hints too: compiling it all again would double its build's time.
pub fn link(bundle: Bundle, stored: &[u8], words: &[Word]) -> Result<bool> {
    let is_for_debugging = line::values(words, &["plugin-opt"]).any(|option| option == "O0" || option == "O1");
    if is_for_debugging || line::values(words, REPORTS).next().is_some() || bundle.is_large() {
        return Ok(false);
    }
    let libraries = bundle.libraries();
    let relink = Relink::unpack(bundle, &libraries)?;
    let (units, hinted) = in_parallel(&relink.resolve(ORDINARY_IMPORT_INSTRUCTIONS)?, |unit| {
        let module = Module::parse(&unit.contents)?;
        module.run_passes("function(loop-simplify)")?;
        let is_hinted = farside_pass::hint_sweeps(&module);
        module.verify()?;
        Ok((module.to_bitcode(), is_hinted))
    })?;
    if !hinted.contains(&true) {
        return Ok(false);
    }
    let (objects, _) = in_parallel(&units, |unit| {
        let module = Module::parse(&unit.contents)?;
        module.optimise()?;
        Ok((module.into_object()?, ()))
    })?;
    let output = line::values(words, &["o", "output"]).last().unwrap_or("a.out");
    relink.link(&objects, &[(Bundle::SECTION, stored)], &[], Path::new(output))?;
    Ok(true)
}
