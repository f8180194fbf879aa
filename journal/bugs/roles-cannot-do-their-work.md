# Viewers, maintainers and operators could not do all that their roles allow

**Found by** an independent tester (a model): `roles_cannot_do_their_work`.

**How it showed.** `wam feed` with their bundles, and `wam revoke station 12` with an operator's, exited with 2.

**Cause.** The feed tried only a consumer's keys, and revoking by name always read the authority's list. A node would also have closed such a feed after 30 s of silence.

**Fix.** The feed takes any of those keys, and nodes treat their silence and unread output as a consumer's. The list is read only where it is at hand.

**Cost.** An operator's idle connection is ended only by TCP's keep-alive.

**Test.** `Roles.EachReadsTheFeedAndAnOperatorRevokesByName`.
