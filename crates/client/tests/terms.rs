//! What a council can sign once its term is over. Each notary is a term's quorum, which has kept its shares of both keys.

use std::future::{pending, ready};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use ledgerline_client::{BadUpdate, Follower, Replica, now_ms, survey};
use ledgerline_committee::{EpochKey, PublicKey, SigningKey};
use ledgerline_council::{Block, CertifiedBlock, Forged, Header, Notary, Opening, Stage};
use ledgerline_ledger::*;
use ledgerline_messages::wire;
use ledgerline_messages::wire::Update;
use ledgerline_net::{BoxFuture, Endpoint, Host, Peer, Standing};
use ledgerline_query::Schema;
use ledgerline_sharing::{Digest, Seed};

const TERM_MS: u64 = 300_000;
const HOUR_MS: u64 = 3_600_000;
const PAST_COUNCIL: Result<(), BadUpdate> = Err(BadUpdate::Snapshot(SnapshotError::PastCouncil));

/// Nodes are 0 to 3, and their groups 10 to 13.
fn key(number: u8) -> SigningKey {
    SigningKey::new(&Seed([number; 32]))
}

fn network(founders: &Notary) -> Arc<Network> {
    let seat = |number| CouncilSeat { id: key(number).public(), address: ([127, 0, 0, 1], 1).into() };
    let parameters = Parameters {
        committee_size: 4,
        epoch_ms: 2 * TERM_MS,
        grace_ms: 1000,
        min_drivers: 1,
        version_gap: 0,
        edition_ms: 0,
        reviewers: 0,
        founding_nodes: 4,
        partition_rows: 1 << 22,
        options: Default::default(),
    };
    let charter = Charter {
        schema: Schema::new(vec!["oakland".into()], vec!["lyft".into()]).unwrap(),
        parameters,
        groups: (10..14).map(|number| key(number).public()).collect(),
        enrolment: key(9).public(),
        council: (0..4).map(seat).collect(),
        council_key: founders.group_key().0,
    };
    Arc::new(Network::new(charter).unwrap())
}

/// One branch of the log.
#[derive(Clone)]
struct Branch {
    network: Arc<Network>,
    /// By term. The founders' key is the lasting one.
    councils: Vec<Arc<Notary>>,
    blocks: Vec<CertifiedBlock>,
    reached: Arc<Snapshot>,
    time_ms: u64,
}

impl Branch {
    fn founded(ago_ms: u64) -> Self {
        let founders = Arc::new(Notary::fresh());
        let (network, time_ms) = (network(&founders), now_ms() - ago_ms);
        let mut branch =
            Self { network, councils: vec![founders], blocks: Vec::new(), reached: Arc::default(), time_ms };
        branch.block((0..4).map(|node| branch.join(node)).collect(), Stage::Within);
        let round = branch.reached.state.draw().awaited_round().unwrap();
        branch.block(vec![Entry::Draw(Reveal { round, proof: branch.sitting().beacon(round) })], Stage::Within);
        branch
    }

    fn join(&self, node: u8) -> Entry {
        let (network, id, group) = (&self.network, key(node).public(), key(10 + node));
        let (address, made_ms) = (([127, 0, 0, 1], 1).into(), self.time_ms);
        let (epoch_key, voucher) = (EpochKey([0; 32]), group.public());
        let contact = Contact { address, epoch_key, registration: 0, leaving: false, serial: 0, voucher };
        let dialled = Dialled { node: id, address, made_ms }.digest(network);
        let signatures = [1, 2].map(|next| key((node + next) % 4)).map(|it| (it.public(), it.sign(&dialled))).into();
        let vouch = Signed::new(network, &group, Vouch { key: id, role: Role::Node });
        Entry::Node {
            vouch,
            contact: Signed::new(network, &key(node), contact),
            reached: Reached { made_ms, signatures },
        }
    }

    fn sitting(&self) -> &Notary {
        self.councils.last().unwrap()
    }

    /// A follower that has come so far.
    fn follower(&self) -> Replica {
        let replica = Replica::new(self.network.clone());
        replica.publish(Snapshot::clone(&self.reached).into());
        replica
    }

