//! Rows that are wanted in another order than they are stored in.

use std::ops::Range;

use ledgerline_sharing::Shares;

/// Stretches closer than this are read as one, since they share blocks on disk.
const GAP: usize = 256;

/// Some rows of a table: the windows to read, and where each wanted row lies in those.
#[derive(Debug, PartialEq, Eq)]
pub struct Scattered {
    /// What to read, in order and apart.
    pub(crate) windows: Vec<Range<usize>>,
    /// Where each begins in what is read.
    offsets: Vec<usize>,
    /// Where the wanted rows lie in what is read.
    picks: Vec<Range<usize>>,
}

/// Joins each stretch to the one before, if it starts within `gap` of that one's end.
fn joined(stretches: impl IntoIterator<Item = Range<usize>>, gap: usize) -> Vec<Range<usize>> {
    let mut joined = Vec::<Range<usize>>::new();
    for stretch in stretches {
        match joined.last_mut().filter(|last| (last.end..=last.end + gap).contains(&stretch.start)) {
            Some(last) => last.end = stretch.end,
            None => joined.push(stretch),
        }
    }
    joined
}

impl Scattered {
    /// The stretches must not overlap.
    pub(crate) fn new(wanted: impl IntoIterator<Item = Range<usize>>) -> Self {
        let wanted = joined(wanted.into_iter().filter(|stretch| !stretch.is_empty()), 0);
        let mut sorted = wanted.clone();
        sorted.sort_by_key(|stretch| stretch.start);
        let windows = joined(sorted, GAP);
        let offsets =
            Vec::from_iter(windows.iter().scan(0, |read, window| Some(std::mem::replace(read, *read + window.len()))));
        let pick = |stretch: Range<usize>| {
            let window = windows.partition_point(|window| window.end <= stretch.start);
            let start = offsets[window] + stretch.start - windows[window].start;
            start..start + stretch.len()
        };
        Self { picks: wanted.into_iter().map(pick).collect(), windows, offsets }
    }

    /// How many rows the windows have.
    pub fn read_len(&self) -> usize {
        self.windows.iter().map(Range::len).sum()
    }

    /// The parts of a stretch that are in a window, each with where it begins in what is read.
    pub fn read_of(&self, stretch: Range<usize>) -> impl Iterator<Item = (Range<usize>, usize)> {
        let first = self.windows.partition_point(|window| window.end <= stretch.start);
        let reaching =
            self.windows.iter().zip(&self.offsets).skip(first).take_while(move |it| it.0.start < stretch.end);
        reaching.map(move |(window, offset)| {
            let part = window.start.max(stretch.start)..window.end.min(stretch.end);
            (part.clone(), offset + part.start - window.start)
        })
    }

    /// The wanted rows, in the order wanted.
    pub(crate) fn wanted(&self) -> impl Iterator<Item = usize> {
        self.picks.iter().cloned().flatten().map(|read| {
            let window = self.offsets.partition_point(|&offset| offset <= read) - 1;
            self.windows[window].start + read - self.offsets[window]
        })
    }

    /// The wanted rows of a column of the windows.
    pub fn pick(&self, read: Shares) -> Shares {
        if self.picks.len() == 1 { read } else { Shares::concat(self.picks.iter().map(|pick| &read[pick.clone()])) }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_sharing::Fp;

    use super::*;

    #[test]
    fn rows_come_out_in_the_order_wanted_and_near_ones_are_read_together() {
        let wanted = [3..5, 5000..5002, 5..6, 9..9, 40..41, 4990..4991];
        let scattered = Scattered::new(wanted.clone());
        assert_eq!(scattered.windows, [3..41, 4990..5002]);
        let rows = |stretches: &[Range<usize>]| {
            Vec::from_iter(stretches.iter().cloned().flatten().map(|row| Fp::new(row as u64)))
        };
        assert_eq!(scattered.pick(rows(&scattered.windows).into()).to_vec(), rows(&wanted));
    }
}
