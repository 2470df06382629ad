//! What partitions count of a quantile's next digit, and how the home opens the digit from that.
//!
//! The digit's values are cut into *blocks* of about five. Partitions count the rows above each block, and within each block those above
//! each value. The home compares the first with the rank and opens the block, and then does the same within that block.

use ledgerline_committee::gadget::{Layered, Masks, is_negative, masks_for_signs};
use ledgerline_committee::{Context, Halt};
use ledgerline_sharing::{Fp, Shares, vector};

use crate::enough::MOST_MASKS;
use crate::pairs::{HALF, MOST_BITS, Signs};
use crate::wire::Wire;

/// With no more masks than this to spend, round trips cost more than masks, and all counts are compared at once.
pub(crate) const ALL_AT_ONCE: usize = 256;
/// How many searches share a batch of masks.
const BATCH: usize = 1024;
/// With fewer rows than this for each mask, most cells are likely to be withheld.
pub const ROWS_A_MASK: u64 = 64;

/// The search for the next digit of one quantile of one cell.
pub(crate) struct Search {
    pub cell: usize,
    pub measure: usize,
    /// The quantile's numerator and denominator.
    pub fraction: [u64; 2],
    /// Where the counts lie: those by block, and then each block's. In the first round that of all rows comes last.
    pub counts: Vec<usize>,
    /// The least that the quantile can be, for each value of the digit.
    pub floors: Vec<i128>,
    /// How many of those a block has. The last may have fewer.
    pub block: usize,
}

/// Some ranges of a search's values, side by side.
#[derive(Clone, Copy)]
struct Parts<'a> {
    search: &'a Search,
    count: usize,
    /// Where the counts of the rows above each but the last begin, among the search's.
    first: usize,
    /// What is spare if the digit is in the last.
    spare: Fp,
}

/// The comparisons of some searches' blocks, of which nothing has been opened but values under masks.
pub(crate) struct Begun {
    probes: Probes,
    /// What each search would have spare, if its digit were in each block.
    by_block: Vec<Shares>,
}

impl Begun {
    /// Their products, if those can share another circuit's steps.
    pub fn circuit(&mut self) -> Option<&mut dyn Layered> {
        if let Spares::Paired(signs) = &mut self.probes.spares { Some(signs) } else { None }
    }

    /// Drops all but some of the searches. Nothing is opened of the others.
    pub fn only(mut self, due: Vec<usize>) -> Self {
        self.by_block = due.iter().map(|&at| std::mem::take(&mut self.by_block[at])).collect();
        self.probes.due = due;
        self
    }
}

/// How a query's counts lie in elements: two in each, if they fit.
#[derive(Clone, Copy)]
pub(crate) struct Counting {
    /// Of whatever can be spare, beside its sign.
    bits: u32,
}

/// How many of a digit's values make a block. It is odd, so that a block's counts pair up.
pub(crate) fn block_of(radix: usize) -> usize {
    if radix <= 5 { radix } else { ((radix - 1).isqrt() + 1) | 1 }
}

impl Search {
    /// Where the first round has the count of all its rows.
    pub fn all_rows(&self) -> usize {
        self.counts[self.counts.len() - 1]
    }

    /// What is spare at the start.
    pub fn first_spare(&self, total: &[Fp]) -> Fp {
        total[self.all_rows()] * Fp::new(self.fraction[1] - self.fraction[0])
    }

    fn blocks(&self) -> impl ExactSizeIterator<Item = usize> {
        self.floors.chunks(self.block).map(<[i128]>::len)
    }
}

impl Counting {
    /// For quantiles of these fractions, among so many rows at most.
    pub fn new(fractions: impl Iterator<Item = [u64; 2]>, rows: u64) -> Self {
        let weight = fractions.map(|[numerator, denominator]| numerator.max(denominator - numerator)).max();
        Self { bits: (weight.unwrap_or(1) * rows.max(1)).ilog2() + 1 }
    }

    fn is_paired(self) -> bool {
        self.bits <= MOST_BITS
    }

    fn in_an_element(self) -> usize {
        1 + usize::from(self.is_paired())
    }

    /// How many elements tell so many parts apart.
    fn elements(self, parts: usize) -> usize {
        (parts - 1).div_ceil(self.in_an_element())
    }

