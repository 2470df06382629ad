# Retiring archived rows

[Packs](packs.md) shrank old rows, but every seat still kept each upload's record, an entry in its index and a place in every handoff. Ten years would not fit, and packed rows counted
towards a partition's bound. So a partition now has a boundary, before which a member keeps nothing but the key table. [The manual](../docs/design/archive.md#retirement) has the rules.

## What stands for a retired batch

| Option | Why, or why not |
| --- | --- |
| A blank for each, as after a total loss | nothing to teach, but memory and the books grow for ever |
| Number the window from zero again | receipts, versions and exhibits name batches |
| **A hash of the history so far, and the key table** | chosen. The log's safeguards ask who holds `0..batches` as before, and get the table's holders for the retired ones. That is how packs did it |

The state has no batch's size and no earlier hash, so the entry carries the boundary whole. It is the same at every signer whichever later batches each has seen.

Retired batches stand on the *settled* table, and not on the newest. A new one comes with each object, and t of its 2t+1 signers may be liars who keep nothing. Standing on it would put
every retired trip in their hands, once an object. A settled table has been read back by a committee that was drawn afterwards. The price is that nothing retires before a Release.

## What changed from the design

- **Jobs.** Waiting until no job runs would starve retirement on a busy network. As with packs, a first entry announces the boundary, and only the jobs from before it are waited for.
- **Lost shares.** The design restored them as a pack. But a pack's directory has each upload's papers, and an object has none. So such an object is retired at once, which needs no new form of
  storage. It waits out restarts first: holders who are merely away look the same to the log.
- **Spoilt objects** are made again only while their shares can be had. Otherwise a storm that took a committee and some owners at once would turn their absence into a loss.
- **Drivers' figures** are not waited for. They belong to a row group, and go with it.
- **Every upload with trips has ciphertext**, so no condition asks for that. The comparison checks the listing against the window's records all the same.

## Dropped blocks

A decree with `--unpledged` can drop a retirement, its Release and later tables, so that the log wants shares and a table that nobody has.

| Option | Why, or why not |
| --- | --- |
| An entry by which the heirs adopt the later table | its accounts count uploads that the log has dropped, so every driver's numbering would need mending |
| **Cut the log's table out of the later one** | chosen. Keys keep their rows for good and each row has its own seal, so a member does it alone. The rest is a salvage and a forced retirement |

It covers only objects that the log has confirmed. For any other the heirs wait, and erase nothing.
