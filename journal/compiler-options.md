# What the compiler's options gain

**Question.** The engine is built with `-O2` for any x86-64. Profile-guided and link-time optimisation often give a tenth or more for no change of code.

GCC 12, 0c2ce223, `dense-radio`, seconds 10 to 60. Each ran once, at the same time as the plain build and on the same core of a busy machine. The calibrator's last state was the same in all.

| options | CPU, as a ratio | cost |
|---|---|---|
| `-flto` | 1.00 | A slow link. |
| `-flto -fprofile-use`, trained on `peak`, `ordinary-day` and this very load | 0.98 | Two builds and a training run. |
| `-O3 -flto -march=x86-64-v3` | 0.97 | It does not run on older processors. |

**None is used.** My guess was 0.85. The hot loops already choose their vector width as they run, and much of the rest waits for memory.
