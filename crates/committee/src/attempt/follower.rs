//! A follower's side of a crew-only attempt, and what the crew tells it.
//!
//! It hears one dealing from each of the crew, and cannot tell by itself whether those are right. Each of the crew *confirms*
//! them once all is proved, by signing the hash of their headers. Of t+1 who confirm the same, one is honest.
//!
//! A follower is owed nothing. It makes no complaint, and if anything is missing it has the task done again.

use std::collections::BTreeMap;

use bytes::Bytes;
use ledgerline_sharing::dealing::{ParcelError, longest_parcel};
use ledgerline_sharing::{Digest, Shares};

use crate::exchange::Setting;
use crate::message::Word;
use crate::note::{Header, Purpose};
use crate::protocol::{combine_result, longest_kit};
use crate::{Evidence, Place};

/// What the crew confirm, and what the result is named after. The headers are in the crew's order.
pub(super) fn result_transcript(headers: &[Header]) -> Digest {
    Digest::of("dealings of a result", headers)
}

pub(super) struct Follower {
    /// How many elements the result has.
    len: usize,
    /// Each of the crew's first dealing, if that was sound.
    dealings: BTreeMap<Place, Option<(Header, Shares)>>,
    /// The transcript in each one's first confirmation, if that was genuine.
    confirmations: BTreeMap<Place, Option<Digest>>,
    /// The latest step that each has spoken of.
    reached: BTreeMap<Place, usize>,
}

impl Follower {
    pub fn new(len: usize) -> Self {
        Self { len, dealings: BTreeMap::new(), confirmations: BTreeMap::new(), reached: BTreeMap::new() }
    }

    /// Takes a word from one of the crew. Returns evidence against it, if it has dealt a faulty parcel.
    pub fn hear(&mut self, setting: &Setting, from: Place, step: usize, word: Word) -> Option<Evidence> {
        self.reached.entry(from).and_modify(|latest| *latest = step.max(*latest)).or_insert(step);
        let Word::Note { note, parcel } = word else { return None };
        let header = *note.header();
        let is_own = || (header.attempt, header.speaker) == (setting.id, from) && note.is_genuine(&setting.task);
        match header.purpose {
            Purpose::Endorsement if note.body.is_empty() => {
                self.confirmations.entry(from).or_insert_with(|| is_own().then_some(header.transcript));
            }
            Purpose::Products | Purpose::Sums if !self.dealings.contains_key(&from) => {
                self.dealings.insert(from, None);
                let (commitment, committee) = (note.commitment()?, &setting.task.committee);
                let len = (commitment.len as usize).min(self.len + longest_kit(committee.quorum()));
                let fits = |parcel: &Bytes| commitment.fits(committee.n(), len) && parcel.len() <= longest_parcel(len);
                let parcel = parcel.filter(|parcel| fits(parcel) && is_own())?;
                match commitment.unpack(&header.context(), setting.me, &parcel) {
                    Ok(shares) => _ = self.dealings.insert(from, Some((header, shares))),
                    Err(ParcelError::Faulty) => {
                        setting.conduct.examining(&header);
                        return Some(Evidence::BadParcel { note, member: setting.me, parcel });
                    }
                    Err(ParcelError::Foreign) => {}
                }
            }
            _ => {}
        }
        None
    }

    /// The latest step that t+1 of the crew have spoken of, so that liars cannot feign progress.
    pub fn progress(&self, t: usize) -> Option<usize> {
        let mut steps = Vec::from_iter(self.reached.values().copied());
        steps.sort_unstable();
        steps.into_iter().nth_back(t)
    }

    /// What t+1 of the crew have confirmed, if anything.
    pub fn confirmed(&self, t: usize) -> Option<Digest> {
        let transcripts = || self.confirmations.values().flatten();
        transcripts().find(|transcript| transcripts().filter(|other| other == transcript).count() > t).copied()
    }

    /// That transcript and this member's shares of the result, once it has the very dealings that were confirmed.
    pub fn take_result(&mut self, setting: &Setting) -> Option<(Digest, Shares)> {
        let (transcript, crew) = (self.confirmed(setting.task.committee.t())?, setting.plan.crew(&setting.task));
        let dealings = crew.iter().map(|dealer| self.dealings.get(dealer)?.as_ref()).collect::<Option<Vec<_>>>()?;
        let (headers, dealt): (Vec<_>, Vec<_>) =
            dealings.into_iter().map(|(header, shares)| (*header, (header.speaker, shares))).unzip();
        let result = (result_transcript(&headers) == transcript)
            .then(|| combine_result(self.len, headers[0].purpose, &dealt))??;
        self.dealings.clear();
        Some((transcript, result))
    }
}
