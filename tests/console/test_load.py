"""The console shows the load, names a node that stutters, and remembers what went wrong."""

import os
import signal
import time
import unittest

from browser import Browser
from sky import CONSOLE_PORTS, Sky, eventually

ALL_CLEAR = "would survive one more failure"


class Load(unittest.TestCase):
    def setUp(self) -> None:
        self.sky = self.enterContext(Sky(seconds=150))
        self.sky.up()
        self.page = Browser(self.sky)
        self.sky.play()
        self.address = f"http://localhost:{CONSOLE_PORTS[0]}/"
        self.page.open(f"{self.address}#cluster")

    def pause(self, names: list[str], seconds: float) -> None:
        for number, wait_s in ((signal.SIGSTOP, seconds), (signal.SIGCONT, 0.3)):
            for name in names:
                os.killpg(self.sky.cluster.groups[name], number)
            time.sleep(wait_s)

    def see_the_load(self) -> None:
        self.page.await_text("#summary", "Fit")
        self.page.await_text("#summary", "load, one node lost")
        panel = self.page.text("#panel")
        self.assertRegex(panel, r"Receptions saved\s+[1-9]")
        self.assertRegex(panel, r"With one node lost\s+\d+\s%")
        self.assertRegex(panel, r"(?i)settling\s+calibrating\s+reporting\s+n1(\s+[\d.]+\sms){3}")
        self.page.photograph("load")

    def see_a_stutter(self, name: str) -> None:
        self.page.await_text("#summary", ALL_CLEAR)
        for _ in range(10):
            self.pause([name], 0.3)
        for _ in range(15):
            self.pause([name], 0.3)
            summary, panel = self.page.text("#summary"), self.page.text("#panel")
            self.assertIn(f"{name} is slow, as it keeps standing still", panel)
            self.assertNotIn(ALL_CLEAR, summary)
            self.assertNotIn("UNFIT", summary)
            for other in {"n1", "n2", "n3"} - {name}:
                self.assertNotIn(f"{other} is down", panel)
        self.page.photograph(f"stutter-{name}")

    def play_back_a_stop(self) -> None:
        self.page.await_text("#summary", ALL_CLEAR)
        stopped_ms = time.time_ns() // 10**6
        self.pause(["n2", "n3"], 8)
        self.page.await_text("#summary", ALL_CLEAR)
        ended = r"\d\d to [\d:]+ \(\d+\ss\): "
        self.assertRegex(self.page.text("#panel"), ended + "no reports are being published")
        self.assertRegex(self.page.text("#panel"), ended + "n3 is slow")
        self.page.evaluate("document.querySelector('.event').scrollIntoView()")
        self.page.photograph("events")
        self.page.open(f"{self.address}?at={stopped_ms + 4000}")
        self.page.await_text("#past", "The cluster had stopped, from")
        eventually(lambda: self.page.text("#summary").startswith("UNFIT"), "it was unfit")
        self.assertIn("no reports are being published", self.page.text("#verdict"))
        self.page.photograph("stop-recorded")

    def test_load(self) -> None:
        self.see_the_load()
        self.see_a_stutter("n3")
        self.see_a_stutter("n1")
        self.play_back_a_stop()
        self.assertEqual(self.page.errors(), [])


if __name__ == "__main__":
    unittest.main()
