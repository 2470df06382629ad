//! Putting summaries together from the nodes' disks, and counting the trips there again.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_committee::PublicKey;
use ledgerline_engine::{STANDING_SEED, points};
use ledgerline_ledger::{Derived, Event, Filed, Kind, Partition, Position, Ranges, State, Summary};
use ledgerline_query::{Attribute, Format, LIMB_BITS, PRESENT, PageKind, Service, SummaryPage};
use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::{Digest, Field, Fp};
use ledgerline_store::Store;

use super::derived::sealed_rows;
use super::totals::Drivers;
use super::{GLANCE, Run};
use crate::world::kernel;
use crate::world::promises::Violation;
use crate::world::query::Query;
use crate::world::system::now;

/// A trip on the disks.
pub(super) struct Stored {
    pub city: usize,
    /// Its driver's.
    pub point: Fp,
    pub row: Vec<Fp>,
    /// Whether the summary is said to count it.
    is_counted: bool,
}

/// The batches in the summary that the first partition's jobs read.
fn summarised(state: &State) -> Option<Ranges> {
    Some(state.partitions().next()?.summary(state.roster())?.batches.clone())
}

/// How many of some batches' rows a summary has yet to count.
fn rows_left(runs: &[Vec<(PublicKey, Position, usize)>], summary: Option<&Summary>) -> u64 {
    let left = (0..).zip(runs).filter(|&(batch, _)| summary.is_none_or(|it| !it.batches.contains(batch)));
    left.flat_map(|it| it.1).map(|run| run.2 as u64).sum()
}

impl Run {
    pub(super) fn await_summary(&self) -> Result<(), Violation> {
        self.until("a summary was made", summarised).map(drop)
    }

    pub(super) fn ask_until_summarised(&mut self, query: Query) -> Result<(), Violation> {
        let (current, enough) = (self.nodes.council.current(), self.nodes.network.parameters().row_group_rows());
        let runs = BTreeMap::from_iter(current.state.partitions().map(|it| (it.id, self.runs_of(it))));
        self.ask_until(query, "the summary is not made", |state| {
            state
                .partitions()
                .all(|it| it.summary(state.roster()).is_some_and(|own| rows_left(&runs[&it.id], Some(own)) < enough))
        })
    }

    /// One that is being made again is of little use at first.
    pub(super) fn watch_summary(&mut self, spell: Duration) {
        let end = now() + spell;
        while now() < end {
            let (state, began) = (&self.nodes.council.current().state, now());
            let counted = summarised(state).map_or(0, |batches| batches.count());
            kernel::run_until(end.min(began + GLANCE), || false);
            if state.partitions().take(1).any(|it| 2 * counted < it.extent.batches) {
                self.unsummarised += now() - began;
            }
        }
    }

    pub(super) fn inherit_summary(&self) -> Result<(), Violation> {
        let current = self.nodes.council.current();
        let before = summarised(&current.state).filter(|_| current.state.partitions().all(|it| it.handoffs == 0));
        let inherited = |state: &State| state.partitions().all(|it| it.handoffs > 0).then(|| summarised(state));
        match self.until("the handoff ended", inherited)? {
            None => Err(Violation::Stuck("a handoff lost the summary".into())),
            Some(after) if before.is_some_and(|before| before != after) => {
                Err(Violation::Stuck("a handoff waited for rows to be added to the summary".into()))
            }
            Some(_) => Ok(()),
        }
    }

    /// Waits until each partition's summary has all its row groups, if it keeps one, and checks every page on the honest disks.
    pub(super) fn check_summary(&self) -> Result<(), Violation> {
        (0..self.nodes.council.current().state.partitions().len()).try_for_each(|index| {
            let check = |run: &Self| {
                let current = run.nodes.council.current();
                current.state.partitions().nth(index).map_or(Ok(()), |it| run.check_pages(&current.state, it))
            };
            // Waiting mends no wrong page.
            self.demand(|run| {
                check(run).or_else(|it| if matches!(it, Violation::Stuck(_)) { Err(it) } else { Ok(()) })
            })?;
            check(self)
        })
    }

