//! What may be written in the log, and why it may not count.

use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::TwoBallots;
use ledgerline_query::{Frame, Question, When};
use ledgerline_sharing::Digest;

use crate::archive::{Draft, Retirement, Spoilage};
use crate::{
    Abort, Accusation, Alarm, Amendment, Approval, Attested, Batch, Bequest, Cancellation, Chime, Confirmation,
    Contact, Dated, Demand, Derivation, Derived, Descent, Disclaimer, Endorsed, Exclusion, Feature, Handover, Headway,
    Holding, Inability, Installation, JobId, JobRequest, Kind, Milestone, Motion, Opening, Outcome, PartitionId,
    Reached, Resharing, Resignation, Resolution, Resolved, Reveal, Rules, Signed, Speech, Target, Vouch,
};

/// The one number that orders everything: the first entry that counts has position 1, the next 2, and so on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Position(pub u64);

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// When an entry was ordered, as its block says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Moment {
    /// The round of consensus that proposed the block.
    pub round: u64,
    /// The log's clock, by which every wait is measured. It never runs backwards, and is Unix time until the council's have.
    pub time_ms: u64,
    /// How far that is ahead of the block's own date, because the council's clocks have been put back.
    pub ahead_ms: u64,
}

impl Moment {
    /// A longer step between two dates may be clocks that are put right again, and so first uses up what the log is ahead by. It is
    /// longer than any signature of a committee's counts.
    const LEAP_MS: u64 = 60_000;

    /// The block's date, in Unix time. Whatever is compared with another machine's clock, or shown to people, goes by this.
    pub fn unix_ms(self) -> u64 {
        self.time_ms.saturating_sub(self.ahead_ms)
    }

    /// The moment of the next block.
    #[must_use]
    pub fn next(self, round: u64, unix_ms: u64) -> Self {
        let leap_ms = unix_ms.saturating_sub(self.unix_ms()).saturating_sub(Self::LEAP_MS);
        let time_ms = unix_ms.saturating_add(self.ahead_ms.saturating_sub(leap_ms)).max(self.time_ms);
        Self { round, time_ms, ahead_ms: time_ms - unix_ms }
    }
}

/// What the bytes in a block decode to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "items are decoded and used one at a time")]
pub enum Item {
    /// A change to the state.
    Entry(Entry),
    /// The council's word on what the state was. The log only carries it: if it changed the state, each snapshot
    /// would call for another.
    Endorsement(Endorsed),
    /// The root of some [marks](crate::Trail). It takes no position.
    Mark(Digest),
}

impl Item {
    /// The most that it can cost a follower to check this, in signatures. A block holds only so many, true or forged.
    pub fn weight(&self) -> usize {
        /// A pairing, or evidence. No committee is larger, and a longer list of signatures fails before it is checked.
        const HEAVY: usize = 64;
        let entry = match self {
            Self::Entry(entry) => entry,
            Self::Endorsement(_) => return 2 * HEAVY,
            Self::Mark(_) => return 1,
        };
        let signatures = match entry {
            Entry::Node { .. } => 2 + Reached::SIGNERS,
            Entry::Draw(_) | Entry::Bequest(_) | Entry::Descent(_) => HEAVY,
            Entry::Verdict(Accusation::Proved(_) | Accusation::Breach(_)) => HEAVY,
            Entry::Council(motion) if matches!(motion.statement.speech, Speech::Succeeded(_)) => HEAVY,
            Entry::Verdict(Accusation::Sworn { jurors, .. }) => jurors.len(),
            Entry::Verdict(Accusation::Oaths { jurors, .. }) => 2 * jurors.len(),
            Entry::Batch(batch) => batch.signatures.len(),
            Entry::Draft(draft) => draft.derivation.signatures.len(),
            Entry::Resharing(Attested { signatures, .. })
            | Entry::Outcome(Attested { signatures, .. })
            | Entry::Amendment(Attested { signatures, .. })
            | Entry::Derivation(Attested { signatures, .. })
            | Entry::Retirement(Attested { signatures, .. })
            | Entry::Spoilage(Attested { signatures, .. })
            | Entry::Confirmation(Attested { signatures, .. })
            | Entry::Handover(Attested { signatures, .. })
            | Entry::Opening(Attested { signatures, .. })
            | Entry::Milestone(Attested { signatures, .. }) => signatures.len(),
            Entry::Resolution(resolved) | Entry::Proposal(resolved) => resolved.signatures.len(),
            Entry::Exclusion(Exclusion::ByGroups(resolved)) => resolved.signatures.len(),
            Entry::Recount(resolved, recount) => resolved.signatures.len() + recount.signatures.len(),
            Entry::Exclusion(Exclusion::ByDriver(_) | Exclusion::OfArchived(_))
            | Entry::Verdict(Accusation::TwoBallots(_))
            | Entry::Unseat(_) => 2,
            _ => 1,
        };
        signatures.clamp(1, HEAVY)
    }
}

