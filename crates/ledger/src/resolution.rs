//! How the member groups change who takes part, and where. No resolution can be replayed, since none without a serial can be undone:
//! whoever is to come back makes a new key.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{PublicKey, Signature, SigningKey};

use crate::archive::Archiving;
use crate::{Era, Network, Rejection, Rules, SmallCityList, Statement};

/// A decision of member groups.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Resolution {
    /// A majority makes this key a member group.
    Admit(PublicKey),
    /// A majority expels this group, which withdraws all its vouches.
    Expel(PublicKey),
    /// Each signer withdraws its own vouch for this node or analyst.
    Withdraw(PublicKey),
    /// A majority gives the next of the charter's spare places to these cities.
    AddCities(Vec<String>),
    /// A majority lets the next draw be made if so many nodes answer.
    AcceptTurnout {
        /// As [`crate::Turnout::after`] has it.
        after: u64,
        /// How many.
        nodes: u32,
    },
    /// A majority lets each partition grow to so many rows.
    RaiseBound(u64),
    /// A majority takes a key for that of a term whose blocks a decree dropped, so that the [deeds](crate::Deed) which it endorsed count.
    AcceptTerm {
        /// The log's. To a later decree that term may be a past one.
        era: Era,
        /// The term's own.
        key: [u8; 96],
    },
    /// A majority has the network switch to later rules.
    Upgrade {
        /// Which.
        rules: Rules,
        /// From when, in Unix time.
        not_before_ms: u64,
    },
    /// A majority replaces the list of small cities.
    SmallCities(SmallCityList),
    /// A majority says how many of the latest rows stay indexed. Older ones are packed, for good.
    IndexRows {
        /// How often they [have said](crate::State::indexed_rows_changes) before.
        after: u64,
        /// Over all partitions. With `None`, no more are packed.
        rows: Option<u64>,
    },
    /// A majority has old rows archived from now on, or changes the terms.
    Archive {
        /// As for [`Self::IndexRows`].
        after: u64,
        /// The terms.
        terms: Archiving,
    },
    /// A majority keeps a quarter of the drivers for samples, for good.
    Reserve,
}

impl Resolution {
    /// The rules and the time, if it is an upgrade.
    pub fn as_upgrade(&self) -> Option<(Rules, u64)> {
        match *self {
            Self::Upgrade { rules, not_before_ms } => Some((rules, not_before_ms)),
            _ => None,
        }
    }

    fn changes_members(&self) -> bool {
        matches!(self, Self::Admit(_) | Self::Expel(_))
    }
}

impl Statement for Resolution {
    const DOMAIN: &'static str = "resolution";
}

/// A resolution with member groups' signatures.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resolved<T = Resolution> {
    /// What they decided.
    pub resolution: T,
    /// By member group.
    pub signatures: BTreeMap<PublicKey, Signature>,
}

impl<T: Statement> Resolved<T> {
    /// A resolution that nobody has signed.
    pub fn new(resolution: T) -> Self {
        Self { resolution, signatures: BTreeMap::new() }
    }

    /// Adds a group's signature.
    pub fn signed_by(mut self, network: &Network, group: &SigningKey) -> Self {
        self.signatures.insert(group.public(), group.sign(&self.resolution.digest(network)));
        self
    }
}

/// What resolutions have made of the charter's member groups and their vouches.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Groups {
    admitted: BTreeSet<PublicKey>,
    expelled: BTreeSet<PublicKey>,
    /// A group, and the key that it no longer vouches for.
    withdrawn: BTreeSet<(PublicKey, PublicKey)>,
    /// The admissions and expulsions, in order.
    lineage: Vec<Resolved>,
    /// The last bound on a partition's rows that they have set.
    raised: Option<u64>,
}

impl Groups {
    /// Who the groups are after some admissions and expulsions, if each had its majority.
    pub(crate) fn after(network: &Network, lineage: &[Resolved]) -> Option<Self> {
        lineage.iter().try_fold(Self::default(), |mut groups, resolved| {
            (resolved.resolution.changes_members() && groups.check(network, resolved).is_ok()).then(|| {
                groups.resolve(resolved);
                groups
            })
        })
    }

    /// What proves today's member groups to somebody who has only the charter.
    pub fn lineage(&self) -> &[Resolved] {
        &self.lineage
    }

    /// Today's member groups.
    pub fn members(&self, network: &Network) -> BTreeSet<PublicKey> {
        let ever = network.charter().groups.iter().chain(&self.admitted);
        ever.filter(|group| !self.expelled.contains(group)).copied().collect()
    }

