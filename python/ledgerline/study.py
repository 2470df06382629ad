"""The answer to a study."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping
from typing import Any

from .results import Fit, Result, Table


class Study(Result, Mapping[str, Table | Fit]):
    """Each question's answer, by its name. A question that was refused is in `refused` instead."""

    def __init__(
        self, job: str, version: int, question: dict[str, Any], answer: Any, exhibit: Callable[[], bytes]
    ) -> None:
        super().__init__(job, version, question, exhibit)
        self.held_out = answer["held_out"]
        #: The reason for each question that has no answer, by its name.
        self.refused: dict[str, str] = {}
        self._answers: dict[str, Table | Fit] = {}
        for asked, found in zip(question["study"], answer["questions"], strict=True):
            if "refused" in found:
                self.refused[asked["name"]] = found["refused"]
            else:
                kind: type[Table | Fit] = Table if "sql" in asked else Fit
                self._answers[asked["name"]] = kind(job, version, asked, found, exhibit)

    def _note(self, found: dict[str, Any]) -> None:
        super()._note(found)
        for asked, printed in zip(self.question["study"], found["printed"], strict=True):
            if answer := self._answers.get(asked["name"]):
                answer._note(found | {"printed": printed})
                answer.held_out = self.held_out

    def __getitem__(self, name: str) -> Table | Fit:
        if name in self.refused:
            raise KeyError(f"{name} was refused: {self.refused[name]}")
        return self._answers[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._answers)

    def __len__(self) -> int:
        return len(self._answers)

    def __repr__(self) -> str:
        names = (asked["name"] for asked in self.question["study"])
        return "\n\n".join(f"{name}\n{self.get(name) or 'Refused: ' + self.refused[name]}" for name in names)
