//! The program behind an endpoint.

use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_committee::PublicKey;

use crate::Standing;

/// A future that a trait object can return.
pub type BoxFuture<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

/// Takes what peers send. The bytes that it is given count against their sender's memory until they are dropped.
pub trait Host: Send + Sync + 'static {
    /// Which limits apply to `peer`. It is asked again for every frame.
    fn standing(&self, peer: &PublicKey) -> Standing;

    /// Whether a node is known to be at an address. Strangers elsewhere cannot crowd out its handshakes.
    fn expects(&self, _address: IpAddr) -> bool {
        false
    }

    /// Takes a message. Its link is not read meanwhile, so a slow host slows the sender.
    fn message(&self, from: PublicKey, message: Bytes) -> BoxFuture<'_, ()>;

    /// Learns that some of a frame has come from a node, on any link.
    fn heard(&self, _peer: &PublicKey) {}

    /// Learns that a link to `peer` has broken, or could not be made.
    fn lost(&self, _peer: &PublicKey) {}

    /// Answers a request, in a task of its own, which is dropped if the caller gives up.
    fn request(self: Arc<Self>, from: PublicKey, request: Bytes) -> BoxFuture<'static, Bytes>;
}

/// The host of an endpoint that only calls.
pub(crate) struct Nobody;

impl Host for Nobody {
    fn standing(&self, _: &PublicKey) -> Standing {
        Standing::Stranger
    }

    fn message(&self, _: PublicKey, _: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn request(self: Arc<Self>, _: PublicKey, _: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async { Bytes::new() })
    }
}