    fn block(&mut self, entries: Vec<Entry>, stage: Stage) {
        let entries = Vec::from_iter(entries.into_iter().map(|entry| wire::encode(&Item::Entry(entry))));
        let parent = self.blocks.last().map_or(Digest::default(), |last| match last.block.header {
            header @ Header { stage: Stage::Last, .. } => Opening::after(&header).stand_in().digest(),
            header => header.digest(),
        });
        let height = self.blocks.len() as u64 + 1;
        let round = u64::from(self.reached.state.council().term()) << 32 | height;
        self.time_ms += 1;
        let header = Header { height, round, parent, time_ms: self.time_ms, stage, entries: Header::commit(&entries) };
        let block = Block { header, entries };
        self.reached = self.follower().step(&block).reached;
        self.blocks.push(self.sitting().certify(block));
    }

    fn all_say(&mut self, speech: Speech) {
        let motion = Motion { term: self.reached.state.council().issued(), speech };
        let say = |node| Entry::Council(Signed::new(&self.network, &key(node), motion.clone()));
        self.block((0..4).map(say).collect(), Stage::Within);
    }

    /// The next term sits, under the key of `next`.
    fn hand_over(&mut self, next: Arc<Notary>) {
        self.time_ms += TERM_MS;
        self.block(Vec::new(), Stage::Within);
        self.all_say(Speech::Present(([127, 0, 0, 1], 2).into()));
        while let Rotation::RollCall(_) = self.reached.state.council().rotation() {
            self.time_ms += 1000;
            self.block(Vec::new(), Stage::Within);
        }
        let (term, key) = (self.reached.state.council().issued(), next.group_key().0);
        self.all_say(Speech::Ready(Readiness { sharing: Digest::default(), key, exposed: Vec::new() }));
        let [_, signature] = self.sitting().endorse(&Succession { term, key }.digest(&self.network));
        self.all_say(Speech::Succeeded(signature));
        self.block(Vec::new(), Stage::Last);
        assert_eq!(self.reached.state.council().term(), term);
        self.councils.push(next);
    }

    fn after_terms(&self, count: usize) -> Self {
        let mut branch = self.clone();
        (0..count).for_each(|_| branch.hand_over(Notary::fresh().into()));
        branch.block(Vec::new(), Stage::Within);
        branch
    }

    /// The same branch in the hands of an earlier term's council.
    fn seized_by(&self, term: usize) -> Self {
        Self { councils: self.councils[..=term].into(), ..self.clone() }
    }

    fn replay(&self) -> Update {
        Update { blocks: self.blocks.clone(), ..Update::default() }
    }

    fn jump(&self) -> Update {
        let mut snapshot = self.reached.encode();
        let digest = snapshot.checkpoint().digest(&self.network);
        snapshot.endorsement = Some([self.councils[0].endorse(&digest)[0], self.sitting().endorse(&digest)[1]]);
        Update { snapshot: Some(snapshot), ..Update::default() }
    }
}

#[test]
fn a_past_council_cannot_forge_a_block_for_a_replica_that_has_seen_its_term_end() {
    let founded = Branch::founded(HOUR_MS);
    let genuine = founded.after_terms(2);
    for past in 0..2 {
        let forged = genuine.seized_by(past).after_terms(0);
        // The end of its term may also come in the same update.
        for follower in [genuine.follower(), founded.follower()] {
            assert_eq!(follower.verify(forged.replay()).map(drop), Err(Forged::Signature.into()));
            assert_eq!(follower.take(forged.replay()), Err(Forged::Signature.into()));
        }
    }
    let follower = founded.follower();
    follower.take(genuine.replay()).unwrap();
    assert!(follower.current() == genuine.reached);
}

#[test]
fn nor_a_snapshot_of_that_term_or_of_one_that_it_makes_up() {
    let first = Branch::founded(HOUR_MS).after_terms(1);
    let genuine = first.after_terms(1);
    let take = |branch: Branch| genuine.follower().take(branch.jump());
    assert_eq!(take(genuine.seized_by(1).after_terms(0)), Err(SnapshotError::NotEndorsed.into()));
    assert_eq!(take(genuine.seized_by(1).after_terms(1)), PAST_COUNCIL);
    assert_eq!(take((0..20).fold(first.clone(), |branch, _| branch.after_terms(0))), PAST_COUNCIL, "it never ended");
    for terms in [1, 2, 5] {
        assert_eq!(take(first.after_terms(terms).after_terms(0)), PAST_COUNCIL, "it chose other successors");
    }
    for terms in [0, 1, 5] {
        assert_eq!(take(genuine.after_terms(terms)), Ok(()));
    }
}

