# Leads that nobody has followed

Independent testers (models) saw each of these while they worked on 0.6.0. None has been traced, and none has a test.

| what was seen | where |
|---|---|
| Reports were 2.4 s old. | One node on a narrow link, and a short time with half the room on all. |

Draw 2000700135 of `bench/odd_networks.py` has 75 wrong reports in a row, from an echo that begins in a sector of one of six stations. It is the only draw with any among 2000700001 to 2000700200.
