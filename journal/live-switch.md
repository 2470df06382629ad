# Changing programs with nobody at the keyboard

**The problem.** [The rules](upgrades.md) could be switched at one position, but 800 volunteers had to restart at about one time for it.

## At which block

- *The last block of a council's term,* which was the plan. The old program would have to know where its rules end, and the step from the first release would still need a way of its own. Not built.
- *Agree on a time, and then do what a restart by hand does.* Built. The old rules only carry a proposal, who is ready, and a time. The entry that changes the rules is the same in both cases.
  What this gives up: a new release cannot count on an empty folder for the council's engine.

Changing at the arming block itself would be simpler still. But the councillors would be gone before their followers had that block, so there are 20 s of notice.

## Who must be ready

Our first rule wanted the whole council, so that liars who only said that they were ready could never stop the log. It failed on paper twice. With 90% of nodes ready, all 31 councillors are
4% of the time. And one silent liar would force the groups to name a time, which checks nothing. Four fifths of the council leaves 13% of it to liars before the pause lasts until late nodes install.

The plan also had draws take only ready nodes. Liars are always ready, so at 80% that raises their share of seats by a quarter. Not built.

## Which program runs

- *The node copies itself into its folder.* That needs no package, but a reboot just after an install would find no copy, and the service would run what it can write.
- *The package keeps the old one as `ledgerline-rules-N`,* and the new one starts it while the folder's format is old. Built.

A refusal of a link's version is not signed. So a node that takes it for a missed switch keeps that only in its environment: after a restart it goes by its folder again.

## The council's wait

A council that restarts from its disks waits for 2t+1 of every committee, in case the disks are old. By the plan's estimate that takes 95% of nodes on time, at 55 committees of 13.
A member now skips the wait if the previous release had a block on the disk within 15 s of handing it over.

## Rehearsing rules 3

A second build would have cost CI about 30 CPU-minutes. So the number is read at run time, the versions of links and folders follow from it, and the lab's program can raise it by one.
The test has ten nodes and a committee of seven under load: one goes back to the old program, one restarts before the switch, one sleeps through it, and two install late.

## By hand, from the first release's real program

Seven nodes on a busy machine. Five had the groups' file, one only the new program, and one nothing. The last old receipt and the first new one were 9.4 s apart, and the other two followed by themselves.

The first try stood still, since we had given the nodes a petition with three signatures where it took four. A node cannot check that before the switch, as it cannot read the old program's log.
So the file for volunteers is now another, which only the last signature makes.
