//! The head of an HTTP request, of which only the first line is kept.

/// Far more than a request for one of our pages needs. The rest of a longer line is ignored.
const MAX_LINE_BYTES: usize = 256;

/// Takes a request's bytes in any pieces, and holds a fixed amount however many come.
#[derive(Default)]
pub struct Head {
    first_line: Vec<u8>,
    is_past_first_line: bool,
    is_line_empty: bool,
    is_complete: bool,
}

impl Head {
    /// Whatever follows the empty line that ends the head is ignored.
    pub fn handle_received(&mut self, bytes: &[u8]) {
        for &byte in bytes.iter().filter(|&&byte| byte != b'\r') {
            self.is_past_first_line |= byte == b'\n';
            self.is_complete |= byte == b'\n' && self.is_line_empty;
            self.is_line_empty = byte == b'\n';
            if !self.is_past_first_line && self.first_line.len() < MAX_LINE_BYTES {
                self.first_line.push(byte);
            }
        }
    }

    /// The method, and the path without its query, once the whole head has come.
    pub fn request(&self) -> Option<(&[u8], &[u8])> {
        let mut words = self.first_line.split(|&byte| byte == b' ' || byte == b'?');
        self.is_complete.then(|| (words.next().unwrap_or_default(), words.next().unwrap_or_default()))
    }
}
