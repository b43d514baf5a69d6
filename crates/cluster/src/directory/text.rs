//! Names that other people chose, made fit for a terminal and a log.

use farside_wire::{sets_direction, visible_text};
use serde::{Deserialize, Deserializer};

const MAX_CHARACTERS: usize = 256;

/// `text` with all that could steer a terminal written as escapes, and cut to a length that a table can hold.
/// Doing that twice changes nothing more, so names that have been through it can be compared.
pub fn printable(text: &str) -> String {
    escaped(text).chars().take(MAX_CHARACTERS).collect()
}

/// Parses a name. What cannot be seen is no part of it. One that would be cut could be taken for another.
pub fn whole_name(text: &str) -> Result<String, String> {
    let text = visible_text(text);
    match escaped(&text).chars().count() {
        ..=MAX_CHARACTERS => Ok(text),
        _ => Err(format!("a name has at most {MAX_CHARACTERS} characters")),
    }
}

fn escaped(text: &str) -> String {
    let mut shown = String::new();
    for character in text.chars() {
        let is_separator = matches!(character, '\u{2028}' | '\u{2029}');
        if character.is_control() || is_separator || sets_direction(character) {
            shown.extend(character.escape_default())
        } else {
            shown.push(character)
        }
    }
    shown
}

/// For the text fields of records.
pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    Ok(printable(&visible_text(&String::deserialize(deserializer)?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_steers_a_terminal_is_escaped_and_only_once() {
        assert_eq!(printable("Zoë's \"join\" 夜"), "Zoë's \"join\" 夜");
        assert_eq!(printable("a\x1b[8m\n\u{9b}\u{202e}"), r"a\u{1b}[8m\n\u{9b}\u{202e}");
        let long = printable(&"\x1b".repeat(100_000));
        assert_eq!((long.len(), &printable(&long)), (MAX_CHARACTERS, &long));
    }
}
