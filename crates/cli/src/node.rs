//! `ledgerline node`

use std::path::PathBuf;

use clap::Subcommand;
use ledgerline_node::Folder;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::recover::Draft;

/// A node computes and waits for its disk on other threads, which come and go.
pub const LINK_THREADS: usize = 2;

#[derive(Subcommand)]
pub enum Command {
    /// Run the node of a folder until it is killed. It logs JSON lines to stderr, as LEDGERLINE_LOG filters them
    Run { folder: PathBuf },
    /// Make the council's key together with its other founding members, and print it
    Found {
        folder: PathBuf,
        /// Found the council of this draft from `ledgerline recover draft`, not the network's first
        #[arg(long)]
        draft: Option<PathBuf>,
    },
    /// Have the node of a folder hand over its shares. Keep it running until its log says that it has
    Leave { folder: PathBuf },
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        log_to_stderr()?;
        match self {
            Self::Run { folder } => match ledgerline_node::run(Folder::new(folder)).await? {},
            Self::Leave { folder } => Folder::new(folder).leave()?,
            Self::Found { folder, draft } => {
                let folder = Folder::new(folder);
                let (term, members) = match draft {
                    Some(draft) => Draft::read(&draft).map(|draft| (draft.term, draft.members))?,
                    None => (0, folder.config()?.founders()),
                };
                println!("{}", ledgerline_node::found(&folder, term, &members).await?);
            }
        }
        Ok(())
    }
}

/// Has this process log JSON lines, as LEDGERLINE_LOG filters them.
pub fn log_to_stderr() -> anyhow::Result<()> {
    let usual = || Targets::new().with_default(Level::ERROR).with_target("ledgerline", Level::INFO);
    let filter = std::env::var("LEDGERLINE_LOG").map_or_else(|_| Ok(usual()), |text| text.parse())?;
    // On a full disk the complaint about a lost line could not be written either, and would panic.
    let lines = tracing_subscriber::fmt::layer().json().with_writer(std::io::stderr).log_internal_errors(false);
    tracing_subscriber::registry().with(lines.flatten_event(true)).with(filter).init();
    Ok(())
}
