//! Gives a member whose disk is empty its share back, and nobody anything else.
//!
//! The share of seat r is the sum, over any quorum of helpers i, of λᵢ·sᵢ, with Lagrange weights for the point r. Each
//! helper sends its term hidden under pairwise masks that cancel in the sum. Helpers i and j derive their mask from
//! sᵢ·sⱼ·G, which each computes from its own share and the other's public one, and bind it to r and to the set of
//! helpers. So an asker, even with f - 1 helpers on its side, learns only the sum of the honest helpers' terms, which
//! follows from the shares that its side is entitled to. The public polynomial checks the result.
//!
//! A helper that lies spoils an attempt and is not found out; the asker tries other quorums at random.

use std::collections::BTreeMap;
use std::time::Duration;

use commonware_codec::{Decode, Encode};
use commonware_cryptography::bls12381::primitives::group::{Private, Scalar, ScalarReadCfg, Share};
use commonware_math::algebra::{Additive, Field};
use commonware_utils::Participant;
use commonware_utils::ordered::Quorum;
use ledgerline_sharing::{Digest, Seed};

use crate::GroupKey;
use crate::config::{Peer, Seats};
use crate::inquiry::{Inquirer, Question};
use crate::keys::{self, Keys, Outcome};

const ROLL_CALL: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(3);

/// Asks until a quorum of the other members has given this one its share.
pub async fn recover(mut inquirer: Inquirer, seats: &Seats, group: &GroupKey) -> Keys {
    loop {
        if let Some((outcome, present)) = roll_call(&mut inquirer, seats, group).await
            && let Some(share) = gather(&mut inquirer, seats, draw_quorum(present, seats)).await
        {
            let keys = Keys { outcome, share };
            if keys.scheme().is_some() {
                return keys;
            }
        }
    }
}

/// The outcome of founding, on the word of a quorum, and the seats of those that gave it.
async fn roll_call(inquirer: &mut Inquirer, seats: &Seats, group: &GroupKey) -> Option<(Outcome, Vec<u32>)> {
    let mut answers = inquirer.ask(&Question::Outcome, ROLL_CALL);
    let mut claims = BTreeMap::new();
    while let Some((peer, claim)) = answers.next().await {
        claims.insert(seats.all().index(&peer)?.get(), claim);
    }
    let (claim, present) = claims.values().find_map(|claim| {
        let present: Vec<_> = claims.iter().filter(|(_, other)| *other == claim).map(|(seat, _)| *seat).collect();
        (present.len() >= seats.quorum()).then_some((claim, present))
    })?;
    let outcome = keys::decode_outcome(claim, seats)?;
    (keys::group_key(&outcome) == *group && outcome.players() == seats.all()).then_some((outcome, present))
}

fn draw_quorum(mut present: Vec<u32>, seats: &Seats) -> Vec<u32> {
    let coins = Seed::fresh();
    present.sort_by_cached_key(|seat| coins.derive(seat).0);
    present.truncate(seats.quorum());
    present.sort_unstable();
    present
}

async fn gather(inquirer: &mut Inquirer, seats: &Seats, mut helpers: Vec<u32>) -> Option<Share> {
    let mut answers = inquirer.ask(&Question::Piece { helpers: helpers.clone() }, PATIENCE);
    let mut sum = Scalar::zero();
    while !helpers.is_empty() {
        let (peer, piece) = answers.next().await?;
        if let Ok(place) = helpers.binary_search(&seats.all().index(&peer)?.get()) {
            helpers.remove(place);
            sum += &Scalar::decode_cfg(piece, &ScalarReadCfg::AllowZero).ok()?;
        }
    }
    Some(Share::new(seats.mine, Private::new(sum)))
}

/// This member's masked term of `asker`'s share. There is none unless `helpers` is a quorum, in order, with this
/// member and without the asker: under any other set the terms would add up to more than the asker may know.
pub fn piece(keys: &Keys, asker: &Peer, helpers: &[u32]) -> Option<Scalar> {
    let polynomial = keys.outcome.public();
    let (me, asker) = (keys.share.index.get(), keys.outcome.players().index(asker)?.get());
    let is_quorum = helpers.len() == polynomial.required() as usize && helpers.is_sorted_by(|a, b| a < b);
    if !is_quorum || !helpers.contains(&me) || helpers.contains(&asker) {
        return None;
    }
    let point = |seat: u32| Scalar::from_u64(u64::from(seat) + 1);
    keys.share.private.expose(|share| {
        let (mut term, mut masks) = (share.clone(), Scalar::zero());
        for &other in helpers.iter().filter(|&&other| other != me) {
            term *= &((point(asker) - &point(other)) * &(point(me) - &point(other)).inv());
            let common = (polynomial.partial_public(Participant::new(other)).ok()? * share).encode();
            let seed = Digest::of("council repair mask", &(common, asker, helpers));
            let mask = Scalar::map(b"ledgerline council repair", &seed.0);
            masks += &if me < other { mask } else { -mask };
        }
        Some(term + &masks)
    })
}

#[cfg(test)]
mod tests {
    use commonware_utils::ordered::Set;

    use super::*;

    fn council(size: u64) -> (Set<Peer>, Vec<Keys>) {
        let keys = keys::dealt(size);
        (keys[0].outcome.players().clone(), keys)
    }

    #[test]
    fn the_pieces_of_any_quorum_add_up_to_the_askers_share() {
        let (members, keys) = council(7);
        for helpers in [[0, 1, 3, 4, 5], [1, 3, 4, 5, 6]] {
            let pieces = helpers.map(|helper| piece(&keys[helper as usize], &members[2], &helpers).unwrap());
            let sum = pieces.iter().fold(Scalar::zero(), |sum, piece| sum + piece);
            assert!(keys[2].share.private.expose(|share| *share == sum));
        }
    }

    #[test]
    fn a_piece_is_not_the_helpers_bare_term() {
        let (members, keys) = council(4);
        // At the point 4, the weight of the point 1 among 1, 2 and 3 is (4-2)(4-3) / (1-2)(1-3) = 1.
        let piece = piece(&keys[0], &members[3], &[0, 1, 2]).unwrap();
        assert!(keys[0].share.private.expose(|share| *share != piece));
    }

    #[test]
    fn no_piece_is_given_for_helpers_that_are_not_a_quorum_of_others() {
        let (members, keys) = council(4);
        for helpers in [&[0][..], &[0, 1], &[0, 0, 0], &[0, 1, 3], &[0, 2, 1], &[0, 1, 9], &[0, 1, 2, 3]] {
            assert!(piece(&keys[0], &members[3], helpers).is_none(), "{helpers:?}");
        }
    }
}
