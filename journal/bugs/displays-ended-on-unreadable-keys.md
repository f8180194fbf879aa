# Displays ended at a break if the keys could not be read just then

**Found by.** An independent tester (a model), by reading.

**How it showed.** It was not seen on a running feed.

**Cause.** Each fresh start read the keys again. An error ended the displays, which are never restarted, while another output kept
the process alive.

**Fix.** A subscription that cannot read its keys again warns, and goes on with those that it has.

**Tests.** `Displays.StartAfreshThoughTheKeysCanNoLongerBeRead`.
