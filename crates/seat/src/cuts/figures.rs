//! Cutting logbooks into the parts that make their running figures, and into the chunks that read those.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use ledgerline_committee::PublicKey;
use ledgerline_engine::{FigureCircuit, Figures};
use ledgerline_ledger::{Derived, Exclusions, Position, Ranges};

use super::logbooks::{Chains, Filling, Logbook, starts};
use super::{Cut, Scattered, Term};
use crate::{Index, Saved, Selection};

/// A logbook that follows so many of its driver's has no figures. Each is compared with all before it, at three products a pair.
const MOST_EARLIER: usize = 2048;

/// What one attempt does towards a row group's figures.
pub struct FigurePart {
    /// What it reads, and works out.
    pub chains: Chains,
    /// The places of the wanted logbooks among the row group's.
    pub places: Vec<usize>,
    /// All the elements that it holds.
    pub held: usize,
}

/// Cuts the making of figures for the logbooks of some `wanted` batches, which are among those that can be `read`.
pub fn cut_to_figure(
    (read, wanted): (&[Saved], &Ranges),
    exclusions: &Exclusions,
    circuit: &FigureCircuit,
) -> Vec<FigurePart> {
    let mut parts = [Vec::new(), Vec::new()];
    for all in Logbook::by_driver(read.iter().flat_map(Logbook::all)) {
        for (at, own) in all.iter().enumerate().filter(|(_, it)| wanted.contains(it.batch.number)) {
            let counts =
                |it: &&Logbook| exclusions.counts_in_figures(it.driver(), it.batch.position, own.batch.position);
            let chain = Vec::from_iter(all[..at].iter().filter(counts).take(MOST_EARLIER).chain([own]).copied());
            let is_short = FigureCircuit::is_short(chain.iter().map(|it| it.rows()).sum());
            if chain.len() <= MOST_EARLIER {
                let divided = chain.len().min(2) * circuit.held(is_short);
                Filling::add(&mut parts[usize::from(is_short)], &circuit.running, &chain, divided);
            }
        }
    }
    let firsts = starts(read.iter().filter(|it| wanted.contains(it.number)).map(|it| (it.number, it.runs.len())));
    let part = |part: &Filling| {
        let (chains, places) = (part.chains(), part.own().iter().map(|it| firsts[&it.batch.number] + it.run).collect());
        FigurePart { held: chains.held + part.divided, chains, places }
    };
    parts.iter().flatten().map(part).collect()
}

/// How a round reads a version.
pub struct FigureCuts {
    /// The chunks that read stored figures.
    pub stored: Vec<Cut>,
    /// Those that work out the figures of a few more logbooks.
    pub recent: Vec<Cut>,
    /// The runs of the drivers who are summed and divided whole.
    pub rest: Selection,
}

/// Where the figures of some saved batches lie.
#[derive(Default)]
struct Stored {
    /// For each, the batch of its figures and its first row there.
    places: HashMap<u64, (u64, usize)>,
    /// The rows of each of those.
    heights: HashMap<u64, usize>,
}

impl Stored {
    fn cut(&self, logbooks: &[Logbook], is_old: impl Fn(Position, &PublicKey) -> bool) -> Cut {
        let mut cut = Cut::of_logbooks(logbooks, logbooks, is_old);
        let firsts = starts(cut.batches.iter().map(|saved| self.places[&saved].0).map(|it| (it, self.heights[&it])));
        let row = |it: &Logbook| {
            let (figures, first) = self.places[&it.batch.number];
            firsts[&figures] + first + it.run
        };
        cut.rows = Scattered::new(logbooks.iter().map(row).map(|row| row..row + 1));
        cut.runs.iter_mut().for_each(|run| run.rows = 1);
        cut.batches.add(&firsts.into_keys().collect());
        cut
    }
}

impl Index {
    /// Cuts a version around the figures of some row groups, each of which comes with its batches. None of those is `packed`.
    pub fn cut_figures(
        &self,
        (figures, groups): (&Arc<Figures>, &[(u32, Ranges)]),
        (version, position): (&Selection, Position),
        (exclusions, packed): (&Exclusions, &Ranges),
        is_old: impl Fn(Position, &PublicKey) -> bool,
    ) -> FigureCuts {
        let stored = self.locate_figures(figures, groups);
        let batches = Ranges::from_iter(version.batches.iter().map(|saved| saved.number));
        let is_counted = |it: &Logbook| !version.excluded.contains(&(it.batch.number, *it.driver()));
        let (mut sides, mut recent, mut whole) = ([Vec::new(), Vec::new()], Vec::new(), HashSet::new());
        for all in Logbook::by_driver(version.batches.iter().flat_map(Logbook::all).filter(is_counted)) {
            let driver = all[0].driver();
            let other = self.first_upload_outside(driver, &batches);
            let is_stored = |it: &Logbook| {
                let Saved { number, position: saved, .. } = *it.batch;
                stored.places.contains_key(&number)
                    && number < other
                    && exclusions.figures_serve(position, driver, saved)
            };
            let lacking = all.iter().filter(|it| !is_stored(it)).count();
            let is_cheaper_whole = all.len().min(figures.cities()) <= 2 * lacking;
            if is_cheaper_whole || all.len() > MOST_EARLIER || all.iter().any(|it| packed.contains(it.batch.number)) {
                whole.insert(driver);
                continue;
            }
            for (at, logbook) in all.iter().enumerate() {
                if is_stored(logbook) {
                    sides.iter_mut().take(1 + at).for_each(|side| side.push(*logbook));
                } else {
                    let own = figures.recent();
                    Filling::add(&mut recent, &own.running, &all[..=at], own.held(logbook.rows()));
                }
            }
        }

        let (mut cuts, most) =
            (FigureCuts { stored: Vec::new(), recent: Vec::new(), rest: Selection::default() }, figures.most_rows());
        for (mut all, is_before) in sides.into_iter().zip([false, true]) {
            all.sort_by_key(|logbook| logbook.id());
            let each = all.len().div_ceil(all.len().div_ceil(most).max(1)).max(1);
            let term = Term::Figures { of: figures.clone(), is_before };
            cuts.stored.extend(all.chunks(each).map(|some| stored.cut(some, &is_old).being(term.clone())));
            cuts.recent.extend(recent.iter().map(|part| {
                let term = Term::Recent { of: figures.clone(), chains: part.chains().into(), is_before };
                Cut::of_logbooks(&part.own(), &part.read, &is_old).being(term)
            }));
        }
        for saved in &version.batches {
            cuts.rest.push(saved, Logbook::all(saved).map(|it| is_counted(&it) && whole.contains(it.driver())));
        }
        cuts
    }

    fn locate_figures(&self, figures: &Figures, groups: &[(u32, Ranges)]) -> Stored {
        let mut stored = Stored::default();
        for (group, batches) in groups {
            let (number, mut height) = (Derived::figures(figures.rate, *group).number(), 0);
            for saved in batches.iter().filter_map(|it| self.get(it)) {
                stored.places.insert(saved.number, (number, height));
                height += saved.runs.len();
            }
            stored.heights.insert(number, height);
        }
        stored
    }

    /// The first batch that has an upload of a driver's, and is not among some. Later figures may count that one.
    fn first_upload_outside(&self, driver: &PublicKey, batches: &Ranges) -> u64 {
        match self.sequences_of(driver) {
            Some(in_window) if in_window.start == 0 => {
                self.uploads_of(driver).iter().copied().find(|&it| !batches.contains(it)).unwrap_or(u64::MAX)
            }
            _ => 0,
        }
    }
}
