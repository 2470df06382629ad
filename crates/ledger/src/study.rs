//! Where there are editions, a study is admitted at its last signature, on a version that is no edition and that nobody can name.
//!
//! It *uses up* the uploads before it, as the edition of a lone approved job does: no later job of either kind counts them towards a
//! cell's drivers. `docs/design/privacy.md` says what that guarantees.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use crate::contributors::Contributors;
use crate::present::Present;
use crate::{Feature, JobId, Parameters, Position, Rules, Version};

/// What approved jobs have used up. Rules 1 did not keep this.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct UsedUp {
    /// The last one's version.
    pub last: Version,
    /// If that was a study, some of those who have contributed since.
    pub contributors: Option<Contributors>,
    /// The versions before it, the latest last, for as long as it may go back to them. Its bytes are in the section of rules 5.
    #[borsh(skip)]
    pub earlier: Vec<Version>,
}

impl UsedUp {
    pub fn until(last: Version) -> Self {
        Self { last, ..Self::default() }
    }

    /// Makes a study's version of the `present` state of the data.
    pub fn by_study(&mut self, present: &Present) -> Version {
        self.contributors = Some(Contributors::default());
        self.advance(Version { since: Some(self.last.position), ..present.version }, present.rules)
    }

    /// Has a lone job's edition count its drivers from the last study, if that is later than the edition before.
    pub fn by_lone_job(&mut self, edition: Version, rules: Rules) -> Version {
        self.contributors = None;
        self.advance(Version { since: edition.since.max(Some(self.last.position)), ..edition }, rules)
    }

    fn advance(&mut self, version: Version, rules: Rules) -> Version {
        self.earlier.extend(rules.has(Feature::ReturnedUploads).then_some(self.last));
        self.last = version;
        version
    }

    /// Goes back to the last version whose job has not given its uploads back.
    pub fn retreat(&mut self, is_returned: impl Fn(Position) -> bool) {
        while let Some(before) = self.earlier.pop_if(|_| is_returned(self.last.position)) {
            (self.last, self.contributors) = (before, None);
        }
    }

    /// How many more drivers must contribute, lest a lone job have every cell withheld because of the last study.
    pub fn lacking(&self, parameters: &Parameters) -> usize {
        self.contributors.as_ref().map_or(0, |it| it.lacking(parameters))
    }
}

/// A study that has been answered, and has a revision left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revisable {
    /// Its job.
    pub study: JobId,
    /// That of its last revision, or else its own.
    pub latest: JobId,
    /// What all of them run on.
    pub version: Version,
    /// The position of the latest's request.
    pub(crate) asked: Position,
    /// That of the [`Revision`](ledgerline_query::Revision) which the next must carry.
    pub(crate) digest: Digest,
}

/// Why a study cannot be revised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum BadRevision {
    #[error(
        "only a study that has been answered can be revised: twice, one job at a time, and not once a revision that was admitted has \
         ended with no answer. `ledgerline result` still gives what it has published"
    )]
    Closed,
    #[error("another revision of that study has been admitted since this was written; ask again")]
    Overtaken,
    #[error(
        "a decree or a switch of rules has ended that study's revisions. `ledgerline result` still gives what it has published"
    )]
    Lapsed,
}
