//! How far a call for the next rules has come, for `status` and the status page.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use ledgerline_ledger::State;
use serde::Serialize;

/// The groups' call, and who is ready for it.
#[derive(Serialize)]
pub struct Upgrade {
    rules: u16,
    due_ms: Option<u64>,
    ready: Vec<String>,
    /// The other nodes that are present.
    not_ready: Vec<String>,
}

impl Upgrade {
    /// The one that is under way, if any is.
    pub fn of(state: &State) -> Option<Self> {
        let (proposal, roster) = (state.proposal()?, state.roster());
        let [ready, not_ready] = [true, false].map(|ready| {
            let present = roster.nodes().map(|node| node.id).filter(|id| !roster.is_absent(id));
            present.filter(|id| proposal.is_ready(id) == ready).map(|id| id.to_string()).collect()
        });
        Some(Self { rules: state.rules().next().0, due_ms: proposal.due_ms, ready, not_ready })
    }
}

/// An upgrade's time, in words.
pub fn when_to_switch(unix_ms: u64) -> String {
    /// The last day that can be written.
    const LATEST_MS: u64 = 253_402_214_400_000;
    match unix_ms.min(LATEST_MS) {
        0 => "once enough nodes are ready".into(),
        ms => format!("at {}", humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(ms))),
    }
}

impl fmt::Display for Upgrade {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (ready, all) = (self.ready.len(), self.ready.len() + self.not_ready.len());
        write!(f, "{ready} of {all} nodes are ready for rules {}. ", self.rules)?;
        match self.due_ms {
            Some(due_ms) => write!(f, "They switch {}.", when_to_switch(due_ms)),
            None => write!(f, "It takes four fifths, of the council too, and two thirds of each committee."),
        }
    }
}
