//! Testimony about standing studies. The state lists their runs, so no history is searched.

use std::cmp::Reverse;
use std::sync::Arc;

use ledgerline_client::Prospect;
use ledgerline_ledger::{Event, JobId, State};
use ledgerline_node_core::Node;
use serde_json::{Value, json};

use super::{LISTED, anywhere, listed};

/// Those that have had a run, the latest first.
pub(super) async fn standing(node: &Arc<Node>) -> Option<Value> {
    let current = node.replica().current();
    let mut all = Vec::from_iter(current.state.all_series().filter(|(_, series)| !series.runs.is_empty()));
    all.sort_by_key(|(_, series)| Reverse(series.request_record));
    let mut found = Vec::new();
    for (&job, series) in all.into_iter().take(LISTED) {
        if let Some(open) = current.state.jobs().get(&job) {
            found.push(listed(job, open.analyst, open.request.made_ms, &open.request));
        } else if let Event::Asked(request) = anywhere(node, series.request_record).await?.event {
            found.push(listed(job, request.signer, request.statement.made_ms, &request.statement));
        }
    }
    Some(found.into())
}

/// The jobs of one's runs that have ended, in order, with the places of their periods among all; and what is to come.
pub(super) fn runs(node: &Node, job: JobId) -> Value {
    let current = node.replica().current();
    let Some(series) = current.state.series(&job) else { return Value::Null };
    let ended = || series.runs.iter().enumerate().filter(|(_, run)| run.record.is_some());
    let mut found = json!(Prospect::of(&current, job));
    found["runs"] = ended().map(|(_, run)| run.job.to_string()).collect();
    found["places"] = ended().map(|(place, _)| place).collect();
    found
}

/// Where the public history has a run's request and its end, however old.
pub(super) fn records_of_run(state: &State, job: JobId) -> Option<[u64; 2]> {
    let run = state.all_series().flat_map(|(_, series)| &series.runs).find(|run| run.job == job)?;
    Some([run.request_record, run.record?])
}
