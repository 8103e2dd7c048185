// gfortran passes some forms of section wrongly, with any memory. This pass makes them errors.
#include "gfortran_plugin.h"

// The front end exports it. NOLINTNEXTLINE(readability-identifier-naming)
[[gnu::weak]] tree gfc_get_element_type(tree descriptor_type);

namespace {

// Whether the array of `descriptor` has elements, and their strides leave gaps between them.
tree build_gap_test(tree descriptor) {
  const auto combine = [](tree_code code, tree first, tree second) {
    return fold_build2(code, boolean_type_node, first, second);
  };
  const auto read_index = [](tree record, const char* name) {
    return fold_convert(ssizetype, build_member(record, name));
  };
  tree dimensions = build_member(descriptor, "dim");
  tree has_elements = combine(NE_EXPR, build_member(descriptor, "data"), null_pointer_node);
  tree rank = read_index(build_member(descriptor, "dtype"), "rank");
  tree has_gap = boolean_false_node;
  tree size = ssize_int(1);
  for (int index = 0; index < count_dimensions(dimensions); ++index) {
    tree dimension = build_dimension(dimensions, index);
    tree extent = size_binop(
        PLUS_EXPR, ssize_int(1),
        size_binop(MINUS_EXPR, read_index(dimension, "ubound"), read_index(dimension, "lbound")));
    has_elements = combine(TRUTH_AND_EXPR, has_elements, combine(GT_EXPR, extent, ssize_int(0)));
    // A codimension has no stride.
    tree has_stride = combine(TRUTH_AND_EXPR, combine(GT_EXPR, rank, ssize_int(index)),
                              combine(GT_EXPR, extent, ssize_int(1)));
    has_gap = combine(TRUTH_OR_EXPR, has_gap,
                      combine(TRUTH_AND_EXPR, has_stride,
                              combine(NE_EXPR, read_index(dimension, "stride"), size)));
    size = size_binop(MULT_EXPR, size, extent);
  }
  return unshare_expr(combine(TRUTH_AND_EXPR, has_elements, has_gap));
}

bool is_derived_type_name(const char* name) {
  return name != nullptr && strstr(name, "(kind=") == nullptr && strcmp(name, "unknown") != 0;
}

// Whether `value` is the address of the virtual table of an intrinsic type.
bool is_intrinsic_type_table(tree value) {
  if (TREE_CODE(value) != ADDR_EXPR) return false;
  for (const char* prefix : {"__vtab_REAL_", "__vtab_INTEGER_", "__vtab_COMPLEX_",
                             "__vtab_LOGICAL_", "__vtab_CHARACTER_"}) {
    if (has_name_prefix(TREE_OPERAND(value, 0), prefix)) return true;
  }
  return false;
}

// For `cells%depth`, a pointer argument gets the descriptor of `cells`.
void check_element_type(gimple* call, tree argument, tree dummy_type) {
  if (!POINTER_TYPE_P(TREE_TYPE(argument))) return;
  const char* const actual_name = find_element_type_name(TREE_TYPE(TREE_TYPE(argument)));
  const char* const dummy_name = find_element_type_name(dummy_type);
  if (actual_name == nullptr || dummy_name == nullptr) return;
  const bool is_complex_part =
      strncmp(actual_name, "complex(", 8) == 0 && strncmp(dummy_name, "real(", 5) == 0;
  if (!is_complex_part &&
      (!is_derived_type_name(actual_name) || strstr(dummy_name, "(kind=") == nullptr)) {
    return;
  }
  error_at(gimple_location(call),
           "gfortran would pass the first component of type %qs to this pointer argument; "
           "associate a pointer with the component, and pass that",
           actual_name);
}

gcall* build_gap_error(location_t location) {
  const expanded_location position = expand_location(location);
  char* const line = xasprintf("At line %d of file %s", position.line, position.file);
  tree line_text = build_text(line);
  free(line);
  tree function = build_fn_decl(
      "_gfortran_runtime_error_at",
      build_varargs_function_type_list(void_type_node, ptr_type_node, ptr_type_node, NULL_TREE));
  // It does not return.
  TREE_THIS_VOLATILE(function) = 1;
  return gimple_build_call(function, 2, line_text,
                           build_text("gfortran passes a noncontiguous associate name without its "
                                      "strides; pass the selector itself"));
}

// Older releases pass an associate name to an explicit-shape or contiguous argument without packing
// it.
void insert_gap_check(gimple_stmt_iterator& call, tree descriptor) {
  const location_t location = gimple_location(gsi_stmt(call));
  gimple_seq statements = nullptr;
  tree has_gap = force_gimple_operand(build_gap_test(descriptor), &statements, true, NULL_TREE);
  tree error_label = create_artificial_label(location);
  tree call_label = create_artificial_label(location);
  gimple_seq_add_stmt(&statements, gimple_build_cond(NE_EXPR, has_gap, boolean_false_node,
                                                     error_label, call_label));
  gimple_seq_add_stmt(&statements, gimple_build_label(error_label));
  gimple_seq_add_stmt(&statements, build_gap_error(location));
  gimple_seq_add_stmt(&statements, gimple_build_label(call_label));
  gsi_insert_seq_before(&call, statements, GSI_SAME_STMT);
}

// Returns the variable if `reference` is the data member of a descriptor, or NULL_TREE.
tree find_descriptor(tree reference) {
  if (TREE_CODE(reference) != COMPONENT_REF || !has_name_prefix(TREE_OPERAND(reference, 1), "data"))
    return NULL_TREE;
  tree variable = TREE_OPERAND(reference, 0);
  return VAR_P(variable) && find_element_type_name(TREE_TYPE(variable)) != nullptr ? variable
                                                                                   : NULL_TREE;
}

// The associate name of SELECT RANK is an artificial variable, such as __tmp_REAL_8_rank_1.
bool is_select_rank_name(tree descriptor) {
  return has_name_prefix(descriptor, "__tmp_") &&
         strstr(IDENTIFIER_POINTER(DECL_NAME(descriptor)), "_rank_") != nullptr;
}

// This includes the arrays of a BLOCK construct, which are packed unless they are contiguous.
bool is_associate_name(tree descriptor) {
  if (is_select_rank_name(descriptor)) return true;
  return !DECL_ARTIFICIAL(descriptor) && !is_global_var(descriptor) &&
         !chain_member(descriptor, BLOCK_VARS(DECL_INITIAL(current_function_decl)));
}

// Whether `type` is the descriptor of an assumed-shape argument with the attribute CONTIGUOUS.
bool is_contiguous_dummy(tree type) {
  // The front end's lang_type has no plugin header. It begins with the rank, the corank and the
  // gfc_array_kind.
  constexpr int kAssumedShapeContiguous = 2;
  const int* const members = reinterpret_cast<const int*>(TYPE_LANG_SPECIFIC(type));
  return find_element_type_name(type) != nullptr && members != nullptr &&
         members[2] == kAssumedShapeContiguous;
}

// Whether `reference` is a component of one of the program's derived types. The records for common
// blocks, OpenMP regions and host variables have no name, or one with a period.
bool is_program_component(tree reference) {
  if (TREE_CODE(reference) != COMPONENT_REF) return false;
  tree name = TYPE_IDENTIFIER(TREE_TYPE(TREE_OPERAND(reference, 0)));
  return name != NULL_TREE && strchr(IDENTIFIER_POINTER(name), '.') == nullptr;
}

bool has_element_prefix(tree descriptor, const char* prefix) {
  const char* const name = find_element_type_name(TREE_TYPE(descriptor));
  return name != nullptr && strncmp(name, prefix, strlen(prefix)) == 0;
}

// Before release 14, `p => grid%waves%im` is compiled exactly like `p => grid%waves%re`. This class
// refuses a real pointer that gets the elements of a complex array component.
class ComplexPartChecker {
 public:
  void visit_assignment(gimple* statement) {
    tree target = gimple_assign_lhs(statement);
    tree value = gimple_assign_rhs1(statement);
    if (TREE_CODE(value) == VIEW_CONVERT_EXPR) value = TREE_OPERAND(value, 0);
    if (find_member_owner(target, "span") != NULL_TREE) last_span_ = value;
    if (!has_complex_elements(value)) return;
    tree owner = find_member_owner(target, "data");
    tree descriptor = owner == NULL_TREE ? target : owner;
    if (TREE_CODE(target) == SSA_NAME || (VAR_P(target) && DECL_NAME(target) == NULL_TREE)) {
      complex_values_.add(target);
    } else if (has_element_prefix(descriptor, "real(") && !has_name_prefix(descriptor, "parm.") &&
               (owner == NULL_TREE || has_complex_span(owner))) {
      error_at(gimple_location(statement),
               "gfortran would associate this pointer with the real parts, even for %<%%im%>; "
               "associate a complex pointer with the component, and use its part");
    }
  }

