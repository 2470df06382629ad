# A handoff, and all newer jobs, stood still after two senders had restarted

- **Status.** Fixed.
- **Found by.** A check of clients' requests against the promises, on lines of 8 Mbit/s.
- **How it showed.** Two of four members were killed in a handoff, and were back after 2 and 26 s. Its leader said that a part had taken too long 202 s after the kill. The new committee had been seated meanwhile, and a job waited for the 30 batches that it lacked (P17).
- **Cause.** A member that restarts has forgotten the part, and ignores its roll call. Only the part's timeout ended that wait. It is forty times the links' lag, which a large job keeps high, and the fellows' patience with their leader is stretched alike.
  The logs do not show the lag, so that part is inferred from the simulator.
- **Fix.** A worker keeps track of those whose links have broken. If the part cannot do without them, and for 30 s they have said nothing and the attempt has got no further, the leader gives it up and calls everybody anew.
- **What failed.** The first fix counted only from the end of the attempt that was under way. That attempt's own timeouts are stretched too, and it took 147 s in all. On processes it left one run of five stalled for over 330 s, which was not traced.
- **Wrong guess.** That the job was too large for epochs of a minute. It had not begun.
- **Elsewhere,** by reading: members take jobs up again from the log after a restart. Only errands are joined by a call that is made once.
- **Test.** `a_handoff_ends_within_three_minutes_of_its_senders_restart_though_jobs_keep_the_links_lagging`, in `lab/tests/world.rs`. Seeds 0 and 3 took 208 and 232 s, and now 84 and 77, most of which their bytes need.
- **On processes,** with `upload_mbit_s = 1`, 1,500 trips and four heavy jobs, the handoff had not ended 330 s after the restart, in both of two runs. With the fix it ended in 95, 119 and 138 s. In five runs of the lab's nodes the batches were across within 130 s, and Seat then waited up to a minute for the running jobs. Without a restart the handoff ended in 50 s. The first check was not run again.
- **What is left.** By reading, a member's last message can arrive after its link has broken. If it is also back before anything more is sent to it, it is not missed, and the part waits as before.
- **Cost.** If a step takes over 30 s, and a member that is needed has only lost its link, one load is carried again.
