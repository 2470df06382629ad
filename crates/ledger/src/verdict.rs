//! Naming nodes that lied. Evidence that is cheap to check goes in the log whole; for the rest, a jury signs.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{
    Committee, EpochSignature, Evidence, Keys, Member, Offence, PublicKey, Signature, TwoBallots, Verdict,
};
use ledgerline_sharing::Digest;

use crate::{Beacon, Breach, Feature, Moment, Network, Position, Rejection, State, Statement};

/// Why the log should name a node.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Accusation {
    /// Evidence, which speaks for itself, so anybody may post it. It must [be short](Accusation::is_short).
    Proved(Arc<Verdict>),
    /// A jury's word before rules 3, for which signing keys were enough.
    Sworn {
        /// What they found.
        finding: Finding,
        /// Their signatures on that.
        jurors: BTreeMap<PublicKey, Signature>,
    },
    /// One incarnation of a council member has voted twice.
    TwoBallots(Arc<TwoBallots>),
    /// A council member has signed for work that is plainly bad.
    Breach(Arc<Breach>),
    /// The word of t+1 of the culprit's [jury](State::jury), each of whom checked the evidence.
    Oaths {
        /// What they found.
        finding: Finding,
        /// Their oaths on that.
        jurors: BTreeMap<PublicKey, Oath>,
    },
}

/// A juror's signatures on a finding.
///
/// Whoever has once had a node keeps its signing key. So the oath takes the key of the juror's seat too, which at most t liars have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Oath {
    /// It says who swore, long after the state has forgotten the jury.
    pub(crate) by_node: Signature,
    by_seat: EpochSignature,
}

impl Oath {
    /// Signs a finding's digest.
    pub fn new(juror: &Keys, finding: &Digest) -> Self {
        Self { by_node: juror.signing.sign(finding), by_seat: juror.epoch.sign(finding) }
    }

    /// Whether both signatures are that member's.
    pub fn is_by(&self, juror: &Member, finding: &Digest) -> bool {
        juror.id.signed(finding, &self.by_node) && juror.epoch_key.signed(finding, &self.by_seat)
    }
}

/// What some evidence shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finding {
    /// Who lied.
    pub culprit: PublicKey,
    /// How.
    pub offence: Offence,
    /// The hash of the [`Verdict`].
    pub evidence: Digest,
}

impl Statement for Finding {
    const DOMAIN: &'static str = "finding";
    const IS_OF_RULES: bool = true;
}

impl Finding {
    /// Checks evidence of any length.
    pub fn of(network: &Network, verdict: &Verdict) -> Option<Self> {
        let task = &verdict.task;
        let sizes = [task.committee.n(), task.source().n()];
        let ours =
            task.network == network.id_with_rules() && sizes == [network.parameters().committee_size as usize; 2];
        let is_admitted = network.rules.has(Feature::QuotedAccounts) || !verdict.quotes_accounts_with_a_proof();
        let (culprit, offence) = (ours && is_admitted).then(|| verdict.check())??;
        Some(Self { culprit, offence, evidence: Digest::of("evidence", verdict) })
    }

    /// Checks that t+1 nodes have signed it, whoever they are.
    fn signed_by<'a>(
        self,
        network: &Network,
        mut jurors: impl ExactSizeIterator<Item = (&'a PublicKey, &'a Signature)>,
    ) -> Result<Self, Rejection> {
        let (given, needed) = (jurors.len(), network.parameters().committee_size as usize / 3 + 1);
        if given < needed {
            return Err(Rejection::TooFewSignatures { given, needed });
        }
        let digest = self.digest(network);
        let genuine = jurors.all(|(juror, signature)| juror.signed(&digest, signature));
        genuine.then_some(self).ok_or(Rejection::BadSignature)
    }
}

impl Accusation {
    /// Leaves room in an entry.
    const MOST_BYTES: usize = 1000 << 10;
    /// A seed of 32 bytes stands for a whole parcel. This many elements cost about as much as a few signatures.
    const LONGEST_DEALING: usize = 1 << 16;

    /// Whether the log takes this evidence itself. Every follower checks what the log carries, true or false.
    pub fn is_short(verdict: &Verdict) -> bool {
        verdict.evidence.dealing_len() <= Self::LONGEST_DEALING
            && borsh::object_length(verdict).is_ok_and(|length| length <= Self::MOST_BYTES)
    }

    /// Checks all that needs no state: the evidence, or else that each node's signature is genuine.
    pub fn check(&self, network: &Network, beacon: &impl Beacon) -> Result<Finding, Rejection> {
        match self {
            Self::Proved(verdict) if !Self::is_short(verdict) => Err(Rejection::TooLarge),
            Self::Proved(verdict) => Finding::of(network, verdict).ok_or(Rejection::NotProved),
            Self::TwoBallots(both) if both.is_wilful() && both.holds() => Ok(Finding {
                culprit: both.voter(),
                offence: Offence::TwoFaced,
                evidence: Digest::of("evidence", both),
            }),
            Self::TwoBallots(_) => Err(Rejection::NotProved),
            Self::Breach(breach) => {
                let (culprit, offence) = breach.check(network, beacon).ok_or(Rejection::NotProved)?;
                Ok(Finding { culprit, offence, evidence: Digest::of("evidence", breach) })
            }
            Self::Sworn { finding, jurors } => finding.signed_by(network, jurors.iter()),
            Self::Oaths { finding, jurors } => {
                finding.signed_by(network, jurors.iter().map(|(juror, oath)| (juror, &oath.by_node)))
            }
        }
    }

