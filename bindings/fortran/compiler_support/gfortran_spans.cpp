// Strides count whole elements, so a pointer to a component may keep a span that exceeds the size
// of its elements. This pass makes the addresses of its elements follow that span, and inserts an
// error where such an array would reach code that ignores it.
#include "gfortran_plugin.h"

namespace {

// Returns the name of the container of a polymorphic variable, or null for another `type`.
const char* find_class_name(tree type) {
  tree name = TREE_CODE(type) == RECORD_TYPE ? TYPE_IDENTIFIER(type) : NULL_TREE;
  return name != NULL_TREE && strncmp(IDENTIFIER_POINTER(name), "__class_", 8) == 0
             ? IDENTIFIER_POINTER(name)
             : nullptr;
}

bool is_class_data(tree reference) {
  return TREE_CODE(reference) == COMPONENT_REF &&
         find_class_name(TREE_TYPE(TREE_OPERAND(reference, 0))) != nullptr;
}

bool is_class_pointer(tree type) {
  const char* const name = find_class_name(type);
  return name != nullptr && name[strlen(name) - 1] == 'p';
}

// Whether the container of the class data `descriptor` is that of a class(*) variable.
bool is_unlimited_data(tree descriptor) {
  return strncmp(find_class_name(TREE_TYPE(TREE_OPERAND(descriptor, 0))), "__class__STAR", 13) == 0;
}

// Whether `descriptor` is that of a pointer or an associate name whose span the front end
// maintains. The span of another descriptor may be uninitialized.
bool has_span(tree descriptor) {
  const int kind = get_array_kind(TREE_TYPE(descriptor));
  if (find_element_type_name(TREE_TYPE(descriptor)) == nullptr || kind == kContiguousPointerArray)
    return false;
  if (is_class_data(descriptor)) return is_class_pointer(TREE_TYPE(TREE_OPERAND(descriptor, 0)));
  if (!VAR_P(descriptor)) return kind == kPointerArray;
  // This flag is the front end's GFC_DECL_PTR_ARRAY_P, which a deferred length may lack.
  return DECL_LANG_FLAG_6(descriptor) ||
         (kind == kPointerArray && !is_associate_name(descriptor) && !DECL_ARTIFICIAL(descriptor));
}

// Whether a procedure ignores the span of an argument whose parameter has the reference type
// `type`.
bool ignores_span(tree type) {
  if (find_class_name(TREE_TYPE(type)) != nullptr) return !is_class_pointer(TREE_TYPE(type));
  const int kind = get_array_kind(TREE_TYPE(type));
  // A pointer of assumed rank may have the same kind, but is not restricted.
  if (kind == kAssumedRank || kind == kContiguousAssumedRank) return TYPE_RESTRICT(type);
  return kind == kAssumedShape || kind == kContiguousAssumedShape;
}

tree read_index(tree record, const char* name) {
  return fold_convert(ssizetype, build_member(record, name));
}

tree compare(tree_code code, tree first, tree second) {
  return fold_build2(code, boolean_type_node, first, second);
}

tree build_presence_test(tree argument) {
  return compare(NE_EXPR, argument, build_zero_cst(TREE_TYPE(argument)));
}

tree build_data_test(tree descriptor) {
  return compare(NE_EXPR, build_member(descriptor, "data"), null_pointer_node);
}

// The array of `descriptor` must have data.
tree build_element_size(tree descriptor) {
  if (!is_class_data(descriptor)) return read_index(build_member(descriptor, "dtype"), "elem_len");
  tree container = TREE_OPERAND(descriptor, 0);
  tree size = read_index(build_simple_mem_ref(build_member(container, "_vptr")), "_size");
  if (!is_unlimited_data(descriptor)) return size;
  return size_binop(MULT_EXPR, size,
                    size_binop(MAX_EXPR, read_index(container, "_len"), ssize_int(1)));
}

// The front end copies class containers without their span. So a pointer assignment stores the
// negated span in this otherwise unused member, and the span counts only while the two agree.
tree build_span_copy(tree descriptor) {
  return build_member(build_member(descriptor, "dtype"), "version");
}

tree build_validity_test(tree descriptor) {
  if (!is_class_data(descriptor)) return boolean_true_node;
  return compare(
      EQ_EXPR, read_index(descriptor, "span"),
      size_binop(MINUS_EXPR, ssize_int(0), fold_convert(ssizetype, build_span_copy(descriptor))));
}

// Whether the elements are further apart than their size.
tree build_span_test(tree descriptor) {
  tree size = build_element_size(descriptor);
  tree is_larger = compare(TRUTH_AND_EXPR, compare(GT_EXPR, read_index(descriptor, "span"), size),
                           compare(GT_EXPR, size, ssize_int(0)));
  return compare(TRUTH_AND_EXPR, is_larger, build_validity_test(descriptor));
}

tree build_element_count(tree descriptor) {
  tree dimensions = build_member(descriptor, "dim");
  tree rank = read_index(build_member(descriptor, "dtype"), "rank");
  tree count = ssize_int(1);
  for (int index = 0; index < count_dimensions(dimensions); ++index) {
    tree dimension = build_dimension(dimensions, index);
    tree last_index = size_binop(
        MAX_EXPR, ssize_int(-1),
        size_binop(MINUS_EXPR, read_index(dimension, "ubound"), read_index(dimension, "lbound")));
    // A dimension beyond the rank has one element.
    last_index = size_binop(MULT_EXPR, last_index,
                            fold_convert(ssizetype, compare(GT_EXPR, rank, ssize_int(index))));
    count = size_binop(MULT_EXPR, count, size_binop(PLUS_EXPR, last_index, ssize_int(1)));
  }
  return count;
}

// Visits one procedure in statement order.
class SpanVisitor {
 public:
  void visit_body() {
    gimple_seq body = gimple_body(current_function_decl);
    for (iterator_ = gsi_start(body); !gsi_end_p(iterator_); gsi_next(&iterator_)) {
      gimple* const statement = gsi_stmt(iterator_);
      if (gimple_code(statement) == GIMPLE_LABEL) last_span_owner_ = last_data_source_ = NULL_TREE;
      if (is_gimple_assign(statement) && !gimple_clobber_p(statement)) visit_assignment(statement);
      if (is_call_of(statement, "_gfortran_associated")) {
        check_association_query(statement);
      } else if (is_call_of(statement, "__builtin_memcpy")) {
        check_array_copy(gimple_call_arg(statement, 1));
      } else if (is_program_call(statement) || is_call_of(statement, "_gfortran_")) {
        visit_call(statement);
      }
    }
    gimple_set_body(current_function_decl, body);
  }

