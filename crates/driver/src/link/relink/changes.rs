//! Changes since the first link that only its objects can tell from the optimiser's work.

use std::collections::{BTreeSet, HashMap};
use std::fs;

use anyhow::{Result, bail};
use farside_abi::RUNTIME_LIBRARY;
use object::{Object, ObjectSection, ObjectSymbol};

use super::Relink;
use crate::link::Interface;
use crate::toolchain;

impl Relink {
    /// Fails if the file with the interface `second` lacks a section that was added after the first link. So too if an upgraded
    /// shared library now gives it a function that the first link took from an archive.
    pub(super) fn check_changes(&self, second: &Interface) -> Result<()> {
        let new: BTreeSet<_> = second.imports_beyond(&self.first).collect();
        let mut lost: BTreeSet<_> = self.first.own_sections.difference(&second.own_sections).cloned().collect();
        let (mut wanted, mut offered) = (BTreeSet::new(), HashMap::new());
        for input in &self.inputs {
            let contents = fs::read(self.folder().join(&input.name))?;
            let Ok(file) = object::File::parse(&*contents) else { continue };
            lost.retain(|name| file.sections().all(|section| section.name() != Ok(name)));
            for symbol in file.symbols().filter(|it| it.is_global() && !it.is_weak()) {
                let Some(&name) = symbol.name().ok().and_then(|name| new.get(name)) else { continue };
                match (input.is_lazy, symbol.is_undefined()) {
                    (false, true) => _ = wanted.insert(name),
                    (true, false) => _ = offered.insert(name, &input.given_name),
                    _ => {}
                }
            }
        }
        if let Some(name) = lost.first() {
            bail!("it would lose its section {name}; tune it first, and then add that");
        }
        for (name, object) in wanted.into_iter().filter_map(|name| offered.get_key_value(name)) {
            let runtime = Interface::of(&fs::read(toolchain::runtime_folder()?.join(RUNTIME_LIBRARY))?)?;
            if !runtime.symbols.contains(*name) {
                bail!("a shared library has gained {name}, which would replace that of {object}; link it again");
            }
        }
        Ok(())
    }
}
