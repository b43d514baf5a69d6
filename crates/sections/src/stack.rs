//! Where rewritten code cannot have the runtime's help. There every access is made in place, and other threads serve its
//! page faults.
//!
//! - A fiber's stack may be far memory. The pass takes stack slots to be local: it checks none against the buffers, and
//!   hands them to calls that hold locks which a page fault needs.
//! - The handler of a [fault](crate::faults) may have interrupted a nest, or the runtime.

use farside_abi::FAR_RANGE;

use crate::faults;

#[inline]
pub(crate) fn is_unfit() -> bool {
    FAR_RANGE.contains(&faults::stack_pointer()) || faults::is_in_handler()
}
