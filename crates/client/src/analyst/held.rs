//! Why a job is held, for about how long, and what its analyst can do meanwhile.

use std::sync::Arc;

use ledgerline_ledger::{Declaration, Job, JobId, Network, Position, Snapshot, Stage, State, Wait};
use ledgerline_query::{Class, Plan, Review};

use crate::{Client, Replica, blocking};

/// A pool to which nobody has contributed for this long, and for the time between two editions, may have stopped growing.
const QUIET_MS: u64 = 60_000;

/// What a job is held for. Its analyst is told again whenever this changes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Hold {
    Review,
    Drivers { is_quiet: bool },
    Time,
}

fn hold(network: &Network, current: &Snapshot, job: &Job) -> Option<(Hold, Option<Wait>)> {
    let (parameters, now_ms) = (network.parameters(), current.tip.moment.time_ms);
    let wait = current.state.jobs().wait(job, parameters, now_ms);
    let hold = match wait {
        None => (job.stage == Stage::Held).then_some(Hold::Review)?,
        Some(Wait { lacking: 0, .. }) => Hold::Time,
        Some(Wait { contributed_ms, .. }) => {
            Hold::Drivers { is_quiet: now_ms.saturating_sub(contributed_ms) >= QUIET_MS.max(parameters.edition_ms) }
        }
    };
    Some((hold, wait))
}

/// The version on which a waiting job's question would run at once, if there is one.
pub fn offered_version(network: &Network, state: &State, job: &Job) -> Option<Position> {
    let may_name = !network.parameters().has_editions() || job.request.declaration.is_standard();
    let last = state.jobs().last_version().filter(|_| may_name)?.position;
    state.exclusions().bars(last, job.request.without_lost).is_none().then_some(last)
}

/// Why a job is held, if it is, and what would end that.
pub async fn held_because(replica: &Replica, current: &Snapshot, job: &Job) -> Option<String> {
    let (network, now_ms) = (replica.network(), current.tip.moment.time_ms);
    let (hold, Some(wait)) = hold(network, current, job)? else { return Some(for_review(replica, job).await) };
    let what = match job.request.declaration {
        _ if !network.parameters().has_editions() => "a new version",
        Declaration::Review | Declaration::ReviewSince(_) | Declaration::ReviewOf(..) => "an edition of its own",
        Declaration::Rates | Declaration::Sums => "the next edition",
    };
    let mut reason = format!("it waits for {what}");
    if wait.due_ms > now_ms {
        reason += &format!(", which is due in about {}", roughly(wait.due_ms - now_ms));
    }
    if let Hold::Drivers { is_quiet } = hold {
        let needed = network.parameters().version_gap as usize;
        reason +=
            &format!("; only {} of the {needed} drivers needed have contributed since the last", needed - wait.lacking);
        let is_lone = |job: &Job| job.stage == Stage::Waiting && !job.request.declaration.is_standard();
        if current.state.reserves_drivers(network) && current.state.jobs().open().iter().any(is_lone) {
            reason += "; an approved job counts no driver who is reserved for samples, and can hold the others up for six hours";
        }
        if is_quiet {
            let quiet = roughly(now_ms - wait.contributed_ms);
            reason += &format!("; nobody has for {quiet}, so the pool may have stopped growing");
        }
    }
    if let Some(last) = offered_version(network, &current.state, job) {
        reason += &format!("; to run it at once, on the trips saved by then, pass --version {last}");
    }
    Some(reason)
}

async fn for_review(replica: &Replica, job: &Job) -> String {
    let (format, question) = (replica.format(job.request.version), job.request.question.clone());
    let why = match blocking(move || Plan::new(format.schema(), &question).map(|plan| plan.class().clone())).await {
        Ok(Class::Review(Review { reason, rewording })) => format!("{reason}; for a standard question, {rewording}"),
        Ok(Class::Rates | Class::Sums(_)) => "its request says so".into(),
        Err(refusal) => format!("it cannot be planned ({refusal})"),
    };
    format!("it needs the approval of {} member groups, because {why}", replica.network().parameters().reviewers)
}

fn roughly(ms: u64) -> String {
    match ms.div_ceil(1000) {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..7200 => format!("{} minutes", seconds / 60),
        seconds @ ..172_800 => format!("{} hours", seconds / 3600),
        seconds => format!("{} days", seconds / 86_400),
    }
}

impl Client {
    /// Tells why a job is held, and again whenever that changes. It never ends.
    pub async fn report_holds(&self, job: JobId, mut report: impl FnMut(String)) -> std::convert::Infallible {
        let mut told = None;
        loop {
            let changed = |current: &Arc<Snapshot>| {
                let open = current.state.jobs().get(&job)?;
                let (hold, _) = hold(self.network(), current, open).filter(|&(hold, _)| Some(hold) != told)?;
                Some((current.clone(), open.clone(), hold))
            };
            let (current, open, hold) = self.replica().until(changed).await;
            let reason = held_because(self.replica(), &current, &open).await;
            if told.is_none() && !self.secure(current.state.position()).await {
                continue;
            }
            reason.into_iter().for_each(&mut report);
            told = Some(hold);
        }
    }
}
