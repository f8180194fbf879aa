# Following the operations guide

The guide had been run only on one machine. It was then followed from the packages on three separate
machines (virtual, 2 to 8 cores, tunnelled network), and the commands of the other pages
were run on one.

| what failed | cause | change |
|---|---|---|
| With two of three disks full, no report came in 3 s, where 118 had. `wam status` said `DEGRADED: serving`. | "Serving" meant that ticks were settled and published. They were, from the reserve kept for cuts, but empty. `/ready` and `WamNotServing` use the same flag. | It also needs two nodes that store: `Status.SaysNotServingWhileAllDisksButOneAreFull`. |
| "Open the console" and "set up monitoring" could not be done from another machine. | The console is on loopback. No page said how to give a node's unit its options, or where to get a certificate. | Step 7 has the commands. |
| "To go back, do the same with the old packages" stopped in apt. | `-y` does not allow a downgrade. | The guide names the option. |
| "Wait until none is `repairing`": status has no such word. It also said `healthy` while a refilled node still lacked copies. | The duty is `repairs`, and `healthy` is only the absence of problems. | Wait for `would survive one more failure`. |
| It asked for new station bundles after a node moved. | Stale: stations with old bundles found the new address, and saved it. | Cut. A consumer saves nothing, and the guide says so. |
| `wam export D/n*` warned that `D/network` holds no recording. | The pattern. | `D/n?`. |
| The package had Leaflet's notice alone. | CLI11, Eigen and the coastline are built in too. | `packaging/copyright`. |

Counting reports, rather than storing nodes, was not chosen as the test of serving: an empty sky has none either.

The rest worked as written. For the last 152 s, 20 station agents on simulated Beast ports fed a BaseStation consumer
through five restarts of nodes, one of them on an emptied disk. Of its 5,428 lines none was backdated, the oldest was
421 ms old, and the longest silence was 240 ms.

## Not covered

- The machines had no running systemd. Each unit's `ExecStart` ran as its user, with its options file, so the units'
  sandboxing, their restarts, and the drop-in that stops Debian's etcd have never run. `systemd-analyze verify`
  accepts all three, and `systemd-analyze security` rates each 3.3. A user instance did not start on such a machine either.
- The spare was the failed node's machine, with another port and an empty folder. The admin, stations and consumer
  shared machines with nodes.
- The upgrade was to the same program with a higher package version. Only `bench/rolling_upgrade.py`, on one machine,
  switches engines.
- The full disks were three 1 GiB memory file systems on one machine.
- No real receiver, and no browser with the imported certificate: `curl` stood in for it.

## From a surveyor's sheet to an acceptance report

The guide was followed again for 0.5.0, by a model, on one machine. The sheets were made up: 16 sites, 4 beacons and 2 airports at the Strait of Gibraltar, with a title row, semicolons, decimal commas,
degrees, minutes and seconds, and heights above sea level. They loaded unedited. Steps 2 to 8 followed, and then the guide's sections on a full disk, a bad station, an incident and replacing a machine. Two nodes were paused for 7 s on the way.
The assessment's page and the console, with its login, coverage and playback, were looked at in headless Chromium.

Every command worked, and the assessment found the pause. Seven bad inputs, to the survey, the terrain and the assessment, each got an error that named its place. These were wrong:

| what showed | cause | change |
|---|---|---|
| Playback showed a station as disabled 24 s before it was. The assessment gave 70% availability to one that was added later and never heard. | With no checkpoint before a range, the newest settings stood in. That is so at the start of history, and wherever reports outlast receptions. | The log of changes says where to find them in the cuts: `Folders.StoredReportsWithNoCheckpoint…`. If that cut has expired too, commands warn. |
| Playback said "Fit" 3 s into the pause. | A verdict was shown for 2.5 s after its tick, and one tick that was proposed amid the pause carries "fit". | A moment needs two ticks in the second before: `RecordedStop.IsNotShownAsFit…`. |
| Playback called every beacon out of use. | The page did not know the recorded word for a sound one. | `RecordedStop.SaysWhichBeacons…`. |
| Replay said "729 reports from 249,587 receptions", where export had 94,626. | The count was exact, but took in all since the checkpoint. | It gives the two apart: `Folders.ReplayCounts…`. |
| Step 8 gave an availability of 85% to a service that had not failed. | The wait for the first station is an outage. | The step gives `--from`. |
| Step 2 said to add `--network survey` if the sites were "in that folder", having named only `network`. | | Rewritten. |
| The map grew from 33,165 to 33,565 km² when a central station was disabled. | The model has eight stations hear, so a further one takes its place, with a better geometry. | The guide points to the station's risks instead. The model is unchanged. |
| `wam console-login --help` said that nodes read the file only at their start. | Stale. | Corrected. Every option of every command's `--help` is named in the manual. |

That lone tick still has its "fit" in the recording, so the unfit verdict after it dates from that tick and not from the stop. The assessment goes by the ticks, and has the whole outage.

**Not as written.** No package was installed and systemd was not used: each unit's command ran by hand, with its folders elsewhere, on three ports of loopback. `wam play` stood in for the agents.
The browser was told to accept the certificate, and `curl` checked it and stood in for Prometheus. The terrain was made up. Upgrading, restoring and two centres were not part of this walk.

## From the packages, on a cluster that grows

The guide was followed for 0.7.0 at `6efb6e8f`, by a model. Each machine was a new Debian 12 in namespaces of its own, and `apt-get` installed the packages. The blocks were cut from the pages by a script, with only names and addresses changed.
Twenty agents of the package `wam-station` read simulated Beast ports.

| step | result |
|---|---|
| Steps 1 to 7, the backup, a full disk's `wam set`, a bad station | As written. |
| Three nodes become six | The all-clear came within 4 s of each. The backup went on. |
| Step 8, and an incident, on six | **Both failed** with "missing or damaged in every folder", since they named one folder. They now read through the cluster. |
| All six may run for a few per cent of the time, for 22 s | The verdict said `overloaded`, and the assessment counted 259 intervals lost to it. **Status mostly blamed full links,** which were idle. |
| One link is held to 600 kbit/s | It was named in 5 s. **Status also called that node's wall clock up to 13 s off.** |
| A voter is lost and replaced | The all-clear came in 7 s. |
| All six are restored at new addresses, from the archive | Healthy in 4 s. The archive's 6,682 reports equalled the feed's, replay equalled the stored ones, and the assessment had the outage. |
| The upgrade from 0.6.0, with its agents and two of its feeds running | 3.5 s without reports, and `seq` unbroken. All nine Mode A/C ids lasted. The cluster had expired history, a wiped disk and an edit, its ticks grew to 50 ms, and one voter crashed at the stop. |
| The backup after that | **It added to the old archive, of which 0.6.0 could then read nothing.** The promised refusal looked only at the settings' format, which had not changed. |

**Not as written.** systemd did not run. A script ran each unit's command as its user, on a read-only system with only the unit's own folders and `/tmp` writable. The packages of 0.6.0 were today's, with its program put in.
