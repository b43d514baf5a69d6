//! The control-flow graph of a function, and its dominators.
//!
//! Only blocks that the entry reaches are in the graph. They are numbered in reverse post-order, so a block comes
//! after all its dominators, and in a reducible graph every edge but a loop's back edge goes to a later block.

use crate::ir::{Block, Function};
use petgraph::{algo::dominators, graph::DiGraph, graph::NodeIndex};
use std::collections::{HashMap, HashSet};

/// A snapshot of a function's blocks and edges.
pub struct Cfg {
    blocks: Vec<Block>,
    positions: HashMap<Block, usize>,
    predecessors: Vec<Vec<Block>>,
    /// The position of each block's immediate dominator; the entry names itself.
    dominators: Vec<usize>,
}

impl Cfg {
    /// Analyses a function that has a body.
    pub fn new(function: Function) -> Self {
        let blocks = reverse_post_order(function.entry());
        let positions: HashMap<_, _> = blocks.iter().enumerate().map(|(position, &block)| (block, position)).collect();
        let mut predecessors = vec![Vec::new(); blocks.len()];
        let mut graph = DiGraph::<(), ()>::new();
        let nodes: Vec<_> = blocks.iter().map(|_| graph.add_node(())).collect();
        for (from, &block) in blocks.iter().enumerate() {
            for to in block.successors().iter().map(|target| positions[target]) {
                if predecessors[to].last() != Some(&block) {
                    predecessors[to].push(block);
                    graph.add_edge(nodes[from], nodes[to], ());
                }
            }
        }
        let tree = dominators::simple_fast(&graph, nodes[0]);
        let dominators = nodes.iter().map(|&node| tree.immediate_dominator(node).map_or(0, NodeIndex::index)).collect();
        Self { blocks, positions, predecessors, dominators }
    }

    /// The reachable blocks, in reverse post-order.
    pub fn blocks(&self) -> &[Block] {
        &self.blocks
    }

    /// Where a block comes in [`Self::blocks`], if it is reachable.
    pub fn position(&self, block: Block) -> Option<usize> {
        self.positions.get(&block).copied()
    }

    /// The distinct reachable blocks that jump to a reachable block.
    pub fn predecessors(&self, block: Block) -> &[Block] {
        &self.predecessors[self.positions[&block]]
    }

    /// The nearest other block that every path to `block` passes.
    pub fn immediate_dominator(&self, block: Block) -> Option<Block> {
        self.position(block).filter(|&position| position != 0).map(|position| self.blocks[self.dominators[position]])
    }

    /// Whether every path to `block` passes `dominator`. A block dominates itself.
    pub fn dominates(&self, dominator: Block, block: Block) -> bool {
        let (Some(dominator), Some(mut position)) = (self.position(dominator), self.position(block)) else {
            return false;
        };
        while position > dominator {
            position = self.dominators[position];
        }
        position == dominator
    }
}

fn reverse_post_order(entry: Block) -> Vec<Block> {
    let mut order = Vec::new();
    let mut seen = HashSet::from([entry]);
    let mut path = vec![(entry, entry.successors())];
    while let Some((block, unvisited)) = path.last_mut() {
        match unvisited.pop() {
            Some(next) if seen.insert(next) => path.push((next, next.successors())),
            Some(_) => {}
            None => {
                order.push(*block);
                path.pop();
            }
        }
    }
    order.reverse();
    order
}
