//! `farside drain`: empties a lender.
//!
//! This only marks the lender in the directory, and watches. Each job moves its own slabs, and the lenders move those of a job
//! that is silent.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use farside_cluster::directory::{Directory, LEASE_TIME, LenderRecord, new_job_id};
use farside_lender::Report;
use farside_wire::{JobId, LenderId, Member, Secret, are_two_hosts, can_place_copies, most_heap_bytes};

use farside_cluster::admission::reservations;
use farside_cluster::cluster::{self, ClusterOptions, QUERY_TIMEOUT};
use farside_cluster::jobs;
use farside_cluster::values::{self, show_size};
use farside_cluster::variables::SECRET_FILE;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// Jobs hear of the mark within this time, so a lender that has stayed empty for it stays empty.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// A lender that has just come back may have copies of slabs that were freed meanwhile. Running jobs drop those within this time.
const STRAYS_TIME: Duration = Duration::from_secs(10);

const EXAMPLES: &str = "\
Examples:
  farside drain lender7:7400 && ssh lender7 systemctl stop farside-lender
  farside drain --cancel lender7:7400";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Options {
    /// The lender, as `farside status` shows it
    #[arg(value_parser = values::address)]
    address: SocketAddr,
    /// Let the lender take new slabs again
    #[arg(long, conflicts_with = "forget")]
    cancel: bool,
    /// Remove a lender that is down for good from `farside status`; no rerun waits for it any more
    #[arg(long)]
    forget: bool,
    /// Give up when nothing has moved for this long; the lender stays marked
    #[arg(long, value_name = "TIME", default_value = "2min", value_parser = values::time)]
    patience: Duration,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub fn run(options: &Options) -> Result<()> {
    let (directory, secret) = (options.cluster.directory()?, cluster::secret()?);
    let address = options.address;
    if options.forget && directory.strangers().map_err(cluster::with_cure)?.contains(&address) {
        // Only the id is unknown, and any lender there will say that it is not that one.
        let answer = farside_lender::query(LenderId(0), address, &secret, QUERY_TIMEOUT);
        ensure!(
            !answer.is_err_and(|error| cluster::is_from_a_lender(&error))
                && !directory.living_strangers()?.contains(&address),
            "{address} is alive or still holds its lease, and has another secret or an older Farside. If {SECRET_FILE} is right, stop it first"
        );
        directory.forget_stranger(address)?;
        eprintln!("{address} is forgotten.");
        return Ok(());
    }
    let roster = directory.roster().map_err(cluster::with_cure)?;
    let Some(LenderRecord { member, .. }) = roster.iter().find(|record| record.member.address == address) else {
        bail!("the cluster has no lender at {address}. `farside status` lists its lenders");
    };
    if options.cancel {
        directory.set_draining(member.id, false)?;
        // The roster may be that of an old disk of etcd's.
        if let Err(error) = cluster::query(member, &secret, QUERY_TIMEOUT) {
            ensure!(error.kind() != ErrorKind::AddrInUse, "cannot ask {address}: {error}. Try again in a moment");
        }
        eprintln!("{address} takes new slabs again.");
    } else if options.forget {
        let is_member = directory.members()?.iter().any(|each| each.id == member.id);
        ensure!(!is_member, "{address} still holds its lease. Drain it and stop it instead");
        let failure = cluster::query(member, &secret, QUERY_TIMEOUT).err();
        let answers =
            failure.is_none_or(|error| error.kind() == ErrorKind::Unsupported && cluster::is_from_a_lender(&error));
        ensure!(!answers, "{address} is alive: it has lost only its lease. Drain it and stop it instead");
        let witnessed = farside_cluster::reruns::forget_witness(member.id, &directory)?;
        directory.forget_lender(member)?;
        eprintln!("{address} is forgotten.");
        for job in witnessed {
            eprintln!(
                "A rerun of the job {} will not wait for it. If both are only cut off, end that job first.",
                job.id
            );
        }
    } else {
        let (began, mut has_told) = (Instant::now(), false);
        let room = loop {
            // Two drains that start together must not each count on the other's lender.
            let revision = directory.revision()?;
            reservations::protect(member, 0, &directory, &secret)?;
            let stage = if began.elapsed() < STRAYS_TIME { Stage::MayWait } else { Stage::MustDecide };
            let room = find_room(&directory, member, &secret, stage)?;
            if room != Room::NotYet {
                if directory.begin_drain(member.id, revision)? {
                    break room;
                }
            } else if !std::mem::replace(&mut has_told, true) {
                eprintln!("waiting for the cluster's jobs to drop copies that they may have abandoned");
            }
            std::thread::sleep(POLL_INTERVAL);
        };
        let displaces = matches!(room, Room::Without(_));
        let has_promises =
            !wait_until_empty(&directory, member, &secret, options.patience, displaces)?.promises.is_empty();
        eprintln!("{address} is empty, and may be stopped.");
        if has_promises {
            eprintln!(
                "While it runs, it is still the room for some repairs. See `farside status` once it has stopped."
            );
        }
    }
    Ok(())
}

