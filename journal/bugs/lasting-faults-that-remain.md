# Among few stations, some lasting faults still give wrong positions (open)

**Found by** flying seeds 1 to 200 of each world in `tests/pipeline/lasting_faults_test.cc`, after the fixes of [missing suspects](true-fault-was-no-suspect.md) and [the search](faults-that-hide-each-other.md).

| world | with over three wrong reports | the most | likely cause | `KnownBug` test |
|---|---|---|---|---|
| An echo of 600 ns among five `gnss` stations, and no beacon | 1 of seeds 201 to 300, since [its edges are fitted](echo-ruled-out-at-its-edge.md) | 15, in seed 188 | Not traced. Reports were up to 184 m off in the first 25 s. | `AnEchoAmongFiveStationsWithNoBeaconCanPassForAnother` |
| Two of six surveyed 200 m off, and no beacon | 1 | 10 | In a like world the replies had no misfit yet, and reports were up to 163 m off. | `TwoWrongSurveysWithNoBeaconCanLeaveNoMisfit` |
| The only beacon reaches three of seven by echoes | 1 | 10 | Not traced. The first replies may fit fewer faults. | `ThreeEchoesOfABeaconCanAtFirstPassForFewerFaults` |

Seed 104 of the second world has since come right, and is a passing test. Of seeds 105 to 264, four have 3 to 14 wrong reports, and the `KnownBug` test has 257.
