//! What every answer says of the uploads that its version leaves out.

use ledgerline_ledger::{Excluded, Ground, Position, State};
use serde_json::{Value, json};

/// An answer's `"excluded"`. Any state that has reached the version gives the same.
pub fn excluded(state: &State, version: Position) -> Vec<Value> {
    let restarts = state.council().restarts().iter().filter(|restart| restart.position < version);
    let unpledged = restarts.flat_map(|restart| {
        let after = restart.position.0;
        restart
            .unpledged
            .iter()
            .map(move |partition| json!({"reason": "decree", "partition": partition.0, "after": after}))
    });
    state.exclusions().of(version).into_iter().map(describe).chain(unpledged).collect()
}

fn describe(excluded: Excluded) -> Value {
    match excluded {
        Excluded::Uploads { driver, saved, ground } => {
            let reason = match ground {
                Ground::Withdrawn => "withdrawn",
                Ground::Revoked => "revoked",
                Ground::Replacement => "replacement",
            };
            json!({"reason": reason, "pseudonym": driver.to_string(), "from": saved.start().0, "through": saved.end().0})
        }
        Excluded::Lost(partition, batches) => {
            let batches = Vec::from_iter(batches.as_slice().iter().map(|range| [range.start, range.end - 1]));
            json!({"reason": "lost", "partition": partition.0, "batches": batches})
        }
    }
}
