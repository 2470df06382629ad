# M10. Six lies that honest members detect name nobody

**Status:** fixed. The inquest below has since been replaced, for [M13](M13-inquest-without-a-quorum.md).

**Found by.** The review of the committee's protocols at db05a7c.

**How it showed.** In the simulator: a share outside the field; a king that spoils a product, or a transfer, and falls silent once the gap is open; one that hides its lie in a piece
and will not show it; one that spoils a rescue; and a dealer that signs for a ciphertext with no parcel in it.

**Cause.** Accounts were dealt only after the gap was opened, and by the whole crew. Only a piece's receiver was asked for it. A rescue through kings had no gap. A misshapen
note counted as silence, and a member could not show what it had decrypted.

**Fix.**

- Accounts are dealt before the gap is opened, in a step that was there already. An inquest then needs only openings, and names all whose accounts are amiss.
- Either end shows a disputed piece. A sender that has left does so on t+1 summonses under epoch keys, so those who take a released committee's seats get nothing.
  A node that differs with itself is named at once, or it would hide every lie in its own piece.
- A rescue through kings is a transfer through kings, and then the seal's test. A rescue by dealing compares its senders if there are more than 2t+1.
- A step's purpose and length are hashed into the view that its notes are signed under. So a misshapen note convicts its signer, with no witnesses.
- A handover is encrypted to a key for that parcel alone, whose secret the member publishes.

The four arguments that some lies cannot be named were checked, and are in [the protocol](../../docs/design/protocol.md#lies-that-nobody-can-be-named-for), with two more: what
is unsigned, which covers gateways, and a view that nobody shares. The argument about rescues holds only where no 2t+1 senders agree, which led to the comparison above.

**Tests.** `attacks/unnamed.rs`, and the silent liars of `attacks/{kings,transfers,rescues}.rs`. Against framing, `a_bad_note_cannot_be_forged` and `a_bad_handover_cannot_be_forged`. Against leaks,
`a_witness_cannot_have_a_slow_members_parcel_sent_…`, and `tests/privacy`. On processes, the `garbler` and the `scribbler` of `network/liars.rs`.

At first a rescue from t+1 senders that named one of them was no longer inconclusive, so its leader went on with the same few until the errand ran out of time.
`with_four_honest_members_and_two_liars_…` showed that, and `a_rescue_from_the_fewest_senders_is_inconclusive_…` holds the fix.

Tests that expected nobody to be named now expect the liar. The seal's own test, which a wrong sum no longer reaches, is held by a sender's wrong shares.

**Cost.** Views, complaints, demands and waybills have new forms, and there are two new words, two kinds of evidence and the offence `bad-note`. Each proof after kings and each transfer
has a pass over the pieces, and the crew deal once more in a transfer. A rescue through kings has three more steps. A complaint costs a key and a signature for each parcel.
At 13 seats, products and transfers through kings send up to 1% more. Beside a dealt product in the same run, one through kings takes about a fifth more processor time, on a busy machine and across two kinds of build.

**Second reader.** Read it for framing, leaks and panics, and ran a deserter and a garbler among seven processes with crashes and handoffs. Only those two were named. On their advice a member now refuses to sign
a misshapen note of its own, and hears one exhibit from each sender.
