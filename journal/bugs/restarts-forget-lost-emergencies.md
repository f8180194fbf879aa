# Restarts of all voters made the console forget lost emergencies

**Found by** an independent tester (a model), in the console.

**How it showed.** An aircraft that was lost while squawking 7700 should stay in view for an hour. After a rolling restart it was gone from the page and from `wam_aircraft_lost_in_emergency`.

**Cause.** The live table of aircraft began empty, and only playback read the stored reports.

**Fix.** After 12 s of publishing, a node reads its last hour once, and takes the emergencies of aircraft that it has not reported since.

**Tests.** `PlayedConsole.ARestartedNodeShowsLive…` and `Console.playback`.

**Cost.** Each start reads an hour of reports, at the lowest priority. A node whose recording has a hole then knows nothing of that time.
