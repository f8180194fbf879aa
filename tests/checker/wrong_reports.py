"""Seeks the first seed that gives a report over 150 m off, counting from the start of the run."""

from pathlib import Path

import harness

parser = harness.parser(__doc__, seconds=50)
parser.add_argument("scenario", help="a file, or a name that `wam sim` knows")
parser.add_argument("--seeds", type=int, default=1, help="counting up from --seed")
options = parser.parse_args()
for seed in range(options.seed, options.seed + options.seeds):
    with harness.scratch_folder(options) as name:
        run = Path(name)
        harness.simulate(options.judge, options.scenario, seed, options.seconds, run)
        harness.run(options.wam, "solve", run, "--threads=1", out=run / "reports")
        figures = harness.score(options.judge, run, run / "reports", "--from-start")["overall"]
    if figures["inaccurate_reports"]:
        break
print(f"seed {seed}: {figures['inaccurate_reports']} wrong reports of {figures['reports']}")
