/* Clang assumes that no call changes the memory of a `restrict` parameter, so a function
 * would keep its old values across a barrier. GCC makes no such assumption. pkg-config
 * and CMake include this header before every source file.
 *
 * A file that defines TDM_KEEP_RESTRICT on the command line keeps the qualifier. None of
 * its functions may then synchronize, even indirectly, while a `restrict` parameter
 * points to shared memory. */
#ifndef TIDEMARK_RESTRICT_H
#define TIDEMARK_RESTRICT_H

#if defined(__clang__) && !defined(TDM_KEEP_RESTRICT)
#pragma clang diagnostic push
#pragma clang diagnostic ignored "-Wunknown-warning-option"
#pragma clang diagnostic ignored "-Wkeyword-macro"
#pragma clang diagnostic ignored "-Wreserved-id-macro"
#define __restrict
#define __restrict__
#if !defined(__cplusplus) && defined(__STDC_VERSION__) && !defined(restrict)
#define restrict __restrict__
#endif
#pragma clang diagnostic pop
#ifdef restrict
/* A program's config.h may define it too, with either spelling. */
#pragma clang diagnostic ignored "-Wmacro-redefined"
#endif
#endif

#endif
