# Each attack test goes red without its defence

A test that mounts an attack and sees it fail proves little until the attack has been seen to succeed. So for each of the
tests in `crates/lab/tests/attacks` the defence was taken out of a scratch copy, one at a time, and the tests were run. With
nothing taken out all pass. Where a secret is at stake the test works it out from the messages, as the liars would.

A change often turned other tests red too; only the one that it was aimed at is listed. Quoted words are the failure's own.

| Rule | Test | What was changed | What the failure said |
| --- | --- | --- | --- |
| 1 | `a_gateway_cannot_turn_a_drivers_parcels_into_evidence` | `Upload::context` leaves out the driver | "re-signed by the gateway": `Faulty`, not `Foreign` |
| 1 | `an_upload_cannot_be_replayed_on_another_network_committee_or_manifest` | it leaves out the network; the committee | "another network"; "another committee": `Ok(())` |
| 1 | `a_parcel_is_never_evidence_in_another_context_or_seat` | `unpack` skips the label unread | "another context": `Faulty` |
| 1 | `a_dealer_cannot_turn_another_dealers_parcel_into_evidence` | `dealing_context` leaves out the dealer | "the victim published an honest dealer's parcel" |
| 2 | `a_two_faced_dealer_cannot_frame_a_member` | `next_view` leaves out the bodies | the victim was named for `WrongOpening`, and the liar was not named |
| 2 | `a_two_faced_dealer_cannot_have_two_values_opened_under_one_pad` | `endorse` does nothing | "the liar solved for the secret" |
| 2 | `an_error_in_a_product_never_reaches_an_opening` | `open` does not `settle` | "something but the output was opened" |
| 3 | `a_second_attempt_opens_nothing_under_the_pad_of_the_first` | `join` gives every attempt one seed | "the conductor solved for the secret" |
| 3 | `a_second_attempt_opens_nothing_under_the_blinds_of_the_first` | the same | "the conductor solved for the secret" |
| 3 | `masks_kept_from_one_attempt_hide_nothing_in_the_next` | `hide` does not compare attempts | "a value was opened under an old mask" |
| 3 | `digits_that_spell_p_or_more_make_no_mask` | `from_bits` keeps every mask | zero tested as `[1, 1, 0, 0, 0]`: wrong under each such mask |
| 4 | `a_plan_replayed_to_a_restarted_member_gets_no_second_signature` | `join` takes any ticket | "the victim signed two versions" |
| 4 | `a_plan_replayed_to_a_running_member_gets_no_second_signature` | `join` does not spend the ticket | "the victim signed two versions" |
| 5 | `a_transfer_opens_the_senders_errors_and_nothing_else` | `transfer` opens the fingerprints themselves | four large numbers in place of `[0, 0, 1, 0]` |
| 5 | `a_rescue_never_opens_a_bare_gap` | `rescue` opens `re` in place of `blinded` | "the liar solved for the key" |
| 6 | `a_witness_that_asks_for_a_slow_members_parcel_cannot_read_it` | `hand_over` encrypts to the witness; does not encrypt | "the witness decrypted the parcel"; "the slow member's parcel was published" |
| 6 | `a_share_from_before_a_change_of_crew_fits_none_from_after_it` | `join` gives every attempt one seed | "shares from two attempts gave the dealer's product" |
| 7 | `a_grudging_dealers_parcel_reaches_its_member_through_a_witness` | `hear_complaint` returns at once | 4 attempts in place of 1 |
| 7 | `a_dealer_that_ignores_the_witnesses_is_dropped_and_its_victim_is_not` | the same; the conductor bars both sides of a debt | the next crew has the liar and not the victim; "no such attempt was planned", for too few are left |
| 7 | `a_garbling_dealer_is_dropped_and_its_victim_is_not` | a rejection leaves the case `Served`; the conductor bars both sides | the same two |
| 7 | `a_false_accuser_is_named_and_the_dealer_keeps_its_place` | the dealer never refutes | nobody was named |
| 7 | `a_witness_cannot_reject_a_parcel_in_its_members_name` | `hear_rejection` checks no signature | "the dealer revealed an honest member's parcel" |
| 7 | `a_witness_cannot_draw_a_rejection_by_damaging_the_ciphertext` | `take_handover` does not hash the ciphertext | the same |
| 7 | `a_member_that_has_lost_its_epoch_key_rejects_nothing` | `open_handover` ignores `has_key` | the same |
| 8 | `t_shares_from_before_a_transfer_and_t_from_after_it_give_nothing` | `transfer` returns the member's old shares | "the stolen shares gave the secret" |
| 8 | `a_recorded_parcel_is_useless_without_its_own_epochs_key` | `encrypt` and `decrypt` return their input | "the parcel travels in the clear" |
| 8 | `dropped_shares_are_wiped` | `Shares::drop` writes nothing | the shares were in memory after the drop |
| 8 | `dropped_keys_seeds_and_streams_are_wiped` | `Seed::drop` writes nothing; no `zeroize` in x25519-dalek; none in aes | so were "a seed"; "an epoch key"; "a stream's key" |
| 9 | `two_versions_cannot_be_forged` | `check` compares no steps; no headers; no attempts; checks no signature | "framed for two-faced with" "two steps"; "one header twice"; "two attempts"; "a forged signature" |
| 9 | `a_bad_parcel_cannot_be_forged` | a foreign parcel counts; the note's body is not checked | "framed for bad-parcel with" "an altered parcel"; "an altered commitment" |
| 9 | `a_false_complaint_cannot_be_forged` | the ciphertext is not compared; the parcel need not be usable; the rejection's signature is not checked | "framed for false-complaint with" "a parcel that was not sent"; "the unusable parcel itself"; "a forged rejection" |
| 9 | `a_wrong_opening_cannot_be_forged`, `a_wrong_product_cannot_be_forged`, `a_wrong_transfer_cannot_be_forged` | `agreement` takes t+1; takes a speaker twice; does not interpolate; quoted bodies are not checked | all three: "framed for … with" "only t+1 shares"; "one speaker twice"; "shares that disagree"; "altered bodies" |
| 9 | `a_wrong_opening_cannot_be_forged` | `agreement` compares no step or view | "framed for wrong-opening with a share of another opening" |
| 9 | `a_made_up_committee_convicts_nobody` | `culprit_signed` compares no attempts | "framed for wrong-product with a made-up committee" |
| blinds | `no_two_dealers_share_a_pair_of_blinds` | every dealer takes the first pair | "an onlooker solved for the secret" |
| blinds | `two_versions_of_a_solo_proof_cannot_open_one_blind_at_two_points` | `reveal` does not `endorse` | "the liar solved for the secret" |
| blinds | `no_dealer_knows_a_blind` | a dealer's blinds are its own part alone | "dealer 1 solved for the secret" |
| seal | `an_error_in_the_key_tests_no_guess_about_a_column` | `Gaps::new` leaves out the random row | "the outcome tells the liar whether the column is zero": `[true, false]` |

