# An agent in a container cannot see that its volume's disk is missing (open)

**Found by** a reading of the code.

**Recipe.** Give a container a volume from a disk of the host, and let its agent spool there. Unmount the disk on the host, and start the container again. It spools into the empty mount point, and the disk later hides those files.

**Cause.** A volume is a mount whether or not the host has mounted its disk.

**Not taken.** Noting the device, and the folder within it. Two worlds give the agent the same table and the same empty folder: the disk is missing and will return, or it has died and the operator has moved the volume to the host's own disk for good.
Waiting in the refuge would suit both, but a container's refuge is in a volume too, or is lost with the container. Only the host can tell: let the container's unit there require the mount.

**Test.** `KnownBug.AContainersVolumeHidesThatItsDiskIsMissing`.
