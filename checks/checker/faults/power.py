"""Machines that lose power, and with it every write that was not synced. A kill alone spares those. This needs root and loop devices."""

import fcntl
import os
import shutil
import signal
import struct
import subprocess
from contextlib import contextmanager

from ..network import send
from .crashes import killed
from .losses import demand_recovery, losers

LOOP_MAJOR = 7
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


class Disk:
    """A file system that holds one node's whole folder."""

    def __init__(self, folder, image):
        self.folder, self.image = folder, image

    def mount(self):
        # No journal commit by the clock, and no flush for a program that renames a file without syncing it.
        subprocess.run(["mount", "-o", "loop,commit=600,noauto_da_alloc", self.image, self.folder], check=True)

    def move_in(self):
        subprocess.run(["mkfs.ext4", "-q", "-F", "-d", self.folder, self.image, "2G"], check=True, stdout=subprocess.DEVNULL)
        shutil.rmtree(self.folder)
        self.folder.mkdir()
        self.mount()

    def move_out(self):
        aside = shutil.copytree(self.folder, self.image.with_suffix(".aside"), ignore=shutil.ignore_patterns("lost+found"))
        subprocess.run(["umount", "--lazy", self.folder], check=True)
        aside.replace(self.folder)
        self.image.unlink()

    def lose_power(self):
        """Returns whether a write that was not synced is gone. The node's logs are spared, as evidence."""
        logs = {path: path.read_bytes() for path in self.folder.glob("data/*.log")}
        with open(canary := self.folder / "canary", "wb", buffering=0) as file:
            file.write(b"not synced")
            if os.major(os.fstat(file.fileno()).st_dev) != LOOP_MAJOR or not self.folder.is_mount():
                raise RuntimeError(f"{self.folder} is not on a disk of its own")
            fcntl.ioctl(file, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        subprocess.run(["umount", "--lazy", self.folder], check=True)
        # Somebody may still have a file of the old mount open, and a copy is sure to be mounted afresh.
        subprocess.run(["cp", "--sparse=always", self.image, copy := self.image.with_suffix(".copy")], check=True)
        copy.replace(self.image)
        self.mount()
        for path, content in logs.items():
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(content)
        is_gone = not (canary.exists() and canary.read_bytes())
        canary.unlink(missing_ok=True)
        return is_gone


@contextmanager
def own_disks(stage):
    network = stage.network
    disks = {node: Disk(network.data(node).parent, network.folder / f"disk-{node}.ext4") for node in stage.alive()}
    with killed(stage, set(disks)):
        for disk in disks.values():
            disk.move_in()
    try:
        yield disks
    finally:
        with killed(stage, set(disks)):
            for disk in disks.values():
                disk.move_out()


@contextmanager
def blackout(stage, disks):
    """It comes the moment that receipts arrive."""
    pids = stage.network.pids(set(disks))
    stage.clients.load(stage.contributions(12))
    send(pids, signal.SIGKILL)
    with killed(stage, set(disks)):
        stage.record.add("strike", how="lose power", nodes=sorted(disks))
        if not any([disk.lose_power() for disk in disks.values()]):
            stage.record.add("coverage", found=["a power cut dropped no write"])
        yield


def power_cuts(stage):
    """Some machines and then all lose power, three times over. The last time, t of each committee lose their disks as well."""
    with own_disks(stage) as disks:
        for _ in range(3):
            for count in [stage.rng.randint(1, len(disks)), len(disks)]:
                stage.linger(10)
                with blackout(stage, dict(stage.rng.sample(sorted(disks.items()), count))):
                    pass
            stage.demand_census()
        stage.demand_holders()
        victims = losers(stage)
        with blackout(stage, disks):
            for node in victims:
                stage.take_disk(node).mkdir()
        stage.demand_census(loss="unheld")
        demand_recovery(stage, victims)
