//! A partition's part: the circuit on a chunk's shares, a layer a step, and then the tallies. Nothing is opened here
//! but values under fresh masks.

use std::borrow::Cow;

use ledgerline_committee::{Context, Halt};
use ledgerline_sharing::{Digest, Factor, Field, Fp, Product, Runs, Shares, vector};

use crate::circuit::{Circuit, Source, Wire};
use crate::tally::{Axis, Tallies, Tally};
use crate::{Chunk, Summed};

type Column<'a> = Cow<'a, [Fp]>;

/// Runs one round's circuit and tallies on a chunk, given what the round before kept.
pub(crate) async fn sum_chunk(
    cx: &mut Context,
    tallies: &Tallies,
    seed: Digest,
    chunk: &Chunk,
    kept: &[Shares],
) -> Result<Summed, Halt> {
    if chunk.rows() == 0 {
        return Ok(Summed { sums: Shares::zeros(tallies.len), kept: vec![Shares::default(); tallies.keeps.len()] });
    }
    let counts_drivers = tallies.list.iter().any(|tally| matches!(tally, Tally::Drivers { .. }));
    let mut values = Values {
        chunk,
        kept,
        circuit: &tallies.circuit,
        lengths: chunk.runs.iter().map(|run| run.rows).collect(),
        gates: vec![Shares::default(); tallies.circuit.gates.len()],
        powers: powers(seed, chunk, if counts_drivers { tallies.powers } else { 0 }),
    };
    cx.foresee(tallies.products(&chunk.runs)).await?;
    values.run_gates(cx).await?;

    let over_rows = perform(cx, tallies.list.iter().map(|tally| values.over_rows(tally)).collect()).await?;
    let over_runs = tallies.list.iter().zip(over_rows).map(|(tally, sums)| values.over_runs(tally, sums));
    let mut sums = perform(cx, over_runs.collect()).await?;
    for (tally, sums) in tallies.list.iter().zip(&mut sums) {
        if let Tally::Cross { shape, .. } = tally {
            *sums = shape.regroup(cx, sums).await?;
        }
    }
    let kept = tallies.keeps.iter().map(|wire| values.wire(wire).into_owned().into()).collect();
    Ok(Summed { sums: Shares::concat(sums), kept })
}

/// For each exponent, that power of each run's driver's point.
fn powers(seed: Digest, chunk: &Chunk, count: usize) -> Vec<Vec<Fp>> {
    if count == 0 {
        return Vec::new();
    }
    let point = |driver: Digest| {
        let hash = Digest::of("driver's point", &(seed, driver)).0;
        Fp::new(u64::from_le_bytes(std::array::from_fn(|i| hash[i])))
    };
    let points: Vec<_> = chunk.runs.iter().map(|run| point(run.driver)).collect();
    let ones = vec![Fp::ONE; points.len()];
    std::iter::successors(Some(ones), |last| Some(vector::times(last, &points))).take(count).collect()
}

/// One tally's part in a step.
enum Work<'a> {
    Done(Shares),
    Matrix(Vec<Column<'a>>, Vec<Column<'a>>, Runs<'a>),
    Cross(Vec<Column<'a>>),
}

/// Makes all the products in one step, or takes no step if there are none.
async fn perform(cx: &mut Context, works: Vec<Work<'_>>) -> Result<Vec<Shares>, Halt> {
    fn borrow<'a>(columns: &'a [Column]) -> Vec<&'a [Fp]> {
        columns.iter().map(AsRef::as_ref).collect()
    }
    let products = Vec::from_iter(works.iter().filter_map(|work| match work {
        Work::Done(_) => None,
        Work::Matrix(left, right, runs) => Some(Product::new(borrow(left), borrow(right), *runs)),
        Work::Cross(columns) => Some(Product::cross(borrow(columns), Runs::Whole)),
    }));
    let mut made = if products.is_empty() { Vec::new() } else { cx.multiply(&products).await? }.into_iter();
    Ok(works
        .into_iter()
        .filter_map(|work| if let Work::Done(sums) = work { Some(sums) } else { made.next() })
        .collect())
}

/// This member's shares of every source.
struct Values<'a> {
    chunk: &'a Chunk,
    kept: &'a [Shares],
    circuit: &'a Circuit,
    lengths: Vec<usize>,
    gates: Vec<Shares>,
    powers: Vec<Vec<Fp>>,
}

