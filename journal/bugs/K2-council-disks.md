# K2. The log dies with f+1 council disks

**Status:** open

The council's key is then gone, and no committee can replace its leavers until the groups decree a new council. The forecast is 1% a year.
No fix has been tried, and no test shows it.
