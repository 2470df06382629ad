//! Which numbers share a mask. They lie side by side in its digits, with none between them.

use std::cmp::Reverse;
use std::ops::Range;

use super::DIGITS;

/// What a number of so many digits must be below. Its top digit is then 2 at most, so it borrows from its neighbour above
/// whatever its neighbour below does. And all that share a mask are below p - 2^62, so a sum that wraps has a lower top digit.
pub fn capacity(digits: usize) -> u64 {
    ((5u128 << (2 * digits)) / 8) as u64
}

/// How many masks some columns take, given the length of each and the digits of its numbers.
pub fn masks_for(columns: &[(usize, usize)]) -> usize {
    Layout::new(columns).masks
}

/// Consecutive numbers of one column, at one place in consecutive masks.
pub(super) struct Strip {
    pub column: usize,
    pub rows: Range<usize>,
    pub masks: Range<usize>,
    pub places: Range<usize>,
}

pub(super) struct Layout {
    /// Each column's are in the order of its rows.
    pub strips: Vec<Strip>,
    pub masks: usize,
}

impl Layout {
    /// First fit, with the longest numbers first.
    pub fn new(columns: &[(usize, usize)]) -> Self {
        let mut order = Vec::from_iter(columns.iter().copied().enumerate());
        order.sort_by_key(|(_, (_, digits))| Reverse(*digits));
        let mut layout = Self { strips: Vec::new(), masks: 0 };
        // Ranges of masks, with how many of their digits are taken.
        let mut bins = Vec::<(Range<usize>, usize)>::new();
        for alike in order.chunk_by(|a, b| a.1.1 == b.1.1) {
            let mut at = 0;
            for &(column, (len, digits)) in alike {
                assert!((1..=DIGITS).contains(&digits));
                let mut done = 0;
                while done < len {
                    at += bins[at..].iter().take_while(|(_, taken)| taken + digits > DIGITS).count();
                    if at == bins.len() {
                        let start = layout.masks;
                        layout.masks += (len - done).div_ceil(DIGITS / digits);
                        bins.push((start..layout.masks, 0));
                    }
                    let (Range { start, end }, taken) = bins[at].clone();
                    let count = (end - start).min(len - done);
                    let masks = start..start + count;
                    bins[at] = (masks.clone(), taken + digits);
                    bins.extend((masks.end < end).then_some((masks.end..end, taken)));
                    layout.strips.push(Strip {
                        column,
                        rows: done..done + count,
                        masks,
                        places: taken..taken + digits,
                    });
                    done += count;
                }
            }
        }
        layout
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_sharing::{Prg, Seed};

    use super::*;

    #[test]
    fn every_number_has_digits_of_its_own_with_no_gap_below_them() {
        let mut coins = Prg::new(&Seed([1; 32]));
        for _ in 0..500 {
            let count = coins.below(8);
            let columns = Vec::from_iter((0..count).map(|_| (coins.below(40) as usize, 1 + coins.below(32) as usize)));
            let layout = Layout::new(&columns);
            let (mut taken, mut done) = (vec![0; layout.masks], vec![0; columns.len()]);
            for Strip { column, rows, masks, places } in layout.strips {
                assert!(rows.start == done[column] && rows.len() == masks.len() && places.len() == columns[column].1);
                assert!(places.end <= DIGITS && taken[masks.clone()].iter().all(|&taken| taken == places.start));
                taken[masks].fill(places.end);
                done[column] = rows.end;
            }
            assert!(columns.iter().map(|column| column.0).eq(done) && !taken.contains(&0));
        }
    }

    #[test]
    fn short_numbers_fill_what_long_ones_leave() {
        assert_eq!(masks_for(&[(600, 16)]), 300);
        assert_eq!(masks_for(&[(600, 6), (600, 20), (600, 6)]), 600);
    }
}
