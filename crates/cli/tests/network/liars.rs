//! A member of a committee of four lies, as a real process, while trips are saved and jobs run.

use std::collections::BTreeSet;

use crate::books::{Books, await_full_strength};
use crate::handoffs::{apart_from_the_council, await_no_handoff};
use crate::harness::{Cooperative, eventually};

const FOUR: &str = "--nodes 4 --committee 4 --min-drivers 1 --version-gap 0";
/// For a liar whose offence depends on where its lie falls.
const ANY: &str = "";

/// The log's verdicts, as a node's index and an offence.
fn named(network: &Cooperative) -> BTreeSet<(usize, String)> {
    let nodes = network.nodes();
    let index = |id: &_| nodes.iter().position(|node| node["id"] == *id).unwrap();
    let verdicts = network.run(&["verdicts"]).ok();
    verdicts.iter().map(|it| (index(&it["node"]), it["offence"].as_str().unwrap().to_owned())).collect()
}

/// Saves and asks with a liar at node 1: until it is named for `offence`, if it is to be, and then again.
fn withstands(orders: &str, offence: Option<&str>) {
    let (network, mut books) = (Cooperative::up(FOUR), Books::default());
    books.load(&network, 200);
    network.corrupt(1, orders);
    let mut work = || {
        books.load(&network, 100);
        books.check(&network);
    };
    eventually("the liar is named", || {
        work();
        offence.is_none() || !named(&network).is_empty()
    });
    work();
    let verdicts = named(&network);
    assert!(verdicts.iter().all(|verdict| verdict.0 == 1), "an honest node is named: {verdicts:?}");
    assert!(
        offence.is_none_or(|offence| offence == ANY || verdicts.contains(&(1, offence.to_owned()))),
        "{verdicts:?}"
    );
    assert_eq!(network.running(), [0, 1, 2, 3]);
}

macro_rules! liars {
    ($($test:ident: $orders:literal => $offence:expr,)*) => {$(
        #[test]
        fn $test() {
            withstands($orders, $offence);
        }
    )*};
}

liars! {
    a_wrong_product_is_named: "wrong-product" => Some("wrong-product"),
    a_rare_wrong_product_is_named: "wrong-product --one-in 5" => Some("wrong-product"),
    a_wrong_transfer_is_named: "wrong-transfer" => Some("wrong-transfer"),
    a_bad_parcel_is_named: "bad-parcel" => Some("bad-parcel"),
    a_dealer_that_hands_over_rubbish_is_named: "garbler" => Some("bad-parcel"),
    a_note_of_the_wrong_shape_is_named: "scribbler" => Some("bad-note"),
    a_wrong_opening_is_named: "wrong-opening" => Some("wrong-opening"),
    a_false_accuser_is_named: "false-accuser" => Some("false-complaint"),
    a_two_faced_member_changes_no_answer: "two-faced" => None,
    a_forgetful_member_loses_nothing: "forgetful" => None,
    a_member_that_claims_what_it_lacks_stops_nothing: "braggart" => None,
    a_staller_stops_nothing: "staller" => None,
    a_member_that_is_always_late_stops_nothing: "dawdler" => None,
    a_coordinator_out_of_turn_stops_nothing: "tyrant" => None,
    a_forging_gateway_fools_nobody: "forger" => None,
    a_stale_gateway_holds_nobody_back: "stale-gateway" => None,
    a_false_vote_or_order_changes_no_answer: "false-home" => None,
    two_nodes_under_one_identity_change_no_answer: "twin" => None,
    one_wrong_value_in_many_is_named: "needle --every 5000" => Some(ANY),
    a_lie_in_the_last_step_is_named: "last-word" => Some("wrong-opening"),
    a_share_that_fits_an_honest_members_is_named: "colluder" => Some(ANY),
    a_coordinator_that_never_stops_holds_nothing_up: "usurper" => None,
    a_member_that_shirks_its_turns_stops_nothing: "shirker" => None,
}

/// One seat lies, and two other nodes have been in its hands before.
#[test]
fn a_liar_with_the_signing_keys_of_a_jury_names_nobody() {
    let network = Cooperative::up(FOUR);
    network.corrupt(1, "perjurer --with 2,3");
    let tries = || crate::jobs::logged(&network, [1], "it has sworn falsely").len();
    eventually("the log has judged its word", || tries() == 2 || !named(&network).is_empty());
    assert_eq!(named(&network), [].into());
}

#[test]
fn members_that_were_named_and_mended_make_up_the_quorum() {
    let (network, mut books) = (Cooperative::up(FOUR), Books::default());
    for liar in [0, 1] {
        network.corrupt(liar, "wrong-opening");
        eventually("the liar is named", || {
            books.load(&network, 100);
            named(&network).iter().any(|verdict| verdict.0 == liar)
        });
        books.load(&network, 100);
        books.check(&network);
        network.kill(&[liar]);
        network.restart();
    }
    network.kill(&[2]);
    books.load(&network, 100);
    books.check(&network);
    network.restart();
    assert_eq!(Vec::from_iter(named(&network).into_iter().map(|verdict| verdict.0)), [0, 1]);
}

#[test]
fn what_a_forgetful_member_signed_for_with_only_t_plus_one_others_is_rescued() {
    let (network, mut books) = (Cooperative::up(FOUR), Books::default());
    network.corrupt(1, "forgetful");
    network.kill(&[2]);
    books.load(&network, 200);
    network.restart();
    books.check(&network);
    await_full_strength(&network);
}

