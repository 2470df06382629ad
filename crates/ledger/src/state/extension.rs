//! The state's section for all that came with rules 2 and 3. Under rules 1 it takes no bytes, so those checkpoints keep their hashes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

use super::records::Unconfirmed;
use super::third::Third;
use crate::registration::Opening;
use crate::{Feature, JobId, Kind, Partition, PartitionId, Position, Proposal, Ranges, Routine, Rules, sparse};

/// Under rules 1 every field but the first must keep its default.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extension {
    /// It comes first, since it says what follows.
    pub rules: Rules,
    /// The earlier rules, each with the position of the upgrade that ended it.
    pub ended: Vec<(Rules, Position)>,
    pub proposal: Option<Arc<Proposal>>,
    #[borsh(serialize_with = "crate::sparse::write", deserialize_with = "crate::sparse::read")]
    pub routine: Routine,
    /// The open jobs that have been postponed, each with the time when it first was.
    pub postponed: BTreeMap<JobId, u64>,
    /// Those that a member has given up for a reason that need not hold for others.
    pub hindered: BTreeSet<JobId>,
    pub unconfirmed: Arc<Unconfirmed>,
    /// The batches that [await a salvage](crate::State::salvaging), for each partition that has any.
    pub salvaging: Arc<BTreeMap<PartitionId, Ranges>>,
    /// When each kind of derived batch that is kept was last [demanded](crate::Demand).
    pub demands: BTreeMap<Kind, u64>,
    /// How many rows the groups want [indexed](crate::State::indexed_rows), and how often they have said so.
    // All by default, so that nothing is packed. Packing makes an old trip about a twentieth of its size on disk, and shortens
    // handoffs likewise. It is off since a job on packed rows costs up to a hundred times as much. Turn it on once handoffs
    // take too long, and old trips are seldom asked about.
    // See journal/packs.md.
    pub indexed_rows: Option<(Option<u64>, u64)>,
    /// The members who have raised the alarm for the open registration, or jointly for the next.
    pub alarmed: BTreeSet<PublicKey>,
    /// If the last registration was [cut short](crate::State::is_in_haste): the last that was not. Whoever answered that is still waited for.
    pub last_full_registration: Option<u64>,
    /// If it was, when it opened.
    pub short_registration: Option<Opening>,
    /// Recent times, each with the size of the [fullest](crate::State::filling) partition then.
    pub sizes: Vec<(u64, u64)>,
    /// Its bytes follow those of the partitions.
    #[borsh(skip)]
    pub third: Third,
}

impl Extension {
    pub fn under(rules: Rules) -> Self {
        Self { rules, ..Self::default() }
    }
}

/// Fields that begin and end with a partition or a committee lie in those. Their bytes come last, and only under later rules.
impl Partition {
    pub(super) fn write_extension(&self, rules: Rules, writer: &mut impl Write) -> io::Result<()> {
        self.row_groups.groups.serialize(writer)?;
        let packs = (self.packing.clone(), self.retired.packs());
        match rules.has(Feature::FourthSection) {
            true => sparse::write(&(packs, self.row_groups.first, self.retiring.clone()), writer)?,
            false => sparse::write(&packs, writer)?,
        }
        self.summaries.serialize(writer)?;
        self.custodies().try_for_each(|custody| custody.derived.serialize(writer))
    }

    pub(super) fn read_extension(&mut self, rules: Rules, reader: &mut impl Read) -> io::Result<()> {
        self.row_groups.groups = BorshDeserialize::deserialize_reader(reader)?;
        let retired: Ranges;
        match rules.has(Feature::FourthSection) {
            true => ((self.packing, retired), self.row_groups.first, self.retiring) = sparse::read(reader)?,
            false => (self.packing, retired) = sparse::read(reader)?,
        }
        self.set_retired(&retired);
        self.summaries = BorshDeserialize::deserialize_reader(reader)?;
        for custody in self.custodies_mut() {
            custody.derived = BorshDeserialize::deserialize_reader(reader)?;
        }
        Ok(())
    }
}
