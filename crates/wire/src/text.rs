//! Text as its author saw it, without what editors, shells and the clipboard add unseen.

/// The text of a file in UTF-8 or UTF-16, without a byte order mark, and with Unix line ends. `None` if it is in neither.
pub fn decode_text(file: &[u8]) -> Option<String> {
    let (units, rest) = file.as_chunks::<2>();
    let as_utf16 = |unit: fn([u8; 2]) -> u16| {
        let units = Vec::from_iter(units.iter().copied().map(unit));
        let is_utf16 = rest.is_empty() && (units.first() == Some(&0xfeff) || units.iter().all(|&unit| unit < 0x80));
        String::from_utf16(&units).ok().filter(|_| is_utf16)
    };
    let text = as_utf16(u16::from_le_bytes).or_else(|| as_utf16(u16::from_be_bytes));
    let text = text.or_else(|| String::from_utf8(file.into()).ok())?;
    Some(text.replace('\u{feff}', "").replace("\r\n", "\n").replace('\r', "\n"))
}

/// `text` without blanks around it and characters of no width, and with one kind of space.
pub fn visible_text(text: &str) -> String {
    let text = text.trim_matches(|it: char| it.is_whitespace() || has_no_width(it) || sets_direction(it));
    let plain = |it: char| if it.is_whitespace() && !it.is_control() { ' ' } else { it };
    text.chars().filter(|&it| !has_no_width(it)).map(plain).collect()
}

/// Whether it is one of the marks that can reverse the direction of text.
pub fn sets_direction(character: char) -> bool {
    matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Unicode's other default ignorable code points.
fn has_no_width(character: char) -> bool {
    matches!(
        u32::from(character),
        0xad | 0x34f | 0x115f | 0x1160 | 0x17b4 | 0x17b5 | 0x180b..=0x180f | 0x200b..=0x200d | 0x2060..=0x2065
            | 0x206a..=0x206f | 0x3164 | 0xfe00..=0xfe0f | 0xfeff | 0xffa0 | 0xfff0..=0xfff8 | 0x1_bca0..=0x1_bca3
            | 0x1_d173..=0x1_d17a | 0xe_0000..=0xe_0fff
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_cannot_be_seen_goes() {
        for text in ["rack 1", " rack 1\r\n", "\u{feff}rack 1", "\u{202a}rack\u{a0}\u{200b}1\u{a0}"] {
            assert_eq!(visible_text(text), "rack 1");
        }
        assert_eq!(visible_text("Zoë's 夜\x1b"), "Zoë's 夜\x1b");
    }
}
