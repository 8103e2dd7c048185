// What the passes of the gfortran plugin share.
#pragma once

// clang-format off
// GCC's headers depend on this order.
#include <gcc-plugin.h>
#include <plugin-version.h>
#include <tree.h>
#include <context.h>
#include <function.h>
#include <basic-block.h>
#include <tree-pass.h>
#include <gimple.h>
#include <gimple-iterator.h>
#include <gimplify.h>
#include <gimplify-me.h>
#include <tree-eh.h>
#include <stringpool.h>
#include <ssa.h>
#include <fold-const.h>
#include <diagnostic-core.h>
#include <langhooks.h>
#include <opts.h>
#include <toplev.h>
// clang-format on

inline pass_data describe_pass(const char* name) {
  return {GIMPLE_PASS, name, OPTGROUP_NONE, TV_NONE, 0, 0, 0, 0, 0};
}

inline bool has_name_prefix(tree declaration, const char* prefix) {
  return declaration != NULL_TREE && DECL_P(declaration) && DECL_NAME(declaration) != NULL_TREE &&
         strncmp(IDENTIFIER_POINTER(DECL_NAME(declaration)), prefix, strlen(prefix)) == 0;
}

inline bool is_call_of(gimple* statement, const char* name_prefix) {
  return is_gimple_call(statement) && has_name_prefix(gimple_call_fndecl(statement), name_prefix);
}

inline bool is_program_call(gimple* statement) {
  return is_gimple_call(statement) && !gimple_call_internal_p(statement) &&
         !gimple_call_builtin_p(statement) && !is_call_of(statement, "__builtin_") &&
         !is_call_of(statement, "_gfortran_");
}

// Returns the pointer through which `reference` accesses memory, or NULL_TREE.
inline tree get_base_pointer(tree reference) {
  tree base = get_base_address(reference);
  return base != NULL_TREE && TREE_CODE(base) == MEM_REF ? TREE_OPERAND(base, 0) : NULL_TREE;
}

inline tree build_text(const char* text) { return build_string_literal(strlen(text) + 1, text); }

// Returns the "real(kind=8)" of a descriptor with the name "array02_real(kind=8)", or null.
inline const char* find_element_type_name(tree type) {
  tree name = TREE_CODE(type) == RECORD_TYPE ? TYPE_IDENTIFIER(type) : NULL_TREE;
  if (name == NULL_TREE || !has_name_prefix(TYPE_FIELDS(type), "data")) return nullptr;
  const char* const text = IDENTIFIER_POINTER(name);
  const char* const separator = strchr(text, '_');
  return strncmp(text, "array", 5) == 0 && separator != nullptr ? separator + 1 : nullptr;
}

inline tree build_member(tree record, const char* name) {
  tree field = TYPE_FIELDS(TREE_TYPE(record));
  while (!has_name_prefix(field, name)) field = DECL_CHAIN(field);
  return build3(COMPONENT_REF, TREE_TYPE(field), unshare_expr(record), field, NULL_TREE);
}

// These two take the member `dim` of a descriptor.
inline int count_dimensions(tree dimensions) {
  return tree_to_shwi(TYPE_MAX_VALUE(TYPE_DOMAIN(TREE_TYPE(dimensions)))) + 1;
}

inline tree build_dimension(tree dimensions, int index) {
  return build4(ARRAY_REF, TREE_TYPE(TREE_TYPE(dimensions)), unshare_expr(dimensions),
                ssize_int(index), NULL_TREE, NULL_TREE);
}

// Returns the descriptor if `reference` is its member `name`, or NULL_TREE.
inline tree find_member_owner(tree reference, const char* name) {
  if (TREE_CODE(reference) != COMPONENT_REF || !has_name_prefix(TREE_OPERAND(reference, 1), name))
    return NULL_TREE;
  tree record = TREE_OPERAND(reference, 0);
  return find_element_type_name(TREE_TYPE(record)) != nullptr ? record : NULL_TREE;
}

// These two precede the control flow graph.
opt_pass* create_section_check_pass();
opt_pass* create_component_stride_pass();
// For PLUGIN_START_UNIT, which precedes the parser.
void repair_transfer(void* event_data, void* user_data);
