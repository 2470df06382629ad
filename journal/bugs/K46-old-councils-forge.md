# K46. A quorum of any past council can forge the log for ever

**Status:** open

The council's key never changes but by decree, and a member that vanishes never erases its share. A client with no recent checkpoint cannot tell such a forgery, and a newcomer can be misled by groups that once were a majority.
No fix has been tried, and no test shows it.
