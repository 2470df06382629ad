# A handoff, and all newer jobs, stood still after two senders had restarted

- **Status.** Fixed.
- **Found by.** A check of clients' requests against the promises, on lines of 8 Mbit/s.
- **How it showed.** Two of four members were killed in a handoff, and were back after 2 and 26 s. Its leader said that a part had taken too long 202 s after the kill. The new committee had been seated meanwhile, and a job waited for the 30 batches that it lacked (P17).
- **Cause.** A member that restarts has forgotten the part, and ignores its roll call. Only the part's timeout ended that wait. It is forty times the links' lag, which a large job keeps high, and the fellows' patience with their leader is stretched alike.
  The logs do not show the lag, so that part is inferred from the simulator.
- **Fix.** A worker keeps track of those whose links have broken. If the part cannot do without them, and for 30 s they have said nothing and the attempt has got no further, the leader gives it up and calls everybody anew.
- **What failed.** The first fix counted only from the end of the attempt that was under way. That attempt's own timeouts are stretched too, and it took 147 s in all.
- **Wrong guess.** That the job was too large for epochs of a minute. It had not begun.
- **Elsewhere,** by reading: members take jobs up again from the log after a restart. Only errands are joined by a call that is made once.
- **Test.** `a_handoff_ends_within_three_minutes_of_its_senders_restart_though_jobs_keep_the_links_lagging`, in `lab/tests/world.rs`. Seeds 0 and 3 took 208 and 232 s, and now 84 and 77, most of which their bytes need.
- **Cost.** If a step takes over 30 s, and a member that is needed has only lost its link, one load is carried again.
