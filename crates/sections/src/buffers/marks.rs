//! Compiled stores mark what they wrote with a byte of all ones, as that costs one instruction. The wire takes bits.

/// Whether any of `marks` is set.
#[inline]
pub(crate) fn any(marks: &[u8]) -> bool {
    marks.iter().fold(0, |any, mark| any | mark) != 0
}

/// Whether all of `marks` are set.
pub(crate) fn all(marks: &[u8]) -> bool {
    marks.iter().fold(u8::MAX, |all, mark| all & mark) != 0
}

/// Packs `marks` into `bits`, the first into the lowest bit.
pub(crate) fn pack(marks: &[u8], bits: &mut [u8]) {
    let gather = |eight: [u8; 8]| {
        let ones = u64::from_le_bytes(eight) & 0x0101_0101_0101_0101;
        ones.wrapping_mul(0x0102_0408_1020_4080).to_be_bytes()[0]
    };
    let (whole, rest) = marks.as_chunks::<8>();
    for (byte, eight) in bits.iter_mut().zip(whole) {
        *byte = gather(*eight);
    }
    if !rest.is_empty() {
        let mut last = [0; 8];
        last[..rest.len()].copy_from_slice(rest);
        bits[whole.len()] = gather(last);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn packing_keeps_every_mark(set: Vec<bool>) {
            let marks: Vec<u8> = set.iter().map(|&set| if set { u8::MAX } else { 0 }).collect();
            let mut bits = vec![0xaa; marks.len().div_ceil(8)];
            super::pack(&marks, &mut bits);
            for (place, &set) in set.iter().enumerate() {
                prop_assert_eq!(bits[place / 8] >> (place % 8) & 1 == 1, set);
            }
            prop_assert_eq!(super::any(&marks), set.contains(&true));
            prop_assert_eq!(super::all(&marks), !set.contains(&false));
        }
    }
}
