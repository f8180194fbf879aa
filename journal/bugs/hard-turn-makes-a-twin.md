# An aircraft in a hard climbing turn became its own twin

**Found by** an independent tester (a model): `lone_aircraft_becomes_a_twin`.

**How it showed.** One in 800 pull-ups at 4 to 6 g, with altitudes only from radars, was renamed `ADDRESS-2` for good.

**Cause.** The track lagged the turn and missed one reply, which began a candidate and took the new altitude with it. The two then differed in altitude, and so passed for two aircraft.

**Fix.** While a confirmed track is heard within 2.25 km, a candidate is another aircraft only once that track has taken three replies which the timing says the candidate cannot have sent.
Before the first it takes no replies from that track. If it outlasts the track without the three, it takes the track's name, unless no climb leads from one to the other.

**Tried.** One such reply is not enough, since the stray fix that began the candidate provides it.
At first neither distance nor climb was asked. A twin 30 km away then took the name of an aircraft that was heard only at a radar's passes, as an independent tester (a model) showed with `far_twin_takes_the_id`.

**Tests.** `LoneAircraft.StrayFixesThatTakeTheFirstAltitudeOfAClimbMakeNoSecondTarget` and `ModeSIdentity.OneThatIsHeardOnlyAtARadarsPassesKeepsItsNameWhenATwinAppears`.
