//! How a query reads its rows: the wires of its filter, keys, guards and measures. All its rounds share this.

use std::sync::Arc;

use ledgerline_query::budget::Memo;
use ledgerline_query::{Bounds, Expr, Filter, Measure, Table};
use ledgerline_sharing::Fp;

use crate::binary::two_to;
use crate::circuit::{Circuit, Subject};
use crate::ladder::Ladder;
use crate::prepare::Preparation;
use crate::wire::Wire;

/// A sum that could wrap is taken in two places, of which the low one has this many bits.
pub(crate) const LOW_PLACE: u32 = 28;

/// How one measure is read.
pub(crate) enum Read {
    /// The places of what is summed, lowest first, and whether the last can be negative.
    Sum(Vec<Wire>, bool),
    /// The chosen rows that are ranked, and their digits.
    Quantile(Wire, Ladder),
    /// The rows whose drivers are counted.
    Drivers(Wire),
    /// The home works it out.
    Derived,
}

pub(crate) struct Reading {
    pub preparation: Arc<Preparation>,
    pub chosen: Wire,
    /// Each guard's weight on the chosen rows, and whether it may be empty.
    pub guards: Vec<(Wire, bool)>,
    pub measures: Vec<Read>,
    /// The keys' levels that are too costly to work out in each round.
    levels: Memo<Filter, Wire>,
}

/// Whether every number within some bounds has an element of its own.
pub(crate) fn fits(bounds: Bounds) -> bool {
    bounds.magnitude() < i128::from(if bounds.low < 0 { Fp::MODULUS / 2 } else { Fp::MODULUS })
}

impl Reading {
    pub fn new(trips: Subject, table: &Table, rows: u64, min_drivers: usize) -> Self {
        let mut preparation = Preparation::new(trips, table.subquery.as_ref());
        let (it, levels) = (&mut preparation, table.grouping.keys().iter().flat_map(|key| &key.levels));
        let chosen = it.circuit.filter(&table.filter);
        let levels = levels
            .filter(|level| level.rows.compares())
            .map(|level| (level.rows.clone(), it.filter(&level.rows)))
            .collect();
        let quantiles = Vec::from_iter(table.measures.iter().map(|measure| {
            let Measure::Quantile(quantile) = measure else { return None };
            let among = it.weight(&chosen, &Expr::indicator(quantile.among.clone()));
            Some(Read::Quantile(among, it.circuit.ladder(&quantile.of).map(|wire| it.export(wire))))
        }));
        it.lasting = if quantiles.iter().any(Option::is_some) { it.columns.len() } else { 0 };

        let measure = |(measure, quantile): (&Measure, Option<Read>)| match measure {
            Measure::Sum(of) => it.sum(of, rows),
            Measure::Drivers(among) => Read::Drivers(it.filter(among)),
            _ => quantile.unwrap_or(Read::Derived),
        };
        let measures = table.measures.iter().zip(quantiles).map(measure).collect();
        // With a threshold of one, whatever is not empty has enough.
        let guards = table.guards.iter().filter(|guard| min_drivers > 1 || !guard.may_be_empty);
        let guards = guards.map(|guard| (it.weight(&chosen, &guard.weight), guard.may_be_empty)).collect();
        Self { chosen: it.export(&chosen), guards, measures, levels, preparation: preparation.into() }
    }

    /// A circuit on the prepared rows.
    pub fn circuit(&self) -> Circuit {
        let mut circuit = Circuit::new(self.preparation.circuit.subject.clone());
        circuit.filters.clone_from(&self.levels);
        circuit
    }
}

impl Preparation {
    fn filter(&mut self, filter: &Filter) -> Wire {
        let chosen = self.circuit.filter(filter);
        self.export(&chosen)
    }

    fn weight(&mut self, chosen: &Wire, of: &Expr) -> Wire {
        let value = self.circuit.number(of).value;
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
        Read::Sum(places.iter().map(|place| self.export(place)).collect(), bounds.low < 0)
    }
}
