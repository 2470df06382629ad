//! Endpoints talking over loopback.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_committee::{Class, PublicKey, SigningKey};
use ledgerline_net::{BoxFuture, CallError, Cap, Config, Endpoint, Host, Peer, Standing};
use ledgerline_sharing::Seed;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{RwLock, mpsc};
use tokio::time::{sleep, timeout};

const MB: usize = 1 << 20;
const DEADLINE: Duration = Duration::from_secs(60);
const NODE: u8 = 1;
const STRANGER: u8 = 2;
const HANG: Bytes = Bytes::from_static(b"hang");

fn key(index: u8) -> SigningKey {
    SigningKey::new(&Seed([index; 32]))
}

fn pattern(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

async fn until(condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(DEADLINE, wait).await.expect("the condition comes true");
}

/// Keeps messages, and echoes requests other than [`HANG`], which it never answers.
struct Echo {
    inbox: mpsc::UnboundedSender<(PublicKey, Bytes)>,
    begun: AtomicUsize,
    hanging: AtomicUsize,
    /// No request is answered while somebody writes.
    gate: RwLock<()>,
}

struct Hanging(Arc<Echo>);

impl Drop for Hanging {
    fn drop(&mut self) {
        self.0.hanging.fetch_sub(1, SeqCst);
    }
}

impl Host for Echo {
    fn standing(&self, peer: &PublicKey) -> Standing {
        if *peer == key(NODE).public() { Standing::Node } else { Standing::Stranger }
    }

    fn expects(&self, address: IpAddr) -> bool {
        address == Ipv4Addr::LOCALHOST
    }

    fn message(&self, from: PublicKey, message: Bytes) -> BoxFuture<'_, ()> {
        let _ = self.inbox.send((from, message));
        Box::pin(async {})
    }

    fn request(self: Arc<Self>, _: PublicKey, request: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async move {
            if request == HANG {
                self.begun.fetch_add(1, SeqCst);
                self.hanging.fetch_add(1, SeqCst);
                let _hanging = Hanging(self.clone());
                std::future::pending::<()>().await;
            }
            drop(self.gate.read().await);
            request
        })
    }
}

struct Server {
    endpoint: Endpoint,
    peer: Peer,
    host: Arc<Echo>,
    inbox: mpsc::UnboundedReceiver<(PublicKey, Bytes)>,
    /// Keeps the port while no endpoint listens on it.
    socket: std::net::TcpListener,
}

impl Server {
    fn start(config: Config) -> Self {
        Self::on(std::net::TcpListener::bind("127.0.0.1:0").unwrap(), config)
    }

    fn on(socket: std::net::TcpListener, config: Config) -> Self {
        let (host, inbox) = echo();
        let endpoint = Endpoint::new(&key(0), config, host.clone());
        socket.set_nonblocking(true).unwrap();
        endpoint.listen(TcpListener::from_std(socket.try_clone().unwrap()).unwrap());
        Self {
            peer: Peer { key: endpoint.key(), address: socket.local_addr().unwrap() },
            endpoint,
            host,
            inbox,
            socket,
        }
    }

    async fn next(&mut self) -> (PublicKey, Bytes) {
        timeout(DEADLINE, self.inbox.recv()).await.unwrap().unwrap()
    }

    /// Starts a call that is never answered, and waits until the host has it.
    async fn hang(&self, caller: &Endpoint) -> tokio::task::JoinHandle<Result<Bytes, CallError>> {
        let (caller, peer, before) = (caller.clone(), self.peer, self.host.begun.load(SeqCst));
        let call = tokio::spawn(async move { caller.call(peer, HANG).await });
        until(|| self.host.begun.load(SeqCst) > before).await;
        call
    }
}

fn echo() -> (Arc<Echo>, mpsc::UnboundedReceiver<(PublicKey, Bytes)>) {
    let (sender, inbox) = mpsc::unbounded_channel();
    (
        Arc::new(Echo {
            inbox: sender,
            begun: AtomicUsize::new(0),
            hanging: AtomicUsize::new(0),
            gate: RwLock::default(),
        }),
        inbox,
    )
}

#[tokio::test]
async fn short_messages_arrive_in_order_with_their_senders_key() {
    let (mut server, node) = (Server::start(Config::default()), Endpoint::client(&key(NODE)));
    (0..1000).for_each(|length| node.send(server.peer, pattern(length)));
    for length in 0..1000 {
        assert_eq!(server.next().await, (node.key(), pattern(length)));
    }
    assert_eq!(server.endpoint.source_of(&node.key()), Some(Ipv4Addr::LOCALHOST.into()));
    assert_eq!(node.traffic().sent, (0..1000).map(|length| 24 + length).sum::<u64>());
    assert_eq!(server.endpoint.traffic().received, node.traffic().sent);
}

