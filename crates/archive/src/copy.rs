//! A whole copy of the archive: a folder with a file for each object, from which lost fragments can be made again. It is useless
//! without the committees' keys, so anybody may keep one.

use ledgerline_disk::{Dir, Found, Result};

use crate::store::unknown_format;
use crate::{Header, Name, Object};

/// A folder of objects. Every call blocks.
///
/// To keep it up, [fetch](crate::Archive::fetch) each object of the catalogues that it lacks. To reseed the network,
/// [put](crate::Archive::put) each into the slots that a census finds without it.
pub struct WholeCopy(Dir);

impl WholeCopy {
    /// The copy in a folder.
    pub fn new(dir: Dir) -> Self {
        Self(dir)
    }

    /// The objects that have files, in order. They have not been read.
    pub fn names(&self) -> Result<Vec<Name>> {
        Ok(self.0.list()?.iter().filter_map(|file| Name::parse(&file.name)).collect())
    }

    /// Writes an object, over any damaged file of it, and waits for the disk.
    pub fn add(&self, object: &Object) -> Result<()> {
        let bytes = borsh::to_vec(&(object.header().encode(), object.bytes())).expect("a vector accepts every write");
        self.0.replace(object.header().name().to_string(), &bytes)
    }

    /// Reads an object from the disk itself. It is sound only if it gives every fragment that its name commits to.
    pub fn read(&self, name: &Name) -> Result<Found<Object>> {
        let Some(file) = self.0.read_back(name.to_string())? else { return Ok(Found::Absent) };
        let Ok((header, bytes)) = borsh::from_slice::<(Vec<u8>, Vec<u8>)>(&file) else { return Ok(Found::Damaged) };
        if Header::is_of_unknown_format(name, &header) {
            return Err(unknown_format(&self.0, name));
        }
        let object = Header::decode(name, &header).and_then(|header| Object::rebuild(&header, &bytes).ok());
        Ok(object.map_or(Found::Damaged, Found::Sound))
    }

    /// Those of some objects that it could not reseed, since their files are absent or damaged.
    pub fn lacking(&self, names: &[Name]) -> Result<Vec<Name>> {
        let lacks = |name: &Name| Ok((!matches!(self.read(name)?, Found::Sound(_))).then_some(*name));
        names.iter().map(lacks).filter_map(Result::transpose).collect()
    }
}
