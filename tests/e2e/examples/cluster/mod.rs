//! How the loads of `bench/fleet` come by a store.

use std::sync::Arc;

use farside_store::{Config, JobId, Member, Secret, Store};
use farside_wire::LenderId;
use serde_json::Value;

/// A store for job `number`, with no members yet. `without` is `credits`, `balancing` or `nothing`.
pub fn store(number: u64, without: &str) -> Arc<Store> {
    let secret = Secret::from_bytes(&std::fs::read(std::env::var_os("FARSIDE_SECRET_FILE").unwrap()).unwrap());
    let (credits, balancing) = (without != "credits", without != "balancing");
    Store::new(Config { credits, balancing, ..Config::new(JobId(number), secret) }).unwrap()
}

/// The lenders in the output of `farside status --json`.
pub fn members(status: &str) -> Vec<Member> {
    let member = |lender: &Value| {
        Some(Member::new(
            LenderId(u64::from_str_radix(lender["id"].as_str()?, 16).ok()?),
            lender["address"].as_str()?.parse().ok()?,
            lender["host"].as_str()?,
            lender["capacity_bytes"].as_u64()?,
        ))
    };
    let status: Value = serde_json::from_str(status).unwrap();
    status["lenders"].as_array().unwrap().iter().map(|lender| member(lender).unwrap()).collect()
}
