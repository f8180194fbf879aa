# The target on separate machines, in 0.7.0

**Question.** Does `nation-attacked` still collapse at two centres of three and of six 4-core machines, and what does a report wait for now?
One machine cannot say. The collapse needed slow, uneven machines, and the nodes of two centres of six take 48 cores, without their senders.
