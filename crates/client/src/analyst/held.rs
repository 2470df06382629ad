//! Why a job is held, for about how long, and what its analyst can do meanwhile.

use std::mem::{Discriminant, discriminant};
use std::sync::Arc;

use ledgerline_ledger::{Declaration, Job, JobId, Network, Position, Snapshot, Stage, State, Wait};
use ledgerline_query::{Class, Plan, Refusal, Review};

use crate::{Client, Futile, Replica, blocking};

/// A pool to which nobody has contributed for this long, and for the time between two editions, may have stopped growing.
const QUIET_MS: u64 = 60_000;

/// What a job is held for. Its analyst is told again whenever this changes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Hold {
    /// It may have become futile, and an added city may change its meaning.
    Review {
        futile: Option<Discriminant<Futile>>,
        cities: usize,
    },
    Drivers {
        is_quiet: bool,
    },
    Time,
}

fn hold(network: &Network, current: &Snapshot, job: &Job, plan: Option<&Plan>) -> Option<(Hold, Option<Wait>)> {
    let (parameters, now_ms) = (network.parameters(), current.tip.moment.time_ms);
    let wait = current.state.jobs().wait(job, parameters, now_ms);
    let hold = match wait {
        None if job.stage != Stage::Held => return None,
        None => Hold::Review {
            futile: plan.and_then(|plan| Futile::check(network, current, plan).err()).as_ref().map(discriminant),
            cities: current.state.cities().count(network, current.state.position()),
        },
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
    let (hold, Some(wait)) = hold(network, current, job, None)? else {
        return Some(for_review(replica, current, job).await);
    };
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

/// A held job's plan, unless it no longer means what it did.
async fn plan_of(replica: &Replica, job: &Job) -> Result<Plan, Refusal> {
    let as_asked = replica.current().state.cities().schema(replica.network(), job.reviewed_at());
    let (format, question) = (replica.format(job.request.version), job.request.question.clone());
    blocking(move || {
        Plan::check_meaning(&as_asked, format.schema(), &question)?;
        Plan::new(format.schema(), &question)
    })
    .await
}

async fn for_review(replica: &Replica, current: &Snapshot, job: &Job) -> String {
    let plan = plan_of(replica, job).await.map_err(|why| why.to_string());
    let check =
        |plan: Plan| Futile::check(replica.network(), current, &plan).map(|()| plan).map_err(|why| why.to_string());
    let why = match plan.and_then(check).as_ref().map(Plan::class) {
        Ok(Class::Review(Review { reason, rewording })) => format!("{reason}; for a standard question, {rewording}"),
        Ok(Class::Rates | Class::Sums(_)) => "its request says so".into(),
        Err(objection) => return format!("no group can approve it now, since {objection}"),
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
        let held = self.replica().until(|now| now.state.jobs().get(&job).cloned()).await;
        let may_be_futile = held.stage == Stage::Held && held.request.question.is_study();
        let plan = if may_be_futile { plan_of(self.replica(), &held).await.ok() } else { None };
        let (mut told, mut last_reason) = (None, None);
        loop {
            let changed = |current: &Arc<Snapshot>| {
                let open = current.state.jobs().get(&job)?;
                let (hold, _) =
                    hold(self.network(), current, open, plan.as_ref()).filter(|&(hold, _)| Some(hold) != told)?;
                Some((current.clone(), open.clone(), hold))
            };
            let (current, open, hold) = self.replica().until(changed).await;
            let reason = held_because(self.replica(), &current, &open).await;
            if told.is_none() && !self.secure(current.state.position()).await {
                continue;
            }
            reason.iter().filter(|_| reason != last_reason).cloned().for_each(&mut report);
            (told, last_reason) = (Some(hold), reason);
        }
    }
}
