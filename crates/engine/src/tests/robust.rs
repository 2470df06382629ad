//! The rounds for robust errors depend on the fit, so they cannot be checked when a job is admitted.

use ledgerline_query::{Format, Plan, Question, Schema, StandardErrors};
use ledgerline_sharing::Digest;

use crate::circuit::MOST_GATES;
use crate::{Job, Terms};

fn admit(formula: String, errors: StandardErrors) -> Option<Job> {
    let names = |count| (0..count).map(|at| format!("name-{at}")).collect();
    let schema = Schema::new(names(512), names(6)).unwrap();
    let plan = Plan::new(&schema, &Question::Regression { formula, filter: None, errors }).ok()?;
    let terms = Terms { min_drivers: 10, rows: 40_000_000, seed: Digest::default() };
    Job::new(Format::new(&schema).into(), plan, terms).ok()
}

/// Past that bound a circuit gives zeros. These read each variable from the first round, however many gates it took there.
#[test]
fn the_widest_fits_stay_far_from_the_bound_on_gates() {
    use StandardErrors::{Cluster, Hc1};
    for (errors, absorbed) in [(Hc1, ""), (Hc1, "| city"), (Cluster, "| city"), (Cluster, "| driver_id")] {
        for term in ["log(distance_m + N)", "I(base_pay_cents * distance_m // (duration_s + N))"] {
            let terms = Vec::from_iter((1..=40).map(|at| term.replace('N', &at.to_string())));
            let formula = |count| format!("log(base_pay_cents) ~ {} {absorbed}", terms[..count].join(" + "));
            let widest = (1..=terms.len()).rev().find_map(|count| admit(formula(count), errors)).unwrap();
            let pass = widest.plausible_rounds().nth(1).unwrap().pass;
            let by_driver = pass.distinct.iter().flat_map(|(rollup, tallies)| [&rollup.circuit, &tallies.circuit]);
            for circuit in by_driver.chain([&pass.tallies.circuit]) {
                assert!(circuit.gates.len() < MOST_GATES / 2 && !circuit.is_too_wide, "{errors:?}, {term} {absorbed}");
            }
        }
    }
}