fn ask(member: &Member, secret: &Secret) -> Result<Report> {
    cluster::query(member, secret, QUERY_TIMEOUT).with_context(|| format!("cannot ask {}", member.address))
}

/// Whether the other lenders can do without one.
#[derive(PartialEq, Eq)]
enum Room {
    Enough,
    /// Only slabs with a single copy are in the way.
    NotYet,
    /// Only these abandoned jobs are.
    Without(Vec<JobId>),
}

/// How far a drain has got.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    MayWait,
    MustDecide,
    Accepted,
}

/// Refuses a drain that could not finish.
fn find_room(directory: &Directory, member: &Member, secret: &Secret, stage: Stage) -> Result<Room> {
    let own = ask(member, secret)?;
    let members = directory.members()?;
    let others = members.iter().filter(|other| other.id != member.id);
    let others: Vec<_> = others.clone().zip(cluster::query_all(others, secret)).collect();
    let silent = others.iter().filter(|(other, report)| report.is_err() && !other.draining);
    let silent: Vec<_> = silent.map(|(other, _)| (other.host.as_str(), other.capacity_bytes)).collect();
    let others: Vec<_> = others.into_iter().filter_map(|(other, report)| Some((other, report.ok()?))).collect();
    // Abandoned copies and the extra ones of hot slabs do not count: their jobs drop them when the room is needed.
    let reports = others.iter().map(|(_, report)| report).chain([&own]);
    let abandoned = jobs::abandoned(reports.clone());
    let (mut slabs, mut twice) = (BTreeMap::new(), BTreeMap::new());
    for copy in reports.flat_map(|report| &report.copies) {
        twice.extend(slabs.insert((copy.job, copy.slab), copy.bytes).map(|bytes| ((copy.job, copy.slab), bytes)));
    }
    let heap_bytes: u64 = slabs.values().sum();
    let sizes_without = |gone: &[JobId]| {
        let staying = others.iter().filter(|(other, _)| !other.draining);
        let staying = staying.map(|(other, report)| (other.host.as_str(), report.without(gone).counters));
        let sizes: Vec<_> = staying.map(|(host, it)| (host, it.capacity_bytes.saturating_sub(it.held_bytes))).collect();
        // A silent third lender may be back in a moment, and then there must be room for repair.
        std::cmp::min_by_key([&sizes[..], &silent].concat(), sizes, |sizes| most_heap_bytes(sizes))
    };
    let sizes = sizes_without(&[]);
    // Jobs rely on it even if it holds nothing: if it is the standby of their slabs, or another drain is under way.
    let is_empty = |report: &Report| report.counters.used_bytes + report.counters.slack_bytes == 0;
    let is_counted_on = !member.draining && others.iter().any(|(other, report)| other.draining && !is_empty(report));
    if (is_empty(&own) && !is_counted_on && stage != Stage::Accepted) || heap_bytes <= most_heap_bytes(&sizes) {
        return Ok(Room::Enough);
    } else if stage == Stage::MayWait && twice.values().sum::<u64>() <= most_heap_bytes(&sizes) {
        return Ok(Room::NotYet);
    }
    let would_end = |gone: &[JobId]| {
        let living = slabs.iter().filter(|((heap, _), _)| !gone.contains(&heap.job()));
        living.map(|(_, bytes)| bytes).sum::<u64>() <= most_heap_bytes(&sizes_without(gone))
            && can_move(&own, &others, gone)
    };
    let displaced = jobs::in_the_way(abandoned, would_end);
    if !displaced.is_empty() {
        return Ok(Room::Without(displaced));
    }
    ensure!(
        are_two_hosts(sizes.iter().map(|&(host, _)| host)) || sizes.len() < 2,
        "two copies need two hosts, and all lenders but {} are on one. Add a lender first, on another host",
        member.address
    );
    let total_bytes: u64 = sizes.iter().map(|&(_, bytes)| bytes).sum();
    let is_for_repairs = sizes.len() > 2 && total_bytes >= 2 * heap_bytes;
    bail!(
        "{} holds {}. The jobs have {} in all, and the {} other lenders {} {}. Add a lender first",
        member.address,
        show_size(own.counters.used_bytes),
        show_size(heap_bytes),
        sizes.len(),
        if is_for_repairs {
            "keep room for repairs without it only up to"
        } else {
            "cannot keep two copies of more than"
        },
        show_size(most_heap_bytes(&sizes)),
    )
}

