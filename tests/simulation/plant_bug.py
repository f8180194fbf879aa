"""Writes a copy of one source file with a bug planted in it, for the simulation to catch.

Usage: plant_bug.py BUG SOURCE COPY
"""

import sys
from pathlib import Path

# Each bug replaces the first text by the second, and any third by the fourth.
BUGS: dict[str, tuple[str, ...]] = {
    "acknowledge_after_one_disk": (
        "if (holders.size() < mesh_.quorum()) {\n    return false;",
        "if (holders.size() < mesh_.quorum()) {\n    return !holders.empty();",
    ),
    "skip_the_sync_of_blocks": ("Sync::kNow", "Sync::kLater"),
    "skip_the_sync_of_cuts": ("Sync::kNow", "Sync::kLater"),
    "write_an_old_cut_after_a_pause": (
        "swapping_ = false;",
        """swapping_ = false;
        if (mesh_.now() - swapped_ > 500ms) {
          Register& etcd = mesh_.shell().cut_register();
          etcd.swap({0}, {0}, [&etcd, packed](const std::optional<Bytes>& found) {
            etcd.swap(found.value_or(Bytes{}), packed, [](const auto&) {});
          });
        }""",
    ),
    "accept_while_ending_a_lease": ("!holds() && !ending_", "!holds()"),
    "settle_on_one_vote": (
        "is_quorum(chain_.at(cut.tick)->cut->electorate, votes)",
        "!votes.empty()",
    ),
    "start_an_epoch_without_all_voters": (
        "  if (without_ && std::erase(founders,",
        """  if (std::ranges::count_if(mesh_.peers(), &Peer::alive) >= 2) {
    std::erase_if(founders, [&](NodeId node) { return !mesh_.peer(node)->alive; });
  }
  if (without_ && std::erase(founders,""",
    ),
    # Settings travel without their cut, so the new voters may all lack the last ticks.
    "take_the_founders_from_the_settings": (
        "= all_electors(log_.electorate());",
        """= mesh_.voters();
  if (founders.size() > recording::kVoters) {
    std::erase_if(founders, [&](NodeId node) { return mesh_.peer(node)->member.leaving; });
  }""",
    ),
    "forget_the_promised_epoch": ("save_promise(epoch)", "save_promise(epoch * 0)"),
    "follow_any_higher_epoch": ("return is_ours && !is_rival(from);", "return is_ours || true;"),
    "keep_a_lost_historys_reports": (
        "applied_.since != Position{} && common", "false && common"),
    "vote_only_with_every_cut": ("newest_checkpoint > 0 || top == nullptr", "true"),
    "ignore_other_engines_checkpoints": (
        "checkpoints.newest_of_any_engine()", "checkpoints.newest_known()"),
    "take_silence_for_absence": (
        " && std::ranges::all_of(mesh_.peers(), lacks_it)",
        " && (std::ranges::all_of(mesh_.peers(), lacks_it) || true)",
    ),
    "checkpoint_past_unstored_reports": (
        " && !reports_.waits_by(waiting_.front().tick.number)", ""),
    "publish_a_lane_without_comparing": (
        "box.majority || need.witnesses == 1", "true"),
    "second_no_publisher": (
        "return std::ranges::any_of(\n", "return true || std::ranges::any_of(\n"),
}


def main() -> None:
    bug, source, copy = sys.argv[1:]
    text = Path(source).read_text()
    for sound, broken in zip(BUGS[bug][::2], BUGS[bug][1::2]):
        if sound not in text:
            # The build goes on, and this bug's test fails.
            print(f"{source} has changed: update '{bug}' in {__file__}", file=sys.stderr)
        text = text.replace(sound, broken, 1)
    Path(copy).write_text(text)


if __name__ == "__main__":
    main()
