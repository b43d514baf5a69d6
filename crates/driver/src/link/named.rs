//! The files that a bundle only names, although their code or data is part of the program. A second link needs the same ones.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// Such a file, as the first link saw it.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Named {
    path: PathBuf,
    digest: u64,
}

impl Named {
    /// `None` for an empty archive, and for one that [`is_the_toolchains`].
    pub fn new(path: &Path, is_installed: bool, contents: &[u8]) -> Option<Self> {
        let may_differ = is_installed && (is_the_toolchains(path) || contents == object::archive::MAGIC);
        (!may_differ).then(|| Self { path: path.into(), digest: XxHash3_64::oneshot(contents) })
    }

    /// Where it was.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Fails unless the file is still the same.
    pub fn check(&self) -> Result<()> {
        ensure!(
            std::fs::read(&self.path).is_ok_and(|contents| XxHash3_64::oneshot(&contents) == self.digest),
            "it was linked with {}, which has changed or is not here; link it again, or tune it where it was linked",
            self.path.display()
        );
        Ok(())
    }
}

/// Whether an installed file is one of the compiler's and the C library's own archives, whose releases can stand in for each other.
pub fn is_the_toolchains(path: &Path) -> bool {
    let is_the_compilers = path.iter().any(|folder| folder == "gcc" || folder == "clang");
    is_the_compilers || path.to_string_lossy().ends_with("_nonshared.a")
}

/// The words inside a linker script's `INPUT` and `GROUP` commands.
pub fn inputs_of_script(text: &str) -> Vec<&str> {
    let is_mark = |letter: char| letter.is_whitespace() || "(),;\"".contains(letter);
    let mut pieces = text.split("/*");
    let code = pieces.next().into_iter().chain(pieces.map(|it| it.split_once("*/").map_or(it, |(_, after)| after)));
    let (mut inputs, mut depth, mut last) = (Vec::new(), 0, "");
    for piece in code.flat_map(|code| code.split_inclusive(is_mark)) {
        let word = piece.trim_end_matches(is_mark);
        if !word.is_empty() {
            inputs.extend((depth > 0 && word != "AS_NEEDED").then_some(word));
            last = word;
        }
        match piece.chars().next_back() {
            Some('(') if depth > 0 || matches!(last, "INPUT" | "GROUP") => depth += 1,
            Some(')') if depth > 0 => depth -= 1,
            _ => {}
        }
    }
    inputs
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_two_commands_name_inputs() {
        let script = "/* INPUT(a.o) */ GROUP ( b.a, AS_NEEDED(-lc) \"d\" ) SECTIONS { .x : { e.o(.x) } } INPUT(f.o)";
        assert_eq!(super::inputs_of_script(script), ["b.a", "-lc", "d", "f.o"]);
    }
}
