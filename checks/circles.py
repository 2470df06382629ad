"""Fails if some folders of a crate import each other in a circle.

A folder is a module that has others below it, and is compared with those beside it. Paths are read as text, and
followed through re-exports to the file that defines them. Tests may import anything.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise
from os.path import commonprefix
from pathlib import Path

Module = tuple[str, ...]

CRATES = Path(__file__).parents[1] / "crates"
# These imports are older than the check, and journal/crates-of-a-node.md says why they stay. The list may only shrink.
EXEMPT = {
    "ledger": {("council", "state")},
    "query": {("audit", "plan"), ("disclosure", "plan"), ("regression", "audit"), ("table", "audit")},
}

COMMENT = re.compile(r"^\s*//.*", re.MULTILINE)
TESTS = re.compile(r"^#\[cfg\(test\)\]\n(pub\S* )?mod \w+ \{.*?^\}", re.MULTILINE | re.DOTALL)
CHILD = re.compile(r"^(?<!#\[cfg\(test\)\]\n)(?:pub\S* )?mod (\w+);", re.MULTILINE)
USE = re.compile(r"^ *(?:pub\S* )?use ([\w\s:{},*]+);", re.MULTILINE)
PATH = re.compile(r"\b(?:crate|super)(?:::\w+)+")


def sources(root: Path, folder: Path, module: Module = ()) -> Iterator[tuple[Module, str]]:
    """A module's code and that of all below it, without comments and tests."""
    code = TESTS.sub("", COMMENT.sub("", root.read_text()))
    yield module, code
    for name in CHILD.findall(code):
        file = folder / f"{name}.rs"
        yield from sources(file if file.exists() else folder / name / "mod.rs", folder / name, (*module, name))


def imports(code: str) -> dict[str, Module]:
    """The path behind each name that some code's `use` lines bring in."""
    found: dict[str, Module] = {}
    for tree in USE.findall(code):
        prefixes: list[Module] = [()]
        for text, end in re.findall(r"([^{},]*)([{},]|$)", tree):
            path, _, alias = text.strip().partition(" as ")
            whole = prefixes[-1] + tuple(part for part in path.split("::") if part)
            if end == "{":
                prefixes.append(whole)
            elif path:
                whole = whole[:-1] if path == "self" else whole
                found[alias or (whole[-1] if whole[-1] != "*" else "::".join(whole))] = whole
            if end == "}":
                prefixes.pop()
    return found


class Crate:
    """One crate's modules."""

    def __init__(self, root: Path) -> None:
        self.exempt = EXEMPT.get(root.parts[-3], set())
        self.code = dict(sources(root, root.parent))
        self.imports = {module: imports(code) for module, code in self.code.items()}

    def home(self, module: Module, path: Module) -> Module | None:
        """The module that defines what a path names, unless that is in another crate."""
        if path[0] not in ("crate", "super", "self") and (*module, path[0]) not in self.code:
            return None
        for part in path:
            if part in ("crate", "super", "self"):
                module = {"crate": (), "super": module[:-1], "self": module}[part]
            elif (*module, part) in self.code:
                module = (*module, part)
            else:
                return self.home(module, self.imports[module][part]) if part in self.imports[module] else module
        return module

    def ties(self) -> dict[Module, dict[Module, str]]:
        """For each folder, those beside it that it imports, each with an example."""
        folders = {module[:-1] for module in self.code}
        ties: dict[Module, dict[Module, str]] = defaultdict(dict)
        for module, code in self.code.items():
            inline = (tuple(path.split("::")) for path in PATH.findall(USE.sub("", code)))
            for path in (*self.imports[module].values(), *inline):
                home = self.home(module, path) or ()
                depth = len(commonprefix([module, home])) + 1
                user, used = module[:depth], home[:depth]
                if len(user) == len(used) == depth and {user, used} <= folders and user + used not in self.exempt:
                    ties[user][used] = f"{'::'.join(module)} takes {path[-1]} from {'::'.join(home)}"
        return ties

    def circle(self) -> list[str]:
        """The imports that make one circle, if there is any."""
        ties = self.ties()
        try:
            TopologicalSorter(ties).prepare()
        except CycleError as error:
            return [ties[user][used] for used, user in pairwise(error.args[1])]
        return []


def main() -> int:
    roots = sorted([*CRATES.glob("*/src/lib.rs"), *CRATES.glob("*/src/main.rs")])
    circles = {root: circle for root in roots if (circle := Crate(root).circle())}
    for root, circle in circles.items():
        print(f"folders of {root.parts[-3]} import each other in a circle:", *circle, sep="\n  ")
    return int(bool(circles))


if __name__ == "__main__":
    sys.exit(main())