The rest hold the fixes from [the review](review-of-the-core.md). Each change here puts back the code as it was.

| Test | What was changed | What the failure said |
| --- | --- | --- |
| `a_garbling_dealer_gains_nothing_by_drawing_the_rejection_early` | a member rejects once for each dealer | the next crew has the liar and not the victim |
| `a_witness_cannot_be_kept_too_busy_to_make_its_own_complaint` | `case_moved` restarts every witness's clock | the same |
| `a_member_that_stops_because_of_a_verdict_is_not_taken_for_slow` | `learn` passes nothing on | the same |
| `a_second_signature_on_one_note_does_not_keep_its_parcel_from_a_member` | `record` wants the same signature | 4 attempts in place of 1 |
| `a_note_that_reaches_the_witness_late_is_still_passed_on` | no `pass_on` | 3 attempts in place of 1 |
| `a_follower_that_is_kept_behind_is_waited_for` | `tick` does not `report` | "the conductor gave up on the follower" |
| `a_dealer_answers_for_a_later_attempt_long_after_its_own_part_is_over` | every attempt is kept for 13 timeouts | "the demand was not met" |
| `an_opening_moves_on_from_…`, `a_transfer_moves_on_from_…` | no doubt is raised | both: "the conductor chose the thin sharing again" |
| `a_bloated_note_is_not_kept` | no length check in `record` | "an honest member sent 1048848 bytes" |
| `a_bloated_parcel_counts_as_never_sent` | none in `take_note` | "an honest member sent 1051105 bytes" |
| `a_bloated_handover_is_not_passed_on` | none in `take_handover` | "an honest member sent 1049352 bytes" |
| `whoever_sends_a_false_verdict_has_no_more_checked` | `slanderers` is not consulted | "the liar's next verdict was checked" |

