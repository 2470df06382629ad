//! Drivers' running figures: [working them out](circuit), and a round's sums from them in place of the drivers' trips.
//!
//! A logbook has two *figures*: its driver's rate in its city *after* it, and *before* it. Each one before is some earlier logbook's
//! one after, or is absent. So a sum over all the figures after, less the same over all those before, is the sum over each driver's last
//! in each city. Nobody need find out which those are, and it holds for the logbooks of any version.
//!
//! A figure is read as a trip is: one row, under its logbook's header.

mod changes;
mod circuit;
mod counting;
mod recent;
mod running;

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use ledgerline_query::{Clauses, Expr, Filter, Grouping, MAX_DRIVER_ROWS, Measure, PRESENT, Rate, Scale, Table};

pub use self::changes::{ChangeCircuit, Changes, Totals};
pub use self::circuit::FigureCircuit;
pub use self::counting::Changed;
pub(crate) use self::recent::Carried;
pub use self::recent::Recent;
pub use self::running::{Figured, Logbooks, Running};
use crate::circuit::{Circuit, Subject};
use crate::clamp::DIGITS;
use crate::digits::{Clamped, Distance};
use crate::ladder::INSIDE;
use crate::reading::{Reading, ranked};
use crate::round::Home;
use crate::table::Query;
use crate::wire::{Source, Wire};
use crate::{Job, Lookup, Round};

// A figure that is absent is zero in every column, as padding is. Any other is `PRESENT`, and has these.
/// How many trips the logbook itself has, or zero in the figure before it.
const TRIPS: usize = 1;
/// Whether the rate lies under the [span](crate::clamp).
const UNDER: usize = 2;
/// Whether each of its digits there is 1, 2 and 3, lowest first.
const ONE_HOTS: Range<usize> = 3..3 + 3 * DIGITS as usize;
/// Whether it lies in each of the buckets that a search leads with there.
const BUCKETS: Range<usize> = ONE_HOTS.end..ONE_HOTS.end + INSIDE;

const _: () = assert!(PRESENT == 0 && BUCKETS.end == Rate::COLUMNS, "figures are stored so");

/// How one round reads figures.
pub struct Figures {
    /// Whose.
    pub rate: Rate,
    /// It has the same sums as the round itself, and its rows are figures.
    pub round: Arc<Round>,
    jobs: Arc<OnFigures>,
    recent: OnceLock<Recent>,
    lookup: OnceLock<Option<Arc<Lookup>>>,
}

/// The jobs that stand in for one.
pub(crate) struct OnFigures {
    rate: Rate,
    stored: Job,
    /// The same, but it takes each trip for a figure with one trip. Only its tests mean anything.
    on_trips: Job,
    /// Only a pool with returning drivers needs it.
    recent: OnceLock<Job>,
}

impl Figures {
    /// `None` unless figures give every one of the round's sums.
    pub(crate) fn new(whole: &Round) -> Option<Self> {
        let jobs = whole.job.on_figures()?.clone();
        let round = jobs.stored.round(&whole.progress).ok()?;
        let (Home::Table(own), Home::Table(other)) = (&round.home, &whole.home) else { return None };
        let mut searches = own.searches.iter().zip(&other.searches);
        let is_alike = round.pass.tallies.places == whole.pass.tallies.places
            && round.sums() == whole.sums()
            && searches.all(|(own, other)| (&own.counts, &own.floors) == (&other.counts, &other.floors));
        is_alike.then(|| Self {
            rate: jobs.rate,
            round: round.into(),
            jobs,
            recent: OnceLock::new(),
            lookup: OnceLock::new(),
        })
    }

    /// How it works out those that are not stored.
    pub fn recent(&self) -> &Recent {
        self.recent.get_or_init(|| {
            let job = self.jobs.recent.get_or_init(|| self.jobs.stored.on_recent_logbooks().expect("it is a query"));
            Recent::new(job.round(&self.round.progress).expect("it has the same ladder"))
        })
    }

    /// How many cities a driver can have.
    pub fn cities(&self) -> usize {
        self.round.job.format.schema().cities().len()
    }

    /// How many of them one chunk may have.
    pub fn most_rows(&self) -> usize {
        let limit = self.round.limit();
        limit.rows.min(limit.runs)
    }
}

impl Round {
    /// How it reads a summary's counts of drivers, if it can. [Changes](ChangeCircuit) then make up the difference from its version.
    pub fn lookup_of_drivers(&self) -> Option<&Arc<Lookup>> {
        let figures = self.figures().filter(|figures| figures.rate == Rate::Net)?;
        let lookup = || Lookup::of_drivers(self, &figures.jobs.on_trips.round(&self.progress).ok()?).map(Arc::new);
        figures.lookup.get_or_init(lookup).as_ref()
    }
}

impl Job {
    /// Whether it is likely to have a round that reads a summary's counts of drivers.
    pub fn reads_totals(&self) -> bool {
        self.reads_figures().contains(&Rate::Net) && self.plausible_rounds().any(|it| it.lookup_of_drivers().is_some())
    }

    /// Whether it is likely to have a round that not even a summary with those serves.
    pub fn scans_beside_totals(&self) -> bool {
        self.plausible_rounds().any(|it| it.lookup().is_none() && it.lookup_of_drivers().is_none())
    }

