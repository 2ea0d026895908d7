# Python aborted at exit in `repr`

**Found by.** Independent model-run tests.

**How it showed.** About one exit in five ended with SIGABRT or SIGSEGV while a daemon thread printed an update.

**Cause.** `str.format` ran Python code outside `call_interpreter`, so the thread's forced unwinding reached a
`noexcept` function.

**Fix.** It is called through `call_object`.

**Tests.** The two `__repr__` cases of `test_interpreter_exits_while_a_daemon_thread_is_in_a_call`. Each fails on
95b4f1a.

**Cost.** None.

| Script | Exit statuses after the fix | With `--control` |
|---|---|---|
| `clients/python_exit_aborts_in_repr.py` | 0, 0, 0, 0, 0 | 0 |