 private:
  // Returns `descriptor` if it has a span, the descriptor from which a temporary one has its
  // elements, or NULL_TREE.
  tree find_origin(tree descriptor) {
    if (has_span(descriptor)) return descriptor;
    const tree* const origin = origins_.get(descriptor);
    return origin == nullptr ? NULL_TREE : *origin;
  }

  // `section` has elements of `origin`. `is_present` guards the accesses to an optional argument.
  void insert_span_check(tree origin, tree section, tree is_present = boolean_true_node) {
    insert_runtime_check(iterator_,
                         {is_present, build_data_test(origin), build_span_test(origin),
                          compare(GT_EXPR, build_element_count(section), ssize_int(1))},
                         "gfortran would use this pointer to a component as if its elements were "
                         "adjacent; assign it to an array, and use that");
  }

  // Returns the descriptor with a span into whose array `address` points, or NULL_TREE.
  tree find_source(tree address) {
    if (TREE_CODE(address) == ADDR_EXPR) address = get_base_pointer(TREE_OPERAND(address, 0));
    if (address == NULL_TREE) return NULL_TREE;
    if (tree owner = find_member_owner(address, "data")) return find_origin(owner);
    const tree* const source = sources_.get(address);
    return source == nullptr ? NULL_TREE : *source;
  }

  void visit_assignment(gimple* statement) {
    tree target = gimple_assign_lhs(statement);
    tree value = gimple_assign_rhs1(statement);
    if (TREE_CODE(value) == VIEW_CONVERT_EXPR) value = TREE_OPERAND(value, 0);
    if (tree origin = find_origin(value)) {
      visit_association(target, origin, value, !is_class_data(origin) || value == origin);
    } else if (tree descriptor = find_member_owner(target, "data")) {
      visit_data_store(descriptor, find_source(value));
    } else if (tree owner = find_member_owner(target, "span")) {
      visit_span_store(owner, value);
    } else if (TREE_CODE(target) == SSA_NAME || (VAR_P(target) && DECL_ARTIFICIAL(target))) {
      visit_temporary(statement, target, value);
    }
  }

  void visit_data_store(tree descriptor, tree source) {
    const bool follows_span =
        last_span_owner_ != NULL_TREE && operand_equal_p(last_span_owner_, descriptor, 0);
    if (source != NULL_TREE) {
      visit_association(descriptor, source, source, !is_class_data(source) || !follows_span);
    } else if (follows_span && is_class_data(descriptor) && has_span(descriptor)) {
      store_span_copy(descriptor);
    }
    last_span_owner_ = NULL_TREE;
    last_data_owner_ = descriptor;
    last_data_source_ = follows_span ? NULL_TREE : source;
  }

