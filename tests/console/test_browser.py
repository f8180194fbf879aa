"""An operator's visit to the console, in headless Chromium, while nodes are killed."""

import os
import re
import signal
import time
import unittest
from collections import Counter

from browser import Browser
from sky import CONSOLE_PORTS, LOCAL, Sky, eventually

HOSTILE_NAME = "<script>window.run=document.title='run'</script><img src=x>"
SILENT_FROM_S = 20
SCALE = "document.querySelector('.leaflet-control-scale-line').outerHTML"
ENTER = "\ue007"

# How much of the map's top canvas has been drawn on, and a checksum of it.
PAINT = """(canvas => {
  const {data} = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
  return [data.filter(Boolean).length, data.reduce((sum, byte, i) => sum + byte * (i % 251), 0)];
})(document.querySelector('canvas.sky'))"""

STATE_CLEARS_SQUAWK = """(cells => {
  const squawk = document.createRange();
  squawk.selectNodeContents(cells[2]);
  return squawk.getBoundingClientRect().right <=
    cells[3].querySelector('span').getBoundingClientRect().left;
})(document.querySelector('#panel tr:nth-child(2)').cells)"""

# The list of stations, for one that is corrected and one that is left out, and a misplaced beacon.
STATION_LIST = """import('./station_view.js').then(({stationList}) => {
  const site = {name: '', verdict: 'misplaced', since_ms: 0, harm: 0};
  const stations = new Map([1, 2].map((id) => [id, {...site, id, usable: id === 1}]));
  return stationList({stations, beacons: [site], time_ms: 0}, '', (rows) => rows)
    .map((part) => part.textContent).join();
})"""

# The legend and the reading of a cell, while a changed network's coverage is being predicted.
WHILE_PREDICTING = """import('./coverage.js').then(async ({CoverageLayer}) => {
  const answers = [{key: 'a', down: 0, cells: {type: 'FeatureCollection', features: []}}, null];
  const map = {leaflet: L.map(document.createElement('div')), scene: {ground: {}}};
  const layer = new CoverageLayer({get: async () => answers.shift()}, map);
  await layer.show('500', 'a');
  document.getElementById('coverage-cell').textContent = 'Here: within 12 m.';
  await layer.show('500', 'b');
  return document.getElementById('legend').textContent;
})"""

UNDER_A_RESTING_POINTER = """import('./coverage.js').then(async ({CoverageLayer}) => {
  const answer = (key, error_m) => ({key, down: 0, cells: {type: 'FeatureCollection', features: [
    {...L.rectangle([[0, 0], [2, 2]]).toGeoJSON(),
     properties: {error_m, needed_stations: [], needed_beacons: []}}]}});
  const answers = [answer('a', 12), null, answer('b', 34)];
  const leaflet = L.map(document.createElement('div'));
  const layer = new CoverageLayer({get: async () => answers.shift()},
                                  {leaflet, latLng: L.latLng, scene: {ground: {}}});
  await layer.show('500', 'a');
  leaflet.fire('mousemove', {latlng: L.latLng(1, 1)});
  const next = () =>
    layer.show('500', 'b').then(() => document.getElementById('coverage-cell').textContent);
  return [await next(), await next()];
})"""

CHART_ACROSS_A_STOP = """import('./chart.js').then(({chart}) =>
  chart([0, 5, 65, 70].map((s) => ({time_ms: 1000 * s, x: s})), 'x', '', '')
    .querySelector('path').getAttribute('d').replace(/[^ML]/g, ''))"""

FOUND_WITHOUT_ACCENTS = """import('./station_view.js').then(({beaconList}) => beaconList(
  {beacons: [{name: 'Zürich', verdict: 'sound', heard_by: []}]}, 'zurich')[0].textContent)"""


def plant_hostile_name(sky):
    stations = sky.rows("stations.csv")
    stations[0]["name"] = HOSTILE_NAME
    sky.rewrite("stations.csv", stations)


