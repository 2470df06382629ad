//! Routine questions: the main job's standard ones, which are answered on each common edition though no analyst asks.
//!
//! They are signed with a key that everybody knows, and the log takes each once for an edition. Any analyst could have asked
//! them, so they tell nothing more. They name the edition, and so never make one.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_query::{Question, StandardErrors};
use ledgerline_sharing::{Digest, Seed};

use crate::{Declaration, Feature, JobRequest, Network, Rejection, Signed, State};

/// With shorter editions these jobs would never stop, and would spare nobody much of a wait.
const SHORTEST_EDITION_MS: u64 = 10_000;
/// The most that the middle lane takes. The log cannot plan a question, and no charter makes these heavier.
const WEIGHT: u32 = 96;

static KEY: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::new(&Seed(Digest::of("routine analyst", &()).0)));

/// Which routine questions have been asked of which edition.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Routine {
    /// When the edition was made. Its position changes with each reprint.
    edition_ms: Option<u64>,
    asked: BTreeSet<u8>,
}

impl Routine {
    /// Who is said to ask them.
    pub fn analyst() -> PublicKey {
        KEY.public()
    }

    /// The questions, each with its class.
    pub fn questions() -> [(Question, Declaration); 2] {
        let formula = "base_pay_cents ~ distance_m + duration_s + surge_pct + factor(platform)".into();
        [
            (Question::Sql("SELECT city, median(hourly_pay) FROM trips GROUP BY city".into()), Declaration::Rates),
            (Question::Regression { formula, filter: None, errors: StandardErrors::Classical }, Declaration::Sums),
        ]
    }

    /// A request for the first that the last common edition has yet to be asked.
    pub fn next(network: &Network, state: &State, unix_ms: u64) -> Option<Signed<JobRequest>> {
        let (_, request) = state.routine().due(network, state).next()?;
        Some(Self::sign(network, JobRequest { made_ms: unix_ms, ..request }))
    }

    pub(crate) fn sign(network: &Network, request: JobRequest) -> Signed<JobRequest> {
        Signed::new(network, &KEY, request)
    }

    /// Whether there is one.
    pub fn is_due(network: &Network, state: &State) -> bool {
        state.routine().due(network, state).next().is_some()
    }

    fn due(&self, network: &Network, state: &State) -> impl Iterator<Item = (u8, JobRequest)> {
        let (parameters, edition_ms) = (network.parameters(), state.jobs().last_edition_ms());
        let applies = state.has(Feature::RoutineQuestions)
            && edition_ms.is_some()
            && parameters.edition_ms >= SHORTEST_EDITION_MS;
        let last = state.jobs().last_version().map(|last| last.position);
        let bars = |last, without_lost| state.exclusions().bars(last, without_lost).is_some();
        // Their answers list what is lost, as any do.
        let without_lost = state.has(Feature::RoutineWithoutLost) && last.is_some_and(|last| bars(last, false));
        let last = last.filter(|&last| applies && !bars(last, without_lost));
        (0..).zip(Self::questions()).filter_map(move |(index, (question, declaration))| {
            let seen = last.filter(|_| self.edition_ms != edition_ms || !self.asked.contains(&index))?;
            let (version, weight) = (Some(seen), WEIGHT);
            Some((
                index,
                JobRequest { question, version, made_ms: 0, seen, nonce: 0, weight, declaration, without_lost },
            ))
        })
    }

    /// What will have been asked after a request, if that is due.
    pub(crate) fn after(&self, network: &Network, state: &State, request: &JobRequest) -> Result<Self, Rejection> {
        let undated = JobRequest { made_ms: 0, ..request.clone() };
        let (index, _) = self.due(network, state).find(|(_, due)| *due == undated).ok_or(Rejection::NotDue)?;
        let edition_ms = state.jobs().last_edition_ms();
        let earlier = self.asked.iter().copied().filter(|_| self.edition_ms == edition_ms);
        Ok(Self { edition_ms, asked: earlier.chain([index]).collect() })
    }
}
