"""Each comparison of streams passes on a sound record and fails on a doctored one."""

import io
import random

import digest
import layout
from sample_record import RecordTest, lines_of


class StreamTest(RecordTest):
    def export(self, rows: list[bytes], error: str = "") -> None:
        result = digest.of_receptions(io.BytesIO(b"".join(rows)))
        result.error = error
        result.save(layout.named(self.record, layout.EXPORTS, "b"))

    def visit(self, lines: list[bytes]) -> None:
        layout.named(self.record, layout.VISITS, "b").write_bytes(b"".join(lines))

    def test_a_sound_record_passes_with_its_export_in_any_order(self) -> None:
        self.export(self.rows[:1] + random.Random(1).sample(self.rows[1:], len(self.rows) - 1))
        self.visit(lines_of(self.reports[200:220]))
        self.assert_breaks()

    def test_the_parts_of_a_stream_add_up_to_it(self) -> None:
        text = b"".join(self.rows)
        parts = [digest.of_receptions(io.BytesIO(text), part, 3) for part in range(3)]
        self.assertTrue(all(part.total() for part in parts))
        total = digest.Digest()
        for part in parts:
            total.merge(part)
        self.assertEqual(total, digest.Digest.load(self.record / layout.SENT))
        total.merge(digest.Digest(error="wam export exited with 2"))
        total.save(layout.named(self.record, layout.EXPORTS, "b"))
        self.assert_breaks("saved_once")

    def test_a_reception_that_was_never_acknowledged(self) -> None:
        self.export(self.rows[:-1])
        layout.named(self.record, layout.EXPORTS, "a").unlink()
        digest.of_receptions(io.BytesIO(b"".join(self.rows[:-1]))).save(
            layout.named(self.record, layout.ACKED, "a"))
        self.assert_breaks("all_acknowledged")

    def test_a_lost_reception(self) -> None:
        self.export(self.rows[:500] + self.rows[501:])
        self.assert_breaks("saved_once")

    def test_a_reception_exported_twice(self) -> None:
        self.export(self.rows + self.rows[500:501])
        self.assert_breaks("saved_once")

    def test_an_altered_reception(self) -> None:
        self.export(self.rows[:500] + [b"9" + self.rows[500]] + self.rows[501:])
        self.assert_breaks("saved_once")

    def test_an_export_that_failed(self) -> None:
        self.export(self.rows, error="wam export exited with 2")
        self.assert_breaks("saved_once")

    def test_missing_evidence_is_no_pass(self) -> None:
        for pattern in (layout.EXPORTS, layout.REPLAYS, layout.CONSUMERS, layout.VISITS,
                        layout.LOGS):
            layout.named(self.record, pattern, "a").unlink()
        (self.record / layout.STATUS).write_text("")
        self.assert_breaks("saved_once", "replay", "same_feed", "starts_at_present",
                           "honest_status", "all_clear", "honest_verdict", "recovers",
                           "no_breakdown")

    def test_a_stage_that_crashed(self) -> None:
        layout.named(self.record, layout.LOGS, "b").write_text(
            'time=2027-01-05T16:38:20.083Z level=error node=n3 msg="lane 4 failed in tick 9675"\n')
        self.assert_breaks("no_breakdown")

    def test_a_fit_that_two_nodes_made_differently(self) -> None:
        layout.named(self.record, layout.LOGS, "b").write_text("two nodes differ on a region's fit")
        self.assert_breaks("no_breakdown")

    def test_a_replay_that_differs_in_one_digit(self) -> None:
        self.reports[300]["lat"] += 1e-6
        replay = digest.of_reports(lines_of(self.reports))
        replay.save(layout.named(self.record, layout.REPLAYS, "b"))
        self.assert_breaks("replay", "one_seq")

    def test_a_visitor_that_gets_another_report_under_a_number(self) -> None:
        self.reports[210]["squawk"] = "7501"
        self.visit(lines_of(self.reports[200:220]))
        self.assert_breaks("one_seq")

    def test_retention_excuses_only_what_is_older(self) -> None:
        self.export(self.rows[:1] + self.rows[len(self.rows) // 2:])
        self.watch((49, {"receptions_retention_s": 15}))
        self.assert_breaks()
        self.watch((49, {"receptions_retention_s": 35}))
        self.assert_breaks("saved_once")

    def test_retention_excuses_nothing_in_an_archive(self) -> None:
        self.export(self.rows[:1] + self.rows[len(self.rows) // 2:])
        self.watch((49, {"receptions_retention_s": 15}))
        layout.named(self.record, layout.EXPORTS, "b").rename(
            layout.named(self.record, layout.EXPORTS, layout.ARCHIVE))
        self.assert_breaks("saved_once")

    def test_a_consumer_that_got_two_reports_swapped(self) -> None:
        lines = lines_of(self.reports)
        lines[300], lines[301] = lines[301], lines[300]
        digest.of_reports(lines).save(layout.named(self.record, layout.CONSUMERS, "b"))
        self.assert_breaks("same_feed", "one_seq")

    def test_a_visitor_that_gets_a_repeat(self) -> None:
        self.visit(lines_of(self.reports[119:130]))
        self.assert_breaks("starts_at_present")

    def test_a_visitor_that_gets_a_gap(self) -> None:
        self.visit(lines_of(self.reports[200:210] + self.reports[211:220]))
        self.assert_breaks("starts_at_present")

    def test_a_visitor_that_gets_the_past_as_live(self) -> None:
        self.reports[200]["received_ns"] += 5 * layout.SECOND_NS
        self.visit(lines_of(self.reports[200:220]))
        self.assert_breaks("starts_at_present")

    def test_a_gap_in_the_sequence(self) -> None:
        self.reports[-1]["seq"] += 1
        (self.record / layout.STEADY_FEED).write_bytes(b"".join(lines_of(self.reports)))
        self.assert_breaks("sequence", "replay", "same_feed", "one_seq")

    def test_a_torn_line(self) -> None:
        with open(self.record / layout.STEADY_FEED, "ab") as file:
            file.write(b'{"seq":99999,"targ\n')
        self.assert_breaks("well_formed", "replay", "same_feed")
