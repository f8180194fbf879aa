# A voter that was out of service kept its vote

**Found by.** An independent tester (a model): `out_of_service_voter_keeps_vote`.

**How it showed.** Of five nodes, one voter had been outvoted. Another's death 30 s later gave 11 s of silence, with three sound nodes up.

**Cause.** A tick needs two publishers, and such a voter runs none. It still voted, so nothing took it for absent.

**Fix.** Its vote passes on as a retired node's does. Where there is no successor it goes on voting, which keeps storage safe.

**Test.** `Voters.OnesThatAreOutOfServicePassTheirVotesOn`, with one and with two.
