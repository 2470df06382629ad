//! Lying about what is held.

use std::collections::BTreeMap;
use std::fs::{self, DirEntry, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_committee::message::{Envelope, Message};
use ledgerline_committee::{Input, Place, Task};

use crate::sim::Tap;

/// Long enough for a batch to have been signed for.
const MEMORY: Duration = Duration::from_millis(500);

/// Empties every segment under a node's data folder, soon after it is written.
pub fn keep_losing(data: &Path) {
    loop {
        for file in segments(data) {
            let age = file.metadata().ok().filter(|it| it.len() > 0).and_then(|it| it.modified().ok()?.elapsed().ok());
            if age > Some(MEMORY) {
                _ = File::options().write(true).truncate(true).open(file.path());
            }
        }
        std::thread::sleep(MEMORY / 4);
    }
}

/// The same in the simulator, where files' times are not the clock's.
pub async fn keep_losing_in_virtual_time(data: PathBuf) {
    loop {
        let seen = Vec::from_iter(segments(&data).flat_map(|file| File::options().write(true).open(file.path())));
        tokio::time::sleep(MEMORY).await;
        seen.iter().for_each(|file| _ = file.set_len(0));
    }
}

fn segments(data: &Path) -> impl Iterator<Item = DirEntry> {
    let list = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten();
    let files = list(data.join("seats")).flat_map(move |seat| list(seat.path().join("shares")));
    files.filter(|it| !it.file_name().to_string_lossy().starts_with("key"))
}

/// Finds out what others hold by calling the roll itself, and offers the same.
pub struct Bragging {
    task: Arc<Task>,
    overheard: Vec<Input>,
    /// Its last answer to each coordinator.
    answers: BTreeMap<Place, Envelope>,
}

impl Bragging {
    const SERIAL: u32 = 1000;

    pub fn new(task: Arc<Task>) -> Self {
        Self { task, overheard: Vec::new(), answers: BTreeMap::new() }
    }

    fn boast(&self, mut answer: Envelope) -> Envelope {
        if let Message::Present { holdings, .. } = &mut answer.message {
            holdings.clone_from(&self.overheard);
        }
        answer
    }
}

impl Tap for Bragging {
    /// It holds its answer back until it has something to claim.
    fn outgoing(&mut self, envelope: Envelope) -> Vec<Envelope> {
        if !matches!(&envelope.message, Message::Present { holdings, .. } if holdings.is_empty()) {
            return vec![envelope];
        }
        self.answers.insert(envelope.to, envelope.clone());
        let call = Envelope { message: Message::Call { serial: Self::SERIAL }, ..envelope.clone() };
        let has_claim = !self.overheard.is_empty() || self.task.senders.is_some();
        vec![if has_claim { self.boast(envelope) } else { call }]
    }

    fn incoming(&mut self, envelope: &Envelope) -> Vec<Envelope> {
        match &envelope.message {
            Message::Present { serial: Self::SERIAL, holdings, .. } if !holdings.is_empty() => {
                self.overheard.clone_from(holdings);
                std::mem::take(&mut self.answers).into_values().map(|answer| self.boast(answer)).collect()
            }
            _ => Vec::new(),
        }
    }
}
