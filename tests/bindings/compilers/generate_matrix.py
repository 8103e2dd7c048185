"""Writes the Fortran sources of the matrix of argument forms into the current directory.

In each case, rank 0 passes shared memory to a procedure that calls two barriers per step. Between
the barriers, rank 1 adds the step number to one element. The program prints `BEGIN index` and
`END ok|WRONG`. Its argument is the first case's index, so a run can continue after an error.
"""
import collections
import itertools
from pathlib import Path

# Name: (declaration, tested element). {attributes} includes the intent.
DUMMY_FORMS = {
    "scalar": ("real(8){attributes} :: x", "x"),
    "explicit_shape": ("real(8){attributes} :: x(2, 2)", "x(2, 2)"),
    "assumed_size": ("real(8){attributes} :: x(2, *)", "x(2, 2)"),
    "assumed_shape": ("real(8){attributes} :: x(:, :)", "x(2, 2)"),
    "contiguous": ("real(8), contiguous{attributes} :: x(:, :)", "x(2, 2)"),
    "pointer": ("real(8), pointer{attributes} :: x(:, :)", "x(2, 2)"),
    "contiguous_pointer": ("real(8), pointer, contiguous{attributes} :: x(:, :)", "x(2, 2)"),
    "derived_type": ("type(cell){attributes} :: x", "x%depth"),
    "pointer_component": ("type(model){attributes} :: x", "x%depth(2, 2)"),
}
# Name: (actual argument, the tested element).
ACTUAL_FORMS = {
    "whole": ("whole", "whole(2, 2)"),
    "columns": ("whole(:, 2:3)", "whole(2, 3)"),
    "full_section": ("whole(1:row_count, :)", "whole(2, 2)"),
    "interior": ("padded(2:3, 2:3)", "padded(3, 3)"),
    "strided": ("padded(1:3:2, 1:2)", "padded(3, 2)"),
    "component": ("cells%depth", "cells(2, 2)%depth"),
    "associate_name": ("interior_name", "padded(3, 3)"),
    "interior_pointer": ("interior_pointer", "padded(3, 3)"),
    "component_pointer": ("component_pointer", "cells(2, 2)%depth"),
}
WHOLE_ACTUALS = {
    "scalar": ("whole(1, 1)", "whole(1, 1)"),
    "derived_type": ("cells(1, 1)", "cells(1, 1)%depth"),
    "pointer_component": ("state", "whole(2, 2)"),
}
# Each pattern offers the optimizer another transformation. All must yield rises(step) == step.
PATTERNS = {
    "reload": "previous = {x}\n{barriers}\nrises(step) = {x} - previous",
    "hoist": "{barriers}\nrises(step) = {x} - step * (step - 1) / 2",
    "sink": "previous = {x}\n{barriers}\nrises(step) = step\n"
            "if (step_count > 2) rises(step) = step + previous - step * (step - 1) / 2",
    "associate": "associate (y => {x})\nprevious = y\n{barriers}\n"
                 "rises(step) = y - previous\nend associate",
    "unrolled": "previous = {x}\n{barriers}\nrises(step) = {x} - previous",
    "unrolled_late_read": "{barriers}\nrises(step) = {x} - step * (step - 1) / 2",
    "saved_copy": "saved = {whole}\n{barriers}\nrises(step) = {x} - {saved}",
    "running_maximum": "{barriers}\nrises(step) = 1\nif ({x} > previous) then\n"
                       "previous = {x}\nrises(step) = step\ncall flush_output()\nend if",
    "store": "{x} = 10 * step\n{barriers}\nrises(step) = {x} - 10 * step\n{x} = 0",
}
# Dummy form: (declaration of a private copy, its source, its tested element).
SAVED_COPIES = {
    "scalar": ("real(8) :: saved", "x", "saved"),
    "derived_type": ("type(cell) :: saved", "x", "saved%depth"),
    "pointer_component": ("real(8) :: saved(2, 2)", "x%depth(:2, :2)", "saved(2, 2)"),
}
BARRIERS = {"direct": "call tdm_wait_barrier()", "other_file": "call exchange_halos()"}

Case = collections.namedtuple("Case", "group form intent attribute actual pattern barrier")


