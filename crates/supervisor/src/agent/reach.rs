//! Whether this machine reaches enough lenders for a job to start.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use farside_lender::Report;
use farside_wire::{Member, Secret, are_two_hosts};

use farside_cluster::cluster;
use farside_cluster::transient::transient;

/// How long a lender has to answer before the next one is asked too.
const QUERY_STAGGER: Duration = Duration::from_millis(20);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

/// Succeeds as soon as lenders in service on two hosts have accepted the secret. A silent or misconfigured one delays that only by a moment.
///
/// Returns their reports.
pub fn check(members: &[Member], secret: &Secret) -> Result<Vec<Report>> {
    let members = Vec::from_iter(members.iter().filter(|it| !it.draining));
    if let Some(obstacle) =
        farside_cluster::placement::obstacle(&Vec::from_iter(members.iter().map(|it| it.host.as_str())))
    {
        return Err(transient(obstacle));
    }
    let ((sender, answers), mut unasked) = (mpsc::channel(), members.iter().copied());
    let (mut sender, mut hosts, mut failures) = (Some(sender), Vec::new(), Vec::new());
    let mut reports = Vec::new();
    loop {
        let next = unasked.find(|it| !hosts.contains(&it.host)).cloned();
        let answer = if let Some((member, sender)) = next.zip(sender.clone()) {
            let secret = secret.clone();
            // Nobody listens any more once enough have answered.
            thread::spawn(move || _ = sender.send((cluster::query(&member, &secret, QUERY_TIMEOUT), member)));
            let Ok(answer) = answers.recv_timeout(QUERY_STAGGER) else { continue };
            answer
        } else {
            sender = None;
            let Ok(answer) = answers.recv() else { break };
            answer
        };
        match answer {
            (Ok(report), member) => {
                hosts.push(member.host);
                reports.push(report);
            }
            (Err(error), member) => failures.push((member, error)),
        }
        if are_two_hosts(hosts.iter().map(String::as_str)) {
            return Ok(reports);
        }
    }
    if let Some(message) = failures.iter().find_map(|(member, error)| cluster::rejection(member, error)) {
        bail!(message);
    }
    let example = failures.first().map(|(member, error)| format!(" ({}: {error})", member.address)).unwrap_or_default();
    Err(transient(match hosts.first() {
        None => format!("none of the cluster's {} lenders answers{example}. `farside doctor` shows why", members.len()),
        Some(host) => format!(
            "two copies need two hosts, and the lenders that answer are all on {host}{example}. `farside doctor` shows why"
        ),
    }))
}
