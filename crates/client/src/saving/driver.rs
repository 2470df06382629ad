//! A driver's secrets, and how it knows the trips that it has sent before.
//!
//! Each upload carries a [tag](super::tag) for each of its trips. Any device with the driver's key can fetch the tags of
//! the earlier uploads, and leave those trips out. The tags are padded like the rows and then encrypted, so that a member
//! learns nothing from them, even from two tries at one upload.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use chrono::NaiveDateTime;
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_ledger::{Enrolment, Exclusions, Feature, Network, Partition, Position, State};
use ledgerline_messages::saving::TAG_BYTES;
use ledgerline_query::{Origin, Schema, Trip};
use ledgerline_sharing::{Digest, Prg, Seed};

use super::chain::{Chain, Known};
use super::missing::missing;
use super::sifting::{Overlaps, Sent, Standing, sift, with_former_tags};
use super::tag::{Tag, tag};

const PADDING: Tag = [0; TAG_BYTES];

/// A driver. All that it remembers can be had again from its committee.
pub struct Driver {
    pub(super) key: SigningKey,
    pub(super) enrolment: Enrolment,
    tagging: Seed,
    /// The uploads that it has learnt of.
    pub(super) chain: Chain,
    /// Whether those are from a file, and have yet to be checked against the log.
    pub(super) is_unchecked: bool,
    /// A position of the chain's era.
    pub(super) seen: Position,
    /// The position that saved each of their trips.
    saved: HashMap<Tag, Position>,
    /// The tags of what it has sent while a person was there to be asked. All that is one file.
    pub(super) above: HashSet<Tag>,
    /// The earlier copies of any that the log has twice.
    copies: Vec<(Tag, Position)>,
    /// The number of the batch at the position of each upload.
    batches: HashMap<Position, u64>,
}

impl Driver {
    /// The driver whose key is `secret`. `enrol` gives the cooperative's word for its pseudonym.
    pub fn new(secret: &Seed, enrol: impl FnOnce(PublicKey) -> Enrolment) -> Self {
        let (key, tagging) = (SigningKey::new(secret), secret.derive(&"tags"));
        Self {
            enrolment: enrol(key.public()),
            key,
            tagging,
            chain: Chain::default(),
            is_unchecked: false,
            seen: Position(0),
            saved: HashMap::new(),
            above: HashSet::new(),
            copies: Vec::new(),
            batches: HashMap::new(),
        }
    }

    /// Its pseudonym.
    pub fn pseudonym(&self) -> PublicKey {
        self.key.public()
    }

    /// All that it has learnt, for a later process to [resume](Self::resume). Nothing in it is secret.
    pub fn remembered(&self, network: &Network) -> Vec<u8> {
        self.chain.encode(&self.owner(network))
    }

    /// Goes on from there, and so recalls only the uploads that have been saved since.
    pub fn resume(&mut self, network: &Network, remembered: &[u8]) {
        let Some(Chain { footing, uploads, checkpoint, .. }) = Chain::decode(&self.owner(network), remembered) else {
            return;
        };
        self.keep_first(0);
        uploads.into_iter().for_each(|upload| self.learn(upload));
        (self.chain.footing, self.chain.checkpoint, self.is_unchecked) = (footing, checkpoint, true);
    }

    fn owner(&self, network: &Network) -> Digest {
        Digest::of("driver of a network", &(network.id(), self.pseudonym()))
    }

    /// Forgets what it has learnt on another footing, since a decree or a total loss may have dropped that.
    pub(super) fn enter(&mut self, state: &State) {
        let footing = (state.era(), state.numbered_since(&self.pseudonym()));
        self.seen = state.position();
        if std::mem::replace(&mut self.chain.footing, footing) != footing {
            self.keep_first(0);
        }
    }

    /// Forgets all but so many uploads.
    pub(super) fn keep_first(&mut self, count: u64) {
        let uploads = std::mem::take(&mut self.chain.uploads);
        (self.saved, self.copies, self.batches) = Default::default();
        uploads.into_iter().take(count as usize).for_each(|upload| self.learn(upload));
        if self.chain.checkpoint.uploads > count {
            self.chain.checkpoint = Default::default();
        }
    }

    pub(super) fn next_sequence(&self) -> u64 {
        self.chain.uploads.len() as u64
    }

    /// The link of its last upload. The chain begins with its pseudonym.
    pub(super) fn previous(&self) -> Digest {
        self.chain.uploads.last().map_or(Digest(self.pseudonym().0), |last| last.link)
    }

    pub(super) fn tag(&self, schema: &Schema, trip: &Trip, origin: &Origin, index: usize) -> Tag {
        tag(&self.tagging, schema, trip, origin, index)
    }

