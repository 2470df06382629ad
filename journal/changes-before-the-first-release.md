# Changes before the first release

The newest come first.

- Fixed: `local` lost sight of the nodes after a deleted folder, `group admit` claimed to admit an expelled key, `node found` and `recover` ignored `--timeout`, and `charter draft` took one group twice.
- Fixed: the folders of terms that a decree had dropped kept their shares, and stopped the new log when it reached their numbers.
- Fixed: a decree could undo a cancellation, a revocation, an exclusion or an expulsion that had been confirmed. `cancel` and the `group` commands now wait for a committee's word, and say so if none comes.
  They can be given again: cancelling a job that one has cancelled now succeeds, and so does a petition that is in force already.
- Fixed: whoever had seen an admission or an expulsion that a decree dropped refused the new log for ever.
- Fixed: after a decree that dropped added cities, trips in one city could be counted in another. An upload now names its cities by a hash.
- Fixed: a Python connection hung in a forked process. It now says to connect again.
- Fixed: a decree could drop an edition that had just fallen due, and the answer then named a version that was not its own.
- Fixed: a decree that started from a bystander's state could leave a committee waiting for ever for a record that only the lost council had kept. Every node now keeps the latest records, and fetches them before it jumps to a snapshot.
- Fixed: one member that had lost its books could lead a fully pledged decree beyond the records. A member now signs its pledge only at the decree's start, with its records, and no node jumps over a record while the log stands still.
- Fixed: a decree that needed no pledge could follow a third of the nodes beyond the records, though t+1 members showed an earlier state. And a node that handed over records one by one could hold up a jump.
- Fixed: `contribute` and the driver's page could save other values than a file had: after a `--map` to no column, with one column in two fields, with `--set` on Argyle's services or in a column's unit, and from dates with the year first.
- Fixed: a file in Ledgerline's own columns counted twice if it was sent again with another `--timezone`, `--set` or `--rename`.
- Fixed: a file counted twice if it was sent again under another platform, and so did a delivery that two Uber exports had merged with different neighbours. The format of tags has changed.
- Fixed: importers added a guessed pickup to a mapped total, ignored a mapped end, and took pesos for dollars in Ledgerline's own columns beside a column `currency_code`.
- Fixed: Parquet files were saved though a page failed its checksum, or a column `currency` named other money.
- Fixed: `load` saved part of a malformed file, refused a whole file for one `200000.0`, and took lines that end in a carriage return for an empty file.
- Fixed: after an outage of over 20 s, `load` and `contribute` took a city that had been added for unknown, and they overran `--timeout`.
- Fixed: the pages dropped the hyphens of keys, so that -1 was named as 1 among the withheld, and their CSV showed a withheld value as a NULL.
- Fixed: `load` hung on a named pipe, and said of any other pipe that it lacked a column. It now says that it needs a plain file.
- Fixed: `jobs` listed a regression that was refused as `done`, and `export` wrote a file for it.
- Fixed: Python raised `Refused` for a job whose holders were down, and left it open, so that it was answered later. It now cancels the job first, and a rejoined job just waits.
- Fixed: many colluding members of committees could fill the council's queues with claims, and hold others' entries back. A signer's claims now give way.
- Fixed: a refusal spoke of giving trips up while they could still be rescued, while their heirs waited for `accept-term`, or when the client could not hear the log.
- Fixed: after a decree, a question that ran out of time called trips lost while they were still being fetched from their heirs.
- Fixed: a node that had stood aside for `monthly_gb` went on using traffic. It now rests until the month ends.
- Fixed: on narrow links a rescue was begun again because a dealer had once been slow to answer a probe.
- Fixed: a client said that no member held a partition's shares, when they were only behind the log.
- Whole nodes are now tested on a handoff that carries on past halfway, on attacks on seats and loads, on the month of a withdrawal and on a job's deadline.
- Fixed: one council member could fill its blocks so fast that busy nodes fell behind the log. Each leader now has a ration of signatures and bytes.
- Fixed: a leader that proposed rubbish, or a member that spoilt the repair of a share, was never named. Rubbish now stays out of the log, and there are two new offences, `rubbish` and `wrong-repair`.
- Fixed: a job could stand still for good if it needed a member that had been named and mended, and for minutes if it needed one that had restarted.
- Fixed: liars who had used up the common room for replaced sharings could void a top-up with one small batch, or spend an honest member's room. A sponsored re-sharing counts only for what its sponsor lacks.
- Fixed: on narrow links, rival leaders and redraws had a rescue carried several times over. Members can now tell the log that a slow handoff is moving.
- Fixed: with no node to spare and one named, a seat that was resigned stayed empty until the epoch was over, and jobs waited.
- Fixed: the forecast overstated the losses to heavy churn threefold.
- Fixed: whoever took a seat after its Release could speak for it to members who had not heard. Notes are signed with the epoch key.
- Fixed: a leader could have an errand begun again and again at no charge.
- Fixed: a liar could spoil a long product or transfer, and then keep the others from finding who had. The opening that shows a lie now shows whose it is, and there are no inquests.
- Fixed: liars could fill a member's memory by having chunks summed again. Sums beyond an eighth of it go to disk, encrypted.
- Fixed: a job could have a node killed for its memory again and again. A node now gives it up first (`memory_gb`), and the log refuses, with the reason, a job that t+1 members of a committee give up for memory, for messages that are too long or for a panic.
- Fixed: one member group could put thousands of its analysts' jobs before each of anybody else's. Groups now take turns.
- Fixed: two long jobs held up all the medians behind them. The middle lane has two more places for jobs that outlast their charges.
- Fixed: after `--unpledged`, trips that the committee had handed over in the dropped blocks were lost. Whichever committees have them now show the old council's word for their draws, and are taken back.
- Fixed: any past council could forge a dropped committee's deed. None that had ended before a decree's start now can. A deed that cannot show its key's descent waits for `group accept-term`.
- Fixed: after rival decrees, a batch that was put together from two heirs could get another batch's seal key.
- Fixed: the log took a load that was put together from several heirs though one of them had been released.
- Fixed: two rival decrees from one block gave out the same positions, and a decree could not be proclaimed once the state was longer than a frame.
- Fixed: after clocks that were ahead, one analyst could make another's request expire.
- An exported answer verifies with the charter alone after a decree that did without fewer than half of the committees, or that came in a network's first seconds.
- Fixed: a past council that kept its shares could forge the log for anybody. Each term now has a key of its own, and a follower that has seen a term end believes it no more.
- Fixed: cancelled jobs grew the state for good at no charge. A version of which nothing was opened is now forgotten with its jobs.
- Fixed: rot in the council engine's cache made it panic, and strangers at a few subnets could keep council members from linking.
- Fixed: a page saved a long file in parts. It is now saved whole or not at all, unless the driver asks for parts.
- Fixed: a page never showed an answer whose question was 1,024 records older, as that of an approved job may be.
- Fixed: trips that were lost and sent again counted as new, so that two totals could differ by one newcomer's trip.
- Fixed: liars could push out the only sharing that a passed-over holder had in common with the others. Members now refuse a re-sharing that there is no room for. Liars can make a store t+2 times its size.
- Fixed: after the council's clocks had been ahead, requests could be refused, and a lost council could not be replaced, until that date. A request now names a position.
- Fixed: a job by driver never ended if one driver's pieces outlasted a tenure. A baton now carries their subtotals.
- Fixed: a node's threads had no useful bound, and jobs competed with the log on equal terms.
- Fixed: a job that opened over 1 MB on its way repeated its later rounds after each handoff. A task whose messages no link carries is no longer tried for ever.
- Fixed: strangers at a dozen addresses could shut new clients out, any flood the handshakes of nodes, and one caller a whole gateway.
- A node at its `disk_gb` takes no more shares.
- Fixed: a node that pledged itself to a second decree forgot the first, which could then drop receipts that the node had helped to give.
- `make check` now has the slow tests, power cuts that drop unsynced writes, a partition of full size, decrees with nodes away, wrong clocks, narrow links, two kinds of liar at once, committees of 22 and a storm. A run fails if a node passes 4 GB.
- Fixed: liars could stall a job with sharings that too few hold, and a conductor could start failing attempts as fast as it liked.
- Fixed: nobody could get the evidence behind a jury's verdict. Jurors keep it, and `recheck` fetches it.
- Fixed: a member that fell silent once its lie was found, spoilt a rescue, handed over rubbish or signed a malformed note was not named. There is a new offence, `bad-note`.
- Fixed: a leader's forgeries could leave nodes behind without bound, one liar could keep a wiped councillor from its share, a failed read could panic the council's engine, and a term that could not end kept all its blocks.
- Fixed: a council member that voted twice went unnamed, and kept its seat.
- Fixed: one group could make the state too large to fetch. Each group now has a bounded room in it, and long snapshots travel in pieces.
- Fixed: a council member with an old disk could vote twice. It now finds that out from its own blocks and votes, and waits for every other member.
- Fixed: a holder that was passed over while it restarted no longer counted towards a rescue. Members keep replaced sharings for a while, and rescue from them.
- Fixed: one vacancy waited for the next epoch, a partition in a handoff skipped an epoch's draw, and one group could call for handoffs without end. Handoffs are nearly twice as many.
- Fixed: `status` gave the halves of a split even shares of the rows. A split without room for a second copy never ended. Clients blamed a committee that had just taken its seat.
- `status` raises an alarm, and has `thin_draw`, when a draw lacked a quarter of the usual nodes.
- Every parcel is encrypted to its receiver's epoch key, and `ledgerline` wipes all memory that it frees.
- Fixed: on narrow links a job, a rescue or an upload never ended, and a job was cancelled in the middle of a slow rescue. Timeouts now follow the links' lag.
- Fixed: a few drivers could keep others from saving. A member's pool is now shared a piece at a time, in the order of arrival.
- Fixed: a decree could lose trips by dropping a top-up, a split or a committee's draw, and could drop a job that was said to be admitted. After one, no position is given out again.
- Fixed: a decree that was given up could stop a node for good. A member that was wiped with the council could not pledge, and one with a full disk could not start after a decree.
- Fixed: after a decree, `verify` needed more than the charter. It now does only if half of the committees did not pledge.
- Fixed: after the council's clocks had been ahead, no deadline fell and requests expired. A relay could pad certificates. A follower could jump to another branch unawares.
- Fixed: a local network could give a gateway a port that browsers refuse.
- Fixed: wide questions, drivers with many logbooks and robust errors could take a node past 4 GB, or never end. They are cut smaller, or refused with the reason. A message that is too long is logged.
- Fixed: one group could stop all draws in a network that had shrunk, or hide the log from clients behind nodes that never answer.
- Fixed: the keys of a committee that was long gone could get an honest node named. Evidence that rests on others' notes now lapses.
- A charter's committees have at most 31 seats, since dealings and rescues are not sound enough in larger ones.
- Fixed: careless SQL that DuckDB refuses was answered, such as a chain of comparisons or a keyword as a name.
- Fixed: drivers who have withdrawn counted towards an edition, in which every cell was then withheld.
- Fixed: quantiles that lie far apart could take gigabytes, and a job that waited while a city was added could be refused as too heavy.
- Fixed: a robust standard error could be wrong in its fourth digit, or tiny where it is zero. Each rounded error now has a bound, `se_bound`, and is NULL unless five digits are certain.
- Fixed: fits with logarithms or secret fixed effects passed for exact, and could be far off. They now give floats, with `rounded` and `coef_bound`, and are right to six digits or refused.
  A logarithm has 34 binary places, and may no longer be compared or rounded.
