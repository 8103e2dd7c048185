# Language bindings

## Fortran: one generic for every kind and rank

Shared arrays must be ordinary pointers, with lower bounds, for 9 types and ranks 0 to 7.

| Option | Result |
|---|---|
| One procedure per type and rank | 72 procedures, which need a generator or the preprocessor. Not built |
| `CFI_setpointer` in C | Ties a C file to one compiler's descriptor. Not built |
| Assumed-rank pointer with `select rank`, and one included body | Chosen: 9 procedures of 5 lines, in standard Fortran 2018 |

It has two costs. gfortran 12 warns under `-Wall` that an uninitialized pointer argument is read,
with any intent, so the examples initialize pointers with `=> null()`. And an assumed-rank pointer
cannot be nullified outside `select rank`, so an error leaves it unchanged.

Integer arguments are `class(*)`, which accepts both kinds without doubling the procedures. A real
argument is therefore an error at run time, not at compile time.

## Phases without closures

The C++ `Progress` runs a lambda and then stores the position. Fortran has no lambdas, and Python's
hold no statements. Since a commit is atomic, it does not matter whether the position is written
before or after the work. So `begin_phase` writes it first and serves as the condition of an `if`.
One function then covers plain, locked and barrier phases. Unlike in C++, a write after the phase's
commit is not detected.

## Python: ctypes

An extension module would need a compiler and the headers at `pip install`. With ctypes the calls of
a step cost 1.2 to 1.3 µs, against a step of milliseconds, so no extension was built. ctypes
truncates integers silently, so sizes and lock IDs are checked first.

The library comes from the nearest ancestor process named `tidemark`. A search of `PATH` would fail
for `build/bin/tidemark run`, and could load a library whose protocol differs from the node's.

Arrays over shared memory first came from `(c_char * size).from_address`, which creates a type for
each size. With `PyMemoryView_FromMemory`, allocating and freeing an array fell from 7.7 to 6.0 µs of CPU
time for one size, and from 16 to 6.1 µs for varied sizes (medians of 3 alternating runs). C takes 1.5 µs.

## SIGSEGV handlers

gfortran installs its handler before the main program, so Tidemark's handler is later and forwards
to it. `faulthandler.enable()` after initialization would replace Tidemark's handler and treat a page
fault as fatal. It installs nothing if it is already enabled, so `Worker` enables it first.
Tidemark's handler then runs on faulthandler's alternate stack. Filling that stack with a pattern
showed 4,856 of 16,880 bytes used, of which the kernel's signal frame is up to 3,376.
`faulthandler.disable()` still removes the handler.

## Measuring the overhead

Whole steps cannot resolve it. On a machine with a load average above 100, the same small C++ step
took 3.8 ms in one series and 1.7 ms in the next. The calls alone, on a library that returns at
once, repeat within 0.2 µs. docs/reference/api.md has both sets of figures.
