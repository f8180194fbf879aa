"""Each check of the reports fails when all consumers and the replay agree on a wrong feed."""

import io
from dataclasses import replace

import layout
from check import check
from load import pass_on
from sample_record import RecordTest, Report


class ReportTest(RecordTest):
    def assert_breaks(self, *promises: str) -> None:
        self.publish()
        super().assert_breaks(*promises)

    def mode_s_report(self) -> Report:
        return next(each for each in self.between(20, 30) if not each["target"].startswith("~"))

    def state_timing(self, timing: str) -> None:
        for report in self.reports:
            report["timing"] = timing
            report["received_ns"] = report.pop("received_ns")

    def outage(self, *faults: tuple[float, float, tuple[str, ...]]) -> None:
        """Everything from 20 to 27 s comes late, with these faults in the log."""
        for report in self.between(20, 27):
            report["received_ns"] = self.at(29)
        self.log(*(self.fault(start_s, end_s, "kill", *nodes) for start_s, end_s, nodes in faults))
        self.watch(*((second, {"healthy": False, "survives_one_failure": False})
                     for second in range(10, 23)))

    def test_a_duplicate(self) -> None:
        self.reports.append(dict(self.reports[-1]))
        self.assert_breaks("rising_time")

    def test_a_backdated_report(self) -> None:
        report = self.mode_s_report()
        self.reports.remove(report)
        self.reports.append(report)
        self.assert_breaks("rising_time", "tick_times")

    def test_a_reply_long_before_its_tick(self) -> None:
        self.reports[-1]["published_ns"] = self.reports[-1]["time_ns"] + 1_100_000_001
        self.assert_breaks("tick_times")

    def test_a_reply_well_after_its_tick(self) -> None:
        self.reports[0]["published_ns"] = self.reports[0]["time_ns"] - 250_000_001
        self.assert_breaks("tick_times")

    def test_a_track_number_shared(self) -> None:
        self.reports[300]["track"] = self.reports[301]["track"]
        self.assert_breaks("track_numbers")

    def test_a_station_counted_twice(self) -> None:
        stations = self.reports[300]["stations"]
        stations[3:] = stations[:1]
        self.assert_breaks("four_stations")

    def test_an_unknown_station(self) -> None:
        self.reports[300]["stations"].append(99999)
        self.assert_breaks("four_stations", "beacon_heard")

    def test_a_stale_calibration(self) -> None:
        self.reports[300]["calibration_age_ms"] = 2000
        self.assert_breaks("fresh_calibration")

    def test_a_stale_calibration_that_is_stated_as_fresh(self) -> None:
        self.drop_references(20, 23)
        self.assert_breaks("beacon_heard")
        self.state_timing("aircraft")
        self.assert_breaks("beacon_heard")

    def test_a_station_that_needs_no_beacon_needs_mode_s_replies(self) -> None:
        path = self.record / layout.WORLD / "stations.csv"
        path.write_text("id,clock\n" + "".join(f"{row['id']},gnss\n" for row in layout.table(path)))
        pass_on(io.BytesIO(b"".join(self.rows)), io.BytesIO(), self.record)
        self.drop_references(20, 23, only_beacons=True)
        self.assert_breaks("beacon_heard")
        self.state_timing("gnss")
        for report in self.reports:
            report["calibration_age_ms"] = 1999
        self.assert_breaks()
        self.drop_references(20, 23)
        self.assert_breaks("beacon_heard")

    def test_a_beacon_reported(self) -> None:
        self.reports[0] |= {"target": layout.beacons(self.record)[0], "track": 9999}
        self.assert_breaks("no_beacons")

    def test_one_report_in_ten_is_200_m_off(self) -> None:
        for report in self.reports[::10]:
            report["lat"] += 200 / 111_000
        self.assert_breaks("accuracy", "honest_errors", "seldom_wrong")

    def test_one_aircraft_is_200_m_off_four_times_in_a_row(self) -> None:
        target = self.between(20, 30)[0]["target"]
        for report in [each for each in self.between(20, 45) if each["target"] == target][:4]:
            self.assert_breaks()
            report["lat"] += 200 / 111_000
        self.assert_breaks("seldom_wrong")

    def test_only_the_heights_of_mode_ac_are_off(self) -> None:
        for report in self.reports:
            if report["target"].startswith("~") and report["height_m"] is not None:
                report["height_m"] += 300
        self.assert_breaks("accuracy", "honest_errors")

    def test_ellipses_that_are_too_small(self) -> None:
        for report in self.reports:
            report["error_minor_m"] /= 2
        self.assert_breaks("honest_errors")

    def test_a_few_wrong_squawks(self) -> None:
        for report in self.between(20, 30)[:3]:
            report["squawk"] = "7501"
        self.assert_breaks("right_squawk")

    def test_a_few_wrong_altitudes(self) -> None:
        for report in self.between(20, 30)[:3]:
            report["pressure_alt_ft"] += 300
        self.assert_breaks("right_altitude")

    def test_a_few_guesses(self) -> None:
        for report in self.between(20, 30)[:3]:
            report["lat"] += 0.05
        self.assert_breaks("no_guesses", "seldom_wrong")

    def test_coasted_reports(self) -> None:
        for report in self.between(20, 30):
            report["time_ns"] += 40 * layout.MILLISECOND_NS * (not report["target"][0] == "~")
        self.assert_breaks("real_reply")

    def test_a_second_target(self) -> None:
        report = self.mode_s_report()
        self.reports.insert(report["seq"], report | {"target": "~99999", "track": 9999})
        self.assert_breaks("one_target")

    def test_twice_the_reports(self) -> None:
        self.reports = [report | {"time_ns": report["time_ns"] + later_ns}
                        for report in self.reports for later_ns in (0, 1)]
        self.assert_breaks("cadence")

    def test_twice_the_reports_of_mode_ac_alone(self) -> None:
        self.reports = [report | {"time_ns": report["time_ns"] + later_ns}
                        for report in self.reports
                        for later_ns in range(1 + report["target"].startswith("~"))]
        self.assert_breaks("cadence")

    def test_a_late_report(self) -> None:
        self.reports[300]["received_ns"] = self.reports[300]["time_ns"] + 1_500_000_001
        self.assert_breaks("on_time")

    def test_silence(self) -> None:
        self.silence(20, 27)
        self.assert_breaks("no_silence", "no_gap")

    def test_a_short_silence_while_a_node_retires_and_another_dies(self) -> None:
        self.log(self.fault(19, 30, "retire", "n1"), self.fault(20.1, 20.2, "kill", "n2"))
        self.silence(20, 21.8)
        self.assert_breaks("no_gap")

    def test_a_fault_that_follows_the_all_clear_excuses_nothing(self) -> None:
        first, second = self.fault(18.1, 18.2, "kill", "n1"), self.fault(20.1, 20.2, "kill", "n2")
        self.silence(20, 21.8)
        self.log(first, second)
        self.assert_breaks()
        self.log(first, replace(second, cleared=True))
        self.assert_breaks("no_gap")

    def test_steps_with_a_limit_of_their_own(self) -> None:
        self.log(replace(self.fault(20.1, 20.2, "kill", "n1", "n2"), silence_ms=5000))
        self.silence(20, 27)
        self.assert_breaks("no_gap")

    def test_overload_excuses_fewer_reports_but_no_silence(self) -> None:
        self.log(self.fault(20, 27, "overload"))
        self.silence(20, 27)
        self.assert_breaks("no_gap")

    def test_silence_of_mode_ac_alone(self) -> None:
        self.reports = [report for report in self.reports if report["target"][0] != "~"]
        self.assert_breaks("no_silence")

    def test_one_failure_excuses_nothing_and_its_cost_is_shown(self) -> None:
        self.outage((20, 22, ("n1",)))
        self.assert_breaks("on_time", "no_silence", "no_gap")
        self.assertRegex(check(self.record)[1][-1], r"kill n1 +\d\.\d+ +[89]\d{3} .* share age$")

    def test_a_second_failure_during_a_rejoin_excuses_an_outage(self) -> None:
        self.outage((12, 14, ("n1",)), (20, 22, ("n2",)))
        self.assert_breaks()

    def test_service_must_return_after_two_failures(self) -> None:
        self.outage((-15, -12, ("n1", "n2")))
        self.assert_breaks("on_time", "no_silence", "no_gap")