- Fixed: the command, the Python package and the page guessed what a value was, and showed wrong digits, dollars and labels. Answers now have `types`, `key_types` and `units`.
- Fixed: `to_pandas(exact=True)` rounded whole numbers beyond 2^53 in a column that had a NULL.
- Fixed: a city that was added later was refused as a slip on an earlier version; `count(DISTINCT city)` could not be compared; `--timeout` was not kept while a fit was solved.
- A panic in a job no longer ends the node, and a node that keeps dying in one job stays out of it for a while.
- Folders and links are now version 5, charters 4 and exhibits 3, so older networks must be founded again. No command writes in a folder of another format.
- Fixed: a power cut just after a split could lose both halves.
- Fixed: a node said that it had handed over before it had erased its shares, that of the council's key among them.
- Fixed: a member with a new disk, or one that could not open, read or write its seat, counted as a holder and was not replaced.
  One that has lost only its epoch keys now hands its shares over.
- Fixed: a stuck handoff was never drawn again, and a committee that vanished whole raised no alarm.
- Fixed: a record that nobody had kept later ones in its book from being mended.
- Fixed: rot in key files and records went unseen until a restart. One lost history stopped the repair of others. A restarting council could skip
  blocks whose records nobody else had. A merge on a nearly full disk could fail a batch.
