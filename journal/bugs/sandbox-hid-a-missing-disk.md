# The station's unit hid that its disk was missing

**Found by** two independent testers (models): `unit_hides_a_missing_spool_disk` and `units_sandbox_hides_a_missing_disk`.

**How it showed.** An agent in the unit's sandbox started without a disk that it had used. All 16,000 receptions were later hidden under that disk, and no log said so.

**Cause.** systemd binds a `StateDirectory=` onto itself. Any mount passed for a disk, and that one is always there.

**Fix.** The kernel's `mountinfo` gives each mount's device, folder and parent. A mount that shows just what it covers is no disk. Nor is an automounter's, or one that a later mount has covered.

Agents of 0.5.0 have noted the sandbox's mount. Read by the new rule, that disk would be missing for ever, and the spool unsent. So new lines are marked, and any mount satisfies an old one.

**Not covered.** A container's volume is a real mount whether or not the host has mounted its disk. Noting the folder within the device would show that, but would take a volume that was moved for a missing disk.
The scripts make the bind mount by hand; systemd was not run.

**Tests.** `Mounts.AFolderThatASandboxBindsOntoItselfIsNoDisk`, `SuchAFolderIsNotMissedIfFstabOrAReleasedAgentNamesIt` and `ADiskThatALaterMountCoversIsMissed`.
