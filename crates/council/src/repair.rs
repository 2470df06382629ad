//! Gives a member whose disk is empty its share back, and nobody anything else.
//!
//! The share of seat r is the sum, over any quorum of helpers i, of λᵢ·sᵢ, with Lagrange weights for the point r. Each
//! helper sends its term hidden under pairwise masks that cancel in the sum. Helpers i and j derive their mask from
//! sᵢ·sⱼ·G, which each computes from its own share and the other's public one, and bind it to r and to the set of
//! helpers. So an asker, even with f - 1 helpers on its side, learns only the sum of the honest helpers' terms, which
//! follows from the shares that its side is entitled to. The public polynomial checks the result.
//!
//! Each helper also shows its masks times G. A wrong term then either does not fit the helper's own masks, or comes with a mask
//! that differs from its partner's. So each attempt that fails rules out a liar, or a pair with a liar in it, and the asker comes
//! to a quorum that works if there is one. A helper signs that its term fits its masks, which is evidence if it does not.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use commonware_codec::{Copying, Decode, Encode, RangeCfg};
use commonware_cryptography::bls12381::primitives::group::{G2, Private, Scalar, ScalarReadCfg, Share};
use commonware_math::algebra::{Additive, CryptoGroup, Field};
use commonware_utils::Participant;
use commonware_utils::ordered::Quorum;
use ledgerline_committee::Signature;
use ledgerline_sharing::Digest;

use crate::config::{Peer, Seats, key_of};
use crate::inquiry::{Inquirer, Question};
use crate::keys::{self, Keyring, Keys, Outcome};
use crate::{Config, GroupKey, Referee, Work};

const ROLL_CALL: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(3);
const SCALAR_BYTES: usize = 32;

/// A helper's masked term, and each of its masks times G, in the order of the other helpers.
pub type Piece = (Scalar, Vec<G2>);

/// With the helper's signature on its [claim].
type Warranted = (Piece, [u8; 64]);

/// Pairs of seats that are not to be asked together, since one of the two has lied or was silent. They may be the same seat.
type Disputes = BTreeSet<(u32, u32)>;

/// Asks until a quorum of the other members has given this one its shares.
pub async fn recover(mut inquirer: Inquirer, seats: &Seats, group: &GroupKey, referee: &dyn Referee) -> Keyring {
    let mut disputes = Disputes::new();
    loop {
        let Some((outcomes, present)) = roll_call(&mut inquirer, seats, group).await else { continue };
        let Some(helpers) = pick(present, seats.quorum(), &disputes) else {
            // Some of the silent may have been only slow.
            disputes.clear();
            continue;
        };
        let pieces = gather(&mut inquirer, seats, &helpers).await;
        let repair = |key: usize| {
            let bare = pieces[key].iter().map(|(&helper, (piece, _))| (helper, piece.clone())).collect();
            let share = combine(&outcomes[key], seats.mine, &helpers, &bare).inspect_err(|_| {
                for (&helper, (piece, warrant)) in &pieces[key] {
                    let claim = claim(&outcomes[key], seats.mine.get(), helper, &helpers, piece);
                    if let Some(claim) = claim.filter(|claim| !fits(claim)) {
                        let culprit = key_of(&seats.all()[helper as usize]);
                        referee.report(culprit, Work::Piece(&claim), Signature(*warrant), &[]);
                    }
                }
            });
            share.map(|share| Keys { outcome: outcomes[key].clone(), share })
        };
        match repair(0).and_then(|lasting| Ok(Keyring { lasting, term: repair(1)? })) {
            Ok(keys) => return keys,
            Err(found) => disputes.extend(found),
        }
    }
}

/// The outcomes for both keys, on the word of a quorum, and the seats of those that gave it.
async fn roll_call(inquirer: &mut Inquirer, seats: &Seats, group: &GroupKey) -> Option<([Outcome; 2], Vec<u32>)> {
    let mut answers = inquirer.ask(&Question::Outcome, ROLL_CALL);
    let mut claims = BTreeMap::new();
    while let Some((peer, claim)) = answers.next().await {
        claims.insert(seats.all().index(&peer)?.get(), claim);
    }
    let (claim, present) = claims.values().find_map(|claim| {
        let present: Vec<_> = claims.iter().filter(|(_, other)| *other == claim).map(|(seat, _)| *seat).collect();
        (present.len() >= seats.quorum()).then_some((claim, present))
    })?;
    let outcomes = keys::decode_outcomes(claim, seats)?;
    let is_ours = keys::group_key(&outcomes[0]) == *group && outcomes.iter().all(|it| it.players() == seats.all());
    is_ours.then_some((outcomes, present))
}

