#!/usr/bin/env python3
"""Runs clang-tidy on the source files that are named, and remembers those that pass.

A file is checked again once its command, the checks or any file that it includes has changed.
Run it from the repository's root, with a configured build/.
"""

import argparse
import functools
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TIDY = "clang-tidy-22"
PASSED = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "wam" / "tidy"
ROOT = str(Path.cwd())


@functools.cache
def digest_of(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def inputs_of(entry: dict[str, str]) -> str | None:
    """The command and the digests of what it reads, alike in every checkout."""
    words = shlex.split(entry["command"])
    output = words.index("-o")
    words.pop(output + 1)
    words[output] = "-M"
    listed = subprocess.run(words, cwd=entry["directory"], capture_output=True, text=True)
    if listed.returncode != 0:
        return None
    paths = shlex.split(listed.stdout.replace("\\\n", " "))[1:]
    digests = (digest_of(os.path.join(entry["directory"], path)) for path in paths)
    return " ".join([entry["command"].replace(ROOT, ""), *digests])


def check(file: Path, entries: list[dict[str, str]], version: str) -> bool:
    inputs = [inputs_of(entry) for entry in entries if entry["file"] == str(file.absolute())]
    settings = [folder / ".clang-tidy" for folder in file.parents]
    checks = [digest_of(str(each)) for each in settings if each.exists()]
    mark = PASSED / hashlib.sha256(json.dumps([version, checks, inputs]).encode()).hexdigest()
    if mark.exists():
        return True
    done = subprocess.run([TIDY, "--quiet", "-p", "build", file], capture_output=True, text=True)
    said = re.sub(r"(?m)^\d+ warnings? generated\.\n", "", done.stdout + done.stderr)
    print(said, end="", flush=True)
    if done.returncode == 0 and inputs and all(inputs):
        mark.touch()
    return done.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()

    PASSED.mkdir(parents=True, exist_ok=True)
    entries = json.loads(Path("build/compile_commands.json").read_text())
    version = subprocess.check_output([TIDY, "--version"], text=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda file: check(file, entries, version), options.files))
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
