"""Asking a network, and following the jobs that come of it."""

from __future__ import annotations

import json
import sys
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from importlib.util import find_spec
from os import PathLike
from pathlib import Path
from typing import Any, Literal, cast

from ._native import Session, read_study
from .results import Fit, Table
from .series import Series
from .study import Study

#: Seconds to wait for the log, and for an answer.
PATIENCE, ANSWER_PATIENCE = 60.0, 3600.0

#: Told the share of a job that is done, and the seconds left if they can be guessed.
Progress = Callable[[float, float | None], None]

#: Given the last edition's answer, while the fresh one waits for the next.
Interim = Callable[[Any], object]

#: That of an earlier result, "last" for the latest that can be named, or None for all that has been contributed.
Version = int | Literal["last"] | None


class Held(UserWarning):
    """A job waits for an edition, or for member groups to approve it. Make it an error with `warnings` so as not to wait."""


def connect(network: str | PathLike[str], *, timeout: float = PATIENCE) -> Connection:
    """Opens the folder that has a network's charter and your analyst's key, and catches up with its log."""
    return Connection(Session(network, timeout))


class Connection:
    """One analyst's link to a network. Nothing that a node says is believed unless the charter bears it out."""

    def __init__(self, session: Session) -> None:
        self._session = session

    # `without_lost` is off by default, here and in `regress` and `submit`. It gets an answer once the groups have given
    # trips up as lost, where the job is otherwise refused; that gain was not measured. It is off so that nobody takes
    # such an answer for one of all acknowledged trips. Turn it on after that refusal, if the rest will do. See
    # journal/exclusions.md.
    def query(
        self,
        sql: str,
        *,
        version: Version = None,
        without_lost: bool = False,
        timeout: float = ANSWER_PATIENCE,
        progress: Progress | None = None,
        interim: Interim | None = None,
    ) -> Table:
        """Answers SQL on all that has been contributed, or on the `version` of an earlier result.

        Once the member groups have given up some trips as lost, only questions `without_lost` are answered.
        """
        job = self._ask({"sql": sql}, version, without_lost, timeout)
        return cast(Table, job.result(timeout=timeout, progress=progress, interim=interim))

    # Robust errors (`se`) are off by default. They allow for unequal variances, and clustered ones for a driver's trips
    # being alike; that gain was not measured. They take a second pass and publish more sums. Ask for them when the
    # classical assumptions are in doubt. See journal/robust-errors.md.
    def regress(
        self,
        formula: str,
        *,
        where: str | None = None,
        se: Literal["classical", "hc1", "cluster", "city"] = "classical",
        version: Version = None,
        without_lost: bool = False,
        timeout: float = ANSWER_PATIENCE,
        progress: Progress | None = None,
        interim: Interim | None = None,
    ) -> Fit:
        """Fits a formula, written as in R, by least squares."""
        job = self._ask(_regression(formula, where, se), version, without_lost, timeout)
        return cast(Fit, job.result(timeout=timeout, progress=progress, interim=interim))

    def study(
        self,
        file: str | PathLike[str],
        *,
        again: str | None = None,
        version: Version = None,
        without_lost: bool = False,
        timeout: float = ANSWER_PATIENCE,
        progress: Progress | None = None,
    ) -> Study:
        """Answers all the questions of a TOML file, with one review and on one version.

        `again` is the `job` of an earlier study. The questions then revise that one, on its very trips.
        """
        if "every" in (question := _study(file) | {"again": again})["heading"] and not again:
            raise ValueError("a standing study has no one answer; send it with `submit_study`, and read it with `series`")
        job = self._ask(question, version, without_lost, timeout)
        return cast(Study, job.result(timeout=timeout, progress=progress))

    def series(self, job: str, *, timeout: float = ANSWER_PATIENCE) -> Series:
        """The runs so far of anybody's standing study, by its job's `id`."""
        return _series(self._session, json.loads(self._session.series(job, timeout)))

    def submit(self, sql: str, *, version: Version = None, without_lost: bool = False) -> Job:
        """Starts a query, and waits only until no decree can drop it. It waits for no review."""
        return self._submit({"sql": sql}, version, without_lost)

    def submit_regression(
        self,
        formula: str,
        *,
        where: str | None = None,
        se: Literal["classical", "hc1", "cluster", "city"] = "classical",
        version: Version = None,
        without_lost: bool = False,
    ) -> Job:
        """The same for a regression."""
        return self._submit(_regression(formula, where, se), version, without_lost)

    def submit_study(
        self, file: str | PathLike[str], *, again: str | None = None, version: Version = None, without_lost: bool = False
    ) -> Job:
        """The same for a study. Send the job's `id` to the reviewers, and come back for its `result`."""
        return self._submit(_study(file) | {"again": again}, version, without_lost)

    def job(self, name: str) -> Job:
        """Anybody's job, by its `id`."""
        return Job(**json.loads(self._session.job(name, PATIENCE)), _session=self._session)

    def cities(self, *, version: Version = None) -> list[str]:
        """The cooperative's cities: now, or as they were in the `version` of an earlier result."""
        return self._session.cities(self._position(version), PATIENCE)

    def jobs(self, limit: int = 20) -> list[Job]:
        """Your latest jobs, newest first. A job goes on if you stop waiting, and can be rejoined from here.

        Those that were asked only for another's interim answer are left out.
        """
        return [Job(**listed, _session=self._session) for listed in json.loads(self._session.jobs(limit, PATIENCE))]

    def _submit(self, question: dict[str, Any], version: Version, without_lost: bool) -> Job:
        job = self._ask(question, version, without_lost, PATIENCE)
        try:
            self._session.secure(job.id, PATIENCE)
        except TimeoutError as late:
            raise TimeoutError(f"{late}: job {job.id} is in the log, but a decree could still drop it") from None
        return job

    def _ask(self, question: dict[str, Any], version: Version, without_lost: bool, timeout: float) -> Job:
        position = self._position(version)
        # However short the wait for its answer, a question gets the time to reach the log.
        timeout = max(timeout, PATIENCE)
        heading, again = question.pop("heading", {}), question.pop("again", None)
        job = self._session.ask((json.dumps(question), json.dumps(heading), again), position, without_lost, timeout)
        # The log has the ranges and the dates that a heading has come to.
        return self.job(job) if heading or again else Job(job, question, True, position, self._session)

    def _position(self, version: Version) -> int | None:
        if isinstance(version, str) and version != "last":
            raise ValueError(f'a version is a number or "last", not {version!r}')
        return self._session.last_version(PATIENCE) if isinstance(version, str) else version


