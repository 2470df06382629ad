//! Having rows archived, and decrypting all that the nodes' disks together can.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use futures::executor::block_on;
use ledgerline_archive::cipher::{KEY, clear};
use ledgerline_archive::fake::InMemory;
use ledgerline_archive::{Archive, DiskStore, Listing, Store as _};
use ledgerline_disk::Dir;
use ledgerline_ledger::archive::Archiving;
use ledgerline_ledger::{Derived, Partition, Resolution};
use ledgerline_query::Format;
use ledgerline_sharing::{Field, Fp, Seed};

use super::Run;
use crate::world::disk::Image;
use crate::world::promises::Violation;
use crate::world::scenario::{KeyStage, KeyStep};

/// A withdrawal is subtracted from the summary, and then erased by a draw. Either may be cut short once.
const TENURES_TO_ERASE: usize = 4;

impl Run {
    pub(super) fn take_key_step(&self, step: KeyStep) -> Result<(), Violation> {
        match step {
            KeyStep::Archive(rows, after) => {
                let terms = Archiving::new(Some(rows), Some(after));
                self.resolve(Resolution::Archive {
                    after: self.nodes.council.current().state.indexed_rows_changes(),
                    terms,
                });
                self.until("the network archives", |state| (state.archiving() == Some(terms)).then_some(()))
            }
            KeyStep::Await(stage) => self.until(&format!("an object is {stage:?}"), |state| {
                state.partitions().any(|partition| has_reached(partition, stage)).then_some(())
            }),
            KeyStep::DenyKeys => self.deny_tables_beyond(0, "rows were encrypted too soon"),
            KeyStep::DenySetbacks => self.deny_tables_beyond(2, "an object had to be made again"),
            KeyStep::Check => {
                let mut outcome = Ok(());
                for _ in 0..TENURES_TO_ERASE {
                    outcome = self.compare_trips(self.trips_under_next_keys()?);
                    if !matches!(outcome, Err(Violation::WrongDisks { found, wanted }) if found > wanted) {
                        break;
                    }
                }
                outcome
            }
        }
    }

    fn deny_tables_beyond(&self, most: u32, why: &str) -> Result<(), Violation> {
        let has_more = self.nodes.council.current().state.partitions().any(|it| it.archive().next_generation() > most);
        if has_more { Err(Violation::Crashed(why.into())) } else { Ok(()) }
    }

    /// Waits for each partition's next committee, and gives the stored form of every trip that it can decrypt or has not archived.
    fn trips_under_next_keys(&self) -> Result<Vec<Vec<Fp>>, Violation> {
        let (format, mut found) = (Format::new(&self.nodes.network.charter().schema), Vec::new());
        for before in self.nodes.council.current().state.partitions() {
            let trips = Cell::new(Vec::new());
            self.demand(|run| {
                let current = run.nodes.council.current();
                let is_new = |it: &&Partition| it.custodies().count() == 1 && before.custody(it.tenure).is_none();
                let partition = current.state.partition(before.id).ok().filter(is_new).ok_or("is never handed over");
                let read = partition.and_then(|it| run.trips_under_keys(&format, it));
                read.map(|all| trips.set(all)).map_err(|why| Violation::Stuck(format!("partition {} {why}", before.id)))
            })?;
            found.extend(trips.take());
        }
        Ok(found)
    }

