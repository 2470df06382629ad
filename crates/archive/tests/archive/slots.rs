//! Slots are dealt evenly, within each group's cap, and move slowly.

use std::collections::BTreeMap;

use ledgerline_archive::{NEEDED, SLOTS, Slot, Slots};

use crate::*;

fn counts(slots: &Slots, roster: &[Candidate]) -> Vec<usize> {
    let by_owner = slots.by_owner();
    roster.iter().map(|node| by_owner.get(&node.id).map_or(0, Vec::len)).collect()
}

fn largest_group(slots: &Slots, roster: &[Candidate]) -> usize {
    let mut groups = BTreeMap::new();
    roster.iter().zip(counts(slots, roster)).for_each(|(node, count)| *groups.entry(node.group).or_insert(0) += count);
    groups.into_values().max().unwrap()
}

fn moved(before: &Slots, after: &Slots) -> usize {
    Slot::all().filter(|&slot| before.owner(slot) != after.owner(slot)).count()
}

fn is_even(counts: &[usize]) -> bool {
    counts.iter().sum::<usize>() == SLOTS && counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 1
}

#[test]
fn a_first_dealing_is_even_and_does_not_depend_on_the_rosters_order() {
    for (nodes, groups, t) in [(1, 1, 1), (4, 1, 1), (4, 4, 1), (22, 22, 7), (100, 5, 2), (800, 40, 7), (3000, 40, 7)] {
        let mut roster = roster(nodes, groups);
        let slots = dealt(&roster, t);
        assert!(is_even(&counts(&slots, &roster)), "{nodes}");
        roster.reverse();
        assert_eq!(dealt(&roster, t), slots);
        assert_eq!(borsh::from_slice::<Slots>(&borsh::to_vec(&slots).unwrap()).unwrap(), slots);
    }
    assert!(dealt(&[], 1).by_owner().is_empty());
}

#[test]
fn where_the_roster_is_one_committee_any_t_and_one_members_have_enough() {
    for t in 1..=10 {
        for groups in 1..=3 * t + 1 {
            // As uneven as a committee may be.
            let cap = ledgerline_ledger::group_cap(3 * t + 1, groups);
            let mut sizes = vec![1; groups];
            (groups..=3 * t).for_each(|_| *sizes.iter_mut().find(|size| **size < cap).unwrap() += 1);
            let members = sizes.iter().enumerate().flat_map(|(group, &size)| vec![group; size]);
            let roster = Vec::from_iter(members.enumerate().map(|(node, group)| candidate(node, group)));
            let mut counts = counts(&dealt(&roster, t), &roster);
            counts.sort();
            assert!(counts[..=t].iter().sum::<usize>() >= NEEDED, "t = {t}, {groups} groups");
        }
    }
}

#[test]
fn a_group_with_most_of_the_nodes_gets_no_more_than_its_cap() {
    let roster = [roster(120, 40), (120..800).map(|node| candidate(node, 0)).collect()].concat();
    let slots = dealt(&roster, 7);
    assert_eq!((largest_group(&slots, &roster), counts(&slots, &roster).iter().sum()), (36, SLOTS));
}

#[test]
fn t_groups_cannot_make_repair_much_lazier_by_enrolling_nodes() {
    let swollen = [roster(40, 40), (40..800).map(|node| candidate(node, node % 7)).collect()].concat();
    let owners = [roster(22, 22), roster(40, 40), swollen, roster(800, 40)].map(|it| dealt(&it, 7).effective_owners());
    assert_eq!(owners, [21, 39, 57, 712]);
}

#[test]
fn only_a_leavers_slots_move_at_once_and_the_rest_even_out_at_32_an_hour() {
    let (small, large) = (roster(4, 4), roster(100, 40));
    let mut slots = dealt(&small, 7);
    for minutes in (10..=31 * 60).step_by(10) {
        let before = slots.clone();
        deal(&mut slots, &large, (7, 40), minutes * HOUR / 60);
        assert!(moved(&before, &slots) <= if minutes % 60 == 0 { 32 } else { 0 }, "at {minutes}");
    }
    assert!(is_even(&counts(&slots, &large)) && largest_group(&slots, &large) <= 36);

    let (before, leavers) = (slots.clone(), counts(&slots, &large)[..10].iter().sum());
    deal(&mut slots, &large[10..], (7, 40), 100 * HOUR);
    assert_eq!(moved(&before, &slots), leavers);
    assert!(is_even(&counts(&slots, &large[10..])));
}

#[test]
fn liars_cannot_lift_their_cap_by_stating_no_room_or_by_leaving_while_honest_groups_stand_aside() {
    let mut roster = roster(800, 40);
    let mut slots = dealt(&roster, 7);
    roster.iter_mut().enumerate().filter(|(node, _)| node % 40 >= 29).for_each(|(_, it)| it.room = 0);
    roster.retain(|it| it.group != key("group", 0));
    (1..=48).for_each(|hour| deal(&mut slots, &roster, (7, 40), hour * HOUR));
    assert_eq!(largest_group(&slots, &roster), 36);
}

#[test]
fn a_node_that_is_short_of_disk_gets_no_more_and_sheds_what_it_has() {
    let mut roster = roster(22, 22);
    let mut slots = dealt(&roster, 7);
    (roster[0].room, roster[1].room) = (0, 40);
    (1..=2).for_each(|hour| deal(&mut slots, &roster, (7, 22), hour * HOUR));
    assert_eq!(counts(&slots, &roster)[..2], [0, 40]);
    assert_eq!(counts(&slots, &roster).iter().sum::<usize>(), SLOTS);

    roster.iter_mut().for_each(|node| node.room = 3);
    assert_eq!(counts(&dealt(&roster, 7), &roster), [3; 22]);
}
