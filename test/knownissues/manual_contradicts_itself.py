#!/usr/bin/env python3
"""The manual must give one figure for the proxy's limit of requests, and one for the first backoff. --control compares each first figure with itself."""

import pathlib
import re

from common import IS_CONTROL, run_scenario

FIGURE_PATTERNS = {"proxy limit": r"(?:It admits|and a proxy) ([\d,]+\d)", "first backoff": r"a limit that doubles from (\d+ ms)"}


def check_manual() -> tuple[bool, str]:
    manual = "".join(path.read_text() for path in sorted(pathlib.Path("docs").glob("*.md")))
    figures = {name: set(re.findall(pattern, manual)[:1 if IS_CONTROL else None]) for name, pattern in FIGURE_PATTERNS.items()}
    return all(len(values) == 1 for values in figures.values()), f"the manual has {figures}"


run_scenario(check_manual)
