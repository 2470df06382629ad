//! The tallies of a round, on a chunk's shares.

use ledgerline_committee::gadget::Masks;
use ledgerline_committee::{Borrower, Context, Halt, Lender};
use ledgerline_sharing::{Digest, Field, Fp, Product, Runs, Shares, vector};

use crate::squares::halves;
use crate::tally::{Axis, Stretch, Tallies, Tally};
use crate::values::{Column, Rows, Values};
use crate::wire::Wire;
use crate::{Chunk, Run};

/// Runs one round's circuit and tallies on some rows. Returns the sums, and the columns that are kept.
///
/// `is_result` says that the attempt's sums are these and no others.
pub(crate) async fn sum_rows(
    cx: &mut Context,
    tallies: &Tallies,
    seed: Digest,
    rows: Rows<'_>,
    is_result: bool,
) -> Result<(Shares, Vec<Shares>), Halt> {
    let counts_drivers = tallies.list.iter().any(|tally| tally.cells_tested() > 0);
    let powers = powers(seed, rows.chunk, if counts_drivers { tallies.powers } else { 0 });
    let buckets =
        tallies.list.iter().find_map(|it| if let Tally::Buckets { count, .. } = it { Some(*count) } else { None });
    let buckets = self::buckets(seed, rows.chunk, buckets.unwrap_or(0));
    let (masks, all) = (&mut Masks::from_stock(cx, None), rows.chunk.rows());
    let mut stretches = Vec::new();
    if let Some(Tally::Halves { left, right, rows }) = tallies.list.last() {
        stretches.extend((0..all.max(1)).step_by(*rows).map(|start| (all - start).min(*rows)));
        masks.top_up(cx, tallies.circuit.masks(all) + left.len() * right.len() * stretches.len()).await?;
    }
    let values = Values::new(cx, &tallies.circuit, rows, masks).await?;
    if let [Tally::BothSides(tally)] = &tallies.list[..] {
        return Ok((tally.sum(cx, &values, &powers).await?, Vec::new()));
    }
    let stripes = tallies.list.iter().find_map(|tally| match tally {
        Tally::Stripes { shape, .. } | Tally::StoredCross { shape, is_striped: true, .. } => Some(shape),
        _ => None,
    });
    let stripes = stripes.map(|shape| shape.stripe_lengths(rows.chunk.place())).unwrap_or(stretches);

    let over_rows = sum_over_rows(cx, tallies, &values, [&powers, &buckets], &stripes).await?;
    let by_run = tallies.list.iter().zip(over_rows).map(|(tally, sums)| by_run(tally, sums, &powers));
    let mut sums = Vec::from_iter(by_run);
    let stretches = tallies.stretches_of_cities();
    let by_city: &mut Lender =
        &mut |take| stretches.iter().try_for_each(|together| values.lend_by_city(together, &sums, take));
    if is_result && !stretches.is_empty() && tallies.list.iter().all(|tally| !tally.cities().is_empty()) {
        sums = vec![cx.multiply_lent_into_result(by_city).await?];
    } else {
        let made = cx.multiply_lent(by_city).await?;
        let made = Vec::from_iter(stretches.iter().flatten().map(|(tally, _)| *tally).zip(made));
        for own in made.chunk_by(|one, next| one.0 == next.0) {
            sums[own[0].0] = Shares::concat(own.iter().map(|(_, sums)| sums));
        }
    }
    if let (Some(Tally::Halves { .. }), Some(last)) = (tallies.list.last(), sums.last_mut()) {
        let halves = Shares::concat(halves(cx, last, masks).await?);
        *last = halves.chunks(stripes.len()).map(|own| own.iter().copied().sum()).collect();
    }
    Ok((Shares::concat(sums), values.columns(&tallies.keeps)?))
}

/// For each exponent, that power of each run's driver's point. It is zero for an old run.
fn powers(seed: Digest, chunk: &Chunk, count: usize) -> Vec<Vec<Fp>> {
    if count == 0 {
        return Vec::new();
    }
    let points = points(seed, &chunk.runs);
    let ones = Vec::from_iter(chunk.runs.iter().map(|run| Fp::from(!run.is_old)));
    powers_from(ones, &points, count)
}

