//! Drivers who skip the client's checks.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_cli::local::folders;
use ledgerline_client::Client;
use ledgerline_client::saving::{Courier, Driver};
use ledgerline_committee::{Committee, SigningKey};
use ledgerline_lab::hostile::{Cheat, Hostile};
use ledgerline_lab::misleading::Squatter;
use ledgerline_ledger::{Enrolment, PartitionId};
use ledgerline_messages::saving::{Fate, Inquire, Introduce, MAX_ROWS, Offer, Papers, Refusal};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Call;
use ledgerline_query::{Format, Trip};
use ledgerline_sharing::Seed;
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::decrees::{FOUNDERS, OTHERS, apart, lose_council, recover, start};
use crate::handoffs::apart_from_the_council;
use crate::harness::{Cooperative, DEADLINE, in_time};
use crate::trips::{UNGUARDED, totals};

const N: usize = 4;

/// An enrolled link to the one committee.
struct Gateway<'a> {
    network: &'a Cooperative,
    client: Client,
    key: SigningKey,
    committee: Committee,
}

impl<'a> Gateway<'a> {
    async fn new(network: &'a Cooperative) -> Self {
        let gateway = Self::connect(network).await;
        for seat in 0..N {
            in_time("a member has taken its seat", gateway.await_desk(seat)).await;
        }
        gateway
    }

    async fn connect(network: &'a Cooperative) -> Self {
        let key = SigningKey::new(&Seed::fresh());
        let client = Client::start(network.home().network().clone(), &key, None, Vec::new());
        let current = in_time("a client is ready", client.ready()).await;
        let committee = current.state.partition(PartitionId(0)).unwrap().committee.clone();
        let gateway = Self { network, client, key: key.clone(), committee };
        for seat in 0..N {
            assert!(!gateway.call(seat, Introduce(gateway.enrol(&SigningKey::new(&Seed::fresh())))).await);
            assert!(gateway.call(seat, Introduce(gateway.enrol(&key))).await);
        }
        gateway
    }

