# A jump of tick time freed resting track numbers

**Found by.** An independent tester (a model): `recovery/track_numbers_after_jump`.

**How it showed.** After clocks were an hour ahead for 2 s, numbers went to other aircraft after 37 s.

**Cause.** The rest of 60 s was counted in tick time.

**Fix.** A step of over 2 s begins every rest again.

**Tests.** `Publisher.AJumpOfTickTimeIsNoRestForATrackNumber`.

**Cost.** After an outage, numbers rest up to 60 s longer.
