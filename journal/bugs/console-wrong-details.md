# The console gave wrong details

**Found by** an independent tester (a model): rows 2 to 10 of `console/README.md`.

**How it showed.** A standing fault was dated anew after each dropout (2). A reading of coverage outlived its layer (3), and the key was mostly hidden (8). A withdrawn callsign was not found (4). A cluster that was made anew was drawn on the old one's stations (5). A state was printed over the squawk (6). The present squawk was also given as a former one (7). A misplaced beacon counted as out of use (9), and a corrected station came before those left out (10).

**Cause.** Each is as that table says.

**Fix.** A misfit has its own date in the network's health. The page knows a network by a digest, and not by its revision. The rest are small changes in the views.

**Test.** `Diagnosis.AMisplacedStationKeepsItsDateThroughADropout`; `ConsoleTest.ASquawkThatComesBackIsNoFormerOne`, `ACallsignThatWasWithdrawnIsStillFound`, `AnotherNetworkOfTheSameRevisionHasAnotherKey`; `Console.browser` for rows 3, 6 and 8 to 10.

**Cost.** The page's documents have a new version, so an open page must be reloaded after the upgrade.
