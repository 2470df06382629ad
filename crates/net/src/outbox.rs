//! Frames waiting to leave on one link.

use std::collections::VecDeque;
use std::io;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Buf, Bytes};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::frame::{CHUNK, Header, Kind, LANES};
use crate::lock;
use crate::quota::Claim;
use crate::shared::Shared;

/// What some messages are about, by which they can be [taken back](crate::Endpoint::retract).
pub type Topic = [u8; 32];

/// A frame, or what is left of it to send.
pub(crate) struct Outgoing {
    header: Header,
    rest: Bytes,
    memory: Option<Claim>,
    topic: Option<Topic>,
}

impl Outgoing {
    /// The caller has checked the length of `body` against a frame limit.
    pub fn new(kind: Kind, call: u64, body: Bytes) -> Self {
        let length = u32::try_from(body.len()).expect("frame limits are under 4 GB");
        Self { header: Header { kind, call, length }, rest: body, memory: None, topic: None }
    }

    /// Keeps `memory` claimed until the frame has left.
    pub fn holding(self, memory: Claim) -> Self {
        Self { memory: Some(memory), ..self }
    }

    pub fn about(self, topic: Option<Topic>) -> Self {
        Self { topic, ..self }
    }

    /// The memory that no claim accounts for. It includes the queue's own, or empty frames would be free.
    fn weight(&self) -> usize {
        if self.memory.is_some() { 0 } else { self.header.length as usize + size_of::<Self>() }
    }
}

#[derive(Default)]
struct Lane {
    frames: VecDeque<Outgoing>,
    weight: usize,
}

impl Lane {
    /// Appends about a chunk's worth to `wire`: many short frames, or one piece of a long one.
    fn take_turn(&mut self, wire: &mut Vec<u8>) {
        let enough = wire.len() + CHUNK;
        while let Some(frame) = self.frames.front_mut().filter(|_| wire.len() < enough) {
            let length = frame.rest.len().min(CHUNK);
            frame.header.encode(wire);
            wire.extend_from_slice(&frame.rest[..length]);
            frame.rest.advance(length);
            if frame.rest.is_empty() {
                self.weight -= frame.weight();
                self.frames.pop_front();
            }
        }
        if self.frames.is_empty() {
            self.frames.shrink_to(8);
        }
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    lanes: Mutex<[Lane; LANES]>,
    filled: Notify,
}

impl Outbox {
    /// Queues a frame, unless its lane holds `bound` bytes already.
    pub fn offer(&self, frame: Outgoing, bound: usize) -> bool {
        let mut lanes = lock(&self.lanes);
        let lane = &mut lanes[frame.header.lane()];
        if lane.weight >= bound {
            return false;
        }
        lane.weight += frame.weight();
        lane.frames.push_back(frame);
        self.filled.notify_one();
        true
    }

    /// Queues a frame of a kind whose number is bounded elsewhere.
    pub fn push(&self, frame: Outgoing) {
        self.offer(frame, usize::MAX);
    }

    /// Takes back the request or the reply of `call`, if none of it has left.
    pub fn withdraw(&self, call: u64) -> bool {
        self.take_back(|frame| frame.header.call == call && matches!(frame.header.kind, Kind::Request | Kind::Reply))
            > 0
    }

    /// Takes back the messages about a topic of which nothing has left, and says how many.
    pub fn retract(&self, topic: &Topic) -> u64 {
        self.take_back(|frame| frame.topic.as_ref() == Some(topic))
    }

    fn take_back(&self, is_unwanted: impl Fn(&Outgoing) -> bool) -> u64 {
        let mut taken = 0;
        for Lane { frames, weight } in lock(&self.lanes).iter_mut() {
            frames.retain(|frame| {
                let goes = is_unwanted(frame) && frame.rest.len() == frame.header.length as usize;
                if goes {
                    *weight -= frame.weight();
                    taken += 1;
                }
                !goes
            });
        }
        taken
    }

    /// Drops every frame, and says how many were messages.
    pub fn clear(&self) -> u64 {
        let lanes = std::mem::take(&mut *lock(&self.lanes));
        lanes.iter().flat_map(|lane| &lane.frames).filter(|frame| frame.header.kind == Kind::Message).count() as u64
    }

    pub fn is_empty(&self) -> bool {
        lock(&self.lanes).iter().all(|lane| lane.frames.is_empty())
    }

    /// Writes frames as they come. Returns once none has come for the idle time, if `may_close` agrees.
    pub async fn drain(
        &self,
        stream: &mut (impl AsyncWrite + Unpin),
        shared: &Shared,
        may_close: impl Fn() -> bool,
    ) -> io::Result<()> {
        loop {
            // The buffer lives for one burst, so an idle link has none.
            let mut wire = Vec::new();
            loop {
                lock(&self.lanes).iter_mut().for_each(|lane| lane.take_turn(&mut wire));
                if wire.is_empty() {
                    break;
                }
                if let Some(pace) = &shared.pace {
                    pace.admit(wire.len()).await;
                }
                shared.sent.fetch_add(wire.len() as u64, Relaxed);
                timeout(shared.config.stall, stream.write_all(&wire)).await??;
                wire.clear();
            }
            drop(wire);
            timeout(shared.config.stall, stream.flush()).await??;
            if timeout(shared.config.idle, self.filled.notified()).await.is_err() && may_close() && self.is_empty() {
                return Ok(());
            }
        }
    }
}
