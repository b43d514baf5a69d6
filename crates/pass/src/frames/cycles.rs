//! Finds the functions of a whole program that may be in a cycle of calls, and those that may run on any stack.

use std::collections::HashSet;

use petgraph::{algo::kosaraju_scc, graphmap::DiGraphMap, visit::Dfs, visit::Reversed, visit::Walker};

use super::entries::ON_ANY_STACK;
use super::{IN_CYCLE, guards::guards, keep_frames, limit_frames, may_call_back, may_recurse, plain};
use crate::module::Module;

/// Stands for every call through a pointer, and for all code without bitcode. It may call whatever it can name or be handed.
const OUTSIDE: &str = "";

/// Stands for what every [guard](super::guards) calls.
const GUARD: &str = "\0";

/// What one module says about calls, by the symbols of their two ends.
#[derive(Default)]
pub struct Calls {
    edges: HashSet<(String, String)>,
    defined: HashSet<String>,
    /// The callees that lead outside, unless another module defines them.
    unseen: HashSet<String>,
    /// Whoever holds a handle may resume these.
    coroutines: HashSet<String>,
}

impl Calls {
    /// Those of one module.
    pub fn of(module: &Module) -> Self {
        let mut calls = Self::default();
        calls.edges.extend(guards(module.unit()).into_iter().map(|name| (name, GUARD.into())));
        for function in module.unit().functions() {
            if function.has_its_address_taken() {
                calls.edges.insert((OUTSIDE.into(), function.name()));
            }
            if !function.is_defined() || function.is_imported() {
                continue;
            }
            calls.coroutines.extend(function.is_coroutine().then(|| function.name()));
            calls.defined.extend((!function.is_interposable()).then(|| function.name()));
            for call in function.instructions().into_iter().filter(|one| one.is_call()) {
                let callee = call.callee().map(|callee| callee.name());
                let unseen = may_call_back(call).then(|| callee.clone().unwrap_or(OUTSIDE.into()));
                calls.edges.extend(callee.or(unseen.clone()).map(|callee| (function.name(), callee)));
                calls.unseen.extend(unseen);
            }
        }
        calls
    }
}

/// Their symbols. Local functions of one name count as one.
pub struct Cycles {
    members: HashSet<String>,
    /// Those whose calls may lead to a guard, other than through a library.
    guarded: HashSet<String>,
    /// Those that a call from [`OUTSIDE`] may lead to, as the start of a fiber is.
    on_any_stack: HashSet<String>,
}

impl Cycles {
    /// Finds the cycles among the calls of all modules. Code without bitcode can name the `exposed` symbols.
    pub fn new(modules: &[Calls], exposed: &HashSet<String>) -> Self {
        let defined: HashSet<_> = modules.iter().flat_map(|calls| &calls.defined).collect();
        let unseen = modules.iter().flat_map(|calls| &calls.unseen).filter(|name| !defined.contains(name));
        let edges = modules.iter().flat_map(|calls| &calls.edges).map(|(caller, callee)| (&**caller, &**callee));
        let mut graph = DiGraphMap::<_, ()>::from_edges(edges);
        let guard = graph.add_node(GUARD);
        let guarded = Dfs::new(Reversed(&graph), guard).iter(Reversed(&graph)).map(str::to_owned);
        let guarded = guarded.filter(|name| name != GUARD && name != OUTSIDE).collect();
        graph.extend(unseen.map(|name| (&**name, OUTSIDE)).chain(exposed.iter().map(|name| (OUTSIDE, &**name))));
        let groups = kosaraju_scc(&graph).into_iter().filter(|group| group.len() > 1);
        graph.extend(modules.iter().flat_map(|calls| &calls.coroutines).map(|name| (OUTSIDE, &**name)));
        let outside = graph.add_node(OUTSIDE);
        let on_any_stack = Dfs::new(&graph, outside).iter(&graph).map(str::to_owned).collect();
        Self { members: groups.flatten().map(str::to_owned).collect(), guarded, on_any_stack }
    }

    /// How many functions may be on the stack when the program measures its depth.
    pub fn guarded_functions(&self) -> usize {
        self.guarded.len()
    }

    /// Leaves those as the stock build has them.
    fn keep_guarded(&self, module: &Module) {
        let functions = module.unit().definitions().into_iter();
        functions.filter(|function| self.guarded.contains(&function.name())).for_each(plain::keep_plain);
    }

    fn mark_those_on_any_stack(&self, module: &Module) {
        for function in module.unit().definitions().into_iter().filter(|it| self.on_any_stack.contains(&it.name())) {
            function.set_string_attribute(ON_ANY_STACK, "true");
        }
    }

    /// Keeps the stock build's frames in a module that is only compiled again.
    pub fn keep_frames(&self, module: &Module) {
        self.mark_those_on_any_stack(module);
        keep_frames(module);
        self.keep_guarded(module);
    }

    /// Does what [`limit_frames`] does, and knows the cycles that leave the module too.
    pub fn limit_frames(&self, module: &Module) {
        self.mark_those_on_any_stack(module);
        limit_frames(module);
        for function in module.unit().definitions() {
            if may_recurse(function) && self.members.contains(&function.name()) {
                function.set_string_attribute(IN_CYCLE, "true");
            }
        }
        self.keep_guarded(module);
    }
}
