//! Waiting for objects to be retired, harming what they rest on, and looking for what should be gone.

use std::fs;
use std::ops::Range;
use std::path::Path;

use ledgerline_archive::{DiskStore, Store as _};
use ledgerline_disk::Dir;
use ledgerline_ledger::{Derived, Kind, Partition, Ranges, Resolution, State, Target};
use ledgerline_sharing::Fp;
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
            // Done at every member, adding one gives a sound sharing of another value.
            RetiringStep::Alter(kind) => self.rewrite_all(|number, elements| {
                elements[0] += Fp::new(Derived::numbered(number).is_some_and(|it| it.kind == kind).into());
                true
            }),
            RetiringStep::LoseShares(ref batches) => self.rewrite_all(|number, _| !batches.contains(&number)),
            RetiringStep::LoseObjects(ref batches) => self.harm_all(|run, node| {
                run.nodes.edit(node, |data| remove_objects(&data.join("fragments"), batches));
            }),
            RetiringStep::GiveUpObjects => self.give_up_objects(Partition::archived_batches)?,
            RetiringStep::GiveUpSome(ref batches) => self.give_up_objects(|_| batches.clone().into())?,
            RetiringStep::AwaitBoundary(batch) => self.until(&format!("the window begins at {batch}"), |state| {
                state.partitions().any(|it| it.boundary().batches() == batch).then_some(())
            })?,
            RetiringStep::AwaitObjects(end) => self.until(&format!("{end} batches are archived"), |state| {
                state.partitions().any(|it| it.archive().end() >= end).then_some(())
            })?,
            RetiringStep::CheckRemaking => self.check_remaking()?,
            RetiringStep::CheckBereft(ref bereft) => {
                let state = &self.nodes.council.current().state;
                let may_repeat = |&driver: &usize| state.may_repeat(state.position(), &self.clients.pseudonym(driver));
                let found = Vec::from_iter((0..10).filter(may_repeat));
                (found == *bereft)
                    .then_some(())
                    .ok_or(Violation::Crashed(format!("{found:?} may repeat lost trips")))?;
            }
            RetiringStep::SendNothing(driver) => self.clients.withdraw_nothing(driver),
            RetiringStep::RaiseBound(rows) => {
                self.resolve(Resolution::RaiseBound(rows));
                let is_raised = |state: &State| state.roster().groups().partition_rows(&self.nodes.network) == rows;
                self.until("the bound is raised", |state| is_raised(state).then_some(()))?;
            }
        }
        Ok(())
    }

    fn give_up_objects(&self, batches: impl Fn(&Partition) -> Ranges) -> Result<(), Violation> {
        let state = &self.nodes.council.current().state;
        let partition = state.partitions().next().expect("committees have been drawn");
        let begun_ms = self.nodes.council.current().tip.moment.time_ms;
        let target = Target::Unreadable { partition: partition.id, begun_ms, batches: batches(partition) };
        self.give_up_as(partition, &batches(partition), target)
    }

    fn check_remaking(&self) -> Result<(), Violation> {
        let is_spoilt = |state: &State| state.partitions().any(|it| it.archive().spoilt().is_some());
        self.until("an object is found spoilt", |state| is_spoilt(state).then_some(()))?;
        self.until("it is made again", |state| (!is_spoilt(state)).then_some(()))?;
        let first = self.listings_on_disk().into_iter().filter(|listing| listing.batch == 0);
        match Vec::from_iter(first.filter_map(|listing| Some(listing.rows?.ciphertext.nonce)))[..] {
            [one, other] if one != other => Ok(()),
            _ => Err(Violation::Crashed("two committees did not give an upload two nonces".into())),
        }
    }

    fn rewrite_all(&mut self, edit: impl Fn(u64, &mut [Fp]) -> bool) {
        self.harm_all(|run, node| run.nodes.edit(node, |data| rewrite_seats(data, &edit)));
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
        // Whatever is not known to outlast the rows must go with them.
        let is_spent = |it: Derived| !matches!(it.kind, Kind::Summary | Kind::Table) && it.index < groups.first();
        if partition.derived.held_by(|_| true).iter().filter_map(Derived::numbered).any(is_spent) {
            return Err("lists a derived batch of retired rows");
        }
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

fn remove_objects(folder: &Path, batches: &Range<u64>) {
    let (store, _) = Dir::open(folder).and_then(DiskStore::open).expect("it was not harmed");
    for slot in Vec::from_iter(store.slots()) {
        let held = store.names(slot).unwrap_or_default().into_iter().filter_map(|name| store.get(&name, slot).ok()?);
        for fragment in held.filter(|it| batches.contains(&it.header().scope().batches.start)) {
            store.remove(&fragment.header().name(), slot, || true).expect("the folder is a scratch one");
        }
    }
}

/// `edit` is given each batch's number and shares, and says whether it stays.
fn rewrite_seats(data: &Path, edit: impl Fn(u64, &mut [Fp]) -> bool) {
    for seat in fs::read_dir(data.join("seats")).into_iter().flatten().flatten() {
        let (old, new) = (seat.path().join("shares"), data.join("altered"));
        let [from, to] = [&old, &new].map(|folder| Store::open(folder).expect("a store opens"));
        for held in from.batches(..).expect("it was not harmed") {
            let snapshot = from.snapshot(&[held.id]).expect("it is held");
            let (mut elements, metadata) =
                (snapshot.elements().expect("it reads"), snapshot.metadata(0).expect("it reads"));
            if !edit(held.id.sequence, &mut elements) {
                continue;
            }
            let staged = to.stage_together(&[(held.clone(), metadata)], &elements);
            staged.and_then(|()| to.commit(held.id, held.position)).expect("there is room for a copy");
        }
        drop((from, to));
        fs::remove_dir_all(&old).and_then(|()| fs::rename(&new, &old)).expect("the folder is a scratch one");
    }
}
