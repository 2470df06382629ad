//! Inner products within short runs of rows, such as logbooks.
//!
//! A loop for each run would spend its time in setting up, and in mispredicting the run's end. So a block of rows is multiplied
//! whole, and each run's sum is the difference of two running totals.

use super::multiply;
use crate::{Field, Fp};

/// Rows at a time. Their products and totals stay in the first cache.
const BLOCK: usize = 512;

/// For each pair of columns in turn, adds its inner product within each run to `sums`.
pub(crate) fn add_dots_by_run(sums: &mut [Fp], pairs: &[(&[Fp], &[Fp])], lengths: &[usize]) {
    let ends = Vec::from_iter(lengths.iter().scan(0, |end, rows| {
        *end += rows;
        Some(*end)
    }));
    let rows = ends.last().copied().unwrap_or(0);
    let (mut products, mut totals) = ([Fp::ZERO; BLOCK], [0u128; BLOCK + 1]);
    for block in (0..rows).step_by(BLOCK).map(|start| start..rows.min(start + BLOCK)) {
        let runs = ends.partition_point(|&end| end <= block.start)..=ends.partition_point(|&end| end < block.end);
        let products = &mut products[..block.len()];
        for ((left, right), sums) in pairs.iter().zip(sums.chunks_exact_mut(lengths.len())) {
            products.copy_from_slice(&left[block.clone()]);
            multiply(products, &right[block.clone()]);
            let mut running = 0u128;
            for (total, product) in totals[1..].iter_mut().zip(&*products) {
                running = running.wrapping_add(product.value().into());
                *total = running;
            }
            let mut before = 0;
            for (sum, &end) in sums[runs.clone()].iter_mut().zip(&ends[runs.clone()]) {
                let total = totals[end.min(block.end) - block.start];
                let wide = total.wrapping_sub(std::mem::replace(&mut before, total));
                *sum += Fp::reduce(wide as u64, (wide >> 64) as u64);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Prg, Seed};

    #[test]
    fn runs_may_be_empty_and_may_begin_and_end_anywhere_in_a_block() {
        let mut coins = Prg::new(&Seed([1; 32]));
        let drawn = Vec::from_iter((0..300).map(|_| coins.below(20) as usize));
        for lengths in [&[][..], &[0], &[0, BLOCK, 0, 0, 1, BLOCK - 1, 3 * BLOCK + 1, 0], &drawn] {
            let rows = lengths.iter().sum();
            let (random, ones, greatest) = (coins.elements(rows), vec![Fp::ONE; rows], vec![-Fp::ONE; rows]);
            let (pairs, mut expected) = ([(&random[..], &random[..]), (&ones, &greatest)], Vec::new());
            for (left, right) in pairs {
                let mut products = left.iter().zip(right).map(|(&a, &b)| a * b);
                expected.extend(lengths.iter().map(|&rows| Fp::ONE + products.by_ref().take(rows).sum()));
            }
            let mut sums = vec![Fp::ONE; 2 * lengths.len()];
            add_dots_by_run(&mut sums, &pairs, lengths);
            assert_eq!(sums, expected);
        }
    }
}
