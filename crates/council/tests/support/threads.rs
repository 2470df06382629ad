//! A council whose members run in this process, on real sockets and disks.

use std::fs;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ledgerline_council::{Blocks, CertifiedBlock, Config, Convened, Council, GroupKey, Opening, found};
use tempfile::TempDir;
use tokio::time::timeout;

use crate::plan;

pub const DEADLINE: Duration = Duration::from_secs(120);

pub struct Threads {
    pub group: GroupKey,
    /// Every block that any member has delivered so far.
    pub log: Vec<CertifiedBlock>,
    members: Vec<Option<Seat>>,
    folder: TempDir,
    adjust: fn(Config) -> Config,
}

struct Seat {
    council: Council,
    blocks: Blocks,
    next_height: u64,
}

impl Threads {
    /// Founds a council, and starts all of its members.
    pub async fn found(size: usize) -> Self {
        Self::found_with(size, |config| config).await
    }

    /// The same, with other settings.
    pub async fn found_with(size: usize, adjust: fn(Config) -> Config) -> Self {
        let folder = TempDir::new().unwrap();
        let configs: Vec<_> = (0..size).map(|index| plan::config(folder.path(), size, index)).collect();
        let keys = timeout(DEADLINE, join_all(configs.iter().map(found))).await.expect("founding stalled");
        let keys: Vec<_> = keys.into_iter().map(Result::unwrap).collect();
        assert!(keys.iter().all(|key| *key == keys[0]));
        let mut council =
            Self { group: keys[0], log: Vec::new(), members: (0..size).map(|_| None).collect(), folder, adjust };
        for index in 0..size {
            council.start(index, 1).await;
        }
        council
    }

    pub fn config(&self, index: usize) -> Config {
        (self.adjust)(plan::config(self.folder.path(), self.members.len(), index))
    }

    pub async fn start(&mut self, index: usize, from_height: u64) {
        self.start_as(self.config(index), index, from_height);
    }

    pub fn start_as(&mut self, config: Config, index: usize, from_height: u64) {
        let convened = Convened::resume(config, self.group).unwrap();
        let (council, blocks) = convened.open(Opening::genesis(&self.group), from_height);
        self.members[index] = Some(Seat { council, blocks, next_height: from_height });
    }

    pub async fn stop(&mut self, index: usize) {
        self.members[index].take().unwrap().council.stop().await;
    }

    /// Has a member's blocks read as they come, and thrown away.
    pub fn start_reading(&mut self, index: usize) {
        let seat = self.members[index].as_mut().unwrap();
        let mut blocks = std::mem::replace(&mut seat.blocks, tokio::sync::mpsc::channel(1).1.into());
        tokio::spawn(async move { while blocks.next().await.is_some() {} });
    }

    /// Copies a stopped member's folder.
    pub fn back_up(&self, index: usize) {
        let folder = self.config(index).folder;
        assert!(
            Command::new("cp").arg("-r").arg(&folder).arg(folder.with_extension("old")).status().unwrap().success()
        );
    }

    /// Puts the copy in its place.
    pub fn restore(&self, index: usize) {
        let folder = self.config(index).folder;
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(folder.with_extension("old"), folder).unwrap();
    }

    pub fn member(&self, index: usize) -> &Council {
        &self.members[index].as_ref().unwrap().council
    }

    /// A member's next block, which must be certified, next in line, and what the others delivered at its height.
    pub async fn next(&mut self, index: usize) -> CertifiedBlock {
        let seat = self.members[index].as_mut().unwrap();
        let certified = timeout(DEADLINE, seat.blocks.next()).await.expect("the council has stalled").unwrap();
        let header = certified.block.header;
        certified.verify(&self.group).unwrap();
        assert_eq!(header.height, seat.next_height);
        seat.next_height += 1;
        if let Some(known) = self.log.get(header.height as usize - 1) {
            assert_eq!(known.block, certified.block);
        } else {
            let parent = self.log.last().map(|parent| parent.block.header);
            assert!(parent.is_none_or(|parent| header.follows(&parent) && parent.time_ms < header.time_ms));
            self.log.push(certified.clone());
        }
        certified
    }

    /// Reads a member's blocks until all of `entries` have come.
    pub async fn wait_for(&mut self, index: usize, entries: &[Bytes]) {
        let mut missing = entries.to_vec();
        let wait = async {
            while !missing.is_empty() {
                let block = self.next(index).await.block;
                missing.retain(|entry| !block.entries.contains(entry));
            }
        };
        timeout(DEADLINE, wait).await.expect("an entry never became final");
    }

    /// Submits an entry to a member, and waits for that member to deliver it.
    pub async fn commit(&mut self, index: usize, entry: impl Into<Bytes>) {
        let entry = entry.into();
        self.member(index).submit(entry.clone()).unwrap();
        self.wait_for(index, &[entry]).await;
    }
}
