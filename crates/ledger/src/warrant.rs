//! Evidence against a member of the council whose own work is plainly bad.
//!
//! A member signs a [`Warrant`] for each block that it proposes, and for each piece that it gives of a lost share. It first makes the very test
//! by which that work would be judged, and the test reads nothing but what is signed. So no disk, clock, state or quorum can make an honest one guilty.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Offence, PublicKey};
use ledgerline_sharing::Digest;

use crate::{Accusation, Beacon, Entry, Era, Exclusion, Feature, Item, Network, Rules, Signed, Statement};

/// An entry is judged by so many of its first bytes, so that evidence is always short.
const HEAD: usize = 64 << 10;
/// An item never starts with `u8::MAX`. Members use such entries, up to this long, to ask for a block or to find their place in the log.
const LONGEST_BLANK: usize = 33;

/// What a member of the council answers for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Warrant {
    /// None of these is [rubbish](is_rubbish).
    Block {
        /// In which their signatures count.
        era: Era,
        /// The hashes of the entries' heads.
        heads: Vec<Digest>,
    },
    /// This term of a lost share [fits](Beacon::fits) the public point beside it.
    Piece(Vec<u8>),
}

impl Statement for Warrant {
    const DOMAIN: &'static str = "warrant";
    const IS_OF_RULES: bool = true;
}

impl Warrant {
    /// For a block in the network's era.
    pub fn of_block(network: &Network, entries: &[impl AsRef<[u8]>]) -> Self {
        Self::Block { era: network.era, heads: entries.iter().map(|entry| name(head(entry.as_ref()))).collect() }
    }
}

/// A warrant that is said to be false.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Breach {
    /// With the culprit's signature.
    pub warrant: Signed<Warrant>,
    /// For a block, the head of an entry that is rubbish.
    pub head: Vec<u8>,
}

impl Breach {
    /// Holds a block's warrant against one of its entries, or a piece's against none.
    pub fn new(warrant: Signed<Warrant>, entry: &[u8]) -> Self {
        Self { warrant, head: head(entry).into() }
    }

    /// Who has done what, if the evidence holds.
    pub fn check(&self, network: &Network, beacon: &impl Beacon) -> Option<(PublicKey, Offence)> {
        self.warrant.verify(network).ok()?;
        let offence = match &self.warrant.statement {
            Warrant::Block { era, heads } => {
                let is_false = heads.contains(&name(&self.head)) && is_rubbish(&network.in_era(*era), &self.head);
                is_false.then_some(Offence::Rubbish)
            }
            Warrant::Piece(claim) => (!beacon.fits(claim)).then_some(Offence::WrongRepair),
        };
        Some((self.warrant.signer, offence?))
    }
}

fn head(entry: &[u8]) -> &[u8] {
    &entry[..entry.len().min(HEAD)]
}

fn name(head: &[u8]) -> Digest {
    Digest::of("head of an entry", head)
}

/// Whether an entry's head shows that no state of the network's era and rules could take it: it is no item, or its first signature is forged.
pub fn is_rubbish(network: &Network, entry: &[u8]) -> bool {
    // Maps decode in any order and with keys repeated, and the council's pool would take each such spelling for a new entry.
    let is_respelt =
        |item: &Item| network.rules.has(Feature::OneSpelling) && !borsh::to_vec(item).is_ok_and(|it| it == head(entry));
    match read_head(entry, network.rules) {
        Ok(Some(item)) => is_respelt(&item) || matches!(item, Item::Entry(entry) if is_forged(network, &entry)),
        Ok(None) => false,
        Err(NoItem) => true,
    }
}

/// Whether an entry of a final block shows that the council has rules which this program lacks, since none under its own would have voted for it.
///
/// What a lying proposer can get past the others is a blank, or is malformed only beyond its head. All replicas pass over those alike.
pub fn is_unknown(entry: &[u8]) -> bool {
    read_head(entry, Rules::current()).is_err()
}

struct NoItem;

/// The item that an entry's head holds. There is none in a blank, or if the item goes on beyond the head.
fn read_head(entry: &[u8], rules: Rules) -> Result<Option<Item>, NoItem> {
    if entry.first() == Some(&u8::MAX) && entry.len() <= LONGEST_BLANK {
        return Ok(None);
    } else if is_of_a_later_kind(entry, rules) {
        return Err(NoItem);
    }
    let mut reader = Reader { rest: head(entry), ran_out: false };
    match Item::deserialize_reader(&mut reader) {
        Ok(Item::Entry(entry)) if entry.since() > rules => Err(NoItem),
        Ok(item) if reader.rest.is_empty() => Ok(Some(item)),
        Err(_) if reader.ran_out && entry.len() >= HEAD => Ok(None),
        Ok(_) | Err(_) => Err(NoItem),
    }
}

