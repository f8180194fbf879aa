# A stray quotation mark dropped rows

**Found by.** An independent tester (a model): `stress/quote_swallows_rows`.

**How it showed.** With the notes `"new" mast` and `known as "Cape"` in two rows, the nine stations between them were gone, with exit 0.

**Cause.** The lenient parser left the first field open until a later quote ended a field.

**Fix.** A row may take in further lines only if a strict parser accepts it too. Otherwise the error names its line.

**Tests.** The list of mistakes in `src/geo/network_csv_test.cc`.

**Cost.** None. Being strict everywhere was considered, and would refuse a `12" dish` that is read rightly today.