These came with [the review of jobs](review-of-jobs.md). All but the first were changed at once.

| Test | What was changed | What the failure said |
| --- | --- | --- |
| `a_lot_that_is_offered_to_two_attempts_opens_under_one_at_most` | `endorse` does nothing | "a lot was opened under twice" |
| `a_stocked_comparison_is_exact_…` | `from_stock` ignores the long lot | "masks are made just if the lot is short" |
| `nobody_is_left_out_for_want_of_an_input_that_can_be_done_without` | the extra input needs only 2t+1 offers | "the result is as thin as the extra input" |
| `a_result_that_is_wanted_again_is_not_made_from_the_same_thin_sharing` | `again` raises no doubt | "the conductor chose the thin sharing again" |
| `a_member_that_lacks_the_thin_sharing_does_not_choose_it_for_ever` | nor does passing the turn | "the member that was left out never got a result" |
| `a_liar_cannot_meet_every_wish_for_another_result` | `make_do` always stops | the member never conducted |
| `a_liar_cannot_make_fresh_sharings_without_end`, which came later | the ration is 600 | "101 results in a hundred timeouts" |

These came with [the review of kings](review-of-kings.md). One build had every change, each behind a switch.

| Test | What was changed | What the failure said |
| --- | --- | --- |
| every test in `kings.rs` and `transfers.rs` that needs an inquest | the gap is ignored | "a wrong output was opened"; "a wrong vector was taken" |
| `errors_in_two_slices_do_not_cancel` | one fingerprint for all slices | "a wrong vector was taken" |
| `a_wrong_piece_cannot_be_made_up_for_in_the_senders_fingerprint`, `a_sender_cannot_make_up_for_…` | a sender that is off the polynomial spoils nothing | the same |
| `a_wrong_piece_…_names_its_sender…`, `a_wrong_dealt_product_cannot_be_made_up_for_…` | senders' accounts need not add up | "the liar alone is to be named" |
| `a_wrong_sum_…_names_its_king_or_masker` | the crew's need not | the same |
| `a_sender_that_hides_its_lie_…`, `a_lie_hidden_in_a_piece_between_…` | in a dispute the receiver is always guilty | the same |
| `a_king_…` and `a_masker_that_hides_its_lie_…` | the sender always is | the same |
| `showing_another_piece_…` | a shown piece is not held to its commitment | the same |
| `the_maskers_cannot_test_a_guess_…` | salts are zero | "the right guess was confirmed" |
| `every_parcel_of_a_transfer_through_kings_needs_a_pouch` | only senders' parcels need one | a parcel of the crew's needed none |
| `the_seal_stops_…`, `those_who_spoil_a_rescue_through_kings_…` | any subset passes | members had a result, and a wrong one |
| `the_senders_leave_once_they_have_sent_their_pieces` | they overhear the sums, as at first | a panic, "mid > len" |
| node: `a_member_that_was_away_keeps_the_rest_of_a_load_…` | a load counts only while its first batch is current, as before | it held nothing |
| node: `a_load_that_arrives_late_does_not_cover_a_newer_sharing` | a load is committed whatever the store has, as before | "a sharing that the member signed for is gone" |

## What stayed green at first

- **Two versions of a solo proof** passed with no endorsement at all. The first members to notice the differing views stopped
  the others before t+1 on each side had opened. That is luck with the schedule, and no defence. The liar's two versions now
  arrive last and at once.
- **The forged wrong product** altered a value in a way that failed no dealer, so three checks could go unnoticed. It now
  alters a claim.
- **The thin sharing in an opening** was only required to finish, and it did. We suppose that the liar, an honest worker
  inside, missed a later roll call. The test now looks at what the same conductor chooses next.
- **Striking both sides** of a debt broke nothing, and rightly: a struck member is still called on when it is needed. What rule
  7 warns of is *barring* both, which is the change in the table.

The wiping tests read the process's own memory, so they run on Linux alone.
