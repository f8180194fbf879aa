"""What the console plays of an outage is what it showed at the time."""

import unittest

from browser import Browser
from sky import CONSOLE_PORTS, Sky, eventually
from test_browser import PAINT, plant_emergency

OUTAGE_FROM_S = 8
NODES = ("n1", "n2", "n3")
COMPARED = ("aircraft", "lost", "lost in an emergency", "stations usable")

# The top line's figures, by their captions. The first is the verdict, and the last the time.
FIGURES = """[...document.querySelectorAll('#summary .figure')]
  .map((it) => [it.lastChild.textContent, it.firstChild.textContent])"""

# From now on, `played` gets the figures whenever they change.
WATCH = f"""(window.played = [{FIGURES}], new MutationObserver(() => played.push({FIGURES}))
  .observe(document.getElementById('summary'), {{childList: true, subtree: true}}))"""

# How far two quick clicks on "later" move the time that is asked for, in milliseconds.
DOUBLE_CLICK = """[0, 1, 2].map((click) => {
  if (click) document.querySelectorAll('#past a')[1].click();
  return Number(new URLSearchParams(location.search).get('at'));
}).map((ms, _, all) => ms - all[0])"""

# The map's width and height, and what lies over it.
MAP_AND_COVER = """(map => [map.width, map.height, ['layers', 'legend', 'verdict', 'past']
  .filter((id) => (box => box.top < map.bottom - 1 && box.bottom > map.top + 1)(
    document.getElementById(id).getBoundingClientRect()))
])(document.getElementById('map').getBoundingClientRect())"""

Frame = tuple[str | None, ...]


def plant_outage(sky: Sky) -> None:
    survivors = {row["id"] for row in sky.rows("stations.csv")[:1]}
    rows = sky.rows("receptions.csv")
    end_ns = int(rows[0]["delivered_ns"]) + OUTAGE_FROM_S * 10**9
    sky.rewrite("receptions.csv", [
        row for row in rows if int(row["delivered_ns"]) < end_ns or row["station"] in survivors])


def frame_of(figures: list[tuple[str, str]]) -> tuple[str, Frame]:
    return figures[-1][1][:8], (figures[0][1], *map(dict(figures).get, COMPARED))


class Playback(unittest.TestCase):
    def setUp(self) -> None:
        self.sky = self.enterContext(Sky(seconds=90))
        plant_emergency(self.sky)
        plant_outage(self.sky)
        self.sky.up()
        self.page = Browser(self.sky, "--window-size=1280,720")
        self.sky.play()
        self.address = f"http://localhost:{CONSOLE_PORTS[0]}/"
        self.page.open(self.address)

    def frame(self) -> tuple[str, Frame]:
        return frame_of(self.page.evaluate(FIGURES) or [("", "")])

    def watch_all_be_lost(self) -> dict[str, Frame]:
        """Returns the next frames, by their time of day."""
        frames = {}

        def has_enough() -> bool:
            when, frame = self.frame()
            if frame[0] == "UNFIT" and frame[1] == "0" and frame[2] and frame[3]:
                frames[when] = frame
            return len(frames) == 5

        eventually(has_enough, "all aircraft are lost", 80)
        self.page.photograph("outage-live")
        return dict(list(frames.items())[2:])

    def play(self, live: dict[str, Frame], name: str) -> None:
        first = next(iter(live))
        day = self.page.evaluate("""[0, 600_000]
          .map((ms) => new Date(Date.now() - ms).toISOString())
          .find((it) => it.slice(11, 13) === arguments[0]).slice(0, 10)""", first[:2])
        self.page.open(f"{self.address}?at={day}T{first}Z&coverage=3000")
        self.page.await_text("#panel tr:nth-child(2)", "EMERGENCY, LOST")
        self.assertEqual(self.frame(), (first, live[first]))
        self.page.photograph(name)
        played: dict[str, Frame] = {}
        self.page.evaluate(WATCH)
        self.page.click("#play")

        def has_all() -> bool:
            played.update(map(frame_of, self.page.evaluate("played")))
            return played.keys() >= live.keys()

        eventually(has_all, "each second is played")
        self.assertEqual({when: played[when] for when in live}, live)
        paused_at = self.page.evaluate(f"(document.getElementById('play').click(), {FIGURES})")
        self.page.await_text("#play", "play")
        self.assertEqual(self.frame()[0], paused_at[-1][1][:8])
        self.assertIn("coverage=3000", self.page.evaluate("location.search"))

    def use_a_phone(self) -> None:
        self.page.resize(390, 800)
        self.assertIn("only for the present", self.page.text("#legend"))
        width, height, cover = self.page.evaluate(MAP_AND_COVER)
        self.assertEqual(cover, [])
        self.assertGreater(min(width, height), 350)
        self.assertLessEqual(self.page.evaluate("document.documentElement.scrollWidth"), 390)
        self.page.photograph("phone")
        self.page.resize(1280, 720)
        self.assertEqual(self.page.evaluate(DOUBLE_CLICK), [0, 5000, 10_000])

    def ask_for_what_is_not_recorded(self) -> None:
        self.page.type("#search", ".")
        self.page.await_text("#panel", "FOUND: 0")
        for when, words in (("2095-01-01T00:00", "THE FUTURE"), ("1000", "recording begins at")):
            self.page.open(f"{self.address}?at={when}")
            self.page.await_text("#past", words)
            self.assertEqual(self.page.text("#panel"), "Nothing is recorded of that time.")
        self.page.photograph("not-recorded")
        self.page.open(f"{self.address}?at=noon")
        self.page.await_text("#past", "is not a time")

    def lose_the_present(self) -> None:
        shown = self.frame()
        for name in NODES:
            self.sky.cluster.kill(name)
        self.page.await_text("#past", "the present, which is unknown", 6)
        self.assertEqual(self.frame(), shown)
        self.sky.cluster.restart("n1")
        self.page.click("#past a:last-child")
        self.page.await_text("#summary", "1 of 3 nodes")
        self.assertIn("No picture", self.page.text("#stale"))
        eventually(lambda: self.page.evaluate(PAINT)[0] == 0, "the past leaves the map", 2)
        self.page.photograph("no-picture")

    def test_outage(self) -> None:
        live = self.watch_all_be_lost()
        self.play(live, "outage-remembered")
        self.lose_the_present()
        for name in NODES[1:]:
            self.sky.cluster.restart(name)
        self.play(live, "outage-recorded")
        self.use_a_phone()
        self.page.open(self.address)
        self.page.await_text("#summary", "lost in an emergency")
        self.page.photograph("emergency-recalled")
        self.ask_for_what_is_not_recorded()
        self.assertEqual(self.page.errors(), [])


if __name__ == "__main__":
    unittest.main()
