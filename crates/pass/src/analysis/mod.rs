//! What the pass knows about a function. Nothing here changes the IR.

pub mod access;
pub mod address;
pub mod cfg;
pub mod confinement;
pub mod duration;
pub mod effects;
pub mod fingerprint;
pub mod induction;
pub mod known;
pub mod loops;
pub mod numbering;
pub mod waiting;
