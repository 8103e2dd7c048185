/* For the compiler support of the Fortran module; programs do not call these functions.
 *
 * A Fortran compiler may pass a temporary copy of an array section. The copy is private
 * memory, so a synchronization during its lifetime neither commits its writes nor updates
 * it. That ends the job. Any thread may call these functions, at any time. */
#ifndef TIDEMARK_ARGUMENT_COPIES_H
#define TIDEMARK_ARGUMENT_COPIES_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Enclose the lifetime of a copy. `source` is any address in the original, or NULL.
 * `location` describes the call, and lasts as long as the copy. The handle is NULL unless
 * `source` is in shared memory. */
void* tdm_begin_argument_copy(const void* source, const char* location);
void tdm_end_argument_copy(void* handle);

/* The same for a copy of which the original is known only when it is copied back. The
 * result of the first function is the `synchronization_count` of the second. */
uint64_t tdm_begin_output_copy(void);
void tdm_end_output_copy(const void* target, uint64_t synchronization_count, const char* location);

#ifdef __cplusplus
}
#endif

#endif
