//! The genesis file: all that anybody has to take on trust.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_query::Schema;
use ledgerline_sharing::Digest;

use crate::archive::Archiving;
use crate::{Era, Feature, Options, Rules, Seats};

/// The numbers that a cooperative chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parameters {
    /// n = 3t+1, the seats of a committee.
    pub committee_size: u32,
    /// How long an epoch lasts. Clients refuse a view of the log that is older.
    pub epoch_ms: u64,
    /// How long a node has to answer a registration. One that is back within this time costs no handoff.
    pub grace_ms: u64,
    /// How many distinct drivers must feed a published cell.
    pub min_drivers: u32,
    /// How many distinct drivers must contribute between two versions that differ.
    pub version_gap: u32,
    /// The least time between two common editions, where there are [any](Self::has_editions).
    pub edition_ms: u64,
    /// How many member groups must sign for a question that is not standard. With none, every question is let through.
    pub reviewers: u32,
    /// The roster is fixed for the first draw when it has this many nodes.
    pub founding_nodes: u32,
    /// The rows beyond which a partition takes no uploads, until the member groups raise this. A larger one takes longer to
    /// repair, and so is likelier to be lost.
    pub partition_rows: u64,
    /// What earlier rules could not ask for.
    pub options: Options,
}

/// A member of the council, which orders the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CouncilSeat {
    /// The node.
    pub id: PublicKey,
    /// Where it serves nodes and clients.
    pub address: SocketAddr,
}

/// What a network is founded on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Charter {
    /// What a trip is.
    pub schema: Schema,
    /// The cooperative's choices.
    pub parameters: Parameters,
    /// The member groups, which vouch for nodes and analysts.
    pub groups: Vec<PublicKey>,
    /// The one key under which all drivers enrol. A group's signature would give away a driver's city.
    pub enrolment: PublicKey,
    /// The founding council.
    pub council: Vec<CouncilSeat>,
    /// The council's threshold key, under which blocks and the beacon are checked.
    pub council_key: [u8; 96],
}

/// Why no network can be founded on a charter.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum CharterError {
    #[error("a committee has 3t+1 seats, from 4 to 31, such as 4, 7, 13 or 31; {0} is not one of those")]
    CommitteeSize(u32),
    #[error("{nodes} nodes are too few to fill a committee of {committee}")]
    TooFewNodes { nodes: u32, committee: u32 },
    #[error("the council needs at least as many distinct members as a committee, which has {0}")]
    CouncilTooSmall(u32),
    #[error("the charter names no member group")]
    NoGroups,
    #[error("{reviewers} member groups cannot review a question, since there are only {groups}")]
    TooFewGroups { reviewers: u32, groups: usize },
    #[error("an epoch must last at least a second")]
    EpochTooShort,
    #[error("the grace period must last at least a second")]
    GraceTooShort,
    #[error("a published cell needs at least one driver")]
    NoMinimum,
    #[error("a network of rules {0} has no such options")]
    TooEarly(Rules),
    #[error("the compact layout keeps no summary, and so cannot archive")]
    CannotArchive,
}

const _: () = assert!(Parameters::LARGEST_COMMITTEE as usize <= Seats::MAX);

impl Parameters {
    /// A false dealer, and liars in a rescue, get a chance for each subset of the seats. At this size that comes to 2^-96 for each
    /// set of hashes tried, and 2^-37 a rescue. At 64 seats it would be 2^-63 and 2^-7.
    pub const LARGEST_COMMITTEE: u32 = 31;

    /// Whether jobs run on editions, in which only new drivers count. Without review, one question could read any trip anyway.
    pub fn has_editions(&self) -> bool {
        self.reviewers > 0 && self.version_gap > 0
    }

