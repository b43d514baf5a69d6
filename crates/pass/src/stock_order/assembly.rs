//! Reads, in LLVM's commented assembly for x86, where the operands of sums and products come from.

use std::collections::{HashMap, HashSet};

use crate::settle::notes::Kind;

/// A search for an operand's sources gives up after so many instructions, so that a huge function takes no quadratic time.
const MAX_SEARCH_STEPS: usize = 4096;

/// How the names start of the instructions that only move numbers between lanes, registers and memory, once a leading `v` is dropped.
#[rustfmt::skip]
const MOVES: &[&str] =
    &["blend", "broadcast", "extract", "insert", "mov", "perm", "pshuf", "punpck", "shuf", "unpck", "xorp"];
/// Those of two operands that keep nothing of the second.
#[rustfmt::skip]
const WHOLE_MOVES: &[&str] = &["movap", "movd", "movq", "movs", "movup", "pshuf"];

/// What makes a number.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub enum Source {
    /// An instruction with this line.
    Line { line: u32, maker: Maker },
    /// A load that has lost its line, as it is or was part of the instruction that uses it.
    FoldedLoad,
    /// Only instructions outside the loop, as when LLVM has moved a load there, and dropped its line.
    Invariant,
    /// The caller, in the vector register of this number.
    Parameter(usize),
}

impl Source {
    /// How sure it is that two numbers are the same if both have this source.
    pub fn weight(self) -> i32 {
        match self {
            // `a` and `-a` have all other sources in common.
            Self::Line { maker: Maker::Negation, .. } => 8,
            Self::Line { .. } | Self::Parameter(_) => 4,
            Self::Invariant => 2,
            Self::FoldedLoad => 1,
        }
    }
}

/// Tells apart the instructions of one line. `a * b + c` may have two, and one that LLVM adds may have its neighbour's line.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub enum Maker {
    Product,
    Load,
    Negation,
    Other,
}

/// Where a number is kept.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Place<'a> {
    /// A vector register, of any width.
    Register(usize),
    /// A slot on the stack that the register allocator has made.
    Spill(&'a str),
    /// The program's own memory.
    Memory,
    /// A constant, or a register for integers.
    Other,
}

#[derive(Default)]
struct Instruction<'a> {
    /// Without the `v` that marks an encoding.
    name: &'a str,
    /// The destination is the last.
    operands: Vec<Place<'a>>,
    line: u32,
    /// Of its widest register, or 0 if it works on one number.
    vector_bits: usize,
    /// The header and the depth of its innermost loop.
    in_loop: (&'a str, usize),
    /// The labels that lie directly before it.
    labels: Vec<&'a str>,
    starts_function: bool,
}

/// The instructions of a module.
pub struct Listing<'a> {
    instructions: Vec<Instruction<'a>>,
    by_line: HashMap<u32, Vec<usize>>,
    /// The jumps to each label.
    jumps: HashMap<&'a str, Vec<usize>>,
}

impl<'a> Listing<'a> {
    /// Reads AT&T's syntax. What it does not understand gives no evidence.
    pub fn parse(text: &'a str) -> Self {
        let mut listing = Self { instructions: Vec::new(), by_line: HashMap::new(), jumps: HashMap::new() };
        let (mut next, mut block) = (Instruction::default(), "");
        for row in text.lines() {
            let (code, comment) = row.split_once('#').unwrap_or((row, ""));
            let (word, rest) = code.trim().split_once(char::is_whitespace).unwrap_or((code.trim(), ""));
            if let Some(label) = word.strip_suffix(':') {
                next.starts_function |= label.starts_with(".Lfunc_begin");
                next.labels.push(label);
            }
            if word.starts_with(".LBB") || comment.starts_with(" %bb.") {
                (block, next.in_loop) = (word.trim_start_matches(".L").trim_end_matches(':'), ("", 0));
            }
            next.in_loop = loop_in(comment, block).unwrap_or(next.in_loop);
            if word == ".loc" {
                next.line = rest.split_whitespace().nth(1).and_then(|line| line.parse().ok()).unwrap_or(0);
            } else if word.starts_with(|first: char| first.is_ascii_lowercase()) && !word.ends_with(':') {
                let following = Instruction { line: next.line, in_loop: next.in_loop, ..Instruction::default() };
                listing.add(std::mem::replace(&mut next, following), word, rest.trim(), comment);
            }
        }
        listing
    }

