# What the driver's page gives back

**The problem.** A driver gave their pay and got a receipt, and a list of SQL. What they want to know is whether they are underpaid.

- **Their city's figure, without naming the city.** Asking for one row would tell a gateway the one thing that headers hide. The whole
  table is a few kilobytes, so every page fetches it, by a function that is never given a trip. The test compares what the page asks
  for two cities' files. The list of the latest twenty questions would not do to find it: at 300 jobs a day that is under two hours.
  So testimony can now search the same stretch of history for a piece of SQL.
- **Like with like.** Only the unfiltered median over trips is used, beside the median of the driver's own trips. Their total pay over
  their total time is the better number to live by, and is shown too, but it is not what the pool published.
- **Titles come from the SQL.** Letting analysts write them would need a new field in the log, in every language, and could mislead.
  A few patterns cover the usual questions. A filter that cannot be put in words is owned up to, and anything else gets no title.
- **The English text is the key** of a translation, as with gettext, so the code reads as before, and a missing text falls back.
  ICU's message format would be a second large library on a page for poor links; `Intl` already has the plural rules.
- **A withdrawal ends on testimony,** never on the gateway's 200. The device then remembers how many uploads are gone. Otherwise members
  who were a moment behind could vouch for the old ones, and a corrected file would be taken for saved. At first a gateway that dropped
  the entry left the page saying "Taking them back…" for ever, since each answer from the committee cleared the trouble.
