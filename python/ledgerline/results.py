"""Answers. An exact number is an int or a Fraction, until it is made a float for pandas or a plot."""

from __future__ import annotations

from collections.abc import Callable
from datetime import UTC, datetime
from fractions import Fraction
from math import erfc, isnan, nan, sqrt
from os import PathLike
from pathlib import Path
from textwrap import fill
from typing import TYPE_CHECKING, Any, cast

if TYPE_CHECKING:
    from matplotlib.axes import Axes
    from matplotlib.container import BarContainer
    from pandas import DataFrame

Value = int | Fraction | float | str | bool | list[Any] | None

#: A 95% interval reaches this many standard errors each way, by the normal distribution.
REACH = 1.959963984540054


class Result:
    """What every answer has."""

    def __init__(self, job: str, version: int, question: dict[str, Any], exhibit: Callable[[], bytes]) -> None:
        self.job = job
        #: Pass this to a later question to ask it of exactly the same trips.
        self.version = version
        #: The uploads that the version leaves out: withdrawn, revoked or lost.
        self.excluded: list[dict[str, Any]] = []
        self.question = question
        #: If the version is an edition, the one before. Only drivers who have saved a trip since are new, and count towards ten.
        self.since: int | None = None
        #: For an interim answer, the time by which its trips were saved.
        self.saved_by: datetime | None = None
        #: Whether it only stands in for a fresher answer.
        self.interim = False
        #: The trips that a study leaves out, as a condition in SQL. Without reviewers there are none.
        self.held_out: str | None = None
        #: For a table or a fit, what the command prints under it: what is withheld and why, and which trips are left out.
        self.notes: list[str] = []
        self._exhibit = exhibit

    def _note(self, found: dict[str, Any]) -> None:
        self.excluded, self.since, self.interim = found["excluded"], found["since"], found["interim"]
        if "saved_by_ms" in found:
            self.saved_by = datetime.fromtimestamp(found["saved_by_ms"] / 1000, UTC)

    def export(self, path: str | PathLike[str]) -> None:
        """Writes one file that anybody can check offline, with `ledgerline verify`."""
        Path(path).write_bytes(self._exhibit())


