//! `malloc` and its kin.

pub(crate) mod allocators;
pub(crate) mod local;
pub(crate) mod malloc;
pub(crate) mod perturbation;