    /// A member opens its desk some time after the log has seated it, and until then knows nothing of any upload.
    /// A forgery shows when that is, and takes no room.
    async fn await_desk(&self, seat: usize) {
        let forgery = self.upload(&trips(self.network, 1), Cheat::Forged).remove(0).remove(seat);
        while self.call(seat, forgery.clone()).await != Fate::Refused(Refusal::Forged) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    fn enrol(&self, key: &SigningKey) -> Enrolment {
        Enrolment::new(self.client.network(), &self.network.home().key("enrolment").unwrap(), key.public())
    }

    async fn call<C: Call>(&self, seat: usize, call: C) -> C::Reply {
        let follower = self.client.follower();
        let peer = follower.peer(&self.committee.members[seat].id).unwrap();
        wire::call(follower.endpoint(), peer, call, DEADLINE).await.unwrap()
    }

    /// A new driver's upload.
    fn upload(&self, trips: &[Trip], cheat: Cheat) -> Vec<Vec<Offer>> {
        self.upload_of(&SigningKey::new(&Seed::fresh()), trips, cheat)
    }

    /// Another try at a driver's first upload.
    fn upload_of(&self, key: &SigningKey, trips: &[Trip], cheat: Cheat) -> Vec<Vec<Offer>> {
        let (network, format) = (self.client.network(), &self.client.replica().format(None));
        Hostile { network, format, committee: &self.committee, key, enrolment: self.enrol(key) }.upload(trips, cheat)
    }

    /// Offers an upload to the first so many seats, and returns their last answers.
    async fn offer(&self, upload: &[Vec<Offer>], seats: usize) -> Vec<Fate> {
        let mut fates = Vec::new();
        for piece in upload {
            fates.clear();
            for (seat, offer) in piece[..seats].iter().enumerate() {
                fates.push(self.call(seat, offer.clone()).await);
            }
        }
        fates
    }

    /// The first word on an upload, other than that it waits, that t+1 members agree on. Like a real client, it offers
    /// the upload again to those of `seats` that do not know it.
    async fn verdict(&self, upload: &[Vec<Offer>], seats: usize) -> Fate {
        let ask = async {
            loop {
                let mut fates = Vec::new();
                for seat in 0..seats {
                    fates.push(self.call(seat, Inquire(upload[0][0].manifest.clone())).await);
                }
                if fates.contains(&Fate::Unknown) {
                    fates = self.offer(upload, seats).await;
                }
                fates.retain(|fate| !matches!(fate, Fate::Held | Fate::Unknown));
                match fates
                    .iter()
                    .find(|&fate| fates.iter().filter(|&other| other == fate).count() > self.committee.t())
                {
                    Some(&fate) => break fate,
                    None => tokio::time::sleep(Duration::from_millis(50)).await,
                }
            }
        };
        in_time("the committee decides", ask).await
    }
}

fn trips(network: &Cooperative, count: u64) -> Vec<Trip> {
    network.synthesize(count, 9).into_iter().map(|(_, trip)| trip).collect()
}

/// A gateway keeps a driver's first upload, or its driver sends another under the same number.
#[test]
fn the_sequence_number_of_a_retired_upload_stays_spent() {
    let (network, rows) = crate::retiring::with_retired_rows();
    let key = crate::retiring::key_of(&network, &rows[0].0);
    let is_refused = |key: &SigningKey| {
        Runtime::new().unwrap().block_on(async {
            let gateway = Gateway::connect(&network).await;
            let mut fates = gateway.offer(&gateway.upload_of(key, &trips(&network, 3), Cheat::None), N).await;
            fates.retain(|fate| !matches!(fate, Fate::Unknown | Fate::Refused(Refusal::Forged)));
            (fates.len() == N).then(|| fates == [Fate::Archived; N])
        })
    };
    // A handoff may come between a gateway's making and its offers.
    let decided = |key| std::iter::repeat_with(|| is_refused(key)).take(50).flatten().next();
    assert_eq!([&key, &SigningKey::new(&Seed::fresh())].map(decided), [Some(true), Some(false)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_cheat_is_refused_with_its_reason_while_honest_drivers_are_saved() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}"));
    let (gateway, honest) = (Gateway::new(&network).await, network.synthesize(5000, 1));
    let load = network.begin("load", &honest);
    for (count, cheat, refusal) in [
        (5, Cheat::NonBits, Refusal::Invalid),
        (5, Cheat::SecondCity, Refusal::Invalid),
        (5, Cheat::DirtyPadding, Refusal::Invalid),
        // Its last row is beyond what one test covers.
        (12_001, Cheat::DirtyPadding, Refusal::Invalid),
        (5, Cheat::InconsistentShares(2), Refusal::BadParcel),
        (5, Cheat::Forged, Refusal::Forged),
        (5, Cheat::SelfEnrolled, Refusal::NotEnrolled),
        (5, Cheat::Short, Refusal::Misshapen),
        (5, Cheat::Oversized, Refusal::TooLarge),
    ] {
        let upload = gateway.upload(&trips(&network, count), cheat);
        assert_eq!(gateway.verdict(&upload, N).await, Fate::Refused(refusal), "{cheat:?}");
    }
    assert!(load.wait_with_output().unwrap().status.success());
    assert_eq!(network.totals(), totals(&honest));
    assert_eq!(network.run(&["verdicts"]).ok().len(), 0);
}

/// Its driver may have seen a withdrawal of the same trips, in the blocks that were dropped.
#[tokio::test(flavor = "multi_thread")]
async fn no_member_takes_an_upload_that_was_drafted_before_a_decree() {
    let network = apart();
    let before = Gateway::new(&network).await.client.replica().current().state.position();
    lose_council(&network);
    start(&network, &[FOUNDERS, OTHERS].concat());
    recover(&network, "");

    let gateway = Gateway::new(&network).await;
    let drafted_at = |seen| {
        let mut upload = gateway.upload(&trips(&network, 5), Cheat::None);
        upload.iter_mut().flatten().for_each(|offer| offer.seen = seen);
        upload
    };
    assert_eq!(gateway.offer(&drafted_at(before), N).await, [Fate::Unknown; N]);
    let after = gateway.client.replica().current().state.position();
    assert_eq!(gateway.verdict(&drafted_at(after), N).await, Fate::Spent { record: 0 });
}

#[tokio::test(flavor = "multi_thread")]
async fn no_upload_that_was_on_its_way_counts_after_a_withdrawal() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 --grace 1h {UNGUARDED}"));
    let (gateway, others) = (Gateway::new(&network).await, network.synthesize(5, 1));
    let courier = Courier::new(gateway.client.clone(), gateway.enrol(&gateway.key));
    // So many members have it when its driver stops. The others get it only after the withdrawal.
    for reached in [0, 2, N] {
        let secret = Seed::fresh();
        let key = SigningKey::new(&secret);
        let stopped = gateway.upload_of(&key, &trips(&network, 5), Cheat::None);
        gateway.offer(&stopped, reached).await;
        let mut driver = Driver::new(&secret, |_| gateway.enrol(&key));
        in_time("it has withdrawn", courier.withdraw(&mut driver)).await.unwrap();
        assert!(matches!(gateway.verdict(&stopped, N).await, Fate::Spent { .. }));
        assert_eq!(network.totals(), serde_json::json!([]), "{reached} members had it");
    }
    network.load(&others).ok();
    assert_eq!(network.totals(), totals(&others));
}

/// A withdrawal carries its batch's record, and that can be more than a node takes from a stranger.
#[tokio::test(flavor = "multi_thread")]
async fn a_withdrawal_from_a_full_batch_outlives_a_restart_of_every_member() {
    const FULL: usize = 850;
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 --grace 1h {UNGUARDED}"));
    let (gateway, members) = (Gateway::new(&network).await, network.members(0));
    let (secrets, trip) = (Vec::from_iter((0..2 * FULL).map(|_| Seed::fresh())), trips(&network, 1));
    let uploads = Vec::from_iter(secrets.iter().map(|it| gateway.upload_of(&SigningKey::new(it), &trip, Cheat::None)));
    // No batch is made until every member has them all. The first may take only the oldest, so the middle one is in a full batch.
    for (seats, paused) in [(0..2, &[][..]), (2..N, &members[..2])] {
        network.signal(Signal::STOP, paused);
        for some in uploads.chunks(16) {
            let offers = some.iter().flat_map(|upload| seats.clone().map(move |seat| (seat, upload[0][seat].clone())));
            join_all(offers.map(|(seat, offer)| gateway.call(seat, offer))).await;
        }
        network.signal(Signal::CONT, paused);
    }
    assert!(matches!(gateway.verdict(&uploads[2 * FULL - 1], N).await, Fate::Spent { .. }));
    assert!(matches!(gateway.verdict(&uploads[FULL], N).await, Fate::Spent { .. }));

    let replica = gateway.client.replica();
    in_time("the client has that batch", gateway.client.catch_up()).await;
    let before = replica.current().state.extent();
    let courier = Courier::new(gateway.client.clone(), gateway.enrol(&gateway.key));
    let mut driver = Driver::new(&secrets[FULL], |_| gateway.enrol(&SigningKey::new(&secrets[FULL])));
    let mut withdrawal = std::pin::pin!(courier.withdraw(&mut driver));
    let has_saved = replica.until(|now| (now.state.extent().batches > before.batches).then_some(()));
    tokio::select! {
        biased;
        () = in_time("its empty upload is saved", has_saved) => {}
        _ = &mut withdrawal => panic!("it has spent no sequence number"),
    }
    network.kill(&members);
    network.restart();
    assert!(in_time("it has withdrawn", withdrawal).await.unwrap().had_any);
}

/// An attempt on an invalid upload has a result, and a result sends the others to the back of the line.
#[test]
fn a_coordinator_that_has_invalid_uploads_tested_without_end_keeps_nobody_from_saving() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 --grace 1h {UNGUARDED}"));
    let (runtime, honest, few) = (Runtime::new().unwrap(), network.synthesize(50, 1), trips(&network, 5));
    // Any other member that came first in the first batch's turns would begin at once after each result.
    let first = runtime.block_on(async { Squatter::first_in_turn(&Gateway::new(&network).await.client) });
    let mut folders = folders(network.dir()).unwrap();
    let node = folders.iter().position(|folder| folder.id().unwrap() == first).unwrap();
    network.kill(&[node]);
    let liar = Squatter::start(folders.remove(node), &runtime);
    let siege = async {
        let gateway = Gateway::new(&network).await;
        let squat = async || {
            let upload = gateway.upload(&few, Cheat::NonBits);
            gateway.offer(&upload, N).await;
            let Offer { manifest, tags, dealing, .. } = upload[0][0].clone();
            let attempts = liar.call(Papers { manifest, tags, dealings: vec![dealing] }.digest());
            tokio::time::sleep(Duration::from_millis(50)).await;
            attempts
        };
        while squat().await < 3 {}
        assert!(liar.is_first_in_turn());
        let mut load = network.begin("load", &honest);
        while load.try_wait().unwrap().is_none() {
            squat().await;
        }
        load.wait_with_output().unwrap().status.success()
    };
    assert!(runtime.block_on(in_time("the honest drivers are saved", siege)));
    assert_eq!(network.totals(), totals(&honest));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_driver_has_only_a_few_invalid_uploads_tested_and_only_one_that_is_large() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}"));
    let (gateway, few) = (Gateway::new(&network).await, trips(&network, 5));
    for (count, tested) in [(5, 3), (16_001, 1)] {
        let (key, trips) = (SigningKey::new(&Seed::fresh()), trips(&network, count));
        for _ in 0..tested {
            let invalid = gateway.upload_of(&key, &trips, Cheat::NonBits);
            assert_eq!(gateway.verdict(&invalid, N).await, Fate::Refused(Refusal::Invalid));
        }
        let fates = gateway.offer(&gateway.upload_of(&key, &few, Cheat::NonBits), N).await;
        let refusals = fates.iter().filter(|fate| matches!(fate, Fate::Refused(_)));
        assert!(refusals.count() > gateway.committee.t(), "{fates:?}");
    }
    assert_eq!(gateway.verdict(&gateway.upload(&few, Cheat::None), N).await, Fate::Spent { record: 0 });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_driver_cannot_fill_every_pool_from_one_seed() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}"));
    let gateway = Gateway::new(&network).await;
    let fates = gateway.offer(&gateway.upload(&trips(&network, 1000), Cheat::OneSeed), N).await;
    let count = |wanted| fates.iter().filter(|&&fate| fate == wanted).count();
    assert_eq!([Fate::Held, Fate::Refused(Refusal::Misshapen)].map(count), [1, N - 1], "{fates:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn of_sixteen_uploads_that_reach_each_member_in_another_order_a_quorum_takes_the_same_one() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}"));
    let (gateway, key, trips) = (Gateway::new(&network).await, SigningKey::new(&Seed::fresh()), trips(&network, 5));
    let uploads = [(); 16].map(|()| gateway.upload_of(&key, &trips, Cheat::None));
    let mut takers = [0; 16];
    for (turn, seat) in (0..16).flat_map(|turn| (0..N).map(move |seat| (turn, seat))) {
        let which = (turn + 4 * seat) % 16;
        let fate = gateway.call(seat, uploads[which][0][seat].clone()).await;
        takers[which] += usize::from(matches!(fate, Fate::Held | Fate::Spent { .. }));
    }
    assert!(takers.iter().any(|&count| count >= gateway.committee.quorum()), "{takers:?}");
    assert_eq!(gateway.verdict(&uploads[0], N).await, Fate::Spent { record: 0 });
    assert_eq!(network.totals()[0][0], 5);
}

