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
This was run with release 12 only.

**Spans that strides cannot express** (`fortran_component_pointer_loses_span`, open). This attempt [was undone](gfortran-plugin-reads-undefined-spans.md). An error at the association would refuse programs that work, because element accesses and `select type` use the span.
So the pass of ba2aaa80 acted on the uses of pointers. An offset that is added to their data without the span is scaled at run time. Where such an array reaches a descriptor, a procedure or an intrinsic that ignores spans,
the program stops with the line if the span exceeds the element size and there are several elements. A probe had 3,326 programs: 7 types, 5 kinds of pointer, 51 uses, and a component or a plain array as the target.

| Release | Wrong with status 0, before | After | Errors with a line, after |
|---|---|---|---|
| 12, against the earlier plugin | 639 | 116 | 343 |
| 14, against no plugin | 645 | 68 | 324 |

What remains is `is_contiguous`, deferred lengths, which are mostly wrong for plain targets too, and with release 14 copies of a module's polymorphic pointer. No program with a plain target got an error. Five with release 12, and nine with 14, had been right and now stop: all are `associated` with a section of a component.

- The first version read the span of temporaries and of all class containers. gfortran leaves some uninitialized, which gave a false error. A polymorphic pointer's span now counts only if its assignment has stored a copy in `dtype.version`.
- Release 16 stores the element size 1 for a module's pointer with a deferred length, so the scaling made right programs wrong. Release 10 got false errors for such pointers, and for `shape`. The pass runs only in releases 12 to 14.
- `associated(p, cells%depth)` gets the descriptor of `cells` without the component's offset. It is an error if `p` begins in the first cell, because only then can the answer be true. That includes a pointer to another component, for which false was right.
- Under `rank (*)`, gfortran passed the descriptor in place of its data, which the plugin now substitutes. This repair stays.
- Cost: a few comparisons per call with a noncontiguous pointer. A stencil over such pointers has as many instructions as before. A loop of two operations over a polymorphic pointer took 0.64, 0.63 and 0.57 s instead of 0.63, 0.50 and 0.53,
  on a loaded machine. Before the test of the stored copy came first, it took 1.9 times as long.

**A regression** (`fortran_transfer_of_substrings_crashes`, from the same tester). For `(table%names(:)(1:n))` with a deferred length, gfortran 12 copied into a temporary of length 0 with a null address.
Concatenation with an empty string does not compile, and an array constructor gives wrong characters. The plugin now lets the front end compute a length of the substring's own, for which it needs the offset of one member of `gfc_expr`.
Of 110 forms, 37 agreed with flang 22 without the plugin, 61 with the earlier one, and 90 now. None of the other 20 is right without the plugin: `fortran_deferred_length_section_is_wrong` stays open, because the length is lost inside the front end.

**Tests.** The findings, `CompilerSupport.MiscompiledSectionsAreRefused`, `CompilerSupport.PointerToAComponentHasItsElements`, `CompilerSupport.AssumedSizeRankPassesItsData` and `CompilerSupport.TransferOfAComponentIsRight`.

**Two more forms** (`fortran_contiguous_associate_is_miscompiled`, from the tester of clients and paging, a model). An associate name for a `contiguous` argument now has the test of strides too.
Only the third member of the front end's `lang_type` shows that attribute, which was checked with release 12 only. The part of a complex array for a pointer argument is a compile error.

**Three more forms**, from the tester of the manual's pages on clients, a model. Each was run with releases 12, 13 and 14. The first two fixes [were undone](gfortran-plugin-reads-undefined-spans.md).

| Form | What the front end emits | Fix in the plugin |
|---|---|---|
| `cells%velocity` of a derived type, for a polymorphic argument | The component's virtual table with the descriptor of `cells` | An error with the line if the table's size is below that of a cell. An argument of assumed rank is built in another way, and is missed |
| `associated(p, pointer%depth)` | The descriptor of `pointer` itself | The check no longer requires a temporary descriptor |
| `p => grid%waves%im`, before release 14 | The same code as for `%re` | A compile error, which `%re` gets too, although it was right |

The first version of the last check refused `c_f_pointer(c_loc(grid%waves), p, ...)`, which only its span distinguishes. The first check of `associated` compared element sizes, whereas the library compares spans,
so it stopped a polymorphic pointer to a whole array of an extension. The test is `CompilerSupport.PointerToAPartOfAComplexComponentIsRefused`.
