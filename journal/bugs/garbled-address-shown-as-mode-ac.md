# A Mode S aircraft whose address is garbled is a Mode A/C target at first (two worlds)

**Found by** `bench/accuracy.py`, on the second generator (N10). An independent tester (a model) saw it with forty aircraft that sent a Mode S reply only every 3 s.

**How it showed.** An aircraft has an id with `~` until a Mode S reply is placed. Sometimes it kept that id for seconds afterwards, beside its address.

**Cause.** Until a Mode S reply is heard, nothing tells it from an aircraft without Mode S. Afterwards, a sighting from one reply has no velocity. It was brought forward to the
track's next reply, and by then was too vague to match. And a target whose track had come to follow an address was not ended, so displays coasted it.

**Fix.** The track is also taken back to the time of such a sighting. Its target ends once it surely follows an address. A Mode S report
[holds its place](../../docs/tracking.md#one-target-at-one-place) against Mode A/C reports.

**Test.** `ModeAc.OneModeSReplyIsEnoughToStopItsModeAcTarget`, `ModeAc.ATargetEndsOnceItsAircraftIsHeardInModeS`.

**Result.** By the second generator's scorer, three runs of its `dense_radio` (1700001, 1700002 and 860001) have 5 such reports for 10, and three of `corridor_half` (3, 91001 and 1700001)
have 2 as before. All seven come before the aircraft's first Mode S report, within 16 s of the start.

**Most of those were not two worlds.** Listing each reception of the six aircraft of `corridor_half` 91001 and `dense_radio` 860001 showed that four had been heard with their squawk, or by two stations at once.
But that was in DF20 or 21, which the sketch threw away because of [data parity](data-parity-phantoms.md). Now they add their codes and hyperbolas to the rumour of an address that another format has carried within 18 s.
They still place nothing, since one bit error could then give a phantom address sightings. A rumour with a new code or a first hyperbola also goes out at once, which was not measured by itself.
The tests are `ModeAc.ASquawkInCommBAtOneStation…`, `SoDoesAnAltitudeInCommB…` and `ButCommBAloneDoesNot…`.

| against d38cd0ab | second targets | Mode A/C delivered | with a squawk | with an altitude |
|---|---|---|---|---|
| `corridor_half` 91001 | 0 for 2 | 97.3% for 97.0% | 93.1% for 93.0% | 96.5% for 96.1% |
| `dense_radio` 860001 | 2 for 6 | 99.5% for 99.4% | 95.6% for 94.9% | 95.5% for 95.9% |

Mode S delivery in the second fell from 90.4% to 90.2%. Its two remaining aircraft had been heard three times each, by one station at a time, with an altitude and no squawk. That is the case below.

**Tried.** [Probation](false-mode-ac-targets.md) removes none. Waiting up to 3.5 s for a squitter in thick clutter, for 1.2 s, removed none either, and cost 0.5 point in a corridor.

**Two worlds.** An address that one station hears at a time may be that of any aircraft at such a range. `ModeAc.AnAddressThatOneStationHearsMayBeAnotherAircrafts` builds a Mode S aircraft heard so, and an aircraft without Mode S with
another on the far side of that station. Their receptions are equal, and the second world's must be reported. The place is right, the two ids are never shown together, and the first ends when the address is placed
(`ATargetEndsOnceItsAircraftIsHeardInModeS`).
