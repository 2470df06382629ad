//! Going on from a history that nobody can complete.
//!
//! A Merkle path is made from every other leaf of its tree, so one record with no copy left makes its neighbours unprovable too.
//! A committee then puts a *stand-in* in its place, and has the log take the hash of the history that results.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use crate::{
    Abort, Accumulator, Batch, Custody, Event, History, JobId, Partition, Position, Ranges, Record, Resharing, Roster,
    Seats, Span, Statement, Upload,
};

/// The tenure in a stand-in, which is no committee's.
const NO_TENURE: u64 = u64::MAX;

/// Members' word that each of them has long lacked some record of a history, and on what it is with stand-ins for those.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Amendment {
    /// One that the signers [may amend](crate::State::amenders).
    pub history: History,
    /// The signers' committee.
    pub tenure: u64,
    /// The history as the log has it.
    pub before: Accumulator,
    /// The same with the stand-ins.
    pub after: Accumulator,
    /// The records that those stand in for.
    pub replaced: Ranges,
}

impl Statement for Amendment {
    const DOMAIN: &'static str = "amendment";
    const IS_OF_AN_ERA: bool = true;
}

impl Amendment {
    /// How many of a committee must sign. One honest signer makes the stand-ins true. It takes 2t+1, while so many serve, or liars
    /// and one member with an empty disk could have sound batches shared anew.
    pub fn quorum(custody: &Custody, roster: &Roster) -> usize {
        roster.serving(&custody.committee).count().clamp(custody.committee.t() + 1, custody.committee.quorum())
    }
}

impl Partition {
    /// What stands in for a batch's record: all that its shares' files tell, which is not the name of its first sharing. After a split
    /// they tell of one half's drivers only. So it has the partition's range where a batch has the hash of the one before.
    pub fn stand_in(&self, number: u64, position: Position, mut uploads: Vec<Upload>) -> Record {
        uploads.retain(|upload| self.covers(&upload.driver));
        let (mut previous, sharing) = (Digest::default(), Digest::default());
        self.range.serialize(&mut &mut previous.0[..]).expect("a range is shorter than a hash");
        let batch = Batch { partition: self.id, tenure: NO_TENURE, number, previous, sharing, uploads };
        Record { position, time_ms: 0, event: Event::Saved { batch, signers: Seats::default() } }
    }

    /// The stand-in for a batch that has been given up.
    pub fn blank(&self, number: u64) -> Record {
        self.stand_in(number, Position(0), Vec::new())
    }
}

impl Record {
    /// The stand-in for a record that is no batch's. Of a re-sharing it names no sharing, and to whoever looks for a job's end it says why
    /// there is none.
    pub fn blank_in(history: History) -> Self {
        let event = match history.partition() {
            Some(partition) => {
                let (loads, passed_over) = Default::default();
                let resharing =
                    Resharing { partition, tenure: NO_TENURE, made_ms: 0, loads, passed_over, sponsor: None };
                Event::Reshared { resharing, signers: Seats::default(), taken: Ranges::default() }
            }
            None => {
                let job = JobId(Digest::default());
                Event::Aborted { job, version: None, why: Abort::RecordLost, opened: Vec::new() }
            }
        };
        Self { position: Position(0), time_ms: 0, event }
    }

    /// Whether it is a stand-in that leaves out some of the drivers in a range.
    pub fn omits_some_of(&self, range: Span) -> bool {
        let Event::Saved { batch, .. } = &self.event else { return false };
        self.is_stand_in() && !Span::deserialize(&mut &batch.previous.0[..]).is_ok_and(|listed| listed.includes(range))
    }

    /// Whether it stands in for a batch or a re-sharing.
    pub fn is_stand_in(&self) -> bool {
        match &self.event {
            Event::Saved { batch, .. } => batch.tenure == NO_TENURE,
            Event::Reshared { resharing, .. } => resharing.tenure == NO_TENURE,
            _ => false,
        }
    }
}
