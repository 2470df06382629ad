# CR1. A `contribute` that was cut off sent a withdrawn file again

**Status:** fixed

**Found by.** A test of clients that are cut off.

**How it showed.** A phone lost its signal as its upload was saved. Its driver withdrew from another device, and the committee was handed over. The phone came back and uploaded the file again. A decree did the same, and the page needed neither.

**Cause.** The command knew its own upload by a local variable of one attempt with one committee. The page never asked whether its upload had gone.

**Fix.** A contribution keeps its drafts through every new attempt, and finds them in the chain by their links. The nonce would not do, since it is forgotten with the tags. A page stops if the upload that took its number is gone.

**Test.** `a_sender_that_begins_again_after_a_decree_does_not_send_a_withdrawn_file` in `network/racing.rs`, and "a file that is withdrawn before its page hears that it is saved is not sent again". Both failed first.

**Cost.** A draft's trips stay in memory until the receipt. `new_trips` now counts an upload that was saved before a handoff too.
