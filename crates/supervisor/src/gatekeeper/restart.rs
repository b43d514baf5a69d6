//! Starts a job's agent, and another whenever that dies. It is a thread of the gatekeeper's.
//!
//! It keeps the agent's [notes](crate::os::checkpoint), and with them a copy of each socket to the job. So no program notices the change:
//! what it sends meanwhile waits for the successor.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use farside_launch::{Link, SharedJobState};

use super::fallback::Fallback;
use crate::agent::Request;
use crate::os::checkpoint::{Key, Pages};
use crate::os::mark::Mark;

/// Before each successor, for each one before it that has failed to take over.
const PAUSE: Duration = Duration::from_millis(100);
/// After so many such failures in a row, which take about a minute, the job goes on without an agent.
const MAX_FAILURES: u32 = 35;

/// The thread ends with the job.
pub fn start(request: Request, pages: Pages, job_state: &'static SharedJobState) -> Result<JoinHandle<()>> {
    job_state.ending.describe_job(request.record.pid, Mark::of(request.record.id).value());
    let (files, (unshared, is_unshared)) = (Vec::from_iter(pages.files().map(AsRawFd::as_raw_fd)), mpsc::channel());
    let kept = [&[libc::STDIN_FILENO, libc::STDOUT_FILENO, libc::STDERR_FILENO], &files[..]].concat();
    let thread = thread::Builder::new().name("restart".into()).spawn(move || {
        // SAFETY: apart from those, it uses only descriptors that it opens itself.
        let _ = unshared.send(unsafe { farside_shelter::use_private_descriptors(&kept) }.is_ok());
        let Request { cluster, settings, record, is_agent_replaced, .. } = request;
        let fallback = Arc::new(Fallback::new(cluster, settings.secret, &record, job_state));
        let duties = Arc::clone(&fallback).start();
        keep_an_agent(pages, &fallback, is_agent_replaced);
        if let Ok(duties) = duties {
            fallback.go_on_alone(duties);
        }
    })?;
    if is_unshared.recv()? {
        // SAFETY: their owner is in another table now, and nobody owns them in this one.
        files.into_iter().for_each(|file| drop(unsafe { OwnedFd::from_raw_fd(file) }));
    }
    Ok(thread)
}

/// The job's sockets close when this returns.
fn keep_an_agent(mut pages: Pages, fallback: &Fallback, is_replaced: bool) {
    let mut failures = 0;
    while failures < MAX_FAILURES {
        // The pages show how far it got.
        let _ = follow_an_agent(&mut pages, fallback);
        if pages.has(Key::Done) || !pages.has(Key::Admission) || !is_replaced {
            break;
        }
        failures = if pages.take::<()>(Key::Serving).is_some() { 1 } else { failures + 1 };
        thread::sleep(failures * PAUSE);
    }
    // The job's processes hold the port open. With nobody to answer there, a job that runs would pass for suspended.
    if let Some(port) = pages.take::<()>(Key::Port).and_then(|((), mut files)| files.next()) {
        // That is all the life that its small steps show, so a rerun must be warned of those.
        if !pages.has(Key::Done) && !pages.has(Key::Ended) {
            fallback.warn_of_unseen_processes();
        }
        let _ = rustix::net::shutdown(port, rustix::net::Shutdown::Read);
    }
}

/// Starts one, and takes its notes until it has ended.
fn follow_an_agent(pages: &mut Pages, fallback: &Fallback) -> io::Result<()> {
    let (ours, theirs) = UnixStream::pair()?;
    let mut agent = crate::os::tools::ourselves().arg("agent").stdin(OwnedFd::from(theirs)).process_group(0).spawn()?;
    fallback.stand_in_for(agent.id());
    let link = Link::new(ours);
    if pages.send(&link).is_ok() {
        while let Ok(key) = pages.receive_one(&link) {
            if key == Some(Key::Ended) {
                pages.close_files();
            }
        }
    }
    drop(link);
    agent.wait().map(drop)
}
