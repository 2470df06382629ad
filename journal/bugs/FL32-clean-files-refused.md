# FL32. Clean files were refused

**Status:** fixed

**Found by.** A test of the rewritten importers against release 49f3c0c.

**How it showed.** `load` refused columns such as `trips_completed=152`, `language=fr` and `qa_check=passed`. `contribute` took a long remark below the trips for the headings.

**Cause.** Only times were excused under a heading with a word of status, and any word that spells a currency counted as one. The search for headings no longer stopped at figures.

**Fix.** Counts, lengths, dates, passed checks and remarks are no statuses, and everyday words are no currencies. A line of words is headings only if figures follow it. Mending the search alone was not enough: the remark was then refused as the headings of a second table. A figure or a yes that every row has as its status sets none apart, and passes. Argyle's batches of three or four are asked about, and no longer refused. Text that is not UTF-8 is still refused in a further column, as it is meant to be, and the message now names `--ignore`.

**Test.** `an_extra_column_that_only_resembles_a_status_or_a_currency_does_no_harm` and the case "a long line of words below the trips is not their headings", which failed first. So did "Argyle's batches of three are trips if their driver says so".

**Cost.** A currency that is also a word, such as `try`, is noticed only as a code in capitals or in a column that is otherwise known for currencies.