    /// For each of a partition's batches, each run's driver, position and length. Batches from before a split have the other half's too.
    pub(super) fn runs_of(&self, partition: &Partition) -> Vec<Vec<(PublicKey, Position, usize)>> {
        let mut runs = vec![Vec::new(); partition.extent.batches as usize];
        for Filed { record, .. } in self.nodes.council.filed() {
            let Event::Saved { batch, .. } = &record.event else { continue };
            for upload in batch.uploads.iter().filter(|upload| partition.range.covers(&upload.driver)) {
                let own = upload.runs.iter().map(|&rows| (upload.driver, record.position, rows as usize));
                runs[batch.number as usize].extend(own);
            }
        }
        runs
    }

    fn check_pages(&self, state: &State, partition: &Partition) -> Result<(), Violation> {
        let stuck = |why: &str| Violation::Stuck(format!("partition {} {why}", partition.id));
        let (network, summary) = (&self.nodes.network, partition.summary(state.roster()));
        let runs = self.runs_of(partition);
        let is_left = |batch: u64| summary.is_none_or(|it| !it.batches.contains(batch));
        if network.summarises(partition.extent.rows)
            && rows_left(&runs, summary) >= network.parameters().row_group_rows()
        {
            return Err(stuck("never summarises its last rows"));
        }
        let (_scratch, stores) = self.honest_stores(partition, &summary.map(Summary::numbers).unwrap_or_default())?;

        let mut trips = Vec::new();
        for batch in Ranges::from(0..partition.extent.batches).without(&partition.lost).iter() {
            let found = sealed_rows(&stores, batch).zip(cities(&stores, batch));
            let (rows, cities) = found.ok_or_else(|| stuck(&format!("has no sealed sharing of batch {batch}")))?;
            let mut rows = rows.into_iter();
            for (&(driver, saved, len), city) in runs[batch as usize].iter().zip(cities) {
                let is_counted = !is_left(batch)
                    && summary.is_some_and(|it| !state.exclusions().excludes(it.exclusions, &driver, saved));
                let present = rows.by_ref().take(len).filter(|row| row[PRESENT] == Fp::ONE);
                let run = ledgerline_engine::Run { rows: len, driver: Digest(driver.0), is_old: false, saved: saved.0 };
                let point = points(*STANDING_SEED, &[run])[0];
                trips.extend(present.map(|row| Stored { city, point, row, is_counted }));
            }
        }

        let format = Format::new(&network.charter().schema);
        let first = Derived { kind: Kind::Summary, index: 0 }.number();
        let held =
            stores.iter().flat_map(|(_, store)| store.batches(first..first + Derived::SERIES).unwrap_or_default());
        let (mut numbers, mut totals) = (summary.map(Summary::numbers).unwrap_or_default(), Vec::new());
        numbers.add(&Ranges::from_iter(held.map(|it| it.id.sequence)));
        for number in numbers.iter() {
            let ((generation, page), batch) =
                Summary::numbered(number).zip(Derived::numbered(number)).expect("it is a page");
            let page = format.schema().summary_page(page, network.parameters().drivers_a_page());
            let is_right = match (sealed_rows(&stores, number), summary.is_some_and(|it| it.generation == generation)) {
                (None, true) => return Err(stuck(&format!("has no sealed sharing of {batch:?}"))),
                (None, false) => true,
                (Some(rows), true) if matches!(page.kind, PageKind::Totals(_)) => {
                    totals.push(rows);
                    true
                }
                (Some(rows), true) => {
                    let wanted = count(&format, page, trips.iter().filter(|trip| trip.is_counted));
                    spelt(page, &rows).iter().map(|it| it.value()).eq(wanted)
                }
                (Some(rows), false) => counts_only(&format, page, &rows, &trips),
            };
            is_right.then_some(()).ok_or(Violation::WrongDerivedBatch(batch))?;
        }
        let drivers = Drivers::new(&format, trips.iter().filter(|trip| trip.is_counted));
        match summary.filter(|_| partition.archive().has_begun()) {
            Some(summary) if !summary.has_totals(format.schema()) => Err(stuck("never has its drivers' totals")),
            Some(summary) if !drivers.are_just(&totals) => {
                Err(Violation::WrongDerivedBatch(summary.page(format.schema().first_totals_page())))
            }
            _ => Ok(()),
        }
    }
}

