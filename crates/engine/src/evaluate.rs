//! The tallies of a round, on a chunk's shares.

use ledgerline_committee::gadget::Masks;
use ledgerline_committee::{Context, Halt};
use ledgerline_sharing::{Digest, Field, Fp, Product, Runs, Shares, vector};

use crate::Chunk;
use crate::squares::halves;
use crate::tally::{Axis, Tallies, Tally};
use crate::values::{Column, Rows, Values};
use crate::wire::Basis;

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

    let over_rows =
        perform(cx, tallies.list.iter().map(|tally| values.over_rows(tally, [&powers, &buckets], &stripes)).collect())
            .await?;
    let over_runs = tallies.list.iter().zip(over_rows).map(|(tally, sums)| values.over_runs(tally, sums, &powers));
    let over_runs = Vec::from_iter(over_runs);
    let sums = match over_runs.iter().map(Work::product).collect::<Option<Vec<_>>>() {
        Some(products) if is_result && !products.is_empty() => cx.multiply_into_result(&products).await?,
        _ => {
            let mut sums = perform(cx, over_runs).await?;
            if let (Some(Tally::Halves { .. }), Some(last)) = (tallies.list.last(), sums.last_mut()) {
                let halves = Shares::concat(halves(cx, last, masks).await?);
                *last = halves.chunks(stripes.len()).map(|own| own.iter().copied().sum()).collect();
            }
            Shares::concat(sums)
        }
    };
    let kept = tallies.keeps.iter().map(|wire| values.wire(wire).into_owned().into()).collect();
    Ok((sums, kept))
}

/// For each exponent, that power of each run's driver's point. It is zero for an old run.
fn powers(seed: Digest, chunk: &Chunk, count: usize) -> Vec<Vec<Fp>> {
    if count == 0 {
        return Vec::new();
    }
    let key = Digest::of("drivers' points", &seed);
    let point = |driver: Digest| {
        let hash = key.keyed(&driver.0).0;
        Fp::new(u64::from_le_bytes(std::array::from_fn(|i| hash[i])))
    };
    let points: Vec<_> = chunk.runs.iter().map(|run| point(run.driver)).collect();
    let ones = Vec::from_iter(chunk.runs.iter().map(|run| Fp::from(!run.is_old)));
    std::iter::successors(Some(ones), |last| Some(vector::times(last, &points))).take(count).collect()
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

/// Makes all the products in one step, or takes no step if there are none.
async fn perform(cx: &mut Context, works: Vec<Work<'_>>) -> Result<Vec<Shares>, Halt> {
    let products = Vec::from_iter(works.iter().filter_map(Work::product));
    let mut made = if products.is_empty() { Vec::new() } else { cx.multiply(&products).await? }.into_iter();
    Ok(works
        .into_iter()
        .filter_map(|work| if let Work::Done(sums) = work { Some(sums) } else { made.next() })
        .collect())
}

impl Values<'_> {
    /// The step that sums rows. For a tally by city it leaves a sum for each run.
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
                    return Work::Done(Shares::default());
                }
                Work::Matrix(self.wires([weight]), multiplied, Runs::Ragged(&self.lengths))
            }
            Tally::Drivers { axis: Axis::Cities(_), weight } => {
                let trips = self.by_run(weight);
                Work::Done(Shares::concat(powers.iter().map(|power| trips.times(power))))
            }
            Tally::Drivers { axis: Axis::Wires(entries), weight } if weight.is_present() => {
                let basis = Basis::new(entries.clone());
                let trips: Vec<_> = basis.wires.iter().map(|entry| self.by_run(entry)).collect();
                Work::Done(
                    basis.expand(trips.iter().flat_map(|trips| powers.iter().map(|p| vector::dot(trips, p))).collect()),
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

    /// The step that sums runs by city. Other tallies need none.
    fn over_runs(&self, tally: &Tally, over_rows: Shares, powers: &[Vec<Fp>]) -> Work<'_> {
        let mut made = over_rows.chunks(self.lengths.len()).map(<[Fp]>::to_vec);
        let (cities, by_run): (_, Vec<_>) = match tally {
            Tally::Drivers { axis: Axis::Cities(cities), .. } => (cities, made.collect()),
            Tally::DriversOfBoth { cities, .. } => {
                (cities, powers.iter().map(|power| vector::times(&over_rows, power)).collect())
            }
            Tally::ByCity { cities, weight, values } => {
                let by_run = values.iter().filter_map(|value| match (weight, value) {
                    (one, other) | (other, one) if one.is_present() => Some(self.by_run(other).into_vec()),
                    _ => made.next(),
                });
                (cities, by_run.collect())
            }
            Tally::Cross { levels, shape, .. } => {
                let [cross, by_level] = shape.regroup(&over_rows);
                return Work::Done(Shares::concat([cross, levels.expand(by_level)]));
            }
            Tally::StoredCross { shape, is_striped: false, .. } => {
                return Work::Done(Shares::concat(shape.regroup(&over_rows)));
            }
            Tally::Stripes { shape, .. } | Tally::StoredCross { shape, .. } => {
                return Work::Done(shape.regroup_stripes(&over_rows));
            }
            _ => return Work::Done(over_rows),
        };
        Work::Matrix(self.cities(cities), by_run.into_iter().map(Column::Owned).collect(), Runs::Whole)
    }
}
