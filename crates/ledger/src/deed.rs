//! The council's word that a committee was drawn, in a form that outlasts the log.
//!
//! Every checkpoint also covers the *deed* of each committee. A member keeps its own beside its shares, and nothing is erased on
//! its word until it has. So whoever holds the only shares of a batch can [show](crate::Bequest) how it came by them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, PublicKey, Signature};
use ledgerline_sharing::Digest;

use crate::{
    Accumulator, CertifiedSnapshot, Checkpoint, Decree, Network, PartitionId, Position, Snapshot, Span, State,
    Succession, Tree,
};

/// What a committee was drawn as. No two have the same partition and tenure, even in blocks that a decree drops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Origin {
    pub partition: PartitionId,
    pub tenure: u64,
    pub range: Span,
}

/// One page of a committee's deed. All of it is fixed at the draw.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Deed {
    /// Which committee.
    pub origin: Origin,
    /// Its members.
    pub committee: Committee,
    /// The uploads that it is given zeros for, by their drivers and positions.
    pub erased: Vec<(PublicKey, RangeInclusive<Position>)>,
    /// The hash of the page before.
    pub previous: Option<Digest>,
    /// Whether no page follows.
    pub is_last: bool,
}

impl Deed {
    /// So a page fits an entry.
    pub const MOST_ERASED: usize = 1024;

    pub(crate) fn digest(&self) -> Digest {
        Digest::of("deed", self)
    }
}

/// What seated a council, with the groups' signatures. A log that a rival decree began does not know its key.
pub(crate) type Seated = (Decree, BTreeMap<PublicKey, Signature>);

fn seated(certified: &CertifiedSnapshot) -> Option<Seated> {
    certified.decreed.as_ref().map(|it| (it.decree.clone(), it.signatures.clone()))
}

/// One term's word for the next one's key. A chain of them leads from a decree's start to the term that endorsed a deed, so that
/// no earlier council can forge one. Each is an entry of its own, since it takes a pairing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Descent {
    /// The signer's key.
    pub by: [u8; 96],
    /// What it signed.
    pub succession: Succession,
    pub(crate) signature: [u8; 48],
    /// If the signer is the first term after one.
    pub(crate) decree: Option<Seated>,
}

impl Descent {
    /// All that a verified snapshot remembers, earliest first.
    pub fn of(network: &Network, certified: &CertifiedSnapshot) -> Vec<Self> {
        let Ok(Snapshot { state, .. }) = borsh::from_slice(&certified.bytes) else { return Vec::new() };
        let (mut by, mut decree, mut all) = (state.council().key(network), seated(certified), Vec::new());
        for (succession, signature) in state.council().successions() {
            all.extend(signature.map(|signature| Self { by, succession, signature, decree: decree.take() }));
            by = succession.key;
        }
        all
    }
}

/// A page, and all that it takes to check a council's endorsement of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bequest {
    /// The page.
    pub deed: Deed,
    index: u64,
    path: Vec<Digest>,
    deeds: Accumulator,
    height: u64,
    bulletin: Digest,
    pieces: Digest,
    pub(crate) endorsement: [u8; 48],
    /// The key of the term that made the endorsement.
    pub term_key: [u8; 96],
    pub(crate) decree: Option<Seated>,
}

impl Bequest {
    /// The pages of one committee's deed, if a verified snapshot has that committee and an endorsement.
    pub fn of(
        network: &Network,
        certified: &CertifiedSnapshot,
        partition: PartitionId,
        tenure: u64,
    ) -> Option<Vec<Self>> {
        let [_, endorsement] = certified.endorsement?;
        let state = borsh::from_slice::<Snapshot>(&certified.bytes).ok()?.state;
        let (all, term_key) = (state.deeds(), state.council().term_key(network));
        let (tree, pieces) = (tree_of(&all), certified.gathered());
        let is_wanted = |(_, it): &(u64, Deed)| (it.origin.partition, it.origin.tenure) == (partition, tenure);
        let prove = |(index, deed)| {
            Some(Self {
                deed,
                index,
                path: tree.path(index, tree.count())?,
                deeds: tree.accumulator(tree.count())?,
                height: certified.height,
                bulletin: certified.bulletin,
                pieces,
                endorsement,
                term_key,
                decree: seated(certified),
            })
        };
        (0..).zip(all).filter(is_wanted).map(prove).collect::<Option<Vec<_>>>().filter(|pages| !pages.is_empty())
    }

    /// What a council must have signed, if the page is among the deeds that it names.
    pub(crate) fn checkpoint(&self) -> Option<Checkpoint> {
        let state = CertifiedSnapshot::join(root(&self.deeds), self.pieces);
        let is_among = self.deeds.contains(self.index, self.deed.digest(), &self.path);
        is_among.then(|| Checkpoint::new(self.height, self.bulletin, state))
    }
}

fn tree_of(deeds: &[Deed]) -> Tree {
    let mut tree = Tree::default();
    deeds.iter().for_each(|deed| tree.push(deed.digest()));
    tree
}

fn root(deeds: &Accumulator) -> Digest {
    Digest::of("deeds", deeds)
}

impl State {
    /// What a checkpoint has of the deeds.
    pub(crate) fn deeds_root(&self) -> Digest {
        let tree = tree_of(&self.deeds());
        root(&tree.accumulator(tree.count()).unwrap_or_default())
    }

    /// Every page of every committee's deed. An heir has the one that it came with.
    fn deeds(&self) -> Vec<Deed> {
        let mut erasures = Vec::from_iter(self.exclusions().erasures().map(|it| (Span::locate(&it.0), it)));
        erasures.sort_by_key(|it| it.0);
        let mut deeds = Vec::new();
        for partition in self.partitions() {
            let range = partition.range;
            let its =
                erasures.partition_point(|it| it.0 < range.first)..erasures.partition_point(|it| it.0 <= range.last);
            for custody in partition.custodies().filter(|it| it.origin.is_none()) {
                let origin = Origin { partition: partition.id, tenure: custody.tenure, range };
                let zeros = erasures[its.clone()].iter().filter(|(_, it)| it.2 <= custody.tenure);
                let (mut zeros, mut previous) = (zeros.map(|(_, it)| (it.0, it.1.clone())).peekable(), None);
                loop {
                    let erased = zeros.by_ref().take(Deed::MOST_ERASED).collect();
                    let (committee, is_last) = (custody.committee.clone(), zeros.peek().is_none());
                    deeds.push(Deed { origin, committee, erased, previous, is_last });
                    if is_last {
                        break;
                    }
                    previous = deeds.last().map(Deed::digest);
                }
            }
        }
        deeds
    }
}
