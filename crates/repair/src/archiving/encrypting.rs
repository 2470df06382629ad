//! Encrypting an object's packed rows under keys that the log has, and building it.
//!
//! Each upload's nonce is hashed from the committee and the upload. A committee's rows never change, since an erasure begins with a draw.
//! So no keystream covers two different rows, and every attempt at a part opens the same ciphertext: liars have nothing to mix.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use ledgerline_archive::cipher::{self, Ciphertext, Keys, Nonce, RATE, Upload};
use ledgerline_archive::directory::Directory;
use ledgerline_archive::{Encrypted, Object};
use ledgerline_committee::{Context, Halt};
use ledgerline_ledger::Ranges;
use ledgerline_ledger::archive::{Catalogued, Name, Table};
use ledgerline_seat::Seat;
use ledgerline_sharing::{Digest, Fp, Shares};
use ledgerline_store::{BatchId, Error};

use super::contents::{self, Item};
use super::{Outline, TableDue, spreading};
use crate::{blocking, read};

/// The most permutations in a part: about 460 usual uploads. Two parts fit the room of background work.
const PERMUTATIONS: usize = 4096;
/// What a member of the crew holds for each.
const BYTES_A_PERMUTATION: usize = 10 << 10;
/// About what an object takes.
const BYTES_A_ROW: usize = 64;
/// Those of an upload's keys and of its key check.
const OVERHEAD: usize = 2;

pub(crate) struct Encrypting {
    due: TableDue,
    /// The table that has the keys.
    pub(super) keyed: Table,
    /// Its number.
    pub(super) table: Ranges,
    items: Vec<Item>,
    /// For each of those that has trips, its key and its nonce.
    ciphers: BTreeMap<usize, (u64, Nonce)>,
    pub(super) parts: Vec<Part>,
    pub(super) outline: OnceLock<Arc<Outline>>,
}

/// What one attempt encrypts.
#[derive(Default, borsh::BorshSerialize)]
pub(super) struct Part {
    /// Some elements of each of some items.
    pieces: Vec<(usize, Range<usize>)>,
    permutations: usize,
    /// Their packs, and then the table.
    pub reads: Ranges,
}

impl Part {
    pub fn memory(&self) -> usize {
        self.permutations * BYTES_A_PERMUTATION
    }
}

impl Encrypting {
    pub(super) async fn prepare(seat: &Arc<Seat>, due: &TableDue) -> Option<Self> {
        let (keyed, directory) = (due.from.clone()?, contents::directory(seat, due.from.as_ref()).await?);
        let items = contents::list(seat, due, &directory).await?;
        let (seat, due) = (seat.clone(), due.clone());
        blocking(move || Self::new(&seat, due, (keyed, &directory), items)).await
    }

    fn new(seat: &Seat, due: TableDue, (keyed, directory): (Table, &Directory), items: Vec<Item>) -> Option<Self> {
        let committee = (seat.node.network().id(), due.era, seat.tenure.partition, seat.tenure.number);
        let cipher = |(at, Item { listing, .. }): (usize, &Item)| {
            let key = contents::key_of(directory, &listing.upload.driver, listing.position)?;
            Some((at, (key, Nonce::of(&(committee, listing.upload.digest)))))
        };
        let ciphers = items.iter().enumerate().filter(|it| it.1.packed.is_some()).map(cipher).collect::<Option<_>>()?;
        let table = Ranges::from_iter([keyed.number()]);
        let mut parts = cut(&items, seat.format.pack().bits.len());
        parts.iter_mut().for_each(|part| part.reads.add(&table));
        Some(Self { due, keyed, table, items, ciphers, parts, outline: OnceLock::new() })
    }

    pub(super) fn name(&self) -> Digest {
        let places = Vec::from_iter(self.items.iter().map(|it| it.packed));
        Digest::of("ciphertext of an object", &(places, &self.ciphers, &self.parts))
    }

    /// Gives each piece's key check and then its ciphertext. They are public.
    pub(super) async fn compute(
        &self,
        cx: &mut Context,
        seat: &Seat,
        part: usize,
        ids: &[BatchId],
    ) -> Result<Shares, Halt> {
        let (pieces, (&table, packs)) = (&self.parts[part].pieces, ids.split_last().ok_or(Halt::Abstained)?);
        let (shares, rows) = read(seat, || Ok((seat.key_shares(table)?, self.rows(seat, pieces, packs)?)))?;
        let (mut keys, mut pairs, mut uploads, mut nonces) = (Keys::default(), BTreeMap::new(), Vec::new(), Vec::new());
        for (item, elements) in pieces {
            let ((key, nonce), sequence) = (self.ciphers[item], self.items[*item].listing.upload.sequence);
            let (driver, object) = shares.get(key).zip(shares.get(self.keyed.last.key)).ok_or(Halt::Abstained)?;
            let pair = *pairs.entry(key).or_insert_with(|| keys.push(driver, object));
            uploads.push(Upload { keys: pair, sequence, skip: elements.start, len: elements.len() });
            nonces.push(nonce);
        }
        drop(shares);
        let ciphertexts = cipher::encrypt(cx, &keys, (&uploads, &nonces), &rows).await?.map_err(|error| {
            tracing::error!(tenure = ?seat.tenure, %error, "nothing is archived");
            Halt::Abstained
        })?;
        Ok(ciphertexts.into_iter().flat_map(|it| [it.key_check].into_iter().chain(it.elements)).collect())
    }

