//! A log with known keys, for tests to write in.

use std::ops::Range;

use ledgerline_committee::{EpochSecret, PublicKey, SigningKey};
use ledgerline_ledger::*;
use ledgerline_query::Schema;
use ledgerline_sharing::Digest;

pub const FIRST: PartitionId = PartitionId(0);

pub const EPOCH_MS: u64 = 600_000;
pub const GRACE_MS: u64 = 10_000;

pub fn key(kind: &str, index: u32) -> SigningKey {
    SigningKey::new(&Digest::of(kind, &index).into())
}

pub fn charter(nodes: u32, version_gap: u32) -> Charter {
    let parameters = Parameters {
        committee_size: 4,
        epoch_ms: EPOCH_MS,
        grace_ms: GRACE_MS,
        min_drivers: 10,
        version_gap,
        edition_ms: 0,
        reviewers: 2,
        founding_nodes: nodes,
        partition_rows: 1 << 22,
        options: Default::default(),
    };
    let seat = |index| CouncilSeat { id: key("node", index).public(), address: ([127, 0, 0, 1], 1).into() };
    Charter {
        schema: Schema::new(vec!["oakland".into()], vec!["lyft".into()]).unwrap().with_spare(3).unwrap(),
        parameters,
        groups: (0..4).map(|index| key("group", index).public()).collect(),
        enrolment: key("enrolment", 0).public(),
        council: (0..4).map(seat).collect(),
        council_key: [0; 96],
    }
}

/// A beacon whose proof of a round is the round itself.
pub struct Plain;

impl Beacon for Plain {
    fn value(&self, round: u64, proof: &[u8]) -> Option<Digest> {
        (proof == round.to_le_bytes()).then(|| Digest::of("beacon", &round))
    }

    fn endorsed(&self, key: [u8; 96], digest: &Digest, endorsement: &[u8; 48]) -> bool {
        sign(key, digest) == *endorsement
    }

    fn fits(&self, claim: &[u8]) -> bool {
        claim == b"fits"
    }
}

/// Stands in for a threshold signature.
pub fn sign(key: [u8; 96], digest: &Digest) -> [u8; 48] {
    std::array::from_fn(|index| key[0] ^ digest.0[index % 32])
}

pub fn reveal(round: u64) -> Entry {
    Entry::Draw(Reveal { round, proof: round.to_le_bytes().into() })
}

pub struct Log {
    pub network: Network,
    pub state: State,
    pub now: Moment,
    pub filed: Vec<Filed>,
    /// The first partition's catalogue, of which the state has only the hash.
    pub objects: Vec<archive::Catalogued>,
    /// The member group of each node.
    pub grouping: fn(u32) -> u32,
}

impl Log {
    pub fn empty(nodes: u32, version_gap: u32) -> Self {
        let network = Network::new(charter(nodes, version_gap)).unwrap();
        let now = Moment::default().next(1, 10_000_000);
        Self {
            network,
            state: State::default(),
            now,
            filed: Vec::new(),
            objects: Vec::new(),
            grouping: |index| index % 4,
        }
    }

    /// With its nodes, its committees and one analyst.
    pub fn founded(nodes: u32, version_gap: u32) -> Self {
        Self::founded_on(charter(nodes, version_gap))
    }

    pub fn founded_on(charter: Charter) -> Self {
        Self { network: Network::new(charter).unwrap(), ..Self::empty(4, 0) }.filled()
    }

    /// Gives an empty log its nodes, its committees and one analyst.
    pub fn filled(self) -> Self {
        let (nodes, mut log) = (self.network.parameters().founding_nodes, self);
        (0..nodes).for_each(|index| _ = log.apply(&log.join(index, 0)).unwrap());
        log.apply(&reveal(log.state.draw().awaited_round().unwrap())).unwrap();
        log.apply(&Entry::Analyst(log.vouch(0, key("analyst", 0).public(), Role::Analyst))).unwrap();
        log
    }

    /// Applies an entry, and checks that a rejected one changes nothing, and that a snapshot would keep all that another does.
    pub fn apply(&mut self, entry: &Entry) -> Result<Position, Rejection> {
        let before = self.state.clone();
        let outcome = self.state.apply(&self.network, &Plain, self.now, entry);
        let accepted = outcome.inspect_err(|_| assert_eq!(self.state, before))?;
        assert_eq!(accepted.position.0, before.position().0 + 1);
        assert!(self.state.survives_encoding());
        self.filed.extend(accepted.filed);
        Ok(accepted.position)
    }

