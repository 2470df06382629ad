//! What some logbooks change of their drivers' totals, and so of their net rates.
//!
//! A summary has each driver's totals in every place, since where it drives is secret. A logbook's header picks those in its own city,
//! which give the figure before it. With the logbook's own sums added, or subtracted, they give the figure after it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Format, Rate};
use ledgerline_sharing::{Digest, Field, Fp, Product, Runs, Shares};

use super::{Changed, FigureCircuit, TRIPS};
use crate::cost::{BUDGET_WITH_MASKS, HELD_FOR_A_TERM, HELD_FOR_AN_OUTPUT};
use crate::enough::are_all_zero;
use crate::wire::{Source, Wire};
use crate::{ChunkLimit, Run, STANDING_SEED, points};

/// An attempt holds only a few elements for each.
const MOST_ROWS: usize = 1 << 17;
/// With 512 places, two attempts' logbooks are then counted in one.
const MOST_LOGBOOKS: usize = 600;

/// Some drivers' columns in the [pages of totals](ledgerline_query::PageKind::Totals).
pub type Totals = BTreeMap<Digest, Shares>;

/// How changes are worked out.
pub struct ChangeCircuit {
    figures: FigureCircuit,
    places: usize,
}

/// One member's shares of what that reads of some logbooks.
#[derive(Clone)]
pub struct Changes {
    drivers: Vec<Digest>,
    /// What each adds to its driver's net pay, and to its seconds.
    sums: [Shares; 2],
    /// For each place, whether each is in it.
    cities: Vec<Shares>,
}

/// A driver's totals are marked with this times all its seconds.
fn mark(driver: Digest, seconds: &[Fp]) -> Fp {
    let point = points(*STANDING_SEED, &[Run { rows: 0, driver, is_old: false, saved: 0 }])[0];
    point * seconds.iter().copied().sum::<Fp>()
}

pub(super) fn slices(columns: &[Shares]) -> Vec<&[Fp]> {
    columns.iter().map(AsRef::as_ref).collect()
}

impl ChangeCircuit {
    /// It must be of the format in which the trips are stored.
    pub fn new(format: &Arc<Format>) -> Self {
        Self { figures: FigureCircuit::new(format, Rate::Net), places: format.schema().places() }
    }

    /// The elements that an attempt holds for some logbooks, of which so many are added to totals, and for so many figures.
    /// What it has multiplied is proved, and let go of, before it divides.
    fn held(&self, logbooks: usize, added: usize, figures: usize) -> usize {
        let to_pick = self.places * (3 * HELD_FOR_A_TERM * logbooks + 2 * HELD_FOR_AN_OUTPUT * added);
        4 * self.places * logbooks + to_pick.max(figures * (self.figures.held(false) + Changed::HELD_FOR_A_FIGURE))
    }

    /// How much one attempt may take. If it keeps its `drivers` whole, a longer one is in pieces.
    pub fn limit(&self, keeps_drivers_whole: bool) -> ChunkLimit {
        let runs = (BUDGET_WITH_MASKS / self.held(1, 1, 2)).clamp(1, MOST_LOGBOOKS);
        ChunkLimit { drivers: keeps_drivers_whole.then_some(runs), ..ChunkLimit::plain(MOST_ROWS, runs) }
    }

    /// Roughly how many bytes an update's attempt at so many logbooks holds.
    pub fn memory(&self, logbooks: usize) -> usize {
        self.held(logbooks, logbooks, 2 * logbooks) * size_of::<Fp>()
    }

    /// The same for a job's, at so many figures of so many drivers.
    pub fn memory_of_figures(&self, figures: usize, drivers: usize) -> usize {
        self.held(figures, figures - drivers, figures).min(BUDGET_WITH_MASKS) * size_of::<Fp>()
    }

    /// How many masks it spends on so many figures.
    pub fn masks(&self, figures: usize) -> usize {
        self.figures.masks(figures)
    }

    /// The stored columns that it reads of the trips, and of the headers.
    pub fn reads(&self) -> [BTreeSet<usize>; 2] {
        let terms = self.figures.running.sums.iter().flat_map(Wire::terms);
        let columns = terms.filter_map(|(source, _)| if let Source::Stored(at) = source { Some(at) } else { None });
        [columns.collect(), (0..self.places).collect()]
    }

    /// Loads what it reads of some runs, which are added or else subtracted.
    pub fn load<E>(
        &self,
        (runs, is_added): (&[Run], bool),
        column: impl FnMut(usize) -> Result<Shares, E>,
        mut city: impl FnMut(usize) -> Result<Shares, E>,
    ) -> Result<Changes, E> {
        let read = self.figures.running.load(runs.iter().map(|run| run.rows).collect(), &[], column, &mut city)?;
        Ok(Changes {
            drivers: runs.iter().map(|run| run.driver).collect(),
            sums: [1, 2].map(|sum| read.sums[sum].clone() * if is_added { Fp::ONE } else { -Fp::ONE }),
            cities: (0..self.places).map(city).collect::<Result<_, E>>()?,
        })
    }

