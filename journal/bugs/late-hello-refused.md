# An idle node refused a first message that came late

**Found by.** An independent tester (a model).

**How it showed.** A first message 4 s after connecting was refused with "too many are connecting at once".

**Cause.** The 3.3 s that a caller may wait for its turn were counted from the accept.

**Fix.** They count from its first message.

**Tests.** `Link.AFirstMessageThatComesLateIsAnswered`.
