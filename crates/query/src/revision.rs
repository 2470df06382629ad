//! A revision puts further questions to a study's own trips. `journal/revisions.md` has the argument, and the options.
//!
//! Its request carries all that the study has asked so far, and every test that its audits opened. From those each member works out what
//! has passed. The log keeps only their digest.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use crate::{Frame, NamedQuestion, Outputs, Question};

/// The study that a revision continues, as it stands.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Revision {
    /// That study's job.
    pub study: [u8; 32],
    /// Its frame, if it has one.
    pub frame: Option<Frame>,
    /// Its own file, and then those of its revisions so far.
    pub earlier: Vec<Instalment>,
}

/// One job of a study that has been answered.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Instalment {
    /// Its name.
    pub job: [u8; 32],
    /// What it asked.
    pub questions: Vec<NamedQuestion>,
    tests: u32,
    /// A bit for each.
    fat: Vec<u8>,
}

impl Instalment {
    /// Whether each thing that its audit tested had enough drivers.
    pub(crate) fn fat(&self) -> impl Iterator<Item = bool> {
        self.fat.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1)).take(self.tests as usize)
    }
}

impl Revision {
    /// How many a study may have. Each lets its analyst aim at what the last has shown.
    pub const MOST: usize = 2;

    /// What follows a job that has published some outputs, if that is a study or a revision.
    pub fn after(job: [u8; 32], question: &Question, outputs: &[u8]) -> Option<Self> {
        let Outputs::Study(outputs) = question.is_study().then(|| borsh::from_slice(outputs).ok())?? else {
            return None;
        };
        let fat = outputs.fat.unwrap_or_default();
        let byte = |bits: &[bool]| bits.iter().rev().fold(0, |byte, &bit| byte << 1 | u8::from(bit));
        let (questions, tests) = (question.named_questions().into(), fat.len() as u32);
        let first = || Self { study: job, frame: question.frame(), earlier: Vec::new() };
        let mut next = question.revision().cloned().unwrap_or_else(first);
        next.earlier.push(Instalment { job, questions, tests, fat: fat.chunks(8).map(byte).collect() });
        Some(next)
    }

    /// What the log keeps of it.
    pub fn digest(&self) -> Digest {
        Digest::of("revision", self)
    }

    /// What it is, in a sentence or two.
    pub fn description(&self) -> String {
        let jobs = Vec::from_iter(self.earlier.iter().map(|it| format!("`ledgerline result {}`", Digest(it.job))));
        format!(
            "It is revision {} of an earlier study, on the very same trips. Its analyst has seen {}.",
            self.earlier.len(),
            jobs.join(" and ")
        )
    }
}
