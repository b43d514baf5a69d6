//! A frame of dynamically typed columns in chunks: a mask, a filter, a lag within each user, and totals by user.

use common::{Options, Random, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const CHUNK_ROWS: usize = 8192;
const ROWS_PER_USER: usize = 8;
/// Four columns, two thirds of them again, a gap, and a user's state.
const BYTES_PER_ROW: usize = (4 + 8 + 8 + 8) * 5 / 3 + 6 + size_of::<User>() / ROWS_PER_USER;

enum Column {
    Ids(Vec<u32>),
    Integers(Vec<i64>),
    Optional(Vec<Option<f32>>),
}

impl Column {
    fn filter(&self, mask: &[bool]) -> Self {
        fn kept<T: Copy>(values: &[T], mask: &[bool]) -> Vec<T> {
            values.iter().zip(mask).filter(|&(_, &keep)| keep).map(|(&value, _)| value).collect()
        }
        match self {
            Self::Ids(values) => Self::Ids(kept(values, mask)),
            Self::Integers(values) => Self::Integers(kept(values, mask)),
            Self::Optional(values) => Self::Optional(kept(values, mask)),
        }
    }
}

#[derive(Clone, Default)]
struct User {
    last_seen: Option<i64>,
    sessions: u32,
    spent: f64,
}

fn main() {
    let options = Options::init("chunked_frame");
    let chunk_count = options.bytes / BYTES_PER_ROW / CHUNK_ROWS;
    let user_count = chunk_count * CHUNK_ROWS / ROWS_PER_USER;
    let chunks: Vec<Vec<Column>> = phase("generate", || {
        let chunk = |number: usize| {
            let rows = || number * CHUNK_ROWS..(number + 1) * CHUNK_ROWS;
            let bits = |stream| rows().map(move |row| Random::new(options.seed, stream).at(row));
            vec![
                Column::Ids(bits(0).map(|bits| skewed(bits, user_count) as u32).collect()),
                Column::Integers(rows().map(|row| row as i64).collect()),
                Column::Optional(bits(1).map(|bits| (bits % 4 > 0).then_some((bits >> 56) as f32)).collect()),
                Column::Integers(bits(2).map(|bits| (bits % 600) as i64).collect()),
            ]
        };
        (0..chunk_count).into_par_iter().map(chunk).collect()
    });

    let served: Vec<Vec<Column>> = phase("filter", || {
        let filter = |chunk: &Vec<Column>| {
            let Column::Integers(status) = &chunk[3] else { unreachable!() };
            let mask: Vec<bool> = status.iter().map(|&status| status < 300).collect();
            chunk.iter().map(|column| column.filter(&mask)).collect()
        };
        chunks.par_iter().map(filter).collect()
    });

    let (mut users, mut gaps) = (vec![User::default(); user_count], Vec::new());
    phase("lag", || {
        for chunk in &served {
            let [Column::Ids(ids), Column::Integers(times), Column::Optional(prices), _] = &chunk[..] else {
                unreachable!()
            };
            for ((&id, &time), price) in ids.iter().zip(times).zip(prices) {
                let user = &mut users[id as usize];
                let gap = user.last_seen.replace(time).map_or(i64::MAX, |before| time - before);
                user.sessions += u32::from(gap > 1_000_000);
                user.spent += f64::from(price.unwrap_or(0.0));
                gaps.push(gap);
            }
        }
    });
    let digest = users
        .par_iter()
        .map(|user| digest_pair(user.sessions.into(), user.spent as u64))
        .reduce(|| 0, u64::wrapping_add);
    println!("quick returns {}\ndigest {digest:016x}", gaps.par_iter().filter(|&&gap| gap < 1000).count());
}