    fn trips_under_keys(&self, format: &Format, partition: &Partition) -> Result<Vec<Vec<Fp>>, &'static str> {
        let (archive, batches) = (partition.archive(), self.batches_of(partition));
        let left: u64 = batches.range(archive.end()..).map(|(_, (_, rows))| rows).sum();
        // A half keeps the row groups of the whole, so its last may be short.
        if left >= self.nodes.network.parameters().row_group_rows() + 4 || archive.kept().next() != archive.settled() {
            return Err("never archives and settles all that is due");
        }
        let (mut keys, mut trips) = (Vec::new(), BTreeMap::new());
        for (id, rows) in self.sharings_on_disk(partition, |_| true)? {
            if Derived::is_table(id.sequence) {
                keys.extend(rows.into_iter().filter_map(|row| <[Fp; KEY]>::try_from(row).ok()));
            } else if (archive.end()..Derived::SERIES).contains(&id.sequence) {
                trips.insert(id.sequence, rows);
            }
        }
        let decrypt = |listing: Listing| Some((listing.upload.digest, decrypt(&keys, &listing)?));
        let listings = self.listings_on_disk();
        if repeats_a_keystream(&listings) {
            return Err("has encrypted different rows under one keystream");
        }
        let packed = BTreeMap::from_iter(listings.into_iter().filter_map(decrypt));
        let unpack = |row: &[Fp]| format.pack().unpack(row)[0].clone();
        let archived = packed.values().flat_map(|rows| rows.chunks(format.pack().bits.len()).map(unpack));
        let all = trips.into_values().flatten().chain(archived);
        Ok(all.filter(|row| row.iter().any(|&it| it != Fp::ZERO)).collect())
    }

    /// Those of every object that the nodes have enough fragments of, whether or not it was ever confirmed.
    pub(super) fn listings_on_disk(&self) -> Vec<Listing> {
        let slots = self.nodes.council.current().state.slots().clone();
        let (transport, mut names) = (InMemory::default(), BTreeSet::new());
        for folder in self.nodes.all.iter().map(|node| node.path.join("data/fragments")).filter(|it| it.is_dir()) {
            let scratch = tempfile::tempdir().expect("there is room for a copy");
            Image::of(&folder).write(&scratch.path().join("copy"));
            let Ok((store, _)) = Dir::open(&scratch.path().join("copy")).and_then(DiskStore::open) else { continue };
            for (slot, owner) in store.slots().filter_map(|slot| Some((slot, slots.owner(slot)?))) {
                let held = store.names(slot).unwrap_or_default().into_iter();
                for fragment in held.filter_map(|name| store.get(&name, slot).ok()?) {
                    names.insert(fragment.header().name());
                    _ = transport.network().stores.entry(owner).or_default().put(&fragment);
                }
            }
        }
        let archive = Archive { transport: &transport, slots, seed: Seed([0; 32]) };
        let read = async |name| archive.read(&archive.header(name).await?, 0..=u64::MAX).await;
        names.iter().flat_map(|name| block_on(read(name)).unwrap_or_default()).collect()
    }
}

fn has_reached(partition: &Partition, stage: KeyStage) -> bool {
    let archive = partition.archive();
    match stage {
        KeyStage::Packed => partition.derived.held_by(|_| true).iter().any(Derived::is_pack),
        KeyStage::Keyed => archive.kept().next().is_some(),
        KeyStage::Drafted => archive.tables().next().is_some(),
        KeyStage::Confirmed => archive.table().is_some(),
        KeyStage::HandedOver => archive.table().is_some() && partition.outgoing().next().is_some(),
    }
}

/// Equal key checks show equal keystreams. If one covered a row and later its erasure, the difference would be the trip.
fn repeats_a_keystream(listings: &[Listing]) -> bool {
    let (mut seen, all) = (BTreeMap::new(), listings.iter().filter_map(|it| Some(&it.rows.as_ref()?.ciphertext)));
    let mut encrypted = all.filter(|it| it.key_check != Fp::ZERO);
    encrypted.any(|it| *seen.entry(it.key_check.value()).or_insert(&it.elements) != &it.elements)
}

/// An upload's packed rows, if any two of some keys pass its key check. No key is trusted to be where the directory says.
fn decrypt(keys: &[[Fp; KEY]], listing: &Listing) -> Option<Vec<Fp>> {
    let (ciphertext, sequence) = (&listing.rows.as_ref()?.ciphertext, listing.upload.sequence);
    let encrypt = |[driver, object]: [[Fp; KEY]; 2], len| {
        clear::encrypt(driver, object, ciphertext.nonce, sequence, &vec![Fp::ZERO; len])
    };
    let mut pairs = keys.iter().flat_map(|&driver| keys.iter().map(move |&object| [driver, object]));
    let pair = pairs.find(|&pair| encrypt(pair, 0).key_check == ciphertext.key_check)?;
    let pads = encrypt(pair, ciphertext.elements.len()).elements;
    Some(ciphertext.elements.iter().zip(pads).map(|(&element, pad)| element - pad).collect())
}
