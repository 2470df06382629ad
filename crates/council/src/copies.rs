//! A small private file that is kept twice. The log would stop if f+1 members each lost one bit of their only copy.

use ledgerline_disk::{Dir, Found, Result};
use zeroize::Zeroizing;

pub fn second(name: &str) -> String {
    format!("{name}.copy")
}

/// Reads the first copy that `is_sound`, and mends the other from it.
pub fn read(folder: &Dir, name: &str, is_sound: fn(&[u8]) -> bool) -> Result<Found<Zeroizing<Vec<u8>>>> {
    let read = |name: &str| folder.read(name).map(|found| found.map(Zeroizing::new));
    let (bytes, to_mend) = match (read(name), read(&second(name))) {
        (Ok(Some(first)), copy) if is_sound(&first) => {
            let differs = copy.is_ok_and(|copy| copy.as_ref() != Some(&first));
            (first, differs.then(|| second(name)))
        }
        (first, copy) => match copy?.filter(|copy| is_sound(copy)) {
            Some(copy) => (copy, Some(name.to_owned())),
            None => return Ok(first?.map_or(Found::Absent, |_| Found::Damaged)),
        },
    };
    if let Some(Err(error)) = to_mend.map(|name| folder.overwrite(name, &bytes)) {
        tracing::warn!(%error, "a council file has only one sound copy");
    }
    Ok(Found::Sound(bytes))
}

/// Writes both again if either is absent, or holds anything else.
pub fn mend(folder: &Dir, name: &str, bytes: &[u8]) -> Result<()> {
    let holds = |name: &str| Ok(folder.read(name)?.is_some_and(|found| *Zeroizing::new(found) == bytes));
    if holds(name)? && holds(&second(name))? { Ok(()) } else { write(folder, name, bytes) }
}

/// Replaces each copy in one step, and waits for the disk. The second is never older than the first, so it can stand in for it.
pub fn write(folder: &Dir, name: &str, bytes: &[u8]) -> Result<()> {
    folder.replace_privately(second(name), bytes)?;
    folder.replace_privately(name, bytes)
}
