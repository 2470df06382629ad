//! The engine's two channels for blocks, on which each message travels as an [outline](crate::outline).
//!
//! A proposal names the entries that a quorum holds, so its leader need not send those to everybody within the view. A reply with a
//! missing block names nearly all of it. If the engine has given up by the time that the pieces are here, it asks again, and the
//! next reply is whole at once. However a message is cut up, the engine gets the very bytes that were sent.

use std::collections::HashMap;
use std::fmt;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use bytes::{Buf, Bytes};
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{DecodeExt, EncodeSize, Read, ReadExt};
use commonware_p2p::{CheckedSender, LimitedSender, Message, Recipients};
use commonware_runtime::IoBufs;
use futures::FutureExt;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::chain::{Entries, Finalization, Link};
use crate::config::Peer;
use crate::inquiry::encode;
use crate::mesh::{Receiver, Sender};
use crate::outline::{Outline, PIECE_BYTES};
use crate::pieces::{self, Need, Pieces};
use crate::{MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES};

/// No message of the engine's is longer, or has more pieces.
const MAX_BYTES: usize = MAX_BLOCK_BYTES + (32 << 10);
const MAX_PIECES: usize = MAX_BLOCK_ENTRIES + MAX_BYTES / PIECE_BYTES;
/// A reply carries no longer run of bytes than this.
const CARRIED_IN_A_REPLY: usize = 1 << 10;
/// The engine's requests and replies begin with a number of eight bytes, and then a byte that is 0 in a request.
const HEAD_BYTES: usize = 9;
/// So many requests may be unanswered, shared among the other members. One counts as lost after so long.
const MAX_UNANSWERED: usize = 32;
const LOST: Duration = Duration::from_secs(10);
/// For a proposal's pieces, before the timeouts have grown.
const VIEW: Duration = Duration::from_secs(4);

/// The channel for proposals.
pub fn proposals(channel: (Sender, Receiver), pieces: &Arc<Pieces>) -> (Abridged<Sender>, Unabridged) {
    wrap(channel, Abridger { pieces: pieces.clone(), need: Need::Vote, unanswered: Mutex::default() }, 2)
}

/// The channel for missing blocks.
pub fn fetches(channel: (Sender, Receiver), pieces: &Arc<Pieces>) -> (Abridged<Sender>, Unabridged) {
    wrap(channel, Abridger { pieces: pieces.clone(), need: Need::Stock, unanswered: Mutex::default() }, 8)
}

/// So many of one member's messages may wait for their pieces `at_once`.
fn wrap((sender, inner): (Sender, Receiver), abridger: Abridger, at_once: usize) -> (Abridged<Sender>, Unabridged) {
    let places = (0..abridger.pieces.seats()).map(|_| Arc::new(Semaphore::new(at_once))).collect();
    let abridger = Arc::new(abridger);
    (Abridged(sender, abridger.clone()), Unabridged { inner, abridger, places, waiting: JoinSet::new() })
}

struct Abridger {
    pieces: Arc<Pieces>,
    need: Need,
    /// When each request was sent that a member has yet to answer. The engine forgets one after two seconds, and would else ask
    /// faster than a slow line brings the replies.
    unanswered: Mutex<HashMap<Peer, Vec<Instant>>>,
}

impl Abridger {
    fn is_request(&self, message: &[u8]) -> bool {
        self.need == Need::Stock && message.get(HEAD_BYTES - 1) == Some(&0)
    }

    fn unanswered<T>(&self, peer: &Peer, change: impl FnOnce(&mut Vec<Instant>) -> T) -> T {
        let mut all = self.unanswered.lock().expect("nothing panics while it holds the requests");
        let sent = all.entry(peer.clone()).or_default();
        sent.retain(|sent| sent.elapsed() < LOST);
        change(sent)
    }

    fn may_ask(&self, peer: &Peer) -> bool {
        self.unanswered(peer, |sent| {
            let has_room = sent.len() < MAX_UNANSWERED.div_ceil(self.pieces.seats());
            sent.extend(has_room.then(Instant::now));
            has_room
        })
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
        if abridger.is_request(&message) && !reader.as_ref().is_some_and(|peer| abridger.may_ask(peer)) {
            return Unreliable::Rejected;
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
}

impl Unabridged {
    /// The message, if all its pieces are here. Else it joins those that wait.
    fn take(&mut self, (peer, bytes): Message<Peer>) -> Option<Message<Peer>> {
        let Abridger { pieces, need, .. } = &*self.abridger;
        let (seat, outline) = (pieces.seat_of(&peer)?, borsh::from_slice::<Outline>(bytes.as_ref()).ok()?);
        if !self.abridger.is_request(outline.beginning()) {
            self.abridger.unanswered(&peer, |sent| _ = sent.drain(..sent.len().min(1)));
        }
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
                Some(whole) = self.waiting.join_next() => whole.ok().flatten(),
                outline = self.inner.recv() => self.take(outline?),
            };
            if let Some(message) = whole {
                return Ok(message);
            }
        }
    }
}
