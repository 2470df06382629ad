//! Which partitions a draw gives a new committee, and which committee.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_sharing::Digest;

use crate::census::Census;
use crate::split::{Growth, ripe, split};
use crate::{Feature, Moment, Network, Node, Partition, Roster, Rules, Seats, draw, group_cap, refill};

/// A group that has vacated so many more of a partition's seats in an epoch than it may hold at once is spurned in its repairs.
/// Or else one with many nodes would win back each seat that it gave up, and call for one handoff after another.
const SPARE_FORFEITS: usize = 2;

/// A committee with fewer seats cannot spare one.
const LAZY_SEATS: usize = 22;
/// How many absent members a larger one does without, which saves two fifths of its handoffs.
// Two would save a quarter of the rest. That is off since it nearly triples the risk of loss, which at the default bound is then over
// 0.1% a year. Turn it on, under new rules, if links are so fast that a repair takes a few minutes. See journal/lazy-repair.md.
const SPARE_SEATS: usize = 1;
/// Under rules 2 and 3, only a partition beyond this size did without any.
const LAZY_SIZE: u64 = 1 << 21;

impl Partition {
    /// How many members may be absent from a committee of so many seats, before it is repaired.
    pub fn spare_seats(seats: usize) -> usize {
        if seats >= LAZY_SEATS { SPARE_SEATS } else { 0 }
    }

    /// Whether it does without some members until another goes, or the epoch ends. They must be merely absent: one that has been
    /// named, or is leaving, still has its shares.
    pub(crate) fn bears_vacancies(&self, rules: Rules, roster: &Roster, stays: impl Fn(&PublicKey) -> bool) -> bool {
        let is_lazy = rules.has(Feature::SpareSeats) || (rules.has(Feature::LazyRefills) && self.size() > LAZY_SIZE);
        let (latest, vacant) = (self.latest(), Vec::from_iter(self.latest().vacant(stays)));
        is_lazy
            && latest.resigned.is_empty()
            && vacant.len() <= Self::spare_seats(latest.committee.n())
            && vacant.iter().all(|id| roster.is_merely_absent(id))
    }

    /// Whether an epoch's draw found it in a handoff that has since ended.
    pub(crate) fn is_overdue(&self) -> bool {
        self.succession.missed_renewal && self.custodies().count() == 1
    }

    /// Whether a stuck handoff cannot wait for the epoch's end: its committees are losing members, and another could do
    /// better. None could, if all that is still to come has too few holders for a rescue.
    pub(crate) fn is_wasting_away(&self, roster: &Roster, stays: impl Fn(&PublicKey) -> bool) -> bool {
        let is_hopeless = || {
            let (to_come, beyond_rescue) =
                (self.unshared(), self.scarce(self.committee.t() + 1, |it| roster.serving(it)));
            self.incoming().is_none() && !to_come.is_empty() && to_come.without(&beyond_rescue).is_empty()
        };
        self.custodies().any(|custody| custody.vacancies(&stays) > 0) && !is_hopeless()
    }

    /// Whether a handoff goes on although its incoming committee has lost so many. Other members would need all dealt
    /// afresh, so one that is past halfway and has a member to spare takes its seat first, and is repaired from there. That relieves
    /// the sitting committee sooner, and makes the partition whole later. journal/keeping-what-has-moved.md weighs other points than half.
    ///
    /// So does one that has been begun anew already, while it has a quorum. Or else a member group with many nodes, which wins
    /// back every seat that it gives up, could see to it that none ever ends. That does not hold at a draw that `renews`, since
    /// idle members may be keeping that quorum from its work.
    fn carries_on(&self, gone: usize, renews: bool) -> bool {
        let (latest, t) = (self.latest(), self.committee.t());
        let is_past_halfway = self.incoming().is_some_and(|it| self.is_past_halfway(it));
        let is_begun_anew = (self.incoming().is_some() || !latest.unshared().is_empty())
            && self.custodies().any(|custody| custody.tenure + 1 < latest.tenure);
        (is_past_halfway && gone < t) || (is_begun_anew && gone <= t && !renews)
    }
}

