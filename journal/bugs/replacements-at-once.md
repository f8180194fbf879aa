# Several replacements at once lost acknowledged receptions

**Found by** two independent testers (models): `replace_at_once_loses_data`, `replacements_at_once_lose_receptions`.

**How it showed.** `wam replace-node` ran in parallel for three of six nodes. All were taken, and some blocks had been only on those.

**Cause.** The guard ran once, before a change that is tried again when another comes between. It also took a node for live for 0.3 s after its revocation.

**Fix.** The guard is part of the change, which takes effect only on the settings that it was checked against. A node that those shut out counts as down.

**Cost.** None.

**Test.** `Membership.OfTwoReplacementsAtOnceOneIsRefused`, `Replacing.ARunningNodeIsNeededUntilTheOthersAreWhole`.
