//! Shares of a chunk's columns, which are dealt when the first member asks for them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};

use ledgerline_engine::{Fetched, Wanted};
use ledgerline_sharing::{Fp, Prg, Seed, Shares};

use super::Runs;
use crate::sim::Cast;

/// A trip's own columns in the clear, and the derived ones.
type Stored = (Arc<Vec<Vec<Fp>>>, Arc<BTreeMap<usize, Vec<Fp>>>);

/// Every member's shares of the columns that have been asked for, by their table and number.
pub(super) struct Dealt {
    pub cast: Cast,
    pub seed: Seed,
    pub shares: Mutex<BTreeMap<(&'static str, usize), Vec<Shares>>>,
}

/// What stands in for one member's store.
pub(super) struct Source {
    pub dealt: Arc<Dealt>,
    pub stored: Stored,
    /// The chunk's rows, and its runs.
    pub wanted: Arc<(Vec<usize>, Runs)>,
    pub member: usize,
}

impl Source {
    /// A row that lacks a derived column has rubbish there, which no job may read.
    pub fn column(&self, at: usize) -> Result<Shares, Infallible> {
        let stored = self.stored.0.get(at).or(self.stored.1.get(&at));
        let element = |&row: &usize| stored.and_then(|column| column.get(row)).copied().unwrap_or(Fp::new(1 << 50));
        Ok(self.shares(("trips", at), self.wanted.0.iter().map(element)))
    }

    pub fn city(&self, at: usize) -> Result<Shares, Infallible> {
        Ok(self.shares(("headers", at), self.wanted.1.iter().map(|run| (run.1 == at).into())))
    }

    pub fn read(&self, wanted: &Wanted) -> Fetched {
        let Ok(columns) = wanted.read(|at| self.column(at), |at| self.city(at));
        columns
    }

    fn shares(&self, name: (&'static str, usize), values: impl Iterator<Item = Fp>) -> Shares {
        let Dealt { cast, seed, shares } = &*self.dealt;
        let deal = || cast.share(&Vec::from_iter(values), &mut Prg::new(&seed.derive(&name)));
        shares.lock().expect("no member panicked").entry(name).or_insert_with(deal)[self.member].clone()
    }
}
