# An aircraft with a faulty encoder was shown as two

**Found by** an independent tester (a model): `faulty_encoder_makes_a_twin`. The fix for [stacked twins](stacked-twins.md) had brought it in.

**How it showed.** Of 100 climbing airliners with an open Gillham wire and sound ADS-B, 23 got a second target at the same place.

**Cause.** The track had followed the false altitude. The timing of a true one then fitted its claim and not the track, which passed for a second aircraft.
Nothing asked where the timing put the track's own replies.

**Fix.** A reply is from another level only if the timing of the track's last reply with its own altitude rules that level out too. One aircraft cannot be timed at two heights. None of the 100 gets a second target.

**Cost.** None was measured.

**Test.** `LoneAircraft.OneOfTwoEncodersThatSticksMakesNoSecondTarget`.
