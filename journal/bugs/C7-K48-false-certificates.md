# C7, K48. A relay could fill a node's memory and disk with false certificates

**Status:** fixed

**Found by.** The review of the council at db05a7c (C7). The project had already admitted K48.

**How it showed.** 30 genuine blocks, some with 30 MB of rubbish for a certificate, left a node with 303 MB in `log/blocks`, which it could not serve.

**Cause.** Only the last certificate of a run of blocks was checked. The others were kept and passed on as they came.

**Fix.** A node checks every certificate. A client, which keeps no block, checks the first and the last. A genuine certificate cannot be padded with the headers
of later terms, and an update's size counts whole blocks. Any later block's finalization makes a genuine certificate too, so a node takes none that leads through over 64 headers. The council's
own have at most 16, unless no member has a finalization for a long run of blocks. A relay that has such a one sends a snapshot instead.

**Tests.** `a_relay_cannot_have_rubbish_kept_as_a_blocks_certificate` and `a_relay_cannot_pad_certificates_with_the_terms_own_headers` in `client/tests/blocks.rs`; `lying_relay::a_relay_cannot_fill_a_nodes_memory_and_disk_with_certificates`.

**Cost.** A signature check for each block while a node catches up or starts.

**Second reading.** It found the padding with headers of the same term, which is now bounded at 6 KB a block.
