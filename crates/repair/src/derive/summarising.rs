//! The parts of one page of a summary: the page as it was, and what some rows add to it or take from it.
//!
//! Before those come *stages*, which all the pages of an update share: decrypting its retired rows, and working out what its logbooks
//! change of their drivers' totals. Later parts take their results as inputs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_committee::{Context, Halt, PublicKey};
use ledgerline_engine::{ChangeCircuit, Changed, ChunkLimit, SummaryCircuit};
use ledgerline_ledger::{Ranges, Summary};
use ledgerline_query::{PageKind, SummaryPage};
use ledgerline_seat::archived::{Archived, Sought};
use ledgerline_seat::cuts::{Cut, Source, Term, cut_archived, cut_with_packs, name_of_cuts};
use ledgerline_seat::{Columns, Difference, NextPage, Roll, Seat};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::BatchId;
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::read;
use super::results::Made;
use crate::{READYING, blocking};

/// The ciphertext that the last page needed, and the next one will.
pub(super) type Fetched = Mutex<Option<(Sought, Arc<Archived>)>>;

/// It waits for as long as an object is out of reach.
async fn fetch(seat: &Arc<Seat>, sought: Sought, fetched: &Fetched) -> Option<Arc<Archived>> {
    let mut fetched = fetched.lock().await;
    fetched.take_if(|(last, _)| *last != sought);
    while fetched.is_none() && !sought.is_empty() {
        match seat.archived(&sought, usize::MAX).await {
            Ok(archived) => *fetched = Some((sought.clone(), archived)),
            Err(error) => {
                tracing::warn!(tenure = ?seat.tenure, %error, "cannot yet fetch archived rows for the summary");
                sleep(READYING).await;
            }
        }
    }
    fetched.as_ref().map(|(_, archived)| archived.clone())
}

pub(super) struct Summarising {
    pub(crate) page: SummaryPage,
    /// Whether another page follows, beyond those that every generation has.
    pub(crate) goes_on: bool,
    /// If the page is about trips.
    trips: Option<SummaryCircuit>,
    /// If the generation has totals.
    changes: Option<ChangeCircuit>,
    /// The columns that any page reads of the trips, and of the headers.
    restored: [BTreeSet<usize>; 2],
    /// Commits to what the update counts, and where that lies.
    update: Digest,
    /// The stages come first.
    pub(crate) parts: Vec<Part>,
}

pub(super) struct Part {
    work: Work,
    /// The batches that it reads.
    pub(crate) reads: Ranges,
    /// The earlier parts whose results it takes. If it has retired rows, the first has decrypted those.
    pub(crate) needs: Vec<usize>,
}

enum Work {
    /// A stage that decrypts and unpacks some retired rows.
    Restore(Arc<Cut>),
    /// One that goes on from some totals: those of the earlier generation, or of the last such stage that had the same driver.
    Change(Arc<Cut>, Columns),
    /// The page as it was.
    Earlier,
    /// What some rows add to a page about trips.
    Trips(Arc<Cut>),
    /// What some changes add to a page that counts drivers.
    Rates,
    /// The page as it was, with the last totals of the drivers in some columns.
    Totals(BTreeMap<Digest, usize>),
}

/// Some rows, and the stage that decrypts them if they are retired.
type Rows = (Arc<Cut>, Option<usize>);

impl Summarising {
    pub(crate) async fn prepare(seat: Arc<Seat>, next: NextPage, fetched: &Fetched) -> Self {
        let sought = next.sought(seat.node.replica().current().state.exclusions(), seat.range);
        let archived = fetch(&seat, sought, fetched).await;
        let needs_roll = next.has_totals && next.to.pages + 1 >= seat.format.schema().summary_pages().len();
        let roll = if needs_roll { Some(seat.roll().await) } else { None };
        blocking(move || Self::new(&seat, &next, archived, roll)).await
    }

