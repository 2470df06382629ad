//! The seal, which lets t+1 honest survivors be told from the liars among them.
//!
//! A row's seal is its inner product with a shared key that is never opened. Whoever alters a row, its seal or the key
//! without knowing them breaks that equation, except with probability 1/p (Cramer, Dodis, Fehr, Padró and Wichs).

use ledgerline_sharing::polynomial::{Point, interpolate, lagrange};
use ledgerline_sharing::vector::{ExtVec, Fingerprint, dot};
use ledgerline_sharing::{Field, Fp, Prg, Product, Runs, Shares};

use super::transfer::{compare, holding, seats, through_kings};
use crate::exchange::Round;
use crate::note::Purpose;
use crate::{Context, Halt};

/// Shares of a key for rows of one width, and of one sealed, uniformly random row.
///
/// Every test includes that row. Without it, an error in the key would pass wherever it met a column of zeros, which
/// would both spoil the key and tell the liar about the column.
#[derive(Clone)]
pub struct SealKey(Shares);

impl SealKey {
    /// Makes a key for rows of `width` elements.
    pub async fn generate(cx: &mut Context, width: usize) -> Result<Self, Halt> {
        let mut key = Self::draw(cx, width).await?;
        let seal = cx.product(key.sealing(vec![key.own_row()])).await?;
        key.set_own_seal(seal[0]);
        Ok(key)
    }

    /// The first step of that, for a caller who seals the key's [own row](Self::own_row) with others.
    pub async fn draw(cx: &mut Context, width: usize) -> Result<Self, Halt> {
        Ok(Self(cx.random(2 * width).await?.resized(Self::stored_len(width))))
    }

    /// The random row that is stored with the key.
    pub fn own_row(&self) -> &[Fp] {
        &self.0[self.width()..2 * self.width()]
    }

    /// Completes a key that was [drawn](Self::draw).
    pub fn set_own_seal(&mut self, seal: Fp) {
        let last = 2 * self.width();
        self.0[last] = seal;
    }

    /// How many elements a key for rows of `width` takes to store.
    pub fn stored_len(width: usize) -> usize {
        2 * width + 1
    }

    /// The key, the random row and its seal, for storing or transferring.
    pub fn stored(&self) -> &[Fp] {
        &self.0
    }

    /// Reads what was [stored](Self::stored).
    pub fn from_stored(shares: Shares) -> Option<Self> {
        (shares.len() % 2 == 1).then_some(Self(shares))
    }

    /// The width of the rows that it seals.
    pub fn width(&self) -> usize {
        self.0.len() / 2
    }

    /// The product whose outputs are the seals of one or more rows. Its proof is only as long as a row.
    pub fn sealing<'a>(&'a self, rows: Vec<&'a [Fp]>) -> Product<'a> {
        Product::new(rows, vec![&self.0[..self.width()]], Runs::Whole)
    }
}

/// Shares of sealed rows, with their key.
#[derive(Clone)]
pub struct SealedTable {
    /// The key.
    pub key: SealKey,
    /// The columns, and last the seals.
    pub columns: Vec<Shares>,
}

impl SealedTable {
    /// The key, then the columns, as one vector.
    pub fn flatten(&self) -> Shares {
        Shares::concat([&self.key.0].into_iter().chain(&self.columns))
    }

    /// The length of the [flat](Self::flatten) form.
    pub fn flat_len(width: usize, rows: usize) -> usize {
        SealKey::stored_len(width) + (width + 1) * rows
    }

    /// Reads the [flat](Self::flatten) form.
    pub fn from_flat(width: usize, flat: &[Fp]) -> Self {
        let (key, columns) = flat.split_at(SealKey::stored_len(width));
        Self { key: SealKey(key.into()), columns: Shares::from(columns).pieces(width + 1) }
    }
}

/// The most subsets tested in one batch. The first batch has one, since most rescues meet no liar.
const LARGEST_BATCH: usize = 1 << 14;