/// No generation may count a trip that this committee was not given.
fn counts_only(format: &Format, page: SummaryPage, rows: &[Vec<Fp>], trips: &[Stored]) -> bool {
    match page.kind {
        PageKind::Totals(_) => Drivers::new(format, trips.iter()).cover(rows),
        PageKind::LeadingRates | PageKind::Rates(_) => Drivers::new(format, trips.iter()).outnumber(rows),
        _ => {
            // Of the power sums only the first is a count.
            let counts_apart = if page.kind == PageKind::Drivers { page.width } else { 1 };
            let pairs = spelt(page, rows).into_iter().zip(count(format, page, trips.iter()));
            pairs.step_by(counts_apart).all(|(found, most)| found.value() <= most)
        }
    }
}

/// The city of each of a batch's runs. An erased one has none, and no trips either.
pub(super) fn cities(stores: &[(usize, Store)], number: u64) -> Option<Vec<usize>> {
    stores.first()?.1.batches(number..=number).ok()?.into_iter().find_map(|held| {
        let read = |(seat, store): &(usize, Store)| Some((*seat, store.snapshot(&[held.id]).ok()?.elements().ok()?));
        let elements = interpolate(&stores.iter().map(read).collect::<Option<Vec<_>>>()?, Point::SECRET);
        let (trips, headers) = (held.shapes[0], held.shapes[1]);
        let is_in = |run, city| elements[trips.columns * trips.rows + city * headers.rows + run] == Fp::ONE;
        Some((0..headers.rows).map(|run| (0..headers.columns).find(|&city| is_in(run, city)).unwrap_or(0)).collect())
    })
}

/// A page's numbers, row after row.
fn spelt(page: SummaryPage, rows: &[Vec<Fp>]) -> Vec<Fp> {
    let moment = |row: &[Fp], at| row[at] + row[SummaryPage::MOMENTS + at] * Fp::new(1 << LIMB_BITS);
    match page.kind {
        PageKind::Moments => rows.iter().flat_map(|row| (0..SummaryPage::MOMENTS).map(|at| moment(row, at))).collect(),
        _ => rows.concat(),
    }
}

/// Those of some trips.
fn count<'a>(format: &Format, page: SummaryPage, trips: impl Iterator<Item = &'a Stored>) -> Vec<u64> {
    if let PageKind::LeadingRates | PageKind::Rates(_) = page.kind {
        return Drivers::new(format, trips).count(page);
    }
    let width = if page.kind == PageKind::Moments { SummaryPage::MOMENTS } else { page.width };
    let mut rows = vec![vec![0; width]; page.rows];
    for Stored { city, point, row, .. } in trips {
        let value = |attribute| format.column(attribute).value.apply(row).value();
        let pay = value(Attribute::HourlyPay) as usize;
        let cell = value(Attribute::Platform) as usize * Service::ALL.len() + value(Attribute::Service) as usize;
        match page.kind {
            PageKind::Drivers => {
                for own in [*city, format.schema().places() + cell] {
                    let powers = std::iter::successors(Some(Fp::ONE), |&power| Some(power * *point));
                    rows[own].iter_mut().zip(powers).for_each(|(sum, power)| *sum = (Fp::new(*sum) + power).value());
                }
            }
            PageKind::Leading => {
                let leading = format.column(Attribute::HourlyPay).index.iter().flat_map(|it| &it.lead);
                rows[*city].iter_mut().zip(leading).for_each(|(count, digit)| *count += digit.apply(row).value());
            }
            PageKind::Cents(bucket) => rows[*city][pay % width] += u64::from(pay / width == bucket),
            PageKind::LeadingRates | PageKind::Rates(_) | PageKind::Totals(_) => unreachable!("it is about trips"),
            PageKind::Moments => {
                let factors = [&[1], &SummaryPage::NUMBERS.map(value)[..]].concat();
                let products = (0..).zip(&factors).flat_map(|(at, a)| factors[at..].iter().map(move |b| a * b));
                rows[cell].iter_mut().zip(products).for_each(|(sum, product)| *sum += product);
            }
        }
    }
    rows.concat()
}
