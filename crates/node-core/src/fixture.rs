//! The network of the unit tests.

use std::sync::Arc;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Charter, CouncilSeat, Network, Parameters};
use ledgerline_query::Schema;

pub fn network(
    council: [PublicKey; 4],
    council_key: [u8; 96],
    groups: Vec<PublicKey>,
    enrolment: PublicKey,
) -> Arc<Network> {
    let parameters = Parameters {
        committee_size: 4,
        epoch_ms: 1000,
        grace_ms: 1000,
        min_drivers: 1,
        version_gap: 0,
        edition_ms: 0,
        reviewers: 0,
        // More than any test has, so that nothing is drawn.
        founding_nodes: 9999,
        partition_rows: 1 << 22,
        options: Default::default(),
    };
    let schema = Schema::new(vec!["oakland".into()], vec!["lyft".into()]).unwrap();
    let council = council.map(|id| CouncilSeat { id, address: ([127, 0, 0, 1], 1).into() }).into();
    Network::new(Charter { schema, parameters, groups, enrolment, council, council_key }).unwrap().into()
}
