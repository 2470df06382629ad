//! Why a job is late, and when to stop waiting for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::{JobId, Partition, PartitionId, Ranges, Rules, Seats, Snapshot, Stage, State};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{AskFailing, Health, NoReply, Probe};
use ledgerline_net::CallError;
use tokio::time::{Instant, sleep};

use super::Backlog;
use crate::{Client, age, held_because, is_current, is_fresh, when_to_switch};

/// How long trips may be out of reach before a job is refused, once the log has waited its grace for their holders.
const OUTAGE: Duration = Duration::from_secs(10);
/// How long a rescue may bring nothing. Then too few of the survivors are honest, though nobody can tell which.
const FRUITLESS: Duration = Duration::from_secs(120);
/// How often a committee is asked meanwhile whether parts arrive.
const LOOK: Duration = Duration::from_secs(10);
/// That time is enough while its links lag by no more than this, and grows with their lag.
const USUAL_LAG: Duration = Duration::from_secs(3);
/// How long a holder may take to answer before it is counted as gone. A job is refused on that, so a busy one gets time.
const SILENCE: Duration = Duration::from_secs(5);
/// How long a node may take when only a message depends on it.
const GLANCE: Duration = Duration::from_millis(500);
/// How long it may take when the message would blame its partition. A busy client needs much of that to dial it.
const DIALLING: Duration = Duration::from_secs(2);
/// How long an idle council has to show that it still makes blocks.
const WAKING: Duration = Duration::from_secs(2);
/// How many partitions are probed together. A client that dials a whole network at once is too slow to hear its answers.
const AT_ONCE: usize = 4;

/// What an unfinished job or contribution seems to be waiting for.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Holdup {
    #[error("the log is not moving: too few of the council are running, or none can be reached")]
    Council,
    #[error("the log is moving, but this computer's clock is {0} minutes ahead of it; check the clock")]
    Clock(u64),
    #[error(transparent)]
    Release(CallError),
    #[error(
        "nothing is saved or computed until the member groups switch the log from rules {0} to rules {current}. If they have \
         sent the volunteers a file, that happens at its time. Otherwise they give `ledgerline group upgrade` with this program",
        current = Rules::current()
    )]
    Upgrade(Rules),
    #[error(
        "nothing is saved or computed until the log switches to rules {} {}, as the member groups have signed",
        Rules::current(),
        when_to_switch(*due_ms)
    )]
    Switch { due_ms: u64 },
    #[error("only {answering} members of partition {partition} answer, and {needed} must")]
    Quorum { partition: PartitionId, answering: usize, needed: usize },
    #[error(
        "only {holding} members of partition {partition} both answer and hold all of its shares, and {needed} must; \
         the others are catching up, or their disks are full"
    )]
    Holders { partition: PartitionId, holding: usize, needed: usize },
    #[error(
        "enough members of partition {partition} hold its shares, but only {abreast} of them keep up with the log, and \
         {needed} must; the others are overloaded or catching up, or their disks are full"
    )]
    Behind { partition: PartitionId, abreast: usize, needed: usize },
    #[error(
        "only {writing} members of partition {partition} can save trips, and {needed} must; the others' disks cannot be written"
    )]
    Disks { partition: PartitionId, writing: usize, needed: usize },
    #[error(
        "as far as the log shows, only {holding} members of partition {partition} that hold its trips are left, and it takes \
         {needed} honest ones to rescue them; {outlook}"
    )]
    Stranded { partition: PartitionId, holding: usize, needed: usize, outlook: Outlook },
    #[error("{0}, so the members of partition {partition} do not hold them all yet", partition = .0.partition)]
    Rescue(Backlog),
    #[error(
        "too many members of partition {0} are absent or have been named, so trips that were sent before get no new receipt \
         until other nodes have taken them over; the cooperative should add nodes"
    )]
    InDoubt(PartitionId),
    #[error("it is held: {0}")]
    Held(String),
    #[error("it is queued behind other jobs")]
    Queue,
    #[error(
        "it failed while a part of its answer was being opened, so some members may have seen that part. It is tried again for \
         up to a month, until that part is published, and cannot be cancelled meanwhile. It may still be refused then. Other jobs \
         go on, so ask again, and with a smaller question if you can"
    )]
    Postponed,
    #[error("it has yet to pass the sums test")]
    Test,
    #[error("it is still being worked on")]
    Working,
}

