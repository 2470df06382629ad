//! What has a member take a census before its half hour. Owners can vanish, or lose their disks, one after another as fast as
//! their committees are repaired, and the fragments must keep up with that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use ledgerline_archive::{Slot, Store};
use ledgerline_client::{Replica, has_stopped};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Partition, PartitionId, Snapshot, State};
use ledgerline_messages::fragments::Lacking;
use ledgerline_messages::wire;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Fragments;

/// News of fewer slots can wait. The usual churn brings a little less between two censuses.
const MANY: usize = 64;
/// Owners may lie about their losses, so those are heeded only so long after the last census, for each owner and for each object.
/// Censuses then take under a fiftieth of a link.
const REST_AN_OWNER: Duration = Duration::from_millis(100);
const REST_AN_OBJECT: Duration = Duration::from_millis(50);
/// A log that has stopped brings no news, so a member then counts as often as it may, but only so often.
const STANDSTILL: Duration = Duration::from_secs(5);
/// An owner tells so many members at once, and waits so long for each.
const TOLD_AT_ONCE: usize = 32;
const PATIENCE: Duration = Duration::from_secs(10);

/// The owners that have told this member, since its last census, that they lack fragments.
#[derive(Default)]
pub(crate) struct Alarms(watch::Sender<BTreeSet<PublicKey>>);

/// How things stood when a census began.
pub(crate) struct Alarm<'a> {
    member: PublicKey,
    before: &'a State,
    /// Whether that state was old: the log had stopped, or this node was behind.
    was_old: bool,
    began: Instant,
    lacking: watch::Receiver<BTreeSet<PublicKey>>,
}

impl Alarms {
    pub fn set<'a>(&self, member: PublicKey, current: &'a Snapshot) -> Alarm<'a> {
        self.0.send_replace(BTreeSet::new());
        Alarm {
            member,
            before: &current.state,
            was_old: has_stopped(current),
            began: Instant::now(),
            lacking: self.0.subscribe(),
        }
    }
}

impl Alarm<'_> {
    /// Waits until the log has news of many slots or gives the member other objects, or has stopped, or the owners of many have lost fragments.
    /// While an object is out of reach any change may be news: a last owner's return, or that it is given up.
    pub async fn ring(mut self, replica: &Replica, has_unreadable: bool) {
        let (member, before) = (self.member, self.before);
        let mut seen = (before.draw(), before.slots().clone());
        let has_news = |now: &Arc<Snapshot>| {
            let (state, latest) = (&now.state, (now.state.draw(), now.state.slots().clone()));
            let has_changed = std::mem::replace(&mut seen, latest.clone()) != latest;
            let is_seated = !objects(member, state).map(|it| it.0).eq(objects(member, before).map(|it| it.0));
            (is_seated || (has_changed && lost_slots(before, state) >= MANY)).then_some(())
        };
        let count: u64 = objects(member, before).map(|it| it.1).sum();
        let rest = REST_AN_OWNER * before.slots().owners().len() as u32 + REST_AN_OBJECT * count as u32;
        let are_many = |owners: &BTreeSet<PublicKey>| {
            Slot::all().filter(|&slot| before.slots().owner(slot).is_some_and(|it| owners.contains(&it))).count()
                >= MANY
        };
        let have_lost = async {
            sleep_until(self.began + rest).await;
            _ = self.lacking.wait_for(are_many).await;
        };
        let stands_still = async {
            sleep_until(self.began + rest.max(STANDSTILL)).await;
            while !has_unreadable && !self.was_old && !has_stopped(&replica.current()) {
                sleep(STANDSTILL / 5).await;
            }
        };
        tokio::select! {
            biased;
            () = replica.until(has_news) => {}
            () = have_lost => {}
            () = stands_still => {}
        }
    }
}

/// How many objects each of a member's partitions has, if any.
fn objects(member: PublicKey, state: &State) -> impl Iterator<Item = (PartitionId, u64)> {
    state.seats_of(member).filter_map(|(it, _)| Some((it.id, it.archive().table()?.directory.catalogue.count())))
}

/// The slots whose owner is now absent, unless it was so before and still has them. Those that have passed on can be filled again.
fn lost_slots(before: &State, now: &State) -> usize {
    let is_lost = |&slot: &Slot| {
        before.slots().owner(slot).is_some_and(|owner| {
            now.roster().is_absent(&owner)
                && (!before.roster().is_absent(&owner) || now.slots().owner(slot) != Some(owner))
        })
    };
    Slot::all().filter(is_lost).count()
}

impl Fragments {
    /// Hears an owner's word that it lacks fragments.
    pub fn note_lack(&self, caller: PublicKey, _: Lacking) {
        if self.node.replica().current().state.slots().owners().contains(&caller) {
            self.alarms.0.send_if_modified(|owners| owners.insert(caller));
        }
    }

    /// Tells the members of each partition of whose objects this node lacks a fragment. It may have started with an old or empty disk.
    pub(crate) async fn report_lacks(&self) {
        let (node, current) = (&self.node, self.node.caught_up().await);
        let (own, store) = (Vec::from_iter(current.state.slots().of(&node.id()).iter()), self.shelves.open().await);
        let lacks = async |partition: &Partition| {
            let Some(table) = partition.archive().table().filter(|_| !own.is_empty()) else { return false };
            let objects = self.catalogues.kept(node.follower(), partition, table).await;
            let Some((objects, store)) = objects.zip(store.as_ref()) else { return true };
            objects.iter().any(|name| own.iter().any(|&slot| !store.holds(name.short(), slot)))
        };
        let mut members = BTreeSet::new();
        for partition in current.state.partitions() {
            if lacks(partition).await {
                members.extend(partition.committee.members.iter().map(|member| member.id));
            }
        }
        let peers = members.iter().filter_map(|id| node.follower().peer(id));
        let calls = Vec::from_iter(peers.map(|peer| wire::call(node.follower().endpoint(), peer, Lacking, PATIENCE)));
        stream::iter(calls).buffer_unordered(TOLD_AT_ONCE).count().await;
    }
}
