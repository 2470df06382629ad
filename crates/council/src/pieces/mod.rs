//! Fetching what others have [named](crate::outline), piece by piece.
//!
//! Nothing long is ever sent unasked. A member has one request out with each other member, and makes the next when that is answered.
//! So pieces go no faster than the lines, and votes pass between them. A piece proves itself by its hash, however late it comes.

mod shelf;
mod wants;
mod window;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use futures::future::{Either, join_all, ready};
use ledgerline_sharing::{Prg, Seed};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout, timeout_at};

use self::shelf::Shelf;
use self::wants::{MAX_ASKED, Wants};
use self::window::Window;
use crate::config::{Peer, Seats};
use crate::inquiry::encode;
use crate::mesh::{Receiver, Sender};
use crate::outline::{self, Outline, PIECE_BYTES, Piece};
use crate::pool::Pool;

/// A fetch is given up before the pool forgets what was settled meanwhile. What it has got is on the shelf for the next.
pub const PATIENCE: Duration = crate::pool::MEMORY;
/// The pause after a request that could not be sent.
const UNLINKED: Duration = Duration::from_millis(200);
const SWEEP: Duration = Duration::from_secs(10);
/// So many others are asked for each of a proposal's pieces, besides its leader, if it has so many bytes.
const HELPERS: usize = 3;
const WORTH_HELP: usize = 1 << 10;

/// A reply repeats its request's number.
#[derive(BorshSerialize, BorshDeserialize)]
enum Word {
    Want(u64, Vec<Piece>),
    Here(u64, Vec<Vec<u8>>),
}

/// What pieces are fetched for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// A view waits for them, and most members should have them.
    Vote,
    /// Only who named them is known to have them. The shortest fetches go first.
    Stock,
}

pub struct Pieces {
    pub pool: Arc<Pool>,
    seats: Seats,
    sender: Sender,
    /// By seat.
    lanes: Vec<Lane>,
    state: Mutex<State>,
}

#[derive(Default)]
struct Lane {
    work: Notify,
    answered: watch::Sender<u64>,
}

struct State {
    shelf: Shelf,
    wants: Wants,
    coins: Prg,
}

impl Pieces {
    pub fn new(pool: Arc<Pool>, seats: Seats, sender: Sender) -> Arc<Self> {
        let count = seats.all().len();
        let state = State { shelf: Shelf::new(count), wants: Wants::default(), coins: Prg::new(&Seed::fresh()) };
        let lanes = (0..count).map(|_| Lane::default()).collect();
        Arc::new(Self { pool, seats, sender, lanes, state: Mutex::new(state) })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the pieces")
    }

    pub fn seat_of(&self, peer: &Peer) -> Option<usize> {
        self.seats.all().position(peer)
    }

    pub fn seats(&self) -> usize {
        self.lanes.len()
    }

    /// Adds `bytes` to an outline by name, and keeps them for whoever will ask: one `reader`, or any.
    pub fn lend(&self, reader: Option<&Peer>, bytes: &Bytes, outline: &mut Outline) {
        let account = reader.and_then(|peer| self.seat_of(peer)).unwrap_or(self.seats.mine.into());
        for (piece, bytes) in outline::cut(bytes) {
            self.state().shelf.put(account, piece, &bytes, Instant::now());
            outline.name(piece);
        }
    }

    /// The bytes of pieces that the member in `seat` has named, unless one turns out not to be had. Dropping this ends the fetch.
    pub fn fetch(&self, seat: usize, pieces: &[Piece], need: Need) -> impl Future<Output = Option<Vec<Bytes>>> + use<> {
        let (state, now) = (&mut *self.state(), Instant::now());
        let found = Vec::from_iter(pieces.iter().map(|it| (it, self.pool.piece(it).or_else(|| state.shelf.get(it)))));
        let lacking: usize = found.iter().filter(|(_, bytes)| bytes.is_none()).map(|(piece, _)| piece.length()).sum();
        let rank = if need == Need::Vote { 0 } else { lacking.max(PIECE_BYTES).ilog2() };
        let mut want = |piece: &Piece| {
            let helpers = if need == Need::Vote && piece.length() >= WORTH_HELP { HELPERS } else { 0 };
            let helpers = (0..helpers).map(|_| state.coins.below(self.seats() as u64) as usize);
            let others = helpers.filter(|&helper| helper != usize::from(self.seats.mine));
            let sources = Vec::from_iter([seat].into_iter().chain(others));
            sources.iter().for_each(|&source| self.lanes[source].work.notify_one());
            state.wants.add(*piece, rank, &sources, now)
        };
        let answers = Vec::from_iter(found.into_iter().map(|(piece, bytes)| match bytes {
            Some(bytes) => Either::Left(ready(Ok(bytes))),
            None => Either::Right(want(piece)),
        }));
        async move {
            let mut pieces = Vec::new();
            for answer in answers {
                pieces.push(answer.await.ok()?);
            }
            Some(pieces)
        }
    }