 private:
  // The span precedes the data. It is smaller for C_F_POINTER, and larger for `cells%waves(2)%re`.
  bool has_complex_span(tree descriptor) {
    if (last_span_ == NULL_TREE) return false;
    if (complex_values_.contains(last_span_)) return true;
    return tree_fits_shwi_p(last_span_) &&
           tree_to_shwi(last_span_) ==
               2 * int_size_in_bytes(gfc_get_element_type(TREE_TYPE(descriptor)));
  }

  // Whether `value` is the descriptor or the span of a complex array component, or an address in
  // it.
  bool has_complex_elements(tree value) {
    if (TREE_CODE(value) == ADDR_EXPR) {
      tree element = TREE_OPERAND(value, 0);
      if (TREE_CODE(TREE_TYPE(element)) != COMPLEX_TYPE) return false;
      if (TREE_CODE(element) == ARRAY_REF && is_program_component(TREE_OPERAND(element, 0)))
        return true;
      tree pointer = get_base_pointer(element);
      return pointer != NULL_TREE && complex_values_.contains(pointer);
    }
    if (tree owner = find_member_owner(value, "data")) value = owner;
    if (tree owner = find_member_owner(value, "span")) value = owner;
    return complex_values_.contains(value) ||
           (is_program_component(value) && has_element_prefix(value, "complex("));
  }

