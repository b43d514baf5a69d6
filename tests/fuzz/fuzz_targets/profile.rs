//! Whatever is read as a profile gives a valid plan.

#![no_main]

use farside_plan::{
    AccessKind, AccessOutline, CallOutline, Document, FunctionOutline, Location, LoopOutline, Outline, Profile,
};

/// A function that the counts of any profile fit, so that the planner does not ignore them.
fn outline(number: usize, counter_count: usize) -> FunctionOutline {
    use AccessKind::*;
    let loop_count = (counter_count / 3).min(4);
    let within = |index: usize| index.checked_rem(loop_count);
    let kinds = [Load, Store, Load, AtomicUpdate, BulkRead, BulkWrite, RelaxedStore, AtomicLoad];
    let access = |(ordinal, index): (u32, usize)| AccessOutline {
        ordinal,
        kind: kinds[index % kinds.len()],
        width: (index % 5 != 4).then_some(1 << (index % 5)),
        is_row: index % 10 == 4,
        within: within(index),
        feeders: index.checked_sub(1).into_iter().collect(),
        location: Location::default(),
    };
    let call = |(ordinal, index): (u32, usize)| CallOutline {
        ordinal,
        within: within(index),
        callee: None,
        synchronises: index % 2 == 0,
        is_call: index % 4 != 0,
        resizes: index % 8 == 1,
        location: Location::default(),
    };
    FunctionOutline {
        symbol: number.to_string(),
        accesses: (0..).zip(0..16).map(access).collect(),
        loops: (16..)
            .zip(0..loop_count)
            .map(|(ordinal, index)| LoopOutline { ordinal, parent: index.checked_sub(1), takes_chunks: false })
            .collect(),
        calls: (32..).zip(0..counter_count - 2 * loop_count).map(call).collect(),
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(mut profile) = Profile::from_bytes(bytes) else { return };
    let mut functions = Vec::new();
    for (number, (id, counts)) in std::mem::take(&mut profile.functions).into_iter().enumerate() {
        let function = outline(number, counts.counters.len());
        for key in profile.contexts.iter_mut().flat_map(|context| &mut context.calls) {
            if let Some(index) = key.checked_sub(id.0).filter(|&index| index < 1 << 16) {
                *key = function.call_key(index as usize);
            }
        }
        profile.functions.insert(function.id(), counts);
        functions.push(function);
    }
    farside_plan::plan(&profile, &[Outline { functions }]).validate().unwrap();
});
