# One flipped bit reset a lone node's settings

**Found by** an independent tester (a model): `storage/lone_node_flipped_settings`.

**How it showed.** A retention of 3 h became the bundle's 1 h.

**Cause.** A damaged file was taken for a new node's lack of one.

**Fix.** The settings are then taken from the newest checkpoint and the cuts since.

**Test.** `FailingDisk.DamagedSettingsAreTakenFromHistory`.

**Cost.** None.
