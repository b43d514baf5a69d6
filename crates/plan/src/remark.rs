//! What the pass made of a plan, and why: the material of `farside explain`.

use crate::{FunctionId, Location, Ordinal};
use serde::{Deserialize, Serialize};

/// The fate of one loop nest, or of a function's planned accesses outside any loop.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Remark {
    /// The function.
    pub function: FunctionId,
    /// The nest's outermost loop, if there is a loop.
    pub nest: Option<Ordinal>,
    /// Where it is.
    pub location: Location,
    /// What became of it.
    pub outcome: Outcome,
}

/// Whether a nest was rewritten.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It was, with these sections.
    Rewritten(Vec<SectionRemark>),
    /// It was not, so its accesses fault.
    LeftAlone {
        /// The planned accesses that this affects.
        accesses: Vec<Ordinal>,
        /// Why.
        obstacle: Obstacle,
    },
}

/// One section of a rewritten nest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SectionRemark {
    /// Its kind.
    pub kind: SectionKind,
    /// The accesses that it serves.
    pub accesses: Vec<Ordinal>,
    /// Those of them whose addresses its look-ahead cannot compute, although it computes the others.
    #[serde(default)]
    pub unpredicted: Vec<Ordinal>,
    /// The `(offset, width)` of each selected field, in bytes; empty if whole lines move.
    pub fields: Vec<(u32, u32)>,
    /// Why it is less than the plan asked for, if it is.
    pub obstacle: Option<Obstacle>,
}

/// The kinds of section; [`Pattern`](crate::Pattern) says what each is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each is documented as the pattern of the same name")]
pub enum SectionKind {
    Guard,
    Tile,
    Stream,
    Fields,
    Combining,
    Growth,
    Gather,
    Scatter,
    Shared,
}

impl SectionKind {
    /// Its name in `farside explain` and in statistics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Guard => "guard",
            Self::Tile => "tile",
            Self::Stream => "stream",
            Self::Fields => "fields",
            Self::Combining => "combining",
            Self::Growth => "growth",
            Self::Gather => "gather",
            Self::Scatter => "scatter",
            Self::Shared => "shared",
        }
    }
}

/// What kept the pass from doing as planned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// The access is in no loop of its own function.
    NoLoop,
    /// The loop runs too few iterations for each entry to pay for its set-up.
    ShortLoop,
    /// The loop often calls something that the pass cannot see into.
    OpaqueCall {
        /// The callee's symbol; empty for a call through a pointer.
        callee: String,
    },
    /// The loop often acquires or releases.
    Synchronises,
    /// The access is atomic or volatile, so it must go to the byte's home.
    Atomic,
    /// The address depends on something that look-ahead cannot compute.
    Unpredictable,
    /// The address comes from the same load in the iteration before, all through a long loop.
    Chain,
    /// The address does not advance by a constant, or the fields overlap.
    IrregularStride,
    /// A whole object keeps its machine code, as that calls vector forms of `exp` and its like.
    VectorLibrary {
        /// The name of its file.
        object: String,
    },
    /// A whole object keeps its machine code, as its assembly could come out otherwise.
    Assembly {
        /// The name of its file.
        object: String,
    },
    /// A whole object keeps its machine code, as a tool such as `objcopy` has changed that.
    Edited {
        /// The name of its file.
        object: String,
    },
    /// A whole object keeps its machine code, as another release has compiled it.
    OtherRelease {
        /// The name of its file.
        object: String,
    },
    /// A whole object keeps its machine code, as options such as `-mllvm` may have decided the last bits of its arithmetic.
    UnrepeatablePasses {
        /// The name of its file.
        object: String,
    },
    /// They may be on the stack when the program compares its depth with a bound.
    GuardedDepth {
        /// How many they are.
        functions: usize,
    },
    /// A whole object keeps its machine code, as the compiler was free to choose its floating-point results.
    LooseArithmetic {
        /// The name of its file.
        object: String,
        /// The link compiled it, so all other objects keep their machine code too.
        has_lto: bool,
    },
    /// The whole function is left as it was, as its rewrite was not valid code.
    InvalidRewrite {
        /// Its symbol.
        function: String,
    },
    /// The same, as it used up the work that one function may take.
    TooMuchWork {
        /// Its symbol.
        function: String,
    },
    /// The loop holds something that cannot be cloned or checked.
    Unsupported {
        /// What, as a noun phrase.
        what: String,
    },
}
