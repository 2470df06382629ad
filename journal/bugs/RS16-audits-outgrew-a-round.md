# RS16. D7b's fix made studies within the limits too large, and reviewers could sign for those

- **Status.** Fixed for studies. A lone table is open.
- **Found by.** A test of the clients, which asked both releases the same 508 questions. Five studies and one table were newly refused.
- **How it showed.** Three plain tables with 9,216 combinations and five amounts had "1050624 sums to take in one round". If 49f3c0c had taken that study, `review` gave no warning after the upgrade.
  The second signature admitted it, its home refused it, and it had used up the pool's new drivers.
- **Cause.** [D7b](D7b-lone-bonus.md) takes the audit's sums again for each amount, and did so in one round. The brief only planned a question, and did not try the engine's limits. `approve` tried nothing.
- **Fix.** A study's audit takes as many rounds as its passes need, and the home keeps the earlier sums unopened. The brief makes the job as its home would, and `approve` signs for none that cannot be made.
- **Not taken.** A higher limit on a round: its sums are one transfer, which every member holds once for each sender.
- **Left.** A lone table's audit shares its first round with the table's own sums, and its later rounds are numbered by the digits of its quantiles. As a study of one question it runs, without the trips that are held out.
  A study that is running at the switch is refused whole if rules 3 forbid one of its sums. To let it run would keep the leak, so the changelog says to let it end first.
- **Test.** `a_study_whose_audit_takes_several_rounds_withholds_just_the_rare_amounts`, the expected failure beside it, and `reviewers_are_told_why_a_question_that_an_earlier_release_took_would_be_refused`.
- **Cost.** A round for each million sums, or each thousand combinations of keys other than city, platform and service, over all passes. The home keeps up to 32 MB between them.
