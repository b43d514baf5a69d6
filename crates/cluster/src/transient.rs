//! Errors that a retry may cure, for which `farside run` has a status of its own.

use anyhow::Error;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Transient(String);

/// Such an error.
pub fn transient(message: impl Into<String>) -> Error {
    Transient(message.into()).into()
}

/// Whether `error` is one, with or without context.
pub fn is_transient(error: &Error) -> bool {
    error.is::<Transient>()
}
