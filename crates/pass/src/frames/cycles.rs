//! Finds the functions of a whole program that may be in a cycle of calls, and those that may run on any stack.

use std::collections::HashSet;

use petgraph::{algo::kosaraju_scc, graphmap::DiGraphMap, visit::Dfs, visit::Reversed, visit::Walker};

use super::entries::ON_ANY_STACK;
use super::{CALLS_BACK, IN_CYCLE, guards::guards, keep_frames, limit_frames, may_call_back, may_recurse, plain};
use crate::analysis::known::Known;
use crate::ir::Function;
use crate::module::Module;

/// Stands for every call through a pointer, and for all code without bitcode. It may call whatever it can name or be handed.
const OUTSIDE: &str = "";

/// Stands for what every [guard](super::guards) calls.
const GUARD: &str = "\0";

/// How the symbols end of the members by which a `std::streambuf` is filled or emptied.
const STREAM_BUFFER_MEMBERS: [&str; 6] =
    ["9underflowEv", "5uflowEv", "6xsgetnEPcl", "8overflowEi", "6xsputnEPKcl", "4syncEv"];

/// What one module says about calls, by the symbols of their two ends.
#[derive(Default)]
pub struct Calls {
    edges: HashSet<(String, String)>,
    defined: HashSet<String>,
    /// The callees that lead outside, unless another module defines them.
    unseen: HashSet<String>,
    /// Whoever holds a handle may resume these.
    coroutines: HashSet<String>,
    /// The known functions of streams that it imports. They lead outside if the program has streams of its own.
    stream_users: HashSet<String>,
    has_own_stream: bool,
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
            calls.stream_users.extend(uses_a_stream(function).then(|| function.name()));
            calls.has_own_stream |= makes_a_stream(function);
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

fn uses_a_stream(function: Function) -> bool {
    !function.is_defined() && Known::named(&function.name()).is_some_and(Known::uses_a_stream)
}

/// Whether a function shows that some stream is served by the program's own code.
fn makes_a_stream(function: Function) -> bool {
    let (name, is_own) = (function.name(), function.is_defined() && !function.is_imported());
    name == "fopencookie" || is_own && STREAM_BUFFER_MEMBERS.iter().any(|member| name.ends_with(member))
}

/// Their symbols. Local functions of one name count as one.
pub struct Cycles {
    members: HashSet<String>,
    /// Those whose calls may lead to a guard, other than through a library.
    guarded: HashSet<String>,
    /// Those that a call from [`OUTSIDE`] may lead to, as the start of a fiber is.
    on_any_stack: HashSet<String>,
    has_own_stream: bool,
}

impl Cycles {
    /// Finds the cycles among the calls of all modules. Code without bitcode can name the `exposed` symbols.
    pub fn new(modules: &[Calls], exposed: &HashSet<String>) -> Self {
        let defined: HashSet<_> = modules.iter().flat_map(|calls| &calls.defined).collect();
        let has_own_stream = modules.iter().any(|calls| calls.has_own_stream);
        let stream_users = modules.iter().flat_map(|calls| &calls.stream_users).filter(|_| has_own_stream);
        let unseen =
            modules.iter().flat_map(|calls| &calls.unseen).chain(stream_users).filter(|name| !defined.contains(name));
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
        Self { members: groups.flatten().map(str::to_owned).collect(), guarded, on_any_stack, has_own_stream }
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

    fn mark_those_that_call_back(&self, module: &Module) {
        for function in module.unit().functions().into_iter().filter(|&it| self.has_own_stream && uses_a_stream(it)) {
            function.set_string_attribute(CALLS_BACK, "true");
        }
    }

    /// Keeps the stock build's frames in a module that is only compiled again.
    pub fn keep_frames(&self, module: &Module) {
        self.mark_those_on_any_stack(module);
        self.mark_those_that_call_back(module);
        keep_frames(module);
        self.keep_guarded(module);
    }

    /// Does what [`limit_frames`] does, and knows the cycles that leave the module too.
    pub fn limit_frames(&self, module: &Module) {
        self.mark_those_on_any_stack(module);
        self.mark_those_that_call_back(module);
        limit_frames(module);
        for function in module.unit().definitions() {
            if may_recurse(function) && self.members.contains(&function.name()) {
                function.set_string_attribute(IN_CYCLE, "true");
            }
        }
        self.keep_guarded(module);
    }
}
