# A Mode A/C target off a coast was reported kilometres from any aircraft

**Found** in one of 6,000 draws of `bench/odd_networks.py --attack drag`, 900052482: six stations along a coast, and 21 aircraft.

**How it showed.** A target with no altitude, squawk or height had three reports, 2.8 to 3.4 km from the nearest aircraft, in ellipses of 110 m. The attack was not the cause.

**Cause.** A Mode S aircraft at 4,900 m squawked 0120, which also reads as an altitude of about 650 m. A lane tries a code as an altitude first, and five of the six stations fitted that height, 3 to 5 km to one side.
Those Mode A replies made a track, while the Mode C replies went to the aircraft. With one code, the track took it for its altitude at a probability over 0.8: enough to use, and too little to state.
So its place rested on a guess that its ellipse left out. The ellipse was widened only for a second code that fitted as an altitude, and the other root was sought only at the guessed height.

**Fix.** A track may stand on its squawk if it has just one code, which reads as an altitude and has not stepped the same way twice. Bare framing pulses are no second code, and nor is a legal altitude that has not been heard for 8 s. For such a track:

1. The ellipse holds the error of the height from timing alone, or 1,500 m if the timing gives none.
2. The other root is sought with no height.
3. If that fix lies over 500 m and 2σ above or below the track, the ellipse holds it for 8 s.

For any track, a far place that the ellipse holds now gives way to a much nearer one after 8 s. At 4 s a mirror image 12 m aside replaced the true place, 336 m aside.

**Trials.** The layouts of `squawk_height_test.cc`: five or six stations on a coast, and one aircraft whose squawk reads as an altitude. Each cell has the reports over 200 m off, and the others.

| seeds | rules | Mode C answered | bare pulses | Mode C unheard |
|---|---|---|---|---|
| 1 to 600 | none | 3; 6,612 | 0; 4,431 | 19; 4,283 |
| | 1 | 0; 6,609 | 0; 3,818 | 0; 3,537 |
| | 1 and 2 | 0; 6,609 | 0; 3,818 | 0; 3,534 |
| 1 to 5,000 | none | 30; 54,491 | 42; 34,707 | 160; 33,197 |
| | 1 and 2 | 2; 54,467 | 6; 30,240 | 3; 28,087 |
| | 1 to 3, and the unheard second code | 1; 54,439 | 0; 30,189 | 0; 28,021 |
| 10,001 to 14,000, new | none | 6; 44,075 | 4; 27,811 | 117; 26,597 |
| | all | 0; 44,044 | 0; 24,387 | 0; 22,597 |

My first guess was a second root, but rule 2 alone leaves the draw's three reports, and rule 1 alone removes them. What rules 1 and 2 left were low tracks, where a small change of height hardly moves the place.
Their free fixes ran up to the true height, found no rival there, and so counted as proof of the track.

Not tried: making the lane prefer a fit of all stations to the code's height. Five stations are fooled with none left out, and a true altitude with one echo might be refused.

**Cost.** Delivery, with and without this change alone:

| runs | before | after |
|---|---|---|
| `peak`, seeds 9541 to 9543, 40 s | 99.953% | 99.953% |
| `ordinary-day`, the same | 98.201% | 98.184% |
| 200 odd networks from 15330001, up to 90 s | 90.56% | 90.54% |

On such a coast, an aircraft that has only one code, which reads as an altitude, loses 12 to 15% of its reports.

**Tests.** `SquawkHeight.*`, and `OddNetworks.ASquawkThatReadsAsAnAltitudeMakesNoTargetOffACoast` for the draw.
