# V7. `disk_gb` missed the files that have no name

- **Status.** Fixed.
- **Found by.** A reading of the design.
- **How it showed.** It was not run. By reading, a node with `disk_gb = 20` could use 25 GB and show 10.
- **Cause.** The meter walks the folder. Spilt results, uploads and masks are in files without names, so the room under the limit never shrank for them.
- **Fix.** `disk` keeps count of those files, by the blocks that they take, which also covers a disk that punches no holes. They count against the room under the limit, and on the status page.
  They do not make a node give up its seats, or one large job could unseat a committee.
- **Test.** `disk/src/nameless.rs`.
- **Cost.** Near its limit a node spills less, and keeps more in memory.
