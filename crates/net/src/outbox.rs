//! Frames waiting to leave on one link.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use ledgerline_committee::budget::Use;
use ledgerline_committee::{Class, Grant, Scheduler};
use tokio::sync::Notify;

use crate::activity::Busy;
use crate::frame::{Ack, ChunkHeader, Header, Kind, Lane};
use crate::lock;
use crate::quota::Claim;

/// What some messages are about, by which they can be [taken back](crate::Endpoint::retract).
pub type Topic = [u8; 32];

/// A frame, or what is left of it to send.
pub(crate) struct Outgoing {
    header: Header,
    rest: Bytes,
    memory: Option<Claim>,
    topic: Option<Topic>,
    total: Option<(Arc<AtomicUsize>, Grant)>,
    _timed: Option<Busy>,
}

impl Drop for Outgoing {
    fn drop(&mut self) {
        if let Some((total, _)) = &self.total {
            total.fetch_sub(self.weight(), Relaxed);
        }
    }
}

impl Outgoing {
    /// The caller has checked the length of `body` against a frame limit.
    pub fn new(kind: Kind, call: u64, body: Bytes) -> Self {
        let length = u32::try_from(body.len()).expect("frame limits are under 4 GB");
        Self {
            header: Header { kind, class: Class::Control, call, length },
            rest: body,
            memory: None,
            topic: None,
            total: None,
            _timed: None,
        }
    }

    /// Keeps `memory` claimed until the frame has left.
    pub fn holding(mut self, memory: Claim) -> Self {
        self.memory = Some(memory);
        self
    }

    /// Has its weight count towards a total, and the budget of memory, until then.
    pub fn counted_in(mut self, total: &Arc<AtomicUsize>, scheduler: &Scheduler) -> Self {
        total.fetch_add(self.weight(), Relaxed);
        self.total = Some((total.clone(), scheduler.charge(Use::SendQueues, self.weight())));
        self
    }

    pub fn timed(mut self, busy: Option<Busy>) -> Self {
        self._timed = busy;
        self
    }

    pub fn about(mut self, topic: Option<Topic>) -> Self {
        self.topic = topic;
        self
    }

    pub fn of_class(mut self, class: Class) -> Self {
        self.header.class = class;
        self
    }

    /// Whether none of it has left.
    fn is_whole(&self) -> bool {
        self.rest.len() == self.header.length as usize
    }

    /// The memory that no claim accounts for. It includes the queue's own, or empty frames would be free.
    pub fn weight(&self) -> usize {
        if self.memory.is_some() { 0 } else { self.header.length as usize + size_of::<Self>() }
    }
}

/// Some of a frame, whose turn has come.
pub(crate) struct Chunk {
    pub header: Header,
    pub bytes: Bytes,
    /// The last chunk keeps all of its frame in memory.
    _memory: Option<Claim>,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Outgoing>,
    weight: usize,
    awaits_turn: bool,
}

impl Queue {
    /// The first frame stays, since some of it may have left.
    fn sheddable(&self) -> usize {
        self.weight - self.frames.front().map_or(0, Outgoing::weight)
    }
}

#[derive(Default)]
struct Contents {
    /// None is empty.
    lanes: BTreeMap<Lane, Queue>,
    due: Vec<Chunk>,
}

#[derive(Default)]
pub(crate) struct Outbox {
    contents: Mutex<Contents>,
    changed: Notify,
}

impl Outbox {
    /// Queues a frame, unless its lane holds `bound` bytes already.
    pub fn offer(&self, frame: Outgoing, bound: usize) -> bool {
        let lanes = &mut lock(&self.contents).lanes;
        let queue = lanes.entry(frame.header.lane()).or_default();
        if queue.weight >= bound {
            return false;
        }
        queue.weight += frame.weight();
        queue.frames.push_back(frame);
        self.changed.notify_one();
        true
    }

    /// Queues a frame of a kind whose number is bounded elsewhere.
    pub fn push(&self, frame: Outgoing) {
        self.offer(frame, usize::MAX);
    }

    /// Puts a message in the place of one about its topic, if its lane has one of which nothing has left.
    pub fn supersede(&self, mut frame: Outgoing) {
        let is_stale = |old: &&mut Outgoing| old.topic == frame.topic && old.is_whole();
        if let Some(Queue { frames, weight, .. }) = lock(&self.contents).lanes.get_mut(&frame.header.lane())
            && let Some(old) = frames.iter_mut().find(is_stale)
        {
            *weight = *weight - old.weight() + frame.weight();
            // The place has waited since then.
            frame.header.call = old.header.call;
            *old = frame;
            return;
        }
        self.push(frame);
    }

    /// Queues an acknowledgement, or adds it to one that waits. So none is lost, and they do not pile up.
    pub fn acknowledge(&self, ack: Ack) {
        let frame = Outgoing::new(Kind::Ack, 0, ack.encode().into());
        if let Some(queue) = lock(&self.contents).lanes.get_mut(&frame.header.lane())
            && let Some(waiting) = queue.frames.iter_mut().find(|it| it.header.kind == Kind::Ack)
            && let Some(earlier) = Ack::decode(&waiting.rest)
        {
            waiting.rest = Ack { bytes: earlier.bytes + ack.bytes, ..ack }.encode().into();
            return;
        }
        self.push(frame);
    }