    /// Opens whether some totals are those drivers' own. Which column is whose is worked out from the log, and a mistake would last.
    pub async fn are_marked(&self, cx: &mut Context, totals: &Totals) -> Result<bool, Halt> {
        let error =
            |(&driver, own): (_, &Shares)| own[2 * self.places] - mark(driver, &own[self.places..2 * self.places]);
        are_all_zero(cx, &Shares::from_iter(totals.iter().map(error))).await
    }

    /// Gives the sums before each logbook. It adds each to its driver's totals, but the last of each only if it goes `to_the_end`.
    async fn apply(
        &self,
        cx: &mut Context,
        Changes { drivers, sums, cities }: &Changes,
        totals: &mut Totals,
        to_the_end: bool,
    ) -> Result<[Shares; 2], Halt> {
        let (places, last) = (self.places, HashMap::<_, _>::from_iter(drivers.iter().zip(0..)));
        let added = Vec::from_iter((0..drivers.len()).filter(|&at| to_the_end || at < last[&drivers[at]]));
        let [left, right] = [&sums[..], cities].map(|columns| {
            Vec::from_iter(columns.iter().map(|column| Shares::from_iter(added.iter().map(|&at| column[at]))))
        });
        let by_city = match added.is_empty() {
            true => Shares::default(),
            false => cx.product(Product::new(slices(&left), slices(&right), Runs::Each)).await?,
        };
        let mut so_far = [(); 2].map(|()| Shares::zeros(drivers.len() * places));
        for (at, driver) in drivers.iter().enumerate() {
            let own = totals.entry(*driver).or_insert_with(|| Shares::zeros(2 * places + 1));
            for (all, own) in so_far.iter_mut().zip(own.chunks(places)) {
                all[at * places..][..places].copy_from_slice(own);
            }
            if let Ok(nth) = added.binary_search(&at) {
                own.iter_mut().zip(by_city.iter().skip(nth).step_by(added.len())).for_each(|(sum, &more)| *sum += more);
                own[2 * places] = mark(*driver, &own[places..2 * places]);
            }
        }
        let headers = Shares::from_iter((0..drivers.len()).flat_map(|at| cities.iter().map(move |city| city[at])));
        let lengths = vec![places; drivers.len()];
        let before = cx.product(Product::new(slices(&so_far), vec![&headers], Runs::Ragged(&lengths))).await?;
        cx.prove().await?;
        Ok([0, 1].map(|sum| before[sum * drivers.len()..][..drivers.len()].into()))
    }

    /// All the columns of some figures. None has a trip of its own, so no test for enough drivers counts them.
    async fn divide(&self, cx: &mut Context, sums: [Shares; 2]) -> Result<Vec<Shares>, Halt> {
        let none = Shares::zeros(sums[0].len());
        let mut columns =
            Vec::from_iter(self.figures.divide(cx, sums, false).await?.into_iter().map(Arc::unwrap_or_clone));
        columns.insert(TRIPS, none);
        Ok(columns)
    }

    /// For a job: one column after another of the figures before some logbooks, or after them, and then of their headers.
    pub async fn figures(
        &self,
        cx: &mut Context,
        (changes, mut totals): (Changes, Totals),
        is_before: bool,
    ) -> Result<Shares, Halt> {
        let [pay, seconds] = self.apply(cx, &changes, &mut totals, false).await?;
        let sums = if is_before { [pay, seconds] } else { [pay + &changes.sums[0], seconds + &changes.sums[1]] };
        Ok(Shares::concat(self.divide(cx, sums).await?.iter().chain(&changes.cities)))
    }

    /// The same of the figure that each of some drivers has in each place.
    pub async fn all_figures(&self, cx: &mut Context, totals: &Totals) -> Result<Shares, Halt> {
        let (places, figures) = (self.places, self.places * totals.len());
        let sums = [0, 1].map(|sum| Shares::concat(totals.values().map(|own| &own[sum * places..][..places])));
        let cities = (0..places).map(|place| (0..figures).map(|at| Fp::from(at % places == place)).collect());
        Ok(Shares::concat(self.divide(cx, sums).await?.into_iter().chain(cities)))
    }

    /// For an update: all that [`Changed`] reads. `totals` must have none but these logbooks' drivers.
    pub async fn run(&self, cx: &mut Context, changes: Changes, mut totals: Totals) -> Result<Shares, Halt> {
        let before = self.apply(cx, &changes, &mut totals, true).await?;
        let both = [0, 1].map(|sum| Shares::concat([&(before[sum].clone() + &changes.sums[sum]), &before[sum]]));
        let figures = self.divide(cx, both).await?;
        let spelt = Changed::spell(cx, &figures).await?;
        Ok(Shares::concat(spelt.iter().chain(&changes.cities).chain(totals.values())))
    }
}
