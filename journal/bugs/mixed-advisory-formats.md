# Advisories in two formats stopped the engine

**Found by** an independent tester (a model): `mixed_advisory_formats_crash_the_engine`. No release had it.

**How it showed.** An aircraft sent an ACAS X advisory with bits 29 and 30 set, then coordination replies in TCAS II's format. After one, the advisory was not published. After two, the engine threw "bad optional access".

**Cause.** A coordination reply took the threat's bits from the advisory before it, whatever their format. In TCAS II's layout those two bits are not assigned, and the next reply assumed that the result could be read.

**Fix.** The bits pass only between advisories of one format, and nothing assumes that either can be read. A reading of the other register code, CAT021 and the JSON found no more of the kind.

**Cost.** An aircraft that mixes formats has its advisory reported without the threat.

**Tests.** `Downlink.ACoordinationReplyTakesNoThreatFromAnotherFormat` and `RandomRegistersGiveOnlyAdvisoriesThatCanBeRead`. `Cat021.AnyBitsThatWereBroadcastGiveARecord` passed from the start.
