//! Reading a key table's directory, from this member's disk or else from any fellow's. The state has its root, so one holder is enough.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_archive::directory::{Directory, DirectoryIndex, Located};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::Ranges;
use ledgerline_ledger::archive::{Account, Catalogued, Name, Proof, Table};
use ledgerline_messages::directory::{DirectoryPart, FetchDirectory};
use ledgerline_messages::wire;
use ledgerline_store::{BatchId, Error, Snapshot, Store};
use tokio::time::timeout;

use crate::papers::{PATIENCE, STAGGER};
use crate::{Seat, Seating, blocking, lock};

/// How much longer one fellow has for each byte of a whole directory, before the next is asked too.
const STAGGER_A_BYTE: Duration = Duration::from_nanos(1000);

/// About a megabyte.
const PAGES_A_READ: usize = 400;

/// The index of each table that has been read, by its number.
pub(crate) type Indexes = Mutex<BTreeMap<u64, Arc<DirectoryIndex>>>;

impl Seat {
    /// Any sharing of a table will do, current or not. Like all else here that is not `async`, this blocks.
    fn any_sharing(&self, table: &Table) -> Result<(BatchId, Snapshot), Error> {
        let (number, name) = (table.number(), Default::default());
        let current = self.index.borrow().get(number).map_or(BatchId { sequence: number, name }, |it| it.id());
        self.table_snapshot(current).map(|snapshot| (current, snapshot)).or_else(|error| {
            let id = self.sharings(&Ranges::from_iter([number]))?.pop().ok_or(error)?;
            Ok((id, self.store.snapshot(&[id])?))
        })
    }

    fn open_directory(&self, table: &Table) -> Result<(BatchId, Snapshot, Arc<DirectoryIndex>), Error> {
        let (id, snapshot) = self.any_sharing(table)?;
        if let Some(index) = lock(&self.directories).get(&id.sequence).filter(|it| *it.root() == table.directory) {
            return Ok((id, snapshot, index.clone()));
        }
        let bytes = snapshot.some_metadata(0, 0..DirectoryIndex::len(&table.directory))?;
        let index = Arc::new(DirectoryIndex::decode(&table.directory, &bytes).ok_or(Error::Damaged(id))?);
        let mut all = lock(&self.directories);
        all.retain(|&number, _| self.table(number).is_some());
        all.insert(id.sequence, index.clone());
        Ok((id, snapshot, index))
    }

    /// Whether a sharing in some store has a table's directory. That names the ciphertext of its last object, so the keys are the same too.
    /// It is `None` if that cannot be read now.
    pub(crate) fn has_directory_of(&self, store: &Store, id: BatchId, table: &Table) -> Option<bool> {
        // Its pages alone would be the same in a table that was made again under other keys.
        let has_it = |snapshot: Snapshot| {
            let bytes = snapshot.some_metadata(0, 0..DirectoryIndex::len(&table.directory))?;
            let Some(index) = DirectoryIndex::decode(&table.directory, &bytes) else { return Ok(false) };
            let catalogue = index.catalogue(&snapshot.some_metadata(0, index.catalogue_at()..usize::MAX)?);
            Ok(catalogue.is_some() && table.last.name != Name::NONE)
        };
        match store.snapshot(&[id]).and_then(has_it) {
            Ok(has_it) => Some(has_it),
            Err(Error::Missing(_) | Error::Damaged(_)) => Some(false),
            Err(_) => None,
        }
    }

    /// Reads the page that proves a driver's account.
    pub fn read_proof(&self, table: &Table, driver: &PublicKey) -> Result<Proof, Error> {
        let (id, snapshot, index) = self.open_directory(table)?;
        let page = index.page_of(driver);
        index.proof(page, snapshot.some_metadata(0, index.place(page))?).ok_or(Error::Damaged(id))
    }

    /// Reads which of a table's objects may have a driver's uploads.
    pub fn locate(&self, table: &Table, driver: &PublicKey) -> Result<Located, Error> {
        let (id, snapshot, index) = self.open_directory(table)?;
        let page = index.page_of(driver);
        let Some(annex) = index.annex_place(page) else { return Ok(Located::anywhere()) };
        let (page, annex) = (snapshot.some_metadata(0, index.place(page))?, snapshot.some_metadata(0, annex)?);
        index.locate(driver, &page, &annex).ok_or(Error::Damaged(id))
    }

    /// Reads a table's objects, the oldest first.
    pub fn read_catalogue(&self, table: &Table) -> Result<Vec<Catalogued>, Error> {
        let (id, snapshot, index) = self.open_directory(table)?;
        index.catalogue(&snapshot.some_metadata(0, index.catalogue_at()..usize::MAX)?).ok_or(Error::Damaged(id))
    }

    /// Reads all of a directory.
    pub fn read_directory(&self, table: &Table) -> Result<Directory, Error> {
        let (id, snapshot) = self.any_sharing(table)?;
        Directory::decode(&table.directory, &snapshot.metadata(0)?).ok_or(Error::Damaged(id))
    }

