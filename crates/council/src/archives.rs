//! The term's final blocks and their certificates, behind the [fuse](crate::fuse).
//!
//! They may rot long after the start, when they were last read through. The archive finds that out, and the engine would panic.

use commonware_consensus::marshal::store::{Blocks, Certificates};
use commonware_consensus::simplex::types::Finalization;
use commonware_consensus::types::Height;
use commonware_cryptography::Digestible;
use commonware_runtime::Handle;
use commonware_storage::archive::Identifier;

use crate::fuse::Fused;

impl<A: Blocks> Blocks for Fused<A> {
    type Block = A::Block;
    type Error = A::Error;

    async fn get(&self, id: Identifier<'_, <A::Block as Digestible>::Digest>) -> Result<Option<A::Block>, A::Error> {
        self.fuse.guard(self.inner.get(id).await).await
    }

    async fn put(self, digest: <A::Block as Digestible>::Digest, block: &A::Block) -> Result<Self, A::Error> {
        Ok(Self { inner: self.fuse.guard(self.inner.put(digest, block).await).await?, fuse: self.fuse })
    }

    async fn sync(self) -> Result<Self, A::Error> {
        Ok(Self { inner: self.fuse.guard(self.inner.sync().await).await?, fuse: self.fuse })
    }

    async fn start_sync(self) -> Result<(Self, Handle<()>), A::Error> {
        let (inner, syncing) = self.fuse.guard(self.inner.start_sync().await).await?;
        Ok((Self { inner, fuse: self.fuse }, syncing))
    }

    async fn prune(self, min: Height) -> Result<Self, A::Error> {
        Ok(Self { inner: self.fuse.guard(self.inner.prune(min).await).await?, fuse: self.fuse })
    }

    fn missing_items(&self, start: Height, max: usize) -> Vec<Height> {
        self.inner.missing_items(start, max)
    }

    fn next_gap(&self, value: Height) -> (Option<Height>, Option<Height>) {
        self.inner.next_gap(value)
    }

    fn last_index(&self) -> Option<Height> {
        self.inner.last_index()
    }
}

type Stored<A> = Finalization<<A as Certificates>::Scheme, <A as Certificates>::Commitment>;

impl<A: Certificates> Certificates for Fused<A> {
    type BlockDigest = A::BlockDigest;
    type Commitment = A::Commitment;
    type Scheme = A::Scheme;
    type Error = A::Error;

    async fn get(&self, id: Identifier<'_, A::BlockDigest>) -> Result<Option<Stored<A>>, A::Error> {
        self.fuse.guard(self.inner.get(id).await).await
    }

    async fn has(&self, height: Height) -> Result<bool, A::Error> {
        self.fuse.guard(self.inner.has(height).await).await
    }

    async fn put(self, height: Height, digest: A::BlockDigest, finalization: &Stored<A>) -> Result<Self, A::Error> {
        Ok(Self { inner: self.fuse.guard(self.inner.put(height, digest, finalization).await).await?, fuse: self.fuse })
    }

    async fn sync(self) -> Result<Self, A::Error> {
        Ok(Self { inner: self.fuse.guard(self.inner.sync().await).await?, fuse: self.fuse })
    }

    async fn start_sync(self) -> Result<(Self, Handle<()>), A::Error> {
        let (inner, syncing) = self.fuse.guard(self.inner.start_sync().await).await?;
        Ok((Self { inner, fuse: self.fuse }, syncing))
    }

    async fn prune(self, min: Height) -> Result<Self, A::Error> {
        Ok(Self { inner: self.fuse.guard(self.inner.prune(min).await).await?, fuse: self.fuse })
    }

    fn last_index(&self) -> Option<Height> {
        self.inner.last_index()
    }

    fn ranges_from(&self, from: Height) -> impl Iterator<Item = (Height, Height)> {
        self.inner.ranges_from(from)
    }
}
