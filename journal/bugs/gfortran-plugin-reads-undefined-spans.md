# The gfortran plugin read undefined spans

**Found by** the tester of the compiler support, a model, in ba2aaa80, dd857702 and e810dbc9. Each program was right without the plugin.

| Finding | How it showed | Cause |
|---|---|---|
| `fortran_associate_name_uses_undefined_span` | Other elements with status 0, `SIGSEGV`, or a false error | `a = pack(...)`, `reshape` and `cshift` leave the span of `a` undefined. An associate name or a pointer copies it, and the plugin scaled addresses by it |
| `fortran_associate_loop_is_slow` | 3.9 times the instructions in a stencil | That scaling put a branch and a division before each element access |
| `fortran_unlimited_pointer_stops_falsely` | A false error | The plugin assumed that a `class(*)` pointer loses the span |
| `fortran_single_component_stops_falsely` | A false error | The check of polymorphic arguments ignored the element count |

**Rule.** The plugin must not make a program wrong, stop or slow that is right without it, apart from documented compile errors.

**Fix.** The pass over spans, its check of `associated` and the check of polymorphic arguments are removed. The repairs of `transfer` and `rank (*)` and the compile errors stay.
So does the earlier repair of strides, which reads a span only in the statement that associates a pointer with a component.

**Why no smaller change.** Storing the span after each library call does not reach descriptors from files without the plugin, so no use of a pointer can prove that its span is defined.
A test of the element count would still stop a procedure that only asks for the size of its polymorphic argument.

**What was guessed wrong.** The probe of 3,326 programs varied types, pointers and uses, but its controls did not show the undefined span of a library's result.

**Cost.** `fortran_component_pointer_loses_span` is open again. Its forms, `associated(p, cells%depth)` and a component of a derived type for a polymorphic argument are as wrong as without the plugin.

**Tests.** The four findings. Arrays from `pack`, `reshape`, `cshift`, `move_alloc`, `c_f_pointer`, function results and `CFI_allocate` gave the same output with and without the plugin, with five values on the stack and three optimization levels.
Of 2,646 executable tests of GCC 12's `gfortran.dg`, 2,478 passed with the plugin at `-O1`, and 165 failed without it too. Three failed because of the harness's order of modules or its shared library.
A further probe found `fortran_component_of_packed_array_is_wrong`, which is as wrong without the plugin, and stays open.
