# Mode A/C tracks dropped the receptions that showed a misplaced beacon

**Found by** an independent tester (a model): `sites5/lone_beacon_surveyed_wrongly`. Then `bench/odd_networks.py --focus mode-ac` was written, and 12 of its first 300 draws missed.

**Seen.** The only beacon was 189 m off its survey, under one Mode A/C aircraft. All 199 reports were wrong.

**Cause.** The fit samples no Mode A/C reply, so only each fix's own residuals test the beacon. The track took the four of six receptions that suited it, and the gate saw only those.
In the other draws most fixes were withheld, but each was a new try at the gate, and noise let some through.

**Fix.** While one of a fix's stations is untested:

| change | of the 12 draws, those that miss | their wrong reports | delivered in 50 sound draws |
|---|---|---|---|
| None | 12 | 64 | 50.0% |
| The gate weighs the receptions that the track passed over, unless clutter is thick. | 8 | 50 | 50.0% |
| Also, if plots tell against any station of the island, the beacon counts as off in the way that the fix sees least. | 3 | 23 | 49.9% |
| Also, a track reports only while most of its fixes pass. | 2 | 10 | 48.7% |

The script now has no report. Raising the beacon's odds thirtyfold in the second step gained nothing.

Draws 18200037 and 18200063 missed until the gate's later changes for Mode A/C, and are now silent. A real cure would give Mode A/C replies to the fit, which could then also correct the beacon.

**Tests.** `OddNetworks.AMisplacedBeaconUnderModeAcAloneSpoilsNoReports`, `OddNetworks.AMisplacedBeaconThatModeAcFixesHardlyShowSpoilsNoReport`.
