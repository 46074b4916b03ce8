"""The cases that are expected to fail, and the reason for which each must.

Each line of a list has a case's name, and then a regular expression that its failure must match.
Run as a program, this checks the lists against docs/known-issues.md.
"""

import re
import sys
from fnmatch import fnmatch
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).parent
LISTS = ("open", "timing", "exceptions")


class Expected(NamedTuple):
    list_name: str
    reason: re.Pattern[str]

    @property
    def may_pass(self) -> bool:
        return self.list_name == "timing"

    def judge(self, verdict: str, words: str) -> tuple[str, str]:
        """A failure for another reason is a new bug, and a broken set-up stays an error."""
        if verdict == "PASS":
            return "SKIP" if self.may_pass else "XPASS", words
        if verdict != "FAIL":
            return verdict, words
        if self.reason.search(words):
            return "XFAIL", words
        return "FAIL", f"(not for its known reason, /{self.reason.pattern}/) {words}"


def expected_failures() -> dict[str, Expected]:
    found: dict[str, Expected] = {}
    for list_name in LISTS:
        for line in filter(None, (HERE / "lists" / list_name).read_text().splitlines()):
            name, _, reason = line.partition(" ")
            if not reason.strip():
                sys.exit(f"lists/{list_name}: after {name}, give words that its failure must have")
            if name in found:
                sys.exit(f"lists/{list_name}: {name} is in lists/{found[name].list_name} already")
            found[name] = Expected(list_name, re.compile(reason.strip()))
    return found


def lint() -> None:
    if others := {it.name for it in (HERE / "lists").iterdir()} - {*LISTS, "record"}:
        sys.exit(f"Nothing reads the lists {others}. Use lists/open, or else lists/timing")
    described = re.findall(r"`([\w*-]+)`", (HERE.parents[1] / "docs/known-issues.md").read_text())
    for name, expected in expected_failures().items():
        if expected.list_name != "exceptions" and not any(fnmatch(name, it) for it in described):
            sys.exit(f"docs/known-issues.md does not describe {name}, of lists/{expected.list_name}")


if __name__ == "__main__":
    lint()
