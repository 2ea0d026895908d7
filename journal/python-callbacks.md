# The cost of a Python callback

## Problem

Callbacks were the slowest way to read: 1.2M updates/s, where C and NumPy batches hold 10M/s. The suspects were all in
the binding: pybind11 allocates and registers each instance and dispatches each
property as an overloaded function, a `NamedTuple` is constructed by Python code, an enum member by `Enum.__call__`, and
`flags` imported its module at every access.

## Options

The rate is from `bench/clients/run.py --readers python-callback --symbol-counts 40000 --seconds 1`, whose callback reads
the quote and checks it, in 3 alternating runs on a busy 32-vCPU machine. The other columns are the best of 25 `timeit`
runs, in nanoseconds; the same machine changed them by up to a factor of 5, as `is_fresh()` in the first two rows shows.

| Step | Updates/s | `sequence` | `quote` | `kind` | `flags` | `is_fresh()` |
|---|---|---|---|---|---|---|
| A pybind11 class | 1.15M, 1.26M, 1.38M | 93 | 353 | 740 | 2,000 | 714 |
| 1. Cached enum members, and tuples made by `tuple.__new__` | 0.91M, 1.30M, 1.22M | 246 | 445 | 112 | 106 | 139 |
| 2. Also `Update` as a type of the C API, called by `PyObject_CallOneArg` | 3.07M, 4.94M, 2.57M | 16 | 75 | 15 | 15 | 33 |

The guess that the tuple's constructor dominated was wrong: step 1 did not move the rate, and shows only in `kind` and
`flags`, which that callback does not read. The cost was pybind11's, so `Update`, the one object made for each update, is
written against the C API. Everything else stays with pybind11.

Reusing one `Update` object for every call was not built, because a program may keep the updates that it receives. Filling
a tuple allocated with `tp_alloc` would save one temporary, but depends on the tuple's private layout.
