"""Looks in the logs for defects that the cluster rides out, and so hides from its consumers."""

import re
from pathlib import Path

import layout
from verdict import Verdict, examples

OF_A_NODE = re.compile(r"^time=\S+ level=\w+ node=")
BREAKDOWN = re.compile("computation failed|failed in tick|(?<!ADS-B )disagree|differs from"
                       "|nodes differ|published different")


def no_breakdown(record: Path) -> Verdict:
    lines = [line for path in sorted(record.glob(layout.LOGS))
             for line in path.read_text(errors="replace").splitlines()]
    of_nodes = sum(1 for line in lines if OF_A_NODE.match(line))
    found = list(filter(BREAKDOWN.search, lines))
    return Verdict("no_breakdown", of_nodes > 0 and not found,
                   f"the nodes logged {of_nodes} lines; {len(found)} tell of a failed stage or "
                   f"of copies that disagree{examples(found)}")
