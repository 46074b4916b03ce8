"""Bytes copied for each byte written, with garbage held to a third of the live values. Files lose each class of values at its own rate."""
import math
import sys
from typing import Any

FILES = 300
# For each class: its share of the bytes written, and of the live values. The rest of the bytes is the log's framing.
LOADS = {
    "uniform": [(1.0, 1.0)],
    "skewed": [(0.9, 0.05), (0.1, 0.95)],
    "steady": [(0.22, 0.002), (0.64, 0.998)],
}


def run(load: list[tuple[float, float]], policy: str) -> float:
    keeps = [math.exp(-written / (live * FILES)) for written, live in load]
    # A file is its size, when it was written, and what it has of each class.
    files: list[list[Any]] = [[1.0, -at, [live for _, live in load]] for at in range(FILES)]
    steps, copied, carried = 30 * FILES, 0.0, [0.0] * len(load)
    for now in range(1, steps):
        for file in files:
            file[2] = [part * keep for part, keep in zip(file[2], keeps, strict=True)]
        carried = [part * keep for part, keep in zip(carried, keeps, strict=True)]
        files.append([1.0 + sum(carried), now, [it[0] + part for it, part in zip(load, carried, strict=True)]])
        carried = [0.0] * len(load)

        def cost(file: list[Any], now: int = now) -> float:
            share: float = sum(file[2]) / file[0]
            return -(1 - share) * (now - float(file[1])) / (1 + share) if policy == "by age" else share

        while sum(it[0] for it in files) + sum(carried) > 4 / 3 * FILES:
            at = min(range(len(files)), key=lambda at: cost(files[at]))
            parts = files[at][2]
            copied += sum(parts) if now > steps / 2 else 0
            if policy == "mixed":
                carried = [one + other for one, other in zip(carried, parts, strict=True)]
                del files[at]
                continue
            files[at] = [sum(parts), now, parts]
            if at > 0 and files[at][0] + files[at - 1][0] < 0.25:
                one, other = files[at - 1], files.pop(at)
                parts = [a + b for a, b in zip(one[2], other[2], strict=True)]
                copied += sum(one[2]) if now > steps / 2 else 0
                files[at - 1] = [sum(parts), now, parts]
    return copied / (steps / 2)


print(sys.argv[1:], round(run(LOADS[sys.argv[1]], sys.argv[2]), 2))
