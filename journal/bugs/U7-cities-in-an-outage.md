# U7. After an outage, the trips of an added city were left out

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** The groups had added a city, and all nodes were paused for 25 s. From a folder that had not seen the city, `contribute` saved 1 trip of 5
and exited with 0, saying that the cooperative did not list the others' city. `load` exited with 2. With `--timeout 2s` it took 22 s.

**Cause.** After 20 s without the log, the commands read the file by the last list that they knew, so that it could be tried offline. They then sent it by that list too.
That wait came before `--timeout` began to count.

**Fix.** Only `--dry-run` and `synth` make do with an old list. Sending waits for a mark in the log, as other final words do, within `--timeout`.

**Test.** `a_city_is_not_called_unknown_while_the_log_that_may_have_added_it_is_out_of_reach`.

**Cost.** With spare cities, each `load` and `contribute` waits for one more block. While the log is out of reach they do not look at the file, so a bad one gets exit 4 and not 2.
