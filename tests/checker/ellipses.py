"""Prints the share of Mode S reports that lie in their 95% ellipse."""

from pathlib import Path

import harness

parser = harness.parser(__doc__, seconds=50)
parser.add_argument("scenario", help="a file in this folder")
options = parser.parse_args()
with harness.scratch_folder(options) as name:
    run = Path(name)
    scenario = str(Path(__file__).with_name(options.scenario))
    harness.simulate(options.judge, scenario, options.seed, options.seconds, run)
    harness.run(options.wam, "solve", run, "--threads=2", out=run / "reports")
    figures = harness.score(options.judge, run, run / "reports")["mode_s"]
print(f"in the ellipse: {figures['in_ellipse_pct']}%")
