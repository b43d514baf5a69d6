//! Builds an inverted index in one `HashMap` of row lists, and joins queries to it.

use common::{Options, Random, below, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;
use std::collections::HashMap;

const POSTS_PER_TAG: usize = 4;
const QUERIES_PER_POST: usize = 2;
/// Measured: a post, its queries, and its share of the table and the lists.
const BYTES_PER_POST: usize = 72;

struct Post {
    tag: u64,
    author: u64,
    likes: u32,
    day: u32,
}

fn main() {
    let options = Options::init("tag_index");
    let count = options.bytes / BYTES_PER_POST;
    let [name, tag, rest, asked] = std::array::from_fn(|stream| Random::new(options.seed, stream as u64));
    let (posts, queries): (Vec<Post>, Vec<u64>) = phase("generate", || {
        let post = |i| {
            let bits = rest.at(i);
            let tag = name.at(below(tag.at(i), count / POSTS_PER_TAG));
            Post { tag, author: bits >> 40, likes: (bits % 500) as u32, day: (bits >> 20) as u32 % 365 }
        };
        let query = |i| name.at(skewed(asked.at(i), count / POSTS_PER_TAG));
        ((0..count).into_par_iter().map(post).collect(), (0..count * QUERIES_PER_POST).into_par_iter().map(query).collect())
    });

    let index = phase("build", || {
        let mut index: HashMap<u64, Vec<u32>> = HashMap::new();
        for (row, post) in posts.iter().enumerate().filter(|(_, post)| post.day >= 30) {
            index.entry(post.tag).or_default().push(row as u32);
        }
        index
    });

    let digest = phase("query", || {
        let best = |tag: &u64| index.get(tag)?.iter().map(|&row| &posts[row as usize]).max_by_key(|post| post.likes);
        let found = queries.par_iter().filter_map(best);
        found.map(|post| digest_pair(post.author, post.likes.into())).reduce(|| 0, u64::wrapping_add)
    });
    println!("tags {}\ndigest {digest:016x}", index.len());
}
