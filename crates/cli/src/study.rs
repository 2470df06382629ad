//! `ledgerline study`

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use clap::Args;
use ledgerline_ledger::JobId;
use ledgerline_query::StudyFile;

use crate::analysis::{Asking, parse_job};
use crate::output::plain;
use crate::{Failure, Options};

/// Far more than the questions may take, to leave room for comments.
const MAX_FILE_BYTES: u64 = 1 << 20;

#[derive(Args)]
pub struct Study {
    /// TOML, with a [[question]] for each table: a name, and either sql, or a formula and perhaps where and se. At its top it may
    /// have saved = [FROM, TO], sample = "1/16", and every = "week" or "month"
    file: PathBuf,
    /// Put FILE's questions to the very trips of this earlier study. A study can be revised twice
    #[arg(long, value_name = "JOB", value_parser = parse_job, conflicts_with = "version")]
    again: Option<JobId>,
    #[command(flatten)]
    asking: Asking,
}

impl Study {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let unusable = |why| Failure::BadInput(plain(&format!("{}: {why}. Nothing was sent", self.file.display())));
        let StudyFile { heading, study } = self.read().map_err(unusable)?;
        self.asking.ask_under(options, &options.home()?, (heading, self.again), study).await
    }

    fn read(&self) -> anyhow::Result<StudyFile> {
        let mut text = String::new();
        File::open(&self.file)?.take(MAX_FILE_BYTES + 1).read_to_string(&mut text)?;
        anyhow::ensure!(text.len() as u64 <= MAX_FILE_BYTES, "a study's file may have at most {MAX_FILE_BYTES} bytes");
        Ok(StudyFile::from_toml(&text)?)
    }
}
