# A second aircraft on an address inherited the first's callsign and 7700

**Found by.** An independent tester (a model): `engine/shared_address_takes_over`.

**Cause.** After a silence, anything within 700 m/s of the last fix was the same aircraft, and kept its claims.

**Fix.** That allowance holds for 3 s. Later, a fix from beyond a steep turn or climb makes the track forget what the transponder
said. A new track no longer replaces a silent one whose altitude it could not have come from.

**Tests.** `ModeSIdentity.AnotherAircraftOnTheAddressInheritsNoSquawk`.

**Cost.** An aircraft that turns very hard while unheard has no squawk or callsign until it sends them again.
