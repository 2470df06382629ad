# K28, K29. A lying conductor can waste work without end

**Status:** open

It can start failing attempts at no charge (K28), or conduct new thin sharings in several slots so that no choice is good in all (K29).
No fix has been tried, and no test shows it.
