//! Choosing a sharing for each input, so that enough members hold them all.
//!
//! Liars can make one sharing look the most widely held, and offer nothing to go with it. So the search is for the members,
//! by branch and bound, and the sharings follow.

use std::collections::BTreeMap;

use crate::Input;

/// Some of the offers, a bit for each. No committee has more seats than that.
type Offers = u128;
/// The sharings for one slot, each with the offers that have it.
type Candidates = [(Input, Offers)];

/// Chooses a name for each of `slots` inputs, in order, leaning on the most trusted offers that suffice.
pub fn one_of_each(slots: usize, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
    let mut holders = BTreeMap::<Input, Offers>::new();
    for (index, offer) in offers.iter().enumerate() {
        offer.iter().filter(|input| input.slot < slots).for_each(|&it| *holders.entry(it).or_default() |= 1 << index);
    }
    holders.retain(|_, holders| holders.count_ones() as usize >= quorum);
    let mut candidates = vec![Vec::new(); slots];
    holders.into_iter().for_each(|(input, holders)| candidates[input.slot].push((input, holders)));

    let all = Vec::from_iter(candidates.iter().map(Vec::as_slice));
    let among = |trusted: usize| {
        // Any quorum without the last of these has been tried.
        let (offers, last) = ((1 << trusted) - 1, (1 << trusted) >> 1);
        let agreeing = agreeing(&all, quorum as u32, last, offers)?;
        let most_held = |slot: &&Candidates| {
            let common = slot.iter().filter(|it| it.1 & agreeing == agreeing);
            common.max_by_key(|it| (it.1 & offers).count_ones()).map(|it| it.0)
        };
        all.iter().map(most_held).collect()
    };
    (quorum..=offers.len()).find_map(among)
}

/// A quorum or more of `offers`, with all that are `kept`, that have a sharing in common for each slot.
///
/// Each branch keeps or drops one offer, so no set is tried twice and nothing has to be remembered.
fn agreeing(slots: &[&Candidates], quorum: u32, kept: Offers, offers: Offers) -> Option<Offers> {
    let mut spare = offers.count_ones().checked_sub(quorum)?;
    let (mut unsettled, mut counted, mut tightest) = (Vec::new(), 0, (usize::MAX, 0));
    for &slot in slots {
        let viable = slot.iter().map(|it| it.1 & offers).filter(|it| it & kept == kept && it.count_ones() >= quorum);
        let least_loss = offers & !viable.clone().max_by_key(|holders| holders.count_ones())?;
        if least_loss == 0 {
            continue;
        }
        // Slots that could not lose the same offers each cost their own.
        let at_risk = viable.clone().fold(0, |lacking, holders| lacking | (offers & !holders));
        if at_risk & counted == 0 {
            (counted, spare) = (counted | at_risk, spare.checked_sub(least_loss.count_ones())?);
        }
        tightest = tightest.min((viable.count(), least_loss));
        unsettled.push(slot);
    }
    let Some(doubtful) = tightest.1.checked_ilog2().map(|offer| 1 << offer) else { return Some(offers) };
    agreeing(&unsettled, quorum, kept, offers & !doubtful)
        .or_else(|| agreeing(&unsettled, quorum, kept | doubtful, offers))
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

    /// The honest all hold one sharing for each slot. The liars come first and offer only others, each of which one honest member
    /// lacks, and no t of those would cover every slot.
    #[test]
    fn the_honest_members_choice_is_found_behind_any_number_of_dead_ends() {
        for (n, baits, slots) in [(22, 6, 2000), (31, 4, 400)] {
            let (t, mut coins) = (n / 3, Prg::new(&Seed([7; 32])));
            let mut offers = vec![Vec::new(); n];
            for slot in 0..slots {
                let mut honest = Vec::from_iter(t..n);
                honest.iter().for_each(|&seat| offers[seat].push(input(slot, 0)));
                honest.sort_by_cached_key(|_| coins.bytes::<8>());
                for &lacking in &honest[..baits] {
                    (0..n)
                        .filter(|&seat| seat != lacking)
                        .for_each(|seat| offers[seat].push(input(slot, lacking as u8)));
                }
            }
            let chosen = choose(slots, &offers, 2 * t + 1).expect("the search gave up");
            assert!(chosen.into_iter().eq((0..slots).map(|slot| input(slot, 0))));
        }
    }

    /// Each of 60 slots has two names, which one member each lacks. There are 2^42 ways to leave out 42 of them.
    #[test]
    fn a_search_among_the_most_seats_ends() {
        let offer = |seat: usize| (0..120).filter(|&it| it != seat).map(|it| input(it / 2, it as u8)).collect();
        assert_eq!(choose(60, &Vec::from_iter((0..127).map(offer)), 85), None);
    }
}
