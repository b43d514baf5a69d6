//! Which operands of `printf` and its kin are strings that it only reads.

use super::known::Known;
use crate::ir::Value;

/// Those of a call to the library, if its format is a constant.
pub fn strings_printed(call: Value) -> Vec<usize> {
    let Some(Known::Print(format)) = Known::imported_by(call) else { return Vec::new() };
    let arguments = call.arguments();
    let places = arguments.get(format).and_then(|format| strings_of(&format.constant_text()?)).unwrap_or_default();
    let operands = places.into_iter().map(|place| format + 1 + place);
    operands.filter(|&operand| arguments.get(operand).is_some_and(|string| string.ty().is_pointer())).collect()
}

/// The places of `%s` among a format's arguments. `None` if it numbers them, stores to one, or has an unknown conversion.
fn strings_of(format: &[u8]) -> Option<Vec<usize>> {
    let (mut bytes, mut strings, mut place) = (format.iter().copied().take_while(|&byte| byte != 0), Vec::new(), 0);
    while bytes.any(|byte| byte == b'%') {
        let mut has_size = false;
        let conversion = loop {
            match bytes.next()? {
                b'*' => place += 1,
                byte if b"hlLjzt".contains(&byte) => has_size = true,
                byte if b"0123456789.-+ #'".contains(&byte) => {}
                byte => break byte,
            }
        };
        match conversion {
            b'%' => continue,
            b's' if !has_size => strings.push(place),
            _ => b"diouxXeEfFgGaAcps".contains(&conversion).then_some(())?,
        }
        place += 1;
    }
    Some(strings)
}

#[cfg(test)]
mod tests {
    use super::strings_of;

    #[test]
    fn only_narrow_strings_of_plain_formats_are_found() {
        assert_eq!(strings_of(b"%s 100%%s %-*.*s %llu %p %ls %5s\0%s"), Some(vec![0, 3, 7]));
        for format in ["%2$s %1$d", "%s%n", "%m %s", "%s %"] {
            assert_eq!(strings_of(format.as_bytes()), None, "{format}");
        }
    }
}
