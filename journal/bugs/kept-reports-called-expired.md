# While a cluster moved, a feed was told that kept reports had expired

**Found by** an independent tester (a model), with `moved_cluster_calls_kept_reports_expired.py`.

**How it showed.** All three voters were retired at once. A feed that resumed three minutes back exited with 2, and advised a start at the present. Seconds later the same command worked.

**Cause.** A new voter that was still fetching old reports answered that it did not have them, and three such answers are final.

**Fix.** A publisher says that it cannot yet read a report while its repair has found that tick neither whole nor lost. The feed then waits. So does the search for a joined file's gap, which took such ticks for expired.

**Cost.** A report that really is lost becomes an error only once repair has asked every member for it.

**Test.** `Feed.WaitsForReportsThatNewVotersHaveYetToFetch`.
