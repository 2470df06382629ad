# Randomness made ahead of time

**The problem.** The home of a median by city makes about 6,000 comparisons, each with a mask of 64 random bits. That is the
same for a thousand trips as for forty million, and all of it is on the researcher's wait: the partitions are idle meanwhile.
On 15 nodes with 150,000 trips, the home took 0.5 to 0.8 s of each of the four rounds.

## Options

| Option | Why not, or why |
| --- | --- |
| shorter masks, hiding statistically | the field has 64 bits, so a 27-bit count would get about 35 bits of cover; and a liar's part of the mask would need a range proof |
| lots numbered by the job that will use them | a regression would waste a median's worth |
| lots on disk | an old disk could bring a spent lot back, and there would be more to erase |
| **a shelf in memory for each round, refilled when no job is running** | chosen |

Only the last was built. A lot is the result of an ordinary task and the input of another, so naming, blame and proof come for
free. It cannot be cloned, and leaves the shelf when an attempt starts with it. With no lot, masks are made on the spot.

## What it costs elsewhere

- **More work in all, not less.** A lot is sized for every city, at four probes each, and what a round leaves over is thrown
  away. Refilling four shelves for 512 cities moves about 1 GB and takes about 7 CPU-seconds, however few cities were
  published. The benchmark reports that apart, as what the nodes use after a job.
- A lot is used only if every member who holds the other inputs has it too. So one liar can deny the stock, and a restarted
  member has its committee make all four lots again.
- A new committee starts with empty shelves. Filling them at once took a small handoff from 48 to 54.5 elements for each one
  stored, and failed its test. Now it waits for Release, and for a first job ever to have been asked.
- Under an unbroken stream of jobs nothing is refilled, and only the oldest job at a home may draw on it.

## Random sharings for kings

A median takes about nine a row, which is 50 MB a member at full size. An idle node has 40 MB, so these go on disk, in files with no
name, each lot under a key that is only in memory. A copy of the disk is then worthless, and a restart loses the stock, as it must.

The hard part is that many chunks draw at once, each under its own conductor, with no agreement between them.

| Option | Why not, or why |
| --- | --- |
| offer every lot, and let conductors pick | two pick the same, and both attempts stall; and each roll call lists a thousand names |
| give each conductor lots of its own | a thirteenth of the stock each, though turns are uneven |
| reserve the next lots that the member has | one missing crate shifts that member for the rest of the job (seen on paper, before it ran) |
| **reserve by position in the rack, holes included** | chosen: a missing crate costs only its own chunks their stock |

The forecast is the most that jobs have asked for between two idle spells, fading by a quarter each time; at least one median's
worth, and at most 256 MB. A chunk wastes half a lot, about a tenth. One member that lacks a lot, or says so, denies it to all: the
chunk then makes its own, for 116 bytes a product more. With a million trips, refilling both kinds after a median sent 2,100 bytes a
trip and took under 4 s.

## Since then

Products no longer [need a stock](kings-who-deal.md), so only the home's masks are left. They are a tenth of a median's work in one
committee, and so are now made whenever the public record has grown, whatever is running. That ends their starvation without a scheduler.
