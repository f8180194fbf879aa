# The release checks of 0.7.0

**Question.** Does what a new user or an upgrading operator is told to do work?

A model ran these on one Debian machine, on four of its cores, from a new clone. The compiler's cache was warm for amd64, and the system's packages were installed already. Nothing failed.
The figures are of 5a0f144d. All but the last row had also passed on an earlier build, from the same clone.

| what | result |
|---|---|
| `scripts/package` | `wam`, `wam-node`, and `wam-station` for amd64 and arm64 |
| The README's three lines | 99.93% delivered, and exit 0 |
| `scripts/demo --seconds 40`, at the peak | Every promise was kept: 99.59% in the worst 5 s, and 350 ms at the oldest. |
| `tests/packaging/check-install deb` | The unpacked package ran three nodes as `nobody`, outside the checkout. All 712 reports equalled their replay. |
| `tests/packaging/check-arm64` | Twenty arm64 agents under emulation fed a cluster through a node's death: 100% delivered, as JSON and as ASTERIX. |
| The changelog's upgrade, as below | `seq` unbroken, and 2.6 s without reports; 1.6 s in the earlier run |
| `bench/cold_upgrade.py` at the peak, on d0ecf66c | `seq` unbroken, 3.2 s without reports, and no reception lost. 2,988 of 3,044 targets kept their track numbers, and 294 of 304 Mode A/C ids came back. |

## The upgrade

Three nodes of 0.6.0 ran `small` for 240 s, with 20 of its agents and two of its feeds. By then history had expired, a station was disabled, a consumer revoked, one disk wiped, another node killed, and an archive made.

1. One voter was killed and two were stopped. The folders were copied, and `wam prepare-upgrade` kept 9 unstored reports of the killed one.
2. The new nodes started. The old agents and feeds went on by themselves, and 60 of 61 targets kept their track numbers.
3. The feed that wrote an ASTERIX file was upgraded, and went on from its bookmark. So were the agents, one a second, on their old spools.
4. The new `wam archive` refused the old archive, which 0.6.0 then replayed as before. A new folder took it, through the cluster.

The disabled station and the revocation lasted, and the all-clear came. Replay, the stored reports, the new archive, and 0.6.0's replay of the copies all matched the old feed in `seq`, target, time and place.
The score broke no promise. For a second or two after the start, the verdict named an overload, while the spools drained.

## Not covered

- `scripts/test`, which CI runs, and a machine that lacks the system's packages.
- `apt-get` and systemd: [the guide's check](guide-check.md) has what was done of those. The new alert rules were not loaded.
- Commits after 5a0f144d.
