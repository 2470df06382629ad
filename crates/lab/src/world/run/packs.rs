//! Having old rows packed, giving up lost ones, and reading every trip that the nodes' disks can yield.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_client::lock;
use ledgerline_ledger::{
    Derived, Entry, Event, Outage, Partition, Position, Ranges, Resolution, Resolved, State, Statement, Target,
};
use ledgerline_query::Format;
use ledgerline_sharing::{Field, Fp};
use ledgerline_store::{BatchId, Store};

use super::Run;
use super::derived::sealed_rows_of;
use crate::world::disk::Image;
use crate::world::promises::{self, Violation};

impl Run {
    pub(super) fn resolve<T: Statement>(&self, resolution: T)
    where
        Entry: From<Resolved<T>>,
    {
        self.clients.post(self.petition(resolution).into());
    }

    fn petition<T: Statement>(&self, resolution: T) -> Resolved<T> {
        let sign = |resolved: Resolved<T>, group| resolved.signed_by(&self.nodes.network, group);
        self.nodes.founders.groups.iter().fold(Resolved::new(resolution), sign)
    }

    pub(super) fn index_rows(&self, rows: u64) -> Result<(), Violation> {
        self.resolve(Resolution::IndexRows { after: 0, rows: Some(rows) });
        self.until("the indexed rows were set", State::indexed_rows).map(drop)
    }

    pub(super) fn give_up(&self) -> Result<(), Violation> {
        let state = &self.nodes.council.current().state;
        let partition = state.partitions().next().expect("committees have been drawn");
        let outage = Outage::in_state(state, partition.committee.t() + 1);
        let batches = state.lost_throughout(partition, outage);
        if !(1..partition.extent.batches).contains(&batches.count()) {
            return Err(Violation::Stuck(format!("the log takes {batches:?} to be lost")));
        }
        self.give_up_as(partition, &batches, Target::Lost { partition: partition.id, outage, batches: batches.clone() })
    }

    /// Has the groups give up some batches, and takes their trips off the record.
    pub(super) fn give_up_as(&self, partition: &Partition, batches: &Ranges, target: Target) -> Result<(), Violation> {
        let state = &self.nodes.council.current().state;
        match target {
            Target::Unreadable { .. } => self.clients.give_up_objects(self.petition(target)),
            _ => self.resolve(target),
        }
        let entry = self.until("the batches were given up", |now| {
            (state.position().0..=now.position().0).map(Position).find(|&at| !now.exclusions().of(at).is_empty())
        })?;
        let lost = self.batches_of(partition).into_iter().filter(|it| batches.contains(it.0));
        lock(&self.clients.record).lost.extend(lost.map(|(_, (saved, _))| (saved, entry)));
        Ok(())
    }

    /// The position and the rows of each batch that has any of a partition's drivers.
    pub(super) fn batches_of(&self, partition: &Partition) -> BTreeMap<u64, (Position, u64)> {
        let mut batches = BTreeMap::new();
        for filed in self.nodes.council.filed() {
            let Event::Saved { batch, .. } = filed.record.event else { continue };
            for &rows in batch.uploads.iter().filter(|it| partition.covers(&it.driver)).flat_map(|it| &it.runs) {
                batches.entry(batch.number).or_insert((filed.record.position, 0)).1 += u64::from(rows);
            }
        }
        batches
    }

    pub(super) fn await_packs(&self) -> Result<(), Violation> {
        self.demand(|run| {
            let state = &run.nodes.council.current().state;
            state.partitions().try_for_each(|it| {
                let (mut indexed, mut old) = (0, 0);
                for (number, (_, rows)) in run.batches_of(it).into_iter().rev() {
                    if Some(indexed) < state.indexed_rows_of(it) {
                        indexed += rows;
                    } else if !it.retired.batches().contains(number) && !it.lost.contains(number) {
                        old += rows;
                    }
                }
                let is_done = old < run.nodes.network.parameters().row_group_rows();
                is_done
                    .then_some(())
                    .ok_or_else(|| Violation::Stuck(format!("partition {} never retires its old rows", it.id)))
            })
        })
    }