/// Each release knew a later kind of entry, question, resolution or accusation for rubbish, however far that went on.
fn is_of_a_later_kind(entry: &[u8], rules: Rules) -> bool {
    match rules.0 {
        1..=3 if matches!(entry, [0, 6, 3..=u8::MAX, ..]) => true,
        1..=3 if matches!(entry, [0, 6, ..]) && has_later_errors(&mut &head(entry)[2..], true).unwrap_or(false) => true,
        1 => matches!(entry, [0, 26..=u8::MAX, ..] | [0, 16, 7..=u8::MAX, ..] | [0, 8, 4..=u8::MAX, ..]),
        2 => matches!(entry, [0, 33..=u8::MAX, ..] | [0, 16 | 27, 10..=u8::MAX, ..] | [0, 8, 4..=u8::MAX, ..]),
        3 => matches!(entry, [0, 34..=u8::MAX, ..] | [0, 16 | 27, 10..=u8::MAX, ..] | [0, 8, 5..=u8::MAX, ..]),
        4 if matches!(entry, [0, 6, 5..=u8::MAX, ..]) => true,
        4 => matches!(entry, [0, 39..=u8::MAX, ..] | [0, 16 | 27, 12..=u8::MAX, ..] | [0, 8, 5..=u8::MAX, ..]),
        _ => false,
    }
}

/// Whether the question that some bytes begin with names a kind of standard error that came with rules 4, before they run out.
fn has_later_errors(bytes: &mut &[u8], may_be_a_study: bool) -> io::Result<bool> {
    match u8::deserialize(bytes)? {
        0 => String::deserialize(bytes).map(|_| false),
        1 => <(String, Option<String>, u8)>::deserialize(bytes).map(|(.., errors)| errors > 2),
        2 if may_be_a_study => (0..u32::deserialize(bytes)?).try_fold(false, |found, _| {
            Ok(found || String::deserialize(bytes).and_then(|_| has_later_errors(bytes, false))?)
        }),
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

/// Only the state says whose a seat's signature should be.
fn is_forged(network: &Network, entry: &Entry) -> bool {
    match entry {
        Entry::Node { vouch, .. } | Entry::Analyst(vouch) => vouch.verify(network).is_err(),
        Entry::Holding(signed) => signed.verify(network).is_err(),
        Entry::Job(signed) => signed.verify(network).is_err(),
        Entry::Alarm(signed) | Entry::JointAlarm(signed) => signed.verify(network).is_err(),
        Entry::Council(signed) => signed.verify(network).is_err(),
        Entry::Cancel(signed) => signed.verify(network).is_err(),
        Entry::Approval(signed) => signed.verify(network).is_err(),
        Entry::Resignation(signed) => signed.verify(network).is_err(),
        Entry::Headway(signed) => signed.verify(network).is_err(),
        Entry::Demand(signed) => signed.verify(network).is_err(),
        Entry::Disclaimer(signed) => signed.verify(network).is_err(),
        Entry::Inability(signed) => signed.verify(network).is_err(),
        Entry::SlotRoom(signed) => signed.verify(network).is_err(),
        Entry::Heirloom(signed) => signed.verify(network).is_err(),
        Entry::HandedOn(signed) => signed.verify(network).is_err(),
        Entry::Deferral(signed) => signed.verify(network).is_err(),
        Entry::Reading(signed) => signed.verify(network).is_err(),
        Entry::Installation(signed) => signed.verify(network).is_err(),
        Entry::Exclusion(Exclusion::ByDriver(signed)) => signed.verify(network).is_err(),
        Entry::Exclusion(Exclusion::OfArchived(signed)) => signed.verify(network).is_err(),
        Entry::Verdict(Accusation::Sworn { finding, jurors }) => jurors
            .first_key_value()
            .is_some_and(|(juror, signature)| !juror.signed(&finding.digest(network), signature)),
        Entry::Verdict(Accusation::Oaths { finding, jurors }) => {
            jurors.first_key_value().is_some_and(|(juror, oath)| !juror.signed(&finding.digest(network), &oath.by_node))
        }
        _ => false,
    }
}

/// Tells an item that goes on beyond the head from one that is malformed.
struct Reader<'a> {
    rest: &'a [u8],
    ran_out: bool,
}

impl Read for Reader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.ran_out |= self.rest.is_empty() && !buffer.is_empty();
        self.rest.read(buffer)
    }
}
