// Before release 16, gfortran may compile TRANSFER(cells%depth, ...) like TRANSFER(cells, ...), so
// no pass can recognize the mistake. It is right for (cells%depth), which this file substitutes.
#include "gfortran_plugin.h"

// The plugin headers lack the front end's own. These are weak, because the plugin is also loaded
// for C files and at link time. NOLINTBEGIN(readability-identifier-naming)
struct gfc_expr;
struct gfc_intrinsic_sym;
[[gnu::weak]] gfc_intrinsic_sym* gfc_find_function(const char* name);
[[gnu::weak]] bool gfc_check_transfer(gfc_expr* source, gfc_expr* mold, gfc_expr* size);
[[gnu::weak]] bool is_subref_array(gfc_expr* expression);
[[gnu::weak]] bool gfc_is_class_array_ref(gfc_expr* expression, bool* is_whole_array);
[[gnu::weak]] gfc_expr* gfc_copy_expr(gfc_expr* expression);
[[gnu::weak]] gfc_expr* gfc_get_parentheses(gfc_expr* expression);
[[gnu::weak]] void gfc_replace_expr(gfc_expr* target, gfc_expr* source);
// NOLINTEND(readability-identifier-naming)

namespace {

// The entry is in the middle of a table, so it may be smaller.
constexpr size_t kMaxMemberCount = 32;

bool check_transfer(gfc_expr* source, gfc_expr* mold, gfc_expr* size) {
  if (is_subref_array(source) && !gfc_is_class_array_ref(source, nullptr))
    gfc_replace_expr(source, gfc_get_parentheses(gfc_copy_expr(source)));
  return gfc_check_transfer(source, mold, size);
}

}  // namespace

void repair_transfer(void* /*event_data*/, void* /*user_data*/) {
  if (GCCPLUGIN_VERSION_MAJOR >= 16) return;
  // One member of the intrinsic's entry is the address of its check.
  auto* members = reinterpret_cast<decltype(&check_transfer)*>(gfc_find_function("transfer"));
  for (size_t index = 0; index < kMaxMemberCount; ++index) {
    if (members[index] == gfc_check_transfer) members[index] = check_transfer;
  }
}