@dataclass(frozen=True)
class Job:
    """A question in the log."""

    id: str
    question: dict[str, Any]
    #: Whether it had yet to end, when this was made.
    is_open: bool
    #: The earlier version that it was asked of, if any.
    version: int | None
    _session: Session = field(repr=False, compare=False)

    def interim(self, *, timeout: float = ANSWER_PATIENCE) -> Table | Fit | None:
        """The answer on the last edition, if this is a standard question that waits for the next."""
        found = self._session.interim(self.id, timeout)
        return None if found is None else cast(Table | Fit, self._read(found))

    def result(self, *, timeout: float = ANSWER_PATIENCE, progress: Progress | None = None, interim: Interim | None = None) -> Table | Fit | Study | Series:
        """Waits for the answer. Raises `Refused` if there is none, and `TimeoutError` if it is late.

        For a standing study it waits only for the review, and gives the series so far.
        While the job is held it warns with `Held`, which says why, and goes on waiting.
        Any interim answer is passed to `interim`, or else printed if somebody is watching.
        If its trips are out of reach for long, the connection that asked cancels it and refuses. Any other just waits.
        """

        def held(reason: str) -> None:
            warnings.warn(f"job {self.id} is held: {reason}", Held, stacklevel=3)

        def meanwhile(text: str) -> None:
            (interim or _print_interim)(self._read(text))

        with _bar() as bar:
            try:
                found = self._session.answer(self.id, progress or bar, held, meanwhile if interim or _is_watched() else None, timeout)
            except TimeoutError as late:
                raise TimeoutError(f"{late}: job {self.id} goes on, and `jobs()` has it") from None
        return _series(self._session, json.loads(found)) if "every" in self.question else self._read(found)

    def _read(self, text: str) -> Table | Fit | Study:
        return _result(self._session, self.question, json.loads(text))

    def cancel(self) -> None:
        """Gives it up. Raises `Refused` if it has ended otherwise, and `TimeoutError` until no decree can undo that."""
        self._session.cancel(self.id, PATIENCE)


@dataclass(frozen=True)
class _Exhibit:
    """Fetches an answer's exhibit. A pickle has the folder's path, and neither the connection nor any key."""

    job: str
    folder: Path
    session: Session | None = None

    def __call__(self) -> bytes:
        return (self.session or Session(self.folder, PATIENCE)).exhibit(self.job, PATIENCE)

    def __reduce__(self) -> tuple[type[_Exhibit], tuple[str, Path]]:
        return _Exhibit, (self.job, self.folder)


def _result(session: Session, question: dict[str, Any], found: dict[str, Any]) -> Table | Fit | Study:
    kind = Study if "study" in question else Table if "sql" in question else Fit
    result = kind(found["job"], found["version"], question, json.loads(found["answer"]), _Exhibit(found["job"], session.folder, session))
    result._note(found)
    return result


def _series(session: Session, found: dict[str, Any]) -> Series:
    return Series(found, partial(_result, session))


def _regression(formula: str, where: str | None, errors: str) -> dict[str, Any]:
    return {"regression": {"formula": formula, "filter": where, "errors": errors}}


def _study(file: str | PathLike[str]) -> dict[str, Any]:
    study, heading = json.loads(read_study(Path(file).read_text(encoding="utf-8")))
    return {**study, "heading": heading}


def _is_watched() -> bool:
    return sys.stderr.isatty() or "ipykernel" in sys.modules


def _print_interim(result: Table | Fit | Study) -> None:
    print(f"Until the next edition, with the trips saved by {result.saved_by:%Y-%m-%d %H:%M} UTC:\n{result!r}", file=sys.stderr)


@contextmanager
def _bar() -> Iterator[Progress]:
    """A progress bar, where somebody is watching and tqdm is installed."""
    if not find_spec("tqdm") or not _is_watched():
        yield lambda done, left: None
        return
    from tqdm.auto import tqdm

    with tqdm(total=1.0, delay=1, leave=False, bar_format="{l_bar}{bar}| {elapsed}{postfix}") as bar:

        def show(done: float, left: float | None) -> None:
            bar.set_postfix_str("" if left is None else f"about {left:.0f} s left", refresh=False)
            bar.update(done - bar.n)

        yield show
