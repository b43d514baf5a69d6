//! The functions that ran, each with its outline and its profile side by side.

use crate::{CallOutline, FunctionId, FunctionOutline, FunctionProfile, Outline, Profile};
use std::collections::BTreeMap;

pub struct Function<'a> {
    pub id: FunctionId,
    pub outline: &'a FunctionOutline,
    pub profile: &'a FunctionProfile,
    /// Set if the program is a pipeline.
    pub pipeline: Option<Pipeline>,
}

/// A program that passes each short batch of its data through many loops in turn, as a query engine does.
#[derive(Clone, Copy)]
pub struct Pipeline {
    /// So few page faults are nothing beside the whole program's.
    pub negligible_misses: u64,
}

impl Function<'_> {
    pub fn entries(&self, loop_index: usize) -> u64 {
        self.profile.counters[self.outline.entry_counter(loop_index)]
    }

    pub fn iterations(&self, loop_index: usize) -> u64 {
        self.profile.counters[self.outline.iteration_counter(loop_index)]
    }

    pub fn calls(&self, call_index: usize) -> u64 {
        self.profile.counters[self.outline.call_counter(call_index)]
    }

    /// Whether `outer` is the loop `inner`, or is around it.
    pub fn encloses(&self, outer: usize, inner: Option<usize>) -> bool {
        self.outline.loops_around(inner).any(|around| around == outer)
    }

    /// The iterations of the busiest loop in or at `outer`.
    pub fn work(&self, outer: usize) -> u64 {
        let inside = (0..self.outline.loops.len()).filter(|&inner| self.encloses(outer, Some(inner)));
        inside.map(|inner| self.iterations(inner)).max().unwrap_or(0)
    }

    /// How often something inside `outer` synchronises.
    pub fn synchronisations(&self, outer: usize) -> u64 {
        let calls = self.outline.calls.iter().enumerate();
        let inside = calls.filter(|(_, call)| call.synchronises && self.encloses(outer, call.within));
        inside.fold(0, |sum, (index, _)| sum.saturating_add(self.calls(index)))
    }
}

/// A call that ran.
#[derive(Clone, Copy)]
pub struct Call<'a> {
    pub function: &'a Function<'a>,
    pub index: usize,
}

impl<'a> Call<'a> {
    pub fn outline(self) -> &'a CallOutline {
        &self.function.outline.calls[self.index]
    }

    pub fn id(self) -> (FunctionId, usize) {
        (self.function.id, self.index)
    }
}

pub struct Program<'a> {
    functions: BTreeMap<FunctionId, Function<'a>>,
}

impl<'a> Program<'a> {
    /// Keeps the functions whose profiles fit their outlines, so that every position in them can be trusted.
    pub fn new(profile: &'a Profile, outlines: &'a [Outline]) -> Self {
        let functions = outlines.iter().flat_map(|module| &module.functions).filter_map(|outline| {
            let id = outline.id();
            let profile = profile.functions.get(&id)?;
            let fits = profile.counters.len() == outline.counter_count()
                && profile.accesses.keys().all(|&index| index < outline.accesses.len());
            fits.then_some((id, Function { id, outline, profile, pipeline: None }))
        });
        Self { functions: functions.collect() }
    }

    pub fn set_pipeline(&mut self, pipeline: Option<Pipeline>) {
        self.functions.values_mut().for_each(|function| function.pipeline = pipeline);
    }

    pub fn functions(&self) -> impl Iterator<Item = &Function<'a>> {
        self.functions.values()
    }

    pub fn function(&self, id: FunctionId) -> Option<&Function<'a>> {
        self.functions.get(&id)
    }

    /// The call that has this [key](FunctionOutline::call_key).
    pub fn call(&self, key: u64) -> Option<Call<'_>> {
        let (id, function) = self.functions.range(..=FunctionId(key)).next_back()?;
        let index = usize::try_from(key - id.0).ok().filter(|&index| index < function.outline.calls.len())?;
        Some(Call { function, index })
    }
}
