//! What the pass must know of the first link to keep the stock build's frames.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

use super::{MERGED, Relink};
use crate::link::passes::{Passes, lto_level, optimises};
use crate::link::{Interface, member};

impl Relink {
    /// The symbols that code without bitcode can name: other files, and the objects that keep their machine code.
    pub fn exposed(&self) -> Result<HashSet<String>> {
        let mut names: HashSet<_> = self.first.symbols.iter().cloned().collect();
        for input in self.inputs.iter().filter(|input| !input.is_lazy && input.bitcode.is_none()) {
            names.extend(member::wanted(&fs::read(self.folder().join(&input.name))?));
        }
        // Only the start of the program calls it.
        names.remove("main");
        Ok(names)
    }

    /// Whether a tuned executable can have all its functions bound as it starts. The loader takes kilobytes of stack to bind one at its
    /// first call, and tuning may remove a call, so that the first is on a fiber. The outcome is the same if all are defined by then.
    pub(super) fn binds_at_start(&self, runtime: &Path) -> bool {
        let paths = self.libraries.iter().map(PathBuf::as_path).chain([runtime]);
        let libraries: Vec<_> = paths.filter_map(|path| Interface::of(&fs::read(path).ok()?).ok()).collect();
        self.first.can_bind_at_start(&libraries)
    }

    /// Whether the first link compiled the module of this name.
    pub fn has_compiled(&self, name: &str) -> bool {
        !self.fat_objects().any(|(input, _)| input.name == name)
    }

    /// The passes that follow the last inlining in the stock build, by the name of each module that has any.
    pub fn last_passes(&self) -> Result<HashMap<String, String>> {
        let (passes, of_lto) = (Passes::default(), vec![format!("-{}", lto_level(&self.rest))]);
        let modules = self.inputs.iter().filter(|input| input.bitcode.is_some());
        let flags = modules.map(|input| (&*input.name, if input.was_bitcode { &of_lto } else { &input.flags }));
        let optimised = flags.chain([(MERGED, &of_lto)]).filter(|(_, flags)| optimises(flags));
        optimised.map(|(name, flags)| Ok((name.to_owned(), passes.under(flags)?))).collect()
    }
}
