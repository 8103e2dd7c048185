// Before release 16, gfortran may compile TRANSFER(cells%depth, ...) like TRANSFER(cells, ...), so
// no pass can recognize the mistake. It is right for (cells%depth), which this file substitutes.
#include "gfortran_plugin.h"

// The plugin headers lack the front end's own. These are weak, because the plugin is also loaded
// for C files and at link time. NOLINTBEGIN(readability-identifier-naming)
struct gfc_expr {
  int expr_type;
  // The beginning of its gfc_typespec.
  struct {
    int type;
    int kind;
    // The gfc_charlen of a string. Other types have another pointer here.
    void* length;
  } ts;
};
struct gfc_intrinsic_sym;
[[gnu::weak]] gfc_intrinsic_sym* gfc_find_function(const char* name);
[[gnu::weak]] bool gfc_check_transfer(gfc_expr* source, gfc_expr* mold, gfc_expr* size);
[[gnu::weak]] bool is_subref_array(gfc_expr* expression);
[[gnu::weak]] bool gfc_is_class_array_ref(gfc_expr* expression, bool* is_whole_array);
[[gnu::weak]] gfc_expr* gfc_copy_expr(gfc_expr* expression);
[[gnu::weak]] gfc_expr* gfc_get_parentheses(gfc_expr* expression);
[[gnu::weak]] void gfc_replace_expr(gfc_expr* target, gfc_expr* source);
[[gnu::weak]] void gfc_resolve_substring_charlen(gfc_expr* expression);
// NOLINTEND(readability-identifier-naming)

namespace {

// The entry is in the middle of a table, so it may be smaller.
constexpr size_t kMaxMemberCount = 32;

// A substring of a component with a deferred length has the component's gfc_charlen, which would
// give the temporary for the parentheses the length 0. Other expressions than substrings stay
// unchanged.
void resolve_substring_length(gfc_expr* expression) {
  void* const length = expression->ts.length;
  expression->ts.length = nullptr;
  gfc_resolve_substring_charlen(expression);
  if (expression->ts.length == nullptr) expression->ts.length = length;
}

bool check_transfer(gfc_expr* source, gfc_expr* mold, gfc_expr* size) {
  if (is_subref_array(source) && !gfc_is_class_array_ref(source, nullptr)) {
    gfc_expr* const copy = gfc_copy_expr(source);
    resolve_substring_length(copy);
    gfc_replace_expr(source, gfc_get_parentheses(copy));
  }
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