/// Two of seven, who also sit on the council, lie in concert through a handoff. If they are `provable`, both are named by
/// the end of the epoch after the one in which they began.
fn outlasts(orders: &str, provable: bool) {
    const LIARS: [usize; 2] = [1, 2];
    let options = "--nodes 7 --committee 7 --council 7 --epoch 40s --min-drivers 1 --version-gap 0";
    let (network, mut books) = (Cooperative::up(options), Books::default());
    books.load(&network, 1_000);
    LIARS.iter().for_each(|&liar| network.corrupt(liar, &format!("{orders} --with 1,2")));
    let progress =
        |status: serde_json::Value| [&status["epoch"], &status["partitions"][0]["handoffs"]].map(|it| it.as_u64());
    let [epoch, handoffs] = progress(network.status());
    let mut work_until = |what, done: &dyn Fn() -> bool| {
        eventually(what, || {
            books.load(&network, 100);
            books.check(&network);
            done()
        })
    };
    let culprits = || BTreeSet::from_iter(named(&network).into_iter().map(|verdict| verdict.0));
    work_until("both are named", &|| !provable || culprits().len() >= LIARS.len());
    let late = network.run(&["verdicts"]).ok().into_iter().find(|it| it["epoch"].as_u64() > epoch.map(|it| it + 1));
    assert_eq!(late, None, "they began in epoch {epoch:?}");
    network.local("add", "2").ok();
    work_until("a whole handoff has been made", &|| progress(network.status())[1] > handoffs.map(|it| it + 1));
    assert!(culprits().is_subset(&LIARS.into()), "an honest node is named: {:?}", named(&network));
}

macro_rules! through_handoffs {
    ($($provable:literal: $($kind:ident $($more:literal)?),*;)*) => {
        mod through_handoffs {$($(
            #[test]
            #[ignore = "takes two epochs"]
            fn $kind() {
                super::outlasts(&(stringify!($kind).replace('_', "-") $(+ " " + $more)?), $provable);
            }
        )*)*}
    };
}

through_handoffs! {
    true: wrong_product, wrong_proof, wrong_transfer, wrong_opening, bad_parcel, two_faced, false_accuser,
        needle "--every 20000", last_word, colluder, garbler, scribbler;
    false: loaded_dice, grudging, withholder, staller, mute, tyrant, babbler, forgetful, braggart, dawdler, forger,
        stale_gateway, false_home, twin, usurper, shirker, equivocator, censor, bad_proposer, idler, stuffer, sly_stuffer;
}

/// A member of the old committee and of the new, lying as told, while a large batch and some small ones are handed over.
fn hands_over_despite(orders: &str) {
    let (network, mut books) = (Cooperative::up(&format!("{FOUR} --grace 4s")), Books::default());
    books.load(&network, 5_000);
    books.load(&network, 100);
    await_full_strength(&network);
    network.corrupt(1, orders);
    network.local("add", "2").ok();
    network.local("leave", "0 --timeout 180s").ok();
    books.check(&network);
    assert!(named(&network).iter().all(|verdict| verdict.0 == 1));
}

#[test]
fn a_wrong_transfer_spoils_no_handoff() {
    hands_over_despite("wrong-transfer");
}

#[test]
fn a_staller_stops_no_handoff() {
    hands_over_despite("staller");
}

#[test]
fn a_member_that_claims_what_it_lacks_stops_no_handoff() {
    hands_over_despite("braggart");
}

/// A committee of 13 that has lost seven members, and in which two of the other six lie. Returns its members, in that order.
fn four_honest_members_and_two_liars() -> (Cooperative, Books, Vec<usize>) {
    let (network, mut books) =
        (Cooperative::up("--nodes 13 --min-drivers 1 --version-gap 0 --grace 6s"), Books::default());
    network.local("add", "22 --no-council").ok();
    network.local("leave", "0 1 2 3 4 5 6 7 8 9 10 11 12 --shares-only --timeout 180s").ok();
    books.load(&network, 1_000);
    await_full_strength(&network);
    let old = network.members(0);
    network.kill(&old[..7]);
    old[7..9].iter().for_each(|&liar| network.corrupt(liar, "wrong-transfer"));
    books.load(&network, 200);
    (network, books, old)
}

#[test]
fn five_honest_members_and_two_liars_are_rescued_and_four_are_not_enough() {
    let (network, books, old) = four_honest_members_and_two_liars();
    let late = network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "10s"]);
    assert!(matches!(late.code, Some(3 | 4)), "{late:#?}");
    network.local("start", &old[0].to_string()).ok();
    books.check(&network);
    assert!(named(&network).iter().all(|verdict| old[7..9].contains(&verdict.0)));
}

#[test]
fn with_four_honest_members_and_two_liars_jobs_are_refused_until_a_fifth_is_back() {
    let (network, mut books, old) = four_honest_members_and_two_liars();
    let refused = network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "180s"]);
    refused.fails(3, "only 6 members of partition 0 that hold its trips are left, and it takes 5 honest ones");
    assert!(!refused.stderr.contains("as lost"), "trips that may yet be rescued are taken for lost: {refused:#?}");
    assert_eq!(refused.lines.last().unwrap()["event"], "refused");
    eventually("the job is closed", || network.status()["open_jobs"] == 0);
    books.load(&network, 200);

    network.local("start", &old[0].to_string()).ok();
    books.check(&network);
    await_no_handoff(&network);
    assert!(named(&network).iter().all(|verdict| old[7..9].contains(&verdict.0)));
}

#[test]
fn holders_that_are_slow_to_answer_are_not_said_to_be_gone() {
    let (network, _) = apart_from_the_council(4..8, 200);
    network.members(0)[..3].iter().for_each(|&member| network.corrupt(member, "dawdler --delay 2500ms"));
    let late = network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "2s"]);
    assert_eq!(late.code, Some(4), "{late:#?}");
}
