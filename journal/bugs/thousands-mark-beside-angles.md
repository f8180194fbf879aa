# A height of 1,234 m was read as 1.234 m

**Found by** an independent tester (a model): `provider5/thousands_mark_divides_height_beside_dms`.

**How it showed.** Sites were 1 to 2 km too low, with no warning, in a sheet with degrees, minutes and seconds.

**Cause.** The first mark in a file was taken for its decimal mark. Only decimal degrees made that safe.

**Fix.** A number that is in range both ways needs another, anywhere in the file, that is not. Otherwise the file is refused, with both spellings to choose from.
An angle's mark settles nothing: seconds may be whole, and text that was pasted into a sheet keeps its own mark.

**Cost.** Such a sheet whose only heights with decimals are like 4.572 must write 4.5720.

**Test.** `NetworkCsv.AMarkThatMayPartThousandsNeedsAnotherNumberToSettleIt`.
