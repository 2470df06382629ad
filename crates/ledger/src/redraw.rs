//! Which partitions a draw gives a new committee, and which committee.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_committee::{Committee, PublicKey};
use ledgerline_sharing::Digest;

use crate::{Node, Partition, Roster, draw, refill};

/// When one seat in this many is vacant, it is a storm, and every vacancy is filled.
const STORM: usize = 20;

impl Partition {
    /// The committee that was drawn last.
    fn latest(&self) -> &Committee {
        &self.incoming().unwrap_or(self).committee
    }

    /// Whether a handoff goes on although its incoming committee has lost so many. Other members would need all dealt
    /// afresh, so one that is past halfway and has a member to spare takes its seat first, and is repaired from there.
    fn carries_on(&self, gone: usize) -> bool {
        self.incoming().is_some_and(|it| gone < it.committee.t() && 2 * it.unshared().count() < self.extent.batches)
    }
}

/// The partitions whose latest committee must be repaired, closest to loss first. `stays` says who could keep a seat.
pub(crate) fn depleted(
    partitions: &[Arc<Partition>],
    roster: &Roster,
    stays: impl Fn(&PublicKey) -> bool,
) -> Vec<usize> {
    let gone = |partition: &Arc<Partition>| partition.latest().members.iter().filter(|it| !stays(&it.id)).count();
    let gone: Vec<_> = partitions.iter().map(gone).collect();
    let seats: usize = partitions.iter().map(|partition| partition.committee.n()).sum();
    let storm = gone.iter().sum::<usize>() * STORM >= seats;
    let is_depleted = |&index: &usize| {
        let committee = partitions[index].latest();
        let leaves = committee.members.iter().any(|member| roster.is_leaving(&member.id) && !stays(&member.id));
        let vacancies = if storm || leaves { 1 } else { vacancies_to_repair(committee) };
        gone[index] >= vacancies && !partitions[index].carries_on(gone[index])
    };
    let mut depleted: Vec<_> = (0..partitions.len()).filter(is_depleted).collect();
    depleted.sort_by_key(|&index| std::cmp::Reverse(gone[index]));
    depleted
}

/// How many members a committee must lose before it is worth a handoff to replace them.
pub fn vacancies_to_repair(committee: &Committee) -> usize {
    committee.t().min(2)
}

/// The new committees, by partition. `candidates` must be enough for one.
///
/// At an epoch every partition that is not in a handoff gets a fresh committee. Otherwise a depleted one keeps its
/// survivors, so that forcing a draw wins an attacker only the vacant seats. Those who lose theirs join `vacated`.
pub(crate) fn redraw(
    partitions: &[Arc<Partition>],
    roster: &Roster,
    candidates: &[Node],
    vacated: &mut BTreeSet<PublicKey>,
    renews: bool,
    seed: Digest,
) -> BTreeMap<usize, Committee> {
    let by_id: BTreeMap<_, _> = candidates.iter().map(|node| (node.id, *node)).collect();
    let depleted = depleted(partitions, roster, |id| by_id.contains_key(id));
    let mut drawn = BTreeMap::new();
    if renews {
        vacated.clear();
        let committees = draw(candidates, partitions[0].committee.n(), partitions.len(), seed).into_iter().enumerate();
        drawn.extend(committees.filter(|(index, _)| partitions[*index].custodies().count() == 1));
    }
    let repaired: BTreeSet<_> = depleted.iter().copied().filter(|index| !drawn.contains_key(index)).collect();
    let survivors = |(index, partition): (usize, &Arc<Partition>)| {
        let members = &drawn.get(&index).unwrap_or(partition.latest()).members;
        members.iter().map(|member| by_id.get(&member.id).copied()).collect()
    };
    let mut tables: Vec<_> = partitions.iter().enumerate().map(survivors).collect();
    let order: Vec<_> = depleted.into_iter().filter(|index| repaired.contains(index)).collect();
    drawn.extend(order.iter().copied().zip(refill(&mut tables, &order, candidates, vacated, seed)));
    let replaced = order.iter().flat_map(|&index| &partitions[index].latest().members);
    vacated.extend(replaced.map(|member| member.id).filter(|id| !by_id.contains_key(id)));
    drawn
}