class Table(Result):
    """The answer to a query. A cell with too few drivers has no row, and its keys are in `withheld`."""

    def __init__(self, job: str, version: int, question: dict[str, Any], answer: Any, exhibit: Callable[[], bytes]) -> None:
        super().__init__(job, version, question, exhibit)
        self.columns: list[str] = answer["columns"]
        #: For each column: text, date, boolean, integer, fraction or float.
        self.types: list[str] = answer["types"]
        #: For each column: cents, cents_per_hour, seconds, metres or None.
        self.units: list[str | None] = answer["units"]
        #: The columns that say which cell a row is. The others are figures.
        self.key_columns: list[int] = answer["key_columns"]
        self.rows: list[tuple[Value, ...]] = [tuple(map(_exact, row, self.types)) for row in answer["rows"]]
        self.withheld: list[tuple[Value, ...]] = [tuple(map(_exact, keys, answer["key_types"])) for keys in answer["withheld"]]
        #: The row and the column of each value that too few drivers feed. It is None, or a list with None in it.
        self.withheld_values: list[tuple[int, int]] = [(row, column) for row, column in answer["withheld_values"]]
        #: Whether a figure may also have been withheld because too few drivers set it apart from the others, as after review.
        self.audited: bool = answer.get("audited", False)
        #: In a study, how many trips each value of `rows` rests on. It is None for a key, or if it is withheld.
        self.n: list[tuple[int | None, ...]] = list(map(tuple, answer.get("n", [])))
        #: For withheld cities, the last row that a recent answer to this question had, after its version.
        self.last_published: list[tuple[int, tuple[Value, ...]]] = []
        #: If every cell is withheld, the last version on which this question had figures.
        self.last_version_with_figures: int | None = None
        #: If a small city is withheld, the last version that could show it.
        self.weekly_version: int | None = None
        self._printed: tuple[list[str], list[list[str]]] = [], []

    def _note(self, found: dict[str, Any]) -> None:
        super()._note(found)
        self._printed, self.notes = found["printed"]["table"], found["printed"]["notes"]
        if earlier := found.get("earlier"):
            self.last_published = [(it["version"], tuple(map(_exact, it["row"], self.types))) for it in earlier["last_published"]]
            self.last_version_with_figures = earlier["last_version_with_figures"]
            self.weekly_version = earlier.get("weekly_version")

    # `exact` is off by default. It keeps every digit: beside a NULL, pandas makes 9007199254740993 a float that ends in
    # 2. It is off since every column then has the type `object`; that cost was not measured. Turn it on when figures
    # must be compared or published exactly. See journal/bugs/exact-frame-rounds.md.
    def to_pandas(self, *, exact: bool = False) -> DataFrame:
        """The rows, with averages as floats. With `exact`, every value is the Python object that `rows` has."""
        import pandas

        if exact:
            # Left to itself, pandas makes floats of whole numbers that share a column with a NULL.
            return pandas.DataFrame(self.rows, columns=self.columns, dtype=object)
        return pandas.DataFrame([[_rounded(value) for value in row] for row in self.rows], columns=self.columns)

    def plot(self, ax: Axes | None = None) -> Axes:
        """Bars of the numeric figures, named by all their keys. One that is withheld or NULL has that word, and no bar."""
        import pandas

        figures = [at for at in range(len(self.columns)) if at not in self.key_columns and self._is_plain_number(at)]
        if not self.rows or not figures:
            raise ValueError(f"there is no figure to plot:\n{self!r}")
        printed = self._printed[1]
        frame = pandas.DataFrame(
            [[_rounded(row[at]) for at in figures] for row in self.rows],
            index=[", ".join(row[at] for at in self.key_columns) for row in printed],
            columns=[self.columns[at] for at in figures],
            dtype=float,
        ).rename_axis(", ".join(self.columns[at] for at in self.key_columns))
        title = "\n".join(fill(line, 70) for line in self._caption())
        axes: Axes = frame.plot.barh(ax=ax, title=title, figsize=(7, 1.5 + len(frame) / 4) if ax is None else None)
        for at, bars in zip(figures, axes.containers[-len(figures) :], strict=True):
            words = [text[at] if row[at] is None else "" for row, text in zip(self.rows, printed, strict=True)]
            axes.bar_label(cast("BarContainer", bars), words)
        axes.invert_yaxis()
        return axes

    def _is_plain_number(self, column: int) -> bool:
        return self.types[column] in ("integer", "fraction", "float") and not any(isinstance(row[column], list) for row in self.rows)

    def __repr__(self) -> str:
        titles, rows = self._printed
        return "\n".join([_aligned([titles, *rows]), *self._caption()])

    def _caption(self) -> list[str]:
        last = f"; version {self.last_version_with_figures} was the last with figures" if self.last_version_with_figures else ""
        weekly = f"; version {self.weekly_version} is the last weekly edition" if self.weekly_version else ""
        return [f"Version {self.version}{last}{weekly}", *self.notes]


