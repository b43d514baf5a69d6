//! Keeps the first link's machine code wherever the compiler was [free to choose](Module::is_loose) floating-point results.

use std::collections::{HashMap, HashSet};
use std::fs;

use anyhow::Result;
use farside_pass::Module;
use farside_plan::Obstacle;
use rayon::prelude::*;

use super::{Input, Relink};
use crate::link::{member, passes};

impl Relink {
    /// Takes their bitcode from the objects that are loose. If the first link compiled one, that goes for all objects: only the same
    /// link generates the same code again.
    pub(super) fn keep_loose_code(&mut self) -> Result<()> {
        let look = |input: &Input| {
            let Some(path) = input.bitcode.as_ref().filter(|_| !input.is_lazy) else { return Ok([false; 3]) };
            let module = Module::parse(&fs::read(path)?)?;
            // Whether the stock build inlines after this bitcode was saved.
            let is_inlined =
                input.was_bitcode && !input.is_rust || input.flags.iter().any(|flag| flag == member::UNOPTIMISED_FLAG);
            Ok([
                module.is_loose() || !input.was_bitcode && passes::may_have_fused(&module, &input.flags),
                is_inlined && module.may_become_loose(),
                is_inlined && farside_pass::has_floats(&module),
            ])
        };
        let found: Vec<_> = self.inputs.par_iter().map(look).collect::<Result<_>>()?;
        let (inlines_floats, mut lto_is_loose) = (found.iter().any(|&[.., has_floats]| has_floats), false);
        for (input, [is_loose, may_become_loose, _]) in self.inputs.iter_mut().zip(found) {
            if is_loose || may_become_loose && inlines_floats {
                let object = input.given_name.clone();
                self.kept_as_built
                    .push((object.clone(), Obstacle::LooseArithmetic { object, has_lto: input.was_bitcode }));
                input.bitcode = None;
                lto_is_loose |= input.was_bitcode;
            }
        }
        if lto_is_loose {
            self.inputs.iter_mut().for_each(|input| (input.bitcode, input.was_bitcode) = (None, false));
        }
        Ok(())
    }

    /// The inline functions of which the link takes a copy that is not compiled again. That may have been built with other flags, and
    /// round otherwise than the copies that we have as bitcode.
    pub(super) fn copies_in_machine_code(&self) -> Result<HashSet<String>> {
        let mut is_kept = HashMap::new();
        for input in self.inputs.iter().filter(|input| !input.is_lazy && !input.is_rust) {
            for name in member::copies(&fs::read(self.folder().join(&input.name))?) {
                is_kept.entry(name).or_insert(input.bitcode.is_none());
            }
        }
        Ok(is_kept.into_iter().filter_map(|(name, is_kept)| is_kept.then_some(name)).collect())
    }
}
