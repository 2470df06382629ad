//! Measures links over loopback, with both ends on one thread: `cargo run --release --example link_speed`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_net::{BoxFuture, Config, Endpoint, Host, Peer, Standing};
use ledgerline_sharing::Seed;
use tokio::net::TcpListener;

struct Sink;

impl Host for Sink {
    fn standing(&self, _: &PublicKey) -> Standing {
        Standing::Node
    }

    fn message(&self, _: PublicKey, _: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn request(self: Arc<Self>, _: PublicKey, _: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async { Bytes::new() })
    }
}

fn client() -> Endpoint {
    Endpoint::client(&SigningKey::new(&Seed::fresh()))
}

fn resident_kb() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()
}

async fn time_calls(caller: &Endpoint, peer: Peer, length: usize, count: u32) -> Duration {
    let (request, start) = (Bytes::from(vec![1; length]), Instant::now());
    for _ in 0..count {
        caller.call(peer, request.clone()).await.expect("the sink answers");
    }
    start.elapsed() / count
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::io::Result<()> {
    let server = Endpoint::new(&SigningKey::new(&Seed::fresh()), Config::default(), Arc::new(Sink));
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let peer = Peer { key: server.key(), address: listener.local_addr()? };
    server.listen(listener);
    let caller = client();
    time_calls(&caller, peer, 0, 1).await;

    let (before, start) = (resident_kb(), Instant::now());
    let others: Vec<_> = (0..200).map(|_| client()).collect();
    for other in &others {
        time_calls(other, peer, 100, 1).await;
    }
    println!("a new link and its first call: {:.0?}", start.elapsed() / 200);
    if let Some((before, after)) = before.zip(resident_kb()) {
        println!("memory of an idle link, both ends: {} kB", after.saturating_sub(before) / 200);
    }
    println!("a short call: {:.0?}", time_calls(&caller, peer, 100, 10_000).await);
    for length in [64 << 10, 1 << 20, 64 << 20] {
        let each = time_calls(&caller, peer, length, (1 << 30) / length as u32).await;
        println!("frames of {} kB: {:.2} GB/s", length >> 10, length as f64 / each.as_secs_f64() / 1e9);
    }
    tokio::select! {
        biased;
        _ = time_calls(&caller, peer, 64 << 20, 1000) => {}
        each = time_calls(&caller, peer, 100, 200) => println!("a short call behind 64 MB frames: {each:.0?}"),
    }
    Ok(())
}
