# Every column is used, or asked about

**The problem.** Of 25 small files of the kinds that drivers keep, one was read rightly. Twelve were saved wrongly with exit 0: $4 of tips
for $9, $15 of pay for $12, 900 seconds for 1,500, a declined offer as a trip. A real table of 15 shifts and 114 deliveries was saved as 15
trips. Most had one cause. The importer looked for a column for each field, and never at the columns that were left over.

| Option | Outcome |
| --- | --- |
| Know more headings | It would mend those 25, and the next driver's "Prop 22" would be dropped as before. Some were added, only to save questions. |
| Ask about every column that is left over | Safe, but two public Lyft logs (Spoted21/lyft, liebscher/lyft) would get 5 and 18 questions. Whoever is asked 18 ignores all 18. |
| Ask where a heading mentions money or time | The same hole as the first. Not built. |
| Add whatever looks like money | It counts twice a column that the pay includes, and counts tolls. Not built. |
| **Ask about all numbers and times, unless they are known not to matter** | Those logs get 3 questions each. A gap in the lists now costs a question, and not a wrong figure. |

All 25 are now right, and none of them needs a question about a column.

## Decisions

- **The cells count as much as the heading.** "Dropoff" may hold streets, and "Batch" a number or a batch's pay.
- **The file's own arithmetic answers questions.** Cash tips and peak pay are added unasked only if every row's total bears that out.
  A time is passed over only if it lies between the start and the end, and a length only if there is room for it there.
- **A total that differs stops the file,** and not just its row. The cause is usually a column that is wrong in every row, and leaving out
  the rows that show it would keep the trips without tips. It may differ by ignored columns, since totals often include tolls.
- **Shifts.** A column that counts trips settles it. Length alone does not, so a usual row of 90 minutes is asked about. That limit is my
  judgement, and was not fitted to data.
- **A city's state is not stripped.** "Portland, ME" is not the listed Portland. Each of the 32 real cities has its own state in `names.json`.
- **Argyle.** Its sandbox data (DSACMS/iv-cbv-payroll) showed what the schema did not: the employer is "Lyft Driver", which no charter
  lists; `income.other` is part of the total; and its sums can be a cent off. I found nothing that says whether other income is pay, so it is asked.
- **An odd trip is pointed out, and not left out.** It was read just as it was written, and only its driver knows.

## Wrong guesses

- I let any column of clock times be excused as a length. "10:00", an offer's time, then passed as ten minutes within the trip, and the
  eight minutes before the pickup were lost unasked. A new case caught it. Only a column that is headed as a length is now tried as one.
- I took "hourly" and "per mile" for rates wherever they stood. "Hourly guarantee" and "Per minute" are parts of the pay.

## Checks and cost

Four samples were rewritten in 246 ways, as spreadsheets and people save them. None gave a wrong value: each was read alike, or was refused, or had
the changed row listed. Exponents, spreadsheets' serial dates and full-width digits are not read. Times that are rewritten to another offset
are taken as that wall clock, as the format says.

A table of 2,000 rows took 0.41 s of CPU, and one of 20,000 took 4.0 s, most of it in `regex-lite`. A real Uber export gave the same 1,833 trips as before,
in 0.45 s against 0.48. Each is one run on a busy machine.

Somebody who had not seen the code then wrote 115 files, and nine were misread without a word: four whose rows counted two or three orders, two statuses in
Portuguese or in initials, "3 dollar cash tip" in a note, "Rating reward", and a 1 under "Tip?". One harmless word had excused a whole heading, and now only known words
may follow it. I weighed asking about every column of a few distinct words, which would catch a status in any language, and about any file with one hour-long row a day.
Both would question many clean files, so neither is done. `load` judges its extra columns by heading and value, so that `status` all `completed` still loads.

The rewrite had also hidden the page's question of the time zone, for an export that lacks nothing else: the device's zone was taken unseen. No shared case could
show that, since they give their answers without the page. `make check-exports` found it on its first run. With that mended, it passed on 50 nodes in two committees of 22, with a
debug build on nine busy cores: 108 drivers, 22 of them on the page, saved 2,761 trips in 100 s, while one member was killed and 1,963 reads of another failed. Three
cities' medians equalled DuckDB's, and a regression was within a billionth of statsmodels's. The files' layouts are real, and their values made up.

Still unseen: shifts of under 90 minutes that nothing counts or calls so, a status in words that no list has, a whole file of afternoon times without PM, and pay that is before a commission which no column gives.
