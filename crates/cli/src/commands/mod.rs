//! One module for each of the `farside` program's commands.

pub mod budget;
pub mod cancel;
pub mod doctor;
pub mod drain;
pub mod history;
pub mod lend;
pub mod playground;
pub mod quota;
pub mod rehearse;
pub mod report;
pub mod resize;
pub mod run;
pub mod status;
