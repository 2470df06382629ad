//! From a liar's evidence to `ledgerline verdicts`.

use std::sync::Arc;

use ledgerline_cli::local::folders;
use ledgerline_committee::{Committee, Keys, Task, Verdict};
use ledgerline_lab::liar::{Attack, Liar};
use ledgerline_lab::sim::{Cast, Script, Sim, TIMEOUT};
use ledgerline_ledger::{Accusation, Entry, Event, History, Rejection};
use ledgerline_sharing::{Digest, Fp, Prg, Seed};
use serde_json::json;

use crate::harness::{Cooperative, in_time};
use crate::log::connect;

const SEED: Seed = Seed([3; 32]);

/// What a simulated committee with these keys finds when its second member opens a wrong share.
fn evidence(network: Digest, keys: Vec<Arc<Keys>>) -> Verdict {
    let committee = Committee { members: keys.iter().map(|keys| keys.member()).collect() };
    let cast = Cast { task: Arc::new(Task { network, work: Digest::default(), committee, senders: None }), keys };
    let shares = cast.share(&[Fp::new(7)], &mut Prg::new(&SEED));
    let mut sim =
        Sim::new(cast, &SEED, move |place| Script::new(shares[place].clone(), |shares, cx| Box::pin(cx.open(shares))));
    sim.set_conduct(1, Liar::new(Attack::WrongOpening, 1, SEED));
    assert!(sim.run_until(TIMEOUT * 1000, |record| record.verdicts.iter().any(|(_, verdict)| verdict.culprit == 1)));
    sim.record.verdicts.into_iter().map(|(_, verdict)| verdict).find(|verdict| verdict.culprit == 1).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn evidence_names_its_culprit_once_and_nobody_else() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    let client = connect(&network).await;
    let keys: Vec<_> = folders(network.dir()).unwrap().iter().map(|folder| Arc::new(folder.keys().unwrap())).collect();
    let (id, accuse) = (client.network().id(), |verdict| Entry::Verdict(Accusation(Arc::new(verdict))));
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
    let kept = in_time("the evidence is served", client.record(History::Public, index)).await.event;
    assert!(matches!(kept, Event::Named(accusation) if accusation.0.check().is_some()));
}
