"""Each check of `wam status` fails on a doctored answer."""

import layout
from sample_record import Report, RecordTest

AWAY = {"healthy": False, "survives_one_failure": False}
UNFIT = {"verdict": {"fitness": "unfit"}}


def nodes(first_bytes: int, **first: object) -> Report:
    sound = {"state": "live", "repairing": False, "disk_used_bytes": 1000}
    return {"nodes": [sound | {"name": "n1", "disk_used_bytes": first_bytes} | first,
                      sound | {"name": "n2"}]}


class StatusTest(RecordTest):
    def test_a_slow_status(self) -> None:
        self.watch((20, {"answered_ns": self.at(23.1)}))
        self.assert_breaks("honest_status")

    def test_a_status_that_denies_the_reports(self) -> None:
        self.watch((20, {"serving": False}))
        self.assert_breaks("honest_status")

    def test_a_status_that_hides_a_dead_node(self) -> None:
        self.log(self.fault(20.5, 21.5, "kill", "n1"))
        self.assert_breaks("honest_status", "all_clear")
        self.watch((21, AWAY))
        self.assert_breaks()

    def test_an_all_clear_beside_a_node_that_repairs(self) -> None:
        self.watch((20, nodes(1000, repairing=True)))
        self.assert_breaks("all_clear")

    def test_an_all_clear_beside_a_disk_that_hides_its_refill(self) -> None:
        self.log(self.fault(20.2, 20.8, "empty-disk", "n1"))
        self.watch((20, nodes(1000)), (21, nodes(10) | AWAY), (22, nodes(400)))
        self.assert_breaks("all_clear")
        self.watch((20, nodes(1000)), (21, nodes(10) | AWAY), (22, nodes(10)), (23, nodes(900)))
        self.assert_breaks()

    def test_only_a_restart_ends_the_proof_of_a_refill(self) -> None:
        for kind, broken in (("pause", ["all_clear"]), ("kill", [])):
            self.log(self.fault(20.2, 20.8, "empty-disk", "n1"), self.fault(22.2, 22.8, kind, "n1"))
            self.watch((20, nodes(1000)), (21, nodes(10) | AWAY), (22, nodes(10)), (23, nodes(0)))
            self.assert_breaks(*broken)

    def test_a_verdict_that_is_fit_while_blind(self) -> None:
        self.log(self.fault(20, 40, "stations-away"))
        self.silence(20, 40)
        self.assert_breaks("honest_verdict")
        self.watch(*((second, UNFIT) for second in range(34, 42)))
        self.assert_breaks()

    def test_an_overload_that_is_not_admitted(self) -> None:
        self.log(self.fault(15, 45, "overload"))
        dropped = {report["seq"] for report in self.between(15, 45)[::3]}
        self.reports = [report for report in self.reports if report["seq"] not in dropped]
        self.publish()
        self.assert_breaks("honest_overload")
        degraded = {"verdict": {"fitness": "degraded"}}
        self.watch(*((second, degraded) for second in range(20, 46)))
        self.assert_breaks("honest_overload")
        self.watch(*((second, degraded | AWAY) for second in range(20, 46)))
        self.assert_breaks()

    def test_a_false_alarm(self) -> None:
        self.watch(*((second, UNFIT) for second in range(35, 38)))
        self.assert_breaks("honest_verdict")

    def test_an_all_clear_that_never_returns(self) -> None:
        self.watch((49, AWAY))
        self.assert_breaks("recovers")

    def test_a_command_that_failed(self) -> None:
        (self.record / layout.TROUBLE).write_text("wam retire-node n1 did not end")
        self.assert_breaks("recovers")
