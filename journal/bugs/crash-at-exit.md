# A linked handler crashed at its exit

**Found by** independent model-run tests: `open-connectors/publisher_crashes_at_exit.py`.

**Symptom.** SIGSEGV after `main` had returned, with a `Publisher` in a global variable or an unclosed C handle.

**Cause.** The library's threads and destructors read spdlog's registry, a static object that `exit` had destroyed. They also used OpenSSL after its cleanup, and a static TOML table in a reload.

**Fix.** A guard that is constructed after the registry, and so destroyed before it, makes `get_logger` use standard error from then on. OpenSSL is initialized without its exit handler, and the table is never destroyed.
The library's objects have no other static variable with a destructor. Keeping the logger from the construction was rejected: each thread and destructor would have to remember to use it.

**Cost.** Lines that are logged during `exit` go to standard error, not to the program's logger. A program that initializes OpenSSL before it loads the library keeps OpenSSL's exit handler.

**Test.** `test_global_publisher_logs_and_reloads_during_exit`, which fails without the fix.
