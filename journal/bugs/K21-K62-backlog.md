# K21, K62. A backlog of jobs starves the log

**Status:** open

With 52 jobs open on 200 nodes the log fell 10 s behind, since jobs do not give way to it. The hour's soak was then lightened, and has not been restored (K62).
No fix has been tried, and no test shows it.
