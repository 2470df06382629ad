//! Cuts of single logbooks from all over, and of those with their drivers' earlier ones.

use std::collections::{BTreeMap, HashMap};

use ledgerline_committee::PublicKey;
use ledgerline_engine::{FigureCircuit, Figured, Run, Running};
use ledgerline_ledger::Position;
use ledgerline_sharing::Digest;

use super::{Cut, Scattered};
use crate::Saved;

/// Where a logbook lies.
#[derive(Clone, Copy)]
pub(super) struct Logbook<'a> {
    pub batch: &'a Saved,
    /// Its place among the batch's runs, and its first row there.
    pub run: usize,
    row: usize,
}

impl<'a> Logbook<'a> {
    pub fn all(batch: &'a Saved) -> impl Iterator<Item = Self> + Clone {
        let rows = batch.runs.iter().scan(0, |end, run| Some(std::mem::replace(end, *end + run.1)));
        rows.enumerate().map(move |(run, row)| Self { batch, run, row })
    }

    /// Each driver's, in order. Drivers go by their first.
    pub fn by_driver(all: impl Iterator<Item = Self>) -> Vec<Vec<Self>> {
        let (mut places, mut drivers) = (HashMap::new(), Vec::<Vec<_>>::new());
        for logbook in all {
            let place = *places.entry(logbook.driver()).or_insert(drivers.len());
            drivers.resize(drivers.len().max(place + 1), Vec::new());
            drivers[place].push(logbook);
        }
        drivers
    }

    pub fn driver(self) -> &'a PublicKey {
        &self.batch.runs[self.run].0
    }

    pub fn rows(self) -> usize {
        self.batch.runs[self.run].1
    }

    pub fn id(self) -> (u64, usize) {
        (self.batch.number, self.run)
    }
}

/// Where each of some numbered things begins, if all are laid end to end in order.
pub(super) fn starts(lengths: impl Iterator<Item = (u64, usize)>) -> BTreeMap<u64, usize> {
    let (mut starts, mut end) = (BTreeMap::from_iter(lengths), 0);
    starts.values_mut().for_each(|len| (*len, end) = (end, end + *len));
    starts
}

impl Cut {
    /// One of some whole logbooks. It spans the batches of `all`, which they are among.
    pub(super) fn of_logbooks(
        logbooks: &[Logbook],
        all: &[Logbook],
        is_old: impl Fn(Position, &PublicKey) -> bool,
    ) -> Self {
        let batches = BTreeMap::from_iter(all.iter().map(|it| (it.batch.number, it.batch)));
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

/// The logbooks whose figures one attempt works out, with all that count in those.
pub struct Chains {
    /// Reads them all.
    pub cut: Cut,
    /// Which are wanted.
    pub wanted: Vec<Figured>,
    /// The elements that an attempt holds to find the sums before those.
    pub held: usize,
}

impl Chains {
    /// The rows of each logbook that is read.
    pub fn lengths(&self) -> Vec<usize> {
        self.cut.runs.iter().map(|run| run.rows).collect()
    }
}

/// Some that are being gathered.
#[derive(Default)]
pub(super) struct Filling<'a> {
    pub read: Vec<Logbook<'a>>,
    read_at: HashMap<(u64, usize), usize>,
    wanted: Vec<Figured>,
    held: usize,
    /// What is held besides, to divide.
    pub divided: usize,
}

impl<'a> Filling<'a> {
    /// Adds the last of a `chain` of logbooks to the last of some parts, or to a new one if dividing for it would overfill that.
    pub fn add(parts: &mut Vec<Self>, running: &Running, chain: &[Logbook<'a>], divided: usize) {
        let held = |part: &Self| {
            let unread = chain.iter().filter(|it| !part.read_at.contains_key(&it.id()));
            running.held_to_compare(chain.len() - 1) + unread.map(|it| running.held_to_read(it.rows())).sum::<usize>()
        };
        if parts.last().is_none_or(|it| it.held + it.divided + held(it) + divided > FigureCircuit::BUDGET) {
            parts.push(Self::default());
        }
        let part = parts.last_mut().expect("there is one by now");
        (part.held, part.divided) = (part.held + held(part), part.divided + divided);
        let mut read = |&logbook: &Logbook<'a>| {
            *part.read_at.entry(logbook.id()).or_insert_with(|| {
                part.read.push(logbook);
                part.read.len() - 1
            })
        };
        let mut earlier = Vec::from_iter(chain.iter().map(&mut read));
        let logbook = earlier.pop().expect("a chain ends in the logbook itself");
        part.wanted.push(Figured { logbook, earlier });
    }

    /// The logbooks that are wanted.
    pub fn own(&self) -> Vec<Logbook<'a>> {
        self.wanted.iter().map(|it| self.read[it.logbook]).collect()
    }

    pub fn chains(&self) -> Chains {
        Chains {
            cut: Cut::of_logbooks(&self.read, &self.read, |_, _| true),
            wanted: self.wanted.clone(),
            held: self.held,
        }
    }
}