    /// Takes back the request or the reply of `call`, if none of it has left.
    pub fn withdraw(&self, call: u64) -> bool {
        self.take_back(|frame| frame.header.call == call && matches!(frame.header.kind, Kind::Request | Kind::Reply))
            > 0
    }

    /// Whether any of a message about a topic is still here.
    pub fn has(&self, topic: &Topic) -> bool {
        let is_about_it = |frame: &Outgoing| frame.topic.as_ref() == Some(topic);
        lock(&self.contents).lanes.values().any(|queue| queue.frames.iter().any(is_about_it))
    }

    /// Takes back the messages about a topic of which nothing has left, and says how many.
    pub fn retract(&self, topic: &Topic) -> u64 {
        self.take_back(|frame| frame.topic.as_ref() == Some(topic))
    }

    fn take_back(&self, is_unwanted: impl Fn(&Outgoing) -> bool) -> u64 {
        let mut taken = 0;
        lock(&self.contents).lanes.retain(|_, Queue { frames, weight, .. }| {
            frames.retain(|frame| {
                let goes = is_unwanted(frame) && frame.is_whole();
                if goes {
                    *weight -= frame.weight();
                    taken += 1;
                }
                !goes
            });
            !frames.is_empty()
        });
        taken
    }

    /// The most that one lane could shed.
    pub fn sheddable(&self) -> usize {
        lock(&self.contents).lanes.values().map(Queue::sheddable).max().unwrap_or(0)
    }

    /// Drops that lane's newest message, and returns its weight.
    pub fn shed(&self) -> Option<usize> {
        let lanes = &mut lock(&self.contents).lanes;
        let queue = lanes.values_mut().max_by_key(|queue| queue.sheddable())?;
        let newest = queue.frames.iter().rposition(|frame| frame.header.kind == Kind::Message).filter(|&at| at > 0)?;
        let weight = queue.frames.remove(newest)?.weight();
        queue.weight -= weight;
        Some(weight)
    }

    /// Drops every frame, and says how many were messages.
    pub fn clear(&self) -> u64 {
        let lanes = std::mem::take(&mut *lock(&self.contents)).lanes;
        lanes.values().flat_map(|queue| &queue.frames).filter(|frame| frame.header.kind == Kind::Message).count() as u64
    }

    pub fn is_empty(&self) -> bool {
        let contents = lock(&self.contents);
        contents.lanes.is_empty() && contents.due.is_empty()
    }

    /// Waits until a frame has been queued or a chunk has fallen due, since the last such wait.
    pub async fn changed(&self) {
        self.changed.notified().await;
    }

    /// The lanes that have yet to ask for their next turn. The caller asks for them.
    pub fn wanting_turns(&self, room: [usize; Class::ALL.len()]) -> Vec<Lane> {
        let lanes = &mut lock(&self.contents).lanes;
        let ask = |(&lane, queue): (_, &mut Queue)| (!std::mem::replace(&mut queue.awaits_turn, true)).then_some(lane);
        lanes.iter_mut().filter(|(lane, _)| room[lane.class as usize] > 0 || !lane.is_bulk()).filter_map(ask).collect()
    }

    /// Makes about `enough` bytes due: many short frames, or one piece of a long one. Returns how many, and about how many are left.
    pub fn take_turn(&self, lane: Lane, enough: usize) -> (usize, usize) {
        let Contents { lanes, due } = &mut *lock(&self.contents);
        let Some(queue) = lanes.get_mut(&lane).filter(|queue| queue.awaits_turn) else { return (0, 0) };
        queue.awaits_turn = false;
        let mut taken = 0;
        while let Some(frame) = queue.frames.front_mut().filter(|it| taken == 0 || taken + it.rest.len() <= enough) {
            let (header, bytes) = (frame.header, frame.rest.split_to(frame.rest.len().min(enough)));
            let finished = queue.frames.pop_front_if(|frame| frame.rest.is_empty());
            queue.weight -= finished.as_ref().map_or(0, Outgoing::weight);
            taken += ChunkHeader::SIZE + bytes.len();
            due.push(Chunk { header, bytes, _memory: finished.and_then(|mut frame| frame.memory.take()) });
        }
        let gone = |first: &Outgoing| first.header.length as usize - first.rest.len();
        let left = queue.frames.front().map(|first| queue.weight.saturating_sub(gone(first)));
        if left.is_none() {
            lanes.remove(&lane);
        }
        (taken, left.unwrap_or(0))
    }

    /// Tells the writer that chunks are due.
    pub fn wake(&self) {
        self.changed.notify_one();
    }

    pub fn take_due(&self) -> Vec<Chunk> {
        std::mem::take(&mut lock(&self.contents).due)
    }
}
