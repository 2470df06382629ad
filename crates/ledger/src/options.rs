//! What a charter may ask for from rules 4 on.
//!
//! A network's name is the hash of its charter. So one without options has the bytes that it always had, and one with some says so in
//! a bit that no size of committee has.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Parameters;
use crate::archive::Archiving;

const HAS_OPTIONS: u32 = 1 << 31;

/// The founders' further choices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Options {
    /// Whether old rows are archived from the start. The groups can resolve on that later.
    pub archiving: Option<Archiving>,
    /// Whether a quarter of the drivers are kept for samples, likewise.
    pub reserves: bool,
}

impl BorshSerialize for Parameters {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let options = Some(self.options).filter(|options| *options != Options::default());
        (self.committee_size | options.map_or(0, |_| HAS_OPTIONS), self.epoch_ms, self.grace_ms).serialize(writer)?;
        (self.min_drivers, self.version_gap, self.edition_ms, self.reviewers).serialize(writer)?;
        (self.founding_nodes, self.partition_rows).serialize(writer)?;
        options.iter().try_for_each(|options| options.serialize(writer))
    }
}

impl BorshDeserialize for Parameters {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (size, epoch_ms, grace_ms) = <(u32, _, _)>::deserialize_reader(reader)?;
        let (min_drivers, version_gap, edition_ms, reviewers) = BorshDeserialize::deserialize_reader(reader)?;
        let (founding_nodes, partition_rows) = BorshDeserialize::deserialize_reader(reader)?;
        let options = (size & HAS_OPTIONS != 0).then(|| Options::deserialize_reader(reader)).transpose()?;
        if options == Some(Options::default()) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a charter without options does not list them"));
        }
        Ok(Self {
            committee_size: size & !HAS_OPTIONS,
            epoch_ms,
            grace_ms,
            min_drivers,
            version_gap,
            edition_ms,
            reviewers,
            founding_nodes,
            partition_rows,
            options: options.unwrap_or_default(),
        })
    }
}