    fn add(&mut self, mut instruction: Instruction<'a>, name: &'a str, operands: &'a str, comment: &str) {
        let is_spilt = comment.contains("Spill") || comment.contains("Reload");
        instruction.name = name.strip_prefix('v').unwrap_or(name);
        instruction.operands = operands.split(", ").map(|operand| place(operand, is_spilt)).collect();
        let widths = [("%zmm", 512), ("%ymm", 256), ("%xmm", 128)];
        let width = widths.into_iter().find(|(register, _)| operands.contains(register));
        instruction.vector_bits = width.filter(|_| name.ends_with("ps") || name.ends_with("pd")).map_or(0, |it| it.1);
        if name.starts_with('j') {
            self.jumps.entry(operands).or_default().push(self.instructions.len());
        }
        self.by_line.entry(instruction.line).or_default().push(self.instructions.len());
        self.instructions.push(instruction);
    }

    /// Whether anything is computed on a line.
    pub fn has_line(&self, line: u32) -> bool {
        self.on_line(line).any(|at| !self.instructions[at].is_move())
    }

    /// The sources of the first and the second operand of each instruction for an operation, in its [main loop](Self::in_main_loop).
    pub fn main_operands(&self, line: u32, kind: Kind) -> impl Iterator<Item = [HashSet<Source>; 2]> {
        let rivals = move |at: usize| self.instructions[at].rivals(kind);
        let copies = self.in_main_loop(self.on_line(line).filter(|&at| rivals(at).is_some()));
        copies.into_iter().filter_map(move |at| Some(rivals(at)?.map(|place| self.sources(at, place))))
    }

    /// Whether a sign is flipped on one of these lines, in their [main loop](Self::in_main_loop). `None` if that cannot be told.
    pub fn main_loop_negates(&self, lines: &[u32]) -> Option<bool> {
        let computing = lines.iter().flat_map(|&line| self.on_line(line)).filter(|&at| self.instructions[at].scales());
        let main = self.instructions[*self.in_main_loop(computing).first()?].in_loop;
        let negates_on =
            |line| self.on_line(line).map(|at| &self.instructions[at]).any(|it| it.in_loop == main && it.negates());
        let negates = lines.iter().copied().any(negates_on);
        (main.1 > 0 && (negates || !negates_on(0))).then_some(negates)
    }

    fn on_line(&self, line: u32) -> impl Iterator<Item = usize> {
        self.by_line.get(&line).into_iter().flatten().copied()
    }

    /// Those of some instructions that lie in the loop which does most of their work: of the deepest ones, that which takes the most
    /// numbers in a round.
    fn in_main_loop(&self, instructions: impl Iterator<Item = usize>) -> Vec<usize> {
        let mut loops = HashMap::<_, Vec<_>>::new();
        for at in instructions {
            loops.entry(self.instructions[at].in_loop).or_default().push(at);
        }
        let main = loops.into_iter().max_by_key(|((_, depth), copies)| {
            let bits: usize = copies.iter().map(|&at| self.instructions[at].vector_bits).sum();
            (*depth, bits, copies.len(), copies[0])
        });
        main.map(|(_, copies)| copies).unwrap_or_default()
    }

    /// Follows an operand of the instruction `at` back along every path, through all moves.
    fn sources(&self, at: usize, operand: Place<'a>) -> HashSet<Source> {
        if operand == Place::Memory {
            return HashSet::from([Source::FoldedLoad]);
        }
        let (mut sources, mut seen, mut pending) = (HashSet::new(), HashSet::new(), vec![(at, operand)]);
        let own_loop = self.instructions[at].in_loop;
        let mut is_invariant = own_loop.1 > 0;
        while let Some((user, place)) = pending.pop().filter(|_| seen.len() < MAX_SEARCH_STEPS) {
            if matches!(place, Place::Memory | Place::Other) || !seen.insert((user, place)) {
                continue;
            }
            if let (true, Place::Register(number)) = (self.instructions[user].starts_function, place) {
                sources.insert(Source::Parameter(number));
            }
            for at in self.predecessors(user) {
                let earlier = &self.instructions[at];
                if !earlier.writes(place) {
                    pending.push((at, place));
                    continue;
                }
                let inputs = if earlier.is_move() { earlier.moved() } else { &[] };
                is_invariant &= earlier.in_loop != own_loop || earlier.maker(inputs).is_none();
                sources.extend(earlier.maker(inputs).map(|maker| match (earlier.line, maker) {
                    (0, Maker::Load) => Source::FoldedLoad,
                    (line, maker) => Source::Line { line, maker },
                }));
                if earlier.name.starts_with("xorp") && !inputs.is_empty() {
                    sources.insert(Source::Line { line: earlier.line, maker: Maker::Negation });
                }
                pending.extend(inputs.iter().map(|&input| (at, input)));
            }
        }
        sources.extend(is_invariant.then_some(Source::Invariant));
        sources
    }

