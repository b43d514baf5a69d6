//! A shared library may have been upgraded since the first link, and so offer what the program took from an archive.

use std::collections::HashSet;
use std::fs;

use anyhow::{Result, bail};
use object::{Object, ObjectSymbol};

use super::Relink;
use crate::link::Interface;

impl Relink {
    /// Fails if the file with the interface `second` newly takes from a shared library what an unused object defines.
    pub(super) fn check_new_imports(&self, second: &Interface) -> Result<()> {
        let new: HashSet<_> = second.imports_beyond(&self.first).collect();
        for input in self.inputs.iter().filter(|input| input.is_lazy) {
            let contents = fs::read(self.folder().join(&input.name))?;
            let Ok(file) = object::File::parse(&*contents) else { continue };
            let strong = file.symbols().filter(|it| it.is_global() && !it.is_undefined() && !it.is_weak());
            if let Some(name) = strong.filter_map(|it| it.name().ok()).find(|name| new.contains(name)) {
                let object = &input.given_name;
                bail!("a shared library has gained {name}, which would replace that of {object}; link it again");
            }
        }
        Ok(())
    }
}
