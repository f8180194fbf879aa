# An ACAS advisory was shown where there was none, and a true one was dropped

**Found by** an independent tester (a model): `field5/advisory_where_there_is_none` and `field5/acas_x_advisory_dropped`.

| how it showed | cause | fix |
|---|---|---|
| 23 reports had an active advisory that was never issued. | Any of bits 41 to 54 counted as one. ACAS X always has its format code among them. | It needs bit 41 or 60. |
| An ACAS X climb was in 0 of 26 reports. | Its continuation bit was read as half of TCAS II's threat type. | The format code chooses the layout. |
| By hand, a surface position in register 0,6 gave an advisory. | It begins with the same byte as 3,0. | A radar's reply gives no advisory on the ground. |

The layouts were checked against the comments of lib1090 (SeRo Systems), which cite ICAO Annex 10, volume IV. No real advisory was at hand.

**Cost.** TCAS II version 6.04 has another layout. Its advisories without bit 41 cannot be told from stray bits, and are left out.

**Tests.** `Advisory.IsReadInTheFormatThatItNames`. The last row has none.
