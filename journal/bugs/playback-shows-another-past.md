# Playback showed a past that never was

**Found by** an independent tester (a model), in Chromium.

**How it showed.** A played outage had no lost aircraft and no lost emergency. A misplaced station was green. A paused page listed the present's aircraft, and jumped by up to 5 s.
Two nodes gave different emergencies for one time. With all nodes paused, the present was "fit". A time that was not recorded was called blind. Three viewers played at half speed.

**Cause.** There were two pasts. A paused page took a node's own snapshot, one in 5 s, with no list. A playing one took 10 s of stored reports, and never decided who was lost.
What neither knew was drawn as sound. The banner was redrawn only when a node answered. A node held four stretches of the recording, and three viewers need six.

**Fix.** There is one past, from the stored reports of the hour before, through the table that live ticks go through. A node's memory of each second only adds to it.
What is unknown has its own words and colours. [The manual](../../docs/console.md#the-past) lists them.

**Tests.** `Console.playback` compares played frames with live ones, before and after all nodes restart. `PlayedConsole.*`.

**Cost.** The first picture reads an hour of reports, at the lowest priority. A node holds up to twelve stretches of 20 s. The last 2 s, and a time that the node failed to store, cannot be shown.

The live page had [a like fault](restarts-forget-lost-emergencies.md).
