//! Frame-of-reference packing: each word is sent as its distance from the least, in as few bits as the greatest needs.
//!
//! A page is taken as four planes of 32-bit words (every fourth word), each with a frame of its own. So arrays of 4, 8
//! and 16 bytes all pack without their type being known: the high half of a pointer or of a small `u64` takes no bits.
//!
//! ```text
//! body:  4 bases | 4 widths | 4 planes
//! ```

use std::arch::x86_64::*;
use std::mem::MaybeUninit;

use bitpacking::{BitPacker, BitPacker8x};
use zerocopy::{FromBytes, Immutable, IntoBytes, transmute, transmute_mut, transmute_ref};

use super::{PAGE_BYTES, Page};

const PLANES: usize = 4;
const VECTOR_BYTES: usize = size_of::<__m256i>();
/// In each plane.
const VECTORS: usize = PAGE_BYTES / PLANES / VECTOR_BYTES;

type Plane = [__m256i; VECTORS];
type Words = [u32; BitPacker8x::BLOCK_LEN];
/// A page as groups of vectors. Each group gives every plane one vector.
type Groups = [[[u8; VECTOR_BYTES]; PLANES]; VECTORS];

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Frames {
    bases: [i32; PLANES],
    widths: [u8; PLANES],
}

impl Frames {
    #[target_feature(enable = "avx2")]
    pub fn of(page: &Page) -> Self {
        // Signed, so that small numbers of either sign are close together.
        let (mut least, mut most) = (_mm256_set1_epi32(i32::MAX), _mm256_set1_epi32(i32::MIN));
        for &bytes in page.as_chunks::<VECTOR_BYTES>().0 {
            (least, most) = (_mm256_min_epi32(least, transmute!(bytes)), _mm256_max_epi32(most, transmute!(bytes)));
        }
        Self::spanning::<2>(transmute!(least), transmute!(most))
    }

    /// The frames that hold the least and the greatest words of each plane, in all `PARTS` of a vector.
    #[inline(always)]
    pub fn spanning<const PARTS: usize>(least: [[i32; PLANES]; PARTS], most: [[i32; PLANES]; PARTS]) -> Self {
        let bases: [i32; PLANES] =
            std::array::from_fn(|plane| least.iter().map(|part| part[plane]).fold(i32::MAX, i32::min));
        let spread = |plane: usize| most.iter().map(|part| part[plane]).fold(i32::MIN, i32::max).abs_diff(bases[plane]);
        Self { bases, widths: std::array::from_fn(|plane| (32 - spread(plane).leading_zeros()).to_le_bytes()[0]) }
    }

    pub fn packed_bytes(&self) -> usize {
        size_of::<Self>() + self.widths.iter().map(|&width| BitPacker8x::compressed_block_size(width)).sum::<usize>()
    }

    /// Returns [`Self::packed_bytes`], which must fit a page.
    #[target_feature(enable = "avx2")]
    pub fn pack(&self, page: &Page, body: &mut Page) -> usize {
        let (groups, bases): (&Groups, __m256i) = (transmute_ref!(page), transmute!([self.bases; 2]));
        let mut planes = MaybeUninit::uninit();
        let planes = as_they_are(&mut planes);
        for (index, &group) in groups.iter().enumerate() {
            let [a, b, c, d]: [__m256i; PLANES] = transmute!(group);
            let less_base = |words| _mm256_sub_epi32(words, bases);
            let vectors = transpose([less_base(a), less_base(b), less_base(c), less_base(d)]);
            (0..PLANES).for_each(|plane| planes[plane][index] = vectors[plane]);
        }
        let mut body_bytes = size_of::<Self>();
        body[..body_bytes].copy_from_slice(self.as_bytes());
        for (plane, width) in planes.iter().zip(self.widths) {
            let words: &Words = transmute_ref!(plane);
            body_bytes += BitPacker8x::new().compress(words, &mut body[body_bytes..], width);
        }
        body_bytes
    }
}

/// Scratch planes of arbitrary words. Zeroing them would take a fifth of the codec's time.
fn as_they_are(planes: &mut MaybeUninit<[Plane; PLANES]>) -> &mut [Plane; PLANES] {
    // SAFETY: the compiler must assume that the assembly has written them, and any bits are valid.
    unsafe {
        std::arch::asm!("/* {} */", in(reg) planes.as_mut_ptr(), options(nostack, preserves_flags));
        planes.assume_init_mut()
    }
}

/// `None` if the body is not one that [`Frames::pack`] makes.
pub(super) fn unpack(body: &[u8], page: &mut Page, by_vectors: bool) -> Option<()> {
    let (frames, mut rest) = Frames::read_from_prefix(body).ok()?;
    if frames.widths.iter().any(|&width| width > 32) || frames.packed_bytes() != body.len() {
        return None;
    }
    let mut planes = MaybeUninit::uninit();
    let planes = as_they_are(&mut planes);
    for (plane, width) in planes.iter_mut().zip(frames.widths) {
        let words: &mut Words = transmute_mut!(plane);
        rest = &rest[BitPacker8x::new().decompress(rest, words, width)..];
    }
    if by_vectors && is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has the feature.
        unsafe { interleave(planes, frames.bases, page) };
    } else {
        let planes: &[Words; PLANES] = transmute_ref!(&*planes);
        for (at, word) in page.as_chunks_mut().0.iter_mut().enumerate() {
            let (group, vector, half, plane) = (at / 32, at / 8 % 4, at / 4 % 2, at % 4);
            *word =
                frames.bases[plane].wrapping_add_unsigned(planes[plane][8 * group + 4 * half + vector]).to_le_bytes();
        }
    }
    Some(())
}

#[target_feature(enable = "avx2")]
fn interleave(planes: &[Plane; PLANES], bases: [i32; PLANES], page: &mut Page) {
    let (groups, bases): (&mut Groups, __m256i) = (transmute_mut!(page), transmute!([bases; 2]));
    for (index, group) in groups.iter_mut().enumerate() {
        let vectors = transpose([planes[0][index], planes[1][index], planes[2][index], planes[3][index]]);
        (0..PLANES).for_each(|at| group[at] = transmute!(_mm256_add_epi32(vectors[at], bases)));
    }
}

/// Transposes 4 by 4 words, in each half of the vectors.
#[target_feature(enable = "avx2")]
fn transpose([a, b, c, d]: [__m256i; PLANES]) -> [__m256i; PLANES] {
    let (ab_low, ab_high) = (_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b));
    let (cd_low, cd_high) = (_mm256_unpacklo_epi32(c, d), _mm256_unpackhi_epi32(c, d));
    [
        _mm256_unpacklo_epi64(ab_low, cd_low),
        _mm256_unpackhi_epi64(ab_low, cd_low),
        _mm256_unpacklo_epi64(ab_high, cd_high),
        _mm256_unpackhi_epi64(ab_high, cd_high),
    ]
}