    /// The cheap checks come first, since strangers can make a gateway do this.
    pub(crate) fn judge(
        &self,
        network: &Network,
        beacon: &impl Beacon,
        state: &State,
    ) -> Result<(PublicKey, Offence), Rejection> {
        let accused = match self {
            Self::Proved(verdict) => verdict.task.member(verdict.culprit).map(|member| member.id),
            Self::Sworn { finding, .. } | Self::Oaths { finding, .. } => Some(finding.culprit),
            Self::TwoBallots(both) => Some(both.voter()),
            Self::Breach(breach) => Some(breach.warrant.signer),
        };
        let accused = accused.filter(|id| state.roster().node(id).is_some()).ok_or(Rejection::NotProved)?;
        match self {
            Self::Proved(verdict) if !state.hears(verdict) => return Err(Rejection::Outdated),
            Self::TwoBallots(both) if !state.council().is_about(network, both) => return Err(Rejection::Outdated),
            Self::Sworn { .. } if state.has(Feature::Oaths) => return Err(Rejection::Outdated),
            Self::Proved(_) | Self::TwoBallots(_) | Self::Breach(_) => {}
            Self::Oaths { finding, jurors } => {
                let (jury, digest) = (state.jury(&accused)?, finding.digest(network));
                for (juror, oath) in jurors {
                    let seat = jury.seat_of(juror).ok_or(Rejection::NotAMember)?;
                    if !jury.members[seat].epoch_key.signed(&digest, &oath.by_seat) {
                        return Err(Rejection::BadSignature);
                    }
                }
            }
            Self::Sworn { jurors, .. } => {
                let jury = state.jury(&accused)?;
                jurors.keys().try_for_each(|juror| jury.seat_of(juror).map(drop).ok_or(Rejection::NotAMember))?;
            }
        }
        self.check(network, beacon).map(|finding| (finding.culprit, finding.offence))
    }

    fn digest(&self) -> Digest {
        Digest::of("accusation", self)
    }
}

/// The committees whose notes count against a node, each with the time of the first draw that found it released.
///
/// Signing keys outlive every tenure, so liars who never have more than t seats at once can in the end have the keys of 2t+1
/// members of an old committee.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Witnesses(BTreeMap<Digest, Option<u64>>);

impl Witnesses {
    /// However short the epochs are, a finder has this long, in which to restart if it must.
    const LEAST_MS: u64 = 600_000;

    /// Takes note of the `unreleased` committees after a draw, and forgets those that have been gone for an epoch.
    pub fn note<'a>(&mut self, network: &Network, unreleased: impl Iterator<Item = &'a Committee>, now: Moment) {
        let life_ms = network.parameters().epoch_ms.max(Self::LEAST_MS);
        self.0.retain(|_, gone_ms| now.time_ms < gone_ms.get_or_insert(now.time_ms).saturating_add(life_ms));
        self.0.extend(unreleased.map(|committee| (Self::name(committee), None)));
    }

    /// The epoch keys tell one tenure from another of the same nodes. The culprit's own signature vouches for the seating.
    fn name(committee: &Committee) -> Digest {
        let members = BTreeMap::from_iter(committee.members.iter().map(|member| (member.id, member.epoch_key)));
        Digest::of("witnesses", &members)
    }
}

impl State {
    /// Whether evidence is still in time. What the culprit's own signatures prove is, until the rules change.
    pub fn hears(&self, verdict: &Verdict) -> bool {
        match verdict.evidence {
            Evidence::TwoVersions(_)
            | Evidence::BadParcel { .. }
            | Evidence::FalseComplaint { .. }
            | Evidence::BadNote { .. }
            | Evidence::BadHandover { .. }
            | Evidence::FalseAccount { .. } => true,
            Evidence::WrongOpening { .. } | Evidence::FailedCheck { .. } => {
                self.witnesses.0.contains_key(&Witnesses::name(&verdict.task.committee))
            }
        }
    }

    /// Those whose word the log takes against a node: the committee that it sits on now, or else one that its name picks.
    ///
    /// Evidence can be checked by anybody, so a jury need not have seen the lie. A committee with too many liars can slander
    /// no member of another.
    pub fn jury(&self, node: &PublicKey) -> Result<&Committee, Rejection> {
        let own = self.partitions().find(|partition| partition.committee.seat_of(node).is_some());
        Ok(&own.map_or_else(|| self.partition_of(node), Ok)?.committee)
    }
}

impl PartialEq for Accusation {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl Eq for Accusation {}

/// The evidence holds a liar's shares, which do not print.
impl fmt::Debug for Accusation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Accusation").field(&self.digest()).finish()
    }
}

/// A node that the log has named. It is named once for each kind of offence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Named {
    /// The node.
    pub node: PublicKey,
    /// What it did.
    pub offence: Offence,
    /// The verdict's position.
    pub position: Position,
    /// The epoch at that position.
    pub epoch: u64,
    /// The index of the accusation in the public history.
    pub record: u64,
}
