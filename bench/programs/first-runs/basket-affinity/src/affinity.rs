//! The products that are most often bought together.

use crate::baskets::Matrix;
use rayon::prelude::*;
use std::cmp::Reverse;

const MIN_BASKETS: u64 = 3;
const SUGGESTIONS: usize = 10;

#[derive(Clone, Copy)]
pub struct Suggestion {
    pub product: usize,
    /// Baskets with both products, in millionths of those with either.
    pub similarity: u64,
}

pub fn suggest(by_basket: &Matrix, by_product: &Matrix) -> Vec<Vec<Suggestion>> {
    let support: Vec<_> = by_product
        .outer_iterator()
        .map(|column| column.nnz() as u64)
        .collect();
    (0..support.len())
        .into_par_iter()
        .with_max_len(256)
        .map_init(
            || vec![0u32; support.len()],
            |together, product| {
                let mut partners = Vec::new();
                let baskets = by_product.outer_view(product).expect("a column");
                for &basket in baskets.indices() {
                    let contents = by_basket.outer_view(basket as usize).expect("a row");
                    for &other in contents.indices() {
                        let other = other as usize;
                        if together[other] == 0 {
                            partners.push(other);
                        }
                        together[other] += 1;
                    }
                }
                let mut found = Vec::new();
                for other in partners {
                    let both = u64::from(std::mem::take(&mut together[other]));
                    if other != product && both >= MIN_BASKETS {
                        let either = support[product] + support[other] - both;
                        found.push(Suggestion {
                            product: other,
                            similarity: both * 1_000_000 / either,
                        });
                    }
                }
                found.sort_unstable_by_key(|s| (Reverse(s.similarity), s.product));
                found[..found.len().min(SUGGESTIONS)].to_vec()
            },
        )
        .collect()
}
