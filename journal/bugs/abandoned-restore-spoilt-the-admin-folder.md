# A restore that was given up made the admin folder refuse the old nodes

**Found by** an independent tester (a model), as a lead.

**How it showed.** The operator went back to the old nodes as the guide said, and left one restored node running. After `wam certificates` or `wam issue`, the cluster file refused the old nodes' keys, even once that node was stopped.

**Cause.** Those commands save the newest settings that any node gives, and the file never forgets a revocation. A restore revokes every earlier key of a node. The guide did not say to stop the restored nodes.

**Fix.** A folder that has gone back on its restore saves no settings that it merely reads from that restore's nodes, and says that one answers. The guide and `wam restore` say to stop them.

**Limit.** While such a node runs, each command still believes its revocations for that run, as it must against a stolen old node. A change that the restored cluster accepts, or that changes nothing there, is still saved.

**Test.** `Restore.ThatIsAbandonedTeachesTheAdminFolderNothingThoughANodeStillRuns`.
