//! The runtime as the engine sees it: one in which no read or write fails and no port is taken.
//!
//! The engine panics on either. It is made to survive a crash at any moment, though. So a failed call never returns to it,
//! but blows a fuse, and whoever holds the other end stops the engine there and then.

mod dialling;

use std::convert::Infallible;
use std::fmt::Display;
use std::future::pending;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::signal::Signal;
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::tokio::Context as Bare;
use commonware_runtime::{
    Blob, BlobVersion, Clock, Error, Handle, IoBufs, IoBufsMut, Metrics, Name, Network, ReadOptions, Resolver, SinkOf,
    Spawner, Storage, StreamOf, Supervisor, WriteOptions,
};
use futures::FutureExt;
use ledgerline_disk::Dir;
use tokio::sync::mpsc;

use self::dialling::Dialler;
use crate::cache::Checked;
use crate::limited_listener::{LimitedListener, Rations};
use crate::rest::Rest;

#[derive(Clone)]
pub struct Fuse {
    blow: mpsc::Sender<String>,
    /// The term's folder.
    folder: Arc<Dir>,
    /// For whoever listens behind this fuse.
    pub rations: Rations,
    /// For whoever dials.
    pub dialler: Dialler,
    /// Whether the caller is told of bytes that were read and are wrong.
    reports_damage: bool,
    /// What stops the clock, if anything does.
    rest: Option<Rest>,
}

impl Fuse {
    pub async fn guard<T, E: Display>(&self, outcome: Result<T, E>) -> Result<T, E> {
        let Err(error) = outcome else { return outcome };
        _ = self.blow.try_send(error.to_string());
        pending().await
    }

    /// The runtime finds files by their paths, and makes any folder that is missing. That counts only if the path led to the term's
    /// folder both before and after.
    async fn in_place<T>(&self, work: impl Future<Output = T>) -> T {
        _ = self.guard(self.folder.check_place()).await;
        let done = work.await;
        _ = self.guard(self.folder.check_place()).await;
        done
    }

    async fn guard_read<T>(&self, outcome: Result<T, Error>) -> Result<T, Error> {
        let is_damage = match &outcome {
            Err(Error::Io(error)) => error.kind() == ErrorKind::UnexpectedEof,
            Err(Error::BlobCorrupt(..) | Error::PartitionCorrupt(_) | Error::BlobInsufficientLength) => true,
            _ => false,
        };
        if is_damage && self.reports_damage { outcome } else { self.guard(outcome).await }
    }
}

/// A context, a file or an archive, behind the fuse.
pub struct Fused<T> {
    pub inner: T,
    pub fuse: Fuse,
}

impl Fused<Bare> {
    /// Returns the context, and where the failure that blows its fuse arrives.
    pub fn new(inner: Bare, folder: Dir) -> (Self, mpsc::Receiver<String>) {
        let (blow, blown) = mpsc::channel(1);
        (
            Self {
                inner,
                fuse: Fuse {
                    blow,
                    folder: folder.into(),
                    rations: Rations::default(),
                    dialler: Dialler::default(),
                    reports_damage: false,
                    rest: None,
                },
            },
            blown,
        )
    }

    /// Puts something else behind the same fuse.
    pub fn fused<T>(&self, inner: T) -> Fused<T> {
        Fused { inner, fuse: self.fuse.clone() }
    }

    /// The same context, for a caller that does not panic on damage.
    pub fn reporting_damage(self) -> Self {
        Self { fuse: Fuse { reports_damage: true, ..self.fuse }, ..self }
    }

    /// The same context, with a clock that stands still during rests.
    pub fn resting(self, rest: Rest) -> Self {
        Self { fuse: Fuse { rest: Some(rest), ..self.fuse }, ..self }
    }

    fn map(self, change: impl FnOnce(Bare) -> Bare) -> Self {
        Self { inner: change(self.inner), fuse: self.fuse }
    }
}

