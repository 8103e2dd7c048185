# gfortran passed three forms of section wrongly

Finding: `fortran_section_is_miscompiled`, from the author of the matrix of argument forms, a model.

**Symptoms.** A procedure read other elements than those of its argument, with any memory and status 0.

**Cause.** Bugs of gfortran's front end. The finding had assumed that its output is then that of a correct program. The dumps showed that this holds for only one form.

| Form | What the front end emits | Fix in the plugin |
|---|---|---|
| An associate name, or a section of one, for an explicit shape | The descriptor's data, without packing | A test of the strides before the call, and an error with the line |
| `cells%depth` for a pointer | A descriptor of the derived type, for an argument of an intrinsic one | A compile error. The component is no longer known |
| `cells%depth` for `TRANSFER` | The code of `TRANSFER(cells)` | The plugin wraps the front end's check of that intrinsic, and puts the argument in parentheses |

The last needs seven functions that the compiler exports without a header, but no layout of their types. It is omitted from release 16 on. The checks and the repair were run with releases 10, 12, 14 and 16.
`_gfortran_is_contiguous0` was not used for the first, because it also compares the strides of dimensions with one element.

**Cost.** A few comparisons per call with an associate name. The pointer form no longer compiles for a first component either, whose address was right.

**Remaining.** A module without the plugin, and the pointer form for a component of a derived type or a part of a complex number.

**Variants that the checks missed** (`fortran_nested_component_pointer_is_miscompiled`, from the tester of snapshots and files, a model). Both gave a wrong sum with status 0.
For `model%cells%depth`, gfortran passes the descriptor of `model%cells` itself, and the check accepted only temporary descriptors. It now compares the element types of every descriptor argument.
The associate name of `SELECT RANK` is an artificial variable, which the check of strides skipped. It is now recognized by its name. The first guess, a pointer to a descriptor, was wrong.
These two changes were run with release 12 only.

**Pointers to components** (`fortran_component_section_is_miscompiled`, from the same tester). A pointer or an associate name for `cells%depth` has the size of a cell only in its span, and many uses ignore that.
The first fix repaired one use, the address of a section. A probe then showed the same mistake for assumed and explicit shapes, `class(*)`, output statements and the library's intrinsics, so it was replaced by one rule:
where a pointer is associated with a component, the plugin moves the span into the strides. Of 79 lines of a probe, 46 differed from flang 22's before, and 4 after. None became wrong.
The rule first covered temporaries too, which broke `plane(1:2, 1:2) => cells%depth`, because the front end sets that span from a constant. `cells%depth` itself for `class(*)` lacks the component's offset, and is a compile error.
This was run with release 12 only. `fortran_component_pointer_loses_span` stays open: strides cannot express a span that is no multiple of the element's size, and an error there would refuse programs that work.

**Open regression** (`fortran_transfer_of_substrings_crashes`, from the same tester). For `(table%names(:)(1:n))` with a deferred length, gfortran 12 copies into a temporary of length 0 with a null address.
Concatenation with an empty string does not compile, and an array constructor gives wrong characters. Refusing all deferred lengths would break `names(:)(1:n)` of a plain variable, which the parentheses make right,
and no exported function was found that tells the two apart. The repair stays, because without it a proper substring gives wrong characters with status 0.

**Tests.** The findings, `CompilerSupport.MiscompiledSectionsAreRefused`, `CompilerSupport.PointerToAComponentHasItsElements` and `CompilerSupport.TransferOfAComponentIsRight`.

**Two more forms** (`fortran_contiguous_associate_is_miscompiled`, from the tester of clients and paging, a model). An associate name for a `contiguous` argument now has the test of strides too.
Only the third member of the front end's `lang_type` shows that attribute, which was checked with release 12 only. The part of a complex array for a pointer argument is a compile error.
