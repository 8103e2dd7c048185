// Branches for the passes that precede the control flow graph.
#include "gfortran_plugin.h"

void insert_conditional(gimple_stmt_iterator& position, std::initializer_list<tree> conditions,
                        gimple_seq body) {
  const location_t location = gimple_location(gsi_stmt(position));
  gimple_seq statements = nullptr;
  tree end_label = create_artificial_label(location);
  for (tree condition : conditions) {
    tree value = add_evaluation(statements, condition);
    tree next_label = create_artificial_label(location);
    gimple_seq_add_stmt(
        &statements, gimple_build_cond(NE_EXPR, value, boolean_false_node, next_label, end_label));
    gimple_seq_add_stmt(&statements, gimple_build_label(next_label));
  }
  gimple_seq_add_seq(&statements, body);
  gimple_seq_add_stmt(&statements, gimple_build_label(end_label));
  gsi_insert_seq_before(&position, statements, GSI_SAME_STMT);
}

void insert_runtime_check(gimple_stmt_iterator& position, std::initializer_list<tree> conditions,
                          const char* message) {
  const expanded_location location = expand_location(gimple_location(gsi_stmt(position)));
  char* const line = xasprintf("At line %d of file %s", location.line, location.file);
  tree line_text = build_text(line);
  free(line);
  tree function = build_fn_decl(
      "_gfortran_runtime_error_at",
      build_varargs_function_type_list(void_type_node, ptr_type_node, ptr_type_node, NULL_TREE));
  // It does not return.
  TREE_THIS_VOLATILE(function) = 1;
  insert_conditional(
      position, conditions,
      gimple_seq_alloc_with_stmt(gimple_build_call(function, 2, line_text, build_text(message))));
}
