//! A pipeline over row structs: filters flight tickets, sorts them by passenger, and summarises each passenger's trips.

use std::collections::HashMap;

use common::{Options, Random, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const TICKETS_PER_PASSENGER: usize = 12;
const AIRPORTS: u64 = 400;
/// The rows, and the sort's buffer for those that are kept.
const BYTES_PER_TICKET: usize = size_of::<Ticket>() * 9 / 5;

#[derive(Clone)]
struct Ticket {
    passenger: u64,
    departure: u64,
    fare: f64,
    route: (u16, u16),
    is_refunded: bool,
    reference: [u8; 24],
}

struct Trips {
    passenger: u64,
    spent: f64,
    longest_gap: u64,
}

fn main() {
    let options = Options::init("tickets");
    let count = options.bytes / BYTES_PER_TICKET;
    let mut tickets: Vec<Ticket> = phase("generate", || {
        let (passengers, details) = (Random::new(options.seed, 0), Random::new(options.seed, 1));
        let ticket = |i| {
            let bits = details.at(i);
            Ticket {
                passenger: skewed(passengers.at(i), count / TICKETS_PER_PASSENGER) as u64,
                departure: i as u64,
                fare: (bits % 90_000) as f64,
                route: (((bits >> 20) % AIRPORTS) as u16, ((bits >> 40) % AIRPORTS) as u16),
                is_refunded: bits.is_multiple_of(5),
                reference: [b'A' + (bits % 26) as u8; 24],
            }
        };
        (0..count).into_par_iter().map(ticket).collect()
    });

    phase("filter", || tickets.retain(|ticket| !ticket.is_refunded && ticket.reference[0] != b'Z'));
    let routes = phase("routes", || {
        let add = |mut sums: HashMap<(u16, u16), f64>, (route, fare)| {
            *sums.entry(route).or_default() += fare;
            sums
        };
        let fares = tickets.par_iter().map(|ticket| (ticket.route, ticket.fare));
        fares
            .with_min_len(1 << 20)
            .fold(HashMap::new, add)
            .reduce(HashMap::new, |sums, more| more.into_iter().fold(sums, add))
    });
    phase("sort", || tickets.par_sort_by_key(|ticket| ticket.passenger));
    let trips: Vec<Trips> = phase("group", || {
        let summarise = |own: &[Ticket]| Trips {
            passenger: own[0].passenger,
            spent: own.iter().map(|ticket| ticket.fare / routes[&ticket.route]).sum(),
            longest_gap: own.windows(2).map(|pair| pair[1].departure - pair[0].departure).max().unwrap_or(0),
        };
        tickets.par_chunk_by(|a, b| a.passenger == b.passenger).map(summarise).collect()
    });

    let digest = |sum: u64, trips: &Trips| {
        sum.wrapping_add(digest_pair(trips.passenger, trips.spent.to_bits() ^ trips.longest_gap))
    };
    println!("passengers {}\ndigest {:016x}", trips.len(), trips.iter().fold(0, digest));
}
