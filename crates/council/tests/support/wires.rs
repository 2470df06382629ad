//! Lines between a council's members. Each link passes through a proxy, which holds it to the uplink and the downlink that it crosses.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_council::Config;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

/// One direction of a member's line.
#[derive(Default)]
pub struct Way(Mutex<Use>);

#[derive(Default)]
struct Use {
    per_byte: Duration,
    delay: Duration,
    free: Option<Instant>,
    bytes: usize,
}

impl Way {
    pub fn limit(&self, kbit: u32) {
        self.0.lock().unwrap().per_byte = Duration::from_millis(8) / kbit;
    }

    pub fn delay(&self, delay: Duration) {
        self.0.lock().unwrap().delay = delay;
    }

    /// How much it has carried.
    pub fn bytes(&self) -> usize {
        self.0.lock().unwrap().bytes
    }

    /// When bytes that come now will have been sent, and how long they then travel.
    fn book(&self, bytes: usize) -> (Instant, Duration) {
        let (mut way, now) = (self.0.lock().unwrap(), Instant::now());
        let sent = way.free.unwrap_or(now).max(now) + way.per_byte * bytes as u32;
        way.free = Some(sent);
        way.bytes += bytes;
        (sent, way.delay)
    }
}

#[derive(Default)]
pub struct Line {
    pub up: Way,
    pub down: Way,
}

/// The settings of member `index`, with a proxy's address in the place of each other member's.
pub async fn wire(lines: &Arc<[Line]>, index: usize, mut config: Config) -> Config {
    for (other, member) in config.members.iter_mut().enumerate().filter(|(other, _)| *other != index) {
        let listener = TcpListener::bind((member.address.ip(), 0)).await.unwrap();
        let behind = std::mem::replace(&mut member.address, listener.local_addr().unwrap());
        let lines = lines.clone();
        tokio::spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(connect(lines.clone(), [index, other], caller, behind));
            }
        });
    }
    config
}

async fn connect(lines: Arc<[Line]>, [from, to]: [usize; 2], caller: TcpStream, behind: SocketAddr) {
    let Ok(callee) = TcpStream::connect(behind).await else { return };
    let [caller, callee] = [caller, callee].map(|stream| {
        _ = stream.set_nodelay(true);
        stream.into_split()
    });
    tokio::select! {
        () = pass(caller.0, [&lines[from].up, &lines[to].down], callee.1) => {}
        () = pass(callee.0, [&lines[to].up, &lines[from].down], caller.1) => {}
    }
}

async fn pass(mut from: OwnedReadHalf, ways: [&Way; 2], mut to: OwnedWriteHalf) {
    let (leaving, mut travelling) = mpsc::unbounded_channel();
    let read = async {
        let mut packet = [0; 4096];
        while let Ok(length @ 1..) = from.read(&mut packet).await {
            let [up, down] = ways.map(|way| way.book(length));
            let sent = up.0.max(down.0);
            _ = leaving.send((sent + up.1 + down.1, packet[..length].to_vec()));
            sleep_until(sent).await;
        }
    };
    let write = async {
        while let Some((arrival, packet)) = travelling.recv().await {
            sleep_until(arrival).await;
            if to.write_all(&packet).await.is_err() {
                return;
            }
        }
    };
    tokio::select! {
        () = read => {}
        () = write => {}
    }
}