  // The temporaries with the span of a complex array component, or an address in it.
  hash_set<tree> complex_values_;
  tree last_span_ = NULL_TREE;
};

// For RANK (*), gfortran passes the descriptor itself to an argument that expects its data.
void repair_assumed_size_argument(gimple_stmt_iterator& call, unsigned index, tree dummy_type) {
  tree argument = gimple_call_arg(gsi_stmt(call), index);
  if (TREE_CODE(argument) != ADDR_EXPR || TREE_CODE(dummy_type) == RECORD_TYPE) return;
  tree variable = TREE_OPERAND(argument, 0);
  if (!is_select_rank_name(variable) || find_element_type_name(TREE_TYPE(variable)) == nullptr)
    return;
  tree data = create_tmp_var(ptr_type_node, "data");
  gsi_insert_before(&call, gimple_build_assign(data, build_member(variable, "data")),
                    GSI_SAME_STMT);
  gimple_call_set_arg(gsi_stmt(call), index, data);
}

// Checks one procedure in statement order.
class SectionChecker {
 public:
  void check_body() {
    gimple_seq body = gimple_body(current_function_decl);
    for (auto iterator = gsi_start(body); !gsi_end_p(iterator); gsi_next(&iterator)) {
      // A branch may have replaced the data by a packed copy.
      if (gimple_code(gsi_stmt(iterator)) == GIMPLE_LABEL) descriptors_.empty();
      if (is_gimple_assign(gsi_stmt(iterator))) visit_assignment(gsi_stmt(iterator));
      if (is_program_call(gsi_stmt(iterator))) visit_call(iterator);
    }
    gimple_set_body(current_function_decl, body);
  }

