"""What can go wrong with a node's data folder, short of losing it."""

import errno
import shutil
import subprocess
from contextlib import contextmanager


def rot(folder, rng, spared):
    """Flips a bit in, cuts short or deletes two files in each part of the folder. Returns what it did."""
    done = []
    for part in sorted(path for path in folder.iterdir() if path.is_dir() and path.name not in spared):
        files = sorted(path for path in part.rglob("*") if path.is_file() and path.stat().st_size)
        for path in rng.sample(files, min(2, len(files))):
            content, how = bytearray(path.read_bytes()), rng.choice(["flip", "flip", "cut", "delete"])
            at = rng.randrange(len(content))
            content[at] ^= 1 << rng.randrange(8)
            path.write_bytes(content[:at] if how == "cut" else content)
            if how == "delete":
                path.unlink()
            done.append(f"{how} {path.relative_to(folder)} at {at}")
    return done


def move_to_small_disk(folder):
    aside = folder.rename(folder.with_suffix(".aside"))
    size = sum(path.stat().st_size for path in aside.rglob("*")) + (128 << 20)
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", folder], check=True)
    shutil.copytree(aside, folder, dirs_exist_ok=True)
    shutil.rmtree(aside)


def move_back(folder):
    aside = shutil.copytree(folder, folder.with_suffix(".aside"))
    subprocess.run(["umount", "--lazy", folder], check=True)
    aside.replace(folder)


@contextmanager
def filled(folders):
    for folder in folders:
        with open(folder / "ballast", "wb", buffering=0) as ballast:
            try:
                while True:
                    ballast.write(bytes(1 << 16))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
    try:
        yield
    finally:
        for folder in folders:
            (folder / "ballast").unlink()