/// A quorum of those `present` that has no dispute within it. It tries at most 2^f ways to leave some out.
fn pick(present: Vec<u32>, quorum: usize, disputes: &Disputes) -> Option<Vec<u32>> {
    let first = present.get(..quorum)?;
    let Some(&(one, other)) = disputes.iter().find(|(one, other)| first.contains(one) && first.contains(other)) else {
        return Some(first.into());
    };
    let without = |seat| pick(present.iter().copied().filter(|&it| it != seat).collect(), quorum, disputes);
    without(one).or_else(|| without(other))
}

async fn gather(inquirer: &mut Inquirer, seats: &Seats, helpers: &[u32]) -> [BTreeMap<u32, Warranted>; 2] {
    let mut answers = inquirer.ask(&Question::Piece { helpers: helpers.into() }, PATIENCE);
    let limits = || ((ScalarReadCfg::AllowZero, (RangeCfg::exact(helpers.len() - 1), ())), ());
    let mut pieces = [BTreeMap::new(), BTreeMap::new()];
    while pieces[0].len() < helpers.len()
        && let Some((peer, piece)) = answers.next().await
    {
        if let Some(seat) = seats.all().index(&peer).map(|it| it.get()).filter(|seat| helpers.contains(seat))
            && let Ok((lasting, term)) = <(Warranted, Warranted)>::decode_cfg(piece, &(limits(), limits()))
        {
            pieces[0].insert(seat, lasting);
            pieces[1].insert(seat, term);
        }
    }
    pieces
}

/// The asker's share, or else at least one dispute among the helpers.
fn combine(
    outcome: &Outcome,
    asker: Participant,
    helpers: &[u32],
    pieces: &BTreeMap<u32, Piece>,
) -> Result<Share, Disputes> {
    let mut masks = BTreeMap::new();
    let mut disputes = Disputes::from_iter(helpers.iter().map(|&helper| (helper, helper)));
    for (&helper, piece @ (_, its_masks)) in pieces {
        for (&other, &mask) in helpers.iter().filter(|&&other| other != helper).zip(its_masks) {
            let pair = (helper.min(other), helper.max(other));
            disputes.extend(masks.insert(pair, mask).filter(|known| *known != mask).map(|_| pair));
        }
        if claim(outcome, asker.get(), helper, helpers, piece).is_some_and(|claim| fits(&claim)) {
            disputes.remove(&(helper, helper));
        }
    }
    let sum = pieces.values().fold(Scalar::zero(), |sum, (term, _)| sum + term);
    if disputes.is_empty() { Ok(Share::new(asker, Private::new(sum))) } else { Err(disputes) }
}

/// A piece's term, and then what that should be times G, by its helper's public share and its masks.
fn claim(outcome: &Outcome, asker: u32, helper: u32, helpers: &[u32], (term, masks): &Piece) -> Option<Vec<u8>> {
    let mut point = outcome.public().partial_public(Participant::new(helper)).ok()? * &weight(asker, helper, helpers);
    for (&other, &mask) in helpers.iter().filter(|&&other| other != helper).zip(masks) {
        point += &if helper < other { mask } else { -mask };
    }
    Some([term.encode(), point.encode()].concat())
}

/// Whether the term of a lost share that `claim` starts with, times G, is the point that follows.
pub fn fits(claim: &[u8]) -> bool {
    let Some((term, point)) = claim.split_at_checked(SCALAR_BYTES) else { return false };
    let term = Scalar::decode_cfg(Copying(term), &ScalarReadCfg::AllowZero);
    term.is_ok_and(|term| (G2::generator() * &term).encode() == point)
}

/// This member's [piece], signed. One whose own share has rotted gives none, and so cannot be named for it.
pub fn warranted(config: &Config, keys: &Keys, asker: &Peer, helpers: &[u32]) -> Option<Warranted> {
    let (piece, asker) = (piece(keys, asker, helpers)?, keys.outcome.players().index(asker)?.get());
    let mut claim = claim(&keys.outcome, asker, keys.share.index.get(), helpers, &piece).filter(|it| fits(it))?;
    config.conduct.helping(&mut claim[..SCALAR_BYTES]);
    let term = Scalar::decode_cfg(Copying(&claim[..SCALAR_BYTES]), &ScalarReadCfg::AllowZero).ok()?;
    Some(((term, piece.1), config.referee.warrant(Work::Piece(&claim)).0))
}

