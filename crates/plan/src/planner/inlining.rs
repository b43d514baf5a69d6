//! Finds the calls that hide a hot far access from the loop that drives it.

use super::program::{Call, Function, Program};
use std::collections::{BTreeMap, BTreeSet};

/// How many loop-free callers may lie between an access and its loop.
const MAX_DEPTH: usize = 3;
/// A call matters if it makes this part of its callee's entries.
const CALL_SHARE: u64 = 16;

/// The calls to inline so that the accesses of the `stranded` functions come to lie in a loop.
pub fn calls_to_inline<'a>(
    program: &'a Program<'a>,
    stranded: Vec<&'a Function<'a>>,
) -> Vec<(&'a Function<'a>, usize)> {
    let mut callers = BTreeMap::<_, Vec<_>>::new();
    for function in program.functions() {
        for (index, call) in function.outline.calls.iter().enumerate().filter(|&(index, _)| function.calls(index) > 0) {
            if let Some(callee) = call.callee.filter(|&callee| callee != function.id) {
                callers.entry(callee).or_default().push(Call { function, index });
            }
        }
    }

    let mut chosen = Vec::new();
    let mut seen = BTreeSet::new();
    let mut paths: Vec<(&Function, Vec<Call>)> = stranded.into_iter().map(|function| (function, Vec::new())).collect();
    while let Some((callee, path)) = paths.pop() {
        let often = |call: &&Call| call.function.calls(call.index) >= callee.profile.entries / CALL_SHARE;
        for &call in callers.get(&callee.id).into_iter().flatten().filter(often) {
            let path = [&path[..], &[call]].concat();
            if call.outline().within.is_some() {
                chosen.extend(path.into_iter().filter(|call| seen.insert(call.id())));
            } else if path.len() <= MAX_DEPTH {
                paths.push((call.function, path));
            }
        }
    }
    chosen.into_iter().map(|call| (call.function, call.index)).collect()
}