    /// This member's shares of some pieces, end to end. This blocks.
    fn rows(&self, seat: &Seat, pieces: &[(usize, Range<usize>)], packs: &[BatchId]) -> Result<Shares, Error> {
        let (format, mut all) = (seat.format.pack(), Vec::new());
        let pack_of = |item: usize| self.items[item].packed.expect("only uploads with trips are cut");
        for alike in pieces.chunk_by(|a, b| pack_of(a.0).0 == pack_of(b.0).0) {
            let id = *packs.iter().find(|id| id.sequence == pack_of(alike[0].0).0).expect("the part reads its packs");
            let pack = seat.store.snapshot(&[id])?;
            let (columns, width, height) = (pack.elements()?, format.sealed_width(), pack.rows(ledgerline_seat::TRIPS));
            for (item, elements) in alike {
                let first = pack_of(*item).1 * format.bits.len();
                if first + elements.end > width * height {
                    return Err(Error::Damaged(id));
                }
                all.extend(elements.clone().map(|at| columns[(first + at) % width * height + (first + at) / width]));
            }
        }
        Ok(all.into())
    }

    /// The object with its fragments, and after that the directory in two forms.
    pub(super) fn memory_to_conclude(&self) -> usize {
        let object = self.keyed.last.rows as usize * BYTES_A_ROW;
        (spreading::COPIES * object).max(super::DIRECTORIES * self.keyed.directory_bytes as usize)
    }

    /// Builds the object from each part's ciphertext, and keeps it on disk for its fragments' sake. This blocks.
    pub(super) fn conclude(&self, seat: &Seat, results: &[Arc<Shares>]) {
        let build = || {
            let object =
                self.object(results).inspect_err(|error| tracing::error!(%error, "nothing is archived")).ok()?;
            spreading::keep(seat, &object).inspect_err(|error| tracing::warn!(%error, "cannot keep an object")).ok()?;
            let last = Catalogued { name: object.header().name(), ..self.keyed.last.clone() };
            drop(object);
            let mut directory = seat.read_directory(&self.keyed).ok()?;
            *directory.catalogue.iter_mut().rfind(|it| it.name == Name::NONE)? = last.clone();
            Some(Outline::new(&self.due, self.keyed.keys, &directory, last))
        };
        if let Some(outline) = self.outline.get().is_none().then(build).flatten() {
            _ = self.outline.set(outline);
        }
    }

    fn object(&self, results: &[Arc<Shares>]) -> Result<Object, ledgerline_archive::ObjectError> {
        let mut listings = Vec::from_iter(self.items.iter().map(|it| it.listing.clone()));
        for (part, result) in self.parts.iter().zip(results) {
            let mut opened = result.iter().copied();
            for (item, elements) in &part.pieces {
                let ((key, nonce), key_check) = (self.ciphers[item], opened.next().unwrap_or_default());
                let begun = Encrypted { key, ciphertext: Ciphertext { nonce, key_check, elements: Vec::<Fp>::new() } };
                let rows = listings[*item].rows.get_or_insert(begun);
                rows.ciphertext.elements.extend(opened.by_ref().take(elements.len()));
            }
        }
        Object::new(self.keyed.last.scope.clone(), listings)
    }
}

/// Fills part after part. A long upload is divided between whole blocks.
fn cut(items: &[Item], elements_a_row: usize) -> Vec<Part> {
    let mut parts = Vec::<Part>::new();
    for (at, item, (pack, _)) in items.iter().enumerate().filter_map(|(at, it)| Some((at, it, it.packed?))) {
        let (mut next, len) = (0, item.rows() * elements_a_row);
        while next < len {
            if parts.last().is_none_or(|part| part.permutations + OVERHEAD >= PERMUTATIONS) {
                parts.push(Part::default());
            }
            let part = parts.last_mut().expect("there is one by now");
            let taken = (len - next).min(RATE * (PERMUTATIONS - OVERHEAD - part.permutations));
            part.pieces.push((at, next..next + taken));
            part.permutations += OVERHEAD + taken.div_ceil(RATE);
            part.reads.insert(pack..pack + 1);
            next += taken;
        }
    }
    parts
}