class Fit(Result):
    """The answer to a regression, under statsmodels' names. Tests and intervals use the normal distribution."""

    def __init__(self, job: str, version: int, question: dict[str, Any], answer: Any, exhibit: Callable[[], bytes]) -> None:
        super().__init__(job, version, question, exhibit)
        self.nobs: int = answer["n"]
        self.rsquared: float | None = answer["r2"]
        #: Fractions if they are exact, and floats if they rest on rounding.
        self.params: dict[str, Fraction | float] = {term: Fraction(it) if isinstance(it, str) else it for term, it in answer["coef"].items()}
        #: What was rounded on the way: logarithms, the means of secret levels, or the residuals for robust errors.
        self.rounded: list[str] = answer["rounded"]
        #: The furthest that each coefficient which is a float can be from the true one.
        self.bounds: dict[str, float] = answer["coef_bound"]
        #: The same for standard errors. One that rounding leaves fewer than five digits is NaN, and this is the most that it can be.
        self.bse_bounds: dict[str, float] = answer["se_bound"]
        self.bse: dict[str, float] = {term: nan if error is None else error for term, error in answer["se"].items()}
        #: Terms that were dropped, as combinations of earlier ones.
        self.aliased: list[str] = answer["aliased"]
        #: If the formula ends with `, thin = drop`, the cells that it ran on, as conditions in SQL. It has no other trips.
        self.cells: list[str] = answer.get("cells", [])
        #: If it leaves out thin cells, the terms that have no trips in the others, and each factor's reference level.
        self.absent: list[str] = answer.get("absent", [])
        self.references: dict[str, Value] = answer.get("references", {})

    def _note(self, found: dict[str, Any]) -> None:
        super()._note(found)
        self.notes = found["printed"]["notes"]

    def to_pandas(self) -> DataFrame:
        """The table of `summary`, a row for each term."""
        import pandas

        return pandas.DataFrame.from_dict({term: self._line(term) for term in self.params}, orient="index")

    def summary(self) -> Summary:
        """The usual table."""
        asked, lines = self.question["regression"], {term: self._line(term) for term in self.params}
        facts = {
            "Formula": asked["formula"],
            "Where": asked["filter"],
            "Only the cells": "; ".join(self.cells) or None,
            "Version": self.version,
            "No. Observations": self.nobs,
            "R-squared": None if self.rsquared is None else f"{self.rsquared:.4f}",
            "Covariance Type": asked["errors"],
            "Aliased": ", ".join(self.aliased) or None,
            "Rests on rounded": ", ".join(self.rounded) or None,
            "Uncertain errors": ", ".join(term for term in self.bse_bounds if isnan(self.bse[term])) or None,
        }
        digits = {term: 5 if self.bse_bounds.get(term, 0) > 1e-6 * self.bse[term] else 6 for term in lines}
        rows = [[term, *(f"{number:.{digits[term]}g}" for number in line.values())] for term, line in lines.items()]
        table = _aligned([["", *next(iter(lines.values()), {})], *rows])
        rule = "=" * len(table.partition("\n")[0])
        head = [f"{name + ':':18}{fact}" for name, fact in facts.items() if fact is not None]
        return Summary("\n".join(["OLS Regression Results", rule, *head, rule, table, rule, *self.notes]))

    def plot(self, ax: Axes | None = None) -> Axes:
        """Each coefficient but the intercept, with its 95% interval."""
        from matplotlib import pyplot

        terms = [term for term in reversed(self.params) if term != "(Intercept)"]
        axes = ax or pyplot.subplots(figsize=(7, 1.5 + len(terms) / 3))[1]
        axes.errorbar([float(self.params[t]) for t in terms], terms, xerr=[REACH * self.bse[t] for t in terms], fmt="o")
        axes.axvline(0, color="grey", linewidth=0.8)
        title = f"{self.nobs:,} trips, version {self.version}, {self.question['regression']['errors']} errors"
        axes.set_title("\n".join([title, *(fill(note, 70) for note in self.notes)]))
        return axes

    def __repr__(self) -> str:
        return self.summary()

    def _line(self, term: str) -> dict[str, float]:
        coefficient, error = float(self.params[term]), self.bse[term]
        z = coefficient / error if error else nan
        low, high = coefficient - REACH * error, coefficient + REACH * error
        return {"coef": coefficient, "std err": error, "z": z, "P>|z|": erfc(abs(z) / sqrt(2)), "[0.025": low, "0.975]": high}


class Summary(str):
    """Text that a notebook shows as it is."""

    def __repr__(self) -> str:
        return str(self)


def _exact(value: Value, kind: str) -> Value:
    if isinstance(value, list):
        return [_exact(item, kind) for item in value]
    if not isinstance(value, str) or kind not in ("integer", "fraction"):
        return value
    return int(Fraction(value)) if kind == "integer" else Fraction(value)


def _rounded(value: Value) -> Value:
    if isinstance(value, list):
        return list(map(_rounded, value))
    return float(value) if isinstance(value, Fraction) else value


def _aligned(rows: list[list[str]]) -> str:
    first, *rest = (max(map(len, column)) for column in zip(*rows))
    return "\n".join("  ".join([row[0].ljust(first), *map(str.rjust, row[1:], rest)]) for row in rows)