/// The Lagrange weight of one of the helpers at the asker's point.
fn weight(asker: u32, helper: u32, helpers: &[u32]) -> Scalar {
    let point = |seat: u32| Scalar::from_u64(u64::from(seat) + 1);
    let factor = |&other: &u32| (point(asker) - &point(other)) * &(point(helper) - &point(other)).inv();
    helpers.iter().filter(|&&other| other != helper).map(factor).fold(Scalar::from_u64(1), |product, it| product * &it)
}

/// This member's masked term of `asker`'s share. There is none unless `helpers` is a quorum, in order, with this
/// member and without the asker: under any other set the terms would add up to more than the asker may know.
pub fn piece(keys: &Keys, asker: &Peer, helpers: &[u32]) -> Option<Piece> {
    let polynomial = keys.outcome.public();
    let (me, asker) = (keys.share.index.get(), keys.outcome.players().index(asker)?.get());
    let is_quorum = helpers.len() == polynomial.required() as usize && helpers.is_sorted_by(|a, b| a < b);
    if !is_quorum || !helpers.contains(&me) || helpers.contains(&asker) {
        return None;
    }
    keys.share.private.expose(|share| {
        let (mut term, mut masks) = (weight(asker, me, helpers) * share, Vec::new());
        for &other in helpers.iter().filter(|&&other| other != me) {
            let common = (polynomial.partial_public(Participant::new(other)).ok()? * share).encode();
            let seed = Digest::of("council repair mask", &(common, asker, helpers));
            let mask = Scalar::map(b"ledgerline council repair", &seed.0);
            masks.push(G2::generator() * &mask);
            term += &if me < other { mask } else { -mask };
        }
        Some((term, masks))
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
            let sum = pieces.iter().fold(Scalar::zero(), |sum, (piece, _)| sum + piece);
            assert!(keys[2].share.private.expose(|share| *share == sum));
        }
    }

    /// Nine liars among the thirty others leave one clean quorum in fourteen million.
    #[test]
    fn liars_among_the_helpers_are_left_out_within_a_few_attempts() {
        let (members, keys) = council(31);
        let (asker, one, mut disputes) = (30, Scalar::from_u64(1), Disputes::new());
        let answer = |helper: u32, helpers: &[u32]| {
            let (mut term, mut masks) = piece(&keys[helper as usize], &members[asker], helpers).unwrap();
            match helper {
                0 | 5 | 22 => return None,
                3 | 10 | 25 => term += &one,
                // These blame the last of the helpers.
                7 | 12 | 19 => (term, masks[19]) = (term + &one, masks[19] + &G2::generator()),
                _ => {}
            }
            Some((helper, (term, masks)))
        };
        let share = (0..30).find_map(|_| {
            let helpers = pick((0..30).collect(), 21, &disputes).unwrap();
            let pieces = helpers.iter().filter_map(|&helper| answer(helper, &helpers)).collect();
            combine(&keys[0].outcome, keys[asker].share.index, &helpers, &pieces).map_err(|it| disputes.extend(it)).ok()
        });
        assert!(share == Some(keys[asker].share.clone()));
    }

    #[test]
    fn a_helper_whose_share_has_rotted_signs_for_no_piece() {
        let (members, mut keys) = council(4);
        let config = Config::new("".into(), ledgerline_sharing::Seed([0; 32]), ([127, 0, 0, 1], 1).into(), Vec::new());
        assert!(warranted(&config, &keys[0], &members[3], &[0, 1, 2]).is_some());
        keys[0].share = Share::new(keys[0].share.index, Private::new(Scalar::from_u64(7)));
        assert!(warranted(&config, &keys[0], &members[3], &[0, 1, 2]).is_none());
    }

    #[test]
    fn a_piece_is_not_the_helpers_bare_term() {
        let (members, keys) = council(4);
        // At the point 4, the weight of the point 1 among 1, 2 and 3 is (4-2)(4-3) / (1-2)(1-3) = 1.
        let (piece, _) = piece(&keys[0], &members[3], &[0, 1, 2]).unwrap();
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
