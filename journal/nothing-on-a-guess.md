# Nothing in a driver's file is saved on a guess

**The problem.** Each test of the importer found about twenty new ways to save a wrong trip with exit 0. The last saved $25.50 an hour as $143.89, and Uber's rides as Lyft's.
Several came with [asking fewer questions](fewer-questions.md). The finds had four causes between them:

| Cause | Finds |
| --- | --- |
| The file was repaired when it was opened, and the driver was heard afterwards, one answer at a time. Some repairs had an undo, and others none | FI6, FI7, FI14 |
| A repair that supplied a value told nobody | FI1, FI3, FI4, FI5, FI8, FI11, PG48, AS6, UL3 |
| A cell that was set aside was never looked at again | FI2, FI9, FI10, FI12, FI13 |
| The checks ran before the last repair | FI1 |

## The design

| Option | Outcome |
| --- | --- |
| A patch for each find | Done in each earlier round. |
| Delete carrying down and sharing time | Not built. A date on each day's first row is how many people keep notes, and stacked orders would count their minutes twice again. |
| Give each repair an undo, as `take_back` did for dates | Not built. Each answer would have to know every repair that had read its cell. |
| **Start every reading from the file as written** | Chosen. `Opened::hear` takes all the answers at once. A corrected cell goes in before totals or decimal marks are looked for. `tell`, `correct`, `ignore` and the undo are gone. |
| A question of its own for each repair, as `next_day` has | Not built. That one has its own code in the importer, the command and the page. |
| **One gate, `Consent::allows`** | Chosen. Unanswered, it lets the repair go ahead and notes the row, so the driver can be shown the very trip. `Reading::vet` gives out no trips while a noted row is among them. The ten questions share one function in the command, and one component. |

The questions come in a fixed order, with rows in doubt before shared time. An answer that lists rows is a no for the rest, so no later answer may add a row to an earlier question.

## Where the rule stops

- **A date that heads one unbroken shift is not asked about.** I began with a question for every carried date. But four of the plain files that the finds were measured against have such dates, and must go in as they are.
  [What is asked, and what cannot be](bugs/FI5-a-day-that-nothing-marks.md), was settled later.
- **An app's own record of a handover shares its time unasked,** up to 5 minutes. Both of its times are the app's, so nothing is guessed, and every real export would be asked otherwise.
  Notes had 2 minutes too, and now ask about any overlap, since a driver's times may just be wrong. Leaving such overlaps uncut would count them twice. Both real tables of Lyft rides were asked already, for longer ones. The notes of `checks/exports`, whose offers come up to 100 s early, now need the answer.
- **An app's export may still lose a few rows that are only listed.** A real export of 1,898 rides has nine that cannot be matched to a payment.
- **Money that equals a sum** passes only beside a word such as "total". At first any such amount did. The seeded test drew "Cash tips on top: $8" above tips that came to $8.
- **The driver's zone against their row's city.** At first the city won for every time with an offset. That overruled a driver who gave a zone for times in UTC, in one city, and `web/test/overlaps.test.ts` has that case. Now it wins if the time names a place, or the file has several zones.

## The test

`web/test/guessing.test.ts` writes known trips in random column orders and habits, with one of 20 traps. The result must be those trips or none, and for plain habits and the ten traps that an answer settles it must be the trips.
With the importer of e3dd2c2e, 19 traps gave a wrong trip, a mixture of plain habits was refused, and the test of memory failed. The twentieth carries an app down rightly, and is there so that a refusal fails.

Four samples were rewritten in 230 ways. None was misread. One lost a row of Argyle's whose app was spelt in wide letters, and listed it. An empty line within a day whose date is carried is now a question.

## Real exports

The three [public exports of Uber's](real-exports.md) give the same output before and after, line for line. The one from Lausanne did not at first: its `courier_commission_rate` was taken for money that the driver had added.

## Cost

One run each of `contribute --dry-run` on a busy machine, under a cap of 2 GB. The old program is a release build, and the new one the optimised dev build.

| Notes | Before | After |
| --- | --- | --- |
| 200 rows | 0.04 s, 32 MB | 0.04 s, 36 MB |
| 20,000 | 0.35 s, 53 MB | 0.41 s, 56 MB |
| 200,000 | 3.8 s, 252 MB | 4.1 s, 213 MB |
| the same, with ranges and carried dates | 5.8 s, 280 MB | 6.8 s, 243 MB |
| the same, with 994 empty headings | out of memory | 4.3 s, 214 MB |
| 90,000, each with 994 empty cells | out of memory | 4.4 s, 382 MB |
| 100,000 in JSON, with 990 names among them | out of memory | 2.9 s, 243 MB |

The page's importer, in Node.js, best of three:

| File | First reading | Each further answer | Memory |
| --- | --- | --- | --- |
| notes, 200 rows | 63 ms, and now 63 | 7, and now 11 | 5 MB, and now 6 |
| notes, 20,000 | 663, and now 778 | 365, and now 529 | 26, and now 35 |
| Uber's zip, 20,000 | 772, and now 828 | 351, and now 288 | 66, and now 65 |

Each answer now shapes the table again, which is that rise. The module grew from 4.26 MB to 4.43.

**That rise, later.** Timed by turns, each further answer took 1.6 to 2 times as long as in the fourth release. Keeping the shaped table between answers was not tried, since that is how corrections came too late before.
A profile showed the same texts parsed again and again. An offset is now sought only in a time that can have one, a date that its day's rows repeat is read once, and a time in figures skips the rewriting. These were not timed apart.

| Notes of 20,000 rows | The fourth release | Before | After |
| --- | --- | --- | --- |
| the page's importer, a further answer (median of five, load 40 to 140) | 285 to 361 ms | 473 | 259 to 302 |
| the same, with ranges and carried dates | 288 to 364 | 563 | 346 to 413 |
| the command's `--dry-run` (processor time, three runs) | 0.49 to 0.50 s | 0.56 to 0.57 | 0.41 to 0.42 |

The last two figures of the command are the dev build's. With 200,000 rows it takes 4.5 s and 211 MB, for 5.2 s and 262. With 200 rows, and with a real export of Uber's, the releases are level.
Three files of real exports and a real table of notes were rewritten in 289 ways. None was misread. Three that changed one line's currency lost that ride, and listed it.
