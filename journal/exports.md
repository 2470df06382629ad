# Reading apps' exports

**The problem.** The page and `contribute` must turn one file into the very same trips. A tag has a hash of every field, so with a cent
or a metre of difference a trip would seem to have [changed](bugs/E4-K10-K11-trips-count-twice.md).

A reader for each app in each language would be eight readers, with a driver's own mapping. Instead each language has one, and a
format is a *recipe* in JSON that both load. A driver's mapping is a recipe too. The fixtures' expected trips and reasons were
written by hand, and both readers must give them.

- **No floats.** 11.335 dollars is 1134 cents in both, by whole-number arithmetic on the digits.
- **Uber's false Z.** The offset is the local time less the UTC time, which needs no table of zones. Argyle gives only UTC and a
  zone's name, so there the Rust reader's table and the browser's could differ, for a zone whose rules have just changed.
- **Cities are never guessed.** Matching by prefix would have read "New York City" well, and put Portland, Maine in Oregon. The
  driver is asked.
- **Ledgerline's own columns stay strict** in `contribute`, as in `load`: a bad row there is a fault in whatever wrote the file.
  An app's export always has cancelled trips, so its rows are listed and left out.

What the first recipe for Uber got wrong, and what took its place, is in [real-exports.md](real-exports.md).