    /// Reads its accounts, with little of it in memory at a time.
    pub(super) fn read_accounts(&self, table: &Table, mut take: impl FnMut(&PublicKey, &Account)) -> Result<(), Error> {
        let (id, snapshot, index) = self.open_directory(table)?;
        for first in (0..index.pages()).step_by(PAGES_A_READ) {
            let pages = first..index.pages().min(first + PAGES_A_READ);
            let start = index.place(first).start;
            let bytes = snapshot.some_metadata(0, start..index.place(pages.end - 1).end)?;
            for (number, Range { start: from, end: to }) in pages.map(|number| (number, index.place(number))) {
                let page = bytes.get(from - start..to - start).and_then(|bytes| index.page(number, bytes));
                page.ok_or(Error::Damaged(id))?.accounts.iter().for_each(|(driver, account)| take(driver, account));
            }
        }
        Ok(())
    }

    fn read_part(&self, table: &Table, part: DirectoryPart) -> Result<Vec<u8>, Error> {
        match part {
            DirectoryPart::Account(driver) => Ok(wire::encode(&self.read_proof(table, &driver)?).into()),
            DirectoryPart::Catalogue => Ok(wire::encode(&self.read_catalogue(table)?).into()),
            DirectoryPart::Bytes(from) => {
                let from = from.min(table.directory_bytes) as usize;
                self.any_sharing(table)?.1.some_metadata(0, from..from + DirectoryPart::BYTES)
            }
        }
    }

    /// The proof of a driver's account. Here and below, `None` means that nobody who answers has the table.
    pub async fn proof(self: &Arc<Self>, table: &Table, driver: &PublicKey) -> Option<Proof> {
        let check = |bytes: Vec<u8>| {
            borsh::from_slice::<Proof>(&bytes).ok().filter(|it| it.account(&table.directory, driver).is_some())
        };
        let fetch = |from| async move { check(self.part_from(from, table, DirectoryPart::Account(*driver)).await?) };
        self.first_answer(table, STAGGER, fetch).await
    }

    /// What a table's objects have of a driver.
    pub async fn account(self: &Arc<Self>, table: &Table, driver: &PublicKey) -> Option<Account> {
        self.proof(table, driver).await?.account(&table.directory, driver)
    }

    /// A table's objects, the oldest first.
    pub async fn catalogue(self: &Arc<Self>, table: &Table) -> Option<Vec<Catalogued>> {
        let fetch = |from| async move {
            let bytes = self.part_from(from, table, DirectoryPart::Catalogue).await?;
            borsh::from_slice::<Vec<_>>(&bytes).ok().filter(|objects| table.directory.has_catalogue(objects))
        };
        self.first_answer(table, 4 * STAGGER, fetch).await
    }

    /// The bytes of a whole directory.
    pub async fn directory_bytes(self: &Arc<Self>, table: &Table) -> Option<Bytes> {
        let fetch = |from| async move {
            let mut bytes = Vec::new();
            for at in (0..table.directory_bytes).step_by(DirectoryPart::BYTES) {
                let more = self.part_from(from, table, DirectoryPart::Bytes(at)).await?;
                (more.len() == DirectoryPart::BYTES.min((table.directory_bytes - at) as usize)).then_some(())?;
                bytes.extend(more);
            }
            let root = table.directory.clone();
            blocking(move || Directory::check(&root, &bytes).then(|| bytes.into())).await
        };
        self.first_answer(table, STAGGER + STAGGER_A_BYTE * table.directory_bytes as u32, fetch).await
    }

    /// From a fellow, or else from this seat's own disk.
    async fn part_from(self: &Arc<Self>, from: Option<PublicKey>, of: &Table, part: DirectoryPart) -> Option<Vec<u8>> {
        let Some(fellow) = from else {
            let (seat, table) = (self.clone(), of.clone());
            return blocking(move || seat.read_part(&table, part)).await.ok();
        };
        let call = FetchDirectory { partition: self.tenure.partition, table: of.number(), part };
        self.node
            .follower()
            .endpoint()
            .while_moving(&fellow, PATIENCE, self.node.ask_as(&fellow, crate::papers::CLASS, call))
            .await??
    }

    /// Tries this seat's disk, and then one fellow after another. Each has a while to itself.
    async fn first_answer<T, F: Future<Output = Option<T>>>(
        &self,
        table: &Table,
        stagger: Duration,
        fetch: impl Fn(Option<PublicKey>) -> F,
    ) -> Option<T> {
        if let Some(own) = fetch(None).await {
            return Some(own);
        }
        let mut unasked = self.likely_holders(&Ranges::from_iter([table.number()]))?.into_iter();
        let mut calls = FuturesUnordered::new();
        while unasked.next().map(|fellow| calls.push(fetch(Some(fellow)))).is_some() || !calls.is_empty() {
            if let Ok(Some(Some(found))) = timeout(stagger, calls.next()).await {
                return Some(found);
            }
        }
        None
    }
}

impl Seating {
    /// Answers from the disk alone.
    pub async fn serve_directory(&self, call: FetchDirectory) -> Option<Vec<u8>> {
        let mut seats = Vec::from_iter(self.seats.borrow().values().flatten().cloned());
        seats.retain(|seat| seat.tenure.partition == call.partition);
        blocking(move || seats.iter().find_map(|seat| seat.read_part(&seat.table(call.table)?, call.part).ok())).await
    }
}