 private:
  // Whether it is the descriptor of an associate name, or of a section of one.
  bool is_associated_descriptor(tree value) {
    return VAR_P(value) && find_element_type_name(TREE_TYPE(value)) != nullptr &&
           (is_associate_name(value) || associate_sections_.contains(value));
  }

  void visit_assignment(gimple* statement) {
    tree target = gimple_assign_lhs(statement);
    tree value = gimple_assign_rhs1(statement);
    if (GCCPLUGIN_VERSION_MAJOR < 14) complex_parts_.visit_assignment(statement);
    if (TREE_CODE(target) == COMPONENT_REF) visit_container_member(statement, target, value);
    tree descriptor = find_descriptor(value);
    if (descriptor != NULL_TREE && is_associated_descriptor(descriptor)) {
      descriptors_.put(target, descriptor);
      element_pointers_.add(target);
      return;
    }
    if (TREE_CODE(value) == ADDR_EXPR) value = get_base_pointer(TREE_OPERAND(value, 0));
    if (value == NULL_TREE || !element_pointers_.contains(value)) return;
    element_pointers_.add(target);
    descriptor = find_descriptor(target);
    if (has_name_prefix(descriptor, "parm.")) associate_sections_.add(descriptor);
  }

  // For `cells%depth`, a class(*) argument gets the component's type and the descriptor of `cells`.
  void visit_container_member(gimple* statement, tree member, tree value) {
    tree container = TREE_OPERAND(member, 0);
    if (!has_name_prefix(container, "class.")) return;
    if (is_intrinsic_type_table(value)) intrinsic_containers_.add(container);
    const char* const type_name = find_element_type_name(TREE_TYPE(value));
    if (!intrinsic_containers_.contains(container) || !is_derived_type_name(type_name)) return;
    error_at(gimple_location(statement),
             "gfortran would pass the first component of type %qs to this polymorphic argument; "
             "associate a pointer with the component, and pass that",
             type_name);
  }

  void visit_call(gimple_stmt_iterator& iterator) {
    gimple* const call = gsi_stmt(iterator);
    tree parameter = TYPE_ARG_TYPES(gimple_call_fntype(call));
    for (unsigned index = 0; index < gimple_call_num_args(call) && parameter != NULL_TREE;
         ++index, parameter = TREE_CHAIN(parameter)) {
      if (!POINTER_TYPE_P(TREE_VALUE(parameter))) continue;
      tree argument = gimple_call_arg(call, index);
      tree dummy_type = TREE_TYPE(TREE_VALUE(parameter));
      check_element_type(call, argument, dummy_type);
      repair_assumed_size_argument(iterator, index, dummy_type);
      const tree* const descriptor = descriptors_.get(argument);
      if (descriptor != nullptr && TREE_CODE(dummy_type) == ARRAY_TYPE)
        insert_gap_check(iterator, *descriptor);
      if (TREE_CODE(argument) == ADDR_EXPR && is_contiguous_dummy(dummy_type) &&
          is_associated_descriptor(TREE_OPERAND(argument, 0)))
        insert_gap_check(iterator, TREE_OPERAND(argument, 0));
    }
  }

  // From a loaded data member to the descriptor of its associate name, or of a section of one.
  hash_map<tree, tree> descriptors_;
  // They point into an associate name.
  hash_set<tree> element_pointers_;
  hash_set<tree> associate_sections_;
  // The temporaries for class(*) arguments of an intrinsic type.
  hash_set<tree> intrinsic_containers_;
  ComplexPartChecker complex_parts_;
};

struct SectionCheckPass : gimple_opt_pass {
  SectionCheckPass() : gimple_opt_pass(describe_pass("tidemark_sections"), g) {}

  unsigned execute(function* /*procedure*/) override {
    SectionChecker().check_body();
    return 0;
  }
};

}  // namespace

opt_pass* create_section_check_pass() { return new SectionCheckPass; }
