# Answers at once

With editions of an hour, a fresh median waits 30 minutes on average for its edition, and up to 90. Its computing is a small part of that. So a standard question
that must wait is first answered on the last common edition. [jobs.md](../docs/reference/jobs.md#interim-answers) has the rules.

## Where the interim answer comes from

| Option | Verdict |
| --- | --- |
| always a second job that names the last edition | It takes a whole job's time, and doubles the budget. Kept only for questions that nobody has asked |
| an answer in the log with the same text | An alias or an `ORDER BY` would miss it |
| an answer in the log whose plan opens the same | Chosen. The log holds outputs, not rows, so the asker's own plan finishes them. Plans are compared without their columns, order, `HAVING` and limit |
| cutting one city or one quantile out of a wider answer | Not built. It needs a map between two plans' cells, and a mistake in that is a wrong answer |

## Who asks the routine questions

| Option | Verdict |
| --- | --- |
| a job that always waits, so that editions come by themselves | Rejected. Each edition uses up its new drivers. In a small pool one would be made at every tenth upload, and no city would ever be shown. On a local network a load would be cut into editions of a second |
| the log adds the jobs as it makes an edition | Rejected. Editions are made at the end of a block, with no entry, so the jobs would have no signed request to list or export. They would also run beside the job that the edition was made for, and slow it |
| members ask under their own keys | Each would get an account and turns in the state for good, and a liar could cancel its own, or state a false weight |
| one key that everybody knows | Chosen. The log takes only the exact request that is due, once an edition, and no cancellation. Members wait until no job runs, for a twelfth of an edition at most |

They are asked even if an analyst has just had the same answer. Skipping that would need every member to read and plan the edition's questions, to save one idle median an hour.

## What was left out, or changed on the way

- `--version last` could make an edition if one is due. It does not: scripts rely on its naming an earlier answer's version, and on a small pool the new edition would withhold everything.
- The last figures of withheld cities were first a field of `done`. But the checker demands that `done` be the same from `query`, `result` and `verify`, and those figures depend on which jobs are still recent. They are an event of their own.
- A refused sum is not given its last published figure. Its interim answer is that, if it had to wait.

## Measured

On four local nodes with 30,000 trips, three times each, an interim median from the log took 0.05 to 0.07 s from Python, and 0.09 to 0.14 s from the command. It has not been timed on home links.

Python used to link the command, for one type that reads a network's folder, and so the node and Parquet too: 51 CPU-minutes. That type is now the client's, and the module is built at
`opt-level = 1`. A wheel from a git URL then took 21 CPU-minutes on an overloaded machine, and is 9 MB. The two changes were not timed apart. About 360 crates remain, since checking a block's certificate
takes the consensus library's types, and those bring its runtime. Installed in a new environment, the wheel ran the median and a regression.
