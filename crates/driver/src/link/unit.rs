//! A program's modules, and work on all of them at once.

use std::cmp::Reverse;

use anyhow::{Context, Result};
use rayon::prelude::*;

/// LLVM recurses over the code that it compiles.
const STACK_BYTES: usize = 64 << 20;

/// A module of the program.
pub struct Unit {
    /// Unique in the program, and fit to be a file's name.
    pub name: String,
    /// Its bitcode, and later its object.
    pub contents: Vec<u8>,
}

impl Unit {
    /// Its place on the link line, with which its name starts.
    pub fn number(&self) -> &str {
        self.name.split('-').next().unwrap_or_default()
    }
}

/// Threads on which LLVM can work.
pub fn pool() -> Result<rayon::ThreadPool> {
    Ok(rayon::ThreadPoolBuilder::new().stack_size(STACK_BYTES).build()?)
}

/// Gives each unit new contents, and gathers what else `work` returns. Both are in the order of `units`.
pub fn in_parallel<T: Send>(
    units: &[Unit],
    work: impl Fn(&Unit) -> Result<(Vec<u8>, T)> + Sync,
) -> Result<(Vec<Unit>, Vec<T>)> {
    // The largest go first, so that no thread starts one when the others are about to finish.
    let mut queue: Vec<_> = units.iter().enumerate().collect();
    queue.sort_by_key(|(_, unit)| Reverse(unit.contents.len()));
    let work_on = |(index, unit): (usize, &Unit)| {
        let (contents, result) = work(unit).with_context(|| format!("in the module {}", unit.name))?;
        Ok((index, (Unit { name: unit.name.clone(), contents }, result)))
    };
    let mut done = pool()?.install(|| queue.into_iter().par_bridge().map(work_on).collect::<Result<Vec<_>>>())?;
    done.sort_by_key(|&(index, _)| index);
    Ok(done.into_iter().map(|(_, pair)| pair).unzip())
}
