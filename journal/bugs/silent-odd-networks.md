# Tests of odd networks passed on silence, and some draws are silent (open)

**Found by** a reading of the code.

**How it showed.** `bench/odd_networks.py` stored the scorer's broken promises and never read them, so a test passed with no report at all, or with duplicates. One limit of 90% was a pattern that also matched 9.5%.

**Fix.** The campaign fails on every broken promise, and counts wrong reports from the first second. `--most-wrong` and `--least-delivered` replace the patterns.

**Still open.** That showed 23 of the tests' draws to deliver under half. They are listed in `tests/bench/CMakeLists.txt`, and still judged on their wrong reports. Each has a faulty site or an attack,
or is among the pooled draws; their causes are not traced one by one (`KnownBug.OneFaultySiteSilencesSomeSmallNetworks`).

Two give no report at all, so their other tests show only that nothing is wrong. Each has a test that expects the silence:

| draw | 0.5.0 delivers | `KnownBug` test |
|---|---|---|
| 9202511 | 23%, none wrong | `AStationWhoseStampsGoByLevel…` |
| [18200037](mode-ac-drops-dissent.md), with `--focus mode-ac` | 22%, and 7 wrong | `AMisplacedBeaconSilencesASky…` |
