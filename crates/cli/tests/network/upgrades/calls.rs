//! What `status` tells the groups of a network that this program runs under earlier rules, once they have called for the next.

use ledgerline_ledger::{Entry, Resolution, Resolved, Rules};

use crate::harness::{PROGRAM, eventually, in_time};
use crate::log::connect;
use crate::recorded::Recorded;

const ADVICE: &str = "ledgerline group upgrade";

fn status_after_a_call_under(rules: Rules) -> String {
    let old = Recorded::unpack_under(rules, "handoff").reserved();
    old.start(0..5);
    let status = || {
        let mut command = std::process::Command::new(PROGRAM);
        command.arg("--network").arg(old.network.dir()).arg("status");
        String::from_utf8(command.output().unwrap().stdout).unwrap()
    };
    eventually("they are told to sign", || status().contains(ADVICE));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = connect(&old.network).await;
        let upgrade = Resolved::new(Resolution::Upgrade { rules: rules.next(), not_before_ms: 32_503_680_000_000 });
        let keys = (0..3).map(|group| old.network.home().key(&format!("group-{group}")).unwrap());
        let call = Entry::Proposal(keys.fold(upgrade, |it, key| it.signed_by(client.network(), &key)));
        in_time("the log has their call", client.submit(&call)).await.unwrap();
    });
    eventually("they are told the time", || status().contains("at 3000-01-01"));
    status()
}

#[test]
fn groups_that_have_signed_for_a_later_switch_are_told_its_time_and_not_to_sign() {
    let status = status_after_a_call_under(Rules(4));
    assert!(status.contains("switches to rules 5 at 3000-01-01") && !status.contains(ADVICE), "{status}");
}

#[test]
fn groups_that_have_signed_for_a_release_that_was_skipped_are_told_to_sign_again() {
    let status = status_after_a_call_under(Rules(3));
    assert!(status.contains(ADVICE) && !status.contains("switches to rules 5"), "{status}");
}