    /// Those elements, on a row. `parts` says which one it is in.
    pub fn above(self, parts: &[Wire]) -> Vec<Wire> {
        let above = Vec::from_iter((1..parts.len()).map(|first| parts[first..].iter().sum::<Wire>()));
        let element = |some: &[Wire]| some.iter().rfold(Wire::ZERO, |high, low| &high * Fp::new(1 << HALF) + low);
        above.chunks(self.in_an_element()).map(element).collect()
    }

    /// Which of them counts the rows above some part, and what each such row adds.
    pub fn place(self, part: usize) -> (usize, Fp) {
        (part / self.in_an_element(), Fp::new(1 << (HALF as usize * (part % self.in_an_element()))))
    }

    /// All that is counted of a one-hot digit.
    pub fn of_digit(self, digit: &[Wire]) -> Vec<Wire> {
        self.in_blocks(digit, block_of(digit.len()))
    }

    /// The same, where a block has so many of its values.
    pub fn in_blocks(self, digit: &[Wire], block: usize) -> Vec<Wire> {
        let blocks = || digit.chunks(block);
        let by_block = self.above(&Vec::from_iter(blocks().map(|block| block.iter().sum())));
        by_block.into_iter().chain(blocks().flat_map(|block| self.above(block))).collect()
    }

    /// The most masks that some searches spend.
    pub fn masks<'a>(self, searches: impl Iterator<Item = &'a Search> + Clone) -> usize {
        let in_turn = |search: &Search| self.elements(search.blocks().len()) + self.elements(search.block);
        self.at_once(searches.clone()).unwrap_or_else(|| self.masks_for(searches.map(in_turn).sum()))
    }

    /// The masks that it takes to compare all their counts, if that is few enough.
    fn at_once<'a>(self, searches: impl Iterator<Item = &'a Search>) -> Option<usize> {
        let parts = searches.flat_map(|search| search.blocks().chain([search.blocks().len()]));
        Some(self.masks_for(parts.map(|parts| self.elements(parts)).sum())).filter(|&masks| masks <= ALL_AT_ONCE)
    }

    fn masks_for(self, elements: usize) -> usize {
        if self.is_paired() { elements } else { masks_for_signs(elements, self.bits) }
    }

    /// Opens the digit of each search, given what it has spare. Also returns what is then still spare.
    pub async fn open_digits(
        self,
        cx: &mut Context,
        total: &[Fp],
        searches: &[(&Search, Fp)],
        masks: &mut Masks,
    ) -> Result<Vec<(usize, Fp)>, Halt> {
        let (mut found, at_once) = (Vec::new(), self.at_once(searches.iter().map(|it| it.0)).is_some());
        for batch in searches.chunks(BATCH) {
            masks.top_up(cx, self.masks(batch.iter().map(|it| it.0)).min(MOST_MASKS)).await?;
            let begun = self.begin(cx, total, batch, masks).await?;
            found.extend(self.finish(cx, (total, batch), begun, at_once, masks).await?);
        }
        Ok(found)
    }

    /// Begins before it is known which cells are withheld, if among so many rows few are likely to be. That saves a go's steps.
    pub async fn begin_early(
        self,
        cx: &mut Context,
        (total, rows): (&[Fp], u64),
        searches: &[(&Search, Fp)],
        masks: &mut Masks,
    ) -> Result<Option<Begun>, Halt> {
        let all = || searches.iter().map(|it| it.0);
        let (count, has_two_goes) = (self.masks(all()), self.at_once(all()).is_none());
        if !self.is_paired() || !has_two_goes || searches.len() > BATCH || rows < ROWS_A_MASK * count as u64 {
            return Ok(None);
        }
        masks.top_up(cx, count.min(MOST_MASKS)).await?;
        self.begin(cx, total, searches, masks).await.map(Some)
    }

    async fn begin(
        self,
        cx: &mut Context,
        total: &[Fp],
        batch: &[(&Search, Fp)],
        masks: &mut Masks,
    ) -> Result<Begun, Halt> {
        let by_block =
            batch.iter().map(|&(search, spare)| Parts { search, count: search.blocks().len(), first: 0, spare });
        let mut probes = Probes::new(self, batch.len());
        let by_block = probes.add(cx, total, &Vec::from_iter(by_block.map(|parts| vec![parts])), masks).await?;
        Ok(Begun { probes, by_block })
    }

    /// As [`Self::open_digits`], for the searches that have been begun.
    pub async fn finish(
        self,
        cx: &mut Context,
        (total, batch): (&[Fp], &[(&Search, Fp)]),
        Begun { mut probes, by_block }: Begun,
        at_once: bool,
        masks: &mut Masks,
    ) -> Result<Vec<(usize, Fp)>, Halt> {
        let blocks: Vec<_> = if at_once {
            by_block.iter().map(|spares| 0..spares.len()).collect()
        } else {
            let probes = std::mem::replace(&mut probes, Probes::new(self, batch.len()));
            probes.open(cx, masks).await?.into_iter().map(|block| block..block + 1).collect()
        };

        let within = batch.iter().zip(&blocks).zip(&by_block).map(|(((search, _), blocks), spares)| {
            Vec::from_iter(blocks.clone().map(|block| self.within(search, block, spares[block])))
        });
        let by_value = probes.add(cx, total, &Vec::from_iter(within), masks).await?;
        let passed = probes.open(cx, masks).await?;
        let found = |at: usize| (blocks[at].start * batch[at].0.block + passed[at], by_value[at][passed[at]]);
        Ok((0..batch.len()).map(found).collect())
    }

    /// The values of one block.
    fn within(self, search: &Search, block: usize, spare: Fp) -> Parts<'_> {
        let first = self.elements(search.blocks().len()) + block * self.elements(search.block);
        Parts { search, count: search.block.min(search.floors.len() - block * search.block), first, spare }
    }
}

