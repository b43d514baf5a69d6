//! Places in source code.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;

/// Where toolchains and package managers keep code that the user did not write.
const TOOLCHAIN_PREFIXES: [&str; 6] =
    ["/usr/include/", "/usr/lib/", "/usr/bin/", "/usr/local/include/", "/rustc/", "/rust/"];
const PACKAGE_FOLDERS: [&str; 2] = ["/registry/src/", "/git/checkouts/"];

/// A line of a source file. It displays as `file:line`, after the package's name if it is in one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SourceLine {
    /// The file's path, absolute if the debug information allows.
    pub file: Arc<str>,
    /// Counted from 1; 0 if the compiler has lost it.
    pub line: u32,
}

impl SourceLine {
    /// Whether the user can be expected to edit this file.
    pub fn is_users(&self) -> bool {
        !self.is_toolchains() && !PACKAGE_FOLDERS.iter().any(|folder| self.file.contains(folder))
    }

    fn is_toolchains(&self) -> bool {
        TOOLCHAIN_PREFIXES.iter().any(|prefix| self.file.starts_with(prefix)) || self.file.contains("/lib/rustlib/")
    }
}

impl fmt::Display for SourceLine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.file.rsplit('/').next().unwrap_or_default();
        // A package's folder is the second below its cache, and says more than `mod.rs` does.
        let below_cache = PACKAGE_FOLDERS.iter().find_map(|folder| Some(self.file.split_once(folder)?.1));
        match below_cache.and_then(|path| path.split('/').nth(1)) {
            Some(package) => write!(f, "{package}/{name}:{}", self.line),
            None => write!(f, "{name}:{}", self.line),
        }
    }
}

/// An instruction's line, then the lines of the calls that it was inlined through. Empty without debug information.
///
/// It displays as `file:line`, of the line that the user is most likely to recognise.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location(pub Vec<SourceLine>);

impl Location {
    /// The lines in the user's own code, innermost first.
    pub fn users_lines(&self) -> impl DoubleEndedIterator<Item = &SourceLine> {
        self.0.iter().filter(|line| line.line != 0 && line.is_users())
    }

    /// How an allocation site here is shown: by its line, and the first other one of `callers`.
    pub(crate) fn label<'a>(&self, callers: impl Iterator<Item = &'a SourceLine>) -> String {
        let own = self.to_string();
        match callers.map(ToString::to_string).find(|line| *line != own) {
            Some(caller) => format!("{own} from {caller}"),
            None => own,
        }
    }

    /// The innermost line in the user's own code, or else in a package, or else the outermost line of all.
    pub fn best_line(&self) -> Option<&SourceLine> {
        let in_package = || self.0.iter().find(|line| line.line != 0 && !line.is_toolchains());
        self.users_lines().next().or_else(in_package).or(self.0.last())
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.best_line() {
            Some(line) => line.fmt(f),
            None => f.write_str("(no line information)"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shown(files: &[&str]) -> String {
        Location(files.iter().map(|&file| SourceLine { file: file.into(), line: 7 }).collect()).to_string()
    }

    #[test]
    fn a_location_shows_the_line_nearest_to_the_user() {
        let (toolchain, package) =
            ("/rustc/0123/library/core/src/ptr.rs", "/home/ann/.cargo/registry/src/index/heaps-1.2/src/mod.rs");
        assert_eq!(shown(&[toolchain, package, "/home/ann/job/main.rs", package]), "main.rs:7");
        assert_eq!(shown(&[toolchain, package, toolchain]), "heaps-1.2/mod.rs:7");
        assert_eq!(shown(&[toolchain]), "ptr.rs:7");
        assert_eq!(shown(&[]), "(no line information)");
    }
}
