# Ideas for what was said to have no fix

A reading of the known issues at 49f3c0c gave an untested idea for eleven of the bugs of which the journal says that no fix is possible. One was built, and one had been already. The rest are answered by argument alone.

| Bug | Idea | What came of it |
| --- | --- | --- |
| [D13](bugs/D13-lost-trips-count-as-new.md) | keep pseudonyms outside their partition | Built, for pools of up to 1,024 drivers. |
| [U4](bugs/U4-own-columns-told-twice.md) | notice trips whose start, distance and pay match | That was there already. What is left differs in one of those too. |
| [C1](bugs/C1-C2-C3-K1-decree-drops-trips.md) | warn, and salvage when the committee returns | Nobody whom the groups can reach knows of the draw, so the warning would have to come with every decree. A committee that returns has only a dropped draw to show, and no deed from its givers, who were cut off. To believe that would let the council that the decree expelled add trips of its own. |
| [K17](bugs/K17-invented-trips.md) | bounds on what is plausible | They would refuse some true trips, and a liar would invent the best one that passes. |
| [C4](bugs/C4-relay-forks-a-follower.md) | keep every block's hash | It works, and is the unbounded state that the argument excludes: at four blocks a second, 4 GB a year. It guards only against a council with more than f faults. |
| [Q1](bugs/Q1-queues-outlast-the-bound.md) | refuse by the estimate | That trades a late answer for none, against P44. Estimates have been 0.45 to 2 times the real wait, so it would also refuse jobs that end in time, and admit some that do not. |
| [Q9a](bugs/Q9a-given-up-for-a-month.md) | reserve memory first | Attempts already wait for what they declare. A member gives up when that count is wrong, or other programs take the memory, and a reservation would rest on the same count. The month was cut to a day instead. |
| [K52](bugs/K49-K52-old-shares.md) | a key in a TPM, or a passphrase | A passphrase keeps a node down after a power cut until its owner is home. With a TPM a sound disk is lost with its board, against P2, and whoever has the whole machine has the key. Neither stops a volunteer who keeps an old disk. |
| [K51](bugs/K3-K51-unsafe-defaults.md) | an alarm on a long decline | Slower silencing outlasts any memory that ends, and one that does not end keeps the alarm on in a network that has shrunk. |
| [K54](bugs/K54-strangers-crowd-out.md) | an enrolment token in the first packet | That packet is in the clear, so the token could be copied, and would tie a driver to an address for anybody on the path. Any one driver could lend a token to the flood, and a reader of answers has none. |
| [K61](bugs/K61-smaller-promises.md) | meter strangers apart | The line's provider counts their bytes all the same, and a driver, an analyst or a lying fellow could use up the other allowance. |
