# Replies with data parity made further targets

**Found by.** An independent tester (a model): `engine/data_parity_ghosts`, `audit/data_parity_phantoms`,
`field/comm_b_with_data_parity`.

**How it showed.** A radar's overlay command adds a register's number to the address of DF20 and 21. One aircraft was shown under
four addresses.

**Cause.** Six fixes of any format confirmed an address.

**Fix.** DF20 and 21 start no track and are no evidence for one. They still feed a track that other formats have confirmed.

**Tests.** `ModeSIdentity.RepliesWithDataParityMakeNoTarget`.

**Cost.** An aircraft that is heard only in Comm-B replies gets no track. None was lost at the peak.
