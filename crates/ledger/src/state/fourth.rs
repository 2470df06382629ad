//! The state's section for all that came with rules 4. Under earlier rules it takes no bytes.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::State;
use super::guessing::Guesses;
use super::slotting::Slotting;
use crate::cover::Cover;

/// Under earlier rules every field must keep its default.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fourth {
    /// Only where exclusions wait for each other, and there are no editions.
    #[borsh(serialize_with = "crate::sparse::write", deserialize_with = "crate::sparse::read")]
    pub cover: Arc<Cover>,
    #[borsh(serialize_with = "crate::sparse::write", deserialize_with = "crate::sparse::read")]
    pub slotting: Arc<Slotting>,
    /// How old a batch must be before it is archived, if the network [archives](State::archiving).
    pub archive_after_ms: Option<u64>,
    #[borsh(serialize_with = "crate::sparse::write", deserialize_with = "crate::sparse::read")]
    pub guesses: Arc<Guesses>,
    /// Only where there are editions.
    #[borsh(serialize_with = "crate::sparse::write", deserialize_with = "crate::sparse::read")]
    pub samples: Arc<crate::sample::Samples>,
    /// By the standing study's job.
    pub series: Arc<std::collections::BTreeMap<crate::JobId, crate::Series>>,
}

impl State {
    /// Works out, at the switch, what earlier rules did not keep.
    pub(super) fn begin_rules_4(&mut self) {
        self.make_summaries_stand();
        self.fourth.cover = Cover::after(self.widest().batches).into();
    }

    pub(super) fn write_fourth(&self, writer: &mut impl Write) -> io::Result<()> {
        crate::sparse::write(&self.fourth, writer)?;
        self.archiving().map_or(Ok(()), |_| self.jobs.write_readings(writer))?;
        let mut summarised = self.partitions().filter(|it| it.summaries.has_begun());
        summarised.try_for_each(|partition| partition.summaries.fourth.serialize(writer))?;
        crate::sparse::write(&self.jobs.reserve, writer)?;
        crate::sparse::write(&self.jobs.revisable, writer)?;
        let mut archiving = self.partitions().filter(|_| self.archiving().is_some());
        archiving.try_for_each(|partition| partition.archive.serialize(writer))
    }

    pub(super) fn read_fourth(&mut self, reader: &mut impl Read) -> io::Result<()> {
        self.fourth = crate::sparse::read(reader)?;
        if self.fourth.archive_after_ms.is_some() {
            Arc::make_mut(&mut self.jobs).read_readings(reader)?;
        }
        for partition in self.partitions.iter_mut().filter(|it| it.summaries.has_begun()) {
            Arc::make_mut(partition).summaries.fourth = BorshDeserialize::deserialize_reader(reader)?;
        }
        Arc::make_mut(&mut self.jobs).reserve = crate::sparse::read(reader)?;
        Arc::make_mut(&mut self.jobs).revisable = crate::sparse::read(reader)?;
        for partition in self.partitions.iter_mut().filter(|_| self.fourth.archive_after_ms.is_some()) {
            Arc::make_mut(partition).archive = BorshDeserialize::deserialize_reader(reader)?;
        }
        Ok(())
    }
}
