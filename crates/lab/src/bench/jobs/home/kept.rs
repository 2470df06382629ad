//! What a later run needs beside a kept committee's folders: its trips in the clear, and the options that chose them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

use super::{Options, Part};
use crate::bench::jobs::pool::Pool;

const FILE: &str = "pool";

pub struct Kept {
    folder: PathBuf,
    options: String,
}

impl Kept {
    pub fn new(folder: &Path, options: &Options) -> anyhow::Result<Self> {
        let Options { committee, rows, cities, seed, measure, .. } = options;
        ensure!(
            measure.iter().all(|part| matches!(part, Part::Status | Part::Receipt | Part::Jobs)),
            "with --keep, --measure may name only status, receipt and jobs"
        );
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let seed = seed.context("--keep needs --seed")?;
        let options = format!("--committee {committee} --rows {rows} --cities {cities} --seed {seed}");
        Ok(Self { folder: folder.into(), options })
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
