//! A tuned program gives its stock build's results, and fetches in bulk.

mod c_library;
mod chains;
mod exits;
mod fibers;
mod growth;
mod hops;
mod list_ranking;
mod observed_library_calls;
mod rewrites;
mod sameness;
mod sectors;
mod slow_paths;
mod sorts;
mod speculation;
mod tuned;
mod widths;