/// Whether each copy in the report `own` would have a place on the `others` as things lie, with some jobs `gone`.
fn can_move(own: &Report, others: &[(&Member, Report)], gone: &[JobId]) -> bool {
    let own = own.without(gone);
    let staying = others.iter().filter(|(other, _)| !other.draining);
    let staying: Vec<_> = staying.map(|(other, report)| (other.host.as_str(), report.without(gone))).collect();
    let mut hosts = BTreeMap::new();
    for (host, report) in &staying {
        hosts.extend(report.copies.iter().map(|copy| ((copy.job, copy.slab), *host)));
    }
    let copies = own.copies.iter().map(|it| (hosts.get(&(it.job, it.slab)).copied().unwrap_or_default(), it.bytes));
    // A running job takes its promises out of the way. A silent job's stay, unless they are for the very copies that move.
    let moving: BTreeSet<_> = own.copies.iter().map(|copy| (copy.job, copy.slab)).collect();
    let room_bytes = |Report { counters, promises, silent, .. }: &Report| {
        let mut kept = BTreeMap::<_, u64>::new();
        let fixed =
            promises.iter().filter(|&&(job, slab, _)| silent.contains(&job.job()) && !moving.contains(&(job, slab)));
        fixed.for_each(|(.., promise)| *kept.entry(promise.against).or_default() += promise.bytes);
        let kept_bytes = kept.into_values().max().unwrap_or(0);
        counters.capacity_bytes.saturating_sub(counters.used_bytes + counters.held_bytes + kept_bytes)
    };
    can_place_copies(&Vec::from_iter(copies), staying.iter().map(|(host, report)| (*host, room_bytes(report))))
}

/// Takes the memory of the abandoned jobs that are all that is in an accepted drain's way. False if none is taken.
fn displace(directory: &Directory, member: &Member, secret: &Secret) -> Result<bool> {
    let Room::Without(displaced) = find_room(directory, member, secret, Stage::Accepted)? else { return Ok(false) };
    let members = directory.members()?;
    let lenders = members.iter().filter(|it| it.id != member.id).chain([member]);
    Ok(jobs::forfeit(&displaced, new_job_id()?, lenders, secret))
}

/// A drain that `displaces` abandoned jobs does that last: when it has ended, or stands still. All jobs know of it by then, and leave it the room.
fn wait_until_empty(
    directory: &Directory,
    member: &Member,
    secret: &Secret,
    patience: Duration,
    mut displaces: bool,
) -> Result<Report> {
    let (mut last_bytes, mut changed, mut told) = (u64::MAX, Instant::now(), None::<Instant>);
    let mut unmarked_since = None;
    loop {
        directory.set_deadline(changed.checked_add(patience));
        // After etcd has lost its data, the lender soon writes the order again.
        let is_unmarked =
            directory.roster().is_ok_and(|all| all.iter().any(|it| it.member.id == member.id && !it.member.draining));
        unmarked_since = is_unmarked.then(|| unmarked_since.unwrap_or_else(Instant::now));
        ensure!(
            unmarked_since.is_none_or(|since| since.elapsed() < LEASE_TIME),
            "{} is no longer being drained: the order was taken back, or lost. Do not stop it",
            member.address
        );
        let report = cluster::query_patiently(member, secret, patience.saturating_sub(changed.elapsed()));
        let report = report.with_context(|| format!("cannot ask {}", member.address))?;
        // Jobs rely on the room that it has promised for repairs, too.
        let bytes = report.counters.used_bytes + report.counters.slack_bytes;
        if bytes != last_bytes {
            (last_bytes, changed) = (bytes, Instant::now());
        }
        let has_settled = !is_unmarked && changed.elapsed() >= SETTLING_TIME;
        if displaces && has_settled && displace(directory, member, secret).unwrap_or(false) {
            (displaces, changed) = (false, Instant::now());
        } else if bytes == 0 && has_settled {
            return Ok(report);
        }
        if bytes > 0 && changed.elapsed() >= patience {
            let jobs = report
                .copies
                .iter()
                .map(|copy| copy.job)
                .chain(report.standbys.iter().map(|&(job, ..)| job))
                .map(farside_wire::JobId::job);
            let jobs: BTreeSet<_> = jobs.map(|job| job.to_string()).collect();
            bail!(
                "{} still holds, or keeps free for repair, {} of the jobs {}. No other lender in reach has room for it; see `farside status`",
                member.address,
                show_size(bytes),
                Vec::from_iter(jobs).join(", "),
            );
        }
        if bytes > 0 && told.is_none_or(|told| told.elapsed() >= PROGRESS_INTERVAL) {
            eprintln!("{}: {} to move", member.address, show_size(bytes));
            told = Some(Instant::now());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
