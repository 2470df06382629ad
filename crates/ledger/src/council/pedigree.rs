//! What lets a reader who has only the charter believe a decreed key.
//!
//! The groups' signatures do not: those who once were a majority can sign after they have been expelled, and leave that out. But an
//! honest node pledges itself only to a decree of the groups that it knows to be members. So the reader goes by pledges, from 2t+1 of
//! most of the committees that a council which it trusts has named. One would not do, since it may have been captured after its release.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, PublicKey, Signature};
use ledgerline_sharing::Digest;

use super::{Decree, Decreed, Pledge};
use crate::{CertifiedBulletin, Network, Statement};

/// The way from earlier keys to a decree's.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pedigree {
    /// The earlier decrees that had a basis, oldest first.
    earlier: Vec<Warrant>,
    /// An earlier council's word on who sat. There is none unless most of those can pledge.
    basis: Option<CertifiedBulletin>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Warrant {
    basis: CertifiedBulletin,
    decree: Decree,
    pledges: BTreeMap<PublicKey, Signature>,
}

/// Whether something holds of more than half of a bulletin's first committees.
fn is_true_of_most(basis: &CertifiedBulletin, holds: impl Fn(&Committee) -> bool) -> bool {
    let first = basis.bulletin.partitions.iter().take(Decree::COMMITTEES);
    2 * first.clone().filter(|sitting| holds(&sitting.committee)).count() > first.len()
}

impl Warrant {
    fn is_pledged(&self, network: &Network) -> bool {
        let digest = Pledge(&self.decree).digest(network);
        let has_pledged = |id: &PublicKey| self.pledges.get(id).is_some_and(|pledge| id.signed(&digest, pledge));
        let count = |committee: &Committee| committee.members.iter().filter(|member| has_pledged(&member.id)).count();
        is_true_of_most(&self.basis, |committee| count(committee) >= committee.quorum())
    }
}

impl Pedigree {
    /// That of a decree which follows the `last`, if any, and the `endorsed` bulletin, if the council has made one since. The decree
    /// then needs the pledges of most of that bulletin's committees, so it has a basis only if they `will_pledge`.
    pub fn new(
        last: Option<&Decreed>,
        endorsed: Option<CertifiedBulletin>,
        will_pledge: impl Fn(&Committee) -> bool,
    ) -> Self {
        let earlier = last.map_or(Vec::new(), Decreed::warrants);
        let basis = endorsed.or_else(|| Some(earlier.last()?.basis.clone()));
        Self { earlier, basis: basis.filter(|basis| is_true_of_most(basis, will_pledge)) }
    }

    /// What the decree says of it.
    pub fn digest(&self) -> Digest {
        Digest::of("pedigree", self)
    }
}

impl Decreed {
    fn warrant(&self) -> Option<Warrant> {
        Some(Warrant {
            basis: self.pedigree.basis.clone()?,
            decree: self.decree.clone(),
            pledges: self.pledges.clone(),
        })
    }

    fn warrants(&self) -> Vec<Warrant> {
        self.pedigree.earlier.iter().cloned().chain(self.warrant()).collect()
    }

    /// Whether it has the pedigree that the groups signed for, and the pledges that this calls for.
    pub fn bears_out_pedigree(&self, network: &Network) -> bool {
        self.decree.pedigree == self.pedigree.digest() && self.warrant().is_none_or(|it| it.is_pledged(network))
    }

    /// Whether its key is a trusted one, or has come after that by the committees' word. `endorsed` checks a threshold signature.
    pub fn descends_from(
        &self,
        network: &Network,
        trusted: [u8; 96],
        endorsed: impl Fn([u8; 96], &Digest, &[u8; 48]) -> bool,
    ) -> bool {
        let mut keys = vec![trusted];
        for warrant in self.warrants() {
            let checkpoint = warrant.basis.checkpoint().digest(network);
            if keys.iter().any(|&key| endorsed(key, &checkpoint, &warrant.basis.endorsement))
                && warrant.is_pledged(network)
            {
                keys.push(warrant.decree.key);
            }
        }
        keys.contains(&self.decree.key)
    }
}
