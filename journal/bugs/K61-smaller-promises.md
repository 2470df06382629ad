# K61. Smaller broken promises

**Status:** open

A page saves a long file in uploads of 64 trips, and shows no answer whose question is 1,024 records older. `disk_gb` and `monthly_gb` are no hard caps.
A job that waits while a city is added can be refused as too heavy.
No fix has been tried, and no test shows it.