/// For all that they know they have been released, and their fellows' seats captured. Whoever has those would learn their
/// shares from a product. Finding an upload invalid takes products and nothing from the log, so it shows whether they make any.
#[tokio::test(flavor = "multi_thread")]
async fn members_who_have_not_heard_from_the_log_for_a_minute_multiply_nothing() {
    let (network, _) = apart_from_the_council(4..8, 20);
    let (gateway, council) = (Gateway::new(&network).await, [0, 1, 2, 3]);
    let [early, late] = [(); 2].map(|()| gateway.upload(&trips(&network, 5), Cheat::NonBits));
    assert_eq!(gateway.verdict(&early, N).await, Fate::Refused(Refusal::Invalid));
    // Members begin their work on the next batch only while they are in touch.
    tokio::time::sleep(Duration::from_secs(3)).await;

    network.signal(Signal::STOP, &council);
    tokio::time::sleep(Duration::from_secs(61)).await;
    assert_eq!(gateway.offer(&late, N).await, [Fate::Held; N]);
    let verdict = tokio::time::timeout(Duration::from_secs(8), gateway.verdict(&late, N)).await;
    network.signal(Signal::CONT, &council);
    assert_eq!(verdict.ok(), None);
    assert_eq!(gateway.verdict(&late, N).await, Fate::Refused(Refusal::Invalid));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_logbook_gets_into_a_place_that_has_no_name() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 --spare-cities 2 {UNGUARDED}"));
    let (gateway, trips) = (Gateway::new(&network).await, trips(&network, 5));
    assert_eq!(gateway.verdict(&gateway.upload(&trips, Cheat::SparePlace), N).await, Fate::Refused(Refusal::Invalid));
    let invented = gateway.upload(&trips, Cheat::InventedCity).remove(0).into_iter().enumerate();
    assert_eq!(join_all(invented.map(|(seat, offer)| gateway.call(seat, offer))).await, [Fate::Unknown; N]);
    assert_eq!(gateway.verdict(&gateway.upload(&trips, Cheat::None), N).await, Fate::Spent { record: 0 });
    assert_eq!(network.totals()[0][0], 5);
}