/// A change to the state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// A node joins the roster, answers a registration, or says that it has moved or is leaving.
    Node {
        /// A member group's word for it.
        vouch: Signed<Vouch>,
        /// Its own word on how to reach it.
        contact: Signed<Contact>,
        /// Others' word that they have. It may be empty if the address and the registration are as they were.
        reached: Reached,
    },
    /// A member group vouches for an analyst.
    Analyst(Signed<Vouch>),
    /// The beacon's value for the round that the log named, from which committees are drawn.
    Draw(Reveal),
    /// 2t+1 members or more hold a batch. This acknowledges its uploads.
    Batch(Dated<Batch>),
    /// A member says which batches it holds.
    Holding(Signed<Holding>),
    /// New sharings of some batches take the place of the old.
    Resharing(Attested<Resharing>),
    /// An analyst asks for a job.
    Job(Signed<JobRequest>),
    /// t+1 members of a job's home committee give its answer, or refuse it.
    Outcome(Attested<Outcome>),
    /// Evidence that a node lied.
    Verdict(Accusation),
    /// It is time to open or to close a registration.
    Chime(Chime),
    /// A member that misses its fellows opens a registration, or a councillor that misses a committee.
    Alarm(Signed<Alarm>),
    /// A committee takes its seat, or releases another.
    Handover(Attested<Handover>),
    /// A node takes part in the council's rotation.
    Council(Signed<Motion>),
    /// t+1 members of a job's home committee give what a round has opened.
    Milestone(Attested<Milestone>),
    /// An analyst gives up one of its jobs.
    Cancel(Signed<Cancellation>),
    /// It is time to refuse a job. The state checks that for itself, so anybody may post it.
    Abort(JobId),
    /// Member groups admit or expel a group, withdraw a vouch, add cities, or accept a turnout.
    Resolution(Resolved),
    /// A driver, or a majority of the groups, leaves some uploads out of later versions.
    Exclusion(Exclusion),
    /// A member group signs for a held job.
    Approval(Signed<Approval>),
    /// t+1 members of a job's home committee have a round's totals, and are about to open what it publishes.
    Opening(Attested<Opening>),
    /// A member has lost its seat's key.
    Resignation(Signed<Resignation>),
    /// A council member has voted twice, though perhaps for an old disk. It is not named, but makes way.
    Unseat(Arc<TwoBallots>),
    /// A committee that a decree has dropped shows a page of its deed.
    Bequest(Box<Bequest>),
    /// A member is getting batches, if slowly.
    Headway(Signed<Headway>),
    /// A member gives up a running job.
    Inability(Signed<Inability>),
    /// A dropped committee shows how the council that endorsed its deed came by its key.
    Descent(Box<Descent>),
    /// A committee puts stand-ins in the place of records that nobody has.
    Amendment(Attested<Amendment>),
    /// Member groups call for the next rules, which this program lacks.
    Proposal(Resolved),
    /// A node says whether it has the program for them.
    Installation(Signed<Installation>),
    /// A member says that a job has read some derived columns.
    Demand(Signed<Demand>),
    /// 2t+1 members or more have made a derived batch.
    Derivation(Attested<Derivation>),
    /// A member has lost some derived batches.
    Disclaimer(Signed<Disclaimer>),
    /// 2t+1 members or more have read a pack back, so that its sources can be retired, or a draft of a key table.
    Confirmation(Attested<Confirmation>),
    /// An alarm beyond a node's ration. It takes t+1 of a committee, or f+1 of the council, to open the registration.
    JointAlarm(Signed<Alarm>),
    /// 2t+1 members or more hold the next key table.
    Draft(Box<Draft>),
    /// 2t+1 members or more have restored some objects, so that their batches can be retired.
    Retirement(Attested<Retirement>),
    /// A member says how many archived rows a job needs.
    Reading(Signed<crate::archive::Reading>),
    /// A node says how many of the archive's slots it has the disk for.
    SlotRoom(Signed<crate::SlotRoom>),
    /// 2t+1 members or more have failed to restore an object.
    Spoilage(Attested<Spoilage>),
    /// A node has no fragment left of the slots that have passed from it.
    HandedOn(Signed<crate::Passed>),
    /// A member says that a running job must wait for a rescue.
    Deferral(Signed<crate::Deferral>),
    /// A majority of the member groups gives up unreadable objects, which 2t+1 members have just found lost.
    Recount(Resolved<Target>, Dated<crate::archive::Recount>),
    /// An heir says which objects have the batches that dropped blocks retired.
    Heirloom(Box<Signed<crate::archive::Heirloom>>),
}