    /// The committee that is drawn next has no retired batch and no withdrawn trip, and the ones before it must then erase theirs.
    pub(super) fn check_packs(&self) -> Result<(), Violation> {
        let (format, then) = (Format::new(&self.nodes.network.charter().schema), self.nodes.council.current());
        let mut found = Vec::new();
        for before in then.state.partitions() {
            let trips = std::cell::Cell::new(Vec::new());
            self.demand(|run| {
                let current = run.nodes.council.current();
                let is_new = |it: &&Partition| it.custodies().count() == 1 && before.custody(it.tenure).is_none();
                let read =
                    current.state.partition(before.id).ok().filter(is_new).map(|it| run.trips_on_disk(&format, it));
                let stuck = |why| Violation::Stuck(format!("partition {} {why}", before.id));
                read.unwrap_or(Err("is never handed over")).map(|all| trips.set(all)).map_err(stuck)
            })?;
            found.extend(trips.take());
        }
        self.compare_trips(found)
    }

    /// Checks that the stored forms of some trips are those of the receipts, less withdrawals.
    pub(super) fn compare_trips(&self, found: Vec<Vec<Fp>>) -> Result<(), Violation> {
        let (format, then) = (Format::new(&self.nodes.network.charter().schema), self.nodes.council.current());
        let record = lock(&self.clients.record);
        let stored = |(_, trip)| format.trips().store(&format.encode_trip(trip).expect("it was saved")).concat();
        let wanted = Vec::from_iter(promises::counted(&record, then.state.position()).into_iter().map(stored));
        let [found, wanted] = [found, wanted].map(|rows| {
            let mut rows = Vec::from_iter(rows.into_iter().map(|row| Vec::from_iter(row.into_iter().map(Fp::value))));
            rows.sort();
            rows
        });
        (found == wanted).then_some(()).ok_or(Violation::WrongDisks { found: found.len(), wanted: wanted.len() })
    }

    /// The stored form of the trips in every batch and pack that the honest members of a partition at rest can put together.
    fn trips_on_disk(&self, format: &Format, partition: &Partition) -> Result<Vec<Vec<Fp>>, &'static str> {
        let has_trips = |id: &BatchId| id.sequence < Derived::SERIES || Derived::is_pack(id.sequence);
        let mut batches = BTreeMap::new();
        for (id, mut rows) in self.sharings_on_disk(partition, has_trips)? {
            if Derived::is_pack(id.sequence) {
                let unpack = |row: &[Fp]| format.pack().unpack(row)[0].clone();
                rows = rows.concat().chunks(format.pack().bits.len()).map(unpack).collect();
            }
            if batches.insert(id.sequence, rows.clone()).is_some_and(|other| other != rows) {
                return Err("has two sharings of one batch that differ");
            }
        }
        Ok(batches.into_values().flatten().filter(|row| row.iter().any(|&it| it != Fp::ZERO)).collect())
    }

    /// The sealed rows of each wanted sharing that they can put together, once no other committee has any left.
    pub(super) fn sharings_on_disk(
        &self,
        partition: &Partition,
        is_wanted: impl Fn(&BatchId) -> bool,
    ) -> Result<BTreeMap<BatchId, Vec<Vec<Fp>>>, &'static str> {
        let (scratch, mut stores) = (tempfile::tempdir().map_err(|_| "has no room to be checked")?, Vec::new());
        for node in self.nodes.all.iter().filter(|node| node.lies.is_none()) {
            let (seats, prefix) = (node.path.join("data/seats"), format!("partition-{}-tenure-", partition.id));
            let has_vanished = self.vanished.iter().any(|&it| self.nodes.all[it].id == node.id);
            for folder in std::fs::read_dir(seats).into_iter().flatten().flatten().filter(|_| !has_vanished) {
                let name = folder.file_name().to_string_lossy().into_owned();
                let Some(tenure) = name.strip_prefix(&prefix) else { continue };
                let seat = partition.committee.seat_of(&node.id).filter(|_| tenure == partition.tenure.to_string());
                let seat = seat.ok_or("has a former member that never erases")?;
                Image::of(&folder.path().join("shares")).write(&scratch.path().join(seat.to_string()));
                stores.extend(Store::open(scratch.path().join(seat.to_string())).ok().map(|store| (seat, store)));
            }
        }
        let held = stores.iter().flat_map(|(_, store)| store.batches(..).unwrap_or_default()).map(|held| held.id);
        let mut sharings = BTreeMap::new();
        for id in BTreeSet::from_iter(held.filter(is_wanted)) {
            let holders = Vec::from_iter(stores.iter().filter(|it| it.1.snapshot(&[id]).is_ok()).cloned());
            if holders.len() > partition.committee.t() {
                sharings.insert(id, sealed_rows_of(&holders, id).ok_or("has a sharing with false seals")?);
            }
        }
        Ok(sharings)
    }
}