impl Holdup {
    /// What a log under earlier rules waits for. A call is only ever for the next, which may not be this program's.
    pub(crate) fn of_rules(state: &State) -> Option<Self> {
        let due_ms = state.proposal().filter(|_| state.rules().next() == Rules::current()).and_then(|it| it.due_ms);
        let holdup = due_ms.map_or(Self::Upgrade(state.rules()), |due_ms| Self::Switch { due_ms });
        (state.rules() < Rules::current()).then_some(holdup)
    }
}

/// What may yet become of stranded trips. Only the last speaks of giving them up, since that cannot be undone.
#[derive(Debug, thiserror::Error)]
pub enum Outlook {
    #[error("but the log is not moving, or cannot be heard, and others may have them by now")]
    Unheard,
    #[error(
        "but after a decree it does not know every holder; ask again later, and have the member groups look for \
         `accept-term` in the nodes' logs"
    )]
    Decreed,
    #[error("but it counts no holder of trips that wait to be salvaged after their records were lost; ask again later")]
    Salvaging,
    #[error("but others have them on disks that give errors just now; ask again when those have been mended")]
    Unavailable,
    #[error("that may be enough, though no rescue has brought anything for minutes; ask again later")]
    Rescuable,
    #[error("ask again when more are back, or when the member groups have excluded them as lost")]
    Lost,
}

impl Client {
    /// Looks for the reason why a job is late, or else a contribution or a request that has not yet become a job.
    pub async fn holdup(&self, job: Option<JobId>) -> Holdup {
        let minutes_old = || age(self.replica().current().tip).as_secs() / 60;
        if minutes_old() == 0 {
            _ = tokio::time::timeout(WAKING, self.follower().wake()).await;
        } else if tokio::time::timeout(WAKING, self.catch_up()).await.is_ok() && minutes_old() > 0 {
            return Holdup::Clock(minutes_old());
        }
        let current = self.replica().current();
        let jobs = current.state.jobs();
        if !is_fresh(current.tip) {
            return self.other_release().await.unwrap_or(Holdup::Council);
        } else if let Some(holdup) = Holdup::of_rules(&current.state) {
            return holdup;
        } else if let Some(open) = job.and_then(|job| jobs.get(&job))
            && let Some(reason) = held_because(self.replica(), &current, open).await
        {
            return Holdup::Held(reason);
        }
        let is_queued = job
            .and_then(|job| jobs.get(&job))
            .is_some_and(|job| matches!(job.stage, Stage::Queued(_)) && !job.is_deferred());
        for partitions in Vec::from_iter(current.state.partitions()).chunks(AT_ONCE) {
            let short = partitions.iter().map(async |partition| {
                // A committee that has just taken its seat gets its last batches in a moment. Only a running job waits for that.
                let is_hindered = !is_queued || !partition.in_doubt(current.state.roster()).is_empty();
                let rescue = job.and(Backlog::of(partition)).filter(|_| is_hindered).map(Holdup::Rescue);
                match self.lacks_members(partition, job.is_none()).await {
                    quorum @ Some(Holdup::Quorum { .. }) => quorum,
                    other => rescue.or(other),
                }
            });
            if let Some(holdup) = join_all(short).await.into_iter().flatten().next() {
                return holdup;
            }
        }
        match job.and_then(|job| jobs.get(&job)) {
            Some(job) if job.postponed_until_ms().is_some() => Holdup::Postponed,
            Some(job) if job.awaits_test() => Holdup::Test,
            Some(job) if matches!(job.stage, Stage::Queued(_)) => Holdup::Queue,
            // An upload need not wait for a rescue, but it has waited for the rescuers to be seated.
            None => {
                let in_doubt = current.state.partitions().find(|it| !it.in_doubt(current.state.roster()).is_empty());
                let rescue = current.state.partitions().find_map(Backlog::of).map(Holdup::Rescue);
                rescue.or(in_doubt.map(|it| Holdup::InDoubt(it.id))).unwrap_or(Holdup::Working)
            }
            Some(_) => Holdup::Working,
        }
    }

