//! Joins page views to articles through the standard `HashMap`, with its default hasher, and keeps the joined rows.

use common::{Options, Random, below, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;
use std::collections::HashMap;

const VIEWS_PER_ARTICLE: usize = 5;
const SECTIONS: usize = 40;
/// Measured: an article, its place in the index, its views and their joined rows.
const BYTES_PER_ARTICLE: usize = 290;

struct Article {
    id: u64,
    author: u32,
    section: u32,
    words: u32,
    paywalled: bool,
}

struct View {
    article: u64,
    reader: u64,
    seconds: u32,
}

struct Reading {
    reader: u64,
    author: u32,
    section: u32,
    words_per_minute: u32,
}

fn generate(count: usize, seed: u64) -> (Vec<Article>, Vec<View>) {
    let [ids, traits, popularity, visits] = std::array::from_fn(|stream| Random::new(seed, stream as u64));
    let article = |i| {
        let bits = traits.at(i);
        Article {
            id: ids.at(i),
            author: below(bits, count / 50) as u32,
            section: (bits % SECTIONS as u64) as u32,
            words: 200 + (bits >> 16) as u32 % 3000,
            paywalled: (bits >> 8) % 4 == 0,
        }
    };
    let view = |i| View {
        // Some articles have been withdrawn.
        article: ids.at(skewed(popularity.at(i), count + count / 16)),
        reader: visits.at(i) >> 36,
        seconds: 1 + visits.at(i) as u32 % 600,
    };
    let articles = (0..count).into_par_iter().map(article).collect();
    (articles, (0..count * VIEWS_PER_ARTICLE).into_par_iter().map(view).collect())
}

fn main() {
    let options = Options::init("map_join");
    let (articles, views) = phase("generate", || generate(options.bytes / BYTES_PER_ARTICLE, options.seed));
    let index: HashMap<u64, &Article> = phase("build", || articles.iter().map(|each| (each.id, each)).collect());
    let readings: Vec<Reading> = phase("probe", || {
        let join = |view: &View| {
            let article = index.get(&view.article).filter(|article| !article.paywalled)?;
            Some(Reading {
                reader: view.reader,
                author: article.author,
                section: article.section,
                words_per_minute: article.words * 60 / view.seconds,
            })
        };
        views.par_iter().filter_map(join).collect()
    });

    let (mut speeds, mut digest) = ([(0u64, 0u64); SECTIONS], 0u64);
    phase("report", || {
        for reading in &readings {
            let (count, sum) = &mut speeds[reading.section as usize];
            *count += 1;
            *sum += u64::from(reading.words_per_minute);
            digest = digest.wrapping_add(digest_pair(reading.reader, reading.author.into()));
        }
    });
    for (section, (count, sum)) in speeds.into_iter().enumerate() {
        println!("section {section} readings {count} speed {}", sum / count.max(1));
    }
    println!("digest {digest:016x}");
}
