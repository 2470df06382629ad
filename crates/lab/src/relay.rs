//! A relay that holds no key of the network's, and tells its followers what it likes.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_council::{Block, CertifiedBlock, Header, Stage};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Request, Update};
use ledgerline_net::{BoxFuture, Endpoint, Host, Peer, Standing};
use ledgerline_sharing::Seed;
use tokio::sync::watch;

/// Listens on loopback until it is dropped.
pub struct FalseRelay {
    /// For its victim's hints.
    pub peer: Peer,
    endpoint: Endpoint,
    asked: watch::Receiver<Vec<u64>>,
}

struct Teller<F> {
    blocks_after: F,
    asked: watch::Sender<Vec<u64>>,
}

impl FalseRelay {
    /// Answers a follower at any height with `blocks_after` that height.
    pub async fn start(blocks_after: impl Fn(usize) -> Vec<CertifiedBlock> + Send + Sync + 'static) -> Self {
        let (key, (tell, asked)) = (SigningKey::new(&Seed::fresh()), watch::channel(Vec::new()));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.expect("loopback has a port");
        let peer = Peer { key: key.public(), address: listener.local_addr().expect("it is bound") };
        let endpoint = Endpoint::new(&key, Default::default(), Arc::new(Teller { blocks_after, asked: tell }));
        endpoint.listen(listener);
        Self { peer, endpoint, asked }
    }

    /// Waits until a follower has had its answer for `height` or beyond, and has come back for more.
    pub async fn has_told(&mut self, height: u64) {
        _ = self.asked.wait_for(|asked| asked.iter().filter(|&&after| after >= height).count() > 2).await;
    }
}

impl Drop for FalseRelay {
    fn drop(&mut self) {
        self.endpoint.close();
    }
}

impl<F: Fn(usize) -> Vec<CertifiedBlock> + Send + Sync + 'static> Host for Teller<F> {
    fn standing(&self, _: &PublicKey) -> Standing {
        Standing::Node
    }

    fn message(&self, _: PublicKey, _: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn request(self: Arc<Self>, _: PublicKey, request: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async move {
            let Ok(Request::Follow(follow)) = borsh::from_slice(&request) else { return Bytes::new() };
            self.asked.send_modify(|asked| asked.push(follow.after));
            let blocks = (self.blocks_after)(follow.after as usize);
            wire::encode(&Update { height: u64::MAX, blocks, ..Update::default() })
        })
    }
}

/// The empty header that the next term's first block names as its parent. It has the height of the term's last block.
pub fn stand_in(last: &CertifiedBlock) -> CertifiedBlock {
    let real = last.block.header;
    let header = Header { round: 0, parent: real.digest(), stage: Stage::Within, entries: Header::commit(&[]), ..real };
    CertifiedBlock { block: Block { header, entries: Vec::new() }, certificate: last.certificate.clone() }
}

/// Gives a block 30 MB of rubbish for a certificate.
pub fn stuff(certified: &mut CertifiedBlock) {
    let rubbish = (vec![certified.block.header; 340_000], [0u64; 3], [0u8; 96]);
    certified.certificate = borsh::from_slice(&wire::encode(&rubbish)).expect("that is a certificate's shape");
}
