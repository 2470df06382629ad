//! Every entry that an earlier release's own tests played has the same effect today, under its rules.

use std::collections::BTreeSet;
use std::process::Command;

use borsh::BorshDeserialize;
use ledgerline_ledger::*;

use crate::fixture::{Plain, charter};
use crate::trace::{Step, fingerprint};

#[test]
fn entries_of_every_kind_lead_to_the_states_that_the_first_release_reached() {
    assert_eq!(replay(Rules::FIRST), BTreeSet::from_iter(0..26));
}

#[test]
fn entries_of_every_kind_lead_to_the_states_that_the_second_release_reached() {
    assert_eq!(replay(Rules(2)), BTreeSet::from_iter(0..33));
}

#[test]
fn entries_of_every_kind_lead_to_the_states_that_the_third_release_reached() {
    assert_eq!(replay(Rules(3)), BTreeSet::from_iter(0..34));
}

#[test]
fn entries_of_every_kind_lead_to_the_states_that_the_fourth_release_reached() {
    // None of its ledger's tests had one of this kind taken.
    assert_eq!(replay(Rules(4)), BTreeSet::from_iter((0..39).filter(|&kind| kind != 36)));
}

/// Returns the kinds of entry that counted.
fn replay(release: Rules) -> BTreeSet<u8> {
    let traces = format!("{}/../../fixtures/rules-{release}/traces.xz", env!("CARGO_MANIFEST_DIR"));
    let unpacked = Command::new("xz").args(["--decompress", "--stdout", &traces]).output().unwrap();
    assert!(unpacked.status.success());
    let first = |charter| Network::founded_under(charter, Rules::FIRST).unwrap().under(Rules::FIRST);
    let (mut network, mut state) = (first(charter(4, 0)), State::default());
    let (mut rest, mut counted) = (&unpacked.stdout[..], BTreeSet::new());
    while !rest.is_empty() {
        let (step, expected) = <(Step, [u8; 4])>::deserialize(&mut rest).unwrap();
        let what = match step {
            Step::Start(charter, bytes) => {
                (network, state) = (first(*charter), borsh::from_slice(&bytes).unwrap());
                "decoding a state".into()
            }
            Step::StartUnder([founding, signing], charter, bytes) => {
                network = Network::founded_under(*charter, Rules(founding)).unwrap().under(Rules(signing));
                state = borsh::from_slice(&bytes).unwrap();
                "decoding a state".into()
            }
            Step::Apply { now, item, era, is_rubbish: was_rubbish } => {
                let Ok(Item::Entry(entry)) = borsh::from_slice(&item) else { panic!("an entry no longer decodes") };
                assert_eq!(is_rubbish(&network.in_era(era), &item), was_rubbish, "{entry:?}");
                // That release refused an upgrade to later rules, and no block of its own holds one.
                if entry.is_upgrade() && entry.since() > release {
                    continue;
                }
                let outcome = state.apply(&network, &Plain, now, &entry).map(|_| counted.insert(item[1]));
                format!("{entry:?}, which gave {outcome:?}")
            }
            Step::LedBy(leader, now) => {
                state.led_by(&network, leader, now);
                "a block's leader".into()
            }
            Step::EndBlock(now, last) => {
                state.end_block(&network, now, last);
                "a block's end".into()
            }
            Step::Jump(certified) => {
                let known = Snapshot { tip: Tip::default(), state };
                let reached = certified.verify(&network, &known, |key, digest, word| Plain.endorsed(key, digest, word));
                state = reached.unwrap_or(known).state;
                "a snapshot".into()
            }
        };
        assert_eq!(fingerprint(&state), expected, "the state differs after {what}");
        assert!(state.survives_encoding(), "a snapshot would lose something after {what}");
    }
    counted
}
