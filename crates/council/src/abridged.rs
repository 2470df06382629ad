//! The engine's two channels for blocks, on which each message travels as an [outline](crate::outline).
//!
//! A proposal names the entries that a quorum holds, so its leader need not send those to everybody within the view. A reply with a
//! missing block names nearly all of it. However a message is cut up, the engine gets the very bytes that were sent.

use std::fmt;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use bytes::{Buf, Bytes};
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{DecodeExt, EncodeSize, Read, ReadExt};
use commonware_p2p::{CheckedSender, LimitedSender, Message, Recipients};
use commonware_runtime::IoBufs;
use futures::FutureExt;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::chain::{Entries, Finalization, Link};
use crate::config::Peer;
use crate::inquiry::encode;
use crate::mesh::{Receiver, Sender};
use crate::outline::{Outline, PIECE_BYTES};
use crate::pieces::{self, Need, Pieces};
use crate::requests::{Fate, HEAD_BYTES, Requests, is_request};
use crate::{MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES};

/// No message of the engine's is longer, or has more pieces.
const MAX_BYTES: usize = MAX_BLOCK_BYTES + (32 << 10);
const MAX_PIECES: usize = MAX_BLOCK_ENTRIES + MAX_BYTES / PIECE_BYTES;
/// A reply carries no longer run of bytes than this.
const CARRIED_IN_A_REPLY: usize = 1 << 10;
/// For a proposal's pieces, before the timeouts have grown.
const VIEW: Duration = Duration::from_secs(4);

/// The channel for proposals.
pub fn proposals(channel: (Sender, Receiver), pieces: &Arc<Pieces>) -> (Abridged<Sender>, Unabridged) {
    wrap(channel, pieces.clone(), Need::Vote, 2)
}

/// The channel for missing blocks.
pub fn fetches(channel: (Sender, Receiver), pieces: &Arc<Pieces>) -> (Abridged<Sender>, Unabridged) {
    wrap(channel, pieces.clone(), Need::Stock, 8)
}

/// So many of one member's messages may wait for their pieces `at_once`.
fn wrap(
    (sender, inner): (Sender, Receiver),
    pieces: Arc<Pieces>,
    need: Need,
    at_once: usize,
) -> (Abridged<Sender>, Unabridged) {
    let places = (0..pieces.seats()).map(|_| Arc::new(Semaphore::new(at_once))).collect();
    let (replay, replayed) = mpsc::unbounded_channel();
    let abridger = Arc::new(Abridger { requests: Requests::new(pieces.seats()).into(), pieces, need, replay });
    (Abridged(sender, abridger.clone()), Unabridged { inner, abridger, places, waiting: JoinSet::new(), replayed })
}

struct Abridger {
    pieces: Arc<Pieces>,
    need: Need,
    requests: Mutex<Requests>,
    /// Hands the engine the late replies, each of which it has just asked for.
    replay: mpsc::UnboundedSender<Message<Peer>>,
}

impl Abridger {
    fn requests(&self) -> MutexGuard<'_, Requests> {
        self.requests.lock().expect("nothing panics while it holds the requests")
    }

    fn outline(&self, message: &Bytes, reader: Option<&Peer>) -> Outline {
        let (mut outline, mut done) = (Outline::default(), HEAD_BYTES.min(message.len()));
        outline.carry(&message[..done]);
        for named in self.named(message).into_iter().chain(std::iter::once(message.len()..message.len())) {
            let run = message.slice(done..named.start);
            if self.need == Need::Stock && message.len() > CARRIED_IN_A_REPLY {
                self.pieces.lend(reader, &run, &mut outline);
            } else {
                outline.carry(&run);
            }
            done = named.end;
            self.pieces.lend(reader, &message.slice(named), &mut outline);
        }
        outline
    }

    /// Where the entries are that are cut up by themselves, so that their pieces are those in the reader's pool.
    fn named(&self, message: &Bytes) -> Vec<Range<usize>> {
        let block = if self.need == Need::Vote { Some(message.clone()) } else { block_in_reply(message) };
        let (mut named, mut end) = (Vec::new(), message.len());
        for entry in block.as_ref().and_then(entries_of).unwrap_or_default().iter().rev() {
            let is_named = match self.need {
                Need::Vote => self.pieces.pool.goes_by_name(entry),
                Need::Stock => entry.len() > PIECE_BYTES,
            };
            named.extend(is_named.then_some(end - entry.len()..end));
            end -= entry.encode_size();
        }
        named.reverse();
        named
    }
}

