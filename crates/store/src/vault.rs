//! The folder and the key that its segments are encrypted under.

use std::sync::{Arc, Mutex};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ledgerline_sharing::Seed;

use crate::disk::{Disk, DiskFile};
use crate::error::Fault;
use crate::file_name::FileName;
use crate::key::{self, KeyFiles};
use crate::layout::{Head, TAG};
use crate::{Error, lock};

pub(crate) struct Vault {
    pub disk: Arc<dyn Disk>,
    key: Mutex<Option<Seed>>,
    key_files: Mutex<KeyFiles>,
}

impl Vault {
    /// Reads the key, or makes one if the folder is `empty` and has none.
    pub fn open(disk: Arc<dyn Disk>, empty: bool) -> Result<Self, Error> {
        let (key_files, key) = KeyFiles::open(&*disk, empty)?;
        Ok(Self { disk, key: Mutex::new(Some(key)), key_files: key_files.into() })
    }

    /// The cipher of the segment that begins with `head`.
    pub fn cipher(&self, head: &Head) -> Result<Cipher, Error> {
        let key = lock(&self.key).as_ref().ok_or(Error::Erased)?.derive(&("segment", head));
        Ok(Cipher(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key.0).expect("a seed is 32 bytes"))))
    }

    /// Writes the key again where it lies, in each file that no longer gives it.
    pub fn mend(&self) -> Result<(), Error> {
        let Some(key) = lock(&self.key).clone() else { return Ok(()) };
        lock(&self.key_files).mend(&*self.disk, &key)
    }

    pub fn check_alive(&self) -> Result<(), Error> {
        lock(&self.key).as_ref().map(drop).ok_or(Error::Erased)
    }

    pub fn forget_key(&self) {
        *lock(&self.key) = None;
    }
}

/// Overwrites the key where it lies, and only then deletes the files that it unlocked.
pub(crate) fn erase(disk: &dyn Disk) -> Result<(), Error> {
    key::destroy(disk)?;
    for (name, _) in disk.list()? {
        if FileName::parse(&name).is_some() {
            disk.remove(&name)?;
        }
    }
    Ok(disk.sync()?)
}

/// AES-256-GCM under one segment's key. A segment is written once, so an offset is never a nonce twice.
pub(crate) struct Cipher(LessSafeKey);

impl Cipher {
    /// Encrypts `bytes` in place, and returns their tag.
    pub fn encrypt(&self, offset: u64, bytes: &mut [u8]) -> [u8; TAG] {
        let tag = self.0.seal_in_place_separate_tag(nonce(offset), Aad::empty(), bytes);
        tag.expect("a piece is under 64 GB").as_ref().try_into().expect("GCM's tag is 16 bytes")
    }

    /// Decrypts in place `bytes`, which end in their tag.
    pub fn decrypt(&self, offset: u64, bytes: &mut [u8]) -> Result<(), Fault> {
        self.0.open_in_place(nonce(offset), Aad::empty(), bytes).map(drop).map_err(|_| Fault::Rot)
    }
}

fn nonce(offset: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// A file being written. It is deleted unless it gets a real name.
pub(crate) struct Partial {
    pub file: Box<dyn DiskFile>,
    disk: Arc<dyn Disk>,
    pub name: FileName,
    is_renamed: bool,
}

impl Partial {
    pub fn create(disk: &Arc<dyn Disk>) -> Result<Self, Error> {
        let name = FileName::fresh_partial();
        Ok(Self { file: disk.create(&name.to_string())?, disk: disk.clone(), name, is_renamed: false })
    }

    /// The new name is durable only once the folder has been synced.
    pub fn rename(mut self, to: FileName) -> Result<(), Error> {
        self.disk.rename(&self.name.to_string(), &to.to_string())?;
        self.is_renamed = true;
        Ok(())
    }
}

impl Drop for Partial {
    fn drop(&mut self) {
        if !self.is_renamed {
            // If this fails too, the next opening of the store deletes it.
            let _ = self.disk.remove(&self.name.to_string());
        }
    }
}
