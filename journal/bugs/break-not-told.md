# A consumer with only a `seq` was not told of a break in history (N5)

**Found by** a reading of the code.

**How it showed.** Once a restored history had as many reports again, a bare `--from-seq` or a consumer of 0.2.0 went on in it without a word.

**Cause.** Neither names the history that it read, and `seq` was used again.

**Fix.** [`seq` leaps](seq-used-again.md) at a break. A number from the replaced history lies in the leap and is refused. One from before it is served up to the leap, and refused there.

**Test.** `Feed.ALeapIsToldAtOnceThoughAVoterIsDown`.

**Cost.** That of the leap.

**Still open.** Where [snapshots of all disks](put-back-by-hand.md) are put back there is no leap.
