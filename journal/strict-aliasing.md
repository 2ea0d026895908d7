# Wrong updates in a build with profile feedback

## Problem

The simulator was built with `-flto -march=x86-64-v3 -fprofile-use` to make a sweep cheaper. Then 53 of 400 seeds had a P1 or P2 violation, and
none had one in the default build. Firms build their dependencies that way.

| Build, GCC 12.2 | Violations |
|---|---|
| `-march=x86-64-v3` | 0 of 100 |
| `-flto` | 0 of 100 |
| Both, and `-fprofile-use` | 53 of 400 |
| The same with `-fno-strict-aliasing` | 0 of 100 |
| Both and `-fprofile-use`, after the fix | 0 of 400, with the default build's counts of epochs and fresh answers |

## Cause

Words of an `Update` were accessed through a `may_alias` typedef, but as `const auto* words = reinterpret_cast<const PayloadWord*>(&update)`. GCC drops
a typedef's attribute when it deduces a type, so the accesses were those of a plain `uint64_t`, which it may move past a store to a 16-bit field.
Five declarations had that form, and 0.2.0 has it too. The failing seeds that were read all had restatements, whose feed step is stored just before
the update is packed into its slot.

## Decision

`read_word` and `write_word` use `memcpy`, which is defined for every compiler and option. `-fno-strict-aliasing` for everything would not reach a user
with another build system. Only the C interface has it, because it passes its structs as the C++ ones by design.

The large sweeps now use the optimized build, which takes 0.064 core-seconds a seed instead of 0.094. CI does not: it needs two more builds in sequence.

`StrictAliasing` in tests/segment checks both functions in every optimized build, and fails if they dereference a `uint64_t*` instead. It would not notice a new
cast elsewhere. A neighbouring fix, f048622, has `LastState.DoesNotFollowARunningWriter`, which fails without it.

```sh
for phase in -fprofile-generate "-fprofile-use -fprofile-correction"; do
  cmake -S . -B build/pgo -DCMAKE_BUILD_TYPE=Release -DCMAKE_AR=/usr/bin/gcc-ar -DCMAKE_RANLIB=/usr/bin/gcc-ranlib \
    -DCMAKE_CXX_FLAGS="-flto -march=x86-64-v3 -ffp-contract=off $phase"
  cmake --build build/pgo --parallel --target furlong-simulate && build/pgo/bin/furlong-simulate --seed 1 --count 100 --threads 1
done
```