/// The point of each run's driver.
pub fn points(seed: Digest, runs: &[Run]) -> Vec<Fp> {
    let key = Digest::of("drivers' points", &seed);
    let point = |hash: [u8; 32]| Fp::new(u64::from_le_bytes(std::array::from_fn(|i| hash[i])));
    runs.iter().map(|run| point(key.keyed(&run.driver.0).0)).collect()
}

/// For each of so many exponents, some weights times that power of their points.
pub(crate) fn powers_from(weights: Vec<Fp>, points: &[Fp], count: usize) -> Vec<Vec<Fp>> {
    std::iter::successors(Some(weights), |last| Some(vector::times(last, points))).take(count).collect()
}

/// For each bucket, whether each run is new and its driver's is that one.
fn buckets(seed: Digest, chunk: &Chunk, count: usize) -> Vec<Vec<Fp>> {
    let (key, mut buckets) = (Digest::of("drivers' buckets", &seed), vec![vec![Fp::ZERO; chunk.runs.len()]; count]);
    for (at, run) in chunk.runs.iter().enumerate().filter(|(_, run)| count > 0 && !run.is_old) {
        let [low, high, ..] = key.keyed(&run.driver.0).0;
        buckets[usize::from(u16::from_le_bytes([low, high])) % count][at] = Fp::ONE;
    }
    buckets
}

/// One tally's part in a step.
enum Work<'a> {
    Done(Shares),
    Matrix(Vec<Column<'a>>, Vec<Column<'a>>, Runs<'a>),
    /// Some columns with each other, and with some more.
    Cross(Vec<Column<'a>>, Vec<Column<'a>>, Runs<'a>),
}

impl Work<'_> {
    fn product(&self) -> Option<Product<'_>> {
        fn borrow<'a>(columns: &'a [Column]) -> Vec<&'a [Fp]> {
            columns.iter().map(AsRef::as_ref).collect()
        }
        match self {
            Self::Done(_) => None,
            Self::Matrix(left, right, runs) => Some(Product::new(borrow(left), borrow(right), *runs)),
            Self::Cross(columns, border, runs) => Some(Product::cross(borrow(columns), *runs).bordered(borrow(border))),
        }
    }
}

/// The step that sums rows, or none if that takes no product. For a tally by city it leaves sums for each run.
async fn sum_over_rows(
    cx: &mut Context,
    tallies: &Tallies,
    values: &Values<'_>,
    weights: [&[Vec<Fp>]; 2],
    stripes: &[usize],
) -> Result<Vec<Shares>, Halt> {
    let (wanted, mut free) = (values.wanted(tallies.list.iter().flat_map(Tally::wires), []), None);
    let lender: &mut Lender = &mut |take| {
        let values = values.reading(&wanted)?;
        let works = Vec::from_iter(tallies.list.iter().map(|tally| values.over_rows(tally, weights, stripes)));
        take(&Vec::from_iter(works.iter().filter_map(Work::product)));
        let of = |(tally, work)| match work {
            Work::Done(sums) => vec![Some(sums)],
            _ => values.unweighted(tally),
        };
        free.get_or_insert_with(|| Vec::from_iter(tallies.list.iter().zip(works).map(of)));
        Ok(())
    };
    let mut made = cx.multiply_lent(lender).await?.into_iter();
    let filled = |parts: Vec<Option<Shares>>| {
        let gaps = parts.iter().filter(|part| part.is_none()).count();
        let mut own = made.by_ref().take(gaps.min(1)).flat_map(|product| product.pieces(gaps));
        Shares::concat(parts.into_iter().filter_map(|part| part.or_else(|| own.next())))
    };
    Ok(free.into_iter().flatten().map(filled).collect())
}