    /// The different trips of a file, as they will be stored. Equal tags do not show that two are the same.
    pub(super) fn tag_file<'a>(
        &self,
        schema: &Schema,
        trips: &'a [Trip],
        origin: &'a Origin,
    ) -> (Vec<Sent<'a>>, Vec<(Tag, Trip)>) {
        let mut seen = HashSet::new();
        let tagged = |(index, given): (usize, &'a Trip)| {
            let trip = Trip { started_at: given.started_at.in_whole_seconds(), ..given.clone() };
            let tag = self.tag(schema, &trip, origin, index);
            let former_tag = (trip != *given).then(|| self.tag(schema, given, origin, index));
            let sent = Sent { index, trip: given, tag, former_tag, traits: origin.traits(index) };
            seen.insert((tag, trip.clone())).then_some((sent, (tag, trip)))
        };
        trips.iter().enumerate().filter_map(tagged).unzip()
    }

    /// When each saved trip began that a file lacks, though it has others of the same upload, platform and day.
    pub fn missing_from(&self, schema: &Schema, trips: &[Trip], origin: &Origin) -> Vec<NaiveDateTime> {
        missing(&self.saved, &self.tag_file(schema, trips, origin).0)
    }

    /// Which of a file's trips are new.
    pub(super) fn sift(&self, state: &State, file: &[Sent], overlaps: &Overlaps) -> Vec<Standing<Position>> {
        let former =
            self.saved.iter().filter(|(_, at)| !state.rules_at(**at).has(Feature::PresentTags)).map(|(tag, _)| tag);
        sift(&self.tagging, &self.saved, &self.above, &with_former_tags(&self.tagging, former, file), overlaps)
    }

    /// The tags of an upload of `rows` rows, as its papers have them.
    pub(super) fn hide(&self, nonce: [u8; 16], tags: &[Tag], rows: usize) -> Bytes {
        self.cipher(nonce, tags.iter().chain(std::iter::repeat(&PADDING)).take(rows)).flatten().collect()
    }

    /// Takes note of its next upload.
    pub(super) fn learn(&mut self, upload: impl Into<Known>) {
        let upload = upload.into();
        if let Some((nonce, tags)) = &upload.tags {
            for tag in self.cipher(*nonce, tags.as_chunks().0.iter()).filter(|tag| *tag != PADDING) {
                self.copies.extend(self.saved.insert(tag, upload.position).map(|earlier| (tag, earlier)));
            }
        }
        self.batches.insert(upload.position, upload.record);
        self.chain.uploads.push(upload);
    }

    /// Forgets the trips that are withdrawn or lost, so that it can send them again. A partition that has lost everything
    /// has forgotten the chain too.
    pub(super) fn forget(&mut self, partition: &Partition, exclusions: &Exclusions) {
        let pseudonym = self.pseudonym();
        self.retain(|at, batch| !exclusions.is_withdrawn(&pseudonym, at) && !partition.lost.contains(batch));
        if self.batches.values().any(|&batch| batch < partition.forgotten.count()) {
            self.keep_first(0);
        }
    }

    /// A trip stays for as long as any copy of it is kept.
    fn retain(&mut self, is_kept: impl Fn(Position, u64) -> bool) {
        self.chain.uploads.iter_mut().filter(|it| !is_kept(it.position, it.record)).for_each(|it| it.tags = None);
        self.saved.retain(|_, at| is_kept(*at, self.batches[at]));
        self.copies.retain(|(_, at)| is_kept(*at, self.batches[at]));
        for &(tag, at) in &self.copies {
            self.saved.entry(tag).or_insert(at);
        }
    }

    /// The number of the batch that saved one of its uploads.
    pub(super) fn batch_at(&self, position: Position) -> u64 {
        self.batches[&position]
    }

    /// The positions of the first and the last upload whose trips are neither withdrawn nor lost.
    pub(super) fn span(&self) -> Option<(Position, Position)> {
        let positions = self.saved.values().chain(self.copies.iter().map(|copy| &copy.1));
        Some((*positions.clone().min()?, *positions.max()?))
    }

    /// AES in counter mode, under a key for this upload alone. The log vouches for the ciphertext.
    fn cipher<'a, I: Iterator<Item = &'a Tag>>(
        &self,
        nonce: [u8; 16],
        tags: I,
    ) -> impl Iterator<Item = Tag> + use<'a, I> {
        let mut stream = Prg::new(&self.tagging.derive(&nonce));
        tags.map(move |tag| (u128::from_le_bytes(*tag) ^ u128::from_le_bytes(stream.bytes())).to_le_bytes())
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_committee::Signature;
    use ledgerline_messages::saving::{Filing, Manifest, Papers};

    use super::*;

    #[test]
    fn the_first_copy_of_a_trip_is_withdrawn_too_and_is_not_sent_again_while_it_counts() {
        let mut driver = Driver::new(&Seed([1; 32]), |driver| Enrolment { driver, signature: Signature([0; 64]) });
        let trip = [7; TAG_BYTES];
        for (record, position) in [(0, Position(10)), (1, Position(20))] {
            let manifest = Manifest {
                driver: driver.pseudonym(),
                sequence: record,
                previous: driver.previous(),
                nonce: [record as u8; 16],
                cities: 1,
                names: Digest::default(),
                runs: vec![4],
                tags: Digest::default(),
                has_short_pieces: false,
            };
            let papers = Papers { tags: driver.hide(manifest.nonce, &[trip], 4), manifest, dealings: Vec::new() };
            driver.learn(&Filing { record, position, papers: Some(papers) });
        }
        assert_eq!(driver.span(), Some((Position(10), Position(20))));
        driver.retain(|at, _| at != Position(20));
        assert_eq!((driver.span(), driver.saved[&trip]), (Some((Position(10), Position(10))), Position(10)));
        driver.retain(|_, _| false);
        assert_eq!((driver.span(), driver.saved.len()), (None, 0));
    }
}
