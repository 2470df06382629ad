//! Writes the first inputs of each fuzz target into the folder given.

use std::path::PathBuf;

use anyhow::Context;
use bytes::Bytes;
use ledgerline_lab::fuzz::{self, RECORDINGS};
use ledgerline_sharing::{Digest, Prg, Seed};

fn main() -> anyhow::Result<()> {
    let folder = PathBuf::from(std::env::args().nth(1).context("usage: corpus FOLDER")?);
    let mut coins = Prg::new(&Seed([0; 32]));
    let mut choices = |len| Vec::from_iter((0..32).map(|_| Bytes::copy_from_slice(&coins.bytes::<2048>()[..len])));
    let traffic = RECORDINGS.iter().flat_map(|recording| &recording.envelopes).map(|envelope| envelope.encode());
    let corpora = [
        ("envelope", traffic.collect()),
        ("upload", fuzz::uploads()),
        ("verdict", choices(128)),
        ("live", choices(2048)),
        ("question", choices(96)),
    ];
    for (target, inputs) in corpora {
        let folder = folder.join(target);
        std::fs::create_dir_all(&folder)?;
        inputs
            .iter()
            .try_for_each(|input| std::fs::write(folder.join(Digest::of("input", input).to_string()), input))?;
    }
    Ok(())
}
