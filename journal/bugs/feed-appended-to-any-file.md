# A feed appended to whatever file an option named

**Found by** a reading of the code, after a tester (a model) showed the like of `--state`.

**How it showed.** `--asterix-file cluster.toml` spoiled the cluster file, and so it would a JSON record. `--state` could name the same new file as an output, and replace it at each save.

**Cause.** Nothing looked at the file, or compared the names.

**Fix.** At the start, a file that is not empty must begin as its format does, and no two options may lead to one file or its bookmark. It has no cost.

**Test.** `test_no_option_writes_to_a_file_that_is_not_its_own` in `tests/receivers/test_feed_files.py`.
