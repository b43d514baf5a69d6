//! Response files: `@FILE` stands for the arguments in the file, quoted as for GNU tools.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};

/// Response files may name others. A longer chain than this is a cycle.
const MAX_DEPTH: usize = 32;

/// Replaces each response file by its contents. One that cannot be read is left for lld to complain of.
pub fn expand(arguments: impl IntoIterator<Item = OsString>) -> Result<Vec<OsString>> {
    Ok(expand_and_tell(arguments)?.0)
}

/// The same; and whether one of them was a pipe, which nobody can read again.
pub fn expand_and_tell(arguments: impl IntoIterator<Item = OsString>) -> Result<(Vec<OsString>, bool)> {
    let (mut expanded, mut has_drained) = (Vec::new(), false);
    let mut pending: Vec<_> = arguments.into_iter().map(|argument| (argument, 0)).collect();
    pending.reverse();
    while let Some((argument, depth)) = pending.pop() {
        match argument.as_bytes().strip_prefix(b"@").and_then(|path| std::fs::read(OsStr::from_bytes(path)).ok()) {
            Some(contents) => {
                ensure!(depth < MAX_DEPTH, "the response file {} includes itself", argument.display());
                has_drained |= !Path::new(OsStr::from_bytes(&argument.as_bytes()[1..])).is_file();
                pending.extend(split(&contents).into_iter().rev().map(|inner| (inner, depth + 1)));
            }
            None => expanded.push(argument),
        }
    }
    Ok((expanded, has_drained))
}

/// Writes `arguments` to `path`, and returns the one argument that stands for them.
pub fn write(path: &Path, arguments: &[OsString]) -> Result<OsString> {
    std::fs::write(path, join(arguments)).with_context(|| format!("cannot write {}", path.display()))?;
    let mut reference = OsString::from("@");
    reference.push(path);
    Ok(reference)
}

fn join(arguments: &[OsString]) -> Vec<u8> {
    let mut text = Vec::new();
    for argument in arguments {
        text.push(b'"');
        for &byte in argument.as_bytes() {
            text.extend(matches!(byte, b'"' | b'\\').then_some(b'\\'));
            text.push(byte);
        }
        text.extend(b"\"\n");
    }
    text
}

fn split(text: &[u8]) -> Vec<OsString> {
    let mut arguments = Vec::new();
    let mut current: Option<Vec<u8>> = None;
    let mut quote = None;
    let mut bytes = text.iter().copied();
    while let Some(byte) = bytes.next() {
        if quote.is_none() && byte.is_ascii_whitespace() {
            arguments.extend(current.take());
            continue;
        }
        let argument = current.get_or_insert_default();
        match byte {
            b'\\' => argument.extend(bytes.next()),
            b'"' | b'\'' if quote.is_none() => quote = Some(byte),
            _ if quote == Some(byte) => quote = None,
            _ => argument.push(byte),
        }
    }
    arguments.into_iter().chain(current).map(OsString::from_vec).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_and_escapes_are_understood() {
        assert_eq!(split(b" a\\ b 'c \"d'\n\"e\"f"), ["a b", "c \"d", "ef"]);
    }

    #[test]
    fn what_is_written_reads_back() {
        let arguments = ["a b", "\\\"'", "x\ny"].map(OsString::from);
        assert_eq!(split(&join(&arguments)), arguments);
    }

    #[test]
    fn a_cycle_is_an_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let reference = write(file.path(), &[]).unwrap();
        write(file.path(), std::slice::from_ref(&reference)).unwrap();
        assert!(expand([reference]).is_err());
    }
}
