//! The folder and the key that its segments are encrypted under.

use std::sync::{Arc, Mutex};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ledgerline_sharing::{Digest, Seed};
use zeroize::Zeroizing;

use crate::disk::{Disk, DiskFile, if_found};
use crate::error::Fault;
use crate::file_name::FileName;
use crate::layout::{Head, TAG};
use crate::{Error, lock};

/// The key and its hash.
const KEY_FILE: usize = 64;

pub(crate) struct Vault {
    pub disk: Arc<dyn Disk>,
    key: Mutex<Option<Seed>>,
}

impl Vault {
    /// Reads the key, or makes one if the folder is `empty`.
    pub fn open(disk: Arc<dyn Disk>, empty: bool) -> Result<Self, Error> {
        let key = if empty { make_key(&disk)? } else { read_key(&*disk)? };
        Ok(Self { disk, key: Mutex::new(Some(key)) })
    }

    /// The cipher of the segment that begins with `head`.
    pub fn cipher(&self, head: &Head) -> Result<Cipher, Error> {
        let key = lock(&self.key).as_ref().ok_or(Error::Erased)?.derive(&("segment", head));
        Ok(Cipher(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key.0).expect("a seed is 32 bytes"))))
    }

    /// Writes the key again where it lies, if its file no longer gives it.
    pub fn mend(&self) -> Result<(), Error> {
        let Some(key) = lock(&self.key).clone() else { return Ok(()) };
        match read_key(&*self.disk) {
            Ok(found) if found.0 == key.0 => Ok(()),
            Ok(_) | Err(Error::KeyLost) => {
                write_key(&*self.disk.create(&FileName::Key.to_string())?, &key)?;
                Ok(self.disk.sync()?)
            }
            Err(error) => Err(error),
        }
    }

    pub fn check_alive(&self) -> Result<(), Error> {
        lock(&self.key).as_ref().map(drop).ok_or(Error::Erased)
    }

    pub fn forget_key(&self) {
        *lock(&self.key) = None;
    }
}

fn key_check(key: &Seed) -> Digest {
    Digest::of("store key", key)
}

fn make_key(disk: &Arc<dyn Disk>) -> Result<Seed, Error> {
    let key = Seed::fresh();
    let partial = Partial::create(disk)?;
    write_key(&*partial.file, &key)?;
    partial.rename(FileName::Key)?;
    Ok(key)
}

fn write_key(file: &dyn DiskFile, key: &Seed) -> Result<(), Error> {
    file.write(0, &Zeroizing::new([key.0, key_check(key).0].concat()))?;
    Ok(file.sync()?)
}

fn read_key(disk: &dyn Disk) -> Result<Seed, Error> {
    let (mut key, mut check) = (Seed([0; 32]), Digest::default());
    let read = disk.open(&FileName::Key.to_string()).and_then(|file| {
        file.read(0, &mut key.0)?;
        file.read(32, &mut check.0)
    });
    match read.map_err(Fault::from) {
        Ok(()) if key_check(&key) == check => Ok(key),
        Ok(()) | Err(Fault::Rot) => Err(Error::KeyLost),
        Err(Fault::Other(error)) => Err(error),
    }
}

/// Overwrites the key where it lies, and only then deletes the files that it unlocked.
pub(crate) fn erase(disk: &dyn Disk) -> Result<(), Error> {
    let key = FileName::Key.to_string();
    if if_found(disk.open(&key))?.is_some() {
        let file = disk.create(&key)?;
        file.write(0, &[0; KEY_FILE])?;
        file.sync()?;
    }
    for (name, _) in disk.list()? {
        if FileName::parse(&name).is_some() {
            if_found(disk.remove(&name))?;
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
    name: Option<String>,
}

impl Partial {
    pub fn create(disk: &Arc<dyn Disk>) -> Result<Self, Error> {
        let name = FileName::fresh_partial().to_string();
        Ok(Self { file: disk.create(&name)?, disk: disk.clone(), name: Some(name) })
    }

    /// The new name is durable only once the folder has been synced.
    pub fn rename(mut self, to: FileName) -> Result<(), Error> {
        if let Some(name) = &self.name {
            self.disk.rename(name, &to.to_string())?;
        }
        self.name = None;
        Ok(())
    }
}

impl Drop for Partial {
    fn drop(&mut self) {
        if let Some(name) = &self.name {
            // If this fails too, the next opening of the store deletes it.
            let _ = self.disk.remove(name);
        }
    }
}
