# The pages stayed with a silent gateway

- **Status.** Fixed.
- **Found by.** A test of the clients, which paused one of two gateways.
- **How it showed.** Findings had not loaded after 180 s. A receipt took 96 to 99 s if the pause came as the parcels left, and 5 to 6 s after a kill.
- **Cause.** Every failure moved to the next gateway, so two calls that failed together came back to the same one. A parcel had 90 s, and nothing watched its gateway meanwhile.
- **Fix.** A failure moves on only from the turn in which its try began. While parcels are on their way and there is another gateway, theirs is probed every 5 s, and left if for 10 s it answers neither that nor a parcel.
- **Test.** `web/test/gateways.test.ts`, in virtual time.
- **Cost.** On a very poor link a probe can wait behind the parcels, which are then sent again. Its time doubles whenever that happens, so they get through in the end: parcels that take 80 s arrive within 180 s.
