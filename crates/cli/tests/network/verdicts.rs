//! From a liar's evidence to `ledgerline verdicts`.

use std::sync::Arc;

use ledgerline_cli::local::folders;
use ledgerline_committee::{Committee, EpochSecret, Keys, Task, Verdict};
use ledgerline_lab::liar::{Attack, Liar, LyingTap};
use ledgerline_lab::sim::{Cast, Script, Sim, Step, TIMEOUT};
use ledgerline_ledger::{Accusation, Entry, Event, Finding, Rejection, Statement};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Judge;
use ledgerline_net::Endpoint;
use ledgerline_node::Folder;
use ledgerline_sharing::{Digest, Fp, Prg, Seed, Shares};
use serde_json::json;

use crate::books::await_full_strength;
use crate::harness::{Cooperative, DEADLINE, eventually, in_time};
use crate::log::connect;

const SEED: Seed = Seed([3; 32]);

/// What a simulated committee with these keys finds when its second member opens a wrong share.
fn evidence(network: Digest, keys: Vec<Arc<Keys>>) -> Verdict {
    evidence_of(network, keys, Attack::WrongOpening, |shares, cx| Box::pin(cx.open(shares)))
}

/// Likewise when it spoils a parcel of a dealing whose shares take 1.6 MB.
fn long_evidence(network: Digest, keys: Vec<Arc<Keys>>) -> Verdict {
    evidence_of(network, keys, Attack::BadParcel, |_, cx| Box::pin(cx.random(400_000)))
}

fn evidence_of<O: Send + 'static>(
    network: Digest,
    keys: Vec<Arc<Keys>>,
    attack: Attack,
    run: Step<Shares, O>,
) -> Verdict {
    let committee = Committee { members: keys.iter().map(|keys| keys.member()).collect() };
    let cast = Cast { task: Arc::new(Task { network, work: Digest::default(), committee, senders: None }), keys };
    let liar = Liar::new(attack, 1, SEED);
    let tap = LyingTap::new(liar.clone(), cast.task.clone(), 1, cast.keys[1].clone(), vec![1]);
    let shares = cast.share(&[Fp::new(7)], &mut Prg::new(&SEED));
    let mut sim = Sim::new(cast, &SEED, move |place| Script::new(shares[place].clone(), run));
    sim.set_conduct(1, liar);
    sim.set_tap(1, tap);
    if attack == Attack::BadParcel {
        // The liar must be in the crew.
        sim.keep_away(0);
    }
    let is_wanted = |(finder, verdict): &(usize, Verdict)| *finder != 1 && verdict.culprit == 1;
    assert!(sim.run_until(TIMEOUT * 1000, |record| record.verdicts.iter().any(is_wanted)));
    sim.record.verdicts.into_iter().find(is_wanted).unwrap().1
}

#[tokio::test(flavor = "multi_thread")]
async fn evidence_names_its_culprit_once_and_nobody_else() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    let client = connect(&network).await;
    let keys: Vec<_> = folders(network.dir())
        .unwrap()
        .iter()
        .map(|folder| folder.keys().unwrap().for_registration(0).unwrap())
        .collect();
    let (id, accuse) =
        (client.network().id_with_rules(), |verdict| Entry::Verdict(Accusation::Proved(Arc::new(verdict))));
    let genuine = evidence(id, keys.clone());

    let (framing, elsewhere) = (Verdict { culprit: 2, ..genuine.clone() }, evidence(Digest::default(), keys));
    for verdict in [framing, elsewhere, evidence(id, Cast::new(4, &SEED).keys)] {
        assert_eq!(client.submit(&accuse(verdict)).await, Err(Rejection::NotProved));
    }
    assert!(network.run(&["verdicts"]).ok().is_empty());

    let entry = accuse(genuine);
    let position = in_time("the log has the verdict", client.submit(&entry)).await.unwrap().position;
    assert_eq!(client.submit(&entry).await, Err(Rejection::Repeated));
    network.home().remember(&client);
    let named =
        json!({"node": network.nodes()[1]["id"], "offence": "wrong-opening", "position": position.0, "epoch": 1});
    assert_eq!(network.run(&["verdicts"]).ok(), [named]);

    let index = client.replica().current().state.verdicts()[0].record;
    let kept = in_time("the evidence is served", client.public_record(index)).await.event;
    assert!(matches!(kept, Event::Named(Accusation::Proved(verdict)) if verdict.check().is_some()));
    assert_eq!(network.run(&["recheck", &position.to_string()]).ok()[0]["evidence_checked"], true);
    network.run(&["recheck", "1"]).fails(2, "no verdict has position 1");
}

