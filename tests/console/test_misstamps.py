"""What lanes find of Mode A/C reaches the verdict of a running cluster, as it does a replay's."""

import subprocess
import unittest

from sky import WAM, Sky, eventually


def misstamp_mode_ac(sky: Sky) -> None:
    """Each station is off by a time of its own, so that no reply has a place."""
    rows = sky.rows("receptions.csv")
    for row in rows:
        if len(row["frame"]) < 14:
            row["arrival_ns"] = str(int(row["arrival_ns"]) + int(row["station"]) ** 3 % 23 * 1500)
    sky.rewrite("receptions.csv", rows)


class Misstamps(unittest.TestCase):
    def test_the_verdict_sees_that_no_reply_fits(self) -> None:
        sky = self.enterContext(Sky(seconds=60))
        misstamp_mode_ac(sky)
        sky.up()
        sky.play()

        def status_says_so() -> bool:
            done = subprocess.run([WAM, "status", "--cluster", sky.cluster.file],
                                  capture_output=True, text=True)
            return "most Mode A/C replies fit no place" in done.stdout

        eventually(status_says_so, "the verdict has station_misstamps", 60)


if __name__ == "__main__":
    unittest.main()
