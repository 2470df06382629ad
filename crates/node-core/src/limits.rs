//! What a volunteer lets the node use.
//!
//! A node that simply stopped at a limit would take its shares with it. So it steps aside well before: it asks to be
//! relieved of its seats, and spends what is left on handing them over. If it is traffic that ran short, it then rests
//! until the month ends.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, Datelike};
use ledgerline_client::now_ms;
use ledgerline_disk::{FileError, Found};
use ledgerline_messages::wire;
use serde::{Deserialize, Serialize};

use crate::{Folder, Node, NodeError, blocking, lock};

/// The part of a limit at which the node steps aside.
pub(crate) const NEARLY: f64 = 0.8;
const PAUSE: Duration = Duration::from_secs(5);
const TRAFFIC: &str = "traffic";
const GIGABYTE: f64 = 1e9;
const USUAL_MEMORY_GB: f64 = 4.0;

/// The `[limits]` of `config.toml`. One that is left out does not apply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    /// The size of the node's data. At the limit itself it also refuses uploads and new sharings.
    // Off by default. It has the node ask to be relieved at 80%, before the disk fills; that gain was not measured. It
    // is off since only the volunteer knows what can be spared, and a node at its limit that nobody can replace leaves
    // its committee a holder short. Set it on a small or shared disk. See journal/bugs/K61-smaller-promises.md.
    pub disk_gb: Option<f64>,
    /// How fast it sends, its votes on the council aside.
    // Off by default. It leaves the rest of the line to the household; that gain was not measured. It is off since it
    // slows jobs and handoffs: with seven nodes at 20 Mbit/s, a job of 690 MB took 57 s. Set it on a line that is
    // shared. See journal/bugs/H3-narrow-job.md.
    pub upload_mbit_s: Option<NonZero<u64>>,
    /// What it sends and receives in a calendar month (UTC), likewise.
    // Off by default. At 80% the node asks to be relieved, and once it is, uses nothing until the next month; the
    // saving was not measured. It is off since that costs a handoff, and a stranger's flood can bring it about. Set it
    // on a metered line, without `council_ports`. It is no hard cap. See journal/bugs/K61-smaller-promises.md.
    pub monthly_gb: Option<f64>,
    /// Its memory, near which it gives up jobs. This one applies if it is left out, and is then 4.
    pub memory_gb: Option<f64>,
}

/// What the node has used of the things that are limited.
#[derive(Clone, Copy, Debug, Default)]
pub struct Consumption {
    /// What its data takes.
    pub disk_bytes: u64,
    /// This month's traffic.
    pub month: Month,
    /// Whether its data has come near the limit since it started. Handing over empties the disk, which is no reason to return.
    outgrown: bool,
    /// Whether it has left the network until the month ends.
    pub is_resting: bool,
}

/// One month's traffic. It is kept on disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Month {
    number: i32,
    /// Sent and received.
    pub bytes: u64,
}

impl Month {
    fn plus(self, bytes: u64, now_ms: u64) -> Self {
        let today = DateTime::from_timestamp_millis(now_ms as i64).unwrap_or_default();
        let number = today.year() * 12 + today.month0() as i32;
        Self { number, bytes: bytes + if number == self.number { self.bytes } else { 0 } }
    }
}

impl Limits {
    pub(crate) fn upload_bytes_a_second(&self) -> Option<NonZero<u64>> {
        NonZero::new(self.upload_mbit_s?.get().saturating_mul(125_000))
    }

    /// How much memory the node may have.
    pub fn memory_bytes(&self) -> u64 {
        (self.memory_gb.unwrap_or(USUAL_MEMORY_GB) * GIGABYTE) as u64
    }

    /// The room that the limit leaves on the disk.
    pub fn room(&self, used: &Consumption) -> u64 {
        self.disk_gb.map_or(u64::MAX, |limit| ((limit * GIGABYTE) as u64).saturating_sub(used.disk_bytes))
    }

    /// The limit for which the node should step aside, if any.
    pub(crate) fn pressing(&self, used: &Consumption) -> Option<&'static str> {
        used.outgrown.then_some("disk_gb").or(self.is_short_of_traffic(used).then_some("monthly_gb"))
    }

    fn is_short_of_traffic(&self, used: &Consumption) -> bool {
        is_near(self.monthly_gb, used.month.bytes)
    }
}

fn is_near(limit_gb: Option<f64>, bytes: u64) -> bool {
    limit_gb.is_some_and(|limit| bytes as f64 >= NEARLY * limit * GIGABYTE)
}

impl Consumption {
    /// As the node's last run left it.
    pub fn recall(folder: &Folder) -> Result<Self, FileError> {
        let month = match folder.dir()?.decode(TRAFFIC)? {
            Found::Sound(month) => month,
            Found::Absent | Found::Damaged => Month::default(),
        };
        Ok(Self { month: month.plus(0, now_ms()), ..Self::default() })
    }
}

/// Keeps count, if anybody cares. It ends when the node is to [rest], which is only once nobody needs it: anybody can make it
/// use traffic, and so could otherwise switch a committee off.
pub async fn meter(node: Arc<Node>) -> Result<(), NodeError> {
    let (limits, mut counted) = (node.config.limits, 0);
    while limits.disk_gb.or(limits.monthly_gb).is_some() || node.config.status.is_some() {
        let (traffic, before, folder) = (node.follower.endpoint().traffic(), *lock(&node.used), node.folder.clone());
        let total = traffic.sent + traffic.received;
        let month = before.month.plus(total - std::mem::replace(&mut counted, total), now_ms());
        let disk_bytes = blocking(move || {
            _ = folder.dir().and_then(|it| it.replace_unsynced(TRAFFIC, &wire::encode(&month)));
            ledgerline_disk::tree_bytes(&folder.data())
        });
        let disk_bytes = disk_bytes.await;
        let outgrown = before.outgrown || is_near(limits.disk_gb, disk_bytes);
        let mut used = Consumption { disk_bytes, month, outgrown, is_resting: false };
        used.is_resting = limits.is_short_of_traffic(&used) && node.is_relieved(&node.replica().current().state);
        if let (None, Some(limit)) = (limits.pressing(&before), limits.pressing(&used)) {
            tracing::warn!(limit, "this node is near one of its limits, and asks to be relieved of its seats");
        }
        *lock(&node.used) = used;
        if used.is_resting {
            return Err(NodeError::Spent);
        }
        tokio::time::sleep(PAUSE).await;
    }
    Ok(())
}

/// Closes the node's links and its port, and waits for the next month.
pub async fn rest(node: &Node) {
    node.follower.endpoint().close();
    tracing::warn!("this node has handed everything over, and uses no more traffic until the month ends");
    let spent = lock(&node.used).month;
    while spent.plus(0, now_ms()) == spent {
        tokio::time::sleep(PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_stepped_aside_for_its_traffic_returns_with_the_new_month() {
        let (limits, january) = (Limits { monthly_gb: Some(1.0), ..Limits::default() }, 1_798_761_600_000);
        let (day, pressing) = (86_400_000, |month| limits.pressing(&Consumption { month, ..Consumption::default() }));
        let early = Month::default().plus(700_000_000, january);
        let late = early.plus(100_000_000, january + 30 * day);
        assert_eq!([early, late, late.plus(5, january + 31 * day)].map(pressing), [None, Some("monthly_gb"), None]);
    }
}
