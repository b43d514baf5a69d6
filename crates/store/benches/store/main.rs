//! What the store costs a job, and how long a lender's failure stalls it.
//!
//! ```sh
//! cargo bench -p farside-store             # everything
//! cargo bench -p farside-store -- gather   # the rows whose names contain a word
//! cargo bench -p farside-store -- --tls    # the same under TLS
//! ```
//!
//! Lenders are processes of their own, with 20 µs of latency. The client takes the first of the cores that it is
//! given, and each lender one of the others.

mod cluster;
mod costs;
mod faults;
mod huge;

fn main() {
    let words: Vec<String> =
        std::env::args().skip(1).filter(|word| word != "--bench" && word != cluster::TLS_FLAG).collect();
    if words == [cluster::LENDER_FLAG] {
        return cluster::lend();
    }
    let is_chosen = |name: &str| words.is_empty() || words.iter().any(|word| name.contains(word));
    let cores = cluster::cores();
    // First, as the others leave this thread on one core.
    huge::run(&is_chosen);
    costs::run(&cores, &is_chosen);
    faults::run(&cores, &is_chosen);
}
