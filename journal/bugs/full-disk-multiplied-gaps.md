# A full disk made one gap into many

**Found by** an independent tester (a model), with `full_disk_multiplies_gaps.py`.

**How it showed.** A disk that was full for 105 s left ten gaps with one start. Each was fetched: 13,500 lines for 2,176 reports.

**Cause.** A gap was asked for before the file had got past it. Each failed retry found it a little longer, and asked again.

**Fix.** A gap is stored in the bookmark that passes it, and asked for once that is synced. So the gap's line, the bookmark and the request last together or not at all. Fetching begins up to a second later.

**Test.** `JoinedFile.ADiskThatStaysFullMakesOneGap`.
