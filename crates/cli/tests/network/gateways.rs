//! Strangers at a gateway.

use std::net::SocketAddr;

use ledgerline_client::testimony::{Matter, Testify};
use ledgerline_client::{Client, wire};
use ledgerline_committee::SigningKey;
use ledgerline_query::Question;
use ledgerline_sharing::Seed;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Cooperative, DEADLINE, in_time};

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
    async fn ask(&self, gateway: usize, matter: &Matter) -> u16 {
        let body = json!({"members": self.members, "matter": matter, "nonce": "00".repeat(16)}).to_string();
        let request = format!("POST /v1/testimony HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        let (mut stream, mut status) = (TcpStream::connect(self.addresses[gateway]).await.unwrap(), [0; 12]);
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_exact(&mut status).await.unwrap();
        str::from_utf8(&status[9..]).unwrap().parse().unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_matter_is_neither_relayed_nor_heard() {
    let gateways = Gateways::up();
    let search = |bytes| Matter::Search { text: "x".repeat(bytes) };
    // JSON spells each of these in six bytes.
    let cost = |bytes| Matter::Cost { question: Question::Sql("\u{1}".repeat(bytes)) };
    let client =
        Client::start(gateways.network.home().network().clone(), &SigningKey::new(&Seed::fresh()), None, vec![]);
    in_time("a client is ready", client.ready()).await;
    let member = gateways.members[3].as_str().unwrap().parse().unwrap();

    for (matter, fits) in [(search(100), true), (cost(16 << 10), true), (search(1000), false), (cost(17 << 10), false)]
    {
        let answered = async {
            loop {
                match gateways.ask(0, &matter).await {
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
