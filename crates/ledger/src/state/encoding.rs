//! A state's bytes: those of the first release. Later rules put the [`Extension`] before them, and their own sections after.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::State;
use super::extension::Extension;
use super::fifth::Fifth;
use super::fourth::Fourth;
use super::third::Third;
use crate::{Feature, Position, Rules};

/// Stands where the position would, and says that an extension comes first.
const EXTENDED: Position = Position(u64::MAX);

impl State {
    /// Whether its bytes hold all of it. If not, a node that starts from a snapshot parts from those that replay the blocks.
    pub fn survives_encoding(&self) -> bool {
        borsh::to_vec(self).and_then(|bytes| borsh::from_slice(&bytes)).is_ok_and(|decoded: Self| decoded == *self)
    }
}

impl BorshSerialize for State {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.has(Feature::Extension) {
            debug_assert!(self.extension == Extension::under(Rules::FIRST), "a snapshot would lose this");
        } else {
            (EXTENDED, &self.extension).serialize(writer)?;
        }
        (self.position, self.changed_ms, self.marked, &self.clock, &self.landmarks, &self.registrations)
            .serialize(writer)?;
        (&self.roster, &self.cities, &self.council, &self.partitions, &self.searches).serialize(writer)?;
        (&self.growth, &self.jobs, &self.exclusions, &self.verdicts, &self.witnesses, &self.public)
            .serialize(writer)?;
        if self.has(Feature::Extension) {
            self.jobs.extension.serialize(writer)?;
        }
        let mut extended = self.partitions.iter().filter(|_| self.has(Feature::Extension));
        extended.try_for_each(|partition| partition.write_extension(self.rules(), writer))?;
        if self.has(Feature::ThirdSection) {
            self.extension.third.serialize(writer)?;
            self.jobs.contributors().try_for_each(|it| it.others.serialize(writer))?;
        } else {
            debug_assert!(self.extension.third == Third::default(), "a snapshot would lose this");
        }
        if self.has(Feature::FourthSection) {
            self.write_fourth(writer)?;
        } else {
            debug_assert!(self.fourth == Fourth::default(), "a snapshot would lose this");
        }
        if self.has(Feature::FifthSection) {
            self.write_fifth(writer)?;
        } else {
            debug_assert!(self.fifth == Fifth::default(), "a snapshot would lose this");
        }
        Ok(())
    }
}

impl BorshDeserialize for State {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (extension, position) = match read(reader)? {
            EXTENDED => (read_extension(reader)?, read(reader)?),
            position => (Extension::under(Rules::FIRST), position),
        };
        let mut state = Self {
            extension,
            position,
            changed_ms: read(reader)?,
            marked: read(reader)?,
            clock: read(reader)?,
            landmarks: read(reader)?,
            registrations: read(reader)?,
            roster: read(reader)?,
            cities: read(reader)?,
            council: read(reader)?,
            partitions: read(reader)?,
            searches: read(reader)?,
            growth: read(reader)?,
            jobs: read(reader)?,
            exclusions: read(reader)?,
            verdicts: read(reader)?,
            witnesses: read(reader)?,
            public: read(reader)?,
            fourth: Fourth::default(),
            fifth: Fifth::default(),
        };
        if state.has(Feature::Extension) {
            Arc::make_mut(&mut state.jobs).extension = read(reader)?;
            let rules = state.rules();
            state.partitions.iter_mut().try_for_each(|it| Arc::make_mut(it).read_extension(rules, reader))?;
        }
        if state.has(Feature::ThirdSection) {
            state.extension.third = read(reader)?;
            for contributors in Arc::make_mut(&mut state.jobs).contributors_mut() {
                contributors.others = read(reader)?;
            }
        }
        if state.has(Feature::FourthSection) {
            state.read_fourth(reader)?;
        }
        if state.has(Feature::FifthSection) {
            state.read_fifth(reader)?;
        }
        Ok(state)
    }
}

fn read<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

fn read_extension(reader: &mut impl Read) -> io::Result<Extension> {
    match read::<Rules>(reader)? {
        rules if Rules::FIRST < rules && rules <= Rules::current() => read(&mut borsh::to_vec(&rules)?.chain(reader)),
        rules => Err(io::Error::new(io::ErrorKind::InvalidData, format!("the state is of rules {rules}"))),
    }
}
