# Leads that nobody has followed

Independent testers (models) saw each of these while they worked on 0.6.0. None has been traced, and none has a test.

| what was seen | where |
|---|---|
| Reports were 2.4 s old. | One node on a narrow link, and a short time with half the room on all. |
| The feed was silent for 10 s. | Once, after a node was retired, on a machine with ten times more work than cores. |
| Lanes stayed badly uneven for 80 s. | Once, after nodes were starved. |
| A feed's file differed from replay. | A check of a cluster under faults. |
| `wam explain` gave no real reason for a gap of 8 s. | The same check. |
| 99.1% was delivered. | The peak through real agents, with a misplaced site, late links, kills and a pause. |
| Over 90% of reports were withheld. | Reflections 70 µs late on 80% of replies. |
| A lone Mode A/C jet had four ids. | A random sky. |
| A joined feed gave 1.213 reports an interval en route. | One run. |

Draw 2000900178 of `bench/odd_networks.py`, with an echo that begins in a sector, has one wrong report and delivers 42%.