/// The partitions whose latest committee must be repaired, closest to loss first. `stays` says who could keep a seat.
pub(crate) fn depleted(
    rules: Rules,
    roster: &Roster,
    partitions: &[Arc<Partition>],
    renews: bool,
    stays: impl Fn(&PublicKey) -> bool,
) -> Vec<usize> {
    let gone: Vec<_> = partitions.iter().map(|partition| partition.latest().vacancies(&stays)).collect();
    let is_depleted = |&index: &usize| {
        let is_lazy = partitions[index].bears_vacancies(rules, roster, &stays);
        gone[index] > 0 && !is_lazy && !partitions[index].carries_on(gone[index], renews)
    };
    let mut depleted: Vec<_> = (0..partitions.len()).filter(is_depleted).collect();
    depleted.sort_by_key(|&index| std::cmp::Reverse(gone[index]));
    depleted
}

/// All of a draw but the beacon's value. It is fixed when the registration closes: whatever could still be changed once that value
/// is known would let somebody choose among draws.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Plan {
    /// None, if they could not fill a committee.
    candidates: Vec<Node>,
    cap: usize,
    /// Whether it begins an epoch.
    pub renews: bool,
    /// How many partitions to make, at the first draw.
    founded: usize,
    split: Vec<usize>,
    /// At an epoch, every partition that is not in a handoff gets a fresh committee. One that is gets it when that ends,
    /// or at its next repair, or a member could keep its fellows in their seats for ever, by leaving just before each epoch.
    renewed: Vec<usize>,
    /// Those among them whose handoffs are stuck.
    stuck: Vec<usize>,
    /// Any other that is depleted keeps its survivors, so that forcing a draw wins an attacker only the vacant seats.
    repaired: Vec<usize>,
    /// The seats that have been resigned, in each partition's latest committee.
    resigned: Vec<Seats>,
    /// For each vacancy that is repaired, its partition and its member's group.
    forfeits: Vec<(usize, PublicKey)>,
}

impl Plan {
    pub fn new(
        network: &Network,
        rules: Rules,
        roster: &Roster,
        partitions: &[Arc<Partition>],
        growth: &mut Growth,
        renews: bool,
        now: Moment,
    ) -> Self {
        let (size, groups) = (network.parameters().committee_size as usize, roster.groups().members(network).len());
        let candidates = candidates(roster, size, group_cap(size, groups));
        let census = Census::of(&candidates);
        let cap = census.cap(size, groups);
        // A tenth of a small roster is no reserve. It must be able to replace the t members that a committee can spare.
        let room = growth.note(network.parameters(), census.partitions(size, cap, size / 3), partitions.len(), now);
        if !census.fills(size, cap) {
            return Self { renews, ..Self::default() };
        }
        let ids = BTreeSet::from_iter(candidates.iter().map(|node| node.id));
        let stays = |id: &PublicKey| ids.contains(id);
        let depleted = depleted(rules, roster, partitions, renews, stays);
        let is_stuck = |it: &Partition| it.is_stuck(network, now) && (renews || it.is_wasting_away(roster, stays));
        let stuck = Vec::from_iter((0..partitions.len()).filter(|&index| is_stuck(&partitions[index])));
        let is_renewed = |index: &usize| {
            let partition = &partitions[*index];
            (renews && partition.custodies().count() == 1)
                || partition.is_overdue()
                || stuck.contains(index)
                || (partition.succession.missed_renewal && depleted.contains(index))
        };
        let repaired = Vec::from_iter(depleted.iter().copied().filter(|index| !is_renewed(index)));
        let forfeits = |&index: &usize| {
            let groups = partitions[index].latest().vacant(stays).filter_map(|id| roster.node(&id));
            groups.map(move |node| (index, node.group))
        };
        Self {
            founded: if partitions.is_empty() { census.partitions(size, cap, 0) } else { 0 },
            split: ripe(partitions, roster, room).into_iter().filter(is_renewed).collect(),
            renewed: (0..partitions.len()).filter(is_renewed).collect(),
            forfeits: repaired.iter().flat_map(forfeits).collect(),
            repaired,
            resigned: partitions.iter().map(|partition| partition.latest().resigned).collect(),
            stuck,
            candidates,
            cap,
            renews,
        }
    }