impl Values<'_> {
    async fn run_gates(&mut self, cx: &mut Context) -> Result<(), Halt> {
        let gates = &self.circuit.gates;
        for layer in 0..gates.iter().map(|gate| gate.layer + 1).max().unwrap_or(0) {
            let due: Vec<_> = (0..gates.len()).filter(|&gate| gates[gate].layer == layer).collect();
            let factor = |wire: &Wire| if wire.is_by_run() { self.of_each_run(wire).into() } else { self.wire(wire) };
            let sides = |&gate: &usize| {
                gates[gate].terms.iter().map(|(a, b)| (self.wire(a), factor(b), b.is_by_run())).collect()
            };
            let sides: Vec<Vec<(Column, Column, bool)>> = due.iter().map(sides).collect();
            let products = Vec::from_iter(sides.iter().map(|terms| {
                Product::sum_each(terms.iter().map(|(a, b, by_run)| {
                    (&a[..], if *by_run { Factor::ByRun(b, &self.lengths) } else { Factor::ByRow(b) })
                }))
            }));
            let made = cx.multiply(&products).await?;
            due.into_iter().zip(made).for_each(|(gate, shares)| self.gates[gate] = shares);
        }
        Ok(())
    }

    fn wire(&self, wire: &Wire) -> Column<'_> {
        let source = |source| match source {
            Source::Stored(column) => Column::Borrowed(&self.chunk.columns[&column]),
            Source::Gate(gate) => Column::Borrowed(&self.gates[gate]),
            Source::Kept(column) => Column::Borrowed(&self.kept[column]),
            Source::Cities(set) => self.spread(&self.in_set(set)).into(),
        };
        let (mut columns, weights): (Vec<_>, Vec<_>) = wire.terms().map(|(of, weight)| (source(of), weight)).unzip();
        match weights[..] {
            [] => vec![Fp::ZERO; self.chunk.rows()].into(),
            [Fp::ONE] => columns.remove(0),
            _ => Shares::combine(&weights, &columns).into_vec().into(),
        }
    }

    /// A wire that reads only the city, with an element for each run.
    fn of_each_run(&self, wire: &Wire) -> Vec<Fp> {
        let sets =
            wire.terms().filter_map(
                |(of, weight)| if let Source::Cities(set) = of { Some(self.in_set(set) * weight) } else { None },
            );
        sets.fold(Shares::zeros(self.lengths.len()), |sum, set| sum + &set).into_vec()
    }

    /// For each run, whether its city is in one of the circuit's sets.
    fn in_set(&self, set: usize) -> Shares {
        Shares::sum(&self.cities(&self.circuit.city_sets[set]))
    }

    fn wires<'w>(&self, wires: impl IntoIterator<Item = &'w Wire>) -> Vec<Column<'_>> {
        wires.into_iter().map(|wire| self.wire(wire)).collect()
    }

    fn cities(&self, cities: &[usize]) -> Vec<Column<'_>> {
        cities.iter().map(|city| Column::Borrowed(&self.chunk.cities[city])).collect()
    }

    /// Gives each row its run's element.
    fn spread(&self, by_run: &[Fp]) -> Vec<Fp> {
        vector::spread(by_run, &self.lengths)
    }

    fn by_run(&self, wire: &Wire) -> Shares {
        vector::sum_runs(&self.wire(wire), &self.lengths).into()
    }

    /// The step that sums rows. For a tally by city it leaves a sum for each run.
    fn over_rows(&self, tally: &Tally) -> Work<'_> {
        match tally {
            Tally::Matrix { left, right } => Work::Matrix(self.wires(left), self.wires(right), Runs::Whole),
            Tally::Cross { limbs, .. } => Work::Cross(self.wires(limbs)),
            Tally::ByCity { weight, values, .. } => {
                let multiplied = self.wires(values.iter().filter(|value| !weight.is_present() && !value.is_present()));
                if multiplied.is_empty() {
                    return Work::Done(Shares::default());
                }
                Work::Matrix(self.wires([weight]), multiplied, Runs::Ragged(&self.lengths))
            }
            Tally::Drivers { axis: Axis::Cities(_), weight } => {
                let trips = self.by_run(weight);
                Work::Done(Shares::concat(self.powers.iter().map(|power| trips.times(power))))
            }
            Tally::Drivers { axis: Axis::Wires(entries), weight } if weight.is_present() => {
                let trips: Vec<_> = entries.iter().map(|entry| self.by_run(entry)).collect();
                Work::Done(trips.iter().flat_map(|trips| self.powers.iter().map(|p| vector::dot(trips, p))).collect())
            }
            Tally::Drivers { axis: Axis::Wires(entries), weight } => {
                let weight = self.wire(weight);
                let weighted = self.powers.iter().map(|power| vector::times(&weight, &self.spread(power)).into());
                Work::Matrix(self.wires(entries), weighted.collect(), Runs::Whole)
            }
        }
    }

    /// The step that sums runs by city.
    fn over_runs(&self, tally: &Tally, over_rows: Shares) -> Work<'_> {
        let mut made = over_rows.chunks(self.lengths.len()).map(<[Fp]>::to_vec);
        let (cities, by_run): (_, Vec<_>) = match tally {
            Tally::Drivers { axis: Axis::Cities(cities), .. } => (cities, made.collect()),
            Tally::ByCity { cities, weight, values } => {
                let by_run = values.iter().filter_map(|value| match (weight, value) {
                    (one, other) | (other, one) if one.is_present() => Some(self.by_run(other).into_vec()),
                    _ => made.next(),
                });
                (cities, by_run.collect())
            }
            _ => return Work::Done(over_rows),
        };
        Work::Matrix(self.cities(cities), by_run.into_iter().map(Column::Owned).collect(), Runs::Whole)
    }
}
