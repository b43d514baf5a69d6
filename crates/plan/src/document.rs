//! The envelope that profiles, plans and reports are stored in: JSON that says what it is.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Moves on whenever a stored type changes.
const VERSION: u32 = 1;

/// Why some bytes are not the document that was asked for.
#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    /// Truncated, or not ours at all.
    #[error("not a Farside {kind}: {source}")]
    Syntax {
        /// What was expected.
        kind: &'static str,
        /// What the parser found.
        source: serde_json::Error,
    },
    /// Ours, but of another kind or from another release.
    #[error("expected a {kind} of version {VERSION}, found a {found} of version {version}; run `farside tune` again")]
    Mismatch {
        /// What was expected.
        kind: &'static str,
        /// What the document says it is.
        found: String,
        /// The version that it says it has.
        version: u32,
    },
    /// Well formed, but it contradicts itself.
    #[error("the {kind} is damaged: {problem}; run `farside tune` again")]
    Invalid {
        /// What was being read.
        kind: &'static str,
        /// The first contradiction.
        problem: String,
    },
}

#[derive(Serialize, Deserialize)]
struct Envelope<Body> {
    kind: String,
    version: u32,
    body: Body,
}

/// Something that is stored in a file. Whatever [`from_bytes`](Self::from_bytes) accepts is safe to use.
pub trait Document: Serialize + DeserializeOwned {
    /// What the envelope calls it.
    const KIND: &'static str;

    /// Checks what the types cannot: that references lead somewhere, and that numbers are in range.
    fn validate(&self) -> Result<(), String>;

    /// The stored form.
    fn to_bytes(&self) -> Vec<u8> {
        let envelope = Envelope { kind: Self::KIND.to_owned(), version: VERSION, body: self };
        serde_json::to_vec(&envelope).expect("every map in a document has integer keys")
    }

    /// Reads and validates the stored form.
    fn from_bytes(bytes: &[u8]) -> Result<Self, FormatError> {
        let kind = Self::KIND;
        let syntax = |source| FormatError::Syntax { kind, source };
        let header: Envelope<serde::de::IgnoredAny> = serde_json::from_slice(bytes).map_err(syntax)?;
        if header.kind != kind || header.version != VERSION {
            return Err(FormatError::Mismatch { kind, found: header.kind, version: header.version });
        }
        let Envelope::<Self> { body, .. } = serde_json::from_slice(bytes).map_err(syntax)?;
        body.validate().map_err(|problem| FormatError::Invalid { kind, problem })?;
        Ok(body)
    }
}

/// Turns a failed check into a validation error.
pub(crate) fn require(holds: bool, problem: &str) -> Result<(), String> {
    if holds { Ok(()) } else { Err(problem.to_owned()) }
}