    /// Checks that a network can run on these numbers.
    pub fn check(&self) -> Result<(), CharterError> {
        let committee = self.committee_size;
        if committee % 3 != 1 || !(4..=Self::LARGEST_COMMITTEE).contains(&committee) {
            Err(CharterError::CommitteeSize(committee))
        } else if self.founding_nodes < committee {
            Err(CharterError::TooFewNodes { nodes: self.founding_nodes, committee })
        } else if self.epoch_ms < 1000 {
            Err(CharterError::EpochTooShort)
        } else if self.grace_ms < 1000 {
            Err(CharterError::GraceTooShort)
        } else if self.min_drivers == 0 {
            Err(CharterError::NoMinimum)
        } else {
            Ok(())
        }
    }

    /// Checks that so many member groups are enough to approve a question.
    pub fn check_reviewers(&self, groups: usize) -> Result<(), CharterError> {
        let reviewers = self.reviewers;
        if reviewers as usize > groups { Err(CharterError::TooFewGroups { reviewers, groups }) } else { Ok(()) }
    }
}

/// A charter that has been checked, with its hash. Every signature covers that hash, so none is good elsewhere.
#[derive(Clone, Debug)]
pub struct Network {
    charter: Arc<Charter>,
    id: Digest,
    founding_rules: Rules,
    pub(crate) era: Era,
    pub(crate) rules: Rules,
}

impl Network {
    /// Checks the charter of a network that this program founds.
    pub fn new(charter: Charter) -> Result<Self, CharterError> {
        Self::founded_under(charter, Rules::current())
    }

    /// The same for one whose first block was under any rules.
    pub fn founded_under(charter: Charter, founding_rules: Rules) -> Result<Self, CharterError> {
        charter.parameters.check()?;
        let council: BTreeSet<_> = charter.council.iter().map(|seat| seat.id).collect();
        if council.len() != charter.council.len() || council.len() < charter.parameters.committee_size as usize {
            return Err(CharterError::CouncilTooSmall(charter.parameters.committee_size));
        }
        if charter.groups.is_empty() {
            return Err(CharterError::NoGroups);
        }
        charter.parameters.check_reviewers(BTreeSet::from_iter(&charter.groups).len())?;
        if charter.parameters.options != Options::default() && !founding_rules.has(Feature::FourthSection) {
            return Err(CharterError::TooEarly(founding_rules));
        } else if charter.parameters.options.archiving.is_some() && !Archiving::suits(&charter.schema) {
            return Err(CharterError::CannotArchive);
        }
        let id = bind(Digest::of("charter", &charter), founding_rules);
        Ok(Self { id, charter: charter.into(), founding_rules, era: Era::default(), rules: Rules::current() })
    }

    /// The same network, for signing and checking what [counts in one era alone](crate::Statement::IS_OF_AN_ERA).
    pub fn in_era(&self, era: Era) -> Self {
        Self { era, ..self.clone() }
    }

    /// The same network, for checking what was [signed under other rules](crate::Statement::IS_OF_RULES) than this program's.
    pub fn under(self, rules: Rules) -> Self {
        Self { rules, ..self }
    }

    /// The rules of its first block.
    pub fn founding_rules(&self) -> Rules {
        self.founding_rules
    }

    /// The charter.
    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    /// The charter's parameters.
    pub fn parameters(&self) -> &Parameters {
        &self.charter.parameters
    }

    /// The hash of the charter and its founding rules.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// The hash of that and the rules. Tasks have it, so that members under different rules never meet, and no note is judged by other rules than its own.
    pub fn id_with_rules(&self) -> Digest {
        bind(self.id, self.rules)
    }

    /// Whether a node sat on the founding council.
    pub fn is_founder(&self, id: &PublicKey) -> bool {
        self.charter.council.iter().any(|seat| seat.id == *id)
    }

    /// How many members every council has.
    pub fn council_size(&self) -> usize {
        self.charter.council.len()
    }

    /// f, the most of them that may lie.
    pub fn council_faults(&self) -> usize {
        (self.council_size() - 1) / 3
    }
}

fn bind(id: Digest, rules: Rules) -> Digest {
    if rules.has(Feature::RulesInSignatures) { Digest::of("under rules", &(id, rules)) } else { id }
}
