//! What a tuned program carries for `farside explain`.

use serde::{Deserialize, Serialize};

use crate::document::Document;
use crate::{Plan, Remark};

/// Everything that a tuned program knows about its own tuning.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// What was asked for.
    pub plan: Plan,
    /// What was done.
    pub remarks: Vec<Remark>,
}

impl Report {
    /// The ELF section in which a tuned program carries its report.
    pub const ELF_SECTION: &str = ".farside.report";
}

impl Document for Report {
    const KIND: &'static str = "report";

    fn validate(&self) -> Result<(), String> {
        self.plan.validate()
    }
}
