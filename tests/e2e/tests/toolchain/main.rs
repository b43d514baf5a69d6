//! Building, profiling, linking and packaging.

mod builds;
mod changed_inputs;
mod guides;
mod libraries;
mod linkers;
mod origins;
mod packages;
mod planning;
mod relinking;
mod tuned_packages;
