# RS13, RS14. False reasons for withholding, and a job that could run twice

- **Status.** Fixed. What the log keeps or refuses is under rules 3.
- **Found by.** A test of the fixes of RS4, RS7 and RS9 (RS14), and a reading of those and of RS8 (RS13).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After an hour and 256 jobs, `since` became null, and a small city had "too few new drivers". Two exhibits of one job verified to different words. | Both came from the list of recent jobs. | The state keeps `since` for each version that has an answer. Small cities go by the version's position. |
| An answer that `HAVING` emptied was called used up, and a version with superseded figures was advised. | No rows was taken for no published cell. | The table says whether every cell is withheld. The search stops at any answer that had one. |
| A city with 30 new drivers that `WHERE` ruled out had "too few". | Outputs do not tell an empty cell from a thin one. | The plan does: `withheld_unasked`. Such cells stay in `withheld`, for programs that read it. |
| A regression, or a cell with small cities and others, had only too few new drivers. | Only cells wholly of small cities had that reason. | Both say that those did not count. |
| By reading, and then in the ledger's rules: after a decree with `--unpledged`, an approved job could get a second version and answer. | Its admission was dropped, and its signatures were kept, or could be sent again. | The decree refuses reviewed jobs that have no version, and the log takes no such request from before it. |

- **Not chosen.** `since` in the public history would keep the state from growing, but every reader of an outcome, and the exhibit, would need a second record.
  Voiding only the signatures cannot work, since one that is sent again is the same bytes as a new one.
- **Test.** The last of `rules/small_cities.rs`, one in `rules/forgetting.rs`, the last two of `query/tests/answers.rs`, and two in `web/test/agreement.test.ts`.
- **Cost.** 16 bytes of state for good, for each approved job that is answered. After such a decree, questions that waited for review must be asked again.
- **Left.** An approved job that earlier rules had forgotten has no `since`, and says "new drivers" even if all were. A cell that only an `OR` of conditions on amounts rules out is still listed as thin.