impl Entry {
    /// The first rules that have an entry of this kind. Earlier programs cannot decode it, so under earlier rules it must change nothing.
    pub fn since(&self) -> Rules {
        let feature = match self {
            Self::Resolution(Resolved { resolution, .. }) => match resolution {
                Resolution::Upgrade { rules, .. } => return Feature::Switches.since().max(*rules),
                Resolution::SmallCities(_) => Feature::SmallCities,
                Resolution::IndexRows { .. } => Feature::Packs,
                Resolution::Archive { .. } => Feature::Archive,
                Resolution::Reserve => Feature::Samples,
                _ => return Rules::FIRST,
            },
            Self::Amendment(_) => Feature::CarriedRecords,
            Self::Proposal(_) | Self::Installation(_) => Feature::Switches,
            Self::Job(request)
                if let Some(Frame { when: When::SampledRun { .. }, .. }) = request.statement.question.trips_frame() =>
            {
                Feature::LateRuns
            }
            Self::Job(request) if request.statement.question.clusters_by_city() => Feature::CityClusters,
            Self::Job(request) if request.statement.question.revision().is_some() => Feature::Revisions,
            Self::Job(request) if request.statement.question.frame().is_some() => Feature::Samples,
            Self::Job(request) if matches!(request.statement.declaration, crate::Declaration::ReviewOf(..)) => {
                Feature::Samples
            }
            Self::Job(request) if matches!(request.statement.question, Question::Study(_)) => Feature::Studies,
            Self::Job(request) if matches!(request.statement.declaration, crate::Declaration::ReviewSince(_)) => {
                Feature::DatedReviews
            }
            Self::Draft(_)
            | Self::Retirement(_)
            | Self::Spoilage(_)
            | Self::Exclusion(
                Exclusion::OfArchived(_) | Exclusion::ByGroups(Resolved { resolution: Target::Unreadable { .. }, .. }),
            ) => Feature::Archive,
            Self::Demand(Signed { statement: Demand { kind: Kind::Table, .. }, .. })
            | Self::Derivation(Attested {
                statement: Derivation { batch: Derived { kind: Kind::Table, .. }, .. },
                ..
            })
            | Self::Confirmation(Attested {
                statement: Confirmation { batch: Derived { kind: Kind::Table, .. }, .. },
                ..
            }) => Feature::Archive,
            Self::Demand(_) | Self::Derivation(_) | Self::Disclaimer(_) => Feature::Derivations,
            Self::Confirmation(_) => Feature::Packs,
            Self::Verdict(Accusation::Oaths { .. }) => Feature::Oaths,
            Self::Council(motion) if matches!(motion.statement.speech, Speech::ShutIn(_)) => Feature::ShutInCouncillors,
            Self::Reading(_) | Self::SlotRoom(_) => Feature::Archive,
            Self::Inability(word) if word.statement.hindrance >= crate::Hindrance::Archive => Feature::Archive,
            Self::JointAlarm(_) => Feature::JointAlarms,
            Self::HandedOn(_) => Feature::KeptSlots,
            Self::Recount(..) => Feature::Recounts,
            Self::Heirloom(_) => Feature::Heirlooms,
            Self::Deferral(_) => Feature::Deferrals,
            _ => return Rules::FIRST,
        };
        feature.since()
    }

    /// Whether it would switch the rules.
    pub fn is_upgrade(&self) -> bool {
        matches!(self, Self::Resolution(Resolved { resolution: Resolution::Upgrade { .. }, .. }))
    }
}

impl From<TwoBallots> for Entry {
    fn from(both: TwoBallots) -> Self {
        if both.is_wilful() { Self::Verdict(Accusation::TwoBallots(both.into())) } else { Self::Unseat(both.into()) }
    }
}

impl From<Resolved> for Entry {
    fn from(resolved: Resolved) -> Self {
        Self::Resolution(resolved)
    }
}

impl From<Resolved<Target>> for Entry {
    fn from(resolved: Resolved<Target>) -> Self {
        Self::Exclusion(Exclusion::ByGroups(resolved))
    }
}

