"""Answers. An exact number is an int or a Fraction, until it is made a float for pandas or a plot."""

from __future__ import annotations

from collections.abc import Callable
from datetime import UTC, date, datetime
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
        #: A study's share of the drivers, such as "1/16", if it takes a sample; and the first and last of that sample's ranges.
        self.sample: str | None = None
        self.ranges: tuple[int, ...] | None = None
        #: The first and the last day on which its trips were saved, if it names any.
        self.saved: tuple[date, ...] | None = None
        #: The job of the study that it revises, if it is a revision.
        self.again: str | None = None
        #: For a table or a fit, what the command prints under it: what is withheld and why, and which trips are left out.
        self.notes: list[str] = []
        self._exhibit = exhibit

    def _note(self, found: dict[str, Any]) -> None:
        self.excluded, self.since, self.interim = found["excluded"], found["since"], found["interim"]
        self.again = found.get("again")
        if "sample" in found:
            self.sample, self.ranges = found["sample"], tuple(found["ranges"])
        if "saved" in found:
            self.saved = tuple(map(date.fromisoformat, found["saved"]))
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
        #: For each column that is a list of quantiles, their fractions.
        self.fractions: list[list[float] | None] = []
        self._printed: tuple[list[str], list[list[str]]] = [], []
        self._withheld_rows: list[tuple[Value, ...]] = []

    def _note(self, found: dict[str, Any]) -> None:
        super()._note(found)
        self._printed, self.notes = found["printed"]["table"], found["printed"]["notes"]
        self.fractions = found["printed"]["fractions"]
        self._withheld_rows = [tuple(map(_exact, row, self.types)) for row in found["printed"]["withheld_rows"]]
        if earlier := found.get("earlier"):
            self.last_published = [(it["version"], tuple(map(_exact, it["row"], self.types))) for it in earlier["last_published"]]
            self.last_version_with_figures = earlier["last_version_with_figures"]
            self.weekly_version = earlier.get("weekly_version")

    # `exact` is off by default. It keeps every digit: beside a NULL, pandas makes 9007199254740993 a float that ends in
    # 2. It is off since every column then has the type `object`; that cost was not measured. Turn it on when figures
    # must be compared or published exactly. See journal/bugs/exact-frame-rounds.md.
    # `withheld` is off by default. It keeps a withheld week from vanishing out of a series; that gain was not measured.
    # It is off since an empty cell is withheld too, so most tables would be mostly blank. Turn it on for a table that
    # will be printed or joined. See journal/what-a-referee-asks-for.md.
    def to_pandas(self, *, exact: bool = False, withheld: bool = False) -> DataFrame:
        """The rows, with averages as floats and dates as timestamps, and in a study each figure's N, as it is printed.

        With `exact`, every value is the Python object that `rows` has. With `withheld`, a row follows for each withheld
        cell, and a last column of that name says which rows lack a figure for too few drivers.
        """
        import pandas

        rows = self.rows + (self._withheld_rows if withheld else [])
        if exact:
            # Left to itself, pandas makes floats of whole numbers that share a column with a NULL.
            frame = pandas.DataFrame(rows, columns=self.columns, dtype=object)
        else:
            frame = pandas.DataFrame([[_rounded(value) for value in row] for row in rows], columns=self.columns)
            for at in (at for at, kind in enumerate(self.types) if kind == "date"):
                frame.isetitem(at, pandas.to_datetime(frame.iloc[:, at]).array)
        figures = [at for at in range(len(self.columns)) if at not in self.key_columns]
        # The figures share one N if they can.
        for title, at in zip(self._printed[0][len(self.columns) :], figures):
            sizes = [row[at] for row in self.n] + [None] * (len(rows) - len(self.n))
            frame.insert(len(frame.columns), title, pandas.array(sizes, dtype="Int64"), allow_duplicates=True)
        if withheld:
            lacking = {row for row, _ in self.withheld_values}
            marks = [row in lacking or row >= len(self.rows) for row in range(len(rows))]
            frame.insert(len(frame.columns), "withheld", marks, allow_duplicates=True)
        return frame

    def plot(self, ax: Axes | None = None) -> Axes:
        """Bars of the numeric figures, named by all their keys. One that is withheld or NULL has that word, and no bar.

        If there are lists of quantiles, it plots those instead, as dots on a line.
        """
        from matplotlib import pyplot

        figures = [at for at in range(len(self.columns)) if at not in self.key_columns and self._is_plain_number(at)]
        if not self.rows or not (figures or any(self.fractions)):
            raise ValueError(f"there is no figure to plot:\n{self!r}")
        axes = ax or pyplot.subplots(figsize=(7, 1.5 + len(self.rows) / 4))[1]
        names = [", ".join(row[at] for at in self.key_columns) for row in self._printed[1]]
        if any(self.fractions):
            self._plot_quantiles(axes, names)
        else:
            self._plot_bars(axes, names, figures)
        axes.set_title("\n".join(fill(line, 70) for line in self._caption()))
        axes.set_ylabel(", ".join(self.columns[at] for at in self.key_columns))
        axes.invert_yaxis()
        return axes

    def _plot_bars(self, axes: Axes, names: list[str], figures: list[int]) -> None:
        import pandas

        values = [[_rounded(row[at]) for at in figures] for row in self.rows]
        pandas.DataFrame(values, index=names, columns=[self.columns[at] for at in figures], dtype=float).plot.barh(ax=axes)
        for at, bars in zip(figures, axes.containers[-len(figures) :], strict=True):
            words = [text[at] if row[at] is None else "" for row, text in zip(self.rows, self._printed[1], strict=True)]
            axes.bar_label(cast("BarContainer", bars), words)

    def _plot_quantiles(self, axes: Axes, names: list[str]) -> None:
        import pandas

        lists = {at: fractions for at, fractions in enumerate(self.fractions) if fractions}
        for turn, (at, fractions) in enumerate(lists.items()):
            heights = [row + 0.6 * ((turn + 0.5) / len(lists) - 0.5) for row in range(len(self.rows))]
            values = pandas.DataFrame([_rounded(row[at]) for row in self.rows], dtype=float)
            axes.hlines(heights, values.min(axis=1), values.max(axis=1), color="grey", linewidth=0.8)
            for place, fraction in enumerate(fractions):
                label = f"{100 * fraction:g}%" + (f" of {self.columns[at]}" if len(lists) > 1 else "")
                axes.plot(values[place], heights, "o", label=label)
        axes.set_yticks(range(len(names)), names)
        axes.legend()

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
        self._covariance: dict[str, Any] | None = answer.get("cov")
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

    def cov_params(self) -> DataFrame:
        """The coefficients' covariance, of the kind that `se` asked for. A term that has no standard error has NaN."""
        import pandas

        if self._covariance is None:
            raise ValueError("a covariance is given for at most 200 coefficients; absorb the largest factor, as in `| city`")
        terms = self._covariance["terms"]
        return pandas.DataFrame(self._covariance["rows"], index=terms, columns=terms, dtype=float)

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
