/* Registers the copies that flang's runtime makes. The first member of an array descriptor is the
 * address of its data. */
#include <stdio.h>

#include "copy_stack.h"

/* Of the outermost live copy, which is one cause of any error of the inner ones. */
static _Thread_local char copy_location[512];

/* NOLINTBEGIN(readability-identifier-naming) */
void __real__FortranACopyInAssign(void** copy, void** source, const char* file, int line);
void __real__FortranACopyOutAssign(void** target, void** copy, const char* file, int line);

void __wrap__FortranACopyInAssign(void** copy, void** source, const char* file, int line) {
  __real__FortranACopyInAssign(copy, source, file, line);
  if (live_copy_count == 0) {
    snprintf(copy_location, sizeof copy_location, "At line %d of file %s: an argument was copied",
             line, file);
  }
  register_copy(*source, *copy, copy_location);
}

/* `target` is NULL for an intent(in) argument. */
void __wrap__FortranACopyOutAssign(void** target, void** copy, const char* file, int line) {
  unregister_copy(*copy);
  __real__FortranACopyOutAssign(target, copy, file, line);
}
/* NOLINTEND(readability-identifier-naming) */