    /// Probes a sitting committee until 2t+1 members have shown that they could work, or else says what they are short of.
    async fn lacks_members(&self, partition: &Partition, must_write: bool) -> Option<Holdup> {
        let given = Ranges::from(0..partition.extent.batches).without(partition.unshared());
        let (holders, needed) = (partition.holders_of_all(&given), partition.committee.quorum());
        let members = partition.committee.members.iter().enumerate();
        let mut probes =
            FuturesUnordered::from_iter(members.map(async |(seat, it)| (seat, self.probe(it.id, DIALLING).await)));
        let (partition, mut answering, mut holding, mut abreast, mut writing) = (partition.id, 0, 0, 0, 0);
        while abreast < needed || must_write && writing < needed {
            match probes.next().await {
                Some((seat, Some(health))) => {
                    answering += 1;
                    holding += usize::from(holders.contains(seat));
                    abreast += usize::from(holders.contains(seat) && is_fresh(health.tip));
                    writing += usize::from(!health.fails_to_write);
                }
                Some((_, None)) => {}
                None if answering < needed => return Some(Holdup::Quorum { partition, answering, needed }),
                None if holding < needed => return Some(Holdup::Holders { partition, holding, needed }),
                None if abreast < needed => return Some(Holdup::Behind { partition, abreast, needed }),
                None => return Some(Holdup::Disks { partition, writing, needed }),
            }
        }
        None
    }

    /// Asks a few nodes whether they run a release that this one cannot talk to.
    pub async fn other_release(&self) -> Option<Holdup> {
        let probe = |peer| wire::call(self.follower().endpoint(), peer, Probe, GLANCE);
        let replies = join_all(self.follower().everybody().into_iter().take(3).map(probe)).await;
        replies.into_iter().find_map(|reply| match reply {
            Err(NoReply::Link(error @ CallError::Version { .. })) => Some(Holdup::Release(error)),
            _ => None,
        })
    }

    /// Finds a partition whose trips have so few holders that answer that they cannot even be rescued.
    pub async fn stranded(&self) -> Option<Holdup> {
        let current = self.replica().current();
        for partitions in
            Vec::from_iter(current.state.partitions().filter(|it| is_known(&current.state, it))).chunks(AT_ONCE)
        {
            let counts = join_all(partitions.iter().map(|it| self.count_holders(it.id, it.committee.t() + 1))).await;
            if let Some((stranded, is_sure)) = counts.into_iter().flatten().max_by_key(|count| count.1) {
                return is_sure.then_some(stranded);
            }
        }
        None
    }

    /// Waits until some trips have been out of reach for so long that a job should be refused. A shorter outage only delays it.
    pub async fn outage(&self) -> Holdup {
        let is_known = |id| {
            let state = &self.replica().current().state;
            state.partition(id).is_ok_and(|it| is_known(state, it))
        };
        let patience = async |id| if is_known(id) { sleep(OUTAGE).await } else { self.fruitless(id).await };
        tokio::select! {
            stranded = self.lasting(patience, |it| it.t() + 1) => stranded,
            stranded = self.lasting(|id| self.fruitless(id), Committee::quorum) => stranded,
        }
    }