    /// How many of them it takes to admit or expel one, to add cities, or to decree a council.
    pub fn majority(&self, network: &Network) -> usize {
        self.members(network).len() / 2 + 1
    }

    /// The rows beyond which a partition takes no uploads.
    pub fn partition_rows(&self, network: &Network) -> u64 {
        self.raised.unwrap_or(network.parameters().partition_rows)
    }

    /// Whether a key is a member group's, or once was.
    pub fn knows(&self, network: &Network, group: &PublicKey) -> bool {
        network.charter().groups.contains(group) || self.admitted.contains(group)
    }

    /// Whether the vouch of `group` for `key` no longer counts.
    pub fn has_revoked(&self, group: PublicKey, key: PublicKey) -> bool {
        self.expelled.contains(&group) || self.withdrawn.contains(&(group, key))
    }

    /// The keys whose vouch a group has withdrawn.
    pub(crate) fn withdrawn_by(&self, group: &PublicKey) -> impl Iterator<Item = &PublicKey> + Clone {
        self.withdrawn.range((*group, PublicKey([0; 32]))..=(*group, PublicKey([u8::MAX; 32]))).map(|(_, key)| key)
    }

    pub(crate) fn withdraw(&mut self, group: PublicKey, key: PublicKey) {
        self.withdrawn.insert((group, key));
    }

    /// Checks that enough groups have signed a resolution.
    pub(crate) fn check(&self, network: &Network, resolved: &Resolved) -> Result<(), Rejection> {
        let (members, signers) = (self.members(network), || resolved.signatures.keys().copied());
        let (needed, is_new) = match resolved.resolution {
            Resolution::Admit(group) if self.expelled.contains(&group) => return Err(Rejection::Expelled),
            Resolution::Admit(group) => (self.majority(network), !self.knows(network, &group)),
            Resolution::Expel(group) if self.expelled.contains(&group) => return Err(Rejection::Repeated),
            Resolution::Expel(group) if !members.contains(&group) => return Err(Rejection::UnknownGroup),
            Resolution::Expel(_) => (self.majority(network).max(2), true),
            Resolution::Withdraw(key) => (1, signers().any(|group| !self.has_revoked(group, key))),
            Resolution::RaiseBound(rows) => (self.majority(network), rows > self.partition_rows(network)),
            Resolution::AddCities(_)
            | Resolution::AcceptTurnout { .. }
            | Resolution::AcceptTerm { .. }
            | Resolution::SmallCities(_)
            | Resolution::IndexRows { .. }
            | Resolution::Archive { .. }
            | Resolution::Reserve
            | Resolution::Upgrade { .. } => (self.majority(network), true),
        };
        if is_new { self.check_signers(network, resolved, needed) } else { Err(Rejection::Repeated) }
    }

    /// Checks that so many of today's groups, and nobody else, have signed something.
    pub(crate) fn check_signers(
        &self,
        network: &Network,
        resolved: &Resolved<impl Statement>,
        needed: usize,
    ) -> Result<(), Rejection> {
        let (members, given) = (self.members(network), resolved.signatures.len());
        let digest = resolved.resolution.digest(network);
        if given < needed {
            return Err(Rejection::TooFewSignatures { given, needed });
        } else if !resolved.signatures.keys().all(|group| members.contains(group)) {
            return Err(Rejection::UnknownGroup);
        } else if !resolved.signatures.iter().all(|(group, signature)| group.signed(&digest, signature)) {
            return Err(Rejection::BadSignature);
        }
        Ok(())
    }

    /// Carries out what a checked resolution says of groups and their vouches.
    pub(crate) fn resolve(&mut self, resolved: &Resolved) {
        self.lineage.extend(resolved.resolution.changes_members().then(|| resolved.clone()));
        match resolved.resolution {
            Resolution::Admit(group) => _ = self.admitted.insert(group),
            Resolution::Expel(group) => {
                self.expelled.insert(group);
                self.withdrawn.retain(|(voucher, _)| *voucher != group);
            }
            Resolution::Withdraw(key) => self.withdrawn.extend(resolved.signatures.keys().map(|&group| (group, key))),
            Resolution::RaiseBound(rows) => self.raised = Some(rows),
            Resolution::AddCities(_)
            | Resolution::AcceptTurnout { .. }
            | Resolution::AcceptTerm { .. }
            | Resolution::SmallCities(_)
            | Resolution::IndexRows { .. }
            | Resolution::Archive { .. }
            | Resolution::Reserve
            | Resolution::Upgrade { .. } => {}
        }
    }
}
