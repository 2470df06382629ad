//! Moving a shared vector to another committee, or to fresh shares in the same one, without reconstructing it: share
//! redistribution (Desmedt and Jajodia, 1997), checked by fingerprints in place of commitments to every share.
//!
//! Only t+1 senders send the vector. Then 2t+1 or more deal its fingerprint, under a challenge that comes after the result is
//! fixed. The committee opens how far each fingerprint is from the first t+1's polynomial, which depends on the lies alone.

use ledgerline_sharing::packing::Packing;
use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::vector::Fingerprint;
use ledgerline_sharing::{Ext, Field, Fp, Shares, decode};

use super::{Judgement, accounts};
use crate::exchange::Round;
use crate::fold::{Fold, MOST_WEIGHTS, Recipe};
use crate::note::Purpose;
use crate::workings::Batch;
use crate::{Context, Halt, Place, Plan, Task};

/// From this many elements, kings save a sender's link more time than their two further steps take.
const WORTH_KINGS: usize = 1 << 12;

/// The bytes that a king holds in a transfer of `len` elements: the pieces, its shares of the crew's sums, and the result.
pub fn transfer_memory(len: usize) -> usize {
    4 * len * size_of::<Fp>()
}

/// Gives the committee fresh shares of the `len` elements that the senders hold. A sender passes its own shares.
pub async fn transfer(cx: &mut Context, len: usize, held: Option<&[Fp]>) -> Result<Shares, Halt> {
    if (WORTH_KINGS..=MOST_WEIGHTS).contains(&len) {
        transfer_through_kings(cx, len, held).await
    } else {
        transfer_by_dealing(cx, len, held).await
    }
}

/// A transfer in which the first t+1 senders deal their shares. That saves a step, and sends over twice as much.
pub async fn transfer_by_dealing(cx: &mut Context, len: usize, held: Option<&[Fp]>) -> Result<Shares, Halt> {
    let (senders, held) = (quorum(cx)?, holding(cx, len, held)?);
    let (dealers, others) = senders.split_at(cx.task().source().t() + 1);

    let mine = held.filter(|_| dealers.contains(&cx.place())).map(|held| cx.uttered(Purpose::Shares, held.to_vec()));
    let round = Round { overheard: true, ..Round::new(Purpose::Shares, dealers, len) };
    let dealings = cx.deal(round, mine).await?;

    let fingerprint = Fingerprint::new(len, &mut cx.challenge());
    let mine = held.filter(|_| others.contains(&cx.place()));
    let mine = mine.map(|held| cx.uttered(Purpose::Fingerprints, Ext::to_pairs([fingerprint.of(held)])));
    let dealt = cx.deal(Round::new(Purpose::Fingerprints, others, 2), mine).await?;

    let prints = dealings.iter().map(|shares| fingerprint.of(shares));
    let prints = Vec::from_iter(prints.chain(dealt.iter().flat_map(|print| Ext::from_pairs(print))));
    if !compare(cx, &prints, Vec::new()).await? {
        return Err(Halt::Inconclusive);
    }
    Ok(interpolate(&Vec::from_iter(seats(cx.task(), dealers).zip(dealings)), Point::SECRET).into())
}

/// A transfer in which the first t+1 senders' shares go [through kings](super::kings).
pub async fn transfer_through_kings(cx: &mut Context, len: usize, held: Option<&[Fp]>) -> Result<Shares, Halt> {
    quorum(cx)?;
    through_kings(cx, len, held).await
}

