//! Cutting logbooks into the parts that make their running figures, and into the chunks that read those.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use ledgerline_committee::PublicKey;
use ledgerline_engine::{FigureCircuit, Figured, Figures, Run};
use ledgerline_ledger::{Derived, Exclusions, Position, Ranges};
use ledgerline_sharing::Digest;

use super::{Cut, Scattered, Term};
use crate::{Index, Saved, Selection};

/// A logbook that follows so many of its driver's has no figures. Each is compared with all before it, at three products a pair.
const MOST_EARLIER: usize = 2048;

/// Where a logbook lies.
#[derive(Clone, Copy)]
struct Logbook<'a> {
    batch: &'a Saved,
    /// Its place among the batch's runs, and its first row there.
    run: usize,
    row: usize,
}

impl<'a> Logbook<'a> {
    fn all(batch: &'a Saved) -> impl Iterator<Item = Self> {
        let rows = batch.runs.iter().scan(0, |end, run| Some(std::mem::replace(end, *end + run.1)));
        rows.enumerate().map(move |(run, row)| Self { batch, run, row })
    }

    fn driver(self) -> &'a PublicKey {
        &self.batch.runs[self.run].0
    }

    fn rows(self) -> usize {
        self.batch.runs[self.run].1
    }

    fn id(self) -> (u64, usize) {
        (self.batch.number, self.run)
    }
}

/// Where each of some numbered things begins, if all are laid end to end in order.
fn starts(lengths: impl Iterator<Item = (u64, usize)>) -> BTreeMap<u64, usize> {
    let (mut starts, mut end) = (BTreeMap::from_iter(lengths), 0);
    starts.values_mut().for_each(|len| (*len, end) = (end, end + *len));
    starts
}

impl Cut {
    /// One of some whole logbooks.
    fn of_logbooks(logbooks: &[Logbook], is_old: impl Fn(Position, &PublicKey) -> bool) -> Self {
        let batches = BTreeMap::from_iter(logbooks.iter().map(|it| (it.batch.number, it.batch)));
        let first_rows = starts(batches.iter().map(|(&number, batch)| (number, batch.rows())));
        let first_runs = starts(batches.iter().map(|(&number, batch)| (number, batch.runs.len())));
        let stretch = |start: usize, len| start..start + len;
        let run = |it: &Logbook| Run {
            rows: it.rows(),
            driver: Digest(it.driver().0),
            is_old: is_old(it.batch.position, it.driver()),
            saved: it.batch.position.0,
        };
        Self {
            rows: Scattered::new(logbooks.iter().map(|it| stretch(first_rows[&it.batch.number] + it.row, it.rows()))),
            headers: Scattered::new(logbooks.iter().map(|it| stretch(first_runs[&it.batch.number] + it.run, 1))),
            runs: logbooks.iter().map(run).collect(),
            ..Self::without_rows(batches.into_keys().collect())
        }
    }
}

/// What one attempt does towards a row group's figures.
pub struct FigurePart {
    /// The logbooks that it reads.
    pub cut: Cut,
    /// Those whose figures it works out.
    pub wanted: Vec<Figured>,
    /// Their places among the row group's.
    pub places: Vec<usize>,
    /// The elements that it holds.
    pub held: usize,
}

/// One that is being filled.
#[derive(Default)]
struct Filling<'a> {
    read: Vec<Logbook<'a>>,
    read_at: HashMap<(u64, usize), usize>,
    wanted: Vec<Figured>,
    places: Vec<usize>,
    held: usize,
}

impl<'a> Filling<'a> {
    /// What it would hold for the last of some logbooks, which follows the others.
    fn held_for(&self, circuit: &FigureCircuit, chain: &[Logbook], is_short: bool) -> usize {
        let unread = chain.iter().filter(|it| !self.read_at.contains_key(&it.id()));
        circuit.held_to_figure(chain.len() - 1, is_short)
            + unread.map(|it| circuit.held_to_read(it.rows())).sum::<usize>()
    }

    fn push(&mut self, place: usize, chain: &[Logbook<'a>]) {
        let mut read = |&logbook: &Logbook<'a>| {
            *self.read_at.entry(logbook.id()).or_insert_with(|| {
                self.read.push(logbook);
                self.read.len() - 1
            })
        };
        let mut earlier = Vec::from_iter(chain.iter().map(&mut read));
        let logbook = earlier.pop().expect("a chain ends in the logbook itself");
        self.wanted.push(Figured { logbook, earlier });
        self.places.push(place);
    }
}