    /// Waits until a partition's rescue has brought nothing for long, by the word of all but t of each of its committees.
    /// The log shows only whole batches, which can take an hour on narrow links.
    async fn fruitless(&self, id: PartitionId) {
        let (mut parts, mut waited) = (BTreeMap::new(), Duration::ZERO);
        while waited < FRUITLESS {
            let current = self.replica().current();
            let committees =
                current.state.partition(id).into_iter().flat_map(|it| it.custodies()).map(|it| &it.committee);
            let ask = async |it: &Committee| join_all(it.members.iter().map(|it| self.probe(it.id, SILENCE))).await;
            let committees = Vec::from_iter(committees);
            let (healths, ()) = tokio::join!(join_all(committees.iter().map(|it| ask(it))), sleep(LOOK));
            let (before, mut lag, mut is_fruitful) = (std::mem::take(&mut parts), USUAL_LAG, false);
            for (committee, healths) in committees.into_iter().zip(healths) {
                let (mut lags, mut gainers) = (Vec::new(), 0);
                for (member, health) in
                    committee.members.iter().zip(healths).filter_map(|(it, health)| Some((it, health?)))
                {
                    lags.push(Duration::from_millis(health.lag_ms.into()));
                    gainers += usize::from(before.get(&member.id).is_some_and(|&known| health.parts > known));
                    parts.insert(member.id, health.parts);
                }
                lags.sort();
                lag = lag.max(lags.into_iter().nth_back(committee.t()).unwrap_or_default());
                is_fruitful |= gainers > committee.t();
            }
            waited = if is_fruitful { Duration::ZERO } else { waited + LOOK.mul_f64(USUAL_LAG.div_duration_f64(lag)) };
        }
    }

    /// Waits until the log has shown, until `patience` ends, that the very same batches have fewer holders than `needed`, and probes
    /// bear it out. The log also takes for absent those who were too busy to answer a registration.
    async fn lasting<F>(&self, patience: impl Fn(PartitionId) -> F, needed: fn(&Committee) -> usize) -> Holdup
    where
        F: Future<Output = ()>,
    {
        let find = |current: &Arc<Snapshot>| {
            let serving = |committee: &Committee| current.state.roster().serving(committee);
            let short = |it: &Partition| Some((it.id, shortage(it, needed(&it.committee), serving)?.1));
            current.state.partitions().find_map(short)
        };
        // A disk that fails has as long as a node that is away, whose absence the log shows only after its grace.
        let (grace, mut began) = (Duration::from_millis(self.network().parameters().grace_ms), None);
        loop {
            let short = self.replica().until(find).await;
            let since = *began.get_or_insert_with(Instant::now);
            let eased = self.replica().until(|current| (find(current).as_ref() != Some(&short)).then_some(()));
            let has_lasted = tokio::select! {
                biased;
                () = eased => false,
                () = patience(short.0) => true,
            };
            let current = self.replica().current();
            if has_lasted
                && let Ok(partition) = current.state.partition(short.0)
                && let Some((stranded, true)) = self.count_holders(partition.id, needed(&partition.committee)).await
                && (since.elapsed() >= grace.saturating_add(OUTAGE)
                    || !matches!(stranded, Holdup::Stranded { outlook: Outlook::Unavailable, .. }))
            {
                return stranded;
            }
            began = began.filter(|_| has_lasted);
        }
    }

