# Tests of odd networks passed on silence, and some draws are silent (open)

**Found by** a reading of the code.

**How it showed.** `bench/odd_networks.py` stored the scorer's broken promises and never read them, so a test passed with no report at all, or with duplicates. One limit of 90% was a pattern that also matched 9.5%.

**Fix.** The campaign fails on every broken promise, and counts wrong reports from the first second. `--most-wrong` and `--least-delivered` replace the patterns.

**That was not enough.** The 24 draws that deliver under half were excused with no floor, and a review found that eleven of them gave no report at all. Two tests claimed a mend on seven draws, of which six published nothing.

Each draw is now a test of its own, and none passes on empty output.

| draws | 0.6.0 delivers | test |
|---|---|---|
| 2000021, 10000104, 11000642, 11002810, 11003552, 13042763, 900003124, 900010073, 900012165, 900016007, 900800897 | 21 to 52% | The one that it had, with a floor two points under that share. 11000642 has 32% or 48% by chance, in 0.6.0 too, so its floor is 30%. 900800897 has 32%, since [reflectors](../reflectors.md) cost it four points. |
| 934, 2000014, 9200128, 9202511, 900016221 | nothing | A `KnownBug` of silence, which allows no wrong report. |
| 11004900 | 0.7% | The same. `ABeaconThatCreepsUnderASlowAircraftSpoilsNoReports` has gone. |
| 18200114, with `--focus mode-ac` | nothing | The same. Six others of that kind now deliver over 95%, since [Mode C replies test the sites](../mode-c-evidence.md). |

## Why sound networks are silent

569 new draws of up to 150 s, from 2080000000 and 3080000000, delivered 80.9% as a mean of draws, and 89.0% of all due intervals. 69 delivered under half, among them 15 of the 61 with no fault.
I took 48 draws with no fault that delivered under 88%, and ran them with the gate on risk switched off: 49.5% became 67.1%. So two thirds of that loss is not the gate's.
For 19 of the rest I worked out each aircraft's error from the truth, with 10 m of noise at each station that heard it.

| cause | example | can it be mended? |
|---|---|---|
| Only Mode A/C flies, so nothing tests the beacons. | 2081000152 | [Mended](../mode-c-evidence.md), where a squawk cannot be an altitude. |
| Each fix is over 50 m coarse: aircraft outside the stations, or along a coast. | 3081000353, 2080000025, 3080000058, 2080000067, 3081000152, 2081000573 | No. Five stations heard it, so it is due, but its errors are 60 to 1,200 m before any clock's. |
| A lone beacon is untested, since few aircraft fly and all stay in one place. | 2081000039, 2081000226 | Not from the replies: a misplaced beacon gives the same ones. It takes a second beacon, or time. |
| The stations that hear an aircraft are on several islands, which one aircraft ties too seldom. | 3080000060, 3081000292 | Perhaps. The geometry is good, but a tie needs six replies in 2 s. |
| Stations with no beacon hear too few aircraft to be timed. | 2081000396, 2081000584 | In part. Their geometry is good. Inferred from the counts of refusals, and not traced. |

After these mends, 285 draws from 2086000000 delivered 81.1%, with 38 under half, and 200 from 4000000000 delivered 79.1%, with 28. Of the 58 with no fault, 13 were under half.
So the gain of Mode C, about two points of all draws, is lost in the scatter between sets of this size. One draw of the 485 missed by wrong reports. The targets of 92%, and of one silent sound network in 50, are not met.

**900800897** has five `gnss` stations, of which one is 105 m off. Over six slightly changed runs it delivers 36.8%, where 0.6.0 has 40.2%. It starts sooner, and loses two airliners en route.
The fit takes the fault for a reflector, which under so few aircraft is not put in force. The solver then leaves that station out of the airliners' fixes, twice as often as in 0.6.0, and a fix of four `gnss` stations that has left one out is withheld as a possible step of GNSS.
Keeping the reflector as a doubt on its paths gave 27 and 28%. The loss is not won back.

## More receivers

`--against-fewer` runs each draw without its added receivers too. Of 64 draws from 3084000000 with sound stations and shared sites, an airfield or a town, 13 lost over a point, though the mean rose from 76.2 to 80.0%.
The worst had [false Mode A/C offsets](../mode-ac-offsets.md), and no longer loses. Nor does 3070010004. The other twelve still lose up to 12 points, mostly of Mode A/C, and are not traced.

## Tests

**Tests that flipped by chance.** Moving one stamp in 100 by 1 ns, or dropping one reception in 1,000, turned two tests round. `--disturbed N` makes such changes.
`AnEchoThatNoReplyCanTest…` now holds the sum of 20 runs to 0.6.0's, and `KnownBug.AnEchoThatNoReplyShows…` looks for its bug in six.
