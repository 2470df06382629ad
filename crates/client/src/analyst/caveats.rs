//! What an answer is an answer of. The command, `verify`, Python and the pages all take that from here.

use ledgerline_ledger::{self as ledger, JobId, JobRequest, Network, Position, State};
use ledgerline_query::{Answer, Class, Frame, Plan, Refusal, SmallCities};
use serde::Serialize;

use super::excluded::excluded;
use crate::Refused;

/// The nonce of a job that is asked only for an interim answer ends with these bytes. The log takes no notice of that.
pub(super) const INTERIM_MARK: [u8; 4] = *b"intm";

/// Whether a job was asked only to give another its interim answer.
pub fn is_interim(request: &JobRequest) -> bool {
    request.version.is_some() && request.nonce.to_le_bytes().ends_with(&INTERIM_MARK)
}

/// Which trips an admitted job takes, and whose drivers count. As JSON its fields go beside the answer's.
#[derive(Clone, Debug, Serialize)]
pub struct Caveats {
    /// What it runs on.
    pub version: u64,
    /// The version after which a driver is new, if there are editions. Earlier rules forgot that of an approved job in time.
    pub since: Option<u64>,
    /// Whether earlier answers have used some drivers up, so that a figure needs enough new ones.
    pub counts_only_new: bool,
    /// Whether it only stands in for a fresher answer.
    pub interim: bool,
    /// The uploads that the version leaves out.
    pub excluded: Vec<serde_json::Value>,
    /// Whether its bounds on `saved_at` may have chosen the wrong trips.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub may_be_misdated: bool,
    /// A study's sample, days and period, once it has an answer.
    #[serde(flatten)]
    pub frame: Option<Frame>,
    /// The study that it revises, likewise.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub again: Option<String>,
    #[serde(skip)]
    small_cities: SmallCities,
}

impl Caveats {
    /// Those of a job on its version, in any state that has reached that.
    pub fn of(network: &Network, state: &State, job: JobId, version: Position) -> Self {
        let since = state.jobs().since(&job).or_else(|| state.since_of(version));
        Self {
            version: version.0,
            since: since.map(|it| it.0),
            counts_only_new: network.parameters().has_editions() && since != Some(Position(0)),
            interim: false,
            excluded: excluded(state, version),
            may_be_misdated: false,
            frame: None,
            again: None,
            small_cities: state.jobs().small_cities_in(version),
        }
    }

    /// The same for an answer that is interim, or not.
    #[must_use]
    pub fn interim(self, interim: bool) -> Self {
        Self { interim, ..self }
    }

    /// The same for the answer to a plan that the log has at a position.
    #[must_use]
    pub fn answered(self, state: &State, plan: &Plan, position: Position) -> Self {
        let again = plan.revision().map(|it| ledgerline_sharing::Digest(it.study).to_string());
        let may_be_misdated =
            state.may_have_misdated(plan.days(), position) || state.doubts_days(plan.days(), Position(self.version));
        Self { may_be_misdated, frame: plan.frame(), again, ..self }
    }

    /// The answer that the job's outcome amounts to.
    pub fn finish(&self, plan: Plan, outcome: ledger::Answer) -> Result<Answer, Refused> {
        let outputs = match outcome {
            ledger::Answer::Published(outputs) => borsh::from_slice(&outputs).map_err(|_| Refusal::ForeignOutputs)?,
            ledger::Answer::Refused(reason) => return Err(Refused::AtHome(reason)),
        };
        let counts_every_city = matches!(plan.class(), Class::Sums(_));
        let plan = if counts_every_city { plan } else { plan.with_small_cities(self.small_cities.clone()) };
        let mut finished = plan.finish(&outputs);
        if let Err(Refusal::TooFewDrivers(thin)) = &mut finished {
            thin.counts_only_new = self.counts_only_new;
        }
        Ok(finished?)
    }
}

/// Fails if an answer is a study's, and some of its questions were refused.
pub fn check_whole(answer: &Answer) -> Result<(), Refused> {
    let Answer::Study(study) = answer else { return Ok(()) };
    let refused = study.questions.iter().filter_map(|it| Some((it.name.clone(), it.answer.as_ref().err()?)));
    let (names, reasons): (Vec<_>, Vec<_>) = refused.unzip();
    match names.len() {
        0 => Ok(()),
        count if count < study.questions.len() => Err(Refused::InPart(names)),
        _ => Err(Refused::InFull(reasons[0].clone())),
    }
}
