//! The handshake of the council's links. It alone goes by the date, since members compare theirs.
//!
//! All else in the engine runs on a [steady clock](crate::clocks::steady), which differs from member to member.

use std::sync::Arc;
use std::time::Duration;

use commonware_cryptography::ed25519::PrivateKey;
use commonware_cryptography::transcript::Transcript;
use commonware_runtime::{Clock, Sink, Stream, Supervisor, tokio};
use commonware_stream::Handshake;
use commonware_stream::sake::{self, Sake};
use engine_rand::CryptoRng;

use crate::config::Peer;
use crate::runtime::Context;

#[derive(Clone)]
pub struct Dated {
    sake: Sake<PrivateKey>,
    wall_clock: Arc<tokio::Context>,
}

impl Dated {
    pub fn new(context: &Context, signer: PrivateKey) -> Self {
        let sake = Sake {
            signer,
            synchrony_bound: Duration::from_secs(10),
            max_handshake_age: Duration::from_secs(20),
            version: sake::Version::V1,
        };
        Self { sake, wall_clock: context.inner.child("handshakes").into() }
    }
}

impl Handshake for Dated {
    type PublicKey = Peer;
    type Error = sake::Error;

    fn public_key(&self) -> Peer {
        self.sake.public_key()
    }

    async fn dial<E: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        _steady: E,
        namespace: &[u8],
        peer: Peer,
        stream: &mut I,
        sink: &mut O,
    ) -> Result<Transcript, sake::Error> {
        self.sake.dial(self.wall_clock.child("dial"), namespace, peer, stream, sink).await
    }

    async fn listen<E: Clock + CryptoRng, I: Stream, O: Sink, B, F>(
        self,
        _steady: E,
        namespace: &[u8],
        bouncer: B,
        stream: &mut I,
        sink: &mut O,
    ) -> Result<(Peer, Transcript), sake::Error>
    where
        B: FnOnce(Peer) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        self.sake.listen(self.wall_clock.child("listen"), namespace, bouncer, stream, sink).await
    }
}
