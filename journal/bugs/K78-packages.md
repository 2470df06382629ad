# K78. The packages had never been built

**Status:** partly fixed

From a fresh clone, `make package` made the program, the Debian package and the wheel, and nothing had to be mended.

- The package was installed, and purged again. With it 22 founders founded a network of 31 nodes, and the commands of the volunteer's and the driver's guides were run. One node ran as the package's user, with the guide's settings, and its pages were served.
- There was no systemd to start the unit. `systemd-analyze verify` passes it, so its sandbox is untried.
- The wheel was installed in a new environment, and ran the researcher's guide and the notebook.

**What is left.** There was no Docker engine, so the container has not been built, and no test can show that. Its file was read: `.dockerignore` lets in all that the build reads, both stages are of one Debian release,
and the guide's options give the node its folder and its ports.