    fn new(seat: &Seat, next: &NextPage, archived: Option<Arc<Archived>>, roll: Option<Roll>) -> Self {
        let (NextPage { to, packed, boundary, has_totals, .. }, from) = (next, next.source());
        let of_trips = seat.format.schema().summary_pages().into_iter();
        let of_trips = Vec::from_iter(of_trips.map(|page| SummaryCircuit::new(&seat.format, page)));
        let changes = has_totals.then(|| ChangeCircuit::new(&seat.format));
        let mut restored = changes.as_ref().map(ChangeCircuit::reads).unwrap_or_default();
        of_trips.iter().for_each(|it| restored.iter_mut().zip(it.reads()).for_each(|(all, own)| all.extend(own)));
        let limits = of_trips.iter().map(SummaryCircuit::limit).chain(changes.iter().map(|it| it.limit(false)));
        let for_all = limits.reduce(ChunkLimit::min).expect("a summary has pages");

        let pages = roll.as_ref().map_or(0, |roll| roll.pages(to).max(from.pages));
        let has_room = pages <= Summary::MOST_PAGES;
        if !has_room {
            tracing::warn!(tenure = ?seat.tenure, "the summary has no room for so many drivers' totals, and goes without");
        }
        let mut own = Self {
            page: seat.summary_page(to.pages),
            goes_on: has_room && to.pages + 1 < pages,
            trips: of_trips.into_iter().nth(to.pages),
            changes,
            restored,
            update: Digest::of("update of a summary", &(&from, Summary { pages: 0, ..to.clone() }, packed, boundary)),
            parts: Vec::new(),
        };
        if own.trips.is_none() && own.changes.is_none() {
            // Rules 4 began totals for any cost. A page of zeros ends such a draft, and no job reads that.
            return own;
        }
        let rows = own.cut(seat, next, archived.as_ref().map(|it| (it, for_all)));
        let earlier = Ranges::from_iter((to.pages < from.pages).then(|| from.page(to.pages).number()));
        match roll.filter(|_| own.trips.is_none()) {
            Some(roll) => own.add_changes(rows, (&roll, &from), (to.pages, earlier)),
            None => {
                own.add_earlier(earlier);
                rows.into_iter().for_each(|rows| _ = own.add_reading(Work::Trips(rows.0.clone()), &rows));
            }
        }
        own
    }

    /// Cuts the rows that differ, and adds the stages that decrypt any. What is subtracted comes first, so no totals exceed a driver's quota.
    fn cut(&mut self, seat: &Seat, next: &NextPage, archived: Option<(&Arc<Archived>, ChunkLimit)>) -> Vec<Rows> {
        let (NextPage { to, packed, boundary, .. }, from, current) =
            (next, &next.source(), seat.node.replica().current());
        let exclusions = current.state.exclusions();
        let [before, after] = [from, to].map(|it| it.batches.without(&(0..boundary.batches()).into()));
        let counted = [(&before, from.exclusions), (&after, to.exclusions)];
        let Difference { added, subtracted, .. } = seat.index().borrow().difference(exclusions, counted, |_, _| false);
        let limit = self.trips.as_ref().map_or_else(|| self.changes().limit(false), SummaryCircuit::limit);
        let mut all = Vec::new();
        for (indexed, counted_by, term) in
            [(subtracted, [true, false], Term::Subtracted), (added, [false, true], Term::Added)]
        {
            let is_chosen = |batch, saved, driver: &PublicKey| {
                [from, to].map(|it| it.counts(exclusions, batch, saved, driver)) == counted_by
            };
            let retired =
                archived.iter().flat_map(|(it, limit)| cut_archived(seat, &it.choose(is_chosen), |_, _| true, *limit));
            for cut in retired.chain(cut_with_packs((seat, packed), &indexed, |_, _| true, limit)) {
                let cut = Arc::new(cut.being(term.clone()));
                let stage = cut
                    .archived
                    .is_some()
                    .then(|| self.add(Work::Restore(cut.clone()), cut.batches.clone(), Vec::new()));
                all.push((cut, stage));
            }
        }
        all
    }