#[tokio::test(flavor = "multi_thread")]
async fn long_evidence_that_reaches_one_juror_is_sworn_to_and_can_be_rechecked() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    let client = connect(&network).await;
    let keys: Vec<_> = folders(network.dir())
        .unwrap()
        .iter()
        .map(|folder| folder.keys().unwrap().for_registration(0).unwrap())
        .collect();
    let genuine = Arc::new(long_evidence(client.network().id_with_rules(), keys.clone()));
    assert_eq!(genuine.evidence.dealing_len(), 200_000);
    assert_eq!(client.submit(&Entry::Verdict(Accusation::Proved(genuine.clone()))).await, Err(Rejection::TooLarge));

    let juror = client.follower().peer(&keys[0].signing.public()).unwrap();
    let show = async |by: usize, verdict| {
        wire::call(&Endpoint::client(&keys[by].signing), juror, Judge(verdict), DEADLINE).await.unwrap()
    };
    let framing = Arc::new(Verdict { culprit: 2, ..Verdict::clone(&genuine) });
    assert_eq!((show(3, framing).await, show(3, genuine.clone()).await), (None, None), "a slanderer gets one try");
    let finding = Finding::of(client.network(), &genuine).unwrap();
    assert!(show(2, genuine).await.unwrap().is_by(&keys[0].member(), &finding.digest(client.network())));

    eventually("the log has the verdict", || !network.run(&["verdicts"]).ok().is_empty());
    let named = network.run(&["verdicts"]).ok().remove(0);
    assert_eq!((&named["node"], &named["offence"]), (&network.nodes()[1]["id"], &json!("bad-parcel")));
    let (position, file) =
        (named["position"].to_string(), network.data(0).join(format!("evidence/{}", finding.evidence)));
    let is_served = || network.run(&["recheck", &position]).ok()[0]["evidence_checked"] == true;
    assert!(is_served(), "no juror serves the evidence");
    let recheck = || network.run(&["recheck", &position, "--evidence", file.to_str().unwrap()]);
    assert_eq!(recheck().ok()[0]["evidence_checked"], true);
    network.kill(&[0, 1, 2, 3]);
    let other = wire::encode(&evidence(client.network().id_with_rules(), keys));
    let kept = (0..4).map(|node| network.data(node).join(format!("evidence/{}", finding.evidence)));
    kept.filter(|file| file.exists()).for_each(|file| std::fs::write(file, &other).unwrap());
    network.restart();
    recheck().fails(3, "not the evidence");
    assert!(!is_served(), "other evidence was taken for it");
}

/// The keys of the first four nodes, with epoch keys that no committee has.
fn with_other_epoch_keys(network: &Cooperative) -> Vec<Arc<Keys>> {
    let keys =
        |folder: &Folder| Keys { signing: folder.keys().unwrap().signing.clone(), epoch: EpochSecret::new(&SEED) };
    folders(network.dir()).unwrap().iter().take(4).map(keys).map(Arc::new).collect()
}

/// The same nodes under other epoch keys are a committee that the state does not know, as one that was released long ago is.
#[tokio::test(flavor = "multi_thread")]
async fn a_juror_does_not_sign_for_the_notes_of_a_committee_that_is_forgotten() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    let client = connect(&network).await;
    let present: Vec<_> = folders(network.dir())
        .unwrap()
        .iter()
        .map(|folder| folder.keys().unwrap().for_registration(0).unwrap())
        .collect();
    let juror = client.follower().peer(&present[0].signing.public()).unwrap();
    let signs = async |keys: &[Arc<Keys>]| {
        let verdict = Arc::new(evidence(client.network().id_with_rules(), keys.to_vec()));
        assert!(Finding::of(client.network(), &verdict).is_some());
        wire::call(&Endpoint::client(&present[2].signing), juror, Judge(verdict), DEADLINE).await.unwrap().is_some()
    };
    await_full_strength(&network);
    assert!(!signs(&with_other_epoch_keys(&network)).await, "the juror signed");
    assert!(signs(&present).await);
}

/// The finder had written its evidence down, and was stopped before any juror had seen it.
#[test]
fn a_case_goes_on_after_its_finder_has_restarted_and_its_jury_has_been_drawn_again() {
    let network = Cooperative::up("--nodes 6 --committee 4 --epoch 10s");
    let ours = network.home().network().clone();
    let verdict = long_evidence(ours.id_with_rules(), with_other_epoch_keys(&network));
    network.kill(&[5]);
    let folder = network.data(5).join("evidence");
    std::fs::create_dir_all(&folder).unwrap();
    let name = Finding::of(&ours, &verdict).unwrap().evidence.to_string();
    std::fs::write(folder.join(name), wire::encode(&verdict)).unwrap();

    let handoffs = || network.status()["partitions"][0]["handoffs"].as_u64();
    let before = handoffs();
    eventually("the jury has been drawn again", || handoffs() > before);
    assert!(network.run(&["verdicts"]).ok().is_empty());
    network.restart();
    eventually("the log has the verdict", || !network.run(&["verdicts"]).ok().is_empty());
    let named = network.run(&["verdicts"]).ok().remove(0);
    assert_eq!(named["node"], network.nodes()[1]["id"]);
    assert_eq!(network.run(&["recheck", &named["position"].to_string()]).ok()[0]["evidence_checked"], true);
}
