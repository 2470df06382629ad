# K78. The packages had never been built

**Status:** partly fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** By reading. Nobody had built the wheel or the container.

**Cause.** No test builds them, and the container needs a Docker engine.

**Fix.** From a fresh clone, `make package` made the program, the Debian package and the wheel, and nothing had to be mended.

- The package was installed, and purged again. With it 22 founders founded a network of 31 nodes, and the commands of the volunteer's and the driver's guides were run. One node ran as the package's user, with the guide's settings, and its pages were served.
- There was no systemd to start the unit. `systemd-analyze verify` passes it, so its sandbox is untried.
- The wheel was installed in a new environment, and ran the researcher's guide and the notebook.

On a1db701, from a new clone with its libraries already compiled, `make demo` and `make package` ran again. So did the README's commands, the driver's and the researcher's, and the volunteer's for founding, joining and petitions.
Those with `sudo`, `systemctl` or `docker` did not, nor did `exclude`, `accept-turnout` or `accept-term`.

**What is left.** The container has not been built. There was no Docker engine at either try: the command could not connect to one. Its file was read: `.dockerignore` lets in all that the build reads, both stages are of one Debian release,
and the guide's options give the node its folder and its ports.

**Test.** None. No fault of the container is known. A test that built it would fail wherever there is no engine and might pass elsewhere, so its failure would say nothing of the container.

**Cost.** None.
