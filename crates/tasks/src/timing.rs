//! How long to wait for other nodes: a base, or longer while the bytes that are on their way need longer.
//!
//! A timeout that runs out adds traffic: parcels are asked for again, and attempts made anew. So on narrow links fixed
//! timeouts end in no progress at all. But longer ones would reward stallers. A wait goes by the [lag](ledgerline_net::Endpoint::lags)
//! of its class on a committee's links, once the t worst are set aside, so liars cannot make it longer than an honest member's link does.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_committee::{Class, Committee, PublicKey, SuspectList, Task};
use ledgerline_ledger::{PartitionId, Seats};
use ledgerline_messages::wire::Message;
use ledgerline_net::LONGEST_LAG;
use ledgerline_node_core::Node;
use tokio::time::{Instant, sleep_until};

use crate::lock;

/// A timeout lasts for so many lags. The speaker may have waited for one before it spoke, and a lag is known only as it grows.
const LAGS: u32 = 4;
/// While members are away, fewer than t can be set aside, and a liar may have the say. Its word counts for no more than this.
const UNVOUCHED: Duration = Duration::from_secs(10);
/// How often a node whose links lag says so, and so how often a wait looks whether it has become shorter.
pub(crate) const TELLING: Duration = Duration::from_secs(1);
/// For how many times that its word holds.
const TOLD: u32 = 10;

/// In milliseconds, by class.
type Lagging = [u32; Class::ALL.len()];
type ByNode = BTreeMap<PublicKey, Duration>;

/// How late each node may be. A member whose own links are idle must still wait for those whose links to each other are not.
pub struct Lags {
    node: Arc<Node>,
    suspect_list: SuspectList,
    /// What each has said of itself, and when.
    told: Mutex<BTreeMap<PublicKey, (Lagging, Instant)>>,
}

impl Lags {
    /// Nothing is known of any peer yet.
    pub fn new(node: Arc<Node>, suspect_list: SuspectList) -> Arc<Self> {
        Arc::new(Self { node, suspect_list, told: Mutex::default() })
    }

    /// Takes a node's word on how long its own bytes take.
    pub fn hear(&self, node: PublicKey, word: Lagging) {
        lock(&self.told).insert(node, (word, Instant::now()));
    }

    /// Tells the members of some tasks, and of this node's partitions, what it has measured. What it was told is left out, or it
    /// would echo for ever.
    pub fn tell(&self, tasks: Vec<Arc<Task>>) {
        let (endpoint, mut words) = (self.node.follower().endpoint(), BTreeMap::new());
        let measured = Class::ALL.map(|class| endpoint.lags(class));
        let current = self.node.replica().current();
        let partitions = current.state.custodies_of(self.node.id());
        let circles = partitions.map(|(partition, ..)| Vec::from_iter(partition.custodies().map(|it| &it.committee)));
        for circle in circles.chain(tasks.iter().map(|task| vec![&task.committee, task.source()])) {
            let lag = |lags| circle.iter().map(|committee| vouched_lag(committee, lags)).max().unwrap_or_default();
            let ms = measured.each_ref().map(|lags| lag(lags).as_millis() as u32);
            for member in circle.iter().flat_map(|committee| &committee.members).filter(|_| ms != [0; _]) {
                let word = words.entry(member.id).or_insert(ms);
                *word = std::array::from_fn(|class| word[class].max(ms[class]));
            }
        }
        for (member, word) in words {
            match member == self.node.id() {
                true => self.hear(member, word),
                false => self.node.send(&member, &Message::Lagging(word)),
            }
        }
    }

    /// The worst that this node tells others of a repair's links. Background work gets little of a busy line, so its lag says nothing of those.
    pub fn own(&self) -> Duration {
        self.all(Class::Repair).remove(&self.node.id()).unwrap_or_default()
    }

    /// The lags of this node's own links, and those that others have told of.
    pub fn all(&self, class: Class) -> ByNode {
        let (mut lags, mut told) = (self.node.follower().endpoint().lags(class), lock(&self.told));
        told.retain(|_, (_, at)| at.elapsed() < TOLD * TELLING);
        for (&node, (word, _)) in told.iter().filter(|(_, (word, _))| word[class as usize] > 0) {
            let lag = Duration::from_millis(word[class as usize].into()).min(LONGEST_LAG);
            lags.entry(node).and_modify(|measured| *measured = lag.max(*measured)).or_insert(lag);
        }
        lags
    }

