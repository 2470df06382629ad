"""A prying analyst, who knows the system only by its commands. `journal/prying-analyst.md` has what it found."""