    /// Asks and answers until the links close.
    pub async fn run(self: Arc<Self>, receiver: Receiver) {
        tokio::select! {
            _ = join_all((0..self.seats()).map(|seat| self.ask(seat))) => {}
            () = self.listen(receiver) => {}
            () = self.sweep() => {}
        }
    }

    async fn sweep(&self) {
        loop {
            sleep(SWEEP).await;
            let mut state = self.state();
            state.shelf.sweep(Instant::now());
            state.wants.sweep();
        }
    }

    async fn ask(&self, seat: usize) {
        let (lane, mut window) = (&self.lanes[seat], Window::new());
        let mut answered = lane.answered.subscribe();
        for number in 1.. {
            let asked = self.next_request(seat, window.bytes).await;
            let began = Instant::now();
            if !self.send(seat, &Word::Want(number, asked.clone())) {
                self.strike(seat, &asked);
                sleep(UNLINKED).await;
            } else if timeout(window.patience, answered.wait_for(|&it| it == number)).await.is_ok() {
                window.answered(asked.iter().map(Piece::length).sum(), began.elapsed());
                self.strike(seat, &asked);
            } else {
                window.lost();
            }
        }
    }

    async fn next_request(&self, seat: usize, bytes: usize) -> Vec<Piece> {
        loop {
            let (next, work) = (self.state().wants.ask(seat, bytes, Instant::now()), &self.lanes[seat].work);
            match next {
                Ok(asked) => return asked,
                Err(Some(due)) => _ = timeout_at(due.into(), work.notified()).await,
                Err(None) => work.notified().await,
            }
        }
    }

    /// Turns to others for those of the `asked` pieces that are still wanted.
    fn strike(&self, seat: usize, asked: &[Piece]) {
        let mut state = self.state();
        for other in asked.iter().flat_map(|piece| state.wants.strike(seat, piece, Instant::now())) {
            self.lanes[other].work.notify_one();
        }
    }

    fn send(&self, seat: usize, word: &Word) -> bool {
        !self.sender.clone().send(Recipients::One(self.seats.all()[seat].clone()), encode(word), false).is_empty()
    }

    async fn listen(&self, mut receiver: Receiver) {
        while let Ok((peer, bytes)) = receiver.recv().await {
            let Some(seat) = self.seat_of(&peer).filter(|_| bytes.len() <= 2 * window::MAX_BYTES) else { continue };
            match borsh::from_slice(bytes.as_ref()) {
                Ok(Word::Want(number, pieces)) => _ = self.send(seat, &Word::Here(number, self.find(&pieces))),
                Ok(Word::Here(number, pieces)) => {
                    pieces.into_iter().take(MAX_ASKED).for_each(|bytes| self.take(bytes.into()));
                    self.lanes[seat].answered.send_replace(number);
                }
                Err(_) => {}
            }
        }
    }

    fn find(&self, pieces: &[Piece]) -> Vec<Vec<u8>> {
        let (mut found, mut room) = (Vec::new(), window::MAX_BYTES);
        for piece in pieces.iter().take(MAX_ASKED) {
            let Some(left) = room.checked_sub(piece.length()) else { break };
            room = left;
            found.extend(self.pool.piece(piece).or_else(|| self.state().shelf.get(piece)).map(Vec::from));
        }
        found
    }

    fn take(&self, bytes: Bytes) {
        if bytes.len() <= PIECE_BYTES {
            let (piece, state) = (Piece::of(&bytes), &mut *self.state());
            for account in state.wants.meet(&piece, &bytes) {
                state.shelf.put(account, piece, &bytes, Instant::now());
            }
        }
    }
}
