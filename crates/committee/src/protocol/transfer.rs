//! Moving a shared vector to another committee, or to fresh shares in the same one, without reconstructing it.

use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::vector::Fingerprint;
use ledgerline_sharing::{Ext, Field, Fp, Shares, decode};

use super::Judgement;
use crate::exchange::Round;
use crate::note::Purpose;
use crate::{Context, Halt, Place, Task};

/// Gives the committee fresh shares of the `len` elements that the senders hold. A sender passes its own shares.
///
/// Only t+1 senders deal the vector. The others then deal its fingerprint under a challenge that those dealings fix, and
/// the committee opens how far each fingerprint is from the dealers' polynomial. That depends on the lies alone. The
/// result stands if 2t+1 senders agree, the dealers among them.
pub async fn transfer(cx: &mut Context, len: usize, held: Option<&[Fp]>) -> Result<Shares, Halt> {
    let (senders, source) = (cx.senders(), cx.task().source());
    if senders.len() < source.quorum() {
        return Err(Halt::Abstained);
    }
    let (dealers, others) = senders.split_at(source.t() + 1);
    let held = holding(cx, len, held)?;

    let mine = held.filter(|_| dealers.contains(&cx.place())).map(|held| cx.uttered(Purpose::Shares, held.to_vec()));
    let round = Round { overheard: true, ..Round::new(Purpose::Shares, dealers, len) };
    let dealings = cx.deal(round, mine).await?;

    let fingerprint = Fingerprint::new(len, &mut cx.challenge());
    let print = |shares: &[Fp]| Ext::to_pairs([fingerprint.of(shares)]);
    let mine = held.filter(|_| others.contains(&cx.place())).map(|held| cx.uttered(Purpose::Fingerprints, print(held)));
    let prints = cx.deal(Round::new(Purpose::Fingerprints, others, 2), mine).await?;

    let dealings: Vec<_> = seats(cx.task(), dealers).zip(dealings).collect();
    let predicted: Vec<_> = dealings.iter().map(|(seat, shares)| (*seat, print(shares))).collect();
    let differences =
        seats(cx.task(), others).zip(prints).map(|(seat, print)| print - &interpolate(&predicted, Point::seat(seat)));
    let differences = Shares::concat(differences).into_vec();
    cx.prove().await?;
    cx.reveal(Purpose::Differences, differences).await?;
    Ok(interpolate(&dealings, Point::SECRET).into())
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

/// The differences, with zero for the dealers, are the senders' errors plus a polynomial of degree t.
pub(super) fn judge(task: &Task, senders: &[Place], shares: &[(Place, impl AsRef<[Fp]>)]) -> Option<Judgement> {
    let t = task.source().t();
    let differences = [vec![Ext::ZERO; t + 1], Ext::from_pairs(&interpolate(shares, Point::SECRET))].concat();
    if differences.len() != senders.len() {
        return None;
    }
    let decoded = decode(&Vec::from_iter(seats(task, senders).zip(differences)), t)?;
    let culprits: Vec<_> = decoded.off.iter().map(|seat| task.committee.n() + seat).collect();
    Some(Judgement { spoilt: senders[..=t].iter().any(|dealer| culprits.contains(dealer)), culprits })
}
