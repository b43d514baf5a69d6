//! Keeps the floating-point arithmetic of a second link to that of the first.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use farside_pass::Module;
use object::{Object, ObjectSymbol};
use rayon::prelude::*;

use super::{Input, MERGED, ORDINARY_IMPORT_INSTRUCTIONS, Relink};
use crate::link::passes::{self, Passes};
use crate::link::unit::{Unit, in_parallel, pool};
use crate::link::{line, member};

impl Relink {
    /// The objects that were linked as machine code and will be compiled again, and their bitcode. What the first link compiled, it has
    /// also inlined between files.
    pub(super) fn fat_objects(&self) -> impl Iterator<Item = (&Input, &PathBuf)> {
        let had_code = self.inputs.iter().filter(|input| !input.was_bitcode && !input.is_lazy);
        had_code.filter_map(|input| Some((input, input.bitcode.as_ref()?)))
    }

    /// Puts what the compiler computed after saving their bitcode into that.
    pub(super) fn restore_folded_calls(&self) -> Result<()> {
        let (passes, objects) = (Passes::default(), self.fat_objects().collect::<Vec<_>>());
        let restore = |(input, bitcode): (&Input, &PathBuf)| {
            if input.flags.iter().any(|flag| flag == member::UNOPTIMISED_FLAG) {
                passes::run_all(bitcode, &input.flags)
            } else {
                passes.restore_folded_calls(bitcode, &input.flags)
            }
        };
        pool()?.install(|| objects.into_par_iter().try_for_each(restore))
    }

    /// Lets each object with floating-point numbers stand alone, unless the first link has inlined it too.
    ///
    /// LLVM merges, moves, folds and drops the arithmetic that it can see, as if nobody set the rounding mode or read the flags, and lets
    /// one file's `-ffast-math` fold another's test for NaN. In the stock build a call to another file prevents all that. Any library may
    /// come to set the mode, even after the tuning, so those calls always stay.
    ///
    /// If an object that the first link did inline has such numbers, all the others stand alone. Rust knows only the usual mode.
    pub(super) fn keep_arithmetic_apart(&mut self) -> Result<()> {
        let is_meant = |input: &Input| !input.is_rust && !input.is_lazy;
        if !self.fat_objects().any(|(input, _)| is_meant(input)) {
            return Ok(());
        }
        let look = |input: &Input| match input.bitcode.as_ref().filter(|_| is_meant(input)) {
            Some(path) => Ok(farside_pass::has_floats(&Module::parse(&fs::read(path)?)?)),
            None => Ok(false),
        };
        let found: Vec<_> = self.inputs.par_iter().map(look).collect::<Result<_>>()?;
        let lto_has_floats = self.inputs.iter().zip(&found).any(|(input, &has_floats)| input.was_bitcode && has_floats);
        for (input, has_floats) in self.inputs.iter_mut().zip(found) {
            input.stands_alone |= is_meant(input) && !input.was_bitcode && (has_floats || lto_has_floats);
        }
        Ok(())
    }

    /// The copies of inline functions that only one object names, and no assembly, option or other file. ThinLTO would make them private.
    pub(super) fn unshared_copies(&self) -> Result<HashSet<String>> {
        let names = |input: &Input| {
            let contents = fs::read(self.folder().join(&input.name))?;
            let machine_code = object::File::parse(&*contents);
            let symbols = machine_code.iter().flat_map(|file| file.symbols()).filter(|symbol| !symbol.is_local());
            let mut names: HashSet<_> = symbols.filter_map(|symbol| Some(symbol.name().ok()?.to_owned())).collect();
            let mut words = HashSet::new();
            if let Some(path) = &input.bitcode {
                let module = Module::parse(&fs::read(path)?)?;
                names.extend(module.symbol_names());
                words = module.assembly_words();
            }
            Ok(names.into_iter().chain(words).collect::<Vec<_>>())
        };
        let used = self.inputs.par_iter().filter(|input| !input.is_lazy);
        let mut mentions = HashMap::<_, usize>::new();
        for name in used.map(names).collect::<Result<Vec<_>>>()?.into_iter().flatten() {
            *mentions.entry(name).or_default() += 1;
        }
        let words = line::parse(&self.rest);
        // A script can name any symbol.
        let has_script = line::values(&words, &["script"]).next().is_some();
        let options: Vec<_> = line::values(&words, &["wrap", "defsym", "u", "undefined", "init", "fini"]).collect();
        let is_unshared = |name: &&String| {
            mentions.get(*name) == Some(&1)
                && !self.first.symbols.contains(*name)
                && !options.iter().any(|value| value.contains(*name))
        };
        Ok(self.copies.iter().filter(|_| !has_script).filter(is_unshared).cloned().collect())
    }

    /// Whether the first link compiled bitcode, and may have computed some of its arithmetic. Rust's was [settled](crate::link::crates) before that.
    pub(super) fn has_open_calls_in_lto(&self) -> Result<bool> {
        let compiled = || self.inputs.iter().filter(|input| input.was_bitcode && !input.is_lazy);
        if compiled().any(|input| input.is_rust) {
            return Ok(false);
        }
        let is_open = |input: &Input| {
            Ok(farside_pass::has_open_calls(&Module::parse(&fs::read(self.folder().join(&input.name))?)?))
        };
        compiled().par_bridge().map(is_open).try_reduce(|| false, |one, other| Ok(one || other))
    }

    /// The modules, with whatever arithmetic the first link's LTO did, and whatever replaceable code it inlined; or none, if none of that
    /// matters. They import only what they did then.
    pub(super) fn as_folded_by_lto(&self) -> Result<Option<Vec<Unit>>> {
        let units = self.import(ORDINARY_IMPORT_INSTRUCTIONS, |input| !input.was_bitcode)?;
        let had_code: HashSet<_> = self.fat_objects().map(|(input, _)| &input.name).collect();
        let (apart, units): (Vec<_>, Vec<_>) = units.into_iter().partition(|unit| had_code.contains(&unit.name));
        let level = passes::lto_level(&self.rest);
        let pipeline = |unit: &Unit| format!("{}<{level}>", if unit.name == MERGED { "lto" } else { "thinlto" });
        let binds = |unit: &Unit| {
            let may_inline = Module::parse(&unit.contents)?.may_inline(|name| self.first.replaceable.contains(name));
            Ok((Vec::new(), may_inline.then(|| unit.name.clone())))
        };
        let binding = in_parallel(&units, binds)?.1.into_iter().flatten().collect();
        Ok(passes::replay_lto(&units, pipeline, &binding)?.map(|units| units.into_iter().chain(apart).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::{Bundle, Interface};

    #[test]
    fn rusts_library_does_not_stand_alone_for_its_numbers() {
        let mut relink = Relink::empty(&Bundle::default(), Interface::default()).unwrap();
        let path = relink.write("half", b"define double @half() { ret double 0.5 }").unwrap();
        relink.inputs =
            [true, false].map(|is_rust| Input { bitcode: Some(path.clone()), is_rust, ..Input::default() }).into();
        relink.keep_arithmetic_apart().unwrap();
        assert_eq!(relink.inputs.iter().map(|input| input.stands_alone).collect::<Vec<_>>(), [false, true]);
    }
}