    /// The rates whose figures it could read.
    pub fn reads_figures(&self) -> Vec<Rate> {
        self.parts().filter_map(|part| Some(part.on_figures()?.rate)).collect()
    }

    /// The same job on the figures of some rate, if it ranks that and needs nothing else of the drivers' sums.
    pub(crate) fn find_figures(&self) -> Option<OnFigures> {
        let query @ Query { table, reading, terms, .. } = &**self.query.as_ref()?;
        let (ranked, schema, subquery) = (ranked(table), self.format.schema(), table.subquery.as_ref()?);
        let rate = Rate::find(schema, subquery, ranked.clone().next()?)?;
        let is_stored = |of: &&Expr| {
            let clamped = reading.preparation.circuit.clamped.get(of);
            clamped.is_some_and(|it| it.least == least(rate)) && Rate::find(schema, subquery, of) == Some(rate)
        };
        let subject =
            Subject { format: self.format.clone(), cells: Some((Grouping::default().into(), MAX_DRIVER_ROWS)) };
        let circuit = || Circuit::on_figures(subject.clone(), rate, ranked.clone().filter(is_stored));
        tests_read_no_rate(table, circuit()).then_some(())?;

        let mut on_trips = circuit();
        on_trips.is_on_figures = false;
        let on_trips = reading.on_figures(on_trips, table, terms.rows);
        let reading = reading.on_figures(circuit(), table, terms.rows);
        let circuit = &reading.preparation.circuit;
        (circuit.packs.is_empty() && !circuit.is_too_wide).then_some(())?;
        let [stored, on_trips] = [reading, on_trips].map(|reading| self.with_query(query.read_by(reading)));
        Some(OnFigures { rate, stored, on_trips, recent: OnceLock::new() })
    }
}

impl Query {
    fn read_by(&self, reading: Reading) -> Self {
        Self { table: self.table.clone(), reading, guess: self.guess.clone(), ..*self }
    }
}

/// Where the span of a rate's digits starts. It does not depend on the cost, so nor does the meaning of what is stored.
pub(crate) fn least(rate: Rate) -> i128 {
    (rate == Rate::Net).into()
}

/// Whether a driver counts towards a cell's ten by any new trip there. A logbook's trips can then be tested by themselves, where
/// else they would count only if the driver's last figure let them.
fn tests_read_no_rate(table: &Table, mut circuit: Circuit) -> bool {
    // Whether a city is small is the same for a figure as for its logbook's trips.
    let Clauses { filter, grouping, guard, audit, measures, subquery: _, small_cities: _ } = table.clauses();
    let [under, of_grid] = audit.map(|audit| audit.grid.groupings()).unwrap_or_default();
    let levels = [grouping, &of_grid].into_iter().flat_map(Grouping::keys).flat_map(|key| &key.levels);
    let tested = measures.iter().filter_map(|it| if let Measure::Enough(rows) = it { Some(rows) } else { None });
    let filters = [filter, guard].into_iter().chain(tested).chain(levels.map(|level| &level.rows));
    let is_a_city = |filter: &&Filter| matches!(filter, Filter::Within(Scale::City, _));
    let wires = Vec::from_iter(filters.filter(|it| !is_a_city(it)).map(|filter| circuit.filter(filter)));
    under.cells() == 1
        && audit.iter().all(|audit| audit.amounts.is_empty() && audit.totals.is_empty())
        && measures.iter().all(is_linear_in_figures)
        && !circuit.is_too_wide
        && circuit.columns(wires.iter()).into_iter().all(|column| column == PRESENT)
}

/// Whether a measure over the figures after, less the same over those before, is that over each driver's last.
fn is_linear_in_figures(measure: &Measure) -> bool {
    match measure {
        Measure::Sum(_) | Measure::Products(_) | Measure::Quantile(_) | Measure::Enough(_) => true,
        // The home works these out from the others.
        Measure::Derived(_) | Measure::Tails(_) | Measure::Audit(_) => true,
        Measure::Drivers(_) => false,
    }
}

impl Circuit {
    /// One whose rows are figures, and which knows some spellings of their rate.
    pub(crate) fn on_figures<'a>(subject: Subject, rate: Rate, spellings: impl Iterator<Item = &'a Expr>) -> Self {
        let stored = |columns: Range<usize>| Vec::from_iter(columns.map(|column| Wire::of(Source::Stored(column))));
        let buckets = stored(BUCKETS);
        let clamped = Clamped {
            least: least(rate),
            number: Distance::stored(&stored(ONE_HOTS)),
            under: Wire::of(Source::Stored(UNDER)),
            inside: buckets.iter().sum(),
            known: Wire::present(),
            buckets,
        };
        let mut circuit = Self::new(subject);
        (circuit.is_on_figures, circuit.has_rows) = (true, Some(Wire::present()));
        spellings.for_each(|of| circuit.clamped.insert(of.clone(), clamped.clone()));
        circuit
    }

    /// How many trips each row adds to a test for enough drivers.
    pub fn trips(&self) -> Wire {
        Wire::of(Source::Stored(if self.is_on_figures { TRIPS } else { PRESENT }))
    }
}