/// Cuts the making of figures for the logbooks of some `wanted` batches, which are among those that can be `read`.
pub fn cut_to_figure(
    (read, wanted): (&[Saved], &Ranges),
    exclusions: &Exclusions,
    circuit: &FigureCircuit,
) -> Vec<FigurePart> {
    let (mut drivers, mut own) = (HashMap::<_, Vec<_>>::new(), Vec::new());
    for logbook in read.iter().flat_map(Logbook::all) {
        let all = drivers.entry(logbook.driver()).or_default();
        own.extend(wanted.contains(logbook.batch.number).then_some((logbook, all.len())));
        all.push(logbook);
    }
    // Each driver's come together, so that a part reads the earlier ones once.
    let mut own = Vec::from_iter(own.into_iter().enumerate());
    own.sort_by_key(|(_, (logbook, _))| drivers[logbook.driver()][0].id());

    let mut parts = [(); 2].map(|()| Vec::<Filling>::new());
    for (place, (logbook, earlier)) in own {
        let counts =
            |it: &&Logbook| exclusions.counts_in_figures(it.driver(), it.batch.position, logbook.batch.position);
        let earlier = drivers[logbook.driver()][..earlier].iter().filter(counts).take(MOST_EARLIER);
        let chain = Vec::from_iter(earlier.chain([&logbook]).copied());
        if chain.len() > MOST_EARLIER {
            continue;
        }
        let is_short = FigureCircuit::is_short(chain.iter().map(|it| it.rows()).sum());
        let parts = &mut parts[usize::from(is_short)];
        if parts.last().is_none_or(|it| it.held + it.held_for(circuit, &chain, is_short) > FigureCircuit::BUDGET) {
            parts.push(Filling::default());
        }
        let last = parts.last_mut().expect("there is one by now");
        last.held += last.held_for(circuit, &chain, is_short);
        last.push(place, &chain);
    }
    let part = |Filling { read, wanted, places, held, .. }| FigurePart {
        cut: Cut::of_logbooks(&read, |_, _| true),
        wanted,
        places,
        held,
    };
    parts.into_iter().flatten().map(part).collect()
}

impl Index {
    /// Parts a version into the chunks that read stored figures, and the runs of the drivers whom those do not serve.
    /// `groups` are the row groups whose figures are held, each with its batches.
    pub fn cut_figures(
        &self,
        (figures, groups): (&Arc<Figures>, &[(u32, Ranges)]),
        (version, position): (&Selection, Position),
        exclusions: &Exclusions,
        is_old: impl Fn(Position, &PublicKey) -> bool,
    ) -> (Vec<Cut>, Selection) {
        // For each saved batch, the batch of its figures and its first row there.
        let (mut stored, mut heights) = (HashMap::new(), HashMap::new());
        for (group, batches) in groups {
            let (number, mut height) = (Derived::figures(figures.rate, *group).number(), 0);
            for saved in batches.iter().filter_map(|it| self.get(it)) {
                stored.insert(saved.number, (number, height));
                height += saved.runs.len();
            }
            heights.insert(number, height);
        }
        let is_counted = |it: &Logbook| !version.excluded.contains(&(it.batch.number, *it.driver()));
        let counted = || version.batches.iter().flat_map(Logbook::all).filter(is_counted);
        let has_figures = |it: Logbook| {
            stored.contains_key(&it.batch.number) && exclusions.figures_serve(position, it.driver(), it.batch.position)
        };
        let unserved = self.unserved(version, counted(), has_figures);

        let (mut seen, mut sides) = (HashSet::new(), [Vec::new(), Vec::new()]);
        for logbook in counted().filter(|it| !unserved.contains(it.driver())) {
            sides[0].push(logbook);
            sides[1].extend((!seen.insert(logbook.driver())).then_some(logbook));
        }
        let cut = |logbooks: &[Logbook], is_before| {
            let mut cut = Cut::of_logbooks(logbooks, &is_old);
            let first_rows = starts(cut.batches.iter().map(|saved| stored[&saved].0).map(|it| (it, heights[&it])));
            let rows = logbooks.iter().map(|it| (stored[&it.batch.number], it.run));
            cut.rows =
                Scattered::new(rows.map(|((own, first), run)| first_rows[&own] + first + run).map(|row| row..row + 1));
            cut.runs.iter_mut().for_each(|run| run.rows = 1);
            cut.batches.add(&first_rows.into_keys().collect());
            cut.being(Term::Figures { of: figures.clone(), is_before })
        };
        let (mut cuts, most) = (Vec::new(), figures.most_rows());
        for (all, is_before) in sides.iter().zip([false, true]).filter(|(all, _)| !all.is_empty()) {
            cuts.extend(all.chunks(all.len().div_ceil(all.len().div_ceil(most))).map(|some| cut(some, is_before)));
        }
        let mut rest = Selection::default();
        for saved in &version.batches {
            rest.push(
                saved,
                Vec::from_iter(Logbook::all(saved).map(|it| is_counted(&it) && unserved.contains(it.driver())))
                    .into_iter(),
            );
        }
        (cuts, rest)
    }

    /// The drivers who have a counted logbook without figures, or whose figures may count an upload from outside the version's batches.
    fn unserved<'a>(
        &self,
        version: &Selection,
        counted: impl Iterator<Item = Logbook<'a>>,
        has_figures: impl Fn(Logbook) -> bool,
    ) -> HashSet<&'a PublicKey> {
        let (mut unserved, mut drivers) = (HashSet::new(), HashMap::new());
        for logbook in counted {
            let (earlier, last) = drivers.entry(logbook.driver()).or_insert((0, 0));
            unserved.extend((*earlier >= MOST_EARLIER || !has_figures(logbook)).then_some(logbook.driver()));
            (*earlier, *last) = (*earlier + 1, logbook.batch.number);
        }
        let batches = Ranges::from_iter(version.batches.iter().map(|saved| saved.number));
        let has_others = |driver, last| {
            self.sequences_of(driver).is_none_or(|in_window| in_window.start > 0)
                || self.uploads_of(driver).iter().any(|&it| it < last && !batches.contains(it))
        };
        unserved.extend(drivers.into_iter().filter(|&(driver, (_, last))| has_others(driver, last)).map(|it| it.0));
        unserved
    }
}