#[test]
fn a_follower_can_jump_however_long_it_was_away_and_the_state_does_not_grow_with_the_terms() {
    let mut branch = Branch::founded(400 * TERM_MS);
    let mut earlier = Vec::new();
    for _ in 0..400 {
        branch.hand_over(Notary::fresh().into());
        earlier.push(branch.follower());
    }
    let size = |term: usize| earlier[term].current().encode().bytes.len();
    assert!(size(399) < size(349) + 1000);
    // The last two are young enough to ask for every succession since.
    for term in [0, 70, 110, 114, 398] {
        assert_eq!(earlier[term].take(branch.jump()), Ok(()));
        assert!(earlier[term].current() == branch.reached);
    }
}

struct Upstream<F>(F);

impl<F: Fn(wire::Follow) -> Update + Send + Sync + 'static> Host for Upstream<F> {
    fn standing(&self, _: &PublicKey) -> Standing {
        Standing::Node
    }

    fn message(&self, _: PublicKey, _: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn request(self: Arc<Self>, _: PublicKey, request: Bytes) -> BoxFuture<'static, Bytes> {
        let Ok(wire::Request::Follow(follow)) = borsh::from_slice(&request) else { return Box::pin(pending()) };
        Box::pin(ready(wire::encode(&(self.0)(follow))))
    }
}

async fn upstream(number: u8, answer: impl Fn(wire::Follow) -> Update + Send + Sync + 'static) -> (Peer, Endpoint) {
    serve(number, Upstream(answer)).await
}

async fn serve(number: u8, host: impl Host + 'static) -> (Peer, Endpoint) {
    let endpoint = Endpoint::new(&key(number), ledgerline_net::Config::default(), Arc::new(host));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer = Peer { key: endpoint.key(), address: listener.local_addr().unwrap() };
    endpoint.listen(listener);
    (peer, endpoint)
}

#[tokio::test]
async fn a_past_council_cannot_choose_the_state_that_a_decree_starts_from() {
    let first = Branch::founded(HOUR_MS).after_terms(1);
    let (genuine, forged) = (first.after_terms(1), first.after_terms(3).jump());
    let (last, earlier) = (genuine.blocks.last().unwrap().clone(), first.jump());
    let honest = upstream(21, move |_| Update { blocks: vec![last.clone()], ..Update::default() }).await;
    let (liar, behind) = (upstream(22, move |_| forged.clone()).await, upstream(23, move |_| earlier.clone()).await);
    let unpledged = Default::default();
    let survey =
        |hints| survey(genuine.network.clone(), Endpoint::client(&key(20)), hints, &genuine.reached, &unpledged);
    let (found, fallen_back) = tokio::join!(survey(vec![honest.0, liar.0]), survey(vec![behind.0]));
    assert!(found.highest == genuine.reached);
    assert!(fallen_back.highest == first.reached, "no node has the later blocks' records");
}

/// Answers every request with these records.
struct Keeper(Vec<Proved>);

impl Host for Keeper {
    fn standing(&self, _: &PublicKey) -> Standing {
        Standing::Node
    }

