//! A nest's use of the shared cache: what a runahead slice [wants] of it, and the [alarm] that a miss raises.

pub mod alarm;
pub mod wants;
