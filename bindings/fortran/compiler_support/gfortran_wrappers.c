/* Without the plugin, these wrappers register the copies that libgfortran makes. They do not see
 * inline copies. The first member of an array descriptor is the address of its data. */
#include "copy_stack.h"

/* NOLINTBEGIN(readability-identifier-naming) */
void* __real__gfortran_internal_pack(void* const* descriptor);
void __real_free(void* address);

void* __wrap__gfortran_internal_pack(void* const* descriptor) {
  void* const address = __real__gfortran_internal_pack(descriptor);
  if (address != *descriptor) {
    register_copy(*descriptor, address,
                  "An argument was packed; compile with -fcheck=array-temps to print its line");
  }
  return address;
}

/* An intent(in) argument is not unpacked, so only this call ends every copy. */
void __wrap_free(void* address) {
  unregister_copy(address);
  __real_free(address);
}
/* NOLINTEND(readability-identifier-naming) */
