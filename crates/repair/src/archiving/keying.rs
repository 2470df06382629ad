//! The table that has the keys for the next object: all that stay of the last one's, and fresh ones after them.

use std::sync::Arc;

use ledgerline_archive::cipher::KEY;
use ledgerline_archive::directory::Directory;
use ledgerline_committee::{Context, Halt};
use ledgerline_ledger::archive::{Catalogued, Name, Scope};
use ledgerline_ledger::{Exclusions, Ranges};
use ledgerline_seat::{Seat, Staying};
use ledgerline_sharing::{Digest, Field, Fp, Shares};
use ledgerline_store::BatchId;

use super::contents::{self, Item};
use super::{Outline, TableDue};
use crate::{blocking, read};

pub(crate) struct Keying {
    pub(super) outline: Arc<Outline>,
    /// The last table, if there is one.
    pub(super) reads: Ranges,
    /// For each of its keys.
    stays: Vec<bool>,
}

impl Keying {
    pub(super) async fn prepare(seat: &Arc<Seat>, due: &TableDue) -> Option<Self> {
        let directory = contents::directory(seat, due.from.as_ref()).await?;
        let items = contents::list(seat, due, &directory).await?;
        let (seat, due) = (seat.clone(), due.clone());
        blocking(move || Self::new(&seat, &due, directory, &items)).await
    }

    fn new(seat: &Seat, due: &TableDue, mut directory: Directory, items: &[Item]) -> Option<Self> {
        let (current, key) = (seat.node.replica().current(), due.from.as_ref().map_or(0, |it| it.keys));
        let exclusions = current.state.exclusions();
        // After a split, the other half has those.
        directory.drivers.retain(|driver, _| seat.range.covers(driver));
        let mut staying = Staying::new((key, &directory.catalogue), exclusions, (seat.tenure.number, seat.range));
        directory.drivers.iter().for_each(|(driver, account)| staying.note(driver, account));
        let stays = staying.keys;
        let positions = || items.iter().map(|it| it.listing.position);
        let object = Catalogued {
            name: Name::NONE,
            scope: Scope { partition: seat.tenure.partition, batches: due.batches.clone() },
            positions: positions().min()?..=positions().max()?,
            rows: items.iter().map(|it| it.rows() as u64).sum(),
            key,
        };
        let keys = match directory.catalogue.iter_mut().find(|it| it.scope.batches == due.batches) {
            // Its drivers keep their accounts and their keys.
            Some(spoilt) => {
                *spoilt = object.clone();
                key + 1
            }
            None => {
                directory.add(object.clone(), items.iter().map(|it| &it.listing)).ok()?;
                assign(&mut directory, exclusions, &stays, items)
            }
        };
        let reads = due.from.iter().map(|it| it.number()).collect();
        Some(Self { outline: Outline::new(due, keys, &directory, object), reads, stays })
    }

    pub(super) fn name(&self) -> Digest {
        Digest::of("keys of an object", &(&self.outline.table, &self.stays))
    }

    /// Gives one key after another.
    pub(super) async fn compute(&self, cx: &mut Context, seat: &Seat, last: Option<&BatchId>) -> Result<Shares, Halt> {
        let mut keys =
            read(seat, || last.map(|&id| seat.key_shares(id)).transpose())?.unwrap_or_default().into_shares();
        keys.chunks_mut(KEY).zip(&self.stays).filter(|it| !it.1).for_each(|(key, _)| key.fill(Fp::ZERO));
        let fresh = cx.random(KEY * (self.outline.table.keys as usize - self.stays.len())).await?;
        Ok(Shares::concat([keys, fresh]))
    }
}

/// Gives each upload with trips a key, and returns how many there then are. The first new one is the object's.
///
/// An upload shares the key of its driver's last, unless a withdrawal could erase one of them without the other.
fn assign(directory: &mut Directory, exclusions: &Exclusions, stays: &[bool], items: &[Item]) -> u64 {
    let mut keys = stays.len() as u64 + 1;
    for listing in items.iter().filter(|it| it.packed.is_some()).map(|it| &it.listing) {
        let (driver, position) = (listing.upload.driver, listing.position);
        let account = directory.drivers.entry(driver).or_default();
        let shared = account.keys.last().filter(|last| {
            stays.get(last.key as usize) != Some(&false)
                && !exclusions.separates(&driver, *last.positions.end(), position)
        });
        let key = shared.map_or(keys, |last| last.key);
        keys = keys.max(key + 1);
        account.add_key(key, position);
    }
    keys
}
