//! How a query reads its rows: the wires of its filter, keys, guards and measures. All its rounds share this.

use std::sync::Arc;

use ledgerline_query::budget::Memo;
use ledgerline_query::{Bounds, Expr, Filter, Grouping, LIMB_BITS, Measure, Quantile, Rate, Table};
use ledgerline_sharing::Fp;

use crate::binary::two_to;
use crate::circuit::{Circuit, Subject};
use crate::figures::least;
use crate::ladder::Ladder;
use crate::prepare::Preparation;
use crate::wire::Wire;

/// A sum that could wrap is taken in two places, of which the low one has this many bits.
const LOW_PLACE: u32 = 28;
/// What a place of a sum of products may add up to, so that the home can carry into it.
const PLACE_LIMIT: i128 = 1 << 61;

/// A circuit with more gates than this is not made again for short drivers, which could spend the budget for planning.
const WORTH_TWO: usize = 2048;

/// What is summed, in pieces.
pub(crate) struct Places {
    /// Lowest first.
    pub wires: Vec<Wire>,
    /// How many bits one is worth more than the one before.
    pub bits: u32,
    /// Whether the last can be negative.
    pub is_signed: bool,
}

/// How one measure is read.
pub(crate) enum Read {
    Sum(Places),
    /// The chosen rows that are ranked, and their digits.
    Quantile(Wire, Ladder),
    /// The rows whose drivers are counted.
    Drivers(Wire),
    /// The chosen rows whose drivers are tested.
    Enough(Wire),
    /// The home works it out.
    Derived,
}

pub(crate) struct Reading {
    pub preparation: Arc<Preparation>,
    pub chosen: Wire,
    /// The chosen rows by which a cell is tested. Where a grid tells apart the trips under a subquery, there is one for each kind
    /// of those, and otherwise only one. Then come the same, times each amount that is audited.
    pub guards: Vec<Wire>,
    /// The audit's [totals](ledgerline_query::TableAudit::totals).
    pub totals: Vec<Wire>,
    pub measures: Vec<Read>,
    /// The keys' levels that are too costly to work out in each round.
    levels: Memo<Filter, Wire>,
    clamps: bool,
}

/// Whether every number within some bounds has an element of its own.
pub(crate) fn fits(bounds: Bounds) -> bool {
    bounds.magnitude() < i128::from(if bounds.low < 0 { Fp::MODULUS / 2 } else { Fp::MODULUS })
}

/// What a table takes quantiles of.
pub(crate) fn ranked(table: &Table) -> impl Iterator<Item = &Expr> + Clone {
    table.measures.iter().filter_map(|it| if let Measure::Quantile(it) = it { Some(&it.of) } else { None })
}

impl Reading {
    /// `clamps` says whether the quotients that it ranks are [clamped](crate::clamp).
    pub fn new(trips: Subject, table: &Table, rows: u64, clamps: bool) -> Self {
        let for_short = || {
            let mut preparation = Preparation::new(trips.clone(), table.subquery.as_ref());
            preparation.circuit.is_short = true;
            Self::by(preparation, table, rows, clamps)
        };
        let mut reading = Self::for_any_driver(trips.clone(), table, rows, clamps);
        if table.subquery.is_some()
            && let Some(own) = Arc::get_mut(&mut reading.preparation)
            && own.circuit.gates.len() <= WORTH_TWO
            && let Some(short) = Arc::into_inner(for_short().preparation)
        {
            own.offer(short);
        }
        Arc::get_mut(&mut reading.preparation).into_iter().for_each(Preparation::choose_sparse_rows);
        reading
    }

    /// The same, with one circuit for every driver.
    pub fn for_any_driver(trips: Subject, table: &Table, rows: u64, clamps: bool) -> Self {
        Self::by(Preparation::new(trips, table.subquery.as_ref()), table, rows, clamps)
    }

    /// The same reading for rows that all have their derived columns, if its tallies are the same.
    pub fn with_derived(&self, table: &Table, rows: u64) -> Option<Self> {
        let own = &self.preparation;
        (own.rollup.is_none() && !own.circuit.packs.is_empty() && own.circuit.gates.len() <= WORTH_TWO).then_some(())?;
        let mut preparation = Preparation::new(own.circuit.subject.clone(), None);
        preparation.circuit.has_derived = true;
        Some(Self::by(preparation, table, rows, self.clamps)).filter(|other| other.preparation.is_like(own))
    }

