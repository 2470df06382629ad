# Two ways in which handoffs failed on a busy machine

At a load of 470 on 32 cores, two fault tests failed that had passed an hour before. We suspected that hour's changes to convoys. Both causes were older.

## A withholder was never found

A dealer that keeps a parcel from a member outside the crew is found after about five of the attempt's timeouts. A full part's is 6 s, for the sake of its bytes,
and strain multiplied that by up to eight. The leader waits 30 s for a part and 90 s for its adopters, whatever the strain. So from a strain of three it could give up
first, having learnt nothing, and begin again with the same liar in the crew.

Six copies of `a_handoff_reaches_every_member_though_parcels_are_withheld`, on one or two shared cores each, showed it: parts that took a second or less were followed by
waits of 42 to 84 s, and three of the six failed. Earlier passes had taken up to 186 s. Now a part's timeout is the longer of its usual one and a strained second.

A wrong guess: that a member who was slow to take its place had been in the crew without being asked to adopt. In those logs every member had taken its place.

## A job of many rounds never ended

With epochs of 10 s, a job with two quantiles made one new round in four minutes. Each new home concludes the earlier rounds again, which took 15 s for ten, and
sat for 12 s. Seat waits longer for jobs only after a handoff that fills its epoch, and these were ready in 5 s. So a quicker handoff made it worse.

Seat now also waits for the time by which a job is behind one round an epoch, up to the same minute. Epochs of eight minutes or more had that minute already.
The date of a job's last round would be a better measure, but the log's state does not have it. Handing the home's secret state over would remove the cause.

## Tests

`only_the_time_for_computing_is_stretched` in `node/src/strain.rs`, and `a_job_whose_rounds_fall_behind_quick_handoffs_gets_ever_longer_tenures` in `node/src/keeping/succession.rs`, hold the two waits. No test stages such a load.
