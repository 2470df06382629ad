//! `ledgerline key`: everybody makes their own key, and hands out only its public half.

use std::path::{Path, PathBuf};

use clap::Subcommand;
use ledgerline_client::files;
use ledgerline_committee::SigningKey;
use serde_json::json;

use crate::{Failure, Output};

#[derive(Subcommand)]
pub enum Command {
    /// Make a key for a member group, an analyst or the enrolment of drivers, and print its public half
    New { file: PathBuf },
    /// Print the public half of a key
    Show { file: PathBuf },
}

impl Command {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let key = match self {
            Self::New { file } => SigningKey::new(&files::create_key(&file).map_err(Failure::bad_input)?),
            Self::Show { file } => read(&file)?,
        };
        output.record(&json!({"key": key.public().to_string()}));
        output.say(key.public());
        Ok(())
    }
}

pub fn read(file: &Path) -> Result<SigningKey, Failure> {
    files::read_key(file).map(|seed| SigningKey::new(&seed)).map_err(Failure::bad_input)
}
