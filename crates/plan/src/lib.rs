//! Profiles, plans and remarks, and the planner that turns one into the next.
//!
//! ```text
//! Outline (what the code holds) ─┐
//! Profile (what one run did) ────┴─ plan() ─► Plan ─ the pass ─► Remarks ─ explain() ─► text
//! ```
//!
//! **Invariant:** this crate knows nothing of LLVM. It sees a program as numbered instructions.
//!
//! **Invariant:** a plan is advice. Whatever it says, the program computes the same answer.

mod document;
mod explain;
mod id;
mod kept;
mod location;
mod outline;
mod plan;
mod planner;
mod profile;
mod random;
mod remark;
mod report;
pub mod scales;
mod scope;

pub use document::{Document, FormatError};
pub use explain::{demangle, explain, summary, warnings};
pub use id::{FunctionId, InstructionId, Ordinal, SiteId};
pub use kept::{Code, KeptPlan, Misfit, with_new_lines};
pub use location::{Location, SourceLine};
pub use outline::{AccessKind, AccessOutline, CallOutline, FunctionOutline, LoopOutline, Outline};
pub use plan::{AccessPlan, CallPlan, FunctionPlan, GeneralPlan, LoopPlan, Pattern, Plan, SitePlan};
pub use planner::{layered, plan};
pub use profile::{
    AccessProfile, Context, ContextId, FunctionProfile, LOCAL_SHARE_VARIABLE, Layout, Motion, PROFILE_VARIABLE,
    Profile, Snapshot,
};
pub use random::random_plan;
pub use remark::{Obstacle, Outcome, Remark, SectionKind, SectionRemark};
pub use report::Report;
pub use scope::{Scope, Sketch};

/// The ELF section in which a program or a library that can be tuned carries what that needs.
pub const BUNDLE_SECTION: &str = ".gnu.warning_farside_bundle";
/// The part of a folder of tuned Python packages that holds their files.
pub const PACKAGE_TREES_FOLDER: &str = ".farside-trees";