def list_cases():
    for form, intent, attribute, barrier in itertools.product(
            DUMMY_FORMS, ("in", "inout", "out", "none"), ("plain", "target", "asynchronous"),
            BARRIERS):
        if "pointer" in form and (attribute != "plain" or intent == "out"):
            continue
        if attribute == "asynchronous" and (intent in ("out", "none") or form == "contiguous"):
            continue
        patterns = ["store"]
        if intent == "in":
            patterns = list(PATTERNS)[:-1] if attribute == "plain" else ["reload"]
        for pattern in patterns:
            yield Case("optimizer", form, intent, attribute, "whole", pattern, barrier)
    for actual, form, intent in itertools.product(
            list(ACTUAL_FORMS)[1:],
            ("explicit_shape", "assumed_size", "assumed_shape", "contiguous"),
            ("in", "inout", "out")):
        pattern = "reload" if intent == "in" else "store"
        yield Case("copy", form, intent, "target", actual, pattern, "other_file")
    for actual in ("interior", "component", "interior_pointer", "component_pointer"):
        yield Case("copy", "pointer", "in", "plain", actual, "reload", "other_file")


def write_sources(cases):
    procedures, calls = [], []
    for index, case in enumerate(cases):
        _, form, intent, attribute, actual, pattern, barrier = case
        declaration, element = DUMMY_FORMS[form]
        attributes = "" if intent == "none" else f", intent({intent})"
        attributes += "" if attribute == "plain" else f", {attribute}"
        saved_declaration, whole, saved = SAVED_COPIES.get(
            form, ("real(8) :: saved(2, 2)", "x(:2, :2)", "saved(2, 2)"))
        body = PATTERNS[pattern].format(x=element, whole=whole, saved=saved,
                                        barriers="\n".join([BARRIERS[barrier]] * 2))
        if pattern.startswith("unrolled"):
            body = "\n".join(f"step = {step}\n{body}" for step in range(1, 5))
        else:
            body = f"do step = 1, step_count\n{body}\nend do"
        procedures.append(f"""subroutine run_case_{index}(x, step_count, rises)
{declaration.format(attributes=attributes)}
integer, intent(in) :: step_count
real(8), intent(out) :: rises(step_count)
real(8) :: previous
{saved_declaration}
integer :: step
previous = 2
{body}
end subroutine
""")
        argument, shared_element = WHOLE_ACTUALS.get(form, ACTUAL_FORMS[actual])
        call = f"call run_case_{index}({argument}, step_count, rises)"
        if actual == "associate_name":
            call = f"associate (interior_name => padded(2:3, 2:3))\n{call}\nend associate"
        calls.append(f"""if (first_index <= {index}) then
if (begin_case({shared_element}, {index})) then
{shared_element} = 0  ! A constant for interprocedural propagation.
{call}
call report_case()
end if
end if
""")
    Path("halos.f90").write_text(
        "subroutine exchange_halos()\nuse tidemark\ncall tdm_wait_barrier()\nend subroutine\n"
        "subroutine flush_output()\nflush (6)\nend subroutine\n")
    Path("cases.f90").write_text(f"""module cases
use tidemark
implicit none
type, bind(c) :: cell
real(8) :: bed, depth
end type
type :: model
real(8), pointer, contiguous :: depth(:, :)
end type
contains
{"".join(procedures)}end module
""")
    Path("harness.f90").write_text("""module harness
use tidemark
implicit none
integer :: step_count = 4, row_count = 2
real(8) :: rises(4)
contains
! Returns whether this rank calls the case's procedure. The other rank updates `element`.
logical function begin_case(element, case_index)
real(8), target :: element
integer :: case_index, step
begin_case = tdm_get_rank() == 0
call tdm_wait_barrier()
if (begin_case) element = 0
call tdm_wait_barrier()
if (begin_case) then
print '(a, i0)', 'BEGIN ', case_index
flush (6)
return
end if
do step = 1, step_count
call tdm_wait_barrier()
element = element + step
call tdm_wait_barrier()
end do
end function
subroutine report_case()
print '(a)', trim(merge('END ok   ', 'END WRONG', all(rises == [1, 2, 3, 4])))
flush (6)
end subroutine
end module
""")
    Path("main.f90").write_text(f"""program matrix
use, intrinsic :: iso_c_binding
use cases
use harness
implicit none
real(8), pointer, contiguous :: whole(:, :), padded(:, :)
real(8), pointer :: interior_pointer(:, :), component_pointer(:, :)
type(cell), pointer, contiguous :: cells(:, :)
type(model) :: state
type(c_ptr) :: address
character(16) :: argument
integer :: first_index
call get_command_argument(1, argument)
read (argument, *) first_index
call tdm_init_worker()
call tdm_map_region('whole', 64_c_size_t, address)
call c_f_pointer(address, whole, [2, 4])
call tdm_map_region('padded', 128_c_size_t, address)
call c_f_pointer(address, padded, [4, 4])
call tdm_map_region('cells', 64_c_size_t, address)
call c_f_pointer(address, cells, [2, 2])
interior_pointer => padded(2:3, 2:3)
component_pointer => cells%depth
state%depth => whole
{"".join(calls)}call tdm_finalize_worker()
end program
""")
