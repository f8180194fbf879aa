# Among few stations, some lasting faults still give wrong positions (open)

**Found by** flying seeds 1 to 200 of each world in `tests/pipeline/lasting_faults_test.cc`, after the fixes of [missing suspects](true-fault-was-no-suspect.md) and [the search](faults-that-hide-each-other.md).

| world | with over three wrong reports | the most | likely cause | `KnownBug` test |
|---|---|---|---|---|
| An echo of 600 ns among five `gnss` stations, and no beacon | 9 | 32 | Traced in two like worlds. In one the fit took an echo off a sound station for 15 s, which no suspect stands for. In the other an aircraft flew into the echo where its place took up all of it. | `AnEchoAmongFiveStationsWithNoBeaconCanPassForAnother` |
| Two of six surveyed 200 m off, and no beacon | 1 | 10 | In a like world the replies had no misfit yet, and reports were up to 163 m off. | `TwoWrongSurveysWithNoBeaconCanLeaveNoMisfit` |
| The only beacon reaches three of seven by echoes | 1 | 10 | Not traced. The first replies may fit fewer faults. | `ThreeEchoesOfABeaconCanAtFirstPassForFewerFaults` |
