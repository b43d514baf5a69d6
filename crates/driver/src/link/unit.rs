//! A program's modules, and work on all of them at once.

use std::cmp::Reverse;
use std::sync::LazyLock;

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
pub fn pool() -> Result<&'static rayon::ThreadPool> {
    static POOL: LazyLock<Result<rayon::ThreadPool, rayon::ThreadPoolBuildError>> =
        LazyLock::new(|| rayon::ThreadPoolBuilder::new().stack_size(STACK_BYTES).build());
    Ok(POOL.as_ref()?)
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

/// Gives each item a thread, for work that mostly waits: for other programs, or for [`in_parallel`].
pub fn side_by_side<Item: Send, T: Send>(
    items: impl IntoIterator<Item = Item>,
    work: impl Fn(Item) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    std::thread::scope(|scope| {
        let start = |item| std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, || work(item));
        let threads = items.into_iter().map(start).collect::<Result<Vec<_>, _>>()?;
        threads.into_iter().map(|thread| thread.join().unwrap_or_else(|it| std::panic::resume_unwind(it))).collect()
    })
}
