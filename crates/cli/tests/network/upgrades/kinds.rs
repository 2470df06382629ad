//! The kinds of network that every release since the second has left.

macro_rules! left_by {
    ($release:ident, $rules:literal) => {
        mod $release {
            use ledgerline_ledger::{Rotation, Rules};

            use crate::upgrades::upgrades_from;

            #[test]
            fn a_handoff_that_was_cut_short_loses_nothing() {
                upgrades_from(Rules($rules), "handoff", |state| {
                    state.partitions().any(|it| it.custodies().count() > 1)
                });
            }

            #[test]
            fn a_council_that_was_dealing_its_key_goes_on() {
                upgrades_from(Rules($rules), "rotation", |state| {
                    matches!(state.council().rotation(), Rotation::Resharing { .. } | Rotation::Closing { .. })
                });
            }

            #[test]
            fn a_verdict_can_still_be_checked_and_a_withdrawal_stands() {
                upgrades_from(Rules($rules), "verdict", |state| !state.verdicts().is_empty());
            }

            #[test]
            fn a_council_that_was_decreed_goes_on() {
                // Its recorded blocks are those before the decree.
                let old = upgrades_from(Rules($rules), "decree", |state| state.council().decree().is_none());
                assert!(old.certified_at(0).state.council().decree().is_some());
            }

            #[test]
            fn packed_trips_are_all_there_and_can_be_archived() {
                upgrades_from(Rules($rules), "packs", |state| state.indexed_rows() == Some(0)).archive();
            }

            #[test]
            fn a_study_and_routine_answers_stand() {
                upgrades_from(Rules($rules), "study", |state| state.jobs().last_version().is_some());
            }

            #[test]
            fn a_summary_and_derived_columns_give_the_same_answers() {
                upgrades_from(Rules($rules), "derived", |state| {
                    state.partitions().all(|it| it.summary(state.roster()).is_some())
                });
            }

            #[test]
            fn a_postponed_job_is_answered() {
                upgrades_from(Rules($rules), "postponed", |state| {
                    state.jobs().open().iter().any(|job| job.postponed_until_ms().is_some())
                });
            }
        }
    };
}

left_by!(the_second_release, 2);
left_by!(the_third_release, 3);
left_by!(the_fourth_release, 4);