impl Storage for Fused<Bare> {
    type Blob = Fused<Checked<<Bare as Storage>::Blob>>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let opened = self.fuse.in_place(self.inner.open_versioned(partition, name, versions)).await;
        let (inner, len, version) = self.fuse.guard_read(opened).await?;
        Ok((self.fused(self.fuse.guard(Checked::new(inner, partition, len).await).await?), len, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let is_gone = async || match self.scan(partition).await {
            Ok(names) => names.iter().all(|other| Some(&other[..]) != name),
            Err(error) => matches!(error, Error::PartitionMissing(_)),
        };
        match self.fuse.in_place(self.inner.remove(partition, name)).await {
            Err(Error::PartitionMissing(_)) => Ok(()),
            // The runtime says this of any file that it could not remove.
            Err(Error::BlobMissing(..)) if is_gone().await => Ok(()),
            outcome => self.fuse.guard(outcome).await,
        }
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        match self.fuse.in_place(self.inner.scan(partition)).await {
            expected @ Err(Error::PartitionMissing(_)) => expected,
            outcome => self.fuse.guard_read(outcome).await,
        }
    }
}

impl<B: Blob> Blob for Fused<B> {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        bufs: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.fuse.guard_read(self.inner.read_at_buf(offset, len, bufs, options).await).await
    }

    async fn read_at(&self, offset: u64, len: usize, options: ReadOptions) -> Result<IoBufsMut, Error> {
        self.fuse.guard_read(self.inner.read_at(offset, len, options).await).await
    }

    async fn write_at(&self, offset: u64, bufs: impl Into<IoBufs> + Send, options: WriteOptions) -> Result<(), Error> {
        self.fuse.guard(self.inner.write_at(offset, bufs, options).await).await
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.fuse.guard(self.inner.resize(len).await).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.fuse.guard(self.inner.sync().await).await
    }

    async fn start_sync(&self) -> Handle<()> {
        let (syncing, fuse) = (self.inner.start_sync().await, self.fuse.clone());
        Handle::from_future(async move { fuse.guard(syncing.await).await })
    }
}

impl Network for Fused<Bare> {
    type Listener = LimitedListener<<Bare as Network>::Listener>;

    async fn bind(&self, socket: SocketAddr) -> Result<Self::Listener, Error> {
        let inner = self.fuse.guard(self.inner.bind(socket).await).await?;
        Ok(LimitedListener { inner, rations: self.fuse.rations.clone() })
    }

    async fn dial(&self, socket: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        self.fuse.dialler.dial(socket, self.inner.dial(socket)).await
    }
}

impl Resolver for Fused<Bare> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        Ok(self.fuse.dialler.resolve(host))
    }
}

// But for the clock, what follows only passes calls on.

impl Supervisor for Fused<Bare> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        // The engine's resolver waits for times that the links name, so it must have their clock.
        let rest = self.fuse.rest.clone().filter(|_| label != "resolver");
        Self { inner: self.inner.child(label), fuse: Fuse { rest, ..self.fuse.clone() } }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        self.map(|inner| inner.with_attribute(key, value))
    }
}

impl Spawner for Fused<Bare> {
    fn shared(self, blocking: bool) -> Self {
        self.map(|inner| inner.shared(blocking))
    }

    fn dedicated(self) -> Self {
        self.map(Bare::dedicated)
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, fuse } = self;
        inner.spawn(move |inner| task(Self { inner, fuse }))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl Metrics for Fused<Bare> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(&self, name: N, help: H, metric: M) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl Clock for Fused<Bare> {
    fn current(&self) -> SystemTime {
        self.fuse.rest.as_ref().map_or_else(crate::clocks::steady, Rest::now)
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        match self.fuse.rest.clone() {
            Some(rest) => async move { rest.until(deadline).await }.left_future(),
            None => self.inner.sleep(deadline.duration_since(self.current()).unwrap_or_default()).right_future(),
        }
    }
}

impl governor::clock::Clock for Fused<Bare> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Fused<Bare> {}

impl engine_rand::TryRng for Fused<Bare> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl engine_rand::TryCryptoRng for Fused<Bare> {}
