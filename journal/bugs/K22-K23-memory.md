# K22, K23. A node's memory has no bound

**Status:** open

At full size two committees reached 2 GB, untraced (K22). A driver with a logbook in each of 512 cities makes an attempt of 200,000 rows (K23).
No fix has been tried. The tests of H1, H2 and W2b show three causes; these have none of their own.