  // The `elem_len` of an unlimited polymorphic pointer to a component is that of the record.
  void store_span_copy(tree descriptor) {
    tree span = read_index(descriptor, "span");
    tree copy = build_span_copy(descriptor);
    gimple_seq statements = nullptr;
    tree value = add_evaluation(
        statements, fold_convert(TREE_TYPE(copy), size_binop(MINUS_EXPR, ssize_int(0), span)));
    gimple_seq_add_stmt(&statements, gimple_build_assign(copy, value));
    tree may_have_gaps =
        is_unlimited_data(descriptor)
            ? boolean_true_node
            : compare(GT_EXPR, span, read_index(build_member(descriptor, "dtype"), "elem_len"));
    insert_conditional(iterator_, {may_have_gaps}, statements);
  }

  // A pointer assignment that changes the rank stores the data, and then the element size as span.
  void visit_span_store(tree descriptor, tree value) {
    if (last_data_source_ != NULL_TREE && operand_equal_p(last_data_owner_, descriptor, 0) &&
        !span_values_.contains(value)) {
      insert_span_check(last_data_source_, last_data_source_);
    }
    last_data_source_ = NULL_TREE;
    last_span_owner_ = descriptor;
  }

  void visit_temporary(gimple* statement, tree target, tree value) {
    tree source = POINTER_TYPE_P(TREE_TYPE(target)) ? find_source(value) : NULL_TREE;
    tree offset = gimple_assign_rhs2(statement);
    if (find_member_owner(value, "span") != NULL_TREE || span_values_.contains(value) ||
        (offset != NULL_TREE && span_values_.contains(offset))) {
      span_values_.add(target);
    } else if (source != NULL_TREE && gimple_assign_rhs_code(statement) == POINTER_PLUS_EXPR &&
               !element_addresses_.contains(value)) {
      scale_offset(statement, source);
    }
    if (offset != NULL_TREE || element_addresses_.contains(value)) element_addresses_.add(target);
    // The value of a variable with several assignments depends on a branch.
    const bool is_first = sources_.get(target) == nullptr;
    sources_.put(target, is_first ? source : NULL_TREE);
    const bool is_address = is_first && gimple_assign_rhs_code(statement) == ADDR_EXPR;
    objects_.put(target, is_address ? TREE_OPERAND(value, 0) : NULL_TREE);
  }

  // The descriptor `target` gets the elements of `section`, which belong to `origin`. Only a whole
  // copy of a polymorphic pointer keeps its span.
  void visit_association(tree target, tree origin, tree section, bool keeps_span) {
    if (keeps_span && has_span(target) && (!is_class_data(target) || is_class_data(origin))) return;
    if (VAR_P(target) && DECL_ARTIFICIAL(target) && !has_name_prefix(target, "__tmp_")) {
      origins_.put(target, origin);
    } else {
      insert_span_check(origin, section);
    }
  }

  // `addition` adds a multiple of the element size to the data of `descriptor`.
  void scale_offset(gimple* addition, tree descriptor) {
    tree offset = create_tmp_var(sizetype, "offset");
    gsi_insert_before(&iterator_, gimple_build_assign(offset, gimple_assign_rhs2(addition)),
                      GSI_SAME_STMT);
    tree size = build_element_size(descriptor);
    tree index = size_binop(TRUNC_DIV_EXPR, fold_convert(ssizetype, offset), size);
    tree gap = size_binop(MINUS_EXPR, read_index(descriptor, "span"), size);
    gimple_seq statements = nullptr;
    tree scaled_offset = add_evaluation(
        statements,
        size_binop(PLUS_EXPR, offset, fold_convert(sizetype, size_binop(MULT_EXPR, index, gap))));
    gimple_seq_add_stmt(&statements, gimple_build_assign(offset, scaled_offset));
    // Loops over polymorphic pointers evaluate the first condition for each element.
    tree is_marked = is_class_data(descriptor)
                         ? compare(LT_EXPR, build_span_copy(descriptor), integer_zero_node)
                         : boolean_true_node;
    insert_conditional(iterator_,
                       {is_marked, build_data_test(descriptor), build_span_test(descriptor)},
                       statements);
    gimple_assign_set_rhs2(addition, offset);
  }

