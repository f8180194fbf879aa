# The target on separate machines

**Question.** Do two centres of three 4-core machines hold `nation-attacked` through the loss of one centre and a machine of the other? One machine of 32 cores cannot say:
the nodes need 24, and the senders of two streams for each of 1,000 stations need more than the rest.