    /// Adds the stages that change the totals of some generation, and the parts of a page about drivers.
    fn add_changes(&mut self, all: Vec<Rows>, (roll, from): (&Roll, &Summary), (page, earlier): (usize, Ranges)) {
        let (mut latest, mut stages) = (BTreeMap::<Digest, usize>::new(), Vec::new());
        for rows in all {
            let drivers = BTreeSet::from_iter(rows.0.runs.iter().map(|run| run.driver));
            let columns = roll.columns(from, drivers.iter().copied().filter(|it| !latest.contains_key(it)));
            let (pages, stage) = (columns.pages(), self.add_reading(Work::Change(rows.0.clone(), columns), &rows));
            self.parts[stage].reads.add(&pages);
            self.parts[stage]
                .needs
                .extend(BTreeSet::from_iter(drivers.into_iter().filter_map(|it| latest.insert(it, stage))));
            stages.push(stage);
        }
        if let PageKind::Totals(_) = self.page.kind {
            let column = |driver: &Digest| roll.place(driver).filter(|it| it.0 == page).map(|it| (*driver, it.1));
            let columns = BTreeMap::from_iter(latest.keys().filter_map(column));
            let needs = BTreeSet::from_iter(columns.keys().map(|driver| latest[driver]));
            self.add(Work::Totals(columns), earlier, needs.into_iter().collect());
            return;
        }
        self.add_earlier(earlier);
        let together = Changed::most_logbooks(self.page) / self.changes().limit(false).runs;
        stages.chunks(together.max(1)).for_each(|some| _ = self.add(Work::Rates, Ranges::default(), some.into()));
    }

    fn add(&mut self, work: Work, reads: Ranges, needs: Vec<usize>) -> usize {
        self.parts.push(Part { work, reads, needs });
        self.parts.len() - 1
    }

    fn add_reading(&mut self, work: Work, (cut, stage): &Rows) -> usize {
        self.add(work, if stage.is_some() { Ranges::default() } else { cut.batches.clone() }, Vec::from_iter(*stage))
    }

    fn add_earlier(&mut self, page: Ranges) {
        (!page.is_empty()).then(|| self.add(Work::Earlier, page, Vec::new()));
    }

    fn changes(&self) -> &ChangeCircuit {
        self.changes.as_ref().expect("only a generation with totals has pages about drivers")
    }

    fn name_of(&self, part: usize) -> Digest {
        let Part { work, reads, needs } = &self.parts[part];
        let (cut, columns, totals) = match work {
            Work::Restore(cut) | Work::Trips(cut) => (Some(cut), None, None),
            Work::Change(cut, columns) => (Some(cut), Some(columns), None),
            Work::Totals(columns) => (None, None, Some(columns)),
            Work::Earlier | Work::Rates => (None, None, None),
        };
        let cut = cut.map(|cut| name_of_cuts(std::slice::from_ref(cut)));
        Digest::of("part of an update", &(self.update, part, reads, needs, cut, columns, totals))
    }

    pub(crate) fn name(&self) -> Digest {
        let parts = Vec::from_iter((0..self.parts.len()).map(|part| self.name_of(part)));
        Digest::of("page of a summary", &(self.page, self.goes_on, parts))
    }

    /// The name of each stage, which is the same for every page that has it. It commits to those before it too.
    pub(crate) fn stages(&self) -> Vec<Digest> {
        let count =
            self.parts.iter().take_while(|part| matches!(part.work, Work::Restore(_) | Work::Change(..))).count();
        let name = |last: &mut Digest, stage| {
            *last = Digest::of("stage of an update", &(*last, &self.restored, self.name_of(stage)));
            Some(*last)
        };
        (0..count).scan(Digest::default(), name).collect()
    }

    pub(crate) fn memory(&self, part: usize) -> usize {
        let unpacking = |cut: &Cut| cut.unpacking.filter(|_| cut.archived.is_none()).unwrap_or(0);
        match (&self.parts[part].work, &self.trips) {
            (Work::Restore(cut), _) => cut.unpacking.unwrap_or(0),
            (Work::Change(cut, _), _) => self.changes().memory(cut.runs.len()) + unpacking(cut),
            (Work::Trips(cut), Some(circuit)) => circuit.memory(&cut.runs) + unpacking(cut),
            (Work::Rates, _) => {
                let changes = self.parts[part].needs.iter().filter_map(|&stage| self.cut_of_change(stage));
                Changed::memory(self.page, changes.map(|cut| cut.runs.len()).sum())
            }
            _ => 2 * self.page.elements() * size_of::<u64>(),
        }
    }

