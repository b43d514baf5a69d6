//! The reader of requests to `--metrics`. It makes the same of a request however that is cut into pieces.

#![no_main]

// The `farside` command is not a library.
#[path = "../../../crates/cluster/src/monitoring/http/head.rs"]
mod head;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&piece_bytes, bytes)) = input.split_first() else { return };
    let (mut whole, mut pieced) = (head::Head::default(), head::Head::default());
    whole.handle_received(bytes);
    bytes.chunks(usize::from(piece_bytes) + 1).for_each(|piece| pieced.handle_received(piece));
    assert_eq!(whole.request(), pieced.request());
    assert!(whole.request().is_none_or(|(method, path)| method.len() + path.len() <= 256));
});
