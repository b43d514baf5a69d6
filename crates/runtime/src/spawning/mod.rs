//! Starting another program, in this process or in a child.

pub(crate) mod children;
pub(crate) mod exec;
pub(crate) mod retreat;
pub(crate) mod stepping_down;
pub(crate) mod sync_by_proxy;