    /// For waits of which one for a single message takes `step`, while that is long enough.
    pub fn timing(self: &Arc<Self>, scope: Scope, class: Class, step: Duration) -> Timing {
        Timing { lags: self.clone(), scope, class, step }
    }
}

/// Waits that stretch with the lags of some nodes' links.
#[derive(Clone)]
pub struct Timing {
    lags: Arc<Lags>,
    scope: Scope,
    class: Class,
    step: Duration,
}

/// Whose links count.
#[derive(Clone)]
pub enum Scope {
    /// Those of these committees' members.
    Committees(Vec<Committee>),
    /// All of its committees.
    Partition(PartitionId),
}

impl Timing {
    /// The same for the bytes of another class.
    #[must_use]
    pub fn of_class(&self, class: Class) -> Self {
        Self { class, ..self.clone() }
    }

    /// How many times its base a wait takes at present.
    pub fn stretch(&self) -> f64 {
        (LAGS * self.lag()).div_duration_f64(self.step).max(1.0)
    }

    /// When a wait ends, unless the lag changes.
    pub(crate) fn deadline(&self, since: Instant, base: Duration) -> Instant {
        since + base.mul_f64(self.stretch())
    }

    /// Whether a wait that began at `since` has yet to end.
    pub fn is_running(&self, since: Instant, base: Duration) -> bool {
        Instant::now() < self.deadline(since, base)
    }

    /// Waits until one that began at `since` has ended.
    pub async fn sleep_from(&self, since: Instant, base: Duration) {
        while self.is_running(since, base) {
            sleep_until(self.deadline(since, base).min(Instant::now() + TELLING)).await;
        }
    }

    /// The same for one that begins now.
    pub async fn sleep(&self, base: Duration) {
        self.sleep_from(Instant::now(), base).await;
    }

    /// Gives up on `work` at the end of such a wait.
    pub async fn timeout<T>(&self, base: Duration, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            done = work => Some(done),
            () = self.sleep(base) => None,
        }
    }

    /// How long its bytes take at present, on the worst link that cannot be worked around.
    pub fn lag(&self) -> Duration {
        let lags = self.lags.all(self.class);
        if lags.is_empty() {
            return Duration::ZERO;
        }
        let current = self.lags.node.replica().current();
        let of = |committee: &Committee| {
            let serving = current.state.roster().serving(committee);
            let present =
                serving.iter().filter(|&seat| self.lags.suspect_list.is_expected(&committee.members[seat].id));
            common_lag(committee, present.collect(), &lags)
        };
        let worst = match &self.scope {
            Scope::Committees(committees) => committees.iter().map(of).max(),
            Scope::Partition(id) => {
                current.state.partition(*id).ok().and_then(|it| it.custodies().map(|it| of(&it.committee)).max())
            }
        };
        worst.unwrap_or_default()
    }
}

/// The worst lag that a committee cannot work around.
fn common_lag(committee: &Committee, present: Seats, lags: &ByNode) -> Duration {
    let spare = present.count().saturating_sub(committee.quorum());
    vouched_lag(committee, lags).max(worst_but(spare, committee, present, lags).min(UNVOUCHED))
}

/// A lag that some honest member has.
fn vouched_lag(committee: &Committee, lags: &ByNode) -> Duration {
    worst_but(committee.t(), committee, (0..committee.n()).collect(), lags)
}

fn worst_but(spare: usize, committee: &Committee, seats: Seats, lags: &ByNode) -> Duration {
    let mut lags = Vec::from_iter(seats.iter().filter_map(|seat| lags.get(&committee.members[seat].id)));
    lags.sort();
    lags.into_iter().nth_back(spare).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use ledgerline_committee::{EpochKey, Member};

    use super::*;

    fn lag(seconds: &[u64], present: usize) -> u64 {
        let member = |index| Member { id: PublicKey([index; 32]), epoch_key: EpochKey([0; 32]) };
        let lags = seconds.iter().zip(0..).map(|(&lag, seat)| (member(seat).id, Duration::from_secs(lag))).collect();
        common_lag(&Committee { members: (0..7).map(member).collect() }, (0..present).collect(), &lags).as_secs()
    }

    #[test]
    fn t_liars_lengthen_no_timeout_unless_they_cannot_be_done_without_and_then_not_by_much() {
        assert_eq!([lag(&[300, 300], 7), lag(&[300, 300, 2], 7), lag(&[40, 50, 60, 70], 7)], [0, 2, 50]);
        assert_eq!([lag(&[300], 6), lag(&[3], 5), lag(&[300], 5)], [0, 3, UNVOUCHED.as_secs()]);
    }
}
