//! What a member keeps of one step.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_sharing::{Digest, Shares};

use super::opening::Tally;
use super::witness::Witnessed;
use crate::Place;
use crate::exchange::{Round, Speech};
use crate::note::{Note, Shape};

pub(super) struct Step {
    pub round: Round,
    pub shape: Shape,
    /// The transcript under which the step's notes must be signed.
    pub transcript: Digest,
    /// Each speaker's first genuine note, whether or not it was of use.
    pub notes: BTreeMap<Place, Note>,
    /// The speakers whose notes and parcels were of use.
    pub heard: BTreeSet<Place>,
    /// What they gave this member, until the program takes it.
    pub vectors: BTreeMap<Place, Shares>,
    /// What this member dealt. It is dealt again, alike, for those who say that they never got it.
    pub dealt: Option<Speech>,
    pub tally: Option<Tally>,
    pub witnessed: Witnessed,
    /// Whether this member has shown its transcript because of this step.
    pub shown: bool,
    /// Those who have shown it theirs.
    pub compared: BTreeSet<Place>,
}

impl Step {
    pub fn new(round: Round, before: Digest) -> Self {
        let shape = Shape { before: round.terms.unwrap_or(before), purpose: round.purpose, len: round.len };
        Self {
            round,
            shape,
            transcript: shape.transcript(),
            notes: BTreeMap::new(),
            heard: BTreeSet::new(),
            vectors: BTreeMap::new(),
            dealt: None,
            tally: None,
            witnessed: Witnessed::default(),
            shown: false,
            compared: BTreeSet::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        let dealt = match &self.dealt {
            Some(Speech::Dealing(values)) => std::slice::from_ref(values),
            Some(Speech::Pieces(pieces)) => pieces,
            _ => &[],
        };
        let vectors = dealt.iter().chain(self.vectors.values()).map(|vector| size_of_val(&vector[..]));
        vectors.chain(self.notes.values().map(|note| note.body.len())).sum::<usize>() + self.witnessed.bytes()
    }

    pub fn hear(&mut self, speaker: Place, vector: Shares) {
        self.heard.insert(speaker);
        self.vectors.insert(speaker, vector);
    }

    /// Drops what no program will take. An opening's shares are still weighed against those that come late.
    pub fn drop_vectors(&mut self) {
        if !self.round.purpose.opens() {
            self.vectors.clear();
        }
    }

    pub fn missing(&self) -> Vec<Place> {
        self.round.speakers.iter().copied().filter(|speaker| !self.heard.contains(speaker)).collect()
    }

    /// The vectors that end this step: every speaker's, or in an opening those of 2t+1 who agree.
    pub fn take_vectors(&mut self) -> Option<Vec<Shares>> {
        let speakers = match &self.tally {
            Some(tally) => tally.agreeing()?,
            None if self.heard.len() == self.round.speakers.len() => &self.round.speakers,
            None => return None,
        };
        speakers.iter().map(|speaker| self.vectors.remove(speaker)).collect()
    }

    /// The transcript after this step. What an opening gives is fixed by the transcript before it, whoever was heard.
    pub fn next_transcript(&self) -> Digest {
        let counted = self.notes.values().filter(|_| !self.round.purpose.opens());
        let bodies: Vec<_> = counted.map(|note| note.header()).map(|it| (it.speaker, it.key, it.body)).collect();
        Digest::of("view", &(self.transcript, bodies))
    }
}