fn entries_of(block: &Bytes) -> Option<Vec<Bytes>> {
    Some(Entries::decode(block.slice_ref(block.get(Link::BEFORE_ENTRIES..)?)).ok()?.0)
}

/// A reply ends with its block. A certificate may come first, and both kinds are laid out alike.
fn block_in_reply(reply: &Bytes) -> Option<Bytes> {
    let mut value = Bytes::read_cfg(&mut reply.slice_ref(reply.get(HEAD_BYTES..)?), &(..).into()).ok()?;
    if entries_of(&value).is_none() {
        Finalization::read(&mut value).ok()?;
    }
    Some(value)
}

/// The sending end.
#[derive(Clone)]
pub struct Abridged<T>(T, Arc<Abridger>);

impl LimitedSender for Abridged<Sender> {
    type PublicKey = Peer;
    type Checked<'a> = Abridged<<Sender as LimitedSender>::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<Peer>) -> Result<Self::Checked<'_>, SystemTime> {
        self.0.check(recipients).map(|checked| Abridged(checked, self.1.clone()))
    }
}

impl<T: CheckedSender<PublicKey = Peer>> CheckedSender for Abridged<T> {
    type PublicKey = Peer;

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let (Self(sender, abridger), mut message) = (self, message.into());
        let message = message.copy_to_bytes(message.remaining());
        let reader = sender.recipients().pop().filter(|_| abridger.need == Need::Stock);
        if let Some(peer) = reader.as_ref().filter(|_| is_request(&message)) {
            match abridger.requests().ask(peer, &message, Instant::now()) {
                Fate::Sent => {}
                Fate::Refused => return Unreliable::Rejected,
                Fate::Answered(reply) => {
                    _ = abridger.replay.send((peer.clone(), reply.into()));
                    return Unreliable::Outcome(Feedback::Ok);
                }
            }
        }
        sender.send(encode(&abridger.outline(&message, reader.as_ref())), priority)
    }

    fn recipients(&self) -> Vec<Peer> {
        self.0.recipients()
    }
}

/// The receiving end.
pub struct Unabridged {
    inner: Receiver,
    abridger: Arc<Abridger>,
    /// By seat, for the messages in `waiting`.
    places: Vec<Arc<Semaphore>>,
    waiting: JoinSet<Option<Message<Peer>>>,
    replayed: mpsc::UnboundedReceiver<Message<Peer>>,
}

impl Unabridged {
    /// The message, if all its pieces are here. Else it joins those that wait.
    fn take(&mut self, (peer, bytes): Message<Peer>) -> Option<Message<Peer>> {
        let Abridger { pieces, need, .. } = &*self.abridger;
        let (seat, outline) = (pieces.seat_of(&peer)?, borsh::from_slice::<Outline>(bytes.as_ref()).ok()?);
        self.abridger.requests().hear(&peer, outline.beginning());
        let named = Some(outline.pieces()).filter(|it| it.len() <= MAX_PIECES && outline.length() <= MAX_BYTES)?;
        let fetch = pieces.fetch(seat, &named, *need);
        let mut whole = Box::pin(async move { Some((peer, outline.fill_in(fetch.await?).into())) });
        if let Some(message) = whole.as_mut().now_or_never() {
            return message;
        }
        let place = self.places[seat].clone().try_acquire_owned().ok()?;
        let patience = if *need == Need::Vote { VIEW * pieces.pool.rest.slowness() } else { pieces::PATIENCE };
        self.waiting.spawn(async move {
            let _place = place;
            timeout(patience, whole).await.ok()?
        });
        None
    }
}

impl fmt::Debug for Unabridged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}

impl commonware_p2p::Receiver for Unabridged {
    type Error = <Receiver as commonware_p2p::Receiver>::Error;
    type PublicKey = Peer;

    fn capacity(&self) -> NonZeroUsize {
        self.inner.capacity()
    }

    async fn recv(&mut self) -> Result<Message<Peer>, Self::Error> {
        loop {
            let whole = tokio::select! {
                Some(reply) = self.replayed.recv() => return Ok(reply),
                Some(whole) = self.waiting.join_next() => whole.ok().flatten(),
                outline = self.inner.recv() => self.take(outline?),
            };
            if let Some((peer, message)) = whole {
                self.abridger.requests().complete(&peer, message.as_ref(), Instant::now());
                return Ok((peer, message));
            }
        }
    }
}
