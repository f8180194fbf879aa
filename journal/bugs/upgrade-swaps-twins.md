# An upgrade swapped aircraft that share an address

**Found by.** An independent tester (a model): `upgrade_swaps_twins`.

**How it showed.** Four aircraft sent one address. At the switch of engines, a track moved 121 km in 5 s.

**Cause.** The new engine numbers twins in the order in which it confirms them, and the ledger goes by that name.

**Fix.** A publisher that takes a ledger over, or is reset, ends the tracks of all aircraft on a shared address. Their names may
still change places, under new track numbers.

**Tests.** `Publisher.AnUpgradeEndsTheTracksOfAircraftThatShareAnAddress`.

**Cost.** Those aircraft lose their track numbers.

**Considered.** Matching them by place, as Mode A/C targets are. The ledger of 0.3.0 has no place for them.
