"""Each check of two centres fails on a record that breaks its promise."""

import io
import shutil

import fault_log
import layout
from joined_checks import frames_exported
from sample_record import RecordTest, Report, lines_of

CHANGE_S = 30
# A keep-alive, a Mode A/C reply, and a Mode S reply with an escape in its stamp and its frame.
BEAST = bytes.fromhex("1a31 000000000000 00 0000  1a31 000000000001 80 7700"
                      "1a32 00000000001a1a 80 5D1a1a0000000001")
EXPORT = [b"header\n", b"7,1,7700,-6,1\n", b"7,2,5D1A0000000001,-6,2\n"]


class Centres(RecordTest):
    """The centres make the same reports, and the feeds change from one to the other."""

    def setUp(self) -> None:
        super().setUp()
        own = [path for path in self.record.iterdir() if path.is_file()]
        for centre in layout.CENTRES:
            (self.record / centre).mkdir()
            for path in own:
                shutil.copy(path, self.record / centre)
            self.export(centre, EXPORT)
            (self.record / centre / layout.REPLAYED).write_bytes(b"\n".join(self.solved))
        layout.named(self.record, layout.BEAST_STREAMS, "7").write_bytes(BEAST)
        for each in self.reports:
            each |= {"centre": 1 + (each["time_ns"] >= self.at(CHANGE_S)),
                     "centre_target": each["target"], "centre_track": each["track"]}
        self.second = [each for each in self.reports if each["centre"] == 2]
        self.show()

    def export(self, centre: str, rows: list[bytes]) -> None:
        frames_exported(io.BytesIO(b"".join(rows))).save(self.record / centre / layout.FRAMES)

    def show(self) -> None:
        for name in (layout.STEADY_FEED, layout.JOINED_FILE, layout.STANDBY_FEED,
                     layout.STANDBY_FILE):
            self.write(name, self.reports)

    def write(self, name: str, reports: list[Report]) -> None:
        (self.record / name).write_bytes(b"".join(lines_of(reports)))

    def test_a_sound_record_breaks_nothing(self) -> None:
        self.assert_breaks()

    def test_a_centre_that_lacks_a_reception(self) -> None:
        self.export(layout.CENTRES[1], EXPORT[:-1])
        second = self.record / layout.CENTRES[1]
        shutil.copy(second / layout.FRAMES, layout.named(second, layout.EXPORTS, "a"))
        self.assert_breaks("saved_by_both", "same_export")

    def test_a_lost_lock_is_saved_if_and_only_if_the_receiver_told_of_it(self) -> None:
        for centre in layout.CENTRES:
            self.export(centre, [*EXPORT, b"7,1,FF4E4F4C4F434B,0,1\n"])
        stream = layout.named(self.record, layout.BEAST_STREAMS, "7")
        stream.write_bytes(bytes.fromhex("1a34 000000000000 00 10009f") + BEAST)
        self.assert_breaks("saved_by_both")
        stream.write_bytes(bytes.fromhex("1a34 000000000000 00 100089") + BEAST)
        self.assert_breaks()

    def test_a_line_that_its_centre_did_not_make(self) -> None:
        self.second[0]["lat"] += 1e-6
        self.show()
        self.assert_breaks("in_replay")

    def test_a_line_that_is_on_no_record(self) -> None:
        self.write(layout.JOINED_FILE, self.reports[:-1])
        self.write(layout.STANDBY_FILE, self.reports[:-1])
        self.assert_breaks("on_record", "gaps_on_record")
        (self.record / f"{layout.STANDBY_FILE}.gaps").mkdir()
        self.write(f"{layout.STANDBY_FILE}.gaps/1-2.centre-2", self.reports[-5:])
        self.assert_breaks("on_record")

    def test_a_reply_that_each_centre_dates_in_its_own_way(self) -> None:
        last = [each for each in self.reports if each["centre"] == 1][-1]
        again = last | {"centre": 2, "time_ns": last["time_ns"] + 1000}
        self.reports.insert(self.reports.index(last) + 1, again)
        self.show()
        self.assert_breaks("no_reply_twice", "in_replay")

    def test_names_and_numbers_that_change_with_the_centre(self) -> None:
        for each in self.second:
            each |= {"track": each["track"] + 1000, "target": each["target"].replace("~", "~F")}
        self.show()
        self.assert_breaks("lasting_numbers", "lasting_ids")

    def test_the_loss_of_a_centre_excuses_no_silence(self) -> None:
        self.log(self.fault(20, 28, "kill", "n1", "n2", "n3"))
        shutil.copy(self.record / layout.FAULTS, self.record / layout.CENTRES[0])
        for each in self.between(20, 28):
            self.reports.remove(each)
        self.show()
        self.assert_breaks("no_silence", "no_gap")

    def test_a_loss_beside_a_shifted_centre_excuses_silence_but_no_late_report(self) -> None:
        for centre, fault in zip(layout.CENTRES, (self.fault(35, 45, "kill", "n1", "n2", "n3"),
                                                  self.fault(33, 46, "set", fault_log.ALL_SITES))):
            self.log(fault)
            shutil.copy(self.record / layout.FAULTS, self.record / centre)
        for each in self.between(36, 44):
            self.reports.remove(each)
        self.show()
        self.assert_breaks()
        self.between(44, 45)[0]["received_ns"] += 2 * layout.SECOND_NS
        self.show()
        self.assert_breaks("on_time")

    def test_a_stale_calibration_that_is_stated_as_fresh(self) -> None:
        self.drop_references(20, 23)
        self.assert_breaks("beacon_heard")

    def test_a_few_mode_ac_ghosts(self) -> None:
        mode_ac = [each for each in self.second if each["target"].startswith("~")]
        for each in mode_ac[-4:]:
            each["lat"] += 0.1
        self.show()
        self.assert_breaks("no_guesses", "in_replay")
