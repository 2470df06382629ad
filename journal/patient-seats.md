# Seat waits for a committee that is only behind

## The problem

[At full size](full-size-on-home-links.md#the-storm) a handoff took 33 minutes. Its committee was seated without the 200 batches that had been saved meanwhile, and with two vacancies.
So a third was drawn, and seated 14 s later with nothing. Every job then waited for all 1,112 batches to move again.

Seat asks for the batches from before the draw, but for none if fewer than 2t+1 sitting members hold all of those. That waiver is meant for a committee that has lost its quorum: it can save nothing, so its successor should begin at once.
But it also fired for one that was seconds from being whole. An unseated committee receives nothing more, so that made the lack permanent.

There is a second way in, which needs no long handoff. Members miss new batches all the time, and in the storm one partition had 5 full holders among 19. Any draw at such a moment would have emptied it.

## Could it lose trips?

Not by these steps. Only Release erases, and its signers must hold all that the released committee ever had, whatever Seat asked for. An outgoing committee goes on sending, and the batches with fewest holders move first.
The cost to safety was exposure: the old sharings were the only ones for one more handoff, with no top-ups. This is from reading the rules.

## What was chosen

- **The waiver does not apply while the sitting committee can catch up** (`can_catch_up`, under rules 4). That takes 2t+1 serving members that each hold over half, and no batch that is beyond rescue.
  A committee with less is no nearer than its successor, and filling both would halve the speed of each.
- **After a stuck handoff has been drawn again, the old rule holds.** Liars can claim a batch that cannot in fact be rescued. The successor could then never take its seat, and a dwindling committee would have to save the uploads. Rules 5 [narrowed that](bugs/H11b-unseated-after-a-redraw.md).
- **A repair waits for its last batches too,** for a grace period at most. Only a routine handoff did, in which the sitting committee lacks at most t/3. The wait takes nothing from safety, since those batches are moving meanwhile.

| `world --scenario loss-amid-top-up --committee 7 --trips 2000 --kbit 800 --seed 0` | The next committee sits |
| --- | --- |
| only the wait for the last batches | with none of the 9 batches |
| only the narrower waiver | without the 10 that came after its draw |
| both | with all but 4 at most |

Two tests of the rules had used the waiver as a means, by having two members lose one batch. They now lose three.

## Not built

| | Why |
| --- | --- |
| The log demands the later batches too | uploads never stop, so a Seat might never be due. It also leaves the second way in |
| No draw until the seated committee is whole | a liar could put off a repair |
| A time limit in place of the test of half | a storm can outlast any limit, and the fall is then as far as before |
