# OT7. After a failed switch the old program could not be put back

**Status:** fixed

**Found by.** A test of upgrades.

**How it showed.** Two of four nodes had installed at the groups' time, so neither half had a quorum. The log kept its rules, and yet the old program refused both folders. The network stayed down until others installed.

**Cause.** A councillor raised its folder's format when the upgrade reached its pool. Its own node posts that once its last block is fresh, and the old program's last block was. So it shut the old program out all by itself.

**Fix.** The format is raised just before the seat proposes or votes for a block with the upgrade, which is the first step that the old program must not follow. A seat does neither until a quorum of its own release has answered it.

| Option | Outcome |
| --- | --- |
| Post the upgrade only after a block that the new programs made | It was the first idea. But the petition is public, so any client could still put it in one councillor's pool |
| Have the new program go back by itself | The old one reads the time on its disk, and hands the folder back before it has heard of a later one |
| **Raise at the vote** | Chosen. `is_rubbish` also loses its side effect |

**What is left.** A node that changed alone, while the rest went on, needs its volunteer to put the old program back until it has caught up. The guide says so.

**Test.** `folders_stay_open_to_the_previous_release_until_a_quorum_of_the_council_has_changed`, in `network/upgrades/previous.rs`.

**Cost.** While the log has earlier rules, a councillor decodes each entry once more before it votes.
