# V6. The systemd unit could keep a node down until somebody came

**Status:** fixed

**Found by.** The review of the design at 49f3c0c, by reading. It was not run, before or after, for want of a machine with systemd.

**How it showed.** With no NTP daemon, or UDP 123 blocked, `systemctl enable --now` would hang. With a disk over 90 s late, the node would be gone after a reboot.

**Cause.** The unit pulled in `systemd-time-wait-sync.service`, which has no time limit. `RequiresMountsFor` made the disk a dependency, whose failure `Restart=always` does not cover.

**Fix.** Both are gone. The node waits for its disk by itself, and the service waits a minute at most for the time.

**What failed.** Not waiting for the time at all. A test with shifted clocks showed that a power cut at the council then misdates uploads (C29).

**Test.** `checks/tests/test_packaging.py` reads the unit.

**Cost.** A machine with no clock of its own runs the node with an old date if its time sync takes over a minute. One with no time sync starts it a minute late.
