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

// It precedes the control flow graph.
opt_pass* create_section_check_pass();
// For PLUGIN_START_UNIT, which precedes the parser.
void repair_transfer(void* event_data, void* user_data);
