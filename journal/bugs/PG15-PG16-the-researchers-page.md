# PG15 and PG16. The researcher's page ignored a version, doubled a study and hid a mistake

- **Status.** Fixed.
- **Found by.** A test of the pages.
- **How it showed.** A study ignored what was under Version. A second press of "Run the study" left a first study open. At 1366×768 a mistake was told below the screen.
  "See its cost first" took a waiting job's card away, and SQL that began with `-- pay, ~2025` was taken for a formula.
- **Cause.** The version was the editor's own state. The page kept one question at a time, and one place for messages, below both forms.
- **Fix.** Both forms use the version. A study that its analyst already has open is rejoined. Messages stand under the button that was pressed, and scroll into view. A question that is only costed is kept apart.
  Comments are passed over. Lists say "Ended" where they called cancelled jobs "Finished".
- **Also.** The page looked without end for a job that the state had forgotten. After sixteen such replies it now says so, and gives the command that shows it.
- **Test.** `web/test/agreement.test.ts`, `research.test.ts` and `following.test.ts`.
- **Cost.** Three more calls before a study is sent.
