# `wam go-on-without` waited for a dead fourth voter

**Found by.** A reading of the code.

**How it showed.** N1 was dead and no elector. N4 had just been made a voter in its place when n2 died too. The order to go on without n2 was accepted, and nothing followed.

**Cause.** With one elector left, all the other voters were to step in, the dead one too.

**Fix.** One that is absent and no elector is left out, if two founders remain. Every founding still has the last elector, so no two can succeed.

**Test.** `Voters.ASuccessorStepsInOnAnOrderThoughTheDeadOneIsStillAVoter`.