/// Gives the committee fresh shares of sealed tables that as few as t+1 honest senders still hold. Each table has a width
/// and a number of rows. A sender passes its own shares of them, [flat](SealedTable::flatten) and end to end. The
/// program's [`fewest_holders`](crate::Program::fewest_holders) is t+1.
///
/// Every sender deals all that it has. The committee looks for t+1 whose dealings combine into tables that their own keys
/// seal, and opens only "zero or not" of each try. Errors can cancel, and then the data is right. So a sender is
/// named only if 2t+1 others agree against it.
pub async fn rescue(
    cx: &mut Context,
    shapes: &[(usize, usize)],
    held: Option<&[Fp]>,
) -> Result<Vec<SealedTable>, Halt> {
    let (senders, needed, len) = (cx.senders(), cx.task().source().t() + 1, flat_len(shapes));
    if senders.len() < needed {
        return Err(Halt::Abstained);
    }
    let mine = holding(cx, len, held)?.map(|held| cx.uttered(Purpose::Shares, held.to_vec()));
    let dealings = cx.deal(Round::new(Purpose::Shares, &senders, len), mine).await?;
    // Whoever has taken a released seat has no shares, and would learn the fingerprint of the true ones from how far its own is off.
    if senders.len() > cx.task().source().quorum() && !cx.has_keyless_sender {
        let fingerprint = Fingerprint::new(len, &mut cx.challenge());
        compare(cx, &Vec::from_iter(dealings.iter().map(|shares| fingerprint.of(shares))), Vec::new()).await?;
    }
    let seats = Vec::from_iter(seats(cx.task(), &senders));
    find_sealed(cx, shapes, &seats, &dealings, needed).await
}

/// A rescue from exactly t+1 senders, whose one combination is made [through kings](super::kings). That sends under half as
/// much, but one sender with wrong shares makes it inconclusive, and cannot be told from the others. Then use [`rescue`].
pub async fn rescue_through_kings(
    cx: &mut Context,
    shapes: &[(usize, usize)],
    held: Option<&[Fp]>,
) -> Result<Vec<SealedTable>, Halt> {
    let (senders, len) = (cx.senders(), flat_len(shapes));
    if senders.len() != cx.task().source().t() + 1 {
        return Err(Halt::Abstained);
    }
    let shares = through_kings(cx, len, held).await?;
    // It is tested as the dealing of a lone sender would be, whose seat makes no difference.
    find_sealed(cx, shapes, &[0], &[shares], 1).await
}

fn flat_len(shapes: &[(usize, usize)]) -> usize {
    shapes.iter().map(|&(width, rows)| SealedTable::flat_len(width, rows)).sum()
}

/// Combines the first `needed` of some seats' dealings that are found to give sealed tables.
async fn find_sealed(
    cx: &mut Context,
    shapes: &[(usize, usize)],
    seats: &[usize],
    dealings: &[Shares],
    needed: usize,
) -> Result<Vec<SealedTable>, Halt> {
    let gaps = Gaps::new(cx, dealings, shapes).await?;
    let points: Vec<_> = seats.iter().copied().map(Point::seat).collect();
    let (mut subsets, mut batch_size) = (trials(dealings.len(), needed, &mut cx.challenge()), 1);
    loop {
        let batch: Vec<_> = subsets.by_ref().take(batch_size).collect();
        if batch.is_empty() {
            return Err(Halt::Inconclusive);
        }
        let (re, im): (Vec<_>, Vec<_>) = batch.iter().map(|subset| gaps.of(subset, &points)).unzip();
        // Opened bare, a gap would be an equation in the key.
        let blinds = cx.random(2 * batch.len()).await?.pieces(2);
        let blinded = cx.product(Product::each(&re, &blinds[0]).plus(vec![&im], vec![&blinds[1]])).await?;
        if let Some(found) = cx.open(&blinded).await?.iter().position(|&gap| gap == Fp::ZERO) {
            let chosen: Vec<_> = batch[found].iter().map(|&sender| (seats[sender], &dealings[sender])).collect();
            let flat = interpolate(&chosen, Point::SECRET);
            return Ok(tables(shapes, &flat).map(|(width, _, flat)| SealedTable::from_flat(width, flat)).collect());
        }
        batch_size = LARGEST_BATCH.min(batch_size * 32);
    }
}

/// Cuts a vector into its tables, each with its width and number of rows.
fn tables<'a>(shapes: &[(usize, usize)], mut flat: &'a [Fp]) -> impl Iterator<Item = (usize, usize, &'a [Fp])> {
    shapes.iter().map(move |&(width, rows)| {
        let table;
        (table, flat) = flat.split_at(SealedTable::flat_len(width, rows));
        (width, rows, table)
    })
}

/// How far each sender's key is from sealing each sender's rows, folded into one. A subset's gap is linear in these.
struct Gaps {
    senders: usize,
    /// By the key's sender, then by the two coordinates of the fold, then by the rows' sender.
    products: Shares,
}

