//! Reads two CSV files into structs of `String`s, joins them through a standard `HashMap`, and writes a third.

use common::{Options, Random, digest, mix, phase};
use keys::skewed;
use rayon::prelude::*;
use std::{
    collections::HashMap,
    env,
    fmt::Write as _,
    fs::{self, File},
    io::{self, BufRead, BufReader, Seek, Write},
    process,
};

const ORDERS_PER_CUSTOMER: usize = 3;
/// Measured: a customer with its strings, its index entry and its orders.
const BYTES_PER_CUSTOMER: usize = 1690;
const BATCH_ROWS: usize = 8192;
const CITIES: [&str; 6] = ["Lisbon", "Kuala Lumpur", "Oslo", "Buenos Aires", "Nairobi", "Thiruvananthapuram"];

struct Customer {
    email: String,
    name: String,
    address: String,
    notes: String,
}

struct Order {
    id: u64,
    email: String,
    product: String,
    cents: u64,
}

impl Customer {
    fn parse(line: &str) -> Option<Self> {
        let mut fields = line.split(',');
        Some(Self {
            email: fields.next()?.into(),
            name: fields.next()?.into(),
            address: fields.next()?.into(),
            notes: fields.next()?.into(),
        })
    }
}

impl Order {
    fn parse(line: &str) -> Option<Self> {
        let mut fields = line.split(',');
        Some(Self {
            id: fields.next()?.parse().ok()?,
            email: fields.next()?.into(),
            product: fields.next()?.into(),
            cents: fields.next()?.parse().ok()?,
        })
    }
}

/// Writes `count` rows to a file that disappears when it is closed.
fn write_table(name: &str, count: usize, row: impl Fn(usize, &mut String) + Sync) -> io::Result<File> {
    let path = env::temp_dir().join(format!("csv_join-{}-{name}.csv", process::id()));
    let mut file = File::create_new(&path)?;
    fs::remove_file(path)?;
    for first in (0..count).step_by(BATCH_ROWS) {
        let pieces: Vec<String> = (first..count.min(first + BATCH_ROWS))
            .into_par_iter()
            .with_min_len(512)
            .fold(String::new, |mut text, i| {
                row(i, &mut text);
                text
            })
            .collect();
        pieces.iter().try_for_each(|piece| file.write_all(piece.as_bytes()))?;
    }
    file.rewind()?;
    Ok(file)
}

fn read_table<T>(file: File, parse: fn(&str) -> Option<T>) -> io::Result<Vec<T>> {
    let mut reader = BufReader::with_capacity(1 << 16, file);
    let (mut rows, mut line) = (Vec::new(), String::new());
    while reader.read_line(&mut line)? > 0 {
        match parse(line.trim_end()) {
            Some(row) => rows.push(row),
            None => return Err(io::Error::other(format!("malformed row {}: {line}", rows.len() + 1))),
        }
        line.clear();
    }
    Ok(rows)
}

fn generate(count: usize, seed: u64) -> io::Result<(File, File)> {
    let [user, buyer, extra] = std::array::from_fn(|stream| Random::new(seed, stream as u64));
    let history = "Called about a late parcel; refunded. ".repeat(46);
    let customers = write_table("customers", count, |i, text| {
        let (id, city) = (user.at(i), CITIES[i % CITIES.len()]);
        let (house, notes) = (id % 500, &history[..(id >> 32) as usize % history.len()]);
        writeln!(text, "{id:016x}@mail.example.com,Customer {i},{house} Market Street; Old Town; {city},{notes}")
            .unwrap();
    })?;
    let orders = write_table("orders", count * ORDERS_PER_CUSTOMER, |i, text| {
        let (id, bits) = (user.at(skewed(buyer.at(i), count + count / 100)), extra.at(i));
        let (model, cents) = (bits >> 44, bits % 50_000);
        writeln!(text, "{i},{id:016x}@mail.example.com,Stainless steel kettle with filter; model {model},{cents}")
            .unwrap();
    })?;
    Ok((customers, orders))
}

fn main() -> io::Result<()> {
    let options = Options::init("csv_join");
    let (customers, orders) = phase("generate", || generate(options.bytes / BYTES_PER_CUSTOMER, options.seed))?;
    let (customers, orders) =
        phase("load", || rayon::join(|| read_table(customers, Customer::parse), || read_table(orders, Order::parse)));
    let (customers, orders) = (customers?, orders?);

    let by_email: HashMap<&str, &Customer> =
        phase("index", || customers.iter().map(|customer| (customer.email.as_str(), customer)).collect());
    let labels = phase("join", || {
        write_table("labels", orders.len(), |i, text| {
            let Order { id, email, product, cents } = &orders[i];
            if let Some(Customer { name, address, .. }) = by_email.get(email.as_str()) {
                writeln!(text, "{id},{name},{address},{product},{cents}").unwrap();
            }
        })
    })?;

    phase("verify", || {
        let checksum = |line: &str| Some(mix(line.bytes().map(u64::from).sum::<u64>() << 16 | line.len() as u64));
        let checksums = read_table(labels, checksum)?;
        let notes: usize = customers.iter().map(|customer| customer.notes.len()).sum();
        println!("orders {}\nlabels {}\nbytes of notes {notes}", orders.len(), checksums.len());
        println!("digest {:016x}", digest((0..).zip(checksums)));
        Ok(())
    })
}