    /// Leaves all partitions but some as they are.
    pub fn restrict(&mut self, partitions: &[usize]) {
        for list in [&mut self.split, &mut self.renewed, &mut self.stuck, &mut self.repaired] {
            list.retain(|index| partitions.contains(index));
        }
        self.forfeits.retain(|(index, _)| partitions.contains(index));
    }

    /// Draws the committees. Members who lose their seats in a repair join `vacated`.
    pub fn carry_out(
        &self,
        size: usize,
        partitions: &mut Vec<Arc<Partition>>,
        vacated: &mut BTreeSet<PublicKey>,
        seed: Digest,
        now: Moment,
    ) {
        if self.candidates.is_empty() {
            return;
        } else if self.founded > 0 {
            let committees = draw(&self.candidates, size, self.founded, self.cap, seed).into_iter().enumerate();
            return partitions
                .extend(committees.map(|(index, it)| Partition::new(index, self.founded, it, now).into()));
        }
        if self.renews {
            vacated.clear();
        }
        let drawn = self.renew(size, partitions, seed);
        let by_id: BTreeMap<_, _> = self.candidates.iter().map(|node| (node.id, *node)).collect();
        let survivors = |(index, partition): (usize, &Arc<Partition>)| {
            let members = &drawn.get(&index).unwrap_or(&partition.latest().committee).members;
            members.iter().map(|member| by_id.get(&member.id).copied()).collect()
        };
        let mut tables: Vec<Vec<_>> = partitions.iter().enumerate().map(survivors).collect();
        for &index in &self.repaired {
            // One who resigns is a candidate in this very draw, and must not be first in line in it.
            let resigned = self.resigned[index].iter().filter_map(|seat| tables[index][seat].take());
            vacated.extend(resigned.map(|node| node.id));
        }
        for &(index, group) in &self.forfeits {
            *Arc::make_mut(&mut partitions[index]).succession.forfeits.entry(group).or_default() += 1;
        }
        let spurns = |index: usize, group: &PublicKey| {
            partitions[index].succession.forfeits.get(group).is_some_and(|&count| count >= self.cap + SPARE_FORFEITS)
        };
        let refilled = refill(&mut tables, &self.repaired, &self.candidates, vacated, spurns, self.cap, seed);
        let replaced = self.repaired.iter().flat_map(|&index| &partitions[index].latest().committee.members);
        vacated.extend(replaced.map(|member| member.id).filter(|id| !by_id.contains_key(id)));
        for (index, committee) in drawn.into_iter().chain(self.repaired.iter().copied().zip(refilled)) {
            Arc::make_mut(&mut partitions[index]).appoint(committee, now);
        }
    }

    /// Makes the splits, and returns the fresh committees by their partitions.
    fn renew(&self, size: usize, partitions: &mut Vec<Arc<Partition>>, seed: Digest) -> BTreeMap<usize, Committee> {
        let halves = Vec::from_iter(self.split.iter().map(|&index| split(partitions, index)));
        let is_fresh = |index: &usize| self.renewed.contains(index) || halves.contains(index);
        for (index, partition) in partitions.iter_mut().enumerate().filter(|it| self.renews || is_fresh(&it.0)) {
            let is_at_rest = partition.custodies().count() == 1;
            let succession = &mut Arc::make_mut(partition).succession;
            succession.missed_renewal = !is_fresh(&index);
            if self.renews {
                succession.forfeits.clear();
            }
            if self.stuck.contains(&index) {
                succession.redraws = succession.redraws.saturating_add(1);
            } else if is_at_rest {
                succession.redraws = 0;
            }
        }
        let committees = draw(&self.candidates, size, partitions.len(), self.cap, seed);
        committees.into_iter().enumerate().filter(|(index, _)| is_fresh(index)).collect()
    }
}

/// Those who could be drawn and, if they cannot fill a committee, up to t who have been named. Fresh shares with a known
/// liar among the holders are better than stale ones with the same liar.
pub(crate) fn candidates(roster: &Roster, size: usize, cap: usize) -> Vec<Node> {
    let mut candidates: Vec<_> = roster.candidates().copied().collect();
    for named in roster.willing().filter(|node| !roster.is_candidate(&node.id)).take(size / 3) {
        if !Census::of(&candidates).fills(size, cap) {
            candidates.push(*named);
        }
    }
    candidates
}