/// So it is with one that was drafted in blocks that a decree has dropped.
#[tokio::test(flavor = "multi_thread")]
async fn no_logbook_gets_into_a_place_that_its_driver_took_for_another_citys() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 --spare-cities 2 {UNGUARDED}"));
    (0..3).for_each(|group| drop(crate::cities::sign(&network, group, "akron,tulsa").ok()));
    let (gateway, key) = (Gateway::new(&network).await, SigningKey::new(&Seed::fresh()));
    let trips = Vec::from_iter(trips(&network, 5).into_iter().map(|trip| Trip { city: "tulsa".into(), ..trip }));
    let upload = |cities: [&str; 2]| {
        let (network, committee) = (gateway.client.network(), &gateway.committee);
        let format = &Format::new(&network.charter().schema.clone().with_cities(cities.map(String::from)).unwrap());
        Hostile { network, format, committee, key: &key, enrolment: gateway.enrol(&key) }.upload(&trips, Cheat::None)
    };
    assert_eq!(gateway.offer(&upload(["tulsa", "akron"]), N).await, [Fate::Unknown; N]);
    assert_eq!(gateway.verdict(&upload(["akron", "tulsa"]), N).await, Fate::Spent { record: 0 });
    let answer = network.run(&["query", "SELECT city, count(*) FROM trips GROUP BY city", "--timeout", "180s"]).ok();
    assert_eq!(answer.last().unwrap()["rows"], serde_json::json!([["tulsa", 5]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_is_replayed_or_moved_to_another_sequence_number_counts_once() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}"));
    let gateway = Gateway::new(&network).await;
    let mut upload = gateway.upload(&trips(&network, 5), Cheat::None);
    assert_eq!(gateway.verdict(&upload, N).await, Fate::Spent { record: 0 });
    gateway.offer(&upload, N).await;
    upload[0].iter_mut().for_each(|offer| offer.manifest.sequence = 1);
    assert_eq!(gateway.offer(&upload, N).await, [Fate::Refused(Refusal::Forged); N]);
    upload[0].iter_mut().for_each(|offer| offer.dealing.manifest = offer.manifest.of_piece(0));
    assert_eq!(gateway.offer(&upload, N).await, [Fate::Refused(Refusal::Forged); N]);

    let honest = network.synthesize(1, 1);
    network.load(&honest).ok();
    assert_eq!(network.totals()[0][0], 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_only_some_members_get_is_saved_if_they_are_a_quorum_and_blocks_nobody() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}"));
    let gateway = Gateway::new(&network).await;
    let [too_few, just_enough] = [(); 2].map(|()| gateway.upload(&trips(&network, 5), Cheat::None));
    gateway.offer(&too_few, 2).await;
    gateway.offer(&just_enough, 3).await;
    network.load(&network.synthesize(500, 1)).ok();
    assert!(matches!(gateway.verdict(&just_enough, 3).await, Fate::Spent { .. }));
    assert_eq!(network.totals()[0][0], 505);
}

/// Uploads that only t+1 honest members get can never be saved if the liars who hold them stall. To an honest coordinator
/// they look like an honest upload that the liars disown.
#[tokio::test(flavor = "multi_thread")]
async fn a_liar_and_a_stream_of_uploads_that_cannot_be_saved_keep_nobody_from_saving() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}"));
    network.corrupt(network.members(0)[N - 1], "staller");
    let (gateway, trips) = (Gateway::new(&network).await, trips(&network, 2));
    let plant = async |round: usize| {
        let upload = gateway.upload(&trips, Cheat::None).remove(0);
        for seat in (0..N).filter(|&seat| seat != round % (N - 1)) {
            gateway.call(seat, upload[seat].clone()).await;
        }
    };
    let sabotage = async {
        for round in 0.. {
            plant(round).await;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let honest = async {
        tokio::time::sleep(Duration::from_secs(10)).await;
        for seats in [N - 1, N - 1, N, N] {
            let fate = gateway.verdict(&gateway.upload(&trips, Cheat::None), seats).await;
            assert!(matches!(fate, Fate::Spent { .. }), "{fate:?}");
        }
    };
    tokio::select! {
        () = sabotage => {}
        () = honest => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_piece_of_a_huge_upload_keeps_no_long_one_waiting() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}"));
    let (gateway, trips) = (Gateway::new(&network).await, trips(&network, 1));
    let [huge, long] = [MAX_ROWS, 1 << 15].map(|rows| gateway.upload(&trips, Cheat::Unfinished(rows)).remove(0));
    assert_eq!(gateway.call(1, long[1].clone()).await, Fate::Held, "a member that is left alone takes it");
    assert_eq!(gateway.call(0, huge[0].clone()).await, Fate::Held);
    assert_eq!(gateway.call(0, long[0].clone()).await, Fate::Held, "a long upload finds no room");
}

/// A parcel that is a seed stands for 4 MB, and an offer that names a city which the log lacks waits for ten seconds.
#[tokio::test(flavor = "multi_thread")]
async fn offers_that_wait_hold_no_more_than_they_have_sent() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 --spare-cities 2 {UNGUARDED}"));
    let gateway = Gateway::new(&network).await;
    let offers = gateway.upload(&trips(&network, 1000), Cheat::InventedCity).remove(0);
    let (seat, offer) = offers.into_iter().enumerate().min_by_key(|(_, offer)| offer.parcel.len()).unwrap();
    assert_eq!(join_all((0..200).map(|_| gateway.call(seat, offer.clone()))).await, [Fate::Unknown; 200]);
    let pid = &network.nodes()[network.members(0)[seat]]["pid"];
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let kilobytes: u64 = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap();
    assert!(kilobytes < 400_000, "the member took {kilobytes} kB");
}
