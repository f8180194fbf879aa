# Revocations by name missed keys, hit later ones, and passed the voters' guard (open in part)

**Found by** an independent tester (a model): `set_shuts_every_voter_out`, `operators_revocation_misses_keys`, `admin_folder_misses_a_revoked_node` and `fast_restore_refuses_later_keys`.

| how it showed | cause | fix |
|---|---|---|
| After an abandoned restore, `wam set` shut all three voters out for good. | The nodes' guard knew only serial numbers. | The guard and the ports share one `is_revoked`. |
| An operator with a slow clock was told that a station was revoked, and its uploads were still saved. | The revocation was dated by the earliest clock, to spare later keys. | It is dated by tick time, up to a day ahead, and also lists the serial numbers in use. |
| After a restore under a fast clock, `wam replace-node` issued keys that were already revoked. | Keys were dated by the clock alone. | They are dated no earlier than their holder's last revocation. |
| New bundles and `wam certificates` missed what an operator's bundle had revoked. | Only a node's bundle was brought up to date. | Both ask the cluster first. |

Dating it by the latest clock failed: after an operator's fast clock, an authority that reached no node issued dead keys (`offline_authority_issues_dead_keys`, by a second tester).

Tick time alone then missed young keys while the cluster's clock was slow, and the command said that it had revoked all (`slow_cluster_revokes_nothing`, by a third). A fast operator and a slow cluster give it the same readings.
So it revokes up to tick time, which is right in both, and without the authority's list it then fails and names the difference.

**Tests.** `Keys.ARevocationThatMayHaveMissedTheNewestKeys…`, `Membership.NoRevocationByNameLeavesFewerThanTwoWorkingVoters`, `Keys.ARevocationFromASlowClockShutsNewKeysOut`, `Keys.ARevocationFromAFastClockLetsLaterKeysIn`, `Keys.ANewBundleListsWhatAnOperatorHasRevoked`.

**Cost.** `wam issue` and `wam certificates` wait 2 s if the nodes' addresses swallow packets.

**Still open.** Keys from a clock that was ahead escape a revocation by an operator's bundle, if they are idle and their date is still in the future (`KnownBug.IdleKeysFromAFastClock…`). The authority's folder revokes them by number.
