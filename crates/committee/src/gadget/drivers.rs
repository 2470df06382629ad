//! Whether at least k distinct drivers feed a cell, from 2k-1 sums that add up across partitions.
//!
//! Give each driver d a public random point x_d, and let n_d be the driver's rows in the cell. The power sums
//! `s_e = Σ n_d · x_d^e` fill the k by k Hankel matrix `s_{i+j}`, whose rank is the number of drivers with a row, up to k.

use ledgerline_sharing::{Field, Fp, Product, Shares};

use super::open_is_zero;
use crate::{Context, Halt};

/// How many power sums the test for `k` drivers takes: those with exponents from 0.
pub fn power_sums_needed(k: usize) -> usize {
    2 * k.max(1) - 1
}

/// Opens, for each cell, whether at least k drivers feed it, and nothing else. `sums[e]` holds every cell's s_e.
///
/// A cell with too few never passes. One with enough fails only if a leading minor vanishes by accident, with
/// probability below k³/p over the points, which must therefore be drawn after the data is fixed.
pub async fn enough_drivers(cx: &mut Context, sums: &[Shares]) -> Result<Vec<bool>, Halt> {
    let determinant = drivers_determinant(cx, sums).await?;
    Ok(open_is_zero(cx, &determinant).await?.into_iter().map(|singular| !singular).collect())
}

/// Shares, for each cell, of a number that is zero just if it fails that test. Nothing else of it may be opened.
pub async fn drivers_determinant(cx: &mut Context, sums: &[Shares]) -> Result<Shares, Halt> {
    let k = sums.len().div_ceil(2);
    assert_eq!(sums.len(), power_sums_needed(k));
    // Elimination without division keeps the matrix symmetric, so each row starts at the diagonal.
    let mut rows: Vec<Vec<Shares>> = (0..k).map(|i| sums[2 * i..i + k].to_vec()).collect();
    while rows.len() > 1 {
        let (top, below) = (&rows[0], &rows[1..]);
        let negated: Vec<_> = top[1..].iter().map(|entry| entry.clone() * -Fp::ONE).collect();
        let entries = (0..below.len()).flat_map(|i| (0..below.len() - i).map(move |j| (i, j)));
        let products =
            entries.map(|(i, j)| Product::each(&top[0], &below[i][j]).plus(vec![&negated[i]], vec![&top[1 + i + j]]));
        let mut made = cx.multiply(&Vec::from_iter(products)).await?.into_iter();
        rows = below.iter().map(|row| made.by_ref().take(row.len()).collect()).collect();
    }
    Ok(rows.remove(0).remove(0))
}
