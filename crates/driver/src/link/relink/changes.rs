//! Tells what has changed since the first link from what the optimiser has changed.
//!
//! The optimiser adds and drops imports, and so does an upgraded shared library. The first link is made again to see which it was:
//! nothing but the libraries can make that differ.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Result, bail};
use farside_pass::Module;
use object::{Object, ObjectSection};

use super::Relink;
use crate::link::{Interface, member};

impl Relink {
    /// Fails if the file with the interface `second` lacks a section that was added after the first link, or if one of its symbols
    /// would reach another definition than it does in the first link's file.
    pub(super) fn check_changes(&self, second: &Interface) -> Result<()> {
        let gained: BTreeSet<_> = second.imports_beyond(&self.first).collect();
        let dropped: BTreeSet<_> = self.first.imports_beyond(second).collect();
        let mut lost: BTreeSet<_> = self.first.own_sections.difference(&second.own_sections).cloned().collect();
        let mut suspects = BTreeSet::new();
        for input in &self.inputs {
            let contents = fs::read(self.folder().join(&input.name))?;
            if let Ok(file) = object::File::parse(&*contents) {
                lost.retain(|name| file.sections().all(|section| section.name() != Ok(name)));
            }
            if !input.is_lazy && !input.may_differ {
                let (wanted, defined) = symbols(&contents)?;
                suspects.extend(wanted.into_iter().filter(|name| gained.contains(&**name)));
                suspects.extend(defined.into_iter().filter(|name| dropped.contains(&**name)));
            }
        }
        if let Some(name) = lost.first() {
            bail!("it would lose its section {name}; tune it first, and then add that");
        }
        if !suspects.is_empty() {
            // The line lacks a library that has been exchanged in the linked file.
            let line = [&self.first_line[..], &["--unresolved-symbols=ignore-all".into()]].concat();
            let again = Interface::of(&fs::read(self.link_as("again", &line)?)?)?;
            if let Some(name) = again.imports_beyond(&self.first).find(|&name| suspects.contains(name)) {
                bail!("a shared library has gained {name}, which would replace the program's own; link it again");
            }
            if let Some(name) = self.first.imports_beyond(&again).find(|&name| suspects.contains(name)) {
                bail!("a shared library has lost {name}, and an archive's would replace it; link it again");
            }
        }
        self.check_first_versions(second)
    }

    /// The loader gives an import without a version the oldest one, and a linker the newest.
    fn check_first_versions(&self, second: &Interface) -> Result<()> {
        let versioned: Vec<_> = second.imports_versioned_since(&self.first).collect();
        for path in self.libraries.iter().filter(|_| !versioned.is_empty()) {
            let library = Interface::of(&fs::read(path)?)?;
            if let Some(name) = versioned.iter().find(|&&name| library.superseded.contains(name)) {
                bail!("{} has gained versions of {name}, and it would use the newest; link it again", path.display());
            }
        }
        Ok(())
    }
}

/// The symbols that an object may take from other files, and those that it defines.
fn symbols(contents: &[u8]) -> Result<(Vec<String>, Vec<String>)> {
    if member::is_bitcode(contents) {
        let module = Module::parse(contents)?;
        return Ok((module.symbol_names(), module.defined_names()));
    }
    Ok((member::wanted(contents), member::definitions(contents).into_iter().map(|(name, _)| name).collect()))
}