- `charter draft` chooses committees that `plan` finds safe, which is 22 seats. A charter now bounds a partition's rows, and
  `group raise-bound` raises that.
- Fixed: a petition to give up lost batches could be kept and used in a later outage. Old questions were lost with one committee, and
  `jobs` then listed nothing.
- `node init` keeps an `identity.key` that is there already.
- Fixed: a deeply nested question overflowed the stack of every node that planned it. Fixed wrong answers: conditions on an aggregate of no rows,
  division by NULL, keys of over 2,048 dates, four spellings that DuckDB reads otherwise, two coefficients of one name, and the last digit of roots.
- Fixed: signatures on a batch or a re-sharing never ran out, so a liar who kept one back could make one lost disk lose the data, and a receipt could be
  given for a batch that was gone. One liar could stop every handoff and top-up, keep honest members without shares, or fill their disks.
- Fixed: the log took scattered batches for lost, and members signed a Release without reading their shares.
- Fixed: one lying member could have a part of an errand kept in the place of the next, which rewrote saved trips, and could take
  gigabytes of a fellow's memory with a few requests.
- Fixed: an analyst could see a job's answer and still cancel it. The log now takes notice of each round before its home opens it.
- Fixed: a receipt could be given for trips that were withdrawn or lost, `withdraw` could miss trips, and `result` could miss a job that was new or old.
  Such words now wait for a mark to go through the log. A page believes no released committee, and no committee alone.
