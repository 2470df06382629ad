//! Waiting for objects to be retired, harming what they rest on, and looking for what should be gone.

use std::fs;
use std::path::Path;

use ledgerline_ledger::{Derived, Kind, Partition, Ranges, State, Target};
use ledgerline_sharing::{Field, Fp};
use ledgerline_store::Store;

use super::Run;
use crate::world::promises::Violation;
use crate::world::scenario::{Retired, RetiringStep};

impl Run {
    pub(super) fn take_retiring_step(&mut self, step: &RetiringStep) -> Result<(), Violation> {
        match *step {
            RetiringStep::Await(stage) => self.until(&format!("a retirement is {stage:?}"), |state| {
                state.partitions().any(|partition| has_reached(state, partition, stage)).then_some(())
            })?,
            RetiringStep::Check => self.demand(|run| {
                let state = &run.nodes.council.current().state;
                let stuck = |it: &Partition, why| Violation::Stuck(format!("partition {} {why}", it.id));
                state.partitions().try_for_each(|it| run.check_retired(state, it).map_err(|why| stuck(it, why)))
            })?,
            RetiringStep::Deny => {
                let is_retired = |state: &State| state.partitions().any(|it| it.archived_rows() > 0);
                let is_spoilt = |state: &State| state.partitions().any(|it| it.archive().spoilt().is_some());
                let end = |state: &State| (is_retired(state) || is_spoilt(state)).then(|| is_retired(state));
                if self.until("an object is found spoilt", end)? {
                    return Err(Violation::Crashed("rows were retired that the archive cannot give back".into()));
                }
            }
            RetiringStep::Lose(ref batches) => self.harm_all(|run, node| {
                batches.iter().for_each(|batches| run.nodes.lose_batches(node, batches.clone()));
            }),
            RetiringStep::LoseFragments => self.harm_all(|run, node| {
                run.nodes.edit(node, |data| empty(&data.join("fragments")));
            }),
            RetiringStep::Alter(kind) => {
                self.harm_all(|run, node| run.nodes.edit(node, |data| alter_seats(data, kind)))
            }
            RetiringStep::GiveUpObject => {
                let state = &self.nodes.council.current().state;
                let partition = state.partitions().next().expect("committees have been drawn");
                let batches = partition.archived_batches();
                self.give_up_as(
                    partition,
                    &batches,
                    Target::Unreadable { partition: partition.id, batches: batches.clone() },
                )?;
            }
        }
        Ok(())
    }

    /// All are down before any starts again.
    fn harm_all(&mut self, harm: impl Fn(&mut Self, usize)) {
        (0..self.nodes.all.len()).for_each(|node| self.nodes.kill(node));
        (0..self.nodes.all.len()).for_each(|node| harm(self, node));
        (0..self.nodes.all.len()).for_each(|node| self.nodes.start(node));
    }

    fn check_retired(&self, state: &State, partition: &Partition) -> Result<(), &'static str> {
        let (network, batches) = (&self.nodes.network, self.batches_of(partition));
        let rows_from = |batch| batches.range(batch..).map(|(_, (_, rows))| rows).sum::<u64>();
        let window = state.window(network, partition).ok_or("does not archive")?;
        let is_due = |end| rows_from(end) >= window;
        if partition.archived_rows() == 0
            || partition.archive().unretired().iter().any(|it| is_due(it.scope.batches.end))
        {
            return Err("never retires all that is due");
        } else if partition.has_retired_shares() || partition.custodies().count() > 1 {
            return Err("is never handed over");
        } else if partition.indexed().rows != rows_from(partition.boundary().batches()) {
            return Err("miscounts its window");
        }
        let (is_retired, groups) = (|number| number < partition.boundary().batches(), partition.row_groups());
        let is_spent = |batch: Derived| batch.row_group().is_some_and(|group| group < groups.first());
        let left = self.sharings_on_disk(partition, |id| {
            is_retired(id.sequence) || Derived::numbered(id.sequence).is_some_and(is_spent)
        })?;
        let has_a_group =
            groups.iter().any(|(_, sources)| sources.meets(&Ranges::from(0..partition.boundary().batches())));
        if left.is_empty() && !has_a_group { Ok(()) } else { Err("keeps retired shares") }
    }
}

fn has_reached(state: &State, partition: &Partition, stage: Retired) -> bool {
    let is_logged = partition.archived_rows() > 0;
    match stage {
        Retired::Settled => partition.archive().settled().is_some(),
        Retired::Due => is_logged || partition.retirable(state.roster()).is_some(),
        Retired::Logged => is_logged,
        Retired::Succeeded => is_logged && partition.outgoing().next().is_some(),
        Retired::Destroyed => is_logged && !partition.has_retired_shares(),
    }
}

/// A node would take a missing folder for a disk that is not mounted.
fn empty(folder: &Path) {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    for entry in entries.filter(|it| !it.file_name().to_string_lossy().starts_with("owner-")) {
        _ = fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()));
    }
}

/// Adds one to the first share of every batch of a kind. Done at every member, that gives a sound sharing of another value.
fn alter_seats(data: &Path, kind: Kind) {
    for seat in fs::read_dir(data.join("seats")).into_iter().flatten().flatten() {
        let (old, new) = (seat.path().join("shares"), data.join("altered"));
        let [from, to] = [&old, &new].map(|folder| Store::open(folder).expect("a store opens"));
        for held in from.batches(..).expect("it was not harmed") {
            let snapshot = from.snapshot(&[held.id]).expect("it is held");
            let (mut elements, metadata) =
                (snapshot.elements().expect("it reads"), snapshot.metadata(0).expect("it reads"));
            if Derived::numbered(held.id.sequence).is_some_and(|it| it.kind == kind) {
                elements[0] += Fp::ONE;
            }
            let staged = to.stage_together(&[(held.clone(), metadata)], &elements);
            staged.and_then(|()| to.commit(held.id, held.position)).expect("there is room for a copy");
        }
        drop((from, to));
        fs::remove_dir_all(&old).and_then(|()| fs::rename(&new, &old)).expect("the folder is a scratch one");
    }
}
