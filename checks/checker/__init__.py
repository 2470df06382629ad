"""Holds a real network to docs/reference/promises.md, by way of the public commands alone.

Clients (`clients`) run `ledgerline` and write all that they sent and got back to a `record`, while `faults` strike.
The `ordeal` lets its faults overlap. Afterwards `audit` reads that record, and nothing else.
It shares no code with the system that it checks.
"""