- Fixed: a page could save trips several times after a withdrawal and a loss, and one long question could freeze every page.
- `make check-prying` plays an analyst who tries to read one trip. `docs/privacy.md` says what that analyst can still learn.
- Fixed: liars could stop every job by convicting themselves, by steering the choice of inputs, or with forged headers. A stranger could
  fill the nodes' memory through a gateway.
- Fixed: answers could be subtracted down to one trip, and a question about sums could be admitted on a version that lacked acknowledged trips. Jobs now run on editions (`--edition`, `--version last`),
  standard questions have fixed cells, and only new drivers count towards ten. Templates and `group retract` are gone. Dates, tips and figures over drivers need review.
- Fixed: overlapping exports counted trips twice. A trip that differs from one saved for the same time is now left out and listed (`left_out`). Tags have a new format.
- Fixed: files were misread in silence, or differently by the page and the command. What is ambiguous is asked or left out, and a stray quote refuses a file.
  A damaged Parquet file prints no panic.
- Fixed: the desk's folder told who had spent which invitation. It is now `desk/register`; invitations in the old `invitations/` no longer work.
- Fixed: a roll call that came late could cost a member its place in an attempt.
- Fixed: one caller at one gateway could keep every gateway's pages waiting.
- Fixed: a reviewer's brief could leave out a quantile that a question published, trips that a formula dropped, or an answered twin.
- Fixed: the members of a regression's home learnt which absorbed levels were thin or empty.
- `ledgerline-lab world` runs whole networks, with their clients, liars and faults, in virtual time from a seed (`docs/simulator.md`).
- Fixed: a power cut could take a new node's epoch keys, or a new seat's shares, since the folders above them were never synced.
  One just after a handoff could take the partition's records.
- Fixed: a relay with no key could fork a follower, or fill its disk with false certificates. A liar could bury a snapshot's endorsement, a stranger could
  make a node absent, and a decree could not be drafted twice.
- Fixed: any command could abort as it exited.
- `make test` ends with `make test-open-bugs`, whose tests show the known issues by failing.
- Fixed: a decree could drop acknowledged trips, strand a committee, leave two logs, or let dropped batches and milestones count. A receipt now waits until 2t+1
  members have its block on disk, and a decree needs their pledges, or `--unpledged`. Council members with old disks no longer fork the log.
- Fixed: one slow clock could stop rotations, and clocks that had been ahead stopped the log. `verify` trusts one council's key (`--council-key`).
- The README lists the known issues, and `docs/promise-list.md` every promise by its number.
- Formats are now version 3, so older networks must be founded again.
- Products, handoffs and rescues go through kings who deal again. A handoff sends under half as much for each element, and products need no
  stock. Masks for comparisons are restocked under any load.
