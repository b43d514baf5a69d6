//! Scores papers as hubs and authorities over their citations, and totals the scores for each journal.

use common::{digest, Job, Rng};
use nalgebra_sparse::{CooMatrix, CsrMatrix};
use rayon::prelude::*;

const BYTES_PER_PAPER: usize = 1150;
const JOURNALS: usize = 20_000;
const ROUNDS: usize = 8;

/// The product, scaled so that its largest entry is one.
fn multiply(matrix: &CsrMatrix<f32>, vector: &[f32]) -> Vec<f32> {
    let entry = |row| {
        let row = matrix.row(row);
        row.col_indices().iter().zip(row.values()).map(|(&column, weight)| weight * vector[column]).sum::<f32>()
    };
    let mut product: Vec<f32> = (0..matrix.nrows()).into_par_iter().map(entry).collect();
    let largest = product.par_iter().copied().reduce(|| f32::MIN_POSITIVE, f32::max);
    product.par_iter_mut().for_each(|value| *value /= largest);
    product
}

fn main() {
    let mut job = Job::start();
    let papers = job.bytes / BYTES_PER_PAPER;
    let mut citations = CooMatrix::new(papers, papers);
    let mut journals = Vec::with_capacity(papers);
    for paper in 0..papers {
        let mut rng = Rng::new(job.seed, 1, paper);
        journals.push(rng.skewed(JOURNALS));
        for _ in 0..5 + rng.below(40) {
            // Half go to recent papers, and the rest mostly to famous ones.
            let cited = if rng.one_in(2) { paper.saturating_sub(1 + rng.below(50_000)) } else { rng.skewed(papers) };
            citations.push(paper, cited, 1.0 + rng.below(3) as f32);
        }
    }
    job.phase_done("load");

    let cites = CsrMatrix::from(&citations);
    drop(citations);
    job.phase_done("compress");
    let cited_by = cites.transpose();
    job.phase_done("transpose");

    let (mut hubs, mut authorities) = (vec![1.0; papers], Vec::new());
    for _ in 0..ROUNDS {
        authorities = multiply(&cited_by, &hubs);
        hubs = multiply(&cites, &authorities);
    }
    job.phase_done("score");

    let mut totals = vec![0.0_f64; JOURNALS];
    for (&journal, &authority) in journals.iter().zip(&authorities) {
        totals[journal] += f64::from(authority);
    }
    job.phase_done("total");
    println!("{papers} papers, {} citations", cites.nnz());
    println!("digest {:016x}", digest(hubs.iter().map(|hub| hub.to_bits().into()).chain(totals.iter().map(|it| it.to_bits()))));
}
