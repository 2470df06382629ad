//! Moving a shared vector to another committee, or to fresh shares in the same one, without reconstructing it: share
//! redistribution (Desmedt and Jajodia, 1997), checked by fingerprints in place of commitments to every share.
//!
//! Only t+1 senders send the vector. Then 2t+1 or more deal its fingerprint, under a challenge that comes after the result is
//! fixed. The committee opens how far each fingerprint is from the first t+1's polynomial, which depends on the lies alone.

use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::vector::Fingerprint;
use ledgerline_sharing::{Ext, Field, Fp, Shares, decode};

use super::inquest::{Account, own_pieces};
use super::{Judgement, WORTH_KINGS};
use crate::exchange::Round;
use crate::note::Purpose;
use crate::workings::{Batch, Fold};
use crate::{Context, Halt, Place, Task};

/// Gives the committee fresh shares of the `len` elements that the senders hold. A sender passes its own shares.
pub async fn transfer(cx: &mut Context, len: usize, held: Option<&[Fp]>) -> Result<Shares, Halt> {
    if len < WORTH_KINGS {
        transfer_by_dealing(cx, len, held).await
    } else {
        transfer_through_kings(cx, len, held).await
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
    compare(cx, &prints, None).await?;
    Ok(interpolate(&Vec::from_iter(seats(cx.task(), dealers).zip(dealings)), Point::SECRET).into())
}

/// A transfer in which the first t+1 senders' shares go [through kings](super::kings).
pub async fn transfer_through_kings(cx: &mut Context, len: usize, held: Option<&[Fp]>) -> Result<Shares, Halt> {
    let (senders, held) = (quorum(cx)?, holding(cx, len, held)?);
    let first = &senders[..=cx.task().source().t()];
    let own = held.filter(|_| first.contains(&cx.place())).map(Shares::from);
    // The senders stay to hear the sums fixed, since the challenge must come after that.
    let (shares, reshared) = cx.reshare(first, len, own, Purpose::Sums, true).await?;

    let (mut challenge, slice, crew) = (cx.challenge(), reshared.packing.slice(), reshared.packing.receivers());
    let fingerprints = (0..=cx.task().committee.t()).map(|_| Fingerprint::new(slice, &mut challenge));
    let batches = [Batch { fold: Fold::Fingerprints(fingerprints.collect()), reshared }];
    // The senders are gone by the time of any inquest, so they account for their pieces now.
    let mine = held.map(|held| {
        let pieces = own_pieces(&batches).unwrap_or_else(|| vec![Ext::ZERO; crew]);
        cx.uttered(Purpose::Fingerprints, Ext::to_pairs([batches[0].of(held)].into_iter().chain(pieces)))
    });
    let dealt = cx.deal(Round::new(Purpose::Fingerprints, &senders, 2 * (1 + crew)), mine).await?;
    let account = |dealt: &Shares| Account { points: Ext::from_pairs(dealt)[0], pieces: Ext::from_pairs(&dealt[2..]) };
    let accounts = Vec::from_iter(dealt.iter().map(account));

    let prints = Vec::from_iter(accounts.iter().map(|account| account.points));
    let promised: Ext = prints.iter().zip(&batches[0].reshared.weights).map(|(&print, &weight)| print * weight).sum();
    match compare(cx, &prints, Some(promised - batches[0].of(&shares))).await? {
        Some(Ext::ZERO) => Ok(shares),
        _ => Err(cx.inquire(&batches, &accounts[..first.len()]).await),
    }
}

/// Goes on only if 2t+1 senders' fingerprints agree, the first t+1 among them. Opens with that any `gap` between their
/// secret and the result's fingerprint.
async fn compare(cx: &mut Context, prints: &[Ext], gap: Option<Ext>) -> Result<Option<Ext>, Halt> {
    let points = Vec::from_iter(seats(cx.task(), &cx.senders()).zip(prints.iter().map(|&it| Ext::to_pairs([it]))));
    let (first, others) = points.split_at(cx.task().source().t() + 1);
    let difference =
        |(seat, print): &(usize, Vec<Fp>)| Shares::from(&print[..]) - &interpolate(first, Point::seat(*seat));
    let differences = Shares::concat(others.iter().map(difference).chain([Ext::to_pairs(gap).into()]));
    cx.prove().await?;
    let opened = cx.reveal(Purpose::Differences, differences.into_vec()).await?;
    Ok(gap.and(Ext::from_pairs(&opened).pop()))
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

/// The differences, with zero for the first t+1 senders, are the senders' errors plus a polynomial of degree t.
pub(super) fn judge(task: &Task, senders: &[Place], shares: &[(Place, impl AsRef<[Fp]>)]) -> Option<Judgement> {
    let t = task.source().t();
    let differences = [vec![Ext::ZERO; t + 1], Ext::from_pairs(&interpolate(shares, Point::SECRET))].concat();
    // A gap may follow.
    if !(senders.len()..=senders.len() + 1).contains(&differences.len()) {
        return None;
    }
    let decoded = decode(&Vec::from_iter(seats(task, senders).zip(differences)), t)?;
    let culprits: Vec<_> = decoded.off.iter().map(|seat| task.committee.n() + seat).collect();
    Some(Judgement { spoilt: senders[..=t].iter().any(|first| culprits.contains(first)), culprits })
}
