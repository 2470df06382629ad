//! What a later run needs beside a kept committee's folders: its trips in the clear, and the options that chose them.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};

use super::{Options, Part};
use crate::bench::jobs::pool::Pool;

const FILE: &str = "pool";

pub struct Kept {
    pub folder: PathBuf,
    options: String,
}

impl Kept {
    pub fn new(folder: &Path, options: &Options) -> anyhow::Result<Self> {
        let Options { committee, rows, cities, seed, measure, charter, hard, .. } = options;
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let seed = seed.context("--keep needs --seed")?;
        let (hard, charter) = (if *hard { "--hard " } else { "" }, charter.join(" "));
        let options = format!("{hard}--committee {committee} --rows {rows} --cities {cities} --seed {seed} {charter}");
        let kept = Self { folder: folder.into(), options: options.trim().into() };
        if measure.iter().all(|part| matches!(part, Part::Status | Part::Receipt | Part::Jobs)) {
            return Ok(kept);
        }
        // The others lose members, so they get a copy.
        ensure!(kept.read()?.is_some(), "load the folder first, with a --measure of status, receipt or jobs");
        let copy = std::env::temp_dir().join("kept");
        ensure!(Command::new("cp").arg("-a").args([folder, &copy]).status()?.success(), "cannot copy the folder");
        Ok(Self { folder: copy, ..kept })
    }

    /// The trips that the committee holds, or none if the folder is empty.
    pub fn read(&self) -> anyhow::Result<Option<Pool>> {
        if fs::read_dir(&self.folder)?.next().is_none() {
            return Ok(None);
        }
        let folder = self.folder.display();
        let (options, pool): (String, Pool) = fs::read(self.folder.join(FILE))
            .and_then(|bytes| borsh::from_slice(&bytes))
            .with_context(|| format!("{folder} holds no fully loaded committee; empty it, or name another folder"))?;
        ensure!(options == self.options, "the committee in {folder} was loaded with {options}");
        Ok(Some(pool))
    }

    pub fn write(&self, pool: &Pool) -> anyhow::Result<()> {
        let draft = self.folder.join(FILE).with_extension("new");
        fs::write(&draft, borsh::to_vec(&(&self.options, pool))?)?;
        Ok(fs::rename(draft, self.folder.join(FILE))?)
    }
}
