# Multicast stopped for good once its interface was made again

**Found by.** An independent tester (a model).

**How it showed.** The interface of `--multicast-interface` was deleted and made again with the same address. The feed logged one
warning and sent nothing more.

**Cause.** The option was set once, and the kernel keeps the interface's index, not its address.

**Fix.** It is set again after each failed send.

**Tests.** `Displays.MulticastGoesOnAfterItsInterfaceIsMadeAgain`, which is skipped without the right to make a private network.

**Cost.** None. The datagram that finds the fault is lost.
