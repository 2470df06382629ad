//! Who may begin a handshake at the council's port.
//!
//! The engine has room for only so many at once, and turns the newest away. So each member's address has a ration of its own, and all
//! other addresses share one, and the room is more than all the rations together can keep stalled. A member that dials from elsewhere
//! is among the strangers, but the others dial it too.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::sync::{Arc, OnceLock};

use commonware_runtime::{Error, Listener, Quota};
use commonware_utils::NZU32;
use governor::{DefaultDirectRateLimiter, RateLimiter};

use crate::config::{Seats, Whereabouts};

/// Handshakes a second for each member at an address. The strangers get as many as all the members together.
const RATE: NonZeroU32 = NZU32!(4);

#[derive(Clone, Default)]
pub struct Rations(Arc<OnceLock<Shares>>);

struct Shares {
    whereabouts: Whereabouts,
    members: Vec<DefaultDirectRateLimiter>,
    strangers: DefaultDirectRateLimiter,
}

impl Rations {
    /// Returns how many handshakes they allow in a second.
    pub fn share_among(&self, seats: &Seats) -> NonZeroU32 {
        let (ration, together) =
            (|rate| RateLimiter::direct(Quota::per_second(rate)), seats.count().saturating_mul(RATE));
        let members = seats.all().iter().map(|_| ration(RATE)).collect();
        _ = self.0.set(Shares { whereabouts: seats.whereabouts.clone(), members, strangers: ration(together) });
        together.saturating_mul(NZU32!(2))
    }

    fn allow(&self, address: IpAddr) -> bool {
        let Some(Shares { whereabouts, members, strangers }) = self.0.get() else { return false };
        let is_there =
            |&place: &usize| whereabouts.at(place).iter().any(|it| it.to_canonical() == address.to_canonical());
        let there = Vec::from_iter((0..members.len()).filter(is_there));
        if there.is_empty() {
            strangers.check().is_ok()
        } else {
            there.iter().any(|&place| members[place].check().is_ok())
        }
    }
}

/// Hangs up on whoever is over its ration.
pub struct LimitedListener<L> {
    pub inner: L,
    pub rations: Rations,
}

impl<L: Listener> Listener for LimitedListener<L> {
    type Sink = L::Sink;
    type Stream = L::Stream;

    async fn accept(&mut self) -> Result<(SocketAddr, L::Sink, L::Stream), Error> {
        loop {
            let caller = self.inner.accept().await?;
            if self.rations.allow(caller.0.ip()) {
                return Ok(caller);
            }
        }
    }

    fn local_addr(&self) -> Result<SocketAddr, std::io::Error> {
        self.inner.local_addr()
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::net::Ipv4Addr;
    use std::time::Duration;

    use ledgerline_committee::SigningKey;
    use ledgerline_sharing::Seed;
    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpSocket, TcpStream};
    use tokio::time::{Instant, sleep, timeout};

    use super::*;
    use crate::{Config, Convened, GroupKey, Member};

    async fn call(from: [u8; 4], port: SocketAddr) -> io::Result<TcpStream> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((from, 0).into())?;
        socket.connect(port).await
    }

    /// The engine has room for 608 handshakes. It hangs up on a silent caller after five seconds, and at once if it has no room.
    #[tokio::test]
    async fn strangers_at_many_subnets_leave_room_for_a_members_handshake() {
        let (folder, root) = (tempfile::tempdir().unwrap(), Seed::fresh());
        let port = SocketAddr::from((Ipv4Addr::new(127, root.0[0] | 1, root.0[1], root.0[2] & 0x7f | 1), 19_400));
        let (fellow, key) = ([127, 2, 0, 200], |index: usize| SigningKey::new(&root.derive(&index)).public());
        let members = vec![Member { key: key(0), address: port }, Member { key: key(1), address: (fellow, 1).into() }];
        let config = Config::new(folder.path().into(), root.derive(&0usize), port, members);
        let _member = Convened::resume(config, GroupKey([0; 96])).unwrap();
        let is_listening = async {
            while TcpStream::connect(port).await.is_err() {
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(Duration::from_secs(120), is_listening).await.unwrap();

        let mut stalled = Vec::new();
        for count in 0..700u32 {
            stalled.push(call([127, 2, count as u8, 1 + (count >> 8) as u8], port).await);
        }
        let began = Instant::now();
        _ = call(fellow, port).await.unwrap().read(&mut [0]).await;
        assert!(began.elapsed() > Duration::from_secs(4), "the member is crowded out");
    }
}
