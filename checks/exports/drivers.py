"""Drivers with a file each, and their two ways to send it."""

import json
import secrets
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import cycle, islice, product
from pathlib import Path
from random import Random
from typing import NamedTuple

from checker.network import PATIENCE, Network

from .layouts import LAYOUTS, Answer
from .work import CITIES, offers

WEB = Path(__file__).parents[2] / "web"


class Driver(NamedTuple):
    layout: str
    city: str
    file: Path
    answers: list[Answer]
    uses_page: bool


def drivers(folder: Path, rng: Random, count: int) -> Iterator[Driver]:
    for number, (city, layout) in enumerate(islice(cycle(product(CITIES, LAYOUTS)), count)):
        (own := folder / f"driver-{number}").mkdir()
        # Five is prime to the number of layouts, so the page gets each.
        yield Driver(layout.__name__, city.slug, *layout(own, city, list(offers(rng, city))), uses_page=number % 5 == 0)


@contextmanager
def serving(network: Network) -> Iterator[str]:
    """The address of the cooperative's pages."""
    command = network.command(["web", "serve", "--listen=127.0.0.1:0", "--pages", WEB / "dist"], None, PATIENCE)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout
            yield json.loads(server.stdout.readline())["url"]
        finally:
            server.kill()


def by_command(network: Network, driver: Driver) -> int:
    """Returns how many trips were acknowledged."""
    key = driver.file.with_name("driver.key")
    key.write_text(secrets.token_hex(32))
    return network.lines("contribute", driver.file, "--key", key, *(it.option for it in driver.answers))[-1]["rows"]


def by_page(network: Network, url: str, driver: Driver) -> int:
    """Returns how many trips the page says are saved."""
    link = f"{url}#invitation={network.lines('web', 'invite')[0]['invitation']}"
    choices = json.dumps([[it.label, it.value] for it in driver.answers])
    command = ["node_modules/.bin/tsx", "test/support/contribute.ts", link, str(driver.file), choices]
    return int(subprocess.run(command, cwd=WEB, stdout=subprocess.PIPE, check=True).stdout)