    /// Ends a block that the council's member in `seat` has made.
    pub fn end_block_of(&mut self, seat: usize) {
        self.state.led_by(&self.network, self.state.council().members(&self.network)[seat], self.now);
        self.state.end_block(&self.network, self.now, None);
    }

    /// Every member of the council leads a block, in no time.
    pub fn go_round(&mut self) {
        (0..self.network.council_size()).for_each(|seat| self.end_block_of(seat));
    }

    /// Lets time pass in which the log goes on, with blocks too close for a jump. The last is yet to be ended.
    pub fn run_for(&mut self, ms: u64) {
        let end_ms = self.now.time_ms + ms;
        for time_ms in (self.now.time_ms..end_ms).step_by(500_000) {
            self.now.time_ms = time_ms;
            self.state.end_block(&self.network, self.now, None);
        }
        self.now.time_ms = end_ms;
    }

    pub fn vouch(&self, group: u32, key: PublicKey, role: Role) -> Signed<Vouch> {
        Signed::new(&self.network, &self::key("group", group), Vouch { key, role })
    }

    pub fn contact(&self, index: u32, serial: u64) -> Signed<Contact> {
        let registration = self.state.registration();
        let contact = Contact {
            address: ([127, 0, 0, 1], serial as u16).into(),
            epoch_key: epoch_secret(registration).public(),
            registration,
            leaving: false,
            serial,
            voucher: key("group", (self.grouping)(index)).public(),
        };
        Signed::new(&self.network, &key("node", index), contact)
    }

    pub fn join(&self, index: u32, serial: u64) -> Entry {
        let vouch = self.vouch((self.grouping)(index), key("node", index).public(), Role::Node);
        self.announce(vouch, self.contact(index, serial))
    }

    pub fn announce(&self, vouch: Signed<Vouch>, contact: Signed<Contact>) -> Entry {
        let others = (0..4).filter(|&founder| key("node", founder).public() != contact.signer);
        Entry::Node { reached: self.reached(&contact, others.take(2)), vouch, contact }
    }

    /// The word of some nodes that they have just reached another.
    pub fn reached(&self, contact: &Signed<Contact>, by: impl IntoIterator<Item = u32>) -> Reached {
        let made_ms = self.now.time_ms;
        let digest =
            Dialled { node: contact.signer, address: contact.statement.address, made_ms }.digest(&self.network);
        let signers = by.into_iter().map(|index| key("node", index));
        Reached { made_ms, signatures: signers.map(|key| (key.public(), key.sign(&digest))).collect() }
    }

    pub fn first(&self) -> &Partition {
        self.state.partition(FIRST).unwrap()
    }

    pub fn member(&self, partition: PartitionId, seat: u8) -> SigningKey {
        let id = self.state.partition(partition).unwrap().committee.members[usize::from(seat)].id;
        (0..).map(|index| key("node", index)).find(|key| key.public() == id).unwrap()
    }

    pub fn attest<T: Statement>(&self, partition: PartitionId, seats: &[u8], statement: T) -> Attested<T> {
        let digest = statement.digest(&self.network);
        let signatures = seats.iter().map(|&seat| (seat, self.member(partition, seat).sign(&digest))).collect();
        Attested { statement, signatures }
    }

    /// A batch that some seats sign now.
    pub fn date<T: Statement>(&self, partition: PartitionId, seats: &[u8], statement: T) -> Dated<T> {
        let digest = statement.digest(&self.network);
        let sign = |&seat: &u8| (seat, DatedSignature::new(&self.member(partition, seat), &digest, self.now.time_ms));
        Dated { statement, signatures: seats.iter().map(sign).collect() }
    }

    /// The first partition's next batch.
    pub fn batch(&self, drivers: Range<u32>) -> Batch {
        let upload = |index| Upload {
            driver: key("driver", index).public(),
            sequence: 0,
            digest: Digest::default(),
            runs: vec![8],
        };
        let (number, previous) = (self.first().extent.batches, self.first().head);
        Batch {
            partition: FIRST,
            tenure: self.first().tenure,
            number,
            previous,
            sharing: Digest::default(),
            uploads: drivers.map(upload).collect(),
        }
    }

    pub fn save(&mut self, drivers: Range<u32>, seats: &[u8]) -> Position {
        self.apply(&Entry::Batch(self.date(FIRST, seats, self.batch(drivers)))).unwrap()
    }
}

/// All nodes have the same.
pub fn epoch_secret(registration: u64) -> EpochSecret {
    EpochSecret::new(&Digest::of("epoch key", &registration).into())
}
