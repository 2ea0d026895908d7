# A remedy of `doctor` removed another stream

**Found by** independent model-run tests: `guards/doctor_remedy_removes_another_stream.py`.

**Symptom.** `rm -r furlong-S.*` also removed the files of the running stream `S.b`.

**Cause.** A stream's name may have dots. The directory was not quoted either, so one with a space named two paths.

**Fix.** The remedy lists the four exact paths. Directories in remedies are quoted for the shell.

**Cost.** None.

**Test.** `test_removal_command_removes_only_the_files_of_its_stream`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
