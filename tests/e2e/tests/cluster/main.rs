//! Lenders and etcd, as their operator sees them.

mod cut_off_from_etcd;
mod deployment;
mod etcd_lists;
mod false_alarms;
mod fleet;
mod giving_back;
mod hosts;
mod input;
mod leases;
mod operating;
mod playground;
mod racks;
mod restarts;
mod room;
mod unseen_data;
mod without_the_secret;