  // Returns the descriptor that `argument` or its class container passes, or NULL_TREE.
  tree find_argument_descriptor(tree argument) {
    if (!POINTER_TYPE_P(TREE_TYPE(argument)) || CONSTANT_CLASS_P(argument) ||
        TREE_CODE(TREE_TYPE(TREE_TYPE(argument))) != RECORD_TYPE) {
      return NULL_TREE;
    }
    const tree* const known_object = objects_.get(argument);
    tree object = known_object == nullptr ? NULL_TREE : *known_object;
    if (TREE_CODE(argument) == ADDR_EXPR) object = TREE_OPERAND(argument, 0);
    if (object == NULL_TREE) object = build_simple_mem_ref(argument);
    if (find_class_name(TREE_TYPE(object)) != nullptr) object = build_member(object, "_data");
    return find_element_type_name(TREE_TYPE(object)) != nullptr ? object : NULL_TREE;
  }

  void visit_call(gimple* call) {
    if (is_call_of(call, "_gfortran_size") || is_call_of(call, "_gfortran_gfc_desc_to_cfi")) return;
    tree parameter = TYPE_ARG_TYPES(gimple_call_fntype(call));
    for (unsigned index = 0; index < gimple_call_num_args(call); ++index) {
      tree type = parameter == NULL_TREE ? void_type_node : TREE_VALUE(parameter);
      if (parameter != NULL_TREE) parameter = TREE_CHAIN(parameter);
      if (is_program_call(call) && !(POINTER_TYPE_P(type) && ignores_span(type))) continue;
      tree argument = gimple_call_arg(call, index);
      tree descriptor = find_argument_descriptor(argument);
      tree origin = descriptor == NULL_TREE ? NULL_TREE : find_origin(descriptor);
      if (origin == NULL_TREE) continue;
      insert_span_check(origin, descriptor, build_presence_test(argument));
    }
  }

  // TRANSFER copies the bytes of a polymorphic array at once.
  void check_array_copy(tree address) {
    tree source = find_source(address);
    if (source != NULL_TREE && is_class_data(source) && !element_addresses_.contains(address))
      insert_span_check(source, source);
  }

  // For ASSOCIATED(p, cells%depth), the library gets the descriptor of `cells`. It returns false if
  // the addresses or spans differ, which is certainly right only if `p` begins outside the first
  // cell.
  void check_association_query(gimple* call) {
    tree pointer = find_argument_descriptor(gimple_call_arg(call, 0));
    tree target = find_argument_descriptor(gimple_call_arg(call, 1));
    if (pointer == NULL_TREE || target == NULL_TREE ||
        strcmp(find_element_type_name(TREE_TYPE(pointer)),
               find_element_type_name(TREE_TYPE(target))) == 0) {
      return;
    }
    tree distance = size_binop(MINUS_EXPR, read_index(pointer, "data"), read_index(target, "data"));
    tree cell_size = read_index(build_member(target, "dtype"), "elem_len");
    insert_runtime_check(
        iterator_,
        {build_presence_test(gimple_call_arg(call, 1)), build_data_test(target),
         build_data_test(pointer), compare(GE_EXPR, distance, ssize_int(0)),
         compare(LT_EXPR, distance, cell_size),
         compare(TRUTH_OR_EXPR, compare(NE_EXPR, distance, ssize_int(0)),
                 compare(NE_EXPR, read_index(pointer, "span"), read_index(target, "span"))),
         compare(NE_EXPR, read_index(build_member(pointer, "dtype"), "elem_len"), cell_size)},
        "gfortran omits the component from the target of ASSOCIATED; associate a second pointer "
        "with the component, and compare the two");
  }

  gimple_stmt_iterator iterator_{};
  // From each assigned temporary to the descriptor into whose array it points, or to NULL_TREE.
  hash_map<tree, tree> sources_;
  // The temporaries that are computed from a span.
  hash_set<tree> span_values_;
  // The temporaries that already include the offset of an element.
  hash_set<tree> element_addresses_;
  // From a temporary to the object whose address it has, or to NULL_TREE.
  hash_map<tree, tree> objects_;
  // From a temporary descriptor to the descriptor with a span from which it has its elements.
  hash_map<tree, tree> origins_;
  // These describe the last stores to descriptors since a label.
  tree last_span_owner_ = NULL_TREE;
  tree last_data_owner_ = NULL_TREE;
  tree last_data_source_ = NULL_TREE;
};

struct SpanPass : gimple_opt_pass {
  SpanPass() : gimple_opt_pass(describe_pass("tidemark_spans"), g) {}

  unsigned execute(function* /*procedure*/) override {
    // Other releases may store a wrong element size for a deferred length.
    if (GCCPLUGIN_VERSION_MAJOR >= 12 && GCCPLUGIN_VERSION_MAJOR <= 14) SpanVisitor().visit_body();
    return 0;
  }
};

}  // namespace

opt_pass* create_span_pass() { return new SpanPass; }
