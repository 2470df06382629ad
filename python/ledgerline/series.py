"""The runs of a standing study."""

from __future__ import annotations

from collections.abc import Callable
from datetime import date
from itertools import pairwise, product
from typing import TYPE_CHECKING, Any

from .results import REACH, Fit, Table
from .study import Study

if TYPE_CHECKING:
    from matplotlib.axes import Axes
    from pandas import DataFrame


class Series:
    """What a standing study has found so far. Each run is a `Study`, with a job and an exhibit of its own."""

    def __init__(self, found: dict[str, Any], read: Callable[[dict[str, Any], dict[str, Any]], Any]) -> None:
        self.job: str = found["job"]
        self.question: dict[str, Any] = found["question"]
        #: By the first day of each period.
        self.runs: dict[date, Study] = {}
        #: Likewise the reason for each run that has no answer.
        self.refused: dict[date, str] = {}
        periods = [date.fromisoformat(run["question"]["period"]) for run in found["runs"]]
        self._bases = {name: dict(zip(periods, bases, strict=True)) for name, bases in found["bases"].items()}
        for period, run in zip(periods, found["runs"], strict=True):
            if "refused" in run:
                self.refused[period] = run["refused"]
            else:
                self.runs[period] = read(run["question"], run["found"])
        #: The day on which the next run is due, in UTC, unless there is to be none.
        self.next_run: date | None = date.fromisoformat(due) if (due := found["prospect"]["next_run"]) else None

    def to_pandas(self, name: str | None = None) -> DataFrame:
        """One question's rows or coefficients, after a column `period`. A study of one question needs no `name`.

        A coefficient means the same in two periods only if they have the same `basis`. That numbers the sets of cells,
        terms and reference levels that the fits had.
        """
        import pandas

        frames = []
        for period, answer in self._answers(name).items():
            frame = answer.to_pandas()
            if isinstance(answer, Fit):
                references = "; ".join(f"{factor} = {level}" for factor, level in answer.references.items())
                frame = frame.reset_index(names="term").assign(
                    N=answer.nobs, basis=self._bases[self._name(name)][period], references=references
                )
            frame.insert(0, "period", pandas.Timestamp(period), allow_duplicates=True)
            frames.append(frame)
        if not frames:
            return pandas.DataFrame({"period": pandas.to_datetime([])})
        return pandas.concat([frame for frame in frames if len(frame)] or frames, ignore_index=True)

    def plot(self, name: str | None = None, ax: Axes | None = None) -> Axes:
        """One question's lines: each cell's figures, or each coefficient with its 95% interval.

        A line breaks where its figure is withheld, and where a fit's basis changes.
        """
        import pandas
        from matplotlib import pyplot

        answers, bases = self._answers(name), self._bases[self._name(name)]
        changes = [(before, after) for before, after in pairwise(answers) if bases[before] != bases[after]]
        breaks = [before + (after - before) / 2 for before, after in changes]
        periods = pandas.to_datetime(sorted({*self.runs, *self.refused, *breaks}))

        def by_period(of: Callable[[Table | Fit], dict[str, float]]) -> DataFrame:
            found = {pandas.Timestamp(period): of(answer) for period, answer in answers.items()}
            return pandas.DataFrame.from_dict(found, orient="index", dtype=float).reindex(periods)

        lines, errors = by_period(_figures), by_period(lambda answer: answer.bse if isinstance(answer, Fit) else {})
        if lines.columns.empty:
            raise ValueError(f"there is no figure to plot:\n{self!r}")
        axes = ax or pyplot.subplots(figsize=(8, 4.5))[1]
        for label, line in lines.items():
            (drawn,) = axes.plot(periods, line, marker="o", label=label)
            if label in errors:
                axes.fill_between(
                    periods,
                    line - REACH * errors[label],
                    line + REACH * errors[label],
                    color=drawn.get_color(),
                    alpha=0.2,
                )
        sample = f", on {self.question['sample']} of the drivers" if "sample" in self.question else ""
        axes.set_title(f"{self._name(name)}{sample}")
        warning = "\nAt each dotted line the fit's cells, terms or reference levels change." * bool(breaks)
        axes.set_xlabel(f"the {self.question['every']} from{warning}")
        if breaks:
            axes.vlines(pandas.to_datetime(breaks), 0, 1, "grey", "dotted", transform=axes.get_xaxis_transform())
        axes.tick_params(axis="x", labelrotation=30)
        axes.legend()
        return axes

    def _name(self, name: str | None) -> str:
        names: list[str] = [asked["name"] for asked in self.question["study"]]
        if name in names or (name is None and len(names) == 1):
            return name or names[0]
        raise KeyError(f"name one of its questions: {names}")

    def _answers(self, name: str | None) -> dict[date, Table | Fit]:
        name = self._name(name)
        return {period: run[name] for period, run in self.runs.items() if name not in run.refused}

    def __repr__(self) -> str:
        lines = [f"Runs of standing study {self.job}: {len(self.runs)}"]
        lines += [f"That of {period} was refused: {reason}" for period, reason in self.refused.items()]
        return "\n".join(
            [*lines, f"The next is due on {self.next_run}" if self.next_run else "No further run will begin"]
        )


def _figures(answer: Table | Fit) -> dict[str, float]:
    """Each number that an answer shows, by the name of its line."""
    if isinstance(answer, Fit):
        return {term: float(value) for term, value in answer.params.items() if term != "(Intercept)"}
    figures = [
        at
        for at, kind in enumerate(answer.types)
        if at not in answer.key_columns and kind in ("integer", "fraction", "float")
    ]
    found: dict[str, float] = {}
    for row, at in product(answer.rows, figures):
        name = [str(row[key]) for key in answer.key_columns]
        name += [answer.columns[at]] * (len(figures) > 1 or not name)
        value = row[at]
        parts = [[f"{100 * fraction:g}%"] for fraction in answer.fractions[at] or []] or [[]]
        for part, number in zip(parts, value if isinstance(value, list) else [value], strict=False):
            found |= {} if number is None else {", ".join(name + part): float(number)}
    return found