impl Values<'_> {
    /// The parts of a tally's sums over rows. Those that take a product are `None`.
    fn unweighted(&self, tally: &Tally) -> Vec<Option<Shares>> {
        let Tally::ByCity { weight, values, .. } = tally else { return vec![None] };
        let part = |value| match (weight, value) {
            (one, other) | (other, one) if Wire::is_present(one) => Some(self.by_run(other)),
            _ => None,
        };
        values.iter().map(part).collect()
    }

    fn over_rows<'a>(&'a self, tally: &Tally, [powers, buckets]: [&'a [Vec<Fp>]; 2], stripes: &'a [usize]) -> Work<'a> {
        match tally {
            Tally::Matrix { left, right } => Work::Matrix(self.wires(left), self.wires(right), Runs::Whole),
            Tally::BothSides(_) => unreachable!("it takes steps of its own"),
            Tally::Halves { left, right, .. } => {
                Work::Matrix(self.wires(left), self.wires(right), Runs::Ragged(stripes))
            }
            Tally::Cross { limbs, levels, .. } => {
                Work::Cross(self.wires(limbs), self.wires(&levels.wires), Runs::Whole)
            }
            Tally::Stripes { limbs, .. } => Work::Cross(self.wires(limbs), Vec::new(), Runs::Ragged(stripes)),
            Tally::StoredCross { weight, products, is_striped, .. } => {
                let runs = if *is_striped { Runs::Ragged(stripes) } else { Runs::Whole };
                Work::Matrix(self.wires([weight]), self.wires(products), runs)
            }
            Tally::ByCity { weight, values, .. } => {
                let multiplied = self.wires(values.iter().filter(|value| !weight.is_present() && !value.is_present()));
                if multiplied.is_empty() {
                    return Work::Done(Shares::concat(self.unweighted(tally).into_iter().flatten()));
                }
                Work::Matrix(self.wires([weight]), multiplied, Runs::Ragged(&self.lengths))
            }
            Tally::Drivers { axis: Axis::Cities(_), weight } => Work::Done(self.by_run(weight)),
            Tally::Drivers { axis: Axis::Wires(entries), weight } if weight.is_present() => {
                let trips: Vec<_> = entries.iter().map(|entry| self.by_run(entry)).collect();
                Work::Done(
                    trips.iter().flat_map(|trips| powers.iter().map(|power| vector::dot(trips, power))).collect(),
                )
            }
            Tally::DriversOfBoth { both: [a, b], .. } => {
                Work::Matrix(self.wires([a]), self.wires([b]), Runs::Ragged(&self.lengths))
            }
            Tally::Buckets { entries, weight, .. } => {
                Work::Matrix(self.wires([weight]), self.wires(entries), Runs::Weighted(&self.lengths, buckets))
            }
            Tally::Drivers { axis: Axis::Wires(entries), weight } => {
                Work::Matrix(self.wires([weight]), self.wires(entries), Runs::Weighted(&self.lengths, powers))
            }
        }
    }

    /// Shows the products that sum some tallies' runs by some of their cities.
    fn lend_by_city(&self, together: &[Stretch], by_run: &[Shares], take: Borrower) -> Result<(), Halt> {
        let values = self.reading(&self.wanted([], together.iter().flat_map(|(_, cities)| *cities)))?;
        for &(tally, cities) in together {
            let (cities, sums) = (values.cities(cities), by_run[tally].chunks(self.lengths.len()).collect());
            take(&[Product::new(cities.iter().map(AsRef::as_ref).collect(), sums, Runs::Whole)]);
        }
        Ok(())
    }
}

/// A tally's sums, from those over its rows. If it is by city, they are still to be summed over the runs.
fn by_run(tally: &Tally, over_rows: Shares, powers: &[Vec<Fp>]) -> Shares {
    match tally {
        Tally::Drivers { axis: Axis::Cities(_), .. } | Tally::DriversOfBoth { .. } => {
            Shares::concat(powers.iter().map(|power| over_rows.times(power)))
        }
        Tally::Cross { levels, shape, .. } => {
            let [cross, by_level] = shape.regroup(&over_rows);
            Shares::concat([cross, levels.expand(by_level)])
        }
        Tally::StoredCross { shape, is_striped: false, .. } => Shares::concat(shape.regroup(&over_rows)),
        Tally::Stripes { shape, .. } | Tally::StoredCross { shape, .. } => shape.regroup_stripes(&over_rows),
        _ => over_rows,
    }
}
