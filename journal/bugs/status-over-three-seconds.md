# Status took over 3 s

**Found by** an independent tester (a model): `record/status_over_three_seconds`. It is the likely cause of the 3.04 s in N23.

**How it showed.** With an outdated cluster file and a paused zone, an answer took just over 3 s.

**Cause.** It asks in two rounds, and each waited 1.5 s.

**Fix.** The second round waits 1 s.

**Test.** None in the project, which keeps timed checks to the fault suite. The script measured 2.57 s.

**Cost.** A node that the file lacks has 1 s to answer.