    fn message(&self, _: PublicKey, _: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn request(self: Arc<Self>, _: PublicKey, _: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(ready(wire::encode(&self.0)))
    }
}

#[tokio::test]
async fn a_node_that_drips_records_is_asked_last() {
    let (history, mut tree) = (History::Public(0), Tree::default());
    let event = Event::Cancelled { job: JobId(Digest::default()), version: None, opened: Vec::new() };
    let records = [1, 2, 3].map(|it| Record { position: Position(it), time_ms: it, event: event.clone() });
    records.iter().for_each(|record| tree.push(record.leaf()));
    let (replica, all) = (Replica::new(network(&Notary::fresh())), tree.accumulator(tree.count()).unwrap());
    let prove = |(record, index): (&Record, u64)| Proved {
        record: record.clone(),
        path: tree.path(index, tree.count()).unwrap(),
    };
    let keeper = |count| Keeper(records.iter().zip(0..count).map(prove).collect());
    let (liar, honest) = (serve(21, keeper(1)).await, serve(22, keeper(tree.count())).await);

    let (follower, mut sources) = (Follower::new(replica, Endpoint::client(&key(20)), Vec::new()), [liar.0, honest.0]);
    for _ in 0..2 {
        assert!(!follower.records_in(&all, &mut sources, history, 0, 1024).await.is_empty());
        assert!(sources == [honest.0, liar.0]);
    }
}

/// Whoever sends a long snapshot is listened to for a minute, though its blocks are old.
#[tokio::test]
async fn an_upstream_that_drips_old_blocks_cannot_hold_a_follower_by_claiming_pieces() {
    let branch = Branch::founded(HOUR_MS).after_terms(4);
    let all = branch.blocks.clone();
    let drip = move |follow: wire::Follow| {
        let blocks = all.iter().skip(follow.after as usize).take(1).cloned().collect();
        Update { height: u64::MAX, snapshot: None, pieces: vec![Digest::default()], blocks }
    };
    let (peer, _liar) = upstream(0, drip).await;

    let follower = Follower::new(Replica::new(branch.network.clone()), Endpoint::client(&key(20)), Vec::new());
    let (rounds, mut counted) = tokio::sync::watch::channel(0);
    let candidates = |_: &Snapshot| {
        rounds.send_modify(|count| *count += 1);
        vec![peer]
    };
    let following = follower.run(candidates, |update| ready(follower.replica().take(update)), false);
    tokio::select! {
        () = following => {}
        _ = counted.wait_for(|&count| count >= 8) => {}
    }
    assert!(follower.replica().current().tip.height < 8, "it took more than a block before it looked elsewhere");
}

/// One of many nodes, of which the first twenty to be called never answer. The others have no news.
struct AmongSilent {
    called: Arc<AtomicUsize>,
    place: OnceLock<usize>,
}

impl Host for AmongSilent {
    fn standing(&self, _: &PublicKey) -> Standing {
        Standing::Node
    }

    fn message(&self, _: PublicKey, _: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn request(self: Arc<Self>, _: PublicKey, _: Bytes) -> BoxFuture<'static, Bytes> {
        match self.place.get_or_init(|| self.called.fetch_add(1, Ordering::Relaxed)) {
            ..20 => Box::pin(pending()),
            _ => Box::pin(ready(wire::encode(&Update::default()))),
        }
    }
}

/// Two at a time, with a patience that doubles, they took over three minutes.
#[tokio::test]
async fn twenty_silent_relays_do_not_hide_the_next_for_long() {
    let (called, mut relays) = (Arc::<AtomicUsize>::default(), Vec::new());
    for number in 100..200 {
        relays.push(serve(number, AmongSilent { called: called.clone(), place: OnceLock::new() }).await);
    }
    let follower = Follower::new(Replica::new(network(&Notary::fresh())), Endpoint::client(&key(20)), Vec::new());
    let candidates = |_: &Snapshot| relays.iter().map(|relay| relay.0).collect();
    tokio::select! {
        () = follower.run(candidates, |_| ready(Ok(())), true) => unreachable!("it follows for ever"),
        heard = tokio::time::timeout(std::time::Duration::from_secs(60), follower.heard()) => heard.expect("no relay was found"),
    }
}

mod open_bugs {
    use super::*;

    /// K46. A newcomer's last state is the charter.
    #[test]
    #[should_panic(expected = "its branch is as good as the true one")]
    fn a_past_council_cannot_mislead_a_follower_that_has_not_seen_its_term_end() {
        let first = Branch::founded(HOUR_MS).after_terms(1);
        let (genuine, forged) = (first.after_terms(2), first.after_terms(2));
        first.follower().take(genuine.jump()).unwrap();
        assert!(first.follower().take(forged.jump()).is_err(), "its branch is as good as the true one");
    }
}
