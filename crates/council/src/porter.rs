//! Who may begin a handshake at the council's port.
//!
//! The engine has room for only so many at once, and turns the newest away. So each member's address has a ration of its own, and all
//! other addresses share one, and the room is more than all the rations together can keep stalled. A member that dials from elsewhere
//! is among the strangers, but the others dial it too.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::sync::{Arc, OnceLock};

use commonware_runtime::{Error, Listener, Quota};
use commonware_utils::NZU32;
use governor::{DefaultDirectRateLimiter, RateLimiter};

use crate::config::Seats;

/// Handshakes a second for each member at an address. The strangers get as many as all the members together.
const RATE: NonZeroU32 = NZU32!(4);

/// By address, or `None` for the strangers'.
#[derive(Clone, Default)]
pub struct Rations(Arc<OnceLock<HashMap<Option<IpAddr>, DefaultDirectRateLimiter>>>);

impl Rations {
    /// Returns how many handshakes they allow in a second.
    pub fn share_among(&self, seats: &Seats) -> NonZeroU32 {
        let mut members = HashMap::from([(None, seats.count())]);
        for address in seats.addresses.values() {
            let count = members.entry(Some(address.egress_ip().to_canonical()));
            count.and_modify(|count| *count = count.saturating_add(1)).or_insert(NonZeroU32::MIN);
        }
        let ration = |count: NonZeroU32| RateLimiter::direct(Quota::per_second(count.saturating_mul(RATE)));
        _ = self.0.set(members.into_iter().map(|(address, count)| (address, ration(count))).collect());
        seats.count().saturating_mul(RATE).saturating_mul(NZU32!(2))
    }

    fn allow(&self, address: IpAddr) -> bool {
        let ration = self.0.get().and_then(|all| all.get(&Some(address.to_canonical())).or(all.get(&None)));
        ration.is_some_and(|ration| ration.check().is_ok())
    }
}

/// Hangs up on whoever is over its ration.
pub struct Porter<L> {
    pub inner: L,
    pub rations: Rations,
}

impl<L: Listener> Listener for Porter<L> {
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
    use std::net::Ipv4Addr;
    use std::time::Duration;

    use futures::future::join_all;
    use ledgerline_committee::SigningKey;
    use ledgerline_sharing::Seed;
    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpSocket, TcpStream};
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::{Config, Convened, GroupKey, Member};

    /// Says nothing, and calls again whenever it is hung up on.
    async fn stall(from: Ipv4Addr, port: SocketAddr, called: tokio::sync::mpsc::Sender<()>) {
        let call = async || -> std::io::Result<TcpStream> {
            let socket = TcpSocket::new_v4()?;
            socket.bind((from, 0).into())?;
            socket.connect(port).await
        };
        let mut called = Some(called);
        loop {
            let pause = sleep(Duration::from_millis(500));
            if let Ok(mut stream) = call().await {
                called.take();
                _ = stream.read(&mut [0]).await;
            }
            pause.await;
        }
    }

    /// The second member cannot be dialled, so the link depends on the first one's port, which has room for 608 handshakes.
    #[tokio::test]
    async fn strangers_at_many_subnets_keep_no_member_from_its_links() {
        let (folder, root) = (tempfile::tempdir().unwrap(), Seed::fresh());
        let port = SocketAddr::from((Ipv4Addr::new(127, root.0[0] | 1, root.0[1], root.0[2] & 0x7f | 1), 19_400));
        let addresses = [port, (Ipv4Addr::LOCALHOST, 1).into()];
        let member =
            |index: usize| Member { key: SigningKey::new(&root.derive(&index)).public(), address: addresses[index] };
        let convene = |index: usize, listen| {
            let (folder, members) = (folder.path().join(index.to_string()), vec![member(0), member(1)]);
            Convened::resume(Config::new(folder, root.derive(&index), listen, members), GroupKey([0; 96])).unwrap()
        };
        let mut first = convene(0, port);
        let (called, mut all_called) = tokio::sync::mpsc::channel(1);
        let stranger =
            move |count: u32| stall(Ipv4Addr::new(127, 2, count as u8, 1 + (count >> 8) as u8), port, called.clone());
        let flood = tokio::spawn(join_all(Vec::from_iter((0..700).map(stranger))));
        all_called.recv().await;
        let _second = convene(1, (Ipv4Addr::LOCALHOST, 0).into());
        timeout(Duration::from_secs(60), first.linked()).await.expect("the member is crowded out");
        flood.abort();
    }
}
