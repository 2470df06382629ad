//! An upload that is ready to be dealt.
//!
//! A draft keeps trips and a seed, not shares, which are ten thousand times as large. It deals a piece whenever a member
//! needs it, and always gets the same bytes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use ledgerline_committee::{Committee, SigningKey, Upload};
use ledgerline_ledger::archive::link;
use ledgerline_ledger::{Enrolment, Position};
use ledgerline_messages::saving::{Manifest, Offer, Papers};
use ledgerline_query::{Format, Trip, padded_rows};
use ledgerline_sharing::{Digest, Field, Fp, Prg, Seed};

use super::Driver;
use super::tag::Tag;

pub(super) struct Draft {
    pub manifest: Manifest,
    pub committee: Committee,
    network: Digest,
    format: Arc<Format>,
    key: SigningKey,
    enrolment: Enrolment,
    seen: Position,
    runs: Vec<Vec<Trip>>,
    tags: Bytes,
    seed: Seed,
    /// Each piece's commitment, once it has been dealt.
    dealings: Vec<OnceLock<Upload>>,
}

impl Draft {
    /// The driver's next upload, of trips that have passed the schema's check. `seed` must be fresh.
    pub fn new(
        network: Digest,
        format: Arc<Format>,
        committee: Committee,
        driver: &Driver,
        trips: &[&(Tag, Trip)],
        seed: &Seed,
    ) -> Self {
        let mut coins = Prg::new(seed);
        let mut cities = BTreeMap::<&str, Vec<Trip>>::new();
        trips.iter().for_each(|(_, trip)| cities.entry(&trip.city).or_default().push(trip.clone()));
        let mut runs: Vec<_> = cities.into_values().collect();
        // The lengths are public, so their order must say nothing of the cities.
        runs.sort_by_cached_key(|_| coins.bytes::<16>());

        let lengths: Vec<_> = runs.iter().map(|run| padded_rows(run.len())).collect();
        let (nonce, tags) = (coins.bytes(), Vec::from_iter(trips.iter().map(|(tag, _)| *tag)));
        let tags = driver.hide(nonce, &tags, lengths.iter().sum());
        let manifest = Manifest {
            driver: driver.pseudonym(),
            sequence: driver.next_sequence(),
            previous: driver.previous(),
            nonce,
            cities: format.schema().cities().len() as u32,
            names: Manifest::hash_names(format.schema().cities()),
            runs: lengths.into_iter().map(|rows| u32::try_from(rows).unwrap_or(u32::MAX)).collect(),
            tags: Manifest::hash_tags(&tags),
            has_short_pieces: false,
        };
        let dealings = manifest.pieces(&format).map(|_| OnceLock::new()).collect();
        let (key, enrolment, seen) = (driver.key.clone(), driver.enrolment, driver.seen);
        Self { manifest, committee, network, format, key, enrolment, seen, runs, tags, seed: coins.seed(), dealings }
    }

    /// The same as a page would make it.
    #[cfg(test)]
    pub fn in_short_pieces(self) -> Self {
        let manifest = Manifest { has_short_pieces: true, ..self.manifest };
        Self { dealings: manifest.pieces(&self.format).map(|_| OnceLock::new()).collect(), manifest, ..self }
    }

    /// The elements of each piece.
    pub fn pieces(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        self.manifest.pieces(&self.format)
    }

    /// Deals one piece, and returns what each seat is to be offered.
    pub fn deal(&self, piece: usize, elements: Range<usize>) -> Vec<Offer> {
        let (label, mut coins) = (self.manifest.of_piece(piece as u32), Prg::new(&self.seed.derive(&piece)));
        let (dealing, parcels) =
            Upload::deal(&self.network, &self.committee, &self.key, label, &self.encode(elements), &mut coins);
        let dealing = self.dealings[piece].get_or_init(|| dealing);
        let offer = |parcel| Offer {
            enrolment: self.enrolment,
            manifest: self.manifest.clone(),
            piece: piece as u32,
            tags: if piece == 0 { self.tags.clone() } else { Bytes::new() },
            dealing: dealing.clone(),
            parcel,
            seen: self.seen,
        };
        parcels.into_iter().map(offer).collect()
    }

    /// Its papers, once every piece has been dealt.
    pub fn papers(&self) -> Option<Papers> {
        let dealings = self.dealings.iter().map(|dealing| dealing.get().cloned()).collect::<Option<_>>()?;
        Some(Papers { manifest: self.manifest.clone(), tags: self.tags.clone(), dealings })
    }

    /// Where the log has it, if that is among the uploads that its driver has learnt. They need no longer have their tags.
    pub fn saved_at(&self, driver: &Driver) -> Option<Position> {
        let known = driver.chain.uploads.get(self.manifest.sequence as usize)?;
        (known.link == link(known.record, known.position, Some(self.papers()?.digest()))).then_some(known.position)
    }

    /// Whether another upload is known to have its sequence number. The link of one that is lost does not say whose it is.
    pub fn has_lost_to_rival(&self, driver: &Driver) -> bool {
        let known = driver.chain.uploads.get(self.manifest.sequence as usize);
        known.is_some_and(|it| it.link != link(it.record, it.position, None)) && self.saved_at(driver).is_none()
    }

    /// A stretch of the upload's vector. Only the rows that it touches are encoded.
    fn encode(&self, wanted: Range<usize>) -> Vec<Fp> {
        let (mut elements, mut start) = (vec![Fp::ZERO; wanted.len()], 0);
        let mut write = |width: usize, row: &dyn Fn() -> Option<Vec<Fp>>| {
            let (from, to) = (wanted.start.max(start), wanted.end.min(start + width));
            if let Some(row) = (from < to).then(row).flatten() {
                elements[from - wanted.start..to - wanted.start].copy_from_slice(&row[from - start..to - start]);
            }
            start += width;
        };
        let (format, checked) = (&self.format, "the trips have been checked");
        for run in &self.runs {
            write(format.headers().upload_width(), &|| Some(format.encode_header(&run[0].city).expect(checked)));
        }
        for run in &self.runs {
            for row in 0..padded_rows(run.len()) {
                write(format.trips().upload_width(), &|| Some(format.encode_trip(run.get(row)?).expect(checked)));
            }
        }
        elements
    }
}