/// Why an entry changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Rejection {
    #[error("the entry is malformed")]
    Malformed,
    #[error("the entry is larger than the log allows")]
    TooLarge,
    #[error("the log already has this entry, or a later one that replaces it")]
    Repeated,
    #[error("a signature is forged, doubled or meant for another network")]
    BadSignature,
    #[error("{given} members signed, and {needed} must")]
    TooFewSignatures { given: usize, needed: usize },
    #[error("the voucher is not a member group of this cooperative")]
    UnknownGroup,
    #[error("the vouch is for another key or another role")]
    WrongVouch,
    #[error("other nodes have not lately reached this node at its address")]
    Unreached,
    #[error("the driver is not enrolled with this cooperative")]
    NotEnrolled,
    #[error("no member group has vouched for this analyst")]
    UnknownAnalyst,
    #[error("the signer has no seat on that committee")]
    NotAMember,
    #[error("no committees have been drawn yet")]
    NoCommittees,
    #[error("no draw is due on that round of the beacon")]
    DrawNotDue,
    #[error(
        "it is not the time for that registration to open or close, for that job to be refused, or for that upgrade"
    )]
    NotDue,
    #[error("too few of the signers hold the batches that this step of a handoff calls for")]
    NotReady,
    #[error("the beacon's proof is forged")]
    BadBeacon,
    #[error("there is no partition {0}")]
    UnknownPartition(PartitionId),
    #[error("an upload's driver belongs to another partition")]
    WrongPartition,
    #[error("the batch does not follow the partition's last one")]
    NotTheSuccessor,
    #[error("it names a batch or a position that the log does not have")]
    Premature,
    #[error("it was signed too long ago, or the partition's sharings have changed since")]
    Outdated,
    #[error("a new sharing must have a holder that the old one lacks")]
    NoNewHolder,
    #[error("a holder of the old sharing has neither signed for the new one nor been passed over")]
    HolderLeftOut,
    #[error("the request's time is more than an hour from the log's; check the clock")]
    Expired,
    #[error("{0} is not the version of an earlier job, or is an edition that an approved job had to itself")]
    UnknownVersion(Position),
    #[error("the analyst already has too many jobs that are not finished")]
    TooManyJobs,
    #[error("no such job is running on that version")]
    NotRunning,
    #[error("the evidence does not show that a node of this network lied")]
    NotProved,
    #[error("the council's rotation is not at that step")]
    OutOfTurn,
    #[error("the analyst's budget has too little left for this job; it will have enough in {minutes} minutes")]
    OverBudget { minutes: u64 },
    #[error("the job costs more than an analyst's whole budget for a day; ask for less")]
    TooCostly,
    #[error("only the analyst who asked for a job may cancel it")]
    NotTheAnalyst,
    #[error("the member group has withdrawn that vouch, or has been expelled")]
    Revoked,
    #[error("the charter has too few spare places left for those cities")]
    NoPlace,
    #[error("enough members hold some of those batches, or have done since this was signed")]
    NotLost,
    #[error(transparent)]
    Barred(Abort),
    #[error("only a standard question may name a version; one that is approved gets an edition of its own")]
    NotStandard,
    #[error(
        "the job's home is opening a round, and the log must first have what comes of that; if the round fails, \
         it is tried again for up to a month, and other jobs go on meanwhile"
    )]
    BeingOpened,
    #[error("the member group has as many nodes, analysts and withdrawn vouches as one may have")]
    NoRoomForKeys,
    #[error(
        "the open and recent jobs of the analyst and its member group take up all their room; cancel some, or wait"
    )]
    NoRoomForJobs,
    #[error("that group's key has been expelled for good; it can be admitted only with a new one")]
    Expelled,
    #[error("the network has not yet switched to the rules that this needs")]
    NeedsUpgrade,
    #[error("this network has the compact layout, which keeps no summary and so cannot archive")]
    CannotArchive,
    #[error(transparent)]
    Sample(#[from] crate::BadSample),
    #[error(transparent)]
    Revision(#[from] crate::BadRevision),
    #[error(
        "that would take the key of a later object, which is all that is left of its trips; try again once it is retired, or give it up too"
    )]
    LastCopy,
}

impl Rejection {
    /// Whether a state that is merely behind could give this for a good entry.
    pub fn may_pass(self) -> bool {
        use Rejection::*;
        matches!(
            self,
            UnknownAnalyst | NoCommittees | UnknownPartition(_) | Premature | UnknownVersion(_) | NotRunning | Expired
        )
    }
}
