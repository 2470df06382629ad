//! The state's last section, for all that rules 1 did not have. Under those it takes no bytes, so their checkpoints keep their hashes.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Position, Rules};

/// Under rules 1 every field but the first must keep its default.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extension {
    /// It comes first, since it says what follows.
    pub rules: Rules,
    /// The earlier rules, each with the position of the upgrade that ended it.
    pub ended: Vec<(Rules, Position)>,
}

impl Extension {
    pub fn under(rules: Rules) -> Self {
        Self { rules, ..Self::default() }
    }

    pub fn write(&self, writer: &mut impl Write) -> io::Result<()> {
        if self.rules > Rules::FIRST {
            return self.serialize(writer);
        }
        debug_assert!(*self == Self::under(Rules::FIRST), "a snapshot under rules 1 would lose this");
        Ok(())
    }

    /// Only the end of the input shows that there is none, so a state must come last in whatever holds it.
    pub fn read(reader: &mut impl Read) -> io::Result<Self> {
        let mut rest = Vec::new();
        if reader.read_to_end(&mut rest)? == 0 {
            return Ok(Self::under(Rules::FIRST));
        }
        match Rules::deserialize(&mut &rest[..])? {
            rules if Rules::FIRST < rules && rules <= Rules::CURRENT => borsh::from_slice(&rest),
            rules => Err(io::Error::new(io::ErrorKind::InvalidData, format!("the state is of rules {rules}"))),
        }
    }
}
