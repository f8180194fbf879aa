# Guesses from many addresses passed the overall limit

**Found by** an independent tester (a model): `stress/guesses_pass_the_overall_limit`.

**How it showed.** 1,000 guesses were answered in 5 s, once the user had logged in.

**Cause.** The cache of accepted logins was searched before the limit, for any address.

**Fix.** The cache holds a login for the address that proved it.

**Test.** `LoginFile.ManyAddressesShareOneBudgetAndThoseLoggedInStay`.

**Cost.** A user at a new address waits like anyone else during a flood of guesses.
