//! Choosing a sharing for each input, so that enough members hold them all.
//!
//! Liars can make one sharing look the most widely held, and offer nothing to go with it. So a choice that leaves some
//! offers behind may have to be taken back.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::Input;

/// Some of the offers, a bit for each. No committee has more seats than that.
type Offers = u128;

/// A search gives up after so many. A committee of up to 16 has fewer sets of 2t+1 or more members.
const DEAD_ENDS: usize = 1 << 13;

/// Chooses a name for each of `slots` inputs, in order, leaning on the most trusted offers that suffice.
pub fn one_of_each(slots: usize, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
    let mut holders = BTreeMap::<Input, Offers>::new();
    for (index, offer) in offers.iter().enumerate() {
        offer.iter().filter(|input| input.slot < slots).for_each(|&it| *holders.entry(it).or_default() |= 1 << index);
    }
    let mut candidates = vec![Vec::new(); slots];
    for (input, holders) in holders.into_iter().filter(|it| it.1.count_ones() as usize >= quorum) {
        candidates[input.slot].push((input, holders));
    }
    (quorum..=offers.len())
        .find_map(|trusted| Search { quorum, dead_ends: BTreeSet::new() }.complete(&candidates, (1 << trusted) - 1))
}

struct Search {
    quorum: usize,
    /// Sets of offers among which no quorum holds one of each.
    dead_ends: BTreeSet<Offers>,
}

impl Search {
    /// An input for each of the remaining slots. Each call within it has fewer offers, so it goes at most t deep.
    fn complete(&mut self, slots: &[Vec<(Input, Offers)>], offers: Offers) -> Option<Vec<Input>> {
        let mut chosen = Vec::new();
        for (slot, candidates) in slots.iter().enumerate() {
            let left = candidates.iter().map(|&(input, holders)| (input, holders & offers));
            let mut left = Vec::from_iter(left.filter(|it| it.1.count_ones() as usize >= self.quorum));
            left.sort_by_key(|&(input, holders)| Reverse((holders.count_ones(), input)));
            if let Some(&(input, _)) = left.first().filter(|best| best.1 == offers) {
                chosen.push(input);
                continue;
            }
            for (input, holders) in left {
                if self.dead_ends.len() < DEAD_ENDS
                    && !self.dead_ends.contains(&holders)
                    && let Some(rest) = self.complete(&slots[slot + 1..], holders)
                {
                    return Some([chosen, vec![input], rest].concat());
                }
            }
            self.dead_ends.insert(offers);
            return None;
        }
        Some(chosen)
    }
}

/// The same, and then an input for each further slot, which the program can do without, if all who hold the others hold it too.
///
/// It is no reason to leave anybody out. Liars could else claim one that only t+1 honest members hold, and so keep the
/// result from the rest however often it is made again.
pub fn one_of_each_and_extra(slots: usize, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
    let needed = one_of_each(slots, offers, quorum)?;
    let holders = Vec::from_iter(offers.iter().filter(|offer| needed.iter().all(|input| offer.contains(input))));
    let all_hold = |extra: &&Input| extra.slot >= slots && holders.iter().all(|offer| offer.contains(extra));
    let mut extras = Vec::from_iter(holders.first()?.iter().filter(all_hold).copied());
    extras.sort_by_key(|extra| extra.slot);
    extras.dedup_by_key(|extra| extra.slot);
    Some([needed, extras].concat())
}

#[cfg(test)]
mod tests {
    use ledgerline_sharing::{Digest, Prg, Seed};

    use super::*;

    fn input(slot: usize, name: u8) -> Input {
        Input { slot, name: Digest([name; 32]) }
    }

    fn choose(slots: usize, offers: &[Vec<Input>], quorum: usize) -> Option<Vec<Input>> {
        one_of_each(slots, &Vec::from_iter(offers.iter().map(Vec::as_slice)), quorum)
    }

    #[test]
    fn a_choice_is_found_exactly_if_some_quorum_holds_one_of_each() {
        let (mut coins, mut found) = (Prg::new(&Seed([7; 32])), 0);
        let all = Vec::from_iter((0..4).flat_map(|slot| (0..3).map(move |name| input(slot, name))));
        for _ in 0..2000 {
            let mut offer = |_| Vec::from_iter(all.iter().copied().filter(|_| coins.bytes::<1>()[0] < 190));
            let offers = Vec::from_iter((0..7).map(&mut offer));
            let suffices = |set: u8| {
                let is_common = |it: &Input| (0..7).all(|index| set >> index & 1 == 0 || offers[index].contains(it));
                set.count_ones() == 5 && all.chunks(3).all(|slot| slot.iter().any(is_common))
            };
            let chosen = choose(4, &offers, 5);
            assert_eq!(chosen.is_some(), (0..128).any(suffices));
            if let Some(chosen) = chosen {
                assert!(chosen.iter().map(|it| it.slot).eq(0..4));
                assert!(offers.iter().filter(|offer| chosen.iter().all(|it| offer.contains(it))).count() >= 5);
                found += 1;
            }
        }
        assert!((200..1800).contains(&found), "{found}");
    }

    /// Each of 60 slots has two names, which one member each lacks. There are 2^42 ways to leave out 42 of them.
    #[test]
    fn a_search_among_the_most_seats_ends() {
        let offer = |seat: usize| (0..120).filter(|&it| it != seat).map(|it| input(it / 2, it as u8)).collect();
        assert_eq!(choose(60, &Vec::from_iter((0..127).map(offer)), 85), None);
    }
}
