# Bugs

Each file says who found a bug, how it showed, its cause, its fix, the test that shows it, and what the fix cost. The [page of known issues](../../docs/reference/known-issues.md) sums up
those that are open, and [an earlier table](../earlier-figures.md#what-the-fixes-cost) times the fixes together.

## Open

- [K66. No one commit has passed every long check](K66-unrun-checks.md)
- [K74. Stallers slow the first job by more than three times](K74-stallers-slow-a-first-job.md)
- [P50. A node whose `data` had been emptied stays down until somebody came](P50-emptied-data.md)
- [K83. With epochs of seconds, packing may not end](K83-packing-and-short-epochs.md)
- [K82. In a large network jobs nearly always wait for a partition under repair](K82-repairs-slow-jobs.md)
- [N4, N5, N8, N10. What nothing in a file shows](N4-N5-N8-N10-what-no-file-shows.md)
- [AS7. The time zones are out of date](AS7-old-time-zones.md)
- [MD3. A withdrawal's notice loses its date in the archive](MD3-a-retired-notice-has-no-date.md)
- [PY2 to PY4. What the tests of links and of totals leave, and what they cost](PY2-PY4-what-the-test-of-links-leaves.md)
- [KA1. Jobs wait while pauses go round](KA1-pauses-that-go-round.md)
- [AR7, AR10. What was left open in the archive](AR7-AR10-left-open.md)
- [KA3. Restarts undo the repair of a large upload again and again](KA3-restarts-undo-a-large-batch.md)
- [UL10. The page's importer once ended in a memory fault](UL10-a-fault-in-a-trial-build.md)
- [UL21. The page waits for a member that has vanished](UL21-the-page-waits-for-the-vanished.md)
- [FS16. Nearly half of a scan's chunks are summed more than once](FS16-chunks-are-summed-again.md)
- [FS18. A total can take 4 to 9 s to go up the tree](FS18-totals-wait-in-the-tree.md)
- [FS19. A rescue's window stayed narrow for ten minutes](FS19-a-window-stays-narrow.md)
- [FS20. A rescued committee was short of full holders for 18 minutes](FS20-top-ups-after-a-rescue.md)

## Partly fixed

- [N12. The median driver with a count under a floor had no answer in five minutes](N12-median-driver-with-a-floor.md)
- [N17. Some traffic is not paced](N17-what-is-not-paced.md)
- [C26. After a decree, an analyst whose time ran out was told that trips could be given up](C26-lost-too-soon.md)
- [D7, D11, D12. An odd trip among regular ones, a large upload's average pay, and the city of a city's tenth driver](D11-D12-what-editions-leave.md)
- [C27. A damaged last block looks torn](C27-damaged-last-block.md)
- [D13. Trips that were lost and sent again counted as new](D13-lost-trips-count-as-new.md)
- [D14. Editions break the letter of P33, P35, P37 and P39](D14-editions-break-four-promises.md)
- [D15. Exclusions that changed nothing counted towards the ten](D15-exclusions-that-hide-nobody.md)
- [H1. One standard question takes every node past 4 GB](H1-kept-sums.md)
- [H8. One committee without its quorum stops every job until its partition has moved](H8-jobs-wait-for-a-rescue.md)
- [H10. On very narrow links a rescue is carried more than once](H10-rescue-carried-twice.md)
- [K2. The log stops when f+1 council disks are lost, and a member that was wiped with them could not pledge](K2-council-disks.md)
- [K17. A driver can invent trips](K17-invented-trips.md)
- [K20, K24. Some jobs cannot outlast their handoffs](K20-K24-jobs-and-handoffs.md)
- [K36. Draws and handoffs could be stopped within the rules](K36-obstruction.md)
- [K46. A quorum of any past council could forge the log for ever](K46-old-councils-forge.md)
- [K49, K52. Old shares outlast their tenure](K49-K52-old-shares.md)
- [K54. Strangers at many addresses can shut clients out](K54-strangers-crowd-out.md)
- [K55, K57. More lies that go unnamed](K55-K57-lies-that-cost-nothing.md)
- [K56, K59. Exclusions narrow the first two promises](K56-K59-exclusions.md)
- [K61. Smaller broken promises](K61-smaller-promises.md)
- [K78. The packages had never been built](K78-packages.md)
- [Q9. Liars can see a round of a job that is then refused](Q9-liars-alone-see-a-round.md)
- [Q1. With every node up, a job can wait in a queue for longer than P17 allows](Q1-queues-outlast-the-bound.md)
- [X3. A decree started beyond a record that nobody had](X3-decree-beyond-the-records.md)
- [X3b. Members pledged to a start whose records they lacked](X3b-pledges-without-records.md)
- [FL1, FL25, PG4, N7. A trip counted twice once its start or its app was corrected](FL1-FL25-PG4-N7-corrected-trips.md)
- [FL26. A fraction of a second made another trip](FL26-fractions-of-a-second.md)
- [FL27. A trip was acknowledged and not saved, if its tag equalled another's](FL27-equal-tags.md)
- [N8, N10. Whole fares were saved as pay, and any offset as the driver's clock](N8-N10-fares-and-offsets.md)
- [N9. Declined offers that had been saved were not pointed out](N9-saved-offers.md)
- [K80. A repair that erased trips lost the summary](K80-repairs-lose-the-summary.md)
- [X3c. One lost record of an old volume left the others unprovable](X3c-old-volumes.md)
- [FL40. Further inputs of the kinds that had been fixed were still saved wrongly](FL40-third-inputs.md)
- [FL41. The fixes of FL36, FL38 and FL40 refused, moved or doubted real trips](FL41-fixes-that-went-too-far.md)
- [FL42. One service was saved for all the apps of a file](FL42-one-service-for-all-apps.md)
- [FL43. The fixes of FL41 let misreadings through again, and real trips were left out as harmless](FL43-nights-headings-and-stacks.md)
- [C38. Clocks that were wrong at the switch misdated trips for good](C38-wrong-clocks-at-the-switch.md)
- [OP27. A node signed on what was left of `data`, and a late mount hid the trips](OP27-whole-storage.md)
- [PG30. Stacked orders counted their minutes twice](PG30-stacked-orders.md)
- [AR3. Owners that died without a seat were missed only within an hour](AR3-owners-without-a-seat.md)
- [AR4. An object was given up though a former owner had come back with its fragments](AR4-former-owner-comes-back.md)
- [FI12, FI13, UL4, UL6. A harmless column contradicted its row](FI12-FI13-UL4-UL6-cells-that-disagree.md)
- [GT1. After `--unpledged`, archived trips never came back, with every fragment on disk](GT1-heirs-never-get-the-archive-back.md)
- [OT1. A study that ran at the switch was refused, and its uploads stayed used up](OT1-study-refused-at-the-switch.md)
- [OT4. One councillor who installed 30 s late kept the log stopped](OT4-late-councillor.md)
- [PG51 to PG59. Operators were told that lost data was safe](PG51-PG59-lost-data-called-safe.md)
- [ST1, ST9, ST10. One approved question gave the trip of the one driver who was in two cells](ST1-ST9-ST10-one-driver-in-two-cells.md)
- [ST4, UL9. A run left out trips that were saved before it](ST4-UL9-late-trips-in-a-series.md)
- [Several coordinators of one task made their plans at once](rivals-plan-at-once.md)
- [FS1. Nodes passed 1 GB in a storm](FS1-nodes-over-a-gigabyte.md)
- [FJ1 to FJ9. The rebuilt importer dropped money, overrode a no, and refused clean files](FJ1-FJ9-the-rebuilt-importer.md)
- [PY1. An approved covariance of drivers' totals still gave one driver's trip](PY1-covariance-gives-a-trip.md)
- [FS6. A storm undid most handoffs under way](FS6-halfway-by-batches.md)
- [FS11. The log held live newcomers absent during a storm](FS11-newcomers-absent.md)
- [FS2, UL13. A repair beside jobs left most of each line idle](FS2-UL13-idle-lines.md)
- [TS1. A job never ended if it needed a member that kept pausing](TS1-a-needed-pauser.md)
- [FS5. Standard questions stopped during a rescue](FS5-standard-questions-stop.md)
- [FS9. A lost or passed-over member has chunks repeat their earlier rounds](FS9-lost-crews.md)
- [SC1, SC4, FS8. A committee fell back though nobody had lied](SC1-SC4-FS8-falling-back-for-nothing.md)
- [FS3, FS4, FS7. Rescues crawled, and top-ups waited behind them](FS3-FS4-FS7-repairs-that-crawled.md)
- [AR12. A liar kept a lost object from being given up](AR12-claims-keep-a-lost-object.md)
- [PG60 to PG66. The researcher's page, on series and on jobs that are open](PG60-PG66-the-researchers-page.md)
- [ST5, ST6, PG65. Studies that another had left nothing to](ST5-ST6-PG65-studies-that-others-forestall.md)
- [TS4. A test gave withholding dealers less time than the design does](TS4-a-deadline-below-the-designs-own.md)
- [ST1, continued. What all the other drivers have alike](ST1-what-all-the-others-have-alike.md)
- [UL30, UL33. What a study was told before its review](UL30-UL33-what-is-said-before-review.md)
- [UL7. Folders of the first two releases were marked as whoever's they were found to be](UL7-swapped-before-the-first-mark.md)
- [AR1. Heirs could not bring back objects that only dropped blocks had confirmed](AR1-objects-of-dropped-blocks.md)
- [AR6. A third of the slots, withholding, can destroy archived trips](AR6-a-third-of-the-slots.md)
- [FI5. A date was carried onto a day that nothing marks](FI5-a-day-that-nothing-marks.md)

## Fixed

- [OP20. With both earlier programs kept, a new node could not join a network of the first release](OP20-both-earlier-programs.md)
- [KP11. A book that was deleted under a running node was lost at its next start](KP11-deleted-book.md)
- [N13. One unreadable sector beside a sound copy kept a node down](N13-one-unreadable-copy.md)
- [N1. A lost pack's trips had to be given up, though their sources were still on disk](N1-lost-pack.md)
- [LG8. Lists of uploads filled narrow lines, and receipts took minutes](lists-of-uploads-fill-narrow-lines.md)
- [AN5. Square roots that cancel were rounded wrongly](AN5-roots-that-cancel.md)
- [OP11. A node whose `data` was emptied while it ran never recovered](OP11-emptied-while-running.md)
- [C28: packs whose retirement a decree drops](C28-packs-in-dropped-blocks.md)
- [KP1. A summary went on counting an upload that was erased](KP1-summary-counts-erased-trips.md)
- [KP5. A wiped member reported only part of its loss](KP5-half-a-loss.md)
- [N33. A test failed by chance, one time in sixteen](N33-a-test-that-failed-by-chance.md)
- [OP2. A node that was told that it could be switched off was put back on the council](OP2-leaver-seated-again.md)
- [OP9. A node computed with another's shares](OP9-another-nodes-data.md)
- [PR2. An erasure refused versions that held none of its trips](PR2-erasure-refuses-too-much.md)
- [C1, C2, C3, K1. A decree dropped acknowledged trips, stranded a committee, and left two logs](C1-C2-C3-K1-decree-drops-trips.md)
- [C1b. Crashes alone let a decree drop a new committee's receipts](C1b-receipts-of-a-stranded-network.md)
- [C4. One relay, with no key, could fork a node or a client for good](C4-relay-forks-a-follower.md)
- [C5, K47. Council members with old disks voted at once, and the log forked](C5-K47-old-council-disks.md)
- [C6, H5. One group could make the state too large to fetch, and then could not be expelled](C6-H5-state-without-bound.md)
- [C7, K48. A relay could fill a node's memory and disk with false certificates](C7-K48-false-certificates.md)
- [C8. Nodes that never answer hide the ones that do](C8-silent-roster.md)
- [C9. A council member that was caught signing twice was never named](C9-equivocator-unnamed.md)
- [C10. A member that left as it was told to kept its share of the council's key](C10-leaver-keeps-its-share.md)
- [C11. One clock that was six seconds slow, with f members down, stopped epochs and rotation](C11-slow-clock.md)
- [C12. A quorum's clocks that were ahead for ten seconds stopped the log until that time came](C12-clocks-ahead.md)
- [C13. A decree could not be drafted a second time with another member](C13-second-draft.md)
- [C14. One group of five can stop all draws in a network that has shrunk](C14-one-group-stops-draws.md)
- [C15. A liar could bury a snapshot's endorsement](C15-buried-endorsement.md)
- [C16. A stranger could make a node absent with its old contacts](C16-old-contacts.md)
- [C17, K16. `verify` believed expelled groups, and councils that had been replaced](C17-K16-verify-believes-decrees.md)
- [C18. A decree with all its pledges could drop a top-up that a holder had acted on](C18-decree-drops-a-top-up.md)
- [C19. After clocks that were ahead for over an hour, requests could be refused until that date](C19-requests-from-the-future.md)
- [C20. A council that was lost while its clocks were ahead could not be replaced until that date](C20-lost-in-the-future.md)
- [C21. A node that pledged itself to a second decree forgot the first](C21-second-pledge.md)
- [C22. After the clocks were put back, jobs that had ended took no room](C22-room-by-the-wrong-clock.md)
- [C23. Two rival decrees from one block gave out the same positions](C23-rival-decrees-share-positions.md)
- [C24. A decree could not be proclaimed once the state was longer than a frame](C24-decree-in-one-frame.md)
- [C25. An heir from a rival decree's log could give a batch another's seal key](C25-empty-half-gives-a-wrong-key.md)
- [D1. Answers could be subtracted down to one trip (with D2, D3, D5, D6, D7, D9, D10 and K41 to K45)](D1-editions.md)
- [D4. The reviewers' brief said that a question published a count, and it published a trip](D4-brief-omits.md)
- [D8, PB3. A question about sums was admitted on a version that lacked acknowledged trips](D8-PB3-admitted-late.md)
- [E1. One request with a deeply nested question stopped every node that it named](E1-deep-question.md)
- [E2, W1. One job in the log stopped every node at every start](E2-W1-poison-job.md)
- [E3, E7. A stranger at a gateway uses its node's room, and keeps everybody's testimony waiting](E3-E7-strangers-at-gateways.md)
- [E4, K10, K11. An honest driver's overlapping files count trips twice](E4-K10-K11-trips-count-twice.md)
- [E5, L13. After a withdrawal and a loss, the page saved every trip several times](E5-L13-resent-trips-count-again.md)
- [E6. A page gave a receipt for trips that were withdrawn while it sent the rest](E6-receipt-for-withdrawn-trips.md)
- [E8, K12. Files are misread, and saved with exit 0](E8-K12-files-misread.md)
- [E9. One analyst froze every driver's page](E9-question-freezes-pages.md)
- [E10. The page and the command read one file differently](E10-page-and-command-differ.md)
- [E11. The desk's folder says which invitation went to which pseudonym](E11-desk-links-invitations.md)
- [E13. The device's store of receipts filled up](E13-receipts-fill-the-device.md)
- [E16. One liar could make a long-standing driver's `contribute` time out](E16-dripping-recall.md)
- [H2, W2a. One driver who uploads weekly makes a standard question hang](H2-W2a-many-logbooks.md)
- [H3. On home links a job makes no progress](H3-narrow-job.md)
- [H4. On slow links a rescue stops](H4-narrow-rescue.md)
- [H6. An upload over a slow line is never saved](H6-narrow-upload.md)
- [H7, K19. A city that was added later was refused as a slip](H7-K19-later-city.md)
- [H9. One driver can keep all long uploads waiting](H9-room-for-long-uploads.md)
- [J1. After a decree, a stranger could replay a job's old milestones or outcome](J1-replay-after-a-decree.md)
- [K3, K51. The defaults lost data, or gave it away, at the size that we are built for](K3-K51-unsafe-defaults.md)
- [K4. A re-sharing could leave only t+1 honest copies](K4-passed-over-holder.md)
- [K5. Records could be lost, or never repaired](K5-records-never-repaired.md)
- [K6. A committee that vanished whole raised no alarm](K6-vanished-committee.md)
- [K9. A merge on a nearly full disk could fail a batch](K9-merge-takes-a-batchs-room.md)
- [K13, K70. The random comparisons missed whole classes, and accepted any number of refusals](K13-K70-random-comparisons.md)
- [K15, K50. A page believed any one committee, even one that had been released](K15-K50-page-believes-one-committee.md)
- [K18. After a split, `status` gave each half an even share of the earlier rows](K18-even-shares-after-a-split.md)
- [K21, K62. A backlog of jobs starves the log](K21-K62-backlog.md)
- [K22, K23. A node's memory has no bound](K22-K23-memory.md)
- [K25. A job that opens over 1 MB repeats its later rounds after each handoff](K25-long-milestones.md)
- [K26, K35, K37. Three ways in which a council did not mend itself](K26-K35-K37-councils-way-back.md)
- [K27. A damaged Parquet file prints a panic](K27-parquet-panic.md)
- [K28. A lying conductor can start failing attempts without end](K28-endless-attempts.md)
- [K29. Thin sharings in several slots stall a job](K29-thin-sharings.md)
- [K30. Hostile drivers can stop others from saving](K30-hostile-drivers.md)
- [K31, K32, K33, K40. Bulk loads and storms do not always settle](K31-K32-K33-K40-storms.md)
- [K34. Threads grow towards 512 a node](K34-threads.md)
- [K39. A member without room for a second copy tried a split for ever](K39-split-without-room.md)
- [K53. Soundness falls with the committee's size](K53-large-committees.md)
- [K58. Committees were not always handed over each epoch](K58-handoffs-put-off.md)
- [K60. One vacancy waited for the next epoch](K60-single-vacancy.md)
- [K61. No node serves the evidence behind a jury's verdict](K61-evidence-of-juries.md)
- [K63. The test of sixteen uploads failed now and then](K63-offers-before-the-desk.md)
- [K64. The test of floods failed once](K64-flood-test.md)
- [K65. 35 slow tests were in no make target](K65-ignored-tests.md)
- [K67, K68. No fault test had the default rules, and many faults were in none](K67-K68-faults-that-no-check-had.md)
- [K69. No test shows that a job draws on stock](K69-stock-is-drawn-on.md)
- [K71. The trials ask less of a lie through kings than of a dealt one](K71-audit-of-kings.md)
- [K72. The forecast's tests had been loosened](K72-forecast-tests-loosened.md)
- [K73. Two fixes of syncing had no test that failed without them](K73-syncs-without-a-test.md)
- [K75. Fixes and rules that had no test, or none on real nodes](K75-rules-without-a-test.md)
- [K76. The random trials miss planted bugs](K76-trials-miss-planted-bugs.md)
- [K77. The equivocator's test waited on chance](K77-equivocator-shut-out.md)
- [L1. One lying member rewrote saved trips (also M1)](L1-M1-repeated-part.md)
- [L2. A liar kept a signed re-sharing back, and one lost disk then lost the batch (also M2)](L2-M2-resharing-kept-back.md)
- [L3, PB5, K8. The log counted holders who held nothing](L3-PB5-K8-holders-who-hold-nothing.md)
- [L4, K36. A stuck handoff was never drawn again](L4-K36-stuck-handoff.md)
- [L5. After a decree, jobs counted a dropped batch in place of an acknowledged one](L5-dropped-batch-counts.md)
- [L6. A receipt was given for a batch that one member held](L6-late-batch.md)
- [L7. Rot in key files and records added up unseen](L7-unscrubbed-keys-and-records.md)
- [L8. One liar stopped every top-up and handoff with small re-sharings (also M4)](L8-M4-overtaken-convoys.md)
- [L9. One liar filled its fellows' disks with staged loads (also M9)](L9-M9-hoarded-loads.md)
- [L10, PB2, E15. `withdraw` said that there were no trips, and the trips stayed](L10-PB2-E15-nothing-to-withdraw.md)
- [L11, PB1, E14. A receipt was given for trips that were withdrawn, or lost](L11-PB1-E14-stale-receipts.md)
- [L12. The log took batches that three of four held for lost](L12-scattered-gaps.md)
- [L14. Any command may abort as it exits](L14-abort-at-exit.md)
- [L15, K7. Old questions were lost with one committee, and `jobs` then listed nothing](L15-K7-lost-volumes.md)
- [L16, K38. A node could not be restored from `identity.key`](L16-K38-restore-from-identity.md)
- [L17. A petition to give up lost batches could be kept, and used in a later outage](L17-kept-back-petition.md)
- [L18. With no node to spare and one named, a resigned seat was not repaired](L18-no-repair-beside-a-named-node.md)
- [L19. A client says that nobody holds a partition, when its holders are only behind the log](L19-holders-who-are-behind.md)
- [M3. Late parcels kept honest members without shares](M3-late-parcels.md)
- [M5. One liar outside the crew stops every job, by convicting itself again and again](M5-follower-convicts-itself.md)
- [M6. t liars steer the choice of inputs into a dead end](M6-dead-end-of-inputs.md)
- [M7. One liar stops a job with forged headers](M7-forged-headers.md)
- [M8. A few requests from one member took gigabytes of a fellow's memory](M8-many-joins.md)
- [M10. Six lies that honest members detect name nobody](M10-unnamed-lies.md)
- [M11. Every member of a job's home learnt which absorbed levels were thin](M11-thin-levels.md)
- [M12. The keys of a committee that was released long ago can get an honest node named](M12-old-keys-name-a-node.md)
- [M13. An inquest stops if its plan cannot do without the liars](M13-inquest-without-a-quorum.md)
- [O3. Formats changed and kept their versions, so the guide's upgrade stopped the log](O3-formats-kept-their-versions.md)
- [O4. Four ways in which the operator's commands said what was not so](O4-operators-commands.md)
- [PB4. A job gave its analyst an answer, and the log had it as cancelled](PB4-answered-and-cancelled.md)
- [PB6, PB7. `result` said that an answered job did not exist](PB6-PB7-no-such-job.md)
- [O1. A decree undid what commands had confirmed](O1-decree-undoes-confirmed-commands.md)
- [O2. After a decree, trips in one city were counted in another](O2-cities-across-a-decree.md)
- [O5. The folders of dropped terms stopped the log after a decree](O5-folders-of-dropped-terms.md)
- [Q2. A decree dropped jobs that their analysts saw admitted](Q2-decree-drops-admitted-jobs.md)
- [Q3. Two mute members of seven make a handoff outlast two epochs](Q3-mute-members-slow-a-handoff.md)
- [Q4. An edition that was made just after a decree could not be named](Q4-edition-just-after-a-decree.md)
- [Q5. The pages' soak could not end](Q5-pages-soak-cannot-end.md)
- [Q6. One group's analysts could take nearly all the turns](Q6-one-group-takes-all-turns.md)
- [Q7. A council that was lost just after the first draw left no pedigree](Q7-decree-before-the-first-checkpoint.md)
- [Q8. A job stood still on an idle network, after one member's restarts](Q8-job-stalls-after-a-restart.md)
- [Q10. The test of a wiped member failed by chance](Q10-wiped-before-the-fourth-holder.md)
- [R1. A driver's count of cities could not be compared](R1-distinct-cities.md)
- [R2. Stuffed blocks could leave starved nodes behind without bound](R2-stuffed-blocks.md)
- [R3. The lab's two-faced liar was sometimes named for a wrong transfer](R3-two-faced-liar.md)
- [R4. A late call can cost a member its place in an attempt](R4-overtaken-call.md)
- [S1. A power cut just after a split lost both halves](S1-power-cut-after-split.md)
- [T1. A local network could get a port that browsers refuse](T1-refused-port.md)
- [T2. Tests took an absence for the report of a loss](T2-absence-taken-for-a-loss.md)
- [U1. `contribute` saved other values than the file had](U1-other-values.md)
- [U2. Parquet that had to be refused was saved](U2-parquet-unchecked.md)
- [U3. `load` drew the line between a malformed file and a spoilt run wrongly](U3-malformed-or-spoilt.md)
- [U4. One file counted twice if it was sent with two time zones](U4-own-columns-told-twice.md)
- [U10. Two exports that cut one chain of deliveries counted a delivery twice](U10-chain-of-deliveries.md)
- [U5. `jobs` listed a refused regression as done](U5-refused-listed-as-done.md)
- [U7. After an outage, the trips of an added city were left out](U7-cities-in-an-outage.md)
- [U8. The pages named the wrong cells as withheld](U8-withheld-on-the-pages.md)
- [U6. Python refused a job that stayed open, and was then answered](U6-python-refuses-an-open-job.md)
- [U9a. `load` hung on a named pipe](U9a-pipes.md)
- [W2b. Clustered errors take gigabytes when columns are nearly collinear](W2b-second-pass.md)
- [W3. An aggregate over no rows was taken to be not NULL](W3-aggregate-of-no-rows.md)
- [W4, W5, K14. Rounded fits passed for exact ones](W4-W5-K14-rounded-fits.md)
- [W6. Dividing by a NULL gave a number](W6-null-divisor.md)
- [W7, W8, W9, E12. Each reader guessed what a value was](W7-W8-W9-E12-types.md)
- [W10. A key beyond 64 bits made the command panic](W10-wide-key.md)
- [W11. A key of over 2,048 dates became the number 0](W11-many-dates.md)
- [W12. Four spellings were read otherwise than DuckDB reads them](W12-other-readings.md)
- [W13. Two terms with one name lost a coefficient](W13-one-name.md)
- [W14. A root was not the nearest float](W14-nearest-root.md)
- [W15. `--timeout` was not kept while a regression was solved](W15-timeout-while-solving.md)
- [Exact frames. `to_pandas(exact=True)` rounded large whole numbers](exact-frame-rounds.md)
- [U11. A question overran its timeout to probe silent holders](U11-probe-after-the-timeout.md)
- [U9b. A Python connection hung in a forked process](U9b-forked-connection.md)
- [X2. An admission that an empty block made was not safe from a decree](X2-admitted-by-an-empty-block.md)
- [Release. Members signed for shares that they had only listed](release-of-rotten-shares.md)
- [A withdrawal that was kept back took trips that were saved later](withdrawal-kept-back.md)
- [The council's files and clock](council-files-and-clocks.md)
- [One wrong bit in a node's key, or in a council share](one-bit-in-a-key.md)
- [Release did not wait for a top-up](release-amid-a-top-up.md)
- [A transfer that never ended, beside slow members and a liar](slow-senders-beside-a-liar.md)
- [Liars who claim what a crew has kept](claiming-what-a-crew-kept.md)
- [C30, C31. After full disks, a decree with all its pledges lost every trip, or dropped an answered job](C30-full-disks-then-a-decree.md)
- [FL10, FL18. Files were dropped or garbled without a word](FL10-FL18-files-unread.md)
- [FL12, PG1, PG8. Cash tips were taken off the pay, or their empty cells dropped trips](FL12-PG1-PG8-tips.md)
- [FL14, FL21, N6, V8. What a workbook showed was not what was read](FL14-N6-V8-workbooks.md)
- [FL16, FL17. `load` saved cancelled trips, pesos, and rows with no driver](FL16-FL17-load.md)
- [FL2. `--other-trips 2` overruled row 2 of every file](FL2-other-trips-of-every-file.md)
- [FL4, FL11, FL24, PG5. Columns and marks were understood by their headings](FL4-FL11-PG5-columns-excused.md)
- [FL5, FL13, FL19, N4. Dates and hours that could be read in two ways were guessed](FL5-FL13-FL19-N4-dates-and-hours.md)
- [FL6, FL7. Lengths were misread, or had other columns added](FL6-FL7-lengths.md)
- [FL8, FL9, FL15, FL20, FL23, N5. Totals, headings, shifts and unused rows were taken for trips](FL8-FL9-FL15-rows-that-are-no-trips.md)
- [K79. The log stops if most of the council change their addresses within a term](K79-most-of-the-council-moves.md)
- [KP2. The council went on voting into a `data` that had been unmounted](KP2-council-votes-into-unmounted-data.md)
- [KP6. Members with nearly full disks refused uploads, and kept their seats](KP6-nearly-full-members.md)
- [KP7. A crash during a merge skipped its read-back](KP7-merge-named-before-it-is-read.md)
- [KP8. A lying conductor made members delete a derived batch that they had signed for](KP8-signed-derived-batch-deleted.md)
- [LG3, OP4, OP5, OP8, K79. New addresses needed the log, and the log needed the addresses](LG3-OP4-OP5-OP8-new-addresses.md)
- [LG6. Councillors whose council ports were closed kept their seats, and one death then stopped every timer](LG6-closed-council-ports.md)
- [N2. With short uploads, a full partition was likelier to be lost than promised](N2-short-uploads.md)
- [OP1. After the first switch, `saved_at` left out old trips, and nodes' states differed](OP1-days-at-the-upgrade.md)
- [OP10. A founder that was restored from its key in the first term never voted again](OP10-restored-founder.md)
- [OP12. A start that was refused on another node's disk left the node waiting for that disk](OP12-refused-start-leaves-a-mark.md)
- [RS1 and RS2. Reviewers signed something other than what ran](RS1-reviewers-sign-other-than-what-runs.md)
- [U13, U14. A damaged key file withdrew nothing, and output was cut short, each with exit 0](U13-U14-key-files-and-cut-output.md)
- [V6. The systemd unit could keep a node down until somebody came](V6-service-waits-for-ever.md)
- [Replicas reached different states at the upgrade](fork-at-the-upgrade.md)
- [Release builds wrapped on overflow, where tests panic](overflow-in-release-builds.md)
- [AN2, AN3. Studies and resumed rounds took more memory than they declared](AN2-AN3-undeclared-memory.md)
- [C29. Clocks that were wrong for a moment misdated trips, and ended month-long waits, for good](C29-wrong-clocks-last.md)
- [D7b. An approved sum gave away a lone bonus](D7b-lone-bonus.md)
- [FL22. With a fast clock, `contribute` and `withdraw` blamed the network](FL22-fast-client-clock.md)
- [FL28. More rows were saved or dropped unasked](FL28-more-rows-that-are-no-trips.md)
- [FL3. An upload that was stopped was saved after its driver's withdrawal](FL3-stopped-upload-outlives-withdrawal.md)
- [H11. A split copied each batch whole, outside the budget of memory](H11-a-splits-copy.md)
- [JB1, AN4. A table within the limits was too long for the log](JB1-AN4-tables-too-long-for-the-log.md)
- [JB2. One caller shut the desk of invitations](JB2-one-caller-shuts-the-desk.md)
- [JB3. No edition was made once its first twenty contributors had withdrawn](JB3-withdrawals-block-an-edition.md)
- [JB4. A petition that changed nothing was called carried out](JB4-overtaken-petition.md)
- [KP3. One member's restarts used up its fellows' alarms](KP3-spent-alarms.md)
- [KP4. After full disks a rescue slept for as long again](KP4-rescue-sleeps-after-full-disks.md)
- [KP9. When most nodes moved at once and the log went on, none of them noticed](KP9-most-nodes-move-while-the-log-grows.md)
- [LG1. One wide question stopped the log for good](LG1-wide-answer-stops-the-log.md)
- [LG2. A machine that had been suspended sent at a hundredth of its line](LG2-suspended-nodes-crawl.md)
- [LG4. A council of 31 stopped at its first change of term](LG4-change-of-term-stops-the-log.md)
- [LG5, V5. One long block shut a slow councillor out](LG5-slow-councillor-never-catches-up.md)
- [LG7. Members that answered probes and could do nothing else were not replaced](LG7-members-adrift.md)
- [N11, V2. A backlog stopped the log for good](N11-storm-stops-the-log.md)
- [N15, N16. Liars who lead by turns delay a repair, and a leader that comes back doubles one](N15-liars-lead-by-turns.md)
- [N18. The leaks that had only been reasoned](N18-reasoned-leaks.md)
- [N46, N47. The council's voter panicked when it could not remove a file](N46-N47-voter-panics-on-a-removal.md)
- [OP13. A node that had opened a folder of the second release was killed by a broken link](OP13-killed-by-a-broken-link.md)
- [OP14. Four smaller faults of the operator's tools](OP14-leads-of-the-operators-tools.md)
- [OP3, OP6, OP7. Nodes changed programs too soon, or never](OP3-OP6-OP7-changing-programs.md)
- [P122. With the desk's register lost, the 24 words restored nothing](P122-a-lost-register.md)
- [P17. Trips that were sent again waited, with a false reason](P17-no-reason-for-resent-trips.md)
- [P51, V9. A question that timed out named a job that did not exist, or none](P51-V9-a-job-that-cannot-be-found.md)
- [PG15 and PG16. The researcher's page ignored a version, doubled a study and hid a mistake](PG15-PG16-the-researchers-page.md)
- [PG17 to PG22. The status pages said that all was well](PG17-PG22-status-pages.md)
- [PG2, PG3. The driver's page sent withdrawn trips again](PG2-PG3-page-resends-withdrawn-trips.md)
- [PG6, PG7. The page hid unsaved parts, and kept the wrong tab's receipt](PG6-PG7-stopped-and-doubled-sendings.md)
- [PG9 and RS12. An old answer passed for the fresh one](PG9-RS12-old-answers-as-fresh.md)
- [PR1. A decree that dropped a withdrawal made resent trips count twice](PR1-decree-drops-a-withdrawal.md)
- [PR3. The sums test never read the summary](PR3-sums-test-scans.md)
- [Q21. A refusal could give only a liar's reason](Q21-a-liars-reason.md)
- [RS11. An honest request was refused as false](RS11-honest-request-called-false.md)
- [RS3 to RS5, RS10, and PG10 to PG13. Four programs each guessed what an answer means](RS3-RS5-PG10-PG13-what-an-answer-means.md)
- [RS6, RS7, RS9 and PG14. What was said of earlier editions was untrue](RS6-RS7-RS9-earlier-answers.md)
- [RS8. A decree dropped an edition that had been answered](RS8-decree-drops-an-edition.md)
- [V3. A slow log carried mostly dead entries, and certified no snapshot](V3-slow-log-carries-dead-entries.md)
- [V4. Repeated posts kept a councillor from reading its links](V4-posts-hold-up-links.md)
- [V7. `disk_gb` missed the files that have no name](V7-nameless-files.md)
- [The rounds for robust errors are never checked against the bound on gates](robust-passes-unchecked.md)
- [No edition got its routine questions once any batch had been given up](routine-questions-after-a-loss.md)
- [The pages stayed with a silent gateway](silent-gateways.md)
- [Slow disks or long round trips stopped the log](slow-views-stop-the-log.md)
- [An upload that waited while sequence numbers were given out again counted twice](uploads-outlive-their-numbers.md)
- [A withdrawal from a full batch hung if its committee restarted](withdrawal-hangs-after-restarts.md)
- [LG10: a restarted councillor's entry overtook its token](LG10-an-entry-overtook-the-token.md)
- [LG11. With f councillors dead and one that could not be dialled, no term turned](LG11-dead-and-undiallable.md)
- [C32. The fix of C29 misdated trips after an outage, and gave waits the wrong time back](C32-outages-taken-for-clocks.md)
- [C37. Trips kept a wrong day if rules 2 had noted it, or if the clocks were wrong for long](C37-long-and-old-spells.md)
- [OP17. Behind many home routers, repairs and handoffs never ended](OP17-a-node-dialled-itself.md)
- [OP18. Members with IPv6 addresses kept drivers with only IPv4 from saving](OP18-addresses-in-ipv6.md)
- [OP19. Once every node was absent, none could learn its new address](OP19-all-absent-and-moved.md)
- [AN6. A division by roots that cancel gave 0 for NULL](AN6-errors-that-cancel.md)
- [D7c. Rounding in an approved sum stood in for a condition](D7c-rounding-for-a-condition.md)
- [FL29. Real trips were left out as totals or unused rows](FL29-trips-taken-for-totals.md)
- [FL30. Added columns counted twice](FL30-added-columns-counted-twice.md)
- [FL31. `load` saved cancelled trips and other currencies](FL31-cancellations-and-currencies-loaded.md)
- [FL32. Clean files were refused](FL32-clean-files-refused.md)
- [FL33. Sums, marked rows and moved trips were still saved unasked](FL33-doubtful-rows-saved.md)
- [FL34. Other inputs of the kinds that had been fixed were still saved wrongly](FL34-second-inputs.md)
- [FL35. Money and waits were misread, though the file showed it](FL35-money-misread.md)
- [JB5. The leads that tests of jobs, answers and research left](JB5-leads-about-jobs-and-answers.md)
- [KP10. A driver whose withdrawal had been packed could neither save nor withdraw](KP10-withdrawals-in-a-pack.md)
- [LG7. Among silent relays, a follower took minutes to find one that answers](LG7-silent-relays.md)
- [LG9. Slow disks or lines still stopped the log](LG9-late-proposals-and-replies.md)
- [LG9. A leaving councillor waited a whole term for a successor that had joined](LG9-leaver-not-relieved.md)
- [LG12. A restart stops the log of a stranded network](LG12-restart-in-a-stranded-network.md)
- [M14. The signing keys of a jury could get an honest node named](M14-jurys-old-keys.md)
- [M15. A process reported each liar only once](M15-liar-reported-once.md)
- [M16. Conductors who never posted a derived batch cost pauses that doubled](M16-hoarded-sealings.md)
- [OP16. A running node whose seat was deleted got no shares](OP16-deleted-seat.md)
- [Q9a. A job that members had given up stayed open for a month](Q9a-given-up-for-a-month.md)
- [RS13, RS14. False reasons for withholding, and a job that could run twice](RS13-RS14-false-reasons.md)
- [The last leads on the log](leads-of-the-log.md)
- [FL36. A file counted twice if several answers about it were corrected at once](FL36-two-answers-corrected.md)
- [FL37. The fixes of FL30, FL32, FL34 and FL35 misread other files](FL37-fixes-that-misread.md)
- [M17. A member that does not sign costs each derived batch four seconds](M17-waiting-for-a-braggart.md)
- [N34. Two ordeals failed, and were put down to load](N34-ordeals-blamed-on-load.md)
- [N36 to N39. Fault tests that had been changed](N36-N39-changed-fault-tests.md)
- [A slow leader's parts waited for each other's memory](slow-leaders-parts-wait-for-each-other.md)
- [C33. Clocks that were out by part of a day misdated the trips around midnight](C33-midnight-under-wrong-clocks.md)
- [C34. After clocks had been wrong, an edition's date was false](C34-editions-misdated.md)
- [C35. After a decree under fast clocks, no other could be signed](C35-no-decree-after-a-fast-one.md)
- [C36. Clocks that were ahead for a moment, or a night's outage, ended every running job](C36-jobs-ended-by-a-jump.md)
- [FL38. Nights, partial totals and flat rows were saved wrongly](FL38-nights-totals-and-flat-rows.md)
- [FL39. A trip was saved though its driver had said that it was a saved one](FL39-answered-trips-saved-after-all.md)
- [JB6. A short outage made the command cancel a study that could not be asked again](JB6-study-cancels-itself.md)
- [KP12. With one city, a median by city reads no summary](KP12-one-city-has-no-summary.md)
- [JB7. One caller could fill the file of cities that drivers ask for](JB7-one-caller-fills-the-cities.md)
- [KP13. With very many small batches, listing the store outlasted a request for Seat or Release](KP13-listing-outlasts-a-request.md)
- [OP21. Before a switch, a node ran on the bare mount point of a late disk](OP21-late-disk-under-the-previous-program.md)
- [OP22. A node did not wait when a disk of its own was emptied under it](OP22-own-disk-emptied.md)
- [OP23, OP24. An earlier program judged what this one should have](OP23-OP24-earlier-programs.md)
- [OP25. At its first start, a node replaced the first release's blocks that it could not read](OP25-unread-blocks-of-an-earlier-release.md)
- [OP26. A node started on a `data` that had only empty folders left](OP26-only-folders-left.md)
- [RS15. Ordinary logarithms and rates were refused by their spelling, and two reasons were false](RS15-refused-by-their-spelling.md)
- [RS16. D7b's fix made studies within the limits too large, and reviewers could sign for those](RS16-audits-outgrew-a-round.md)
- [RS17. `approve` signed for jobs that their home would refuse](RS17-signatures-for-doomed-jobs.md)
- [RS18. Answers that OP1 had spoilt were shown and verified as exact](RS18-misdated-answers-verified.md)
- [RS19. A ranking, a fit's cells and a study's words misled, and a key was refused](RS19-ranks-cells-and-bands.md)
- [A node overwrote a live hint with dead addresses](hints-overwritten.md)
- [Seventeen promises were weakened between bc11aa1 and 49f3c0c](promises-weakened-in-the-second-release.md)
- [A handoff, and all newer jobs, stood still after two senders had restarted](restarted-senders-stall-a-handoff.md)
- [EX1. Any command could die of SIGSEGV after its work](EX1-segfault-at-exit.md)
- [FL44. An app's trips were saved under another service](FL44-wrong-service-for-an-app.md)
- [FL45, FL46. Copies of a trip in one file, and words beside a figure](FL45-FL46-copies-and-words.md)
- [KP14. A leader whose own disk was full earned the long pauses after all](KP14-a-leader-with-a-full-disk-never-rests.md)
- [OC1 to OC9, PG36. Ordinary tables were misread or refused](OC1-OC9-times-and-ordinary-files.md)
- [PG31. One odd cell dropped a trip](PG31-one-odd-cell.md)
- [PG32. A corrected fare was "nothing new"](PG32-a-corrected-fare-was-not-new.md)
- [PG33. Saved rows were asked about again, and then dropped from the pay](PG33-saved-rows-asked-again.md)
- [PG34 and PG35. The page asked too much, and forgot the answers](PG34-PG35-questions-on-the-page.md)
- [PG37 and PG38. Stale notices, receipts and samples](PG37-PG38-stale-notices-and-samples.md)
- [PG39 to PG41. A long outage, and leaving](PG39-PG41-outages-and-leaving.md)
- [TC1. Leaving out a thin cell changed what a coefficient means](TC1-thin-cell-changes-a-term.md)
- [`verify` accepted some changed exhibits](changed-exhibits-verified.md)
- [A very deep Parquet schema overflowed the stack of `load`](deep-parquet-schema.md)
- [One file took two uploads, if another device withdrew meanwhile](one-file-in-two-uploads.md)
- [JB8. A spent petition was called carried out during a later loss](JB8-a-spent-petition-by-an-old-state.md)
- [AS1, AS2. Array formulas and newer conditional formats were missed](AS1-AS2-workbooks.md)
- [AS8. A trap in the importer gave no message](AS8-a-trap-in-the-importer.md)
- [AV2. After the whole archive was given up, some drivers could neither send nor withdraw](AV2-stuck-after-the-archive-is-given-up.md)
- [AV4. When most nodes stood aside, the archive could not be read, and was given up whole](AV4-nodes-stand-aside.md)
- [CR1. A `contribute` that was cut off sent a withdrawn file again](CR1-sender-undoes-a-withdrawal.md)
- [CR2. A `withdraw` that was cut off took back the corrected file too](CR2-withdrawal-runs-twice.md)
- [CR3. Reads that failed for seconds were taken for a loss](CR3-failed-reads-taken-for-a-loss.md)
- [CR4. A `query` that had been away was told "refused" of a job that was published](CR4-away-and-told-refused.md)
- [FI1, FI8. Trips lost time that they had not shared](FI1-FI8-shared-time.md)
- [FI11. A cash tip was taken off the app's pay](FI11-cash-taken-off-the-pay.md)
- [FI16. `load` made two drivers of an id with a space beside it](FI16-padded-driver-id.md)
- [FI17. Empty headings made a small file take gigabytes](FI17-empty-cells-fill-memory.md)
- [FI18, PG48. A copy counted twice, and a second order not at all](FI18-PG48-copies.md)
- [FI19. Notes with an end and a length counted twice](FI19-ends-sent-twice.md)
- [FI2, AS6, UL3. Columns of a known export were passed over](FI2-AS6-UL3-columns-of-exports.md)
- [FI3, FI4, FI15, UL5. Times were put on the wrong clock](FI3-FI4-FI15-UL5-moved-hours.md)
- [FI5, FI6, FI7, FI14. What was carried down could not be corrected](FI5-FI6-FI7-FI14-carrying-down.md)
- [FI9, FI10. Money on a line that made no trip was dropped](FI9-FI10-money-in-no-trip.md)
- [FT11. A node that was restarted at once found its port in use](FT11-address-in-use.md)
- [GT2. An upload in an object that was given up could not be withdrawn](GT2-given-up-uploads-kept-their-keys.md)
- [One large upload held up every other driver of its partition](HC2-a-large-upload-holds-up-the-rest.md)
- [OT2, OT3. Before the switch, a node waited for good on an old copy, or on a new disk](OT2-OT3-folders-before-the-switch.md)
- [OT5. Only the first missing part was named, and `accept-data` gave up all of them](OT5-only-one-part-named.md)
- [OT6. A node with an empty `data/fragments` never finished leaving](OT6-empty-fragments-folder.md)
- [OT7. After a failed switch the old program could not be put back](OT7-no-way-back.md)
- [PG46, PG47, PG69. Answers went to the wrong file, and were asked again of the right one](PG46-PG47-PG69-answers-of-another-file.md)
- [PG49, AS3, AS4. A study took dates that nobody gave](PG49-AS3-AS4-a-studys-dates.md)
- [PG67, PG68, PG71. Dead ends and wrong words on the driver's page](PG67-PG68-PG71-dead-ends-on-the-page.md)
- [PG70. A sending counted wrongly, and was forgotten](PG70-what-a-sending-says.md)
- [RC1. A paused `withdraw` left 5 trips of a file whose receipt said 25](RC1-paused-withdrawal.md)
- [ST3. A series showed a raise where only its reference city had changed](ST3-moved-reference.md)
- [AV1. The median driver is wrong after the boundary has moved back](AV1-figures-after-the-boundary-moves-back.md)
- [AV3, AW3 and RC2. Figures outlive their rows, and hold each handoff for two minutes](AV3-AW3-RC2-figures-outlive-their-rows.md)
- [AW1. With a summary, a quantile with `FILTER` gives one driver's pay, and 0 for no trips](AW1-filter-skips-the-ten-drivers.md)
- [AW2. An unused sum stalls the median driver for three minutes](AW2-unused-sum-stalls-the-median-driver.md)
- [AW4. A first cost of 0 ends every node, and a large one is refused or stored wrongly](AW4-a-cost-of-zero-ends-every-node.md)
- [DV1. A partition with too many drivers for its totals never archives](DV1-too-many-drivers-stop-the-archive.md)
- [DV2. A lost summary is not made again until a handoff has ended](DV2-a-lost-summary-is-not-made-again.md)
- [An announced boundary outlives its object](announced-boundary-outlives-its-object.md)
- [Giving up every retired object takes the key of a later one that is a last copy](last-object-loses-its-key.md)
- [`group indexed-rows` drops a pack that is the last copy of its trips](last-pack-dropped-by-indexed-rows.md)
- [LM1 to LM4, HC1. Repairs took slowness for lying, and answered it with more load](LM1-LM4-slowness-taken-for-lying.md)
- [MD1. Fragments whose reading had failed counted as gone, and a sound archive was given up](MD1-fragments-that-gave-errors.md)
- [MD2. Shares on failing disks could be given up once those nodes were stopped to be mended](MD2-stopped-to-be-mended.md)
- [PG50. The page's full file called cities withheld that the question had left out](PG50-unasked-cities-as-withheld.md)
- [RP1. Restarts amid the test of a large upload strand it](RP1-restarts-strand-a-large-upload.md)
- [SC2. Members who kept pausing cost a job far more than dead ones](SC2-pausing-members.md)
- [SC3. A member whose line was once slow stayed out of every crew](SC3-once-slow-for-good.md)
- [TS2. A line that is narrow for good was sounded for ever](TS2-sounding-for-ever.md)
- [TS3. While the log stood still, a member that could not say what it had was called a holder](TS3-a-holder-that-cannot-say.md)
- [RP2. A top-up stood still while two holders had no link](RP2-holders-that-lose-their-link.md)
- [AR5. Liars who stayed away made an honest node's restart cost what a death does](AR5-slots-go-back.md)
- [KA4. A node hung for good amid large uploads](KA4-a-node-waits-for-its-own-lock.md)
- [P92, FT1. An upload was refused for a failed sync](P92-uploads-refused-for-a-failed-sync.md)
- [RG1. Nodes missed a registration after the log's clock had leapt](RG1-proofs-of-reach-outlived-by-a-leap.md)
- [ST2. An added city ended a series that it did not change](ST2-an-added-city-ends-a-series.md)
- [ST7. `--explain` advised a bound that a study may not have](ST7-advice-that-is-refused.md)
- [ST8. Python answered and exported a study that was refused in full](ST8-python-exports-a-refusal.md)
- [AS5, AS9. Erasure needed room, and the council's floor could be ahead of the disk](AS5-AS9-full-disks-and-the-floor.md)
- [AV5, AR20. Returning drivers' uploads crawled, and then stopped](AV5-AR20-recalls-read-everything.md)
- [FL16. `load` passed over a status or an amount in unknown words](FL16-columns-of-unknown-words.md)
- [KB1, and the rest of RC1. A page that came back late took a file that was not meant, or a part of it](KB1-RC1-a-late-page-withdraws.md)
- [KC1. Before the switch, every Release restarted the fourth release's program](KC1-supervisor-and-the-manifest.md)
- [OP27b. A mount hid what a node had signed for in a copied or moved `data`](OP27b-a-mount-over-signed-data.md)
- [PG58b. After a recovery of the log, the pages called honest gateways forgers](PG58b-forged-after-a-recovery.md)
- [UL2. Any 2t+1 nodes could have an old record blanked while its keepers were away](UL2-strangers-blank-a-record.md)
- [UL34. Six ordinary forms were refused, some with wrong advice](UL34-forms-that-were-refused.md)
- [AR11. A partition that turned the archive on retired nothing until its whole backlog was in objects](AR11-backlog-before-retirement.md)
- [AR2. A quarter of the slots, lying and late, destroyed an object on 40 nodes](AR2-lying-slots-on-40-nodes.md)
- [AR9. A job on archived rows never ended, if no fetch and chunk fitted between two handoffs](AR9-reads-that-no-tenure-fits.md)
- [FS17. A newcomer flooded its own line](FS17-a-newcomer-floods-its-own-line.md)
- [FT2. The median driver read the archive more often than its test allowed](FT2-median-driver-read-the-archive.md)
- [FT4. The check of a sums job's version crashed](FT4-a-case-that-crashed.md)
- [H11b. After a stuck handoff, an empty committee could unseat one that was only behind](H11b-unseated-after-a-redraw.md)
- [KA2. Two halves of a committee swapped two large uploads for ever](KA2-two-uploads-swap-for-ever.md)
- [KB2. The researcher's page called a published job turned down](KB2-the-page-calls-a-published-job-turned-down.md)
- [KB3. A `contribute` that was cut off sent a withdrawn file again, after a loss](KB3-a-lost-upload-is-nobodys.md)
- [The scrub of fragments could take two days, or never begin](scrub-of-fragments-skips.md)
- [FS15. Standard questions waited for a whole rescue, if their batches had another source](FS15-awaited-batches-from-another-source.md)
- [TS5. A test took an earlier top-up for the repair that it waited for](TS5-an-earlier-top-up-ended-a-wait.md)
