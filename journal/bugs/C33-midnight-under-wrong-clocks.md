# C33. Clocks that were out by part of a day misdated the trips around midnight

- **Status.** Fixed for the first day of a spell of wrong clocks. The rest is part of [C29](C29-wrong-clocks-last.md).
- **Found by.** A test of the core, on real nodes whose clocks were five hours out for a minute across the true midnight.
- **How it showed.** Once the clocks were right, the trips on both sides of midnight had one `saved_at`.
- **Cause.** The state had only each batch's day. A correction could move a day, but not cut one in two.
- **Fix.** After a jump of the date the state notes the position at each quarter of an hour, for a day, or for as long as the jump was if that is less. A correction moves the middle of the quarter.
  That is exact for a wrong time zone, and otherwise within eight minutes, where an error under ten is not noticed at all.
- **A trap.** If the clocks are put right during an outage, the step back understates their error. Moving noon had forgiven up to twelve hours of that, and moving a quarter would not.
  So the error is taken for whole days if that fits between the lengths of the two jumps.
  A test of this fix showed that to be wrong for clocks that come out of an outage 13 hours fast. An error that may be a time zone is now taken as it is.
- **Test.** `midnight_falls_in_its_true_place_though_clocks_were_out_by_part_of_a_day`, in the ledger's `dating.rs`.
- **Cost.** Ten bytes of state for each such quarter that takes a position: 1 kB at most for a jump or an outage of a day.
