# RS17. `approve` signed for jobs that their home would refuse

- **Status.** Fixed.
- **Found by.** Reading the fix of [RS16](RS16-audits-outgrew-a-round.md).
- **How it showed.** `review` said not to approve a job whose class was false, or whose meaning an added city had changed. `approve` signed for the second with exit 0, and by reading for the first. Such a job is admitted, uses up the new drivers, and is then refused.
- **Cause.** A brief had three ways to say that a job cannot run, and `approve` looked at one.
- **Fix.** A changed meaning is a refusal like any other, and `review` and `approve` go by one `Brief::objection`.
- **Test.** `nothing_is_signed_for_a_false_class_or_for_a_meaning_that_an_added_city_has_changed`, in `crates/cli/tests/network/review.rs`.
  The attack in `checks/prying/signatures.py` now stops at `approve`, so this test also posts the signatures itself, and demands the home's refusal.
- **Cost.** Such a brief has the analyst's words and the reason, and no description. A city that is added after the last signature still costs a waiting job its edition.

**A lead that was no bug.** For a study that is refused in part, `result` exits with 3 and `verify` with 0. Both print the same answers and refusals, as `web/test/agreement.test.ts` now demands.
From `verify`, 3 means that the file proves nothing, so a script would take a true exhibit for a forged one. The guide now says so.
