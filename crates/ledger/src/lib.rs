//! The log's entries, and the state that they add up to. Nothing here does I/O or reads a clock.
//!
//! The council orders bytes, and leaves out only [rubbish](is_rubbish). Every node and client feeds those bytes to [`State::apply`] and
//! arrives at the same [`State`]. An entry that is invalid or repeated changes nothing and yields a [`Rejection`]; every
//! other entry takes the next [`Position`].
//!
//! The state is what *everybody* keeps, so it grows with [`Exclusions`] and not with drivers, trips or batches. Those go into
//! a [`History`], of which the state keeps only an [`Accumulator`]. The nodes that need a history keep it on disk, and
//! can prove any [`Record`] of it to anybody who has the state.

mod amendment;
pub mod archive;
mod batch;
mod boundary;
mod bulletin;
mod census;
mod charter;
mod cities;
mod clock;
mod contributors;
mod council;
mod cover;
mod custody;
mod dating;
mod deed;
mod derived;
mod draw;
mod entry;
mod exclusion;
mod figures;
mod handoff;
mod history;
mod idle;
mod intake;
mod job;
mod landmarks;
mod loss;
mod mark;
mod merkle;
mod options;
mod outset;
mod pack;
mod partition;
mod present;
mod proposal;
mod ranges;
mod reach;
mod redraw;
mod registration;
mod request;
mod resolution;
mod review;
mod room;
mod roster;
mod routine;
mod row_groups;
mod sample;
mod schedule;
mod series;
mod signed;
mod sizes;
mod slots;
mod small_cities;
mod snapshot;
mod span;
mod sparse;
mod split;
mod state;
mod study;
mod summary;
mod sums;
mod turnout;
mod upheaval;
mod uploaders;
mod verdict;
mod verified;
mod version;
mod volumes;
mod warrant;

pub use amendment::Amendment;
pub use batch::{Batch, Extent, Holding, Load, Resharing, Upload};
pub use boundary::Boundary;
pub use bulletin::{Bulletin, CertifiedBulletin, Sitting};
pub use census::group_cap;
pub use charter::{Charter, CharterError, CouncilSeat, Network, Parameters};
pub use cities::Cities;
pub use council::{
    Acceptors, Council, Councillor, Decree, Decreed, Era, LastBlock, Motion, Pedigree, Pledge, Readiness, Restart,
    Rotation, Speech, Succession, Term,
};
pub use custody::{Custody, Resignation};
pub use deed::{Bequest, Deed, Descent, Origin};
pub use derived::{Demand, Derivation, Derived, DerivedHoldings, Disclaimer, Kind};
pub use draw::{Beacon, Reveal, draw, partition_count, refill};
pub use entry::{Entry, Item, Moment, Position, Rejection};
pub use exclusion::{Excluded, Exclusion, Exclusions, Ground, Target, Withdrawal};
pub use handoff::{Handover, Headway, Stride};
pub use history::{Event, Filed, History, Proved, Record};
pub use idle::REST;
pub use intake::DailyIntake;
pub use job::{Deferral, Finished, Job, Jobs, Stage, Wait};
pub use ledgerline_committee::{Feature, Rules};
pub use loss::Outage;
pub use mark::Trail;
pub use merkle::{Accumulator, Tree};
pub use options::Options;
pub use pack::{Confirmation, Retired};
pub use partition::{Partition, PartitionId, Seats};
pub use proposal::{Installation, Proposal};
pub use ranges::Ranges;
pub use reach::{Dialled, Reached};
pub use registration::{Alarm, Chime, Draw};
pub use request::{
    Abort, Answer, Cancellation, Hindrance, Hindrances, Inability, JobId, JobRequest, Milestone, Opening, Outcome,
};
pub use resolution::{Groups, Resolution, Resolved};
pub use review::{Approval, Declaration};
pub use roster::{Contact, Enrolment, Node, Role, Roster, Vouch};
pub use routine::Routine;
pub use row_groups::RowGroups;
pub use sample::{BadSample, FEWEST_IN_A_SAMPLE, Sampling, sample_range};
pub use schedule::{Accounts, Lane};
pub use series::{Series, SeriesRun};
pub use signed::{Attested, Dated, DatedSignature, SIGNATURE_LIFE_MS, Signed, Statement};
pub use slots::{Candidate, ENOUGH_SLOTS, Passed, SLOTS, Slot, SlotRoom, SlotSet, Slots};
pub use small_cities::SmallCityList;
pub use snapshot::{CertifiedSnapshot, Checkpoint, Endorsed, Snapshot, SnapshotError, Tip};
pub use span::Span;
pub use split::Forebear;
pub use state::{Accepted, Filling, Scan, State};
pub use study::{BadRevision, Revisable};
pub use summary::{Summary, SummaryDue, Update};
pub use turnout::Turnout;
pub use verdict::{Accusation, Finding, Named, Oath};
pub use version::Version;
pub use volumes::Volumes;
pub use warrant::{Breach, Warrant, is_rubbish, is_unknown};
