//! Keeping the data alive: getting every batch to every member that should hold it.
//!
//! Each member [audits](crate::audit) its own disk, and tells the log what it lacks. Then it [leads](lead) *repair sessions* until it
//! lacks nothing, a [repair pipeline](repair_pipeline) of them at a time, with a [window] of parts under way, and its fellows [serve] them. So nothing is done
//! for a member that is not there, and all that is done counts against the [rate limit](rate_limit) of the one who asked. A committee
//! that has just been drawn lacks everything, so a handoff is the same repair sessions, and then the two steps of the
//! [succession]. `docs/design/repair.md` has the whole story.

mod derived;
mod floor;
mod jigsaw;
mod lead;
mod parts;
mod passing_over;
mod payload;
mod rate_limit;
mod receive_slot;
mod repair_pipeline;
mod route;
mod salvage;
mod serve;
mod succession;
mod tracks;
mod unpacking;
mod window;

use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use ledgerline_committee::Class;
use ledgerline_messages::repair_sessions::Track;
use ledgerline_seat::Seat;
use ledgerline_tasks::Tasks;
use ledgerline_tasks::spill::SpillStore;
use tokio::sync::watch;
use tokio::time::Instant;

use self::floor::Floor;
use self::lead::Leading;
use self::passing_over::Pleas;
use self::serve::Serving;
use self::succession::ReadBack;
use crate::canvass::Canvass;

/// How long a small part may take at first. Each failure adds as much again.
const ATTEMPTS: Duration = Duration::from_secs(30);
/// Looks after one seat.
pub(crate) struct Repairer {
    seat: Arc<Seat>,
    tasks: Arc<Tasks>,
    canvass: Arc<Canvass>,
    /// For [urgent](Self::is_urgent) top-ups.
    urgent_canvass: Canvass,
    serving: Serving,
    /// For the parts of all the node's repair sessions.
    spill_store: Arc<SpillStore>,
    /// When the seat was opened.
    since: Instant,
    leading: Mutex<Leading>,
    /// One is held while it leads a repair pipeline: in the lanes for small ones, or in the others.
    helms: [tokio::sync::Mutex<()>; 2],
    /// Ends one for derived batches, when the member has another to lead.
    helm_is_wanted: tokio::sync::Notify,
    /// By track.
    floors: [Mutex<Floor>; Track::ALL.len()],
    pleas: Mutex<Pleas>,
    /// Wakes the member when a fellow wants a repair session led.
    pleaded: tokio::sync::Notify,
    read_back: watch::Sender<ReadBack>,
    /// Wakes the member when that does not cover a Release.
    unread: tokio::sync::Notify,
    /// When it first put off a Release for the sake of a top-up.
    awaited_top_ups: OnceLock<Instant>,
}

impl Repairer {
    pub fn new(seat: Arc<Seat>, tasks: Arc<Tasks>, canvass: Arc<Canvass>, spill_store: Arc<SpillStore>) -> Arc<Self> {
        let (leading, helms, helm_is_wanted, pleaded, read_back, unread, awaited_top_ups) = Default::default();
        let (serving, floors) = (Serving::new(&seat.committee), Track::ALL.map(|track| Floor::of(&seat, track).into()));
        let since = Instant::now();
        Arc::new(Self {
            seat,
            tasks,
            urgent_canvass: canvass.of_class(Class::TopUp),
            canvass,
            serving,
            spill_store,
            since,
            leading,
            helms,
            helm_is_wanted,
            floors,
            pleas: Mutex::default(),
            pleaded,
            read_back,
            unread,
            awaited_top_ups,
        })
    }

    /// A member without its keys can receive nothing, and so leads nothing.
    pub async fn run(&self) {
        let lead = async {
            if self.seat.keys.is_some() {
                let [small, large] = [Track::Small, Track::Large].map(|track| self.catch_up(track));
                _ = tokio::join!(small, large, self.stand_in(), self.relieve(), self.fetch_derived());
            }
        };
        _ = tokio::join!(
            lead,
            self.sweep(),
            self.clear_docks(),
            self.read_back(),
            self.watch(),
            self.tell_of_headway(),
            self.hand_over()
        );
    }

    /// How this member calls its fellows about batches that their committee lacks.
    fn canvass_for(&self, track: Track) -> &Canvass {
        if self.is_urgent(self.seat.tenure.number, track) { &self.urgent_canvass } else { &self.canvass }
    }

    fn helm(&self, track: Track) -> &tokio::sync::Mutex<()> {
        &self.helms[usize::from(track != Track::Small)]
    }

    /// How many parts of saved batches have reached the seat.
    pub fn parts(&self) -> u64 {
        [Track::Small, Track::Large].map(|track| self.floor(track).parts).into_iter().sum()
    }

    /// When the last did.
    fn arrival(&self) -> Option<Instant> {
        [Track::Small, Track::Large].map(|track| self.floor(track).arrival).into_iter().max()?
    }
}
