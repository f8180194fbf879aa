# A false altitude passes for an echo, and its aircraft stays silent (open)

**Found by** `LastingFaults.ClocksThatAFarFalseAltitudeHasTaughtAreNotUsed`. It is a cost of [the watch on echoes](echo-that-begins-with-a-misfit.md).

**How it showed.** Five `gnss` stations hear four aircraft, of which one states an altitude 10,000 ft too low. Seed 119 gave 33 right reports in 150 s, all of that aircraft, and now its whole sky has none.
Seeds 104 to 135 give 6,496 for 6,894. None is wrong, before or after.

**Cause.** While only four stations are of use, a false altitude gives the replies of an echo, so each station that could explain them is suspect for 5 minutes. The replies of five do not clear them all.
With that rule switched off the seed has 32 reports. But it is what withholds the wrong positions of aircraft that are first heard in an echo.

**Tried.** Raising no such suspect within 6 s of a reply that five heard. That won back 125 of the 398 reports, and none of this seed's, so it was not kept.

**Tests.** The test's floor of 20 reports on seed 119 is now `KnownBug.AFalseAltitudePassesForAnEchoAndSilencesItsAircraft`. The test itself still allows no wrong report there, and has seed 120 too, so that it cannot pass on silence alone.
