// A pointer or an associate name for `cells%depth` has the strides of `cells`, and the size of a
// cell as its span. Many uses of a descriptor ignore the span, so this pass moves it into the
// strides.
#include "gfortran_plugin.h"

namespace {

// Returns the type of the part, or of its elements, if `value` is the address of a part of a record
// or of a complex number. Returns NULL_TREE for a string, of which the array may have a substring.
tree find_component_type(tree value) {
  if (TREE_CODE(value) != ADDR_EXPR) return NULL_TREE;
  tree part = TREE_OPERAND(value, 0);
  tree type = TREE_TYPE(part);
  for (; TREE_CODE(type) == ARRAY_TYPE; type = TREE_TYPE(type)) {
    if (TYPE_STRING_FLAG(type)) return NULL_TREE;
  }
  while (TREE_CODE(part) == ARRAY_REF) part = TREE_OPERAND(part, 0);
  return handled_component_p(part) && int_size_in_bytes(type) > 0 ? type : NULL_TREE;
}

// Returns the size of the elements of a pointer or an associate name that begins at a component, or
// NULL_TREE for another descriptor. The front end assumes that it knows the span of a temporary.
tree find_element_size(tree descriptor, tree component_type) {
  const char* const type_name = find_element_type_name(TREE_TYPE(descriptor));
  if (component_type == NULL_TREE || has_name_prefix(descriptor, "parm.") ||
      strncmp(type_name, "character", 9) == 0 || strcmp(type_name, "unknown") == 0) {
    return NULL_TREE;
  }
  // A complex number has the address of its real part.
  if (TREE_CODE(component_type) == COMPLEX_TYPE && strncmp(type_name, "real(", 5) == 0)
    component_type = TREE_TYPE(component_type);
  return TYPE_SIZE_UNIT(component_type);
}

// The statements leave a span that is no multiple of `element_size`.
gimple_seq build_stride_update(tree descriptor, tree element_size) {
  gimple_seq statements = nullptr;
  const auto evaluate = [&](tree expression) {
    gimple_seq part = nullptr;
    tree value = force_gimple_operand(unshare_expr(expression), &part, true, NULL_TREE);
    gimple_seq_add_seq(&statements, part);
    return value;
  };
  tree span = build_member(descriptor, "span");
  tree type = TREE_TYPE(span);
  tree size = fold_convert(type, element_size);
  tree quotient = evaluate(fold_build2(TRUNC_DIV_EXPR, type, span, size));
  tree is_multiple = fold_build2(
      TRUTH_AND_EXPR, boolean_type_node,
      fold_build2(EQ_EXPR, boolean_type_node, fold_build2(MULT_EXPR, type, quotient, size), span),
      fold_build2(GT_EXPR, boolean_type_node, quotient, build_one_cst(type)));
  // It is 1 unless the span is a multiple.
  tree factor = evaluate(
      fold_build2(PLUS_EXPR, type, build_one_cst(type),
                  fold_build2(MULT_EXPR, type, fold_convert(type, is_multiple),
                              fold_build2(MINUS_EXPR, type, quotient, build_one_cst(type)))));
  const auto apply_factor = [&](tree_code code, tree member) {
    tree value = evaluate(
        fold_build2(code, TREE_TYPE(member), member, fold_convert(TREE_TYPE(member), factor)));
    gimple_seq_add_stmt(&statements, gimple_build_assign(unshare_expr(member), value));
  };
  tree dimensions = build_member(descriptor, "dim");
  for (int index = 0; index < count_dimensions(dimensions); ++index)
    apply_factor(MULT_EXPR, build_member(build_dimension(dimensions, index), "stride"));
  apply_factor(MULT_EXPR, build_member(descriptor, "offset"));
  apply_factor(TRUNC_DIV_EXPR, span);
  tree length = build_member(build_member(descriptor, "dtype"), "elem_len");
  gimple_seq_add_stmt(&statements,
                      gimple_build_assign(length, fold_convert(TREE_TYPE(length), size)));
  return statements;
}

// The front end sets the data of a descriptor, and then its offset. The strides and the span
// precede the latter, and whatever follows it reads them from the descriptor.
void update_component_strides() {
  // From a temporary to the type of the component that it points into.
  hash_map<tree, tree> component_types;
  tree pending_size = NULL_TREE;
  gimple_seq body = gimple_body(current_function_decl);
  for (auto iterator = gsi_start(body); !gsi_end_p(iterator); gsi_next(&iterator)) {
    gimple* const statement = gsi_stmt(iterator);
    if (!is_gimple_assign(statement)) {
      pending_size = NULL_TREE;
      continue;
    }
    tree target = gimple_assign_lhs(statement);
    tree value = gimple_assign_rhs1(statement);
    const tree* const copied_type = component_types.get(value);
    tree type = copied_type != nullptr ? *copied_type : find_component_type(value);
    if (TREE_CODE(target) == SSA_NAME || (VAR_P(target) && DECL_NAME(target) == NULL_TREE)) {
      component_types.put(target, type);
    } else if (find_member_owner(target, "data") != NULL_TREE) {
      pending_size = find_element_size(TREE_OPERAND(target, 0), type);
    } else if (find_member_owner(target, "offset") != NULL_TREE && pending_size != NULL_TREE) {
      gsi_insert_seq_after(&iterator, build_stride_update(TREE_OPERAND(target, 0), pending_size),
                           GSI_CONTINUE_LINKING);
      pending_size = NULL_TREE;
    }
  }
  gimple_set_body(current_function_decl, body);
}

struct ComponentStridePass : gimple_opt_pass {
  ComponentStridePass() : gimple_opt_pass(describe_pass("tidemark_strides"), g) {}

  unsigned execute(function* /*procedure*/) override {
    update_component_strides();
    return 0;
  }
};

}  // namespace

opt_pass* create_component_stride_pass() { return new ComponentStridePass; }