def plant_emergency(sky):
    """Makes the best-heard aircraft without Mode S squawk 7700, and later silences it.

    The last station falls silent with it, and is returned.
    """
    heard = Counter()
    for row in sky.rows("truth.csv"):
        heard[row["squawk"]] += 0 if row["address"] else int(row["heard_by"])
    code = heard.most_common(1)[0][0]
    receptions = sky.rows("receptions.csv")
    for row in receptions:
        row["frame"] = "7700" if row["frame"] == code else row["frame"]
    station = sky.rows("stations.csv")[-1]["id"]
    end_ns = int(receptions[0]["delivered_ns"]) + SILENT_FROM_S * 10**9
    # Its replies with an altitude go too, with every other Mode A/C reply.
    sky.rewrite("receptions.csv", [
        row for row in receptions
        if int(row["delivered_ns"]) < end_ns
        or (len(row["frame"]) > 4 and row["station"] != station)])
    return station


class Visit(unittest.TestCase):
    def setUp(self):
        self.sky = self.enterContext(Sky(seconds=150))
        plant_hostile_name(self.sky)
        self.silent = plant_emergency(self.sky)
        self.sky.up()
        self.page = Browser(self.sky)
        self.page.open(f"http://localhost:{CONSOLE_PORTS[0]}/")
        first_ns = int(self.sky.rows("receptions.csv")[0]["delivered_ns"])
        self.began = time.time() + 1
        self.sky.play("--shift-ns", int(self.began * 1e9) - first_ns)

    def see_the_emergency(self):
        self.page.await_text("#summary", "squawking an emergency")
        self.page.await_text("#panel tr:nth-child(2)", "EMERGENCY")
        self.assertGreater(self.page.evaluate(PAINT)[0], 1000)
        self.page.photograph("aircraft")
        self.emergency = self.page.text("#panel a")

    def follow_a_pasted_link(self):
        near = self.page.evaluate(SCALE)
        self.page.click(".leaflet-control-zoom-out")
        eventually(lambda: self.page.evaluate(SCALE) != near, "the map zooms out")
        scale = self.page.evaluate(SCALE)
        escaped = self.emergency.lower().replace("~", "%7E")
        self.page.evaluate("location.hash = arguments[0]", f"aircraft/{escaped}")
        self.page.await_text("#panel h2", self.emergency)
        eventually(lambda: self.page.evaluate(SCALE) != scale, "the map moves")

    def see_rows_stay_under_the_pointer(self):
        self.page.evaluate("""import('./steady_rows.js').then(({SteadyRows}) => {
          const rows = new SteadyRows(document.getElementById('panel'));
          window.arranged = (ids) => rows.arrange('', ids.map(id => ({id})), it => it.id);
          arranged([1, 2]);
        })""")
        self.page.point_at(1300, 300)
        self.assertEqual(self.page.evaluate("arranged([3, 2])"),
                         [{"id": 1, "old": True}, {"id": 2}, {"id": 3}])
        self.page.point_at(300, 300)
        self.assertEqual(self.page.evaluate("arranged([3, 2])"), [{"id": 3}, {"id": 2}])

    def see_a_silent_station(self):
        self.page.click("nav a[href='#stations']")
        self.page.await_text("#panel tr:nth-child(2)", "silent")
        self.assertRegex(self.page.text("#panel tr:nth-child(2)"), r"silent \d+.s\s+–\s+–")
        self.page.photograph("stations")
        self.page.click(f"#panel a[href$='#stations/{self.silent}']")
        self.page.await_text("#panel", "Nothing fresh comes from it, though a backlog may. Since ")
        self.assertRegex(self.page.text("#panel"), r"Link delay\s+\d+.ms, \d+.s ago")
        self.assertRegex(self.page.text("#panel .chart small"), r"(\d\d:\d\d:\d\d\s*){3}")
        self.page.photograph("silent-station")

    def see_the_emergency_stay_in_view(self):
        self.page.click("nav a[href='#aircraft']")
        self.page.await_text("#summary", "lost in an emergency", seconds=80)
        self.page.await_text("#panel tr:nth-child(2)", "EMERGENCY, LOST")
        self.assertTrue(self.page.evaluate(STATE_CLEARS_SQUAWK))
        self.page.click("#panel a")
        self.page.await_text("#panel", "LAST REPORT")
        self.page.photograph("lost-emergency")

    def look_back_to_when_it_was_lost(self):
        self.page.click("#panel a[href*='?at=']")
        self.page.await_text("#past", "THE PAST")
        self.page.photograph("past")
        self.page.click("nav a[href='#stations']")
        self.page.await_text("#panel", "silent")
        while "silent" in self.page.text("#panel"):
            self.assertNotIn("has nothing", self.page.text("#past"))
            self.page.click("#past a")
            time.sleep(0.3)
        self.assertEqual(self.page.evaluate("document.title"), "PAST · wam")
        self.page.click("#past a:last-child")
        self.page.await_text("#panel", "silent")
        self.assertEqual(self.page.text("#past"), "")

    def see_a_station_with_a_hostile_name(self):
        self.page.click("nav a[href='#stations']")
        self.page.await_text("#panel", HOSTILE_NAME)
        self.page.type("#search", "<script>")
        self.page.await_text("#panel", "STATIONS: 1\n")
        self.page.type("#search", ENTER)
        self.page.await_text("#panel h2", HOSTILE_NAME)
        self.page.await_text("#panel", "Clock offset")
        self.assertEqual(self.page.evaluate("document.querySelector('#panel img')"), None)
        self.assertRegex(self.page.evaluate("document.title"), "^(DEGRADED · )?wam$")
        self.assertIsNone(self.page.evaluate("window.run"))
        self.page.photograph("station")

    def see_the_coverage(self):
        self.page.click("option[value='3000']")
        self.page.open(self.page.evaluate("location.origin + location.search"))
        self.page.await_text("#legend", "with 1 down")
        self.page.await_text("#legend", "Most depends on")
        self.page.point_at(500, 400)
        self.page.await_text("#coverage-cell", "Here: within")
        self.page.photograph("coverage")
        self.assertEqual(self.page.evaluate(UNDER_A_RESTING_POINTER),
                         ["Before the change: Here: within 12 m.", "Here: within 34 m."])
        self.page.click("option[value='']")

    def select_an_aircraft(self):
        last_replies = self.sky.rows("truth.csv")[-200:]
        steady = max(last_replies, key=lambda row: bool(row["address"]) * int(row["heard_by"]))
        self.page.click("nav a[href='#aircraft']")
        self.page.type("#search", steady["address"].lower())
        self.page.click(f"#panel a[href$='#aircraft/{steady['address']}']")
        self.page.await_text("#panel", "STATIONS BEHIND IT")
        self.page.photograph("one-aircraft")

    def see_the_picture_carry_on_without_its_node(self):
        self.assertIn("from n1", self.page.text("#summary"))
        self.sky.cluster.kill("n1")
        eventually(lambda: re.search("from n[23]", self.page.text("#summary")), "another node", 5)
        position, paint = self.page.text("#panel tr:nth-child(2)"), self.page.evaluate(PAINT)
        for _ in range(30):
            self.assertEqual(self.page.text("#stale"), "")
            time.sleep(0.1)
        eventually(lambda: self.page.text("#panel tr:nth-child(2)") != position, "it moves")
        self.assertIn("Position", self.page.text("#panel tr:nth-child(2)"))
        self.assertNotEqual(self.page.evaluate(PAINT), paint)
        link_port = self.page.evaluate("Number(document.querySelector('#panel a').port)")
        self.assertIn(link_port, CONSOLE_PORTS[1:])
        self.page.click(f"nav a[href$=':{link_port}/#cluster']")
        self.page.await_text("#panel", "n1 is down")
        self.page.await_text("#panel", "would not survive one more failure")
        self.page.photograph("cluster")

    def ask_a_restarted_node_for_a_lost_aircraft(self):
        self.sky.cluster.restart("n1")
        ready = f"http://127.0.0.1:{CONSOLE_PORTS[0]}/ready"
        eventually(lambda: LOCAL.open(ready, timeout=5).close() is None, "n1 is back")
        self.page.open(f"http://localhost:{CONSOLE_PORTS[0]}/")
        self.page.type("#search", "7700")
        self.page.await_text("#panel", self.emergency)
        self.sky.cluster.kill("n1")

    def see_the_true_age_while_two_nodes_hang(self):
        self.page.await_text("#summary", "from n1")
        for name in ("n2", "n3"):
            os.killpg(self.sky.cluster.groups[name], signal.SIGSTOP)
        paused = time.monotonic()
        try:
            self.page.await_text("#stale", "STALE")
            while (age := time.monotonic() - paused) < 10:
                stated = re.search(r"is (\d+).s old. No node in reach", self.page.text("#stale"))
                self.assertIsNotNone(stated)
                self.assertGreater(int(stated[1]), age - 1.5)
                time.sleep(0.1)
        finally:
            for name in ("n2", "n3"):
                os.killpg(self.sky.cluster.groups[name], signal.SIGCONT)
        eventually(lambda: self.page.text("#stale") == "", "the picture is fresh again")
        self.page.await_text("#summary", "would survive one more failure")

    def see_the_picture_go_stale(self):
        self.sky.cluster.kill("n2")
        self.page.await_text("#stale", "No node in reach is publishing", seconds=6)
        self.page.await_text("#summary", "NOT SERVING")
        self.page.photograph("stale")
        self.sky.cluster.kill("n3")
        self.page.await_text("#stale", "No node answers", seconds=6)
        self.assertIn("UNKNOWN", self.page.text("#summary"))

    def test_visit(self):
        self.see_the_emergency()
        self.follow_a_pasted_link()
        self.see_rows_stay_under_the_pointer()
        self.see_a_station_with_a_hostile_name()
        self.see_a_silent_station()
        self.see_the_coverage()
        self.see_the_emergency_stay_in_view()
        self.look_back_to_when_it_was_lost()
        self.select_an_aircraft()
        self.see_the_picture_carry_on_without_its_node()
        self.ask_a_restarted_node_for_a_lost_aircraft()
        self.see_the_picture_go_stale()
        self.assertEqual(self.page.errors(), [])

    def look_back_to(self, second):
        self.page.evaluate("document.querySelector('#when input').valueAsNumber = arguments[0]",
                           1000 * int(second))
        self.page.click("#when button")

    def test_playback_after_a_stop(self):
        self.see_the_emergency()
        early = self.began + SILENT_FROM_S - 2
        self.page.click("nav a[href='#stations']")
        self.page.await_text("#panel tr:nth-child(2)", "silent", seconds=2 * SILENT_FROM_S)
        late = time.time()
        time.sleep(4)
        for name in ("n1", "n2", "n3"):
            self.sky.cluster.kill(name)
        time.sleep(12)
        for name in ("n1", "n2", "n3"):
            self.sky.cluster.restart(name)
        self.page.await_text("#summary", "3 of 3 nodes live")

        self.look_back_to(early)
        self.page.await_text("#summary", "recorded it")
        self.page.await_text("#panel tr:nth-child(2)", "usable")
        self.assertIn("Beacons out of use: 0.", self.page.text("#panel"))
        self.page.click("nav a[href$='#aircraft']")
        self.page.await_text("#panel tr:nth-child(2)", "EMERGENCY")
        self.page.click("#panel a")
        self.page.await_text("#panel h2", self.emergency)
        self.assertGreater(self.page.evaluate(PAINT)[0], 100)
        self.page.photograph("recorded-aircraft")

        self.look_back_to(late - 8)
        self.page.click("nav a[href$='#stations']")
        self.page.click("#play")
        self.page.await_text("#panel tr:nth-child(2)", "silent")
        self.page.photograph("playing")
        self.page.await_text("#past", "The cluster had stopped, from")
        self.page.await_text("#summary", "UNFIT")
        self.page.photograph("recorded-outage")
        self.look_back_to(early - 86_400)
        self.page.await_text("#past", "Its recording begins at")
        self.page.click("#past a:last-child")
        self.page.await_text("#summary", "nodes live")
        self.assertEqual(self.page.errors(), [])

    def see_what_is_out_of_use_come_first(self):
        self.assertRegex(self.page.evaluate(STATION_LIST), r"out of use: 0\..*Residual2 misplaced")

    def see_the_key_stay_and_the_reading_go(self):
        legend = self.page.evaluate(WHILE_PREDICTING)
        self.assertIn("within 50 m", legend)
        self.assertNotIn("Here:", legend)

    def test_hung_nodes(self):
        self.see_the_emergency()
        self.see_what_is_out_of_use_come_first()
        self.see_the_key_stay_and_the_reading_go()
        self.assertEqual(self.page.evaluate(CHART_ACROSS_A_STOP), "MLML")
        self.assertEqual(self.page.evaluate(FOUND_WITHOUT_ACCENTS), "Beacons: 1")
        self.see_the_true_age_while_two_nodes_hang()


if __name__ == "__main__":
    unittest.main()
