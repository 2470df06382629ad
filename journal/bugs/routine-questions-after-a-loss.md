# No edition got its routine questions once any batch had been given up

**Status:** fixed

**Found by.** A reading of the code against the promises, at 49f3c0c.

**How it showed.** By reading: after `group exclude --lost`, no routine request was ever due again.

**Cause.** Routine requests never said `without_lost`, which every job must after a loss.

**Fix.** Under rules 3 they say so where their edition needs it. Their answers list what is lost.

**Test.** `an_edition_gets_its_routine_questions_after_a_loss` in the ledger's `exclusions.rs`.

**Cost.** A change of the rules.
