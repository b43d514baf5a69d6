//! `$ORIGIN`, which the loader takes for the real folder of the file that says it.
//!
//! A tuned program may be written to another folder than the original's. Each `$ORIGIN` then gives way to the path from there back to the
//! original's folder, so that both load the same libraries, and the two can still be moved together. Its own folder is searched last,
//! for when the original's is gone.

use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};

/// The token, as it is usually spelt.
pub const TOKEN: &str = "$ORIGIN";
/// The functions that take a name with the token in it.
pub const OPENERS: [&str; 2] = ["dlopen", "dlmopen"];
const BRACED_TOKEN: &str = "${ORIGIN}";

/// What a new file must say for the original's `$ORIGIN`.
#[derive(Clone, Debug, PartialEq)]
pub struct Origin(PathBuf);

impl Origin {
    /// For a file that takes the original's place.
    pub fn unmoved() -> Self {
        Self(TOKEN.into())
    }

    /// For a file that may lie anywhere on this machine.
    pub fn of(original: &Path) -> Result<Self> {
        Ok(Self(original.canonicalize()?.parent().context("it is no file")?.into()))
    }

    /// What the token will stand for in a file that is written to `output`.
    pub fn of_output(output: &Path) -> Result<Self> {
        Ok(Self(std::path::absolute(output)?.parent().context("it is no file")?.canonicalize()?))
    }

    /// For a file that is written to `output`, in the place of any symbolic link there.
    pub fn seen_from(output: &Path, original: &Path) -> Result<Self> {
        let old = Self::of(original)?.0;
        let new = Self::of_output(output)?.0;
        if new == old {
            return Ok(Self::unmoved());
        }
        // The path ends with the folder's own name, as more may follow it: `$ORIGIN.libs`.
        let shared = old.parent().into_iter().flat_map(Path::ancestors).find(|folder| new.starts_with(folder));
        let shared = shared.unwrap_or(&old);
        let up = new.strip_prefix(shared)?.components().map(|_| Component::ParentDir);
        Ok(Self(Path::new(TOKEN).components().chain(up).chain(old.strip_prefix(shared)?.components()).collect()))
    }

    /// Whether the loader would read it as it is meant. It splits a run path at each colon.
    pub fn is_expressible(&self) -> bool {
        self.is_expressible_in_code() && !self.0.to_string_lossy().contains(':')
    }

    /// The same for a name that is given to one of the [`OPENERS`], which is not split.
    pub fn is_expressible_in_code(&self) -> bool {
        self.0.to_str().is_some_and(|text| !text.trim_start_matches(TOKEN).contains('$'))
    }

    /// A folder of a run path, or a library's name, as the new file must have it.
    pub fn apply(&self, text: &str) -> Result<String> {
        self.apply_if(self.is_expressible(), text)
    }

    /// The same for a name that is given to one of the [`OPENERS`].
    pub fn apply_in_code(&self, text: &str) -> Result<String> {
        self.apply_if(self.is_expressible_in_code(), text)
    }

    fn apply_if(&self, is_expressible: bool, text: &str) -> Result<String> {
        if *self == Self::unmoved() {
            return Ok(text.to_owned());
        }
        ensure!(
            is_expressible || split_at_token(text).is_none(),
            "the loader cannot be told to look in {}; write the tuned program to the original's folder",
            self.0.display()
        );
        Ok(self.expand(text))
    }

    /// The text with this in the place of each token.
    pub fn expand(&self, mut text: &str) -> String {
        let mut moved = String::new();
        while let Some((before, after)) = split_at_token(text) {
            moved.extend([before, &self.0.to_string_lossy()]);
            text = after;
        }
        moved + text
    }
}

/// Whether a file, or any text, may name the token.
pub fn is_named_in(contents: &[u8]) -> bool {
    [TOKEN, BRACED_TOKEN].iter().any(|token| memchr::memmem::find(contents, token.as_bytes()).is_some())
}

/// What precedes the first token, and what follows it.
fn split_at_token(text: &str) -> Option<(&str, &str)> {
    let ends_word = |rest: &&str| !rest.starts_with(|next: char| next.is_ascii_alphanumeric() || next == '_');
    text.match_indices('$').find_map(|(at, _)| {
        let (before, rest) = text.split_at(at);
        Some((before, rest.strip_prefix(TOKEN).filter(ends_word).or(rest.strip_prefix(BRACED_TOKEN))?))
    })
}
