//! Which uploads a coordinator puts in a batch.
//!
//! A member that lacks one upload of a batch lacks the whole batch. So the usual batch has only uploads that *every* member
//! at the roll call holds. One that stays with fewer, a *straggler*, goes in a batch apart, where it costs no other upload
//! a holder.
//!
//! A straggler may be a trap: liars and a driver can arrange that only t+1 of its holders are honest. It then looks just like
//! an honest upload that the liars disown. So once a try has failed, age no longer counts.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use ledgerline_committee::{Input, PublicKey};
use ledgerline_ledger::Seats;
use ledgerline_sharing::Digest;

/// The most elements in a batch of more than one upload.
pub(super) const BATCH_ELEMENTS: usize = 1 << 21;
/// How long an upload may be on its way to the other members before it is a straggler.
const RIPE: Duration = Duration::from_secs(1);
/// How long a straggler waits while there is other work.
const OVERDUE: Duration = Duration::from_secs(10);

/// An upload that the coordinator holds.
pub(super) struct Candidate {
    pub(crate) name: Digest,
    pub(crate) driver: PublicKey,
    pub(crate) elements: usize,
    pub(crate) age: Duration,
}

/// Where an upload is offered. Each has a slot of its own, since uploads are no rivals: doubts about one must not let a
/// stream of others pass it for ever.
pub(super) fn input(name: Digest) -> Input {
    let [a, b, c, d, ..] = name.0;
    Input { slot: u32::from_le_bytes([a, b, c, d]) as usize, name }
}

/// Chooses among `candidates`, which are oldest first, after so many `tries` at this batch. Stragglers go before other work
/// only at the first, and if it is `their_turn`.
pub(super) fn choose(
    candidates: &[Candidate],
    offers: &[&[Input]],
    quorum: usize,
    their_turn: bool,
    tries: u32,
) -> Option<Vec<Digest>> {
    let mut holders: HashMap<_, _> = candidates.iter().map(|candidate| (candidate.name, Seats::default())).collect();
    for (member, offer) in offers.iter().enumerate() {
        for input in offer.iter().filter(|offered| **offered == input(offered.name)) {
            holders.entry(input.name).and_modify(|seats| *seats = seats.with(member));
        }
    }
    let savable = candidates.iter().filter(|candidate| holders[&candidate.name].count() >= quorum);
    let (common, rare): (Vec<_>, Vec<_>) = savable.partition(|it| holders[&it.name].count() == offers.len());
    let due = |it: &&&Candidate| if common.is_empty() { it.age >= RIPE } else { their_turn && it.age >= OVERDUE };
    let mut ripe = rare.iter().filter(due).map(|it| holders[&it.name]);
    let group = if tries == 0 { ripe.next() } else { safest(ripe, tries).filter(|_| common.is_empty()) };
    let is_small = |it: &&Candidate| it.elements <= BATCH_ELEMENTS;
    let chosen = match group {
        Some(group) => fill(rare.iter().filter(|it| holders[&it.name] == group)),
        // Sealing a large one takes seconds, so it may be what has failed.
        None if tries % 2 == 1 && common.iter().any(is_small) => fill(common.iter().filter(|it| is_small(it))),
        None => fill(common.iter()),
    };
    (!chosen.is_empty()).then_some(chosen)
}

/// By turns, the holders that leave out only the least trusted, which is right once the liars have had strikes, and holders
/// drawn by lot, in case they earn none.
fn safest(groups: impl Iterator<Item = Seats>, tries: u32) -> Option<Seats> {
    let groups = BTreeSet::from_iter(groups.map(|group| Vec::from_iter(group.iter())));
    let trusted = |group: &Vec<usize>| group.iter().zip(0..).take_while(|(member, rank)| *member == rank).count();
    let chosen = match tries % 2 {
        1 => groups.into_iter().min_by_key(|group| Reverse(trusted(group))),
        _ => groups.into_iter().min_by_key(|group| Digest::of("lot among stragglers", &(tries, group))),
    };
    chosen.map(Seats::from_iter)
}

