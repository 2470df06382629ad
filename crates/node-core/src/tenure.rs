//! Which seats a node has on its disk. The log's upkeep needs to know that, and nothing of what is in them.

use ledgerline_disk::{Dir, FileError};
use ledgerline_ledger::{Custody, Forebear, Origin, Partition, PartitionId, State};

use crate::Folder;
use crate::storage::SEATS;

/// One committee's time in charge of one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tenure {
    /// The partition.
    pub partition: PartitionId,
    /// How many committees were drawn for it before.
    pub number: u64,
}

impl Tenure {
    /// That of one of a partition's committees.
    pub fn of(partition: &Partition, custody: &Custody) -> Self {
        Self { partition: partition.id, number: custody.tenure }
    }

    /// Its folder at a node, unless that is absent.
    pub fn folder(self, node: &Folder) -> Result<Option<Dir>, FileError> {
        node.data_dir()?.folder(self.path())
    }

    /// Where that is in `data`.
    pub fn path(self) -> String {
        format!("{SEATS}/{}", self.folder_name())
    }

    /// Those that a node has a folder for.
    pub fn on_disk(node: &Folder) -> Result<Vec<Self>, FileError> {
        let Some(seats) = node.data_dir()?.folder(SEATS)? else { return Ok(Vec::new()) };
        Ok(seats.list()?.iter().filter_map(|folder| Self::parse(&folder.name)).collect())
    }

    /// The name of its folder in [`SEATS`].
    pub fn folder_name(self) -> String {
        format!("partition-{}-tenure-{}", self.partition, self.number)
    }

    fn parse(folder_name: &str) -> Option<Self> {
        let (partition, number) = folder_name.strip_prefix("partition-")?.split_once("-tenure-")?;
        Some(Self { partition: PartitionId(partition.parse().ok()?), number: number.parse().ok()? })
    }
}

impl From<Forebear> for Tenure {
    fn from(forebear: Forebear) -> Self {
        Self { partition: forebear.partition, number: forebear.tenure }
    }
}

impl From<Origin> for Tenure {
    fn from(origin: Origin) -> Self {
        Self { partition: origin.partition, number: origin.tenure }
    }
}

/// The seats on a node's disk whose committees a decree has dropped.
pub fn orphans(node: &Folder, state: &State) -> Result<Vec<Tenure>, FileError> {
    Ok(Tenure::on_disk(node)?.into_iter().filter(|it| state.is_orphan(it.partition, it.number)).collect())
}

/// Whether a node may have any. It must then keep the books too, for the committee before may have been the last that had them.
pub(crate) fn has_orphans(node: &Folder, state: &State) -> bool {
    state.seeks_heirs() && !orphans(node, state).is_ok_and(|orphans| orphans.is_empty())
}

/// Whether a node may have anything of any seat.
pub(crate) fn is_on_disk(node: &Folder) -> bool {
    !Tenure::on_disk(node).is_ok_and(|tenures| tenures.is_empty())
}
