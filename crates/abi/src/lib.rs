//! What compiled loops and the runtime agree on: the far address range, and a few `repr(C)` layouts.

/// The first far address. It is fixed, so that compiled code can treat it as a constant.
pub const FAR_BASE: usize = 1 << FAR_BITS;
/// Far addresses are `FAR_BASE..FAR_BASE + (1 << FAR_BITS)`.
pub const FAR_BITS: u32 = 44;
/// The largest line, a huge page. It is also the unit in which objects are striped over lenders.
pub const LINE_BYTES: usize = 2 << 20;
