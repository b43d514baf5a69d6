//! Takes a program's modules through the pass, in parallel.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result};
use farside_pass::Module;

use crate::link::{Unit, in_parallel};

/// A program in the form that both the profiled build and the tuned one start from.
pub struct Canonical<'a> {
    units: Vec<Unit>,
    /// Names that more than one module gives to a function.
    clashes: HashSet<String>,
    /// The names of all the functions that the program defines.
    defined: HashSet<String>,
    keep: Option<&'a Path>,
}

impl<'a> Canonical<'a> {
    /// Canonicalises `units`. From here on, each stage's IR is written to `keep`.
    pub fn new(units: &[Unit], keep: Option<&'a Path>) -> Result<Self> {
        let (units, names): (_, Vec<_>) = in_parallel(units, |unit| {
            let module = Module::parse(&unit.contents)?;
            snapshot(keep, unit, "0-input", &module)?;
            farside_pass::canonicalise(&module)?;
            Ok((module.to_bitcode(), module.function_names()))
        })?;
        let mut seen = HashSet::new();
        let clashes = names.iter().flatten().filter(|&name| !seen.insert(name)).cloned().collect();
        Ok(Self { units, clashes, defined: names.into_iter().flatten().collect(), keep })
    }

    /// Whether any module defines a function of this name.
    pub fn defines(&self, name: &str) -> bool {
        self.defined.contains(name)
    }

    /// Looks at a copy of each module.
    pub fn inspect<T: Send>(&self, look: impl Fn(&Module) -> Result<T> + Sync) -> Result<Vec<T>> {
        Ok(in_parallel(&self.units, |unit| Ok((Vec::new(), look(&self.load(unit)?)?)))?.1)
    }

    /// Makes an object of each module, once `change` has been applied to it.
    pub fn compile<T: Send>(
        &self,
        stage: Stage,
        change: impl Fn(&Module) -> Result<T> + Sync,
    ) -> Result<(Vec<Unit>, Vec<T>)> {
        in_parallel(&self.units, |unit| {
            let module = self.load(unit)?;
            snapshot(self.keep, unit, "1-canonical", &module)?;
            let result = change(&module)?;
            snapshot(self.keep, unit, &format!("2-{}", stage.name()), &module)?;
            module.verify()?;
            match stage {
                // Its outline has all the lines that a profile needs.
                Stage::Instrumented => module.strip_debug_information(),
                Stage::Rewritten => {
                    module.optimise()?;
                    snapshot(self.keep, unit, "3-rewritten-optimised", &module)?;
                }
            }
            Ok((module.into_object()?, result))
        })
    }

    /// Profiles and plans know a function by its name, so local functions that share one are told apart.
    fn load(&self, unit: &Unit) -> Result<Module> {
        let module = Module::parse(&unit.contents)?;
        module.rename_local_functions(|name| self.clashes.contains(name).then(|| format!("{name}.{}", unit.number())));
        Ok(module)
    }
}

/// Which program is being built.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// The profiled one. It is not optimised again, which would take longer than it runs.
    Instrumented,
    /// The tuned one.
    Rewritten,
}

impl Stage {
    fn name(self) -> &'static str {
        match self {
            Self::Instrumented => "instrumented",
            Self::Rewritten => "rewritten",
        }
    }
}

fn snapshot(keep: Option<&Path>, unit: &Unit, stage: &str, module: &Module) -> Result<()> {
    let Some(folder) = keep else { return Ok(()) };
    let path = folder.join(format!("{}.{stage}.ll", unit.name));
    std::fs::write(&path, module.to_text()).with_context(|| format!("cannot write {}", path.display()))
}
