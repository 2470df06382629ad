# Founding on separate machines, and changing who takes part

**The problem.** `local up` made every key in one process and told every node where the others were. A real cooperative has no
such person, and its members come and go.

**The charter is completed by each founder, not handed out.** It must name the council's key, which exists only after the
founders have met. One way is for them to send the key to a drafter, who sends back the charter; then each must check that the
key in it is theirs, and most would not. Instead the draft goes out first, and `node found` adds the key that it has just helped
to make. A drafter who hands out two drafts gets two charters with different names, and signatures under one are no good under
the other. What is left to people is to read the draft and compare one hash.

**A trial is a set of local networks.** We first thought of a separate set of commands to start and add nodes on other machines.
Giving each machine the folder of a local network that happens to hold only its own nodes needed none: `local start`, `add` and
`down` work as they were. The council's key is made on the writer's loopback interface and the addresses are changed afterwards,
which works because a share names members and not places.

**A revoked node is a leaving node.** The other choice was to treat it as absent at once. But a group holds a seat on nearly
every committee, so expelling one would have cost every partition a holder in the same moment, and one vacancy is not repaired
until the epoch ends. Leaving already starts a handoff at one vacancy, and lets an honest node help with it. The price is that a
revoked node goes on taking part until then, as one of the t that are allowed for.

**Nothing can be undone.** With an undo, an old petition could be replayed, and resolutions would need serial numbers that
signers agree on beforehand. New keys are cheap.

**A group withdraws only its own vouch.** The first sketch had one set of revoked keys. But anybody's key can be vouched for as
an analyst without consent, so one group could have vouched for a rival's key and then revoked it. One gap of this kind is left:
a node's contact does not name its group, so a group that relays a node's very first entry could put its own vouch on it, and
revoke it later. That node's volunteer would see it on the status page, and need a new key.

**Limits make a node step aside, at 80%.** Stopping at a monthly cap would make nodes vanish together near each month's end,
which is the storm that loses data. We guessed the 80%; it has not been tuned.

**A decree carries its own roll of groups.** Whoever checks one may have nothing but the charter, so at first it took a majority of
the *founding* groups, expelled or not. Now the state keeps each admission and expulsion with its signatures, and a decree brings
them along. Demanding both majorities would have needed no such chain, but would have left the expelled a veto over recovery.