/// Comparisons whose outcomes are opened together. The digit lies in the first part at which what is spare is not negative.
struct Probes {
    counting: Counting,
    spares: Spares,
    /// How often anything has been added.
    additions: usize,
    /// The searches whose outcomes are opened.
    due: Vec<usize>,
}

enum Spares {
    Paired(Signs),
    /// With how many each search had in each addition.
    Single(Shares, Vec<usize>),
}

impl Probes {
    fn new(counting: Counting, searches: usize) -> Self {
        let spares = if counting.is_paired() {
            Spares::Paired(Signs::new(counting.bits))
        } else {
            Spares::Single(Shares::default(), Vec::new())
        };
        Self { counting, spares, due: (0..searches).collect(), additions: 0 }
    }

    /// Adds some parts of each search. Returns what the search would have spare if its digit were in each.
    async fn add(
        &mut self,
        cx: &mut Context,
        total: &[Fp],
        parts: &[Vec<Parts<'_>>],
        masks: &mut Masks,
    ) -> Result<Vec<Shares>, Halt> {
        let mut elements = Vec::new();
        for &Parts { search, count, first, spare } in parts.iter().flatten() {
            for (at, &place) in search.counts[first..][..self.counting.elements(count)].iter().enumerate() {
                let has_high = self.counting.is_paired() && 2 * at + 2 < count;
                let spares = spare * Fp::new(1 + (u64::from(has_high) << HALF));
                elements.push((spares - total[place] * Fp::new(search.fraction[1]), has_high));
            }
        }
        let lengths = Vec::from_iter(parts.iter().map(|own| own.iter().map(|parts| parts.count - 1).sum()));
        let spares = match &mut self.spares {
            _ if elements.is_empty() => Shares::default(),
            Spares::Paired(signs) => signs.part(cx, &elements, &lengths, masks).await?,
            Spares::Single(all, counted) => {
                counted.extend(lengths);
                let more = Shares::from_iter(elements.iter().map(|element| element.0));
                *all = Shares::concat([&*all, &more]);
                more
            }
        };

        self.additions += usize::from(!elements.is_empty());
        let mut rest = &spares[..];
        let mut with_last = |parts: &Parts| {
            Shares::concat([rest.split_off(..parts.count - 1).expect("each has its counts"), &[parts.spare]])
        };
        Ok(parts.iter().map(|own| Shares::concat(own.iter().map(&mut with_last))).collect())
    }

    /// Opens, for each search, how many of its parts the digit is above.
    async fn open(self, cx: &mut Context, masks: &mut Masks) -> Result<Vec<usize>, Halt> {
        if self.due.is_empty() || self.additions == 0 {
            return Ok(vec![0; self.due.len()]);
        }
        let negative = match self.spares {
            Spares::Paired(signs) => signs.negative(cx).await?,
            Spares::Single(all, lengths) => {
                vector::sum_runs(&is_negative(cx, &all, self.counting.bits, masks).await?, &lengths).into()
            }
        };
        let passed = Shares::sum(&negative.pieces(self.additions));
        let passed = Shares::from_iter(self.due.iter().map(|&at| passed[at]));
        let passed = cx.open(&passed).await?;
        Ok(passed.into_iter().map(|passed| passed.value() as usize).collect())
    }
}
