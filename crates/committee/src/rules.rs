//! The one number that says what the log accepts, and how committees compute. `docs/contributing/upgrades.md` says how to raise it.

use std::fmt;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use borsh::{BorshDeserialize, BorshSerialize};

/// A version of the protocol. A program replays blocks of all rules up to its own, and computes under its own alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Rules(pub u16);

static CURRENT: AtomicU16 = AtomicU16::new(5);

impl Rules {
    /// Those of the first release, which wrote the number nowhere.
    pub const FIRST: Self = Self(1);

    /// This program's. The versions of its links and its folders follow from them.
    pub fn current() -> Self {
        Self(CURRENT.load(Relaxed))
    }

    /// Whether a feature holds under these.
    pub fn has(self, feature: Feature) -> bool {
        self >= feature.since()
    }

    /// Those that come after these.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Has this process play the next release, so that the lab can rehearse a switch. It must come before all else.
    pub fn play_next_release() {
        CURRENT.fetch_add(1, Relaxed);
    }
}

impl Default for Rules {
    fn default() -> Self {
        Self::current()
    }
}

impl fmt::Display for Rules {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

macro_rules! features {
    ($($rules:literal => { $($(#[$doc:meta])+ $name:ident,)+ })+) => {
        /// Something that holds from some rules on. Blocks from before then are replayed without it.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Feature {
            $($($(#[$doc])+ $name,)+)+
        }

        impl Feature {
            /// The first rules that have it.
            pub const fn since(self) -> Rules {
                match self {
                    $($(Self::$name)|+ => Rules($rules),)+
                }
            }
        }
    };
}

features! {
    2 => {
        /// The state has more than the first release's fields.
        Extension,
        /// The rules are part of a network's name, and of what is signed about a job.
        RulesInSignatures,
        /// The groups propose the next rules, and nodes say when they have installed them.
        Switches,
        /// The state notes the day on which each batch was saved.
        DailyIntake,
        /// The state carries recent records, until their holders amend it.
        CarriedRecords,
        /// Derived batches and summaries.
        Derivations,
        /// Old rows can be packed.
        Packs,
        /// Several questions in one job.
        Studies,
        /// The groups name the cities that are reported together.
        SmallCities,
        /// A question declares the first day that it reads.
        DatedReviews,
        /// The log asks the standard questions of each edition.
        RoutineQuestions,
        /// A lone job's edition counts its drivers from the last study.
        LoneVersions,
        /// A job that is being opened is put off, and not refused.
        Postponements,
        /// Members add their alarms to an open registration.
        SecondedAlarms,
        /// A committee may bear a vacancy until its next draw.
        LazyRefills,
        /// A quiet council's term goes on.
        ProlongedTerms,
        /// An idle log makes fewer blocks.
        IdleLog,
        /// The state samples the fullest partition's size.
        SizeSamples,
        /// A verdict may quote accounts beside a proof.
        QuotedAccounts,
        /// An entry that is not in its one encoding is rubbish.
        OneSpelling,
    }
    3 => {
        /// The state has the section of rules 3.
        ThirdSection,
        /// The state notes jumps of the date, and corrects `saved_at` by them.
        Dating,
        /// The groups can call again for a switch that has failed.
        FailedSwitches,
        /// A juror's word takes more than its signing key.
        Oaths,
        /// Alarms that have no ration.
        JointAlarms,
        /// A node can say that its council's ports are closed.
        ShutInCouncillors,
        /// A councillor gives way only to a fitter one, and waits for nodes that have just joined.
        FitterCouncils,
        /// Contributors beyond the first are counted too.
        CountedContributors,
        /// A small pool remembers who has uploaded to it.
        Uploaders,
        /// An upload without runs changes no version.
        EmptyUploads,
        /// A driver's exclusions may overlap, and then hide nobody and bar no more versions.
        OverlappingExclusions,
        /// The state keeps where each approved answer's new trips began.
        KeptSinces,
        /// What a decree may have dropped counts as answered.
        DroppedAnswers,
        /// Batches that an heir may hold are not yet lost.
        AwaitedHeirs,
        /// A held job lets the log idle.
        IdleWhileHeld,
        /// A cancelled job is not refunded once its account has filled again.
        NoDoubleRefunds,
        /// The state keeps why members have given a job up.
        Hindrances,
        /// A sums test counts its time from its own start.
        OwnTestClock,
        /// Routine questions go on after a loss.
        RoutineWithoutLost,
        /// A summary's draft that is of no use is dropped.
        SoundDrafts,
        /// Packs that no committee can rescue are made again.
        Repacking,
        /// A partition's size counts its logbooks too.
        BulkSizes,
        /// Records of any volume can be amended.
        AllVolumesAmendable,
        /// Trips are tagged as they are now. Those of earlier rules may have their former tags.
        PresentTags,
        /// A node marks how far it has vouched for the log.
        VouchedMark,
    }
    4 => {
        /// The state has the section of rules 4.
        FourthSection,
        /// A committee's signatures count for long enough to reach the log of an overloaded network.
        LongerSignatures,
        /// `saved_at` allows for clocks that were wrong at the switch from rules 1 or 2, or at the founding.
        WrongOutset,
        /// Without editions, only an exclusion that leaves out some trip hides others.
        Cover,
        /// Old rows can be encrypted, and kept in objects.
        Archive,
        /// A large committee bears a vacancy whatever its partition's size, and Seat waits for derived batches all the same.
        SpareSeats,
        /// The state keeps the last answers about rates, from which the same questions start.
        Guesses,
        /// A job's home is in no handoff, if there is such a partition.
        SettledHomes,
        /// Seat does not pass over a sitting committee that has only to catch up.
        PatientSeats,
        /// Drivers' running figures are stored.
        Figures,
        /// A large partition keeps its summary unasked, and a draw erases only what that no longer counts.
        StandingSummaries,
        /// Reserved drivers, samples of them, and standing studies.
        Samples,
        /// A study can be revised.
        Revisions,
        /// Standard errors can be clustered by city.
        CityClusters,
    }
    5 => {
        /// The state has the section of rules 5.
        FifthSection,
        /// A node that nobody can replace keeps its slots, and the state notes who may have fragments of slots that have passed on.
        KeptSlots,
        /// Slots that have passed from an absent node go back to it, if it returns within the hour.
        LentSlots,
        /// An object is given up only if its committee has just found it lost too.
        Recounts,
        /// Heirs can give the log the objects that only dropped blocks had confirmed.
        Heirlooms,
        /// An approved job that is refused with nothing opened gives its uploads back.
        ReturnedUploads,
        /// Running figures go with their row group, and when the boundary moves back.
        MortalFigures,
        /// A summary that is made again does not wait for a lost one to be forgotten.
        RemadeSummaries,
        /// A pack that may be all that is left of its sources outlasts a new number of indexed rows.
        LastPacks,
        /// The last retired batches are not given up while that would take the keys of an object that is a last copy.
        LastObjects,
        /// A boundary stays announced only while its objects can be retired.
        VoidAnnouncements,
        /// A run on a sample reads all that was saved until it, and the runs of one series use up nothing of each other's.
        LateRuns,
        /// One standing study at a time has the whole pool, and a held study is refused once another has taken what it asks for.
        RivalStudies,
        /// A job that waits for a rescue gives up its place.
        Deferrals,
        /// A handoff's progress is weighed by its batches' sizes.
        WeighedHandoffs,
        /// A pool of any size remembers who may send lost trips again.
        LargePools,
        /// An exclusion that may leave out nothing hides others only beside new drivers' uploads.
        SureCover,
        /// `saved_at` allows for slow clocks at the outset that were put right in steps.
        SteppedClocks,
        /// Nor does Seat pass over a committee that has only to catch up after a stuck handoff has been drawn again.
        PatientRedraws,
        /// A pack that was begun before a draw can be finished until Seat.
        LatePacks,
    }
}
