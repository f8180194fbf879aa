# Open: one wrong survey among five stations can go unnoticed

**Found by** an independent tester (a model): `misplaced_station_of_five`.

**How it shows.** In 2 of 12 draws, reports stay 300 to 500 m off for minutes under a fit verdict. In one a sound station was named, with errors of up to 8 km. 0.3.0 fails 5 of 12.

**State.** The cause is not traced, and no fix has been tried.

**Test.** `KnownBug.AMisplacedStationAmongFiveCanStayInUseAndUnnamed`.