#[tokio::test]
async fn an_endpoint_reaches_itself_though_its_public_address_is_silent_from_inside() {
    let server = Server::on(std::net::TcpListener::bind("0.0.0.0:0").unwrap(), Config::default());
    let router = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let public = Peer { address: router.local_addr().unwrap(), ..server.peer };
    assert_eq!(server.endpoint.call(public, pattern(9)).await, Ok(pattern(9)));
}

/// A link to the unspecified address is on loopback for its receiver alone, as one through `ssh -R` is.
#[tokio::test]
async fn bulk_reaches_a_node_behind_a_forwarder_on_its_own_machine() {
    let (mut server, node) = (Server::start(Config::default()), Endpoint::client(&key(NODE)));
    let public = Peer { address: (Ipv4Addr::UNSPECIFIED, server.peer.address.port()).into(), ..server.peer };
    node.send_as(public, Class::Job, pattern(MB), None);
    assert!(server.next().await.1 == pattern(MB));
}

#[tokio::test]
async fn concurrent_calls_of_every_length_get_their_own_replies() {
    let (server, node) = (Server::start(Config::default()), Endpoint::client(&key(NODE)));
    let mut calls = tokio::task::JoinSet::new();
    for length in [64 * MB, 0, 1, 4096, 4097, 65_535, 65_536, 65_537, 131_072, MB, MB + 1, 3 * MB] {
        let node = node.clone();
        calls.spawn(async move { assert!(node.call(server.peer, pattern(length)).await == Ok(pattern(length))) });
    }
    calls.join_all().await;
}

#[tokio::test]
async fn short_frames_overtake_a_long_one() {
    let (mut server, node) = (Server::start(Config::default()), Endpoint::client(&key(NODE)));
    [8 * MB, MB / 2, 10].into_iter().for_each(|length| node.send(server.peer, pattern(length)));
    for length in [10, MB / 2, 8 * MB] {
        assert_eq!(server.next().await.1.len(), length);
    }
}

#[tokio::test]
async fn a_call_reaches_only_the_key_that_it_names() {
    let (server, node) = (Server::start(Config::default()), Endpoint::client(&key(NODE)));
    assert_eq!(node.call(Peer { key: key(9).public(), ..server.peer }, HANG).await, Err(CallError::WrongKey));
    assert_eq!(server.endpoint.traffic().received, 0);
}

#[tokio::test]
async fn a_strangers_long_request_is_refused_and_its_link_lives_on() {
    let (server, stranger) = (Server::start(Config::default()), Endpoint::client(&key(STRANGER)));
    let waiting = server.hang(&stranger).await;
    assert_eq!(stranger.call(server.peer, pattern(MB)).await, Err(CallError::TooLarge { limit: 65_536 }));
    assert_eq!(stranger.call(server.peer, pattern(9)).await, Ok(pattern(9)));
    assert!(!waiting.is_finished());
}

#[tokio::test]
async fn strangers_use_up_their_own_requests_only_and_cancelling_frees_them() {
    let mut config = Config::default();
    config.stranger.requests = Cap { each: 1, all: 2 };
    let server = Server::start(config);
    let [node, first, second, third] = [NODE, 2, 3, 4].map(|index| Endpoint::client(&key(index)));
    let waiting = server.hang(&first).await;
    assert_eq!(first.call(server.peer, pattern(1)).await, Err(CallError::Busy));
    server.hang(&second).await;
    assert_eq!(third.call(server.peer, pattern(1)).await, Err(CallError::Busy));
    assert_eq!(node.call(server.peer, pattern(1)).await, Ok(pattern(1)));
    waiting.abort();
    until(|| server.host.hanging.load(SeqCst) == 1).await;
    assert_eq!(third.call(server.peer, pattern(1)).await, Ok(pattern(1)));
}

#[tokio::test]
async fn messages_that_the_host_keeps_count_against_their_sender() {
    let mut config = Config { patience: Duration::from_millis(10), ..Config::default() };
    config.node.memory.each = 2 * MB;
    let (mut server, node) = (Server::start(config), Endpoint::client(&key(NODE)));
    (0..5).for_each(|_| node.send(server.peer, pattern(MB)));
    until(|| server.endpoint.traffic().dropped == 3).await;
    assert_eq!(node.call(server.peer, pattern(1)).await, Err(CallError::Busy));
    drop(server.next().await);
    assert_eq!(node.call(server.peer, pattern(1)).await, Ok(pattern(1)));
}

