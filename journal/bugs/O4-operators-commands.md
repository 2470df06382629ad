# O4. Four ways in which the operator's commands said what was not so

**Status:** fixed

**Found by.** A tester of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Once the folder of a node that had left was deleted, `local` listed, started and stopped none of the later ones, and `local add` failed. | It counted up to the first missing index. | It lists the folder. | `local::a_deleted_folder_hides_no_other_node` |
| `group admit` of an expelled key said "It is carried out". | The log called it repeated, which counts as success. | The log says that the key is expelled. | `an_expelled_group_loses_its_nodes_its_analysts_and_its_vote_for_good` |
| `node found` and `recover` ignored `--timeout`, and the first printed a bare key under `--json`. | Neither looked at the options. | Both keep the timeout, and the key is the field `council_key`. | `founding::strangers_found_a_network_without_showing_each_other_a_secret`; none for `recover` |
| `charter draft` took one group's key five times, and promised the cap of five groups. | It counted the keys, and the log counts distinct ones. | It refuses them. | The same |

**Cost.** A script that read the bare key under `--json` must read the field.