    /// The same reading by a circuit on [figures](crate::figures).
    pub fn on_figures(&self, circuit: Circuit, table: &Table, rows: u64) -> Self {
        let mut preparation = Preparation::new(circuit.subject.clone(), None);
        preparation.circuit = circuit;
        Self::by(preparation, table, rows, self.clamps)
    }

    fn by(mut preparation: Preparation, table: &Table, rows: u64, clamps: bool) -> Self {
        let (format, it) = (preparation.circuit.subject.format.clone(), &mut preparation);
        // A rate that may be stored has the span of its figures.
        let least = |of| table.subquery.as_ref().and_then(|it| Rate::find(format.schema(), it, of)).map_or(0, least);
        // Conditions are cheaper on quotients that have been worked out anyway.
        for measure in &table.measures {
            match measure {
                Measure::Quantile(Quantile { of, .. }) if clamps && it.circuit.clamp_from(of, least(of)).is_some() => {}
                Measure::Quantile(Quantile { of, .. }) | Measure::Sum(of @ Expr::Binary(..)) => {
                    _ = it.circuit.number(of)
                }
                _ => {}
            }
        }
        let chosen = it.circuit.filter(&table.filter);
        let mut levels = it.levels(&table.grouping);
        let quantiles = Vec::from_iter(table.measures.iter().map(|measure| {
            let Measure::Quantile(quantile) = measure else { return None };
            let among = it.weight(&chosen, &quantile.among);
            Some(Read::Quantile(among, it.circuit.ladder(&quantile.of).map(|wire| it.export(wire))))
        }));
        it.lasting = if quantiles.iter().any(Option::is_some) { it.columns.len() } else { 0 };

        let [under, of_grid] = table.audit.as_ref().map(|audit| audit.grid.groupings()).unwrap_or_default();
        levels.extend(it.levels(&of_grid));
        let (new_trips, totals) = it.audited(table, &under);
        let tested = Vec::from_iter(new_trips.iter().map(|new| it.circuit.times(&chosen, new)));
        let measure = |(measure, quantile): (&Measure, Option<Read>)| match measure {
            Measure::Sum(of) => it.sum(of, rows),
            Measure::Products(both) => it.products(both, rows),
            Measure::Enough(among) => Read::Enough(it.weight(&tested[0], among)),
            Measure::Drivers(among) => Read::Drivers(it.filter(among)),
            _ => quantile.unwrap_or(Read::Derived),
        };
        let measures = table.measures.iter().zip(quantiles).map(measure).collect();
        let guards = tested.iter().map(|rows| it.weight(rows, &table.guard)).collect();
        Self {
            chosen: it.export(&chosen),
            guards,
            totals: totals.iter().map(|total| it.export(total)).collect(),
            measures,
            levels: Memo::from_iter(levels),
            clamps,
            preparation: preparation.into(),
        }
    }

    /// A circuit on the prepared rows.
    pub fn circuit(&self) -> Circuit {
        let mut circuit = Circuit::new(self.preparation.circuit.subject.clone());
        circuit.filters.clone_from(&self.levels);
        circuit.reads_derived = false;
        circuit
    }
}

impl Preparation {
    /// The new trips of each kind that lies `under` a subquery, and those times each audited amount; and the audit's totals.
    fn audited(&mut self, table: &Table, under: &Grouping) -> (Vec<Wire>, Vec<Wire>) {
        let (amounts, totals) = table.audit.as_ref().map(|it| (&it.amounts[..], &it.totals[..])).unwrap_or_default();
        let circuit = &mut self.circuit;
        let Some(rollup) = &mut self.rollup else {
            let mut weights = vec![circuit.trips()];
            weights.extend(amounts.iter().map(|amount| circuit.number(amount).value));
            let totals = totals.iter().map(|total| circuit.number(total).value).collect();
            // Trips that are old are left out of the power sums by their runs.
            let counting = circuit.counting(&table.small_cities);
            return (weights.iter().map(|weight| circuit.times(&counting, weight)).collect(), totals);
        };
        let new_trips = rollup.count_new_trips(under, &table.small_cities, &Wire::present());
        let mut weighted = new_trips.clone();
        for amount in amounts {
            if amount.totals().is_empty() {
                let of_trip = rollup.circuit.number(amount).value;
                weighted.extend(rollup.count_new_trips(under, &table.small_cities, &of_trip));
            } else {
                let of_row = circuit.number(amount).value;
                weighted.extend(new_trips.iter().map(|new| circuit.times(new, &of_row)));
            }
        }
        let on_row = |total: &Expr| {
            if !total.totals().is_empty() {
                return circuit.number(total).value;
            }
            let of_trip = rollup.circuit.number(total).value;
            rollup.sum_too(vec![of_trip]).remove(0)
        };
        (weighted, totals.iter().map(on_row).collect())
    }