    /// Probes a partition's committees until every batch has `needed` holders that answer, or else says how few it has, and
    /// whether that is sure. If nobody answers and the log is not heard from either, the trouble may be at this end.
    pub async fn count_holders(&self, id: PartitionId, needed: usize) -> Option<(Holdup, bool)> {
        let before = self.replica().current();
        let (partition, was_fresh) = (before.state.partition(id).ok()?, is_current(&before));
        let ids = BTreeSet::from_iter(partition.custodies().flat_map(|it| &it.committee.members).map(|it| it.id));
        let probe = |id| async move { self.probe(id, SILENCE).await.map(|_| id) };
        let (mut probes, mut answering) = (FuturesUnordered::from_iter(ids.into_iter().map(probe)), BTreeSet::new());
        let (holding, batches) = loop {
            let present =
                |it: &Committee| (0..it.n()).filter(|&seat| answering.contains(&it.members[seat].id)).collect();
            let short = shortage(partition, needed, present)?;
            match probes.next().await {
                Some(answer) => answering.extend(answer),
                None => break short,
            }
        };
        let is_unavailable =
            !self.failing_holders(partition, &batches, needed, |id| answering.contains(id)).await.is_empty();
        let (after, needed) = (self.replica().current(), partition.committee.t() + 1);
        let outlook = if !was_fresh {
            Outlook::Unheard
        } else if partition.decreed_after().is_some() {
            Outlook::Decreed
        } else if before.state.salvaging(id).meets(&batches) {
            Outlook::Salvaging
        } else if is_unavailable {
            Outlook::Unavailable
        } else if holding >= needed {
            Outlook::Rescuable
        } else {
            Outlook::Lost
        };
        // A decree that was heard of meanwhile has ended the log that was counted by.
        let is_sure = after.state.era() == before.state.era() && (!answering.is_empty() || is_fresh(after.tip));
        Some((Holdup::Stranded { partition: id, holding, needed, outlook }, is_sure))
    }

    /// The members whose disks only fail to give their shares just now, if some `batches` would have `needed` holders with them.
    /// The log cannot tell those from members that have lost theirs. Once its group has revoked one, its word does not count.
    pub async fn failing_holders(
        &self,
        partition: &Partition,
        batches: &Ranges,
        needed: usize,
        is_there: impl Fn(&PublicKey) -> bool,
    ) -> BTreeSet<PublicKey> {
        let is_failing = async |id: PublicKey| {
            let current = self.replica().current();
            let peer = self.follower().peer(&id).filter(|_| !current.state.roster().is_revoked(&id))?;
            let said = wire::call(self.follower().endpoint(), peer, AskFailing(partition.id), SILENCE).await;
            // One that is silent may have been stopped to be mended. It has the grace period, like any holder.
            said.unwrap_or(!current.state.roster().is_absent(&id)).then_some(id)
        };
        let ids = BTreeSet::from_iter(partition.custodies().flat_map(|it| &it.committee.members).map(|it| it.id));
        let asked = Vec::from_iter(ids.into_iter().filter(&is_there).map(is_failing));
        let failing = BTreeSet::from_iter(join_all(asked).await.into_iter().flatten());
        let is_other = |id: &PublicKey| is_there(id) && !failing.contains(id);
        let others = |it: &Committee| (0..it.n()).filter(|&seat| is_other(&it.members[seat].id)).collect();
        let scarce = partition.scarce(needed.saturating_sub(failing.len()), others);
        if batches.without(&scarce).is_empty() { BTreeSet::new() } else { failing }
    }

    async fn probe(&self, id: PublicKey, patience: Duration) -> Option<Health> {
        wire::call(self.follower().endpoint(), self.follower().peer(&id)?, Probe, patience).await.ok()
    }
}

/// Whether the log knows who has a partition's trips. After a decree or an amendment, members may have sharings that it does not name.
fn is_known(state: &State, partition: &Partition) -> bool {
    partition.decreed_after().is_none() && !state.salvaging(partition.id).meets(&partition.in_doubt(state.roster()))
}

/// The batches of a partition that no committee has `needed` holders of, among those `present`, and the fewest that any has.
fn shortage(partition: &Partition, needed: usize, present: impl Fn(&Committee) -> Seats) -> Option<(usize, Ranges)> {
    let batches = Some(partition.scarce(needed, &present)).filter(|batches| !batches.is_empty())?;
    let holding = (0..needed).find(|holding| !partition.scarce(holding + 1, &present).is_empty())?;
    Some((holding, batches))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_waits_for_a_rescue_is_told_whose_members_lack_the_trips() {
        let reason = Holdup::Rescue(Backlog { partition: PartitionId(3), to_come: 4, batches: 40 }).to_string();
        assert!(reason.contains("4 of its 40 batches") && reason.contains("members of partition 3"), "{reason}");
    }
}
