"""Networks of earlier releases, run by their real programs, become this release's under load."""