    fn filter(&mut self, filter: &Filter) -> Wire {
        let chosen = self.circuit.filter(filter);
        self.export(&chosen)
    }

    /// Those of a grouping's levels that compare numbers.
    pub fn levels(&mut self, grouping: &Grouping) -> Vec<(Filter, Wire)> {
        let levels = grouping.keys().iter().flat_map(|key| &key.levels).filter(|level| level.rows.compares());
        levels.map(|level| (level.rows.clone(), self.filter(&level.rows))).collect()
    }

    fn weight(&mut self, chosen: &Wire, among: &Filter) -> Wire {
        let value = self.circuit.filter(among);
        let weight = self.circuit.times(chosen, &value);
        self.export(&weight)
    }

    fn sum(&mut self, of: &Expr, rows: u64) -> Read {
        let (value, bounds) = (self.circuit.number(of).value, self.circuit.bounds(of));
        let mut places = vec![value];
        if !fits(bounds.summed(rows)) {
            let digits = self.circuit.binary(&places[0], bounds);
            let high = self.circuit.shifted(&digits, LOW_PLACE as i32);
            places = vec![places.remove(0).plus(-two_to(LOW_PLACE), &high), high];
            self.circuit.is_too_wide |=
                !fits(Bounds::new(bounds.low >> LOW_PLACE, (bounds.high >> LOW_PLACE) + 1).summed(rows));
        }
        let wires = places.iter().map(|place| self.export(place)).collect();
        Read::Sum(Places { wires, bits: LOW_PLACE, is_signed: bounds.low < 0 })
    }

    /// Stored numbers come in limbs, so this takes a gate for each place, and a mask only over very many rows.
    fn products(&mut self, both: &[Expr; 2], rows: u64) -> Read {
        let circuit = &mut self.circuit;
        let [left, right] = both.each_ref().map(|of| circuit.limbs(of));
        let mut places = vec![(Vec::new(), 0); left.len() + right.len() - 1];
        for ((i, a), (j, b)) in left.iter().enumerate().flat_map(|a| right.iter().enumerate().map(move |b| (a, b))) {
            places[i + j].0.push((a.0.clone(), b.0.clone()));
            places[i + j].1 += i128::from(a.1) * i128::from(b.1);
        }
        let (mut places, mut wires, mut carried) = (places.into_iter(), Vec::new(), None);
        while let Some((terms, most)) = places.next().or_else(|| carried.as_ref().map(|_| Default::default())) {
            let (from_below, more) = carried.take().unwrap_or((Wire::ZERO, 0));
            let (mut place, most) = (circuit.dot(terms) + &from_below, most + more);
            if most * i128::from(rows) >= PLACE_LIMIT {
                let digits = circuit.binary(&place, Bounds::new(0, most));
                let high = circuit.shifted(&digits, LIMB_BITS as i32);
                place = place.plus(-two_to(LIMB_BITS), &high);
                carried = Some((high, most >> LIMB_BITS));
            }
            wires.push(place);
        }
        let [a, b] = both.each_ref().map(|of| circuit.bounds(of).summed(1).high);
        circuit.is_too_wide |= a.saturating_mul(b).saturating_mul(rows.into()) >> 125 != 0;
        Read::Sum(Places {
            wires: wires.iter().map(|place| self.export(place)).collect(),
            bits: LIMB_BITS,
            is_signed: false,
        })
    }
}