    fn cut_of_change(&self, part: usize) -> Option<&Cut> {
        if let Work::Change(cut, _) = &self.parts[part].work { Some(cut) } else { None }
    }

    /// `given` has a result of each part that it needs.
    pub(crate) async fn compute(
        &self,
        cx: &mut Context,
        (seat, part): (&Seat, usize),
        ids: &[BatchId],
        given: &[Arc<Made>],
    ) -> Result<Shares, Halt> {
        let (Part { work, needs, .. }, places) = (&self.parts[part], seat.format.schema().places());
        // They are fetched one at a time, the last change last.
        let changes = || {
            let of_changes =
                needs.iter().zip(given).filter_map(|(&stage, made)| Some((self.cut_of_change(stage)?, made)));
            of_changes.map(|(cut, made)| made.fetch().map(|made| (&cut.runs[..], made)))
        };
        match work {
            Work::Restore(cut) => match Source::open(cx, (seat, cut), ids, || self.restored.clone()).await? {
                Source::Unpacked(tables) => Ok(Shares::concat(tables.iter().flat_map(BTreeMap::values))),
                Source::Batches(_) => Err(Halt::Abstained),
            },
            Work::Change(cut, columns) => {
                let (circuit, runs) = (self.changes(), (&cut.runs[..], matches!(cut.term, Term::Added)));
                let mut totals = columns.open(cx, (seat, circuit), ids).await?;
                let drivers = BTreeSet::from_iter(cut.runs.iter().map(|run| run.driver));
                for change in changes() {
                    let (runs, made) = change?;
                    let own = Changed { runs, made: &made }.totals(places).filter(|it| drivers.contains(&it.0));
                    totals.extend(own.map(|(driver, own)| (driver, own.into())));
                }
                let source = self.open(cx, (seat, cut), (ids, given), || circuit.reads()).await?;
                let changes = read(seat, || cut.read(seat, &source, |trip, city| circuit.load(runs, trip, city)))?;
                circuit.run(cx, changes, totals).await
            }
            Work::Earlier => read(seat, || seat.page(ids[0])),
            Work::Trips(cut) => {
                let circuit = self.trips.as_ref().ok_or(Halt::Abstained)?;
                let source = self.open(cx, (seat, cut), (ids, given), || circuit.reads()).await?;
                let rows = read(seat, || cut.read(seat, &source, |trip, city| circuit.load(&cut.runs, trip, city)))?;
                Ok(cut.term.of(circuit.run(cx, &rows).await?))
            }
            Work::Rates => {
                let all = changes().collect::<Result<Vec<_>, _>>()?;
                Changed::count(cx, self.page, &Vec::from_iter(all.iter().map(|(runs, made)| Changed { runs, made })))
                    .await
            }
            Work::Totals(columns) => {
                let mut page = read(seat, || ids.first().map(|&id| seat.page(id)).transpose())?
                    .unwrap_or_else(|| Shares::zeros(self.page.elements()));
                for change in changes() {
                    let (runs, made) = change?;
                    for (driver, own) in (Changed { runs, made: &made }).totals(places) {
                        columns
                            .get(&driver)
                            .into_iter()
                            .for_each(|at| page[at * own.len()..][..own.len()].copy_from_slice(own));
                    }
                }
                Ok(page)
            }
        }
    }

    async fn open(
        &self,
        cx: &mut Context,
        (seat, cut): (&Seat, &Cut),
        (ids, given): (&[BatchId], &[Arc<Made>]),
        wanted: impl FnOnce() -> [BTreeSet<usize>; 2],
    ) -> Result<Source, Halt> {
        if cut.archived.is_none() {
            return Source::open_among(cx, (seat, cut), ids, wanted).await;
        }
        let lengths = [cut.runs.iter().map(|run| run.rows).sum(), cut.runs.len()];
        Ok(Source::of_columns(&given[0].fetch()?, self.restored.clone(), lengths))
    }
}
