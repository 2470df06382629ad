//! An encoding for parts of the state that most networks never use. One that has its default takes a byte.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) fn write<T: BorshSerialize + Default + PartialEq>(part: &T, writer: &mut impl Write) -> io::Result<()> {
    Some(part).filter(|part| **part != T::default()).serialize(writer)
}

pub(crate) fn read<T: BorshDeserialize + Default>(reader: &mut impl Read) -> io::Result<T> {
    Ok(Option::deserialize_reader(reader)?.unwrap_or_default())
}
