# A Mode A/C reply that a slip had shown came again from a backlog

**Found by** `TwoCentres.AreNeverWorseThanTheBetterOne`, in one of the 10,000 seeds from 400001.

**How it showed.** A survivor's slip of 969 m was being shown when the other centre's line returned with its backlog. Two replies were then shown again, at their right places and under new ids.

**Cause.** While the sites differ, a Mode A/C report that is not paired must be later than the last that the other centre showed at its stations. That comparison trusted the estimate of the centres' skew, which was 27 ms off and known only to 58 ms.

**Fix.** It allows for the error of that estimate, as the rule for paired targets does.

**Cost.** While the sites differ, such a report is withheld for that much longer: 2 ms as a rule, and 500 ms if the centres have never been compared.

**Test.** The same, which now always runs seed 407484.