/// As many as fit in a batch, and one of each driver.
fn fill<'a>(candidates: impl Iterator<Item = &'a &'a Candidate>) -> Vec<Digest> {
    let (mut chosen, mut drivers, mut elements) = (Vec::new(), HashSet::new(), 0);
    for candidate in candidates {
        if (chosen.is_empty() || elements + candidate.elements <= BATCH_ELEMENTS) && drivers.insert(candidate.driver) {
            chosen.push(candidate.name);
            elements += candidate.elements;
        }
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An upload's driver, size and age in seconds, and which of seven members hold it.
    type Held = (u8, usize, u64, u8);
    const ALL: u8 = 0b111_1111;

    fn chosen(uploads: &[Held], their_turn: bool) -> Vec<u8> {
        chosen_after(uploads, their_turn, 0)
    }

    fn chosen_after(uploads: &[Held], their_turn: bool, tries: u32) -> Vec<u8> {
        let name = |index: usize| Digest([index as u8; 32]);
        let candidate = |(index, &(driver, elements, age, _)): (usize, &Held)| Candidate {
            name: name(index),
            driver: PublicKey([driver; 32]),
            elements,
            age: Duration::from_secs(age),
        };
        let offer = |member: usize| -> Vec<_> {
            let held = (0..uploads.len()).filter(|&index| uploads[index].3 >> member & 1 == 1);
            held.map(|index| input(name(index))).collect()
        };
        let (candidates, offers) = (uploads.iter().enumerate().map(candidate), Vec::from_iter((0..7).map(offer)));
        let names = choose(
            &Vec::from_iter(candidates),
            &Vec::from_iter(offers.iter().map(Vec::as_slice)),
            5,
            their_turn,
            tries,
        );
        names.unwrap_or_default().iter().map(|name| name.0[0]).collect()
    }

    #[test]
    fn an_upload_that_some_lack_neither_delays_the_others_nor_costs_them_a_holder() {
        assert_eq!(chosen(&[(0, 9, 5, 0b001_1111), (1, 9, 0, ALL), (2, 9, 0, ALL)], true), [1, 2]);
    }

    #[test]
    fn an_upload_that_is_still_on_its_way_is_waited_for_and_then_saved_without_the_rest() {
        assert_eq!(chosen(&[(0, 9, 0, 0b011_1111)], true), [0; 0]);
        assert_eq!(chosen(&[(0, 9, 1, 0b011_1111), (1, 9, 1, 0b111_1110), (2, 9, 0, 0b011_1111)], false), [0, 2]);
    }

    #[test]
    fn an_overdue_straggler_goes_first_but_only_in_its_turn() {
        let uploads = [(0, 9, 30, 0b001_1111), (1, 9, 0, ALL)];
        assert_eq!((chosen(&uploads, true), chosen(&uploads, false)), (vec![0], vec![1]));
    }

    #[test]
    fn older_stragglers_that_keep_failing_keep_no_other_upload_waiting() {
        let (trap, other_trap, disowned) = ((0, 9, 30, 0b111_1100), (1, 9, 30, 0b110_0111), (2, 9, 2, 0b001_1111));
        assert_eq!(chosen_after(&[trap, (3, 9, 0, ALL)], true, 1), [1]);
        assert_eq!(chosen_after(&[trap, other_trap, disowned], true, 1), [2]);
        let by_lot = (1..40).flat_map(|tries| chosen_after(&[trap, other_trap, disowned], true, 2 * tries));
        assert_eq!(BTreeSet::from_iter(by_lot), [0, 1, 2].into());
    }

    #[test]
    fn a_large_upload_that_keeps_failing_takes_turns_with_the_others() {
        let (large, small) = ((0, 2 * BATCH_ELEMENTS, 9, ALL), (1, 9, 0, ALL));
        assert_eq!([0, 1, 2].map(|tries| chosen_after(&[large, small], true, tries)), [[0], [1], [0]]);
        assert_eq!(chosen_after(&[large], true, 1), [0]);
    }

    #[test]
    fn an_upload_that_too_few_hold_is_never_chosen_and_blocks_nothing() {
        assert_eq!(chosen(&[(0, 9, 50, 0b000_1111), (1, 9, 2, 0b001_1111)], true), [1]);
    }

    #[test]
    fn a_batch_has_one_upload_of_a_driver_and_a_large_upload_goes_alone() {
        assert_eq!(
            chosen(&[(0, 9, 0, ALL), (0, 9, 0, ALL), (1, BATCH_ELEMENTS, 0, ALL), (2, 9, 0, ALL)], true),
            [0, 3]
        );
        assert_eq!(chosen(&[(1, 5 * BATCH_ELEMENTS, 0, ALL), (2, 9, 0, ALL)], true), [0]);
    }
}
