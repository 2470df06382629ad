# O3. Formats changed and kept their versions, so the guide's upgrade stopped the log

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A network that ran on 89de8a28 was given a later program, as the volunteer's guide says. No node said that it had met another version. Council members could not read their
journals, or took their term's folder for damaged, and the log stopped. With the old program back, so were the log and all the trips.

**Cause.** The versions were raised once, early among these fixes. Later fixes changed entries, records, the state and the charter again, and nothing tied a number to a layout.

**Fix.** Folders and links are now version 5, charters 4 and exhibits 3. A test keeps a digest of every type that derives its encoding beside those numbers, so that a change to one fails until somebody has thought about them.
It cannot see an encoding that is written by hand, or a new meaning for the same bytes.

**Test.** `checks/tests/test_formats.py` fails with the old numbers. `a_folder_of_an_older_format_is_refused_and_left_untouched` now has a folder of version 4.

**Cost.** Networks of the earlier versions must be founded again. They could not be upgraded before either.