impl Gaps {
    async fn new(cx: &mut Context, dealings: &[Shares], shapes: &[(usize, usize)]) -> Result<Self, Halt> {
        let seed = cx.challenge().seed();
        let fold = |dealing: &Shares| {
            let (mut challenge, mut keys, mut folded) = (Prg::new(&seed), Vec::new(), Vec::new());
            for (width, rows, table) in tables(shapes, dealing) {
                let (fingerprint, by_random_row) = (Fingerprint::new(rows, &mut challenge), challenge.ext());
                let (key, rest) = table.split_at(width);
                let (random_row, columns) = rest.split_at(width + 1);
                keys.extend(key.iter().chain([&-Fp::ONE]));
                folded.extend(
                    (0..=width).map(|c| by_random_row * random_row[c] + fingerprint.of(&columns[c * rows..][..rows])),
                );
            }
            (keys, ExtVec::from_iter(folded))
        };
        let (keys, folded): (Vec<Vec<Fp>>, Vec<_>) = dealings.iter().map(fold).unzip();
        let left = keys.iter().map(Vec::as_slice);
        let right = folded.iter().map(|row| &row.re[..]).chain(folded.iter().map(|row| &row.im[..]));
        let products = cx.product(Product::new(left.collect(), right.collect(), Runs::Whole)).await?;
        Ok(Self { senders: dealings.len(), products })
    }

    /// Shares of the two coordinates of one subset's gap.
    fn of(&self, subset: &[usize], points: &[Point]) -> (Fp, Fp) {
        let weights = lagrange(&Vec::from_iter(subset.iter().map(|&sender| points[sender])), Point::SECRET);
        let mut spread = vec![Fp::ZERO; self.senders];
        subset.iter().zip(&weights).for_each(|(&sender, &weight)| spread[sender] = weight);
        let coordinate = |part: usize| {
            let line = |key: usize| &self.products[(2 * key + part) * self.senders..][..self.senders];
            subset.iter().zip(&weights).map(|(&key, &weight)| weight * dot(line(key), &spread)).sum()
        };
        (coordinate(0), coordinate(1))
    }
}

/// The subsets to try, of `size` = t+1 senders. Each wrong one is a chance for the liars, so after a few of all the senders' come those of
/// the first 2t+1, of which one is honest. The rest is for when more than t hold wrong shares.
fn trials(count: usize, size: usize, order: &mut Prg) -> impl Iterator<Item = Vec<usize>> + use<> {
    let (mut all, quorum) = (subsets(count, size, order).peekable(), 2 * size - 1);
    let first = Vec::from_iter(all.by_ref().take(LARGEST_BATCH));
    let of_a_quorum = (count > quorum && all.peek().is_some()).then(|| subsets(quorum, size, order));
    first.into_iter().chain(of_a_quorum.into_iter().flatten()).chain(all)
}

/// Every subset of `size` out of `count`, once each, in a scattered order: where the honest are many, one of theirs
/// comes early, wherever the liars sit.
fn subsets(count: usize, size: usize, order: &mut Prg) -> impl Iterator<Item = Vec<usize>> + use<> {
    let mut pascal = vec![vec![0u128; size + 1]; count + 1];
    for n in 0..=count {
        pascal[n][0] = 1;
        (1..=size.min(n)).for_each(|k| pascal[n][k] = pascal[n - 1][k - 1] + pascal[n - 1][k]);
    }
    let total = pascal[count][size];
    // The total's prime factors are at most `count`, so a stride that is a larger prime meets every rank.
    let (first, stride) = (u128::from_le_bytes(order.bytes()) % total, ((1 << 127) - 1) % total);
    let ranks =
        std::iter::successors(Some(first), move |rank| Some((rank + stride) % total).filter(|&next| next != first));
    ranks.map(move |mut rank| {
        let mut subset = Vec::with_capacity(size);
        for candidate in (0..count).rev() {
            let left = size - subset.len();
            if left > 0 && rank >= pascal[candidate][left] {
                rank -= pascal[candidate][left];
                subset.push(candidate);
            }
        }
        subset
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use ledgerline_sharing::Seed;

    use super::*;

    /// There are 319,770 in all.
    #[test]
    fn among_22_senders_every_subset_of_15_is_tried_early() {
        let mut trials = trials(22, 8, &mut Prg::new(&Seed([3; 32])));
        let early = BTreeSet::from_iter(trials.by_ref().take(LARGEST_BATCH + 6435));
        assert_eq!(early.iter().filter(|subset| subset[0] < 15).count(), 6435);
        assert_eq!(BTreeSet::from_iter(trials.chain(early)).len(), 319_770);
    }

    #[test]
    fn every_subset_is_tried_once() {
        for (count, size, total) in [(2, 2, 1), (3, 2, 3), (9, 5, 126), (12, 5, 792)] {
            let all: Vec<_> = subsets(count, size, &mut Prg::new(&Seed([3; 32]))).collect();
            assert!(all.iter().all(|subset| subset.len() == size && subset.is_sorted_by(|a, b| a > b)));
            assert_eq!((all.len(), BTreeSet::from_iter(all).len()), (total, total));
        }
    }
}