#[tokio::test]
async fn the_queue_for_a_silent_peer_is_bounded() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer = Peer { key: key(0).public(), address: silent.local_addr().unwrap() };
    let node = Endpoint::new(&key(NODE), Config { queue: 4 * MB, ..Config::default() }, echo().0);
    (0..10).for_each(|_| node.send(peer, pattern(MB)));
    assert_eq!(node.traffic().dropped, 6);
}

#[tokio::test]
async fn a_silent_peer_that_has_filled_the_queue_costs_no_other_a_message() {
    let (mut server, silent) = (Server::start(Config::default()), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let silent = Peer { key: key(9).public(), address: silent.local_addr().unwrap() };
    let node = Endpoint::new(&key(NODE), Config { queue: 10 * MB, ..Config::default() }, echo().0);
    (0..20).for_each(|_| node.send(silent, pattern(MB)));
    (0..4).for_each(|_| node.send(server.peer, pattern(MB)));
    assert_eq!(node.traffic().dropped, 14);
    for _ in 0..4 {
        assert_eq!(server.next().await.1.len(), MB);
    }
}

#[tokio::test]
async fn an_urgent_class_overtakes_a_backlog_which_still_gets_its_share() {
    let (mut server, capped) =
        (Server::start(Config::default()), Config { upload: 200_000.try_into().ok(), ..Config::default() });
    let node = Endpoint::new(&key(NODE), capped, echo().0);
    for class in [Class::Repair, Class::Intake] {
        (0..50).for_each(|_| node.send_as(server.peer, class, vec![class as u8; 1000].into(), None));
    }
    let mut urgent = 0;
    for _ in 0..50 {
        urgent += usize::from(server.next().await.1[0] == Class::Intake as u8);
    }
    assert!((25..48).contains(&urgent), "{urgent}");
}

#[tokio::test]
async fn a_repair_has_a_third_of_a_line_that_a_job_would_fill() {
    let (mut server, capped) =
        (Server::start(Config::default()), Config { upload: 6_250_000.try_into().ok(), ..Config::default() });
    let node = Endpoint::new(&key(NODE), capped, echo().0);
    for class in [Class::Job, Class::Repair] {
        (0..60).for_each(|_| node.send_as(server.peer, class, vec![class as u8; 60_000].into(), None));
    }
    let mut repairs = 0;
    for _ in 0..60 {
        repairs += usize::from(server.next().await.1[0] == Class::Repair as u8);
    }
    assert!((15..26).contains(&repairs), "{repairs}");
}

#[tokio::test]
async fn a_reply_to_a_node_is_of_its_requests_class() {
    let server = Server::start(Config { upload: 400_000.try_into().ok(), ..Config::default() });
    let (node, mut calls) = (Endpoint::client(&key(NODE)), tokio::task::JoinSet::new());
    let gate = server.host.gate.write().await;
    for class in [[Class::Background; 20], [Class::Control; 20]].concat() {
        let node = node.clone();
        calls.spawn(async move { (class, node.call_as(server.peer, class, pattern(10_000)).await.unwrap()) });
        until(|| server.endpoint.traffic().received >= 10_000 * calls.len() as u64).await;
    }
    drop(gate);
    assert_eq!(calls.join_all().await.pop(), Some((Class::Background, pattern(10_000))));
}

#[tokio::test]
async fn a_restarted_peer_fails_old_calls_and_answers_new_ones() {
    let (server, node) = (Server::start(Config::default()), Endpoint::client(&key(NODE)));
    let waiting = server.hang(&node).await;
    drop(server.endpoint);
    assert_eq!(waiting.await.unwrap(), Err(CallError::Closed));
    let server = Server::on(server.socket, Config::default());
    assert_eq!(node.call(server.peer, pattern(5)).await, Ok(pattern(5)));
}

#[tokio::test]
async fn a_long_poll_outlasts_the_idle_time_and_an_idle_link_is_opened_again() {
    let config = Config { idle: Duration::from_millis(50), ..Config::default() };
    let server = Server::start(Config::default());
    let node = Endpoint::new(&key(NODE), config, echo().0);
    let waiting = server.hang(&node).await;
    sleep(Duration::from_millis(200)).await;
    assert!(!waiting.is_finished());
    waiting.abort();
    // Each open link holds the host.
    let open = Arc::strong_count(&server.host) - 1;
    until(|| Arc::strong_count(&server.host) < open).await;
    assert_eq!(node.call(server.peer, pattern(5)).await, Ok(pattern(5)));
}

#[tokio::test]
async fn stalled_handshakes_make_way_for_a_real_one() {
    let server = Server::start(Config { handshakes: 4, connect: 10 * DEADLINE, ..Config::default() });
    let mut stalled = Vec::new();
    for _ in 0..10 {
        stalled.push(TcpStream::connect(server.peer.address).await.unwrap());
    }
    assert_eq!(Endpoint::client(&key(NODE)).call(server.peer, pattern(5)).await, Ok(pattern(5)));
    for socket in &mut stalled[..7] {
        assert!(timeout(DEADLINE, socket.read_u8()).await.unwrap().is_err());
    }
}

#[tokio::test]
async fn too_many_strangers_close_the_oldest_strangers_link_and_no_nodes() {
    let mut config = Config::default();
    config.stranger.links.all = 2;
    let server = Server::start(config);
    let mut calls = Vec::new();
    for index in [NODE, 2, 3, 4] {
        calls.push(server.hang(&Endpoint::client(&key(index))).await);
    }
    assert_eq!(calls.remove(1).await.unwrap(), Err(CallError::Closed));
    assert!(calls.iter().all(|call| !call.is_finished()));
}

#[tokio::test]
async fn messages_that_are_retracted_before_they_leave_hold_up_no_other() {
    let (mut server, node) = (Server::start(Config::default()), Endpoint::client(&key(NODE)));
    for (length, topic) in [(2 * MB, Some([1; 32])), (3 * MB, Some([2; 32])), (4 * MB, Some([1; 32])), (5 * MB, None)] {
        node.send_as(server.peer, Class::Job, pattern(length), topic);
    }
    node.retract(&[1; 32]);
    assert_eq!([server.next().await.1.len(), server.next().await.1.len()], [3 * MB, 5 * MB]);
}

#[tokio::test]
async fn a_message_that_is_repeated_while_it_waits_keeps_its_place_and_leaves_once() {
    let (mut server, node) = (Server::start(Config::default()), Endpoint::client(&key(NODE)));
    for length in [2, 3, 2, 2, 4] {
        node.send_unless_waiting(server.peer, pattern(length * MB), [length as u8; 32]);
    }
    for length in [2, 3, 4] {
        assert_eq!(server.next().await.1.len(), length * MB);
    }
    node.send_unless_waiting(server.peer, pattern(2 * MB), [2; 32]);
    assert_eq!(server.next().await.1.len(), 2 * MB);
}

#[tokio::test]
async fn the_latest_message_about_a_topic_takes_the_place_of_those_that_wait() {
    let (mut server, node) = (Server::start(Config::default()), Endpoint::client(&key(NODE)));
    for (length, topic) in [(2, 1), (3, 2), (4, 1), (5, 1), (6, 3)] {
        node.send_latest(server.peer, Class::Intake, pattern(length * MB), [topic; 32]);
    }
    for length in [5, 3, 6] {
        assert_eq!(server.next().await.1.len(), length * MB);
    }
}

#[tokio::test]
async fn both_ends_of_a_narrow_link_learn_that_it_lags() {
    let (server, narrow) =
        (Server::start(Config::default()), Config { upload: 500_000.try_into().ok(), ..Config::default() });
    let node = Endpoint::new(&key(NODE), narrow, echo().0);
    node.send(server.peer, pattern(32 * MB));
    let lags =
        |at: &Endpoint, peer: &Endpoint| at.lags(Class::Control).get(&peer.key()).is_some_and(|lag| lag.as_secs() >= 1);
    until(|| lags(&node, &server.endpoint) && lags(&server.endpoint, &node)).await;
}

#[tokio::test]
async fn strangers_at_many_addresses_crowd_out_no_handshake_from_that_of_a_node() {
    let server = Server::start(Config { handshakes: 4, connect: Duration::from_hours(1), ..Config::default() });
    let mut streams = Vec::new();
    for host in 1..=6 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        streams.push(socket.connect(server.peer.address).await.unwrap());
    }
    assert_eq!(timeout(DEADLINE, streams[1].read(&mut [0])).await.unwrap().unwrap(), 0);
    assert!(timeout(Duration::from_millis(200), streams[0].read(&mut [0])).await.is_err(), "the node's was closed");
}