- A median takes three rounds, and filters on dates and short trips far fewer products. A trip takes 172 elements, or 128 with `--compact`.
- Drivers' rates over parts of months need review, since they gave exact amounts.
- A job that waits for a rescue says so, and `status` says how far that has come.
- Fixed: one member group could keep handoffs from ending, keep committees from being drawn afresh, or claim other groups' new nodes,
  and an idle councillor could stop rotations. A withdrawal proves its first upload.
- A question that is not standard is held until member groups approve it or its template (`--reviewers`, `review`, `group approve`, and a tab on the researcher's page).
  Sums are held until their cells have gained enough new trips.
- `--explain` says whether a question is a standard one, and how to reword it if not. A thin aggregate is withheld alone, and the rules on branches,
  pairs, products and makeweights are gone. A charter lists up to three costs by distance (`--costs`).
- New in queries: lists of quantiles, `round`, variances and correlations, weeks and days as keys, and `count(DISTINCT key)` for a driver. A calendar key
  has only the periods that `WHERE` allows. New in formulas: `| driver_id`, `| city` with thin cities, `--thin pool|drop`, `C(x)` and `np.log`.
- `make package` builds a stripped program, a Debian package and the Python wheel. There is a container file.
- A handoff sends 21 elements for each one stored, where it sent over 40.
- `withdraw` and `group exclude` leave uploads out of later versions, and every answer lists them. A withdrawal is erased at the next
  handoff. With `--without-lost`, jobs go on after a partition is lost.
- The driver's page is in Spanish too, shows their pay beside their city's and the app's cut, gives findings plain titles, and
  takes withdrawals, and requests for cities (`web cities`).
- Fixed: Uber's fare before commission was taken for pay. Its whole zip is now read, for rides and deliveries, with tips and the
  drive to the pickup. In other tables the separator, columns and units are found, and a wrong currency or unit is refused.
- Old volumes of questions are scrubbed, and are on their new keepers' disks before the old keepers delete them.
- A returning driver fetches one of the log's records for each 256 earlier uploads, where it fetched one for each.
- A driver's invalid uploads have a quota, and no longer cost less to send than to hold. Many uploads of one driver at once do not stall.
- A revoked analyst's jobs end, and a running job has a deadline, so no job holds a lane for good.
- Fixed: the committee took rows whose hourly pay did not follow from their pay, and dates and durations that cannot be.
- Planning has a budget of steps, so no question can keep a node busy or fill its memory. Fixed: `count_if(platform = 'uber')`, and any other
  `=` directly inside a call, was taken for a named argument.
- Fixed: one lying councillor could take the council, or veto a draw, and one member group could take any number of seats. Waits are
  now counted by f+1 leaders, caps are hard, and no entry of a block is passed over.
- A draw needs a turnout, which `group accept-turnout` can lower. A node is drawn only if others have reached it, and says when they cannot.
- Busy nodes no longer grow without bound, or have their fellows do everything twice. Rescues send less, and go first.
- Fixed: a false complaint could have a parcel published for a seat whose epoch key was erased.
- Regressions take about half the CPU, and far fewer steps on a large version. New charters store `duration_s` as a value too.
- One driver's many trips no longer get statistics over drivers refused. A driver may now save 262,144 rows, where it was 1,048,576.
- Trips whose values a question itself fixes, as in `... OR tip_cents = 500`, no longer count towards a sum's ten drivers.
- Fixed: `GROUP BY (name)` took an alias for the column; `ISNULL` was taken for an alias; and robust errors were refused, after the
  job had run, for a very long column, and were inaccurate for nearly collinear ones that were long or had a factor absorbed.
- The checker cuts links, crashes nodes amid liars, times and rechecks verdicts, asks wide questions, drives networks on other
  machines, and catches five planted bugs (`make check-planted`).
- A Python package; `export` and `verify`, for answers that can be checked offline.
- Long batches of products go through kings, on a stock of random sharings that `status` shows.
- The protocol core: dealings, proved products, robust opening, transfer, the seal and rescue, with verdicts that anybody can
  check, and a deterministic simulator with named attackers.
- A network of real processes: a council that orders the log, followers, certified snapshots and a light client.
- Saving: `load` and `contribute`, with validity tests, receipts, and topping up to all of a committee.
- Jobs: `query` and `regress`, exact, with versions and the enough-drivers rule.
- Medians keep their rows in play between rounds, and draw on masks that are made in idle time.
- Epochs: committees are redrawn and hand their shares over, absent members are replaced, and old shares are erased.
- The lab: `simulate`, `corrupt`, `soak`, `bench` and `bench core`.
- The council rotates under one key and prunes its blocks. `recover` replaces one that is lost, and `hints` find the network.
- An independent checker in `checks/`: answers against DuckDB, and a soak whose record is held to `docs/promises.md`.
- `plan`: the yearly risks of capture and loss, and each node's disk and traffic, with figures in `docs/sizing.md`.
- A network can be founded on separate machines, with nobody holding another's key: `key`, `charter`, `group`, `node init`, `node join`. `trial` writes a test network for a list of hosts. A node's settings are now `config.toml`.
- Fixed: a draw could wait for ever when the council's terms were short, and a node with a fast clock never caught up.
- Fixed: a comparison with a quotient of aggregates could take its divisor to be positive when it was not; and an analyst's names and
  labels could drive the terminal of whoever read the answer.
- Fixed: `ORDER BY` put sums below -2^63 last; `HAVING` took the first of two columns with one name; and a `HAVING` on numbers
  beyond 127 bits could drop rows, where it should have been refused.
- Fixed: a member could lose batches that it had signed for, when one batch of a load was shared again before it had committed that load.
- Partitions split when the roster has lastingly grown, under load and with receipts and old versions intact.
- For volunteers: `node doctor`, a status page and Prometheus metrics, limits on disk, upload rate and monthly traffic, and a
  systemd unit. A node's folder and a charter carry their format's version.
- Member groups can admit and expel groups by majority, and revoke their own nodes and analysts.
- `ledgerline-lab bench apart` measures a network that is spread over machines. A large council makes fewer blocks.
- Fixed: a full disk or a taken port made the council's engine panic, and a lying conductor could hold a job up for ever.
- Quotas by address, on relayed entries, on a council member's rubbish and on what one driver saves: see `SECURITY.md`.
- The lab: `flood`, five lying councillors and five more lying members, and bugs to plant for the checker.
- Members that are always a little late, or that let their turns go by, are benched, and stallers are left sooner.
- Jobs go on through handoffs, restarts and a lost home, and are refused while too few holders are left. A silent member costs a second.
- Jobs queue in lanes, by turns among analysts and within budgets. Totals go up a tree. `jobs`, `cancel`, and progress with an estimate.
- Web pages for drivers, researchers and the network, through gateways that nobody trusts; `web invite` and `web serve`.
- `contribute` reads Uber's and Argyle's exports, and any CSV with `--map`.
- The general path: expressions, `FILTER`, `HAVING`, histograms, quantiles of anything, and statistics over drivers.
- Regressions with interactions, `I(...)`, logs, an absorbed factor, and robust or clustered errors.
- Disclosure control inside cells. Quantiles beyond 1% and 99% are refused, and those near a small cell's end withheld.
- `--explain` estimates products, bytes, stock and the wait. `examples/` has a pay study.
- Errands run side by side in convoys, give way to jobs and contributions, and carry on when an incoming committee loses members.
- Re-sharings are forgotten at Release, and the council keeps only recent batches' records.
- The lab: `bench storm` and `bench handoff`. `plan` models handoffs as they now run; `--round-trip` and `--busy` replace `--errand`.
- Member groups can add cities (`group add-cities`), in places that the charter keeps for them (`--spare-cities`). Charters, links,
  folders and exhibits are now in format 2.
- Old questions and answers are kept by committees and not by every node. `jobs` gives a cancelled job's version.
- Fixed: a rotten block in a council member's archive made its engine panic.
- Shares that leave a committee are encrypted to the receivers' epoch keys. A decree takes a majority of today's groups.
- Fixed: stallers could slow a late job fifteenfold; a liar could hold up every errand for three minutes; a crash could cost a member
  a sharing that it had signed for; and a busy client could refuse a job for holders that were there.
