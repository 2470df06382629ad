# L16, K38. A node could not be restored from `identity.key`

**Status:** fixed

**Found by.** The review of keeping at db05a7c (L16). The project had already admitted K38.

**How it showed.** In a folder with only that file, `node init` refused because the file was there, and `node run` because `format` was not.

**Cause.** `Folder::create` always made a key.

**Fix.** It keeps one that is there, and refuses only a folder that holds a node. The volunteer's guide gives the steps.

**Test.** `volunteering::a_node_is_restored_from_its_identity_key_alone`.

**Cost.** None.

**Second reader.** Found that a folder with old data and no `format` would be stamped with today's. That is refused too.