/// Shares what the first t+1 senders' shares spell, or names a liar. Any further senders must bear them out.
pub(super) async fn through_kings(cx: &mut Context, len: usize, held: Option<&[Fp]>) -> Result<Shares, Halt> {
    let (senders, crew) = (cx.senders(), cx.crew());
    let held = holding(cx, len, held)?.map(|held| Shares::from(cx.uttered(Purpose::Shares, held.to_vec())));
    let first = &senders[..=cx.task().source().t()];
    let own = held.as_ref().filter(|_| first.contains(&cx.place())).cloned();
    // The senders stay to hear the sums fixed, and then the pads, since a challenge must come after each.
    let packing = Packing::new(cx.task().committee.t(), len);
    let (reshared, sum) = cx.send_pieces(first, &packing, own, Purpose::Sums).await;
    let sums = cx.deal(Round { overheard: true, ..Round::new(Purpose::Sums, &crew, packing.slice()) }, sum).await?;
    let (shares, sums) =
        if cx.task().computes(cx.place()) { (packing.unpack(&sums), sums) } else { Default::default() };

    let recipe = Recipe { scattered: reshared.scattered, len, challenge: cx.challenge_seed(), products: Vec::new() };
    let (fold, [got, sent]) = (Fold::of_transfer(cx.task().committee.t(), &recipe), reshared.pads());
    let print = match held {
        Some(held) => Some(cx.uttered(Purpose::Fingerprints, Ext::to_pairs([fold.of(&held)]))),
        None => cx.rank().map(|_| Ext::to_pairs([Ext::ZERO])),
    };
    // Nobody has both sent and got pieces.
    let mine = print.map(|print| [print, cx.uttered(Purpose::Pads, Ext::to_pairs([got + sent]))].concat());
    let round = Round::new(Purpose::Fingerprints, &[&senders[..], &crew].concat(), 4);
    let dealt = cx.deal(Round { overheard: true, ..round }, mine).await?;

    let due = cx.call_to_account(vec![Batch::new(reshared, &sums, cx.rank(), recipe, &fold)]);
    let mine = first.contains(&cx.place()).then(|| due.mine.clone());
    let (accounts, _) = cx.take_accounts(due, Round::new(Purpose::Accounts, first, 0), mine).await?;
    let [prints, pads] = [0, 1].map(|at| Vec::from_iter(dealt.iter().map(|dealt| Ext::from_pairs(dealt)[at])));
    let of_senders = (0..first.len()).map(|from| accounts.sent(from, pads[from]) - prints[from]);
    let of_crew = (0..crew.len()).map(|rank| accounts.balance(rank, pads[senders.len() + rank]));
    let (prints, balances) = (&prints[..senders.len()], of_senders.chain(of_crew).collect());
    let agree = compare(cx, prints, balances).await?;
    if agree || senders == first { Ok(shares) } else { Err(Halt::Inconclusive) }
}

/// Returns whether 2t+1 senders' fingerprints agree. If so those who differ are named, which ends the attempt if one of the
/// first t+1 does. Opens with that the `balances` of those and of the crew, if anything came from kings.
pub(super) async fn compare(cx: &mut Context, prints: &[Ext], balances: Vec<Ext>) -> Result<bool, Halt> {
    let points = Vec::from_iter(seats(cx.task(), &cx.senders()).zip(prints.iter().map(|&it| Ext::to_pairs([it]))));
    let (first, others) = points.split_at(cx.task().source().t() + 1);
    let difference =
        |(seat, print): &(usize, Vec<Fp>)| Shares::from(&print[..]) - &interpolate(first, Point::seat(*seat));
    let differences = Shares::concat(others.iter().map(difference).chain([Ext::to_pairs(balances).into()]));
    cx.prove().await?;
    let opened = Ext::from_pairs(&cx.reveal(Purpose::Differences, differences.into_vec()).await?);
    Ok(dissenters(cx.task(), &cx.senders(), &opened[..others.len()]).is_some())
}

/// The senders, if they are enough.
fn quorum(cx: &Context) -> Result<Vec<Place>, Halt> {
    Some(cx.senders()).filter(|senders| senders.len() >= cx.task().source().quorum()).ok_or(Halt::Abstained)
}

/// A sender's shares. A sender that has none of the right length abstains.
pub(super) fn holding<'a>(cx: &Context, len: usize, held: Option<&'a [Fp]>) -> Result<Option<&'a [Fp]>, Halt> {
    match held {
        _ if cx.task().computes(cx.place()) => Ok(None),
        Some(held) if held.len() == len => Ok(Some(held)),
        _ => Err(Halt::Abstained),
    }
}

/// Some senders' seats in their own committee.
pub(super) fn seats(task: &Task, senders: &[Place]) -> impl Iterator<Item = usize> {
    senders.iter().filter_map(|&sender| task.sender_seat(sender))
}

/// Judges the opening of the differences, and of any balances. Unless 2t+1 senders agree, the differences say nothing.
pub(super) fn judge(task: &Task, plan: &Plan, shares: &[(Place, impl AsRef<[Fp]>)]) -> Option<Judgement> {
    let (senders, opened) = (plan.senders(task), Ext::from_pairs(&interpolate(shares, Point::SECRET)));
    let (first, others) = senders.split_at_checked(task.source().t() + 1)?;
    let (differences, balances) = opened.split_at_checked(others.len())?;
    let mut culprits = accounts::unbalanced([first, &plan.crew(task)].concat(), balances)?;
    culprits.extend(dissenters(task, &senders, differences).unwrap_or_default());
    Some(Judgement { spoilt: culprits.iter().any(|culprit| !others.contains(culprit)), culprits })
}

/// The differences, with zero for the first t+1 senders, are the senders' errors plus a polynomial of degree t.
fn dissenters(task: &Task, senders: &[Place], opened: &[Ext]) -> Option<Vec<Place>> {
    let t = task.source().t();
    let differences = [&vec![Ext::ZERO; t + 1], opened].concat();
    let decoded = decode(&Vec::from_iter(seats(task, senders).zip(differences)), t)?;
    Some(decoded.off.iter().map(|seat| task.committee.n() + seat).collect())
}
