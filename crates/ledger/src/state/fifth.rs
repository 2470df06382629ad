//! The state's section for all that came with rules 5. Under earlier rules it takes no bytes.
//!
//! A new field of the whole state goes in [`Fifth`]. One that begins and ends with a partition, a committee or a job goes in that,
//! with `#[borsh(skip)]`, and is added to both functions here. [`State::begin_rules_5`] gives either its first value.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

use super::State;

/// Under earlier rules every field must keep its default.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fifth {
    /// The nodes that may have fragments of slots that are no longer theirs.
    pub passed: Arc<BTreeMap<PublicKey, crate::Passed>>,
    /// The slots that go back to each absent node, if it returns.
    pub lent: Arc<BTreeMap<PublicKey, super::slotting::Loan>>,
    pub heirlooms: Arc<super::heirlooms::Words>,
    pub returns: super::returning::Returns,
    /// The standing study of each run that has held a sample, by the run's version.
    pub sampled_runs: Arc<std::collections::BTreeMap<crate::Position, crate::JobId>>,
    /// Only where there are editions, and the pool is too large to list its drivers.
    pub uploaders: Arc<crate::uploaders::Sketch>,
}

impl State {
    /// Works out, at the switch, what earlier rules did not keep, and mends what they kept wrongly.
    pub(super) fn begin_rules_5(&mut self) {
        self.mend_slots();
        self.recall_earlier_versions();
        self.drop_stale_figures();
        self.partitions.iter_mut().map(Arc::make_mut).for_each(|partition| partition.sizes.add(partition.extent));
    }

    pub(super) fn write_fifth(&self, writer: &mut impl Write) -> io::Result<()> {
        crate::sparse::write(&self.fifth, writer)?;
        crate::sparse::write(&self.jobs.extension.used_up.earlier, writer)?;
        self.partitions().try_for_each(|partition| partition.sizes.serialize(writer))?;
        self.jobs.write_deferrals(writer)
    }

    pub(super) fn read_fifth(&mut self, reader: &mut impl Read) -> io::Result<()> {
        self.fifth = crate::sparse::read(reader)?;
        Arc::make_mut(&mut self.jobs).extension.used_up.earlier = crate::sparse::read(reader)?;
        for partition in &mut self.partitions {
            Arc::make_mut(partition).sizes = BorshDeserialize::deserialize_reader(reader)?;
        }
        Arc::make_mut(&mut self.jobs).read_deferrals(reader)
    }
}
