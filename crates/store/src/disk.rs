//! All that the store asks of a folder, so that tests can put in its place one that fills up and loses power.

use std::io;

use ledgerline_disk::{Dir, File};

/// One folder of files. Each call is the [`Dir`]'s of that meaning.
pub(crate) trait Disk: Send + Sync {
    /// The name and length of every file.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;
    /// Opens a file to read, unless it is absent.
    fn open(&self, name: &str) -> io::Result<Option<Box<dyn DiskFile>>>;
    /// Opens a file to write, making it if need be.
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Deletes a file, if it is there.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes the folder's names durable.
    fn sync(&self) -> io::Result<()>;
}

pub(crate) trait DiskFile {
    fn length(&self) -> io::Result<u64>;
    /// Returns false if the file ends first.
    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<bool>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes the file's bytes durable.
    fn sync(&self) -> io::Result<()>;
    /// Has the next reads go to the disk.
    fn drop_cache(&self) {}
}

impl Disk for Dir {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(Dir::list(self)?.into_iter().map(|entry| (entry.name, entry.length)).collect())
    }

    fn open(&self, name: &str) -> io::Result<Option<Box<dyn DiskFile>>> {
        Ok(self.file(name)?.map(|file| Box::new(file) as _))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(self.file_to_write(name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(Dir::rename(self, from, to)?)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(Dir::remove(self, name)?)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(Dir::sync(self)?)
    }
}

impl DiskFile for File {
    fn length(&self) -> io::Result<u64> {
        Ok(File::length(self)?)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<bool> {
        Ok(self.read_at(offset, bytes)?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        Ok(self.write_at(offset, bytes)?)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(File::sync(self)?)
    }

    fn drop_cache(&self) {
        File::drop_cache(self);
    }
}
