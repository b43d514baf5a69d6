//! Wholesale roaming settlement: loads partners' usage files (CSV), drops
//! resent records, applies the daily cap per SIM and invoices each partner.
#[path = "../../common/job.rs"]
mod job;

use hashbrown::{HashMap, HashSet};
use indexmap::IndexMap;
use job::{mix, Options, PhaseTimer, Rng};
use rayon::prelude::*;
use std::error::Error;
use std::path::{Path, PathBuf};
use std::{env, fs, process};

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const FILES: usize = 128;
const PARTNERS: usize = 400;
const SERVICES: [&str; 3] = ["data", "voice", "sms"];

struct Usage {
    record_id: u64,
    imsi: String,
    partner: String,
    service: usize,
    day: u8,
    units: u32,
}

struct Agreement {
    millicents_per_unit: [u64; 3],
    daily_cap: u64,
}

#[derive(Default)]
struct Invoice {
    sim_days: u64,
    capped: u64,
    millicents: u64,
}

struct Inbox(PathBuf);

impl Drop for Inbox {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.0);
    }
}

fn partner_code(n: usize) -> String {
    format!("{}{:02}", ["DEU", "FRA", "ESP", "ITA", "USA", "TUR", "GRC", "THA"][n % 8], n / 8)
}

fn write_file(path: &Path, seed: u64, rows: std::ops::Range<usize>, sims: usize) -> Result<()> {
    let mut out = csv::Writer::from_path(path)?;
    out.write_record(["record_id", "imsi", "partner", "service", "day", "units"])?;
    for row in rows {
        let resent = mix(row as u64) % 60 == 0;
        let id = if resent { row / 2 } else { row };
        let mut rng = Rng::new(seed, id);
        let sim = rng.skewed(sims, 5);
        let mut trip = Rng::new(!seed, sim);
        let partner = partner_code(trip.skewed(PARTNERS, 6));
        let day = trip.below(24) + rng.below(6);
        let imsi = 234_150_000_000_000 + mix(sim as u64) % 10_000_000_000;
        out.serialize((id, imsi, partner, SERVICES[rng.skewed(3, 2)], day, 1 + rng.skewed(9000, 8)))?;
    }
    Ok(out.flush()?)
}

fn read_file(path: &Path) -> Result<Vec<Usage>> {
    let mut reader = csv::Reader::from_path(path)?;
    let mut record = csv::StringRecord::new();
    let mut rows = Vec::new();
    while reader.read_record(&mut record)? {
        rows.push(Usage {
            record_id: record[0].parse()?,
            imsi: record[1].to_owned(),
            partner: record[2].to_owned(),
            service: SERVICES.iter().position(|s| *s == &record[3]).ok_or("unknown service")?,
            day: record[4].parse()?,
            units: record[5].parse()?,
        });
    }
    Ok(rows)
}

fn settle(rows: &[&Usage], agreement: &Agreement) -> Invoice {
    let mut seen = HashSet::with_capacity(rows.len());
    let mut daily: HashMap<(&str, u8), u64> = HashMap::new();
    for u in rows.iter().filter(|u| seen.insert(u.record_id)) {
        *daily.entry((&u.imsi, u.day)).or_default() += u.units as u64 * agreement.millicents_per_unit[u.service];
    }
    let mut invoice = Invoice::default();
    for charge in daily.into_values() {
        invoice.sim_days += 1;
        invoice.capped += u64::from(charge > agreement.daily_cap);
        invoice.millicents += charge.min(agreement.daily_cap);
    }
    invoice
}

fn main() -> Result<()> {
    let opt = Options::from_args();
    rayon::ThreadPoolBuilder::new().num_threads(opt.threads).build_global()?;
    let mut timer = PhaseTimer::start();
    let per_file = opt.mb * 6500 / FILES;

    let mut rng = Rng::new(opt.seed ^ 0xa9, 0);
    let agreements: IndexMap<String, Agreement> = (0..PARTNERS)
        .map(|p| {
            let millicents_per_unit = [20, 60, 5].map(|base| base + rng.below(30) as u64);
            (partner_code(p), Agreement { millicents_per_unit, daily_cap: 300_000 + rng.below(900_000) as u64 })
        })
        .collect();
    let inbox = Inbox(env::temp_dir().join(format!("roaming_settlement.{}", process::id())));
    fs::create_dir_all(&inbox.0)?;
    let paths: Vec<_> = (0..FILES).map(|f| inbox.0.join(format!("usage-{f:03}.csv"))).collect();
    paths.par_iter().enumerate().try_for_each(|(f, path)| {
        write_file(path, opt.seed, f * per_file..(f + 1) * per_file, per_file * FILES / 25)
    })?;
    timer.done("receive");

    let files: Vec<Vec<Usage>> = paths.par_iter().map(|p| read_file(p)).collect::<Result<_>>()?;
    drop(inbox);
    timer.done("parse");

    let grouped: Vec<HashMap<&str, Vec<&Usage>>> = files
        .par_iter()
        .map(|rows| {
            let mut by_partner: HashMap<&str, Vec<&Usage>> = HashMap::new();
            for usage in rows {
                by_partner.entry(&usage.partner).or_default().push(usage);
            }
            by_partner
        })
        .collect();
    timer.done("group");

    let mut invoices: IndexMap<&str, Invoice> = agreements
        .par_iter()
        .with_max_len(1)
        .map(|(code, agreement)| {
            let rows: Vec<&Usage> = grouped.iter().filter_map(|g| g.get(code.as_str())).flatten().copied().collect();
            (code.as_str(), settle(&rows, agreement))
        })
        .collect();
    invoices.sort_by(|a, x, b, y| y.millicents.cmp(&x.millicents).then(a.cmp(b)));
    timer.done("settle");

    println!("records {} total_cents {}", per_file * FILES, invoices.values().map(|i| i.millicents / 1000).sum::<u64>());
    for (code, i) in invoices.iter().take(6) {
        println!("{code} sim_days {} capped {} cents {}", i.sim_days, i.capped, i.millicents / 1000);
    }
    Ok(())
}
