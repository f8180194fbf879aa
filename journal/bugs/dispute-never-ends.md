# A passing echo on a beacon stopped all reports for good

**Found by** an independent tester (a model): `dispute_never_ends`.

**How it showed.** Some of eight stations heard one of three beacons 500 ns late for 5 s. With only Mode A/C traffic there was no report again.

**Causes.** Half of the paths learned the echo, and the other half learned its end. All then had the same large bias, which counted against the beacon. Also, a beacon that had failed
earlier was never upheld again, so its hearers' beacons could never agree.

**Fix.** A bias that most of a beacon's paths share is moved into its cell's place. Two beacons that are upheld vouch for a station, whatever a third says.

**Test.** `Dispute.EndsWithTheEchoThatBeganIt`.

**Cost.** None that was measured. The find's longest silence is 16 s, and none if two other beacons work.
