"""The menu of faults. Each strikes, makes the demands that the promises allow, and puts the nodes back.

To add one, write a function of a `Stage` and list it here. Stay within what docs/reference/promises.md assumes.
"""

from functools import partial

from . import burdens, cities, clocks, councils, crashes, cuts, failures, liars, losses, membership, power, withdrawals


def named(*strikes):
    return {strike.__name__.replace("_", "-"): strike for strike in strikes}


CRASHES = named(
    *[crashes.kill_one, crashes.kill_t, crashes.pause_t, crashes.kill_too_many, crashes.pause_too_many],
    *[crashes.kill_council_quorum, crashes.kill_all, crashes.kill_while_recovering],
)
LOSSES = named(losses.wipe, losses.roll_back, losses.rot, losses.rot_council)
# These two groups need root, and the second also `nft`.
FULL_DISKS = named(losses.fill_t_disks, losses.fill_too_many_disks)
CUTS = named(cuts.cut_t, cuts.cut_t_outward, cuts.cut_t_inward, cuts.mute_t, cuts.cut_too_many, cuts.split_in_two)
CHURN = named(membership.replace, membership.leave, membership.grow, crashes.storm)
COUNCILS = named(councils.decree, councils.decree_unseen, councils.old_council)
# These need libfaketime.
CLOCKS = named(clocks.slow_clock, clocks.wild_clocks, clocks.clocks_jump)
# These need a C compiler.
FAILING_DISKS = {
    f"fail-{calls}-{span}-at-{victims}": partial(failures.fail, calls, span == "once", victims == "all")
    for calls in ["reads", "writes", "syncs"]
    for span in ["once", "a-while"]
    for victims in ["t", "all"]
}
LIARS = {f"corrupt-{kind}": partial(liars.corrupt, kind) for kind in liars.OFFENCES}
CRASHES_AMID_LIARS = {f"crash-amid-{kind}": partial(liars.crash_amid, kind) for kind in liars.OFFENCES}
BULK = {f"bulk-amid-{kind}": partial(liars.bulk_amid, kind) for kind in ["wrong-product", "wrong-transfer", "needle", "deserter"]}

GROUPS = {"crashes": CRASHES, "losses": LOSSES, "full-disks": FULL_DISKS, "failing-disks": FAILING_DISKS, "cuts": CUTS, "churn": CHURN}
GROUPS |= {"liars": LIARS, "crashes-amid-liars": CRASHES_AMID_LIARS, "bulk-amid-liars": BULK, "councils": COUNCILS, "clocks": CLOCKS}
MENU = {name: strike for group in GROUPS.values() for name, strike in group.items()}
MENU |= named(losses.pull_the_plug, losses.new_disk, losses.old_disk, power.power_cuts)
MENU |= named(crashes.strand, liars.flood, cities.add_city, withdrawals.withdraw, withdrawals.withdraw_and_resend)
MENU |= named(liars.two_lies, membership.exodus, burdens.bulk, burdens.full_size, burdens.wide_question, burdens.queue)


def menu(settings):
    """The faults that strike unless others are asked for."""
    return [*CRASHES, *LOSSES, *(["replace"] if settings.epoch else [])]


def expand(names):
    return [fault for name in names for fault in GROUPS.get(name, [name])]
