# A very deeply dotted key crashed every command

**Found by** an independent tester (a model).

**How it showed.** A cluster file or a scenario with a key of 200,000 parts ended the program with SIGSEGV.

**Cause.** The TOML library limits nested values, but not the tables that a dotted key makes, and walks those by recursion.

**Fix.** A file with over 1,000 dots where keys can be is refused before it is parsed.

**Test.** `ClusterFile.AMistakeIsNamedWithItsLine`.

**Cost.** None.
