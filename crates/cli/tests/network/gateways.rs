//! Strangers at a gateway.

use std::cell::Cell;
use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::process::{Child, Stdio};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::Client;
use ledgerline_committee::SigningKey;
use ledgerline_messages::testimony::{Matter, Testify};
use ledgerline_messages::wire;
use ledgerline_query::Question;
use ledgerline_sharing::Seed;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Cooperative, DEADLINE, eventually, in_time};

/// A committee of four, of which the first two are gateways.
struct Gateways {
    network: Cooperative,
    addresses: Vec<SocketAddr>,
    members: Vec<Value>,
}

impl Gateways {
    fn up() -> Self {
        let network = Cooperative::up("--nodes 4 --committee 4 --gateways 2");
        let charter = network.run(&["web", "charter", "--desk", "http://127.0.0.1"]).ok().remove(0);
        let address = |url: &Value| url.as_str().unwrap().trim_start_matches("http://").parse().unwrap();
        let addresses = charter["gateways"].as_array().unwrap().iter().map(address).collect();
        let members = network.nodes().iter().map(|node| node["id"].clone()).collect();
        Self { network, addresses, members }
    }

    /// The status with which a gateway answers a request for testimony.
    async fn ask(&self, gateway: usize, caller: u8, matter: &Matter) -> u16 {
        let body = json!({"members": self.members, "matter": matter, "nonce": "00".repeat(16)}).to_string();
        let head = format!("POST /v1/testimony HTTP/1.1\r\nx-forwarded-for: 192.0.2.{caller}");
        let request = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        let mut status = [0; 12];
        let exchange = async {
            let mut stream = TcpStream::connect(self.addresses[gateway]).await?;
            stream.write_all(request.as_bytes()).await?;
            stream.read_exact(&mut status).await
        };
        if exchange.await.is_err() {
            return 503;
        }
        str::from_utf8(&status[9..]).unwrap().parse().unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_matter_is_neither_relayed_nor_heard() {
    let gateways = Gateways::up();
    let search = |bytes| Matter::Search { text: "x".repeat(bytes) };
    // JSON spells each of these in six bytes.
    let cost = |bytes| Matter::Cost {
        heading: Default::default(),
        version: None,
        question: Question::Sql("\u{1}".repeat(bytes)),
    };
    let client =
        Client::start(gateways.network.home().network().clone(), &SigningKey::new(&Seed::fresh()), None, vec![]);
    in_time("a client is ready", client.ready()).await;
    let member = gateways.members[3].as_str().unwrap().parse().unwrap();

    for (matter, fits) in [(search(100), true), (cost(16 << 10), true), (search(1000), false), (cost(17 << 10), false)]
    {
        let answered = async {
            loop {
                match gateways.ask(0, 0, &matter).await {
                    429 | 503 => {}
                    status => break status,
                }
            }
        };
        assert_eq!(in_time("the gateway answers", answered).await, if fits { 200 } else { 422 });
        let (follower, testify) = (client.follower(), Testify { matter, nonce: [0; 16] });
        let testimony = wire::call(follower.endpoint(), follower.peer(&member).unwrap(), testify, DEADLINE).await;
        assert_eq!(testimony.unwrap().is_some(), fits);
    }
}

/// Forty requests to plan a costly question are kept open at the first gateway, by so many callers. Somebody else then asks
/// at `gateway`, until an answer comes before a quarter of the flood has been served. In one queue it would come last.
async fn overtake_a_flood(gateways: &Gateways, callers: u8, gateway: usize) {
    let tests = Vec::from_iter((2..100).map(|divisor| format!("distance_m % {divisor} = 1"))).join(" OR ");
    let costly = Matter::Cost {
        heading: Default::default(),
        version: None,
        question: Question::Sql(format!("SELECT count(*) FROM trips WHERE {tests}")),
    };
    let (ended, pause) = (Cell::new(0), || tokio::time::sleep(Duration::from_millis(20)));
    let keep_asking = async |index| {
        loop {
            match gateways.ask(0, 1 + index % callers, &costly).await {
                429 => pause().await,
                _ => ended.set(ended.get() + 1),
            }
        }
    };
    let overtake = async {
        while ended.get() < 10 {
            pause().await;
        }
        loop {
            let before = ended.get();
            if gateways.ask(gateway, 0, &Matter::Questions).await == 200 && ended.get() - before < 10 {
                return;
            }
        }
    };
    tokio::select! {
        _ = join_all((0..40).map(keep_asking)) => {}
        () = in_time("a caller has its turn", overtake) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_at_one_gateway_keeps_no_other_gateway_waiting() {
    overtake_a_flood(&Gateways::up(), 40, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_callers_flood_keeps_no_other_caller_of_its_gateway_waiting() {
    overtake_a_flood(&Gateways::up(), 1, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_pages_charter_has_the_new_key_after_a_recovery_though_its_server_has_run_throughout() {
    let network = crate::decrees::apart();
    std::fs::write(network.dir().join("index.html"), "").unwrap();
    let words = ["web", "serve", "--listen", "127.0.0.1:0", "--gateway", "http://gateway.invalid", "--pages"];
    let server = network.command().args(words).arg(network.dir()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut server, mut line) = (Server(server), String::new());
    let mut said = BufReader::new(server.0.stdout.take().unwrap());
    said.read_line(&mut line).unwrap();
    let url = serde_json::from_str::<Value>(&line).unwrap()["url"].as_str().unwrap().to_owned();
    let served = || {
        let mut stream = std::net::TcpStream::connect(url.trim_start_matches("http://").trim_end_matches('/')).unwrap();
        stream.write_all(b"GET /charter.json HTTP/1.0\r\n\r\n").unwrap();
        let reply = std::io::read_to_string(stream).unwrap();
        serde_json::from_str::<Value>(reply.split_once("\r\n\r\n").unwrap().1).unwrap()["council_key"].take()
    };
    let before = served();
    crate::decrees::lose_council(&network);
    crate::decrees::start(&network, &[0, 1, 2, 3, 4, 5, 6, 7]);
    crate::decrees::recover(&network, "");
    let written = network.run(&["web", "charter", "--desk", ".", "--gateway", "http://gateway.invalid"]).ok();
    assert_ne!(written[0]["council_key"], before);
    eventually("the server has the new key", || served() == written[0]["council_key"]);
}

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
