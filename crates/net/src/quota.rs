//! Counts what peers are using of a resource, by key, by owner and by standing.

use std::collections::HashMap;
use std::hash::Hash;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_committee::budget::Use;
use ledgerline_committee::{Grant, PublicKey, Scheduler};
use tokio::sync::Notify;

use crate::party::{Owner, Party};
use crate::{Cap, Standing, lock};

/// As many addresses as strangers have links each get that part of the cap, whatever the others have.
const ASSURED: usize = 512;

#[derive(Default)]
pub(crate) struct Quota {
    usage: Mutex<Usage>,
    released: Notify,
    /// If it is of memory.
    scheduler: Option<Scheduler>,
}

#[derive(Default)]
struct Usage {
    by_key: HashMap<PublicKey, usize>,
    by_owner: HashMap<Owner, usize>,
    by_standing: [usize; 3],
}

/// A part of a quota, which is given back when dropped.
pub(crate) struct Claim {
    quota: Arc<Quota>,
    party: Party,
    standing: Standing,
    cap: Cap,
    amount: usize,
    grant: Option<Grant>,
}

impl Quota {
    pub fn of_memory(scheduler: &Scheduler) -> Arc<Self> {
        Arc::new(Self { scheduler: Some(scheduler.clone()), ..Self::default() })
    }

    /// An empty claim, to be grown.
    pub fn claim(self: &Arc<Self>, party: Party, standing: Standing, cap: Cap) -> Claim {
        Claim { quota: self.clone(), party, standing, cap, amount: 0, grant: None }
    }
}

impl Claim {
    /// Takes `more`, unless the cap is already reached. So one thing larger than the cap can pass, alone.
    pub fn try_grow(&mut self, more: usize) -> bool {
        if more == 0 {
            return true;
        }
        let mut usage = lock(&self.quota.usage);
        let (key, owner) = (self.party.key, self.party.owner(self.standing));
        let (own, owners) = (*usage.by_key.get(&key).unwrap_or(&0), *usage.by_owner.get(&owner).unwrap_or(&0));
        let left = self.cap.all.saturating_sub(usage.by_standing[self.standing as usize]);
        // Each address of a flood takes half of what is left, so a dozen would leave nothing.
        let is_assured = self.standing == Standing::Stranger
            && owners < self.cap.all / ASSURED
            && usage.by_standing[self.standing as usize] < 2 * self.cap.all;
        if own >= self.cap.each || (!is_assured && (left == 0 || owners > left)) {
            return false;
        }
        if let Some(scheduler) = &self.quota.scheduler {
            let purpose = if self.standing == Standing::Node { Use::NodeFrames } else { Use::ClientFrames };
            // A few liars can hold the whole budget, so a frame does not count against itself.
            if owners - self.amount > scheduler.spare(purpose).max(self.cap.all / ASSURED) {
                return false;
            }
            self.grant.get_or_insert_with(|| scheduler.charge(purpose, 0)).grow(more);
        }
        usage.by_key.insert(key, own + more);
        usage.by_owner.insert(owner, owners + more);
        usage.by_standing[self.standing as usize] += more;
        self.amount += more;
        true
    }

    /// Waits for `more`, but not for ever: unfinished frames could be waiting for each other's memory.
    pub async fn grow(&mut self, more: usize, patience: Duration) -> bool {
        if self.try_grow(more) {
            return true;
        }
        let quota = self.quota.clone();
        let wait = async {
            loop {
                let released = pin!(quota.released.notified());
                if self.try_grow(more) {
                    return;
                }
                released.await;
            }
        };
        tokio::time::timeout(patience, wait).await.is_ok()
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if self.amount == 0 {
            return;
        }
        let mut usage = lock(&self.quota.usage);
        usage.by_standing[self.standing as usize] -= self.amount;
        subtract(&mut usage.by_key, self.party.key, self.amount);
        subtract(&mut usage.by_owner, self.party.owner(self.standing), self.amount);
        drop(usage);
        self.quota.released.notify_waiters();
    }
}

fn subtract<K: Hash + Eq>(counts: &mut HashMap<K, usize>, whose: K, amount: usize) {
    if let Some(own) = counts.remove(&whose).filter(|&own| own > amount) {
        counts.insert(whose, own - amount);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;

    #[test]
    fn strangers_with_any_number_of_keys_at_a_few_addresses_leave_room_for_another() {
        let quota = Arc::<Quota>::default();
        let take = |host: u8, key: u8| {
            let party = Party { key: PublicKey([key; 32]), address: [10, 0, 0, host].into() };
            let mut claim = quota.claim(party, Standing::Stranger, Cap { each: 64, all: 2048 });
            claim.try_grow(1).then_some(claim)
        };
        let flood = Vec::from_iter((0..10_000).filter_map(|count| take(count as u8 % 8, (count % 250) as u8)));
        assert!(flood.len() > 1024 && take(0, 254).is_none() && take(9, 255).is_some());
    }

    #[test]
    fn so_do_strangers_at_as_many_addresses_as_they_can_have_links() {
        let quota = Arc::<Quota>::default();
        let take = |host: u16, key: u8| {
            let [high, low] = host.to_be_bytes();
            let key = PublicKey(std::array::from_fn(|at| [high, low, key][at % 3]));
            let party = Party { key, address: [10, 0, high, low].into() };
            let mut claim = quota.claim(party, Standing::Stranger, Cap { each: 64, all: 2048 });
            claim.try_grow(1).then_some(claim)
        };
        let flood =
            Vec::from_iter((0..511).flat_map(|host| (0..2048).map_while(move |at| take(host, (at / 64) as u8))));
        assert!(flood.len() <= 2 * 2048 && [0, 1, 2, 3].map(|key| take(600, key)).iter().all(Option::is_some));
    }

    /// A frame that has arrived as far as it can, in steps of 64 kB.
    fn frame(quota: &Arc<Quota>, peer: [u8; 2], standing: Standing) -> Claim {
        let party =
            Party { key: PublicKey(std::array::from_fn(|at| peer[at % 2])), address: [10, 0, 0, peer[0]].into() };
        let limits = *Config::default().limits(standing);
        let mut claim = quota.claim(party, standing, limits.memory);
        while claim.amount < limits.frame && claim.try_grow(1 << 16) {}
        claim
    }

    #[test]
    fn liars_who_hold_the_whole_budget_for_frames_leave_an_honest_node_its_longest() {
        let quota = Quota::of_memory(&Scheduler::default());
        let _unfinished = Vec::from_iter((0..70).map(|count| frame(&quota, [count / 10, 0], Standing::Node)));
        assert_eq!(frame(&quota, [99, 0], Standing::Node).amount, Config::default().node.frame);
    }

    #[test]
    fn so_do_strangers_for_a_driver_though_only_one_at_a_time() {
        let scheduler = Scheduler::default();
        let quotas = [(); 2].map(|()| Quota::of_memory(&scheduler));
        let flood = |quota| (0..4096u16).map(move |count| frame(quota, count.to_be_bytes(), Standing::Stranger));
        let _requests_and_replies = Vec::from_iter(quotas.iter().flat_map(flood));
        let [first, second] = [(); 2].map(|()| frame(&quotas[0], [99, 0], Standing::Client));
        assert_eq!(first.amount, Config::default().client.frame);
        assert!(second.amount < first.amount);
    }
}