    fn predecessors(&self, at: usize) -> impl Iterator<Item = usize> {
        let instruction = &self.instructions[at];
        let goes_on = |&before: &usize| !["jmp", "ret"].iter().any(|it| self.instructions[before].name.starts_with(it));
        let previous = at.checked_sub(1).filter(|_| !instruction.starts_function).filter(goes_on);
        instruction.labels.iter().filter_map(|label| self.jumps.get(label)).flatten().copied().chain(previous)
    }
}

impl<'a> Instruction<'a> {
    /// The two operands of a sum, or the factors of a product. The first wins if both are NaNs.
    fn rivals(&self, kind: Kind) -> Option<[Place<'a>; 2]> {
        let stem = if kind == Kind::Sum { "add" } else { "mul" };
        let is_plain = self.name.strip_prefix(stem).is_some_and(|form| ["ss", "sd", "ps", "pd"].contains(&form));
        let is_fused = |order| kind == Kind::Product && self.name.starts_with('f') && self.name.contains(order);
        match self.operands[..] {
            [second, first] | [second, first, _] if is_plain => Some([first, second]),
            [three, _, one] if is_fused("132") => Some([one, three]),
            [_, two, one] if is_fused("213") => Some([two, one]),
            [three, two, _] if is_fused("231") => Some([two, three]),
            _ => None,
        }
    }

    /// Whether it multiplies or divides.
    fn scales(&self) -> bool {
        ["muls", "mulp", "divs", "divp"].iter().any(|start| self.name.starts_with(start))
    }

    /// Whether it may flip a sign, or set it, as the `or` of a negated `fabs` does. An `xor` of a register with itself only clears that.
    fn negates(&self) -> bool {
        let is_bitwise = ["xor", "orp", "por"].iter().any(|part| self.name.contains(part));
        is_bitwise && self.operands.first() != self.operands.get(1)
    }

    fn writes(&self, place: Place) -> bool {
        let only_tests = ["comis", "test"].iter().any(|part| self.name.contains(part));
        let is_result = self.name.starts_with("call") && matches!(place, Place::Register(_));
        is_result || !only_tests && self.operands.last() == Some(&place)
    }

    /// None if it only passes on its `inputs`.
    fn maker(&self, inputs: &[Place]) -> Option<Maker> {
        if inputs.contains(&Place::Memory) {
            return Some(Maker::Load);
        }
        let maker = if self.name.starts_with("mul") { Maker::Product } else { Maker::Other };
        (!self.is_move() || inputs.contains(&Place::Other)).then_some(maker)
    }

    fn is_move(&self) -> bool {
        MOVES.iter().any(|start| self.name.starts_with(start))
    }

    /// The operands from which a move takes its numbers.
    fn moved(&self) -> &[Place<'a>] {
        let is_whole = WHOLE_MOVES.iter().chain(&["broadcast", "extract"]).any(|start| self.name.starts_with(start));
        let has_two_inputs = self.operands.iter().filter(|&&operand| operand != Place::Other).count() > 2;
        let is_cleared = self.name.starts_with("xor") && self.operands.first() == self.operands.get(1);
        match &self.operands[..] {
            _ if is_cleared => &[],
            [inputs @ .., _] if is_whole || has_two_inputs || self.name.starts_with("perm") => inputs,
            all => all,
        }
    }
}

/// The loop that a comment on a `block` says it is in.
fn loop_in<'a>(comment: &'a str, block: &'a str) -> Option<(&'a str, usize)> {
    let (before, depth) = comment.split_once(" Depth=")?;
    let header = if before.ends_with("Loop Header:") { block } else { before.split_once("Header=")?.1 };
    Some((header, depth.trim().parse().ok()?))
}

fn place(operand: &str, is_spilt: bool) -> Place<'_> {
    // A mask or a broadcast follows in braces.
    let operand = operand.split('{').next().unwrap_or_default().trim();
    let register = ["%xmm", "%ymm", "%zmm"].iter().find_map(|width| operand.strip_prefix(width)?.parse().ok());
    match register {
        Some(number) => Place::Register(number),
        None if !operand.contains('(') || operand.starts_with(".LCPI") => Place::Other,
        None if is_spilt => Place::Spill(operand),
        None => Place::Memory,
    }
}
