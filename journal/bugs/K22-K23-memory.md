# K22, K23. A node's memory has no bound

**Status:** partly fixed: K23 is, and K22 is open

**K23.** A driver with a logbook in each of 512 cities made an attempt of 200,000 rows. That is [H2](H2-W2a-many-logbooks.md), whose fix closes a driver's slots a few at a time. Its tests have fewer cities.

**K22.** At full size two committees reached 2 GB, and that run has not been traced. Three causes have been found and bounded since: [H1](H1-kept-sums.md), H2 and [W2b](W2b-second-pass.md).
One more is known, and no fix has been tried: results that are made again are kept beside the first. `open_bugs` in `node/src/jobs/slot.rs` shows it.
