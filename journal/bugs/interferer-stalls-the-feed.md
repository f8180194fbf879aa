# One interferer stalled the whole feed

**Found by** an independent tester (a model): `engine/interferer_stalls_the_feed`. Its Mode S twin was found while fixing it.

**How it showed.** One transmitter sent 8,000 Mode A/C replies a second with random codes. All reports came up to 15 s late. A transmitter of
6,000 Mode S replies a second with random addresses did the same to `wam solve`.

**Cause.** A tile's tables had bounds only as a whole, and the work for a reply grows with what is kept near it. Each plot was compared with up to 200,000
unexplained ones. Each made-up address became a neighbour for 25 s, and a Mode A/C track nearby compares its neighbours in pairs.

**Fix.** Each place has a share. It keeps 64 unexplained plots a second within 2 km, and 16 unconfirmed addresses within 1 km. One station's rumours take at
most a quarter of that table. In 20 s each of `corridor-all`, `dense-900` and `formations`, no place had more than about 20 plots in a second.

| 30 s of | `wam solve` on one core, before | after |
|---|---|---|
| random codes | stopped after 40 s, under a third done | 5.0 s |
| the same, moving at 200 m/s | the same | 3.4 s |
| random addresses, as DF4 or DF11 | stopped after 40 s, under half done | 2.4 s |

**Test.** `Interference.*`.

**Cost.** `bench/accuracy.py` gave the same figures before and after, on seeds 77001 and 77002 of `peak`, `peak-corridor`, `corridor-half`, `corridor-all`,
`ordinary-day`, `transponder-faults`, `dense-900` and `formations`. A new Mode A/C aircraft within 2 km of an interferer may get no track until it has passed.

**What is left.** The interferer may itself be reported, at its true place, with whatever codes it seems to hold. Confirmed addresses have no share for a place,
because leaving one out could give its Mode A/C replies a second target. So a transmitter that keeps repeating thousands of addresses is still costly.
One at a beacon's mast in `small`, seed 5, that repeated 3,000 addresses twice a second took `wam solve` from 0.3 to 3.2 s of one core for 30 s. Mode A/C kept its 102 reports,
and all 3,000 were published as aircraft. A Mode A/C aircraft that stays beside it was not measured.
