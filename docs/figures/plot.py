"""Draws what `ledgerline-lab bench --json apart report` printed: python3 plot.py < report.json > report.svg

Above, each job's wait. Below, what the log showed from the moment that the burst was asked for.
"""

import json
import math
import sys

LEFT, WIDTH, ROW = 250, 520, 22
INK, GRID, BLUE, ORANGE = "#222", "#ddd", "#1f66b3", "#c2410c"


def text(x, y, words, anchor="start", fill=INK, weight="normal"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{fill}" font-weight="{weight}">{words}</text>'


def rule(x1, y1, x2, y2):
    return f'<path d="M{x1:.0f} {y1:.0f}L{x2:.0f} {y2:.0f}" stroke="{GRID}"/>'


def waits(jobs, top):
    def x(seconds):
        return LEFT + WIDTH * math.log10(max(seconds, 1)) / math.log10(3000)

    bottom = top + ROW * len(jobs)
    yield text(10, top - 12, "Each job's wait, in seconds", weight="bold")
    for tick in (1, 3, 10, 30, 100, 300, 1000, 3000):
        yield rule(x(tick), top, x(tick), bottom) + text(x(tick), bottom + 16, tick, "middle")
    for row, line in enumerate(jobs):
        y = top + ROW * (row + 0.5)
        never = f" ({line['unanswered']} unanswered)" if line["unanswered"] else ""
        yield text(LEFT - 10, y + 4, f"{line['phase']}: {line['kind']}{never}", "end")
        for _, seconds in line["each"]:
            yield f'<circle cx="{x(seconds):.1f}" cy="{y:.0f}" r="4" fill="{BLUE}" fill-opacity="0.45"/>'


def storm(timeline, began, top, height):
    seen = [it for it in timeline if it["at"] >= began]
    minutes = (seen[-1]["at"] - began) / 60
    most = max(max(it["open_jobs"], it["short"]) for it in seen)

    def x(minute):
        return LEFT + WIDTH * minute / minutes

    def y(count):
        return top + height * (1 - count / most)

    yield text(10, top - 12, "The burst and the storm, by minutes", weight="bold")
    for minute in range(0, int(minutes) + 1, 2):
        yield text(x(minute), top + height + 16, minute, "middle")
    for count in range(0, most + 1, 20):
        yield rule(LEFT, y(count), LEFT + WIDTH, y(count)) + text(LEFT - 6, y(count) + 4, count, "end")
    series = (("open_jobs", "jobs open", BLUE), ("short", "partitions short of n holders", ORANGE))
    for row, (key, name, colour) in enumerate(series):
        points = " ".join(f"{x((it['at'] - began) / 60):.0f},{y(it[key]):.0f}" for it in seen)
        yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>'
        yield text(10, top + 20 + ROW * row, name, fill=colour)


def main():
    report = json.load(sys.stdin)
    jobs = sorted(report["jobs"], key=lambda line: min(at for it in report["jobs"] if it["phase"] == line["phase"] for at, _ in it["each"]))
    began = min(at for line in jobs if line["phase"] == "burst" for at, _ in line["each"])
    middle = 100 + ROW * len(jobs)
    size = f'viewBox="0 0 {LEFT + WIDTH + 30} {middle + 210}"'
    print(f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">')
    print('<rect width="100%" height="100%" fill="white"/>')
    print(*waits(jobs, 36), *storm(report["timeline"], began, middle, 180), "</svg>", sep="\n")


main()
