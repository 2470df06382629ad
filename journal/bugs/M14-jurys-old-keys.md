# M14. The signing keys of a jury could get an honest node named

- **Status.** Fixed, under rules 3.
- **Found by.** A reading of the committees' protocols at 49f3c0c, and then the lab's new `perjurer`.
- **How it showed.** On four real nodes, one liar with one honest fellow's signing key had the log name a third for a wrong product, with no evidence. Without that key it was refused.
- **Cause.** Jurors signed with their signing keys, which outlive every tenure. Liars who take one node after another, and never have more than t seats at once, can gather t+1 of a jury's. [M12](M12-old-keys-name-a-node.md) had closed that for notes alone.
- **Fix.** A juror's `Oath` is signed with the epoch key of its present seat too. The old form counts only under the old rules, and the new one is rubbish under those.
  A date would not help, since whoever has the keys can sign any. The signing key stays, so that `recheck` can tell who swore after the state has forgotten the jury.
- **Tests.** `a_liar_with_the_signing_keys_of_a_jury_names_nobody` in `network/liars.rs`, and `a_jurys_signing_keys_and_the_keys_of_its_earlier_seats_name_nobody` in `rules/verdicts.rs`.
- **Cost.** 96 bytes and one more check for each juror. A member that has lost its seat's key cannot swear.
- **What it does not cover.** By reading, a stolen signing key can still answer a muster in its node's place. That is a seat, and counts among the t until the node's group withdraws its vouch.
