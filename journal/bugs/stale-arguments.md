# Compilers kept stale values of arguments across a barrier

Findings: `fortran_plain_argument_is_stale`, `fortran_target_argument_is_stale`, `fortran_target_argument_is_copied` and `clang_restrict_argument_is_stale`.
The tester of the clients, a model, found all but the third, which had only been documented.

**Symptoms.** A procedure with a barrier read the old values of a shared argument, or its writes were not committed. The status was 0.

**Cause.** gfortran, flang and Clang assume that no call changes such an argument, and the Fortran compilers pass copies of sections. Debian's flang could not compile the module, which required `real128`.

**Fix.** A gfortran plugin, options and wrappers, which pkg-config and CMake supply; see [the decision](../decisions/compiler-support.md), which also has the cost.
A copy of shared memory that is live at a synchronization ends the job.

The first version of the macros collided with Autoconf's definition of `restrict` under `-Werror` (`restrict_macro_breaks_clang_build`, from the tester of this fix, a model).

**Remaining.** `fortran_inline_copy_is_stale` without the plugin, other compilers, and files that are compiled without the options.

**Why the inline copies stay open.** Without the plugin, only a call that has the original's address could tell a copy of shared memory from one of a private array. With gfortran 12, such a call's object file imports only `malloc` and `free`
under `-O0`, `-Os`, `-fno-inline-arg-packing`, `-fno-frontend-optimize`, `-frepack-arrays` and `-fcoarray=single`. `-fcheck=all` adds a warning without any address.
Ending the job for every announced copy would refuse correct programs that pass a section of a private array to a procedure with a barrier.

A later attempt got the address from `-fsanitize=kernel-address` with a call for each load. The copy then has such calls, but so has all other code: a stencil took 1,617, 1,626 and 1,647 ms instead of 117, 138 and 141.
Refusing a build without the plugin would break both builds that the manual of 0.2.0 documents: the module of the tarball, and `tidemark.f90` compiled with the program.

**Tests.** The findings, `CompilerSupport.*`, and `check_fortran_arguments_are_current` of the tarball.
