# Jamming was named where there was none, or called spoofing

**Found by** independent testers (models): `jamming_is_named_where_there_is_none`, `agent_restarts_called_jamming` and `jamming_called_spoofing`.

| how it showed | cause | fix |
|---|---|---|
| A wrong survey, restarts of agents, or the end of an attack gave a `jamming` event that listed sound stations. | One comparison with a clock's estimate named a station, and the estimate had moved, not the stamps. | Trust still ends at once, but naming takes [more evidence](../../docs/time-sources.md). |
| Jammed aircraft that sent inertial positions gave a `spoofing` event. | Any wrong position counted as false. | One from a set that used to state an integrity, and now states none, counts as lost. |

**Cost.** Stations are named a second later, or up to 5 s later after a step of many clocks.

**What failed.** Learning all cables anew as soon as a [lasting fault](clocks-learn-a-lasting-error.md) was proved. A spoofer's step passed for one for a moment, and the sound half was then named for good. The proof must now stand for 10 s.

**Tests.** `TimeSources.ASpoofersStepsAreNotNamedAsJamming` and `ModeSClaims.AWrongPositionThatHasGivenUpItsIntegrityIsLostAndNotFalse`.
