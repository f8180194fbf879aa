# Watching the stations, and the agent's own package

**Problem.** Two stations that lost 90% and 94% of their frames stayed `sound`, with no alert. A dead receiver and a dead link were both `silent`. A spool that overflowed said so only in its own log.
And the agent came only inside the whole program, for the builder's own processor.

## Where the condition goes

| option | verdict |
|---|---|
| In the receptions, like word of a lost lock | It would be recorded and replayed for nothing, and wait behind backlog. |
| Each node keeps what its own agents say, and Prometheus joins them | No message between nodes. But neighbours use different nodes, so nobody could compare them. |
| In heartbeats | They go twenty times a second. |
| **A message of its own, passed on to the voters every 2 s** | About 35 bytes a station each time, by count of its fields. Nothing is sent where no agent tells, so the seeded simulation is as it was. |

A node of 0.6.0 hangs up on a message that it does not know. It also refuses the offer to keep pace, so the first receipt already says which kind a node is, and no new offer was needed.

## Deafness

A station's own history will not do, since traffic falls at night. The gateways' counts will not either, since overload and thinning change them. So the agent counts, and a voter keeps the usual ratio to each of eight neighbours.
Most of them must agree, and deaf ones have no say, so two deaf neighbours do not excuse each other.

**What failed.** At first one low reading was enough. The test with real agents then named a receiver that had stopped as deaf for some seconds, while its 10 s mean fell to nothing. It now takes five readings.

A voter that restarts would learn a deaf rate as the usual one, so voters also tell each other whom they find deaf. Nothing is kept on disk.

**Not known.** The limit of a fifth has met no real traffic. A sensor on an airfield that closes at night may fall that far against hilltop neighbours.

## The package

`wam-station` is 1.8 MB, stripped. It still links a few of the engine's and the geodesy's files, for thinning and for reading a survey.

| option | verdict |
|---|---|
| One static program for any Linux | OpenSSL would get no security updates. Not built. |
| Debian's multiarch packages | It changes the builder's own package system. Not built. |
| **arm64 libraries unpacked in the build folder** | The same CMake project, with a toolchain file. The whole engine is compiled for ARM as well, so CI sees code that is only for x86. |

The package is for the builder's release of Debian. 32-bit ARM was not tried.
