//! Which uploads a conductor puts in a batch.
//!
//! A member that lacks one upload of a batch lacks the whole batch. So the usual batch has only uploads that *every* member
//! at the roll call holds. One that stays with fewer, a *straggler*, goes in a batch apart, where it costs no other upload
//! a holder.

use std::collections::{HashMap, HashSet};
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

/// An upload that the conductor holds.
pub(super) struct Candidate {
    pub name: Digest,
    pub driver: PublicKey,
    pub elements: usize,
    pub age: Duration,
}

/// Chooses among `candidates`, which are oldest first. Stragglers go before other work only if it is `their_turn`.
pub(super) fn choose(
    candidates: &[Candidate],
    offers: &[&[Input]],
    quorum: usize,
    their_turn: bool,
) -> Option<Vec<Digest>> {
    let mut holders: HashMap<_, _> = candidates.iter().map(|candidate| (candidate.name, Seats::default())).collect();
    for (member, offer) in offers.iter().enumerate() {
        for input in offer.iter().filter(|input| input.slot == 0) {
            holders.entry(input.name).and_modify(|seats| *seats = seats.with(member));
        }
    }
    let savable = candidates.iter().filter(|candidate| holders[&candidate.name].count() >= quorum);
    let (common, rare): (Vec<_>, Vec<_>) = savable.partition(|it| holders[&it.name].count() == offers.len());
    let due = |it: &&&Candidate| if common.is_empty() { it.age >= RIPE } else { their_turn && it.age >= OVERDUE };
    let chosen = match rare.first().filter(due) {
        Some(oldest) => fill(rare.iter().filter(|it| holders[&it.name] == holders[&oldest.name])),
        None => fill(common.iter()),
    };
    (!chosen.is_empty()).then_some(chosen)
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
        let name = |index: usize| Digest([index as u8; 32]);
        let candidate = |(index, &(driver, elements, age, _)): (usize, &Held)| Candidate {
            name: name(index),
            driver: PublicKey([driver; 32]),
            elements,
            age: Duration::from_secs(age),
        };
        let offer = |member: usize| -> Vec<_> {
            let held = (0..uploads.len()).filter(|&index| uploads[index].3 >> member & 1 == 1);
            held.map(|index| Input { slot: 0, name: name(index) }).collect()
        };
        let (candidates, offers) = (uploads.iter().enumerate().map(candidate), Vec::from_iter((0..7).map(offer)));
        let names =
            choose(&Vec::from_iter(candidates), &Vec::from_iter(offers.iter().map(Vec::as_slice)), 5, their_turn);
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
