# Two encoders gave a false rate of climb

**Found by** a reading of the code, beside [a false altitude](wrong-mode-ac-codes.md#faulty-encoders) of the same cause.

**How it showed.** One encoder was stuck while the other climbed. In 400 flights, 239 reports had a rate over 5 m/s from either's.

**Cause.** One filter took both, and a step between them passed for a climb.

**Fix.** While both are heard each also has its own filter, and a rate is null unless one of those has it to 2 m/s.

**Cost.** More rates are null, by a share that was not measured.

**Test.** `ModeSClaims.AStepFromOneEncoderToTheOtherIsNotBroughtForwardAsAClimb`.
