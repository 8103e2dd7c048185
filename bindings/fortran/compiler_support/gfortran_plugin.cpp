// A gfortran plugin with three passes. They make procedures reload their arguments after calls,
// report temporary copies of arguments to tidemark/argument_copies.h, and refuse the sections that
// gfortran passes wrongly.
#include "gfortran_plugin.h"

int plugin_is_GPL_compatible;

namespace {

// GCC assumes that no call changes the memory of an intent(in) argument, but a barrier does.
struct ArgumentMemoryPass : gimple_opt_pass {
  ArgumentMemoryPass() : gimple_opt_pass(describe_pass("tidemark_arguments"), g) {}

  unsigned execute(function* procedure) override {
    unsigned index = 0;
    tree name = NULL_TREE;
    FOR_EACH_SSA_NAME(index, name, procedure) SSA_NAME_POINTS_TO_READONLY_MEMORY(name) = 0;
    return 0;
  }
};

// Only the program's own procedures can synchronize, and only those with side effects.
bool may_synchronize(gimple* statement) {
  return is_program_call(statement) && (gimple_call_flags(statement) & (ECF_CONST | ECF_PURE)) == 0;
}

// The statements after it move to a new function, with local variables of its own.
bool begins_outlined_region(gimple* statement) {
  const auto code = gimple_code(statement);
  return code == GIMPLE_OMP_PARALLEL || code == GIMPLE_OMP_TASK || code == GIMPLE_OMP_TEAMS ||
         code == GIMPLE_OMP_TARGET;
}

// Whether the user's own options include -fcheck=array-temps. The last mention counts.
bool are_copy_warnings_requested() {
  bool is_requested = false;
  for (unsigned index = 0; index < save_decoded_options_count; ++index) {
    const cl_decoded_option& option = save_decoded_options[index];
    is_requested |= option.opt_index == OPT_fcheck_array_temporaries;
    if (option.opt_index != OPT_fcheck_) continue;
    for (char* name = strtok(ASTRDUP(option.arg), ","); name; name = strtok(nullptr, ",")) {
      const bool is_negated = strncmp(name, "no-", 3) == 0;
      if (is_negated) name += 3;
      if (strcmp(name, "all") == 0 || strcmp(name, "array-temps") == 0) is_requested = !is_negated;
    }
  }
  return is_requested;
}

template <class... Arguments>
gcall* build_library_call(const char* name, tree result, Arguments... arguments) {
  tree type = build_function_type_list(result == NULL_TREE ? void_type_node : TREE_TYPE(result),
                                       TREE_TYPE(arguments)..., NULL_TREE);
  gcall* call = gimple_build_call(build_fn_decl(name, type), sizeof...(arguments), arguments...);
  gimple_call_set_lhs(call, result);
  return call;
}

// Instruments one procedure in statement order, before its control flow graph exists. gfortran
// copies an argument in one of two ways:
// - It calls _gfortran_internal_pack, and then warns if the result is not the original.
// - It warns, fills the descriptor `atmp.N`, and copies in a loop unless the intent is `out`.
// The warning distinguishes these copies from the temporaries of expressions.
class CopyInstrumenter {
 public:
  void instrument_body() {
    gimple_seq body = gimple_body(current_function_decl);
    for (iterator_ = gsi_start(body); !gsi_end_p(iterator_); gsi_next(&iterator_))
      visit_statement(gsi_stmt(iterator_));

    iterator_ = gsi_start(body);
    gsi_insert_seq_before(&iterator_, build_initializers(), GSI_SAME_STMT);
    for (; !gsi_end_p(iterator_); gsi_next(&iterator_)) {
      if (begins_outlined_region(gsi_stmt(iterator_)))
        gsi_insert_seq_after(&iterator_, build_initializers(), GSI_SAME_STMT);
    }
    gimple_set_body(current_function_decl, body);
  }

 private:
  struct Copy {
    // A variable with an address in the original. It is null while no copy exists.
    tree source;
    // A string constant.
    tree location;
    // A variable for tdm_begin_output_copy, or NULL_TREE before the call.
    tree synchronization_count;
    bool has_copy_in;
  };

  static constexpr int kNoCopy = -1;

  void visit_statement(gimple* statement) {
    if (is_gimple_assign(statement)) {
      visit_assignment(statement);
    } else if (gimple_code(statement) == GIMPLE_LABEL) {
      check_output_copy();
    } else if (is_call_of(statement, "_gfortran_internal_pack")) {
      visit_pack(statement);
    } else if (is_call_of(statement, "_gfortran_runtime_warning_at")) {
      visit_warning(statement);
    } else if (is_call_of(statement, "__builtin_memmove") ||
               is_call_of(statement, "__builtin_memcpy")) {
      visit_transfer(gimple_call_arg(statement, 0), gimple_call_arg(statement, 1));
    } else if (may_synchronize(statement)) {
      visit_call(statement);
    }
  }

  gimple_seq build_initializers() const {
    gimple_seq statements = nullptr;
    for (tree variable : pointer_variables_)
      gimple_seq_add_stmt(&statements, gimple_build_assign(variable, null_pointer_node));
    return statements;
  }

  tree create_pointer_variable(const char* name) {
    return *pointer_variables_.safe_push(create_tmp_var(ptr_type_node, name));
  }

  int add_copy(tree key, tree location) {
    copies_.safe_push({create_pointer_variable("copy_source"), location, NULL_TREE, false});
    copy_indices_.put(key, copies_.length() - 1);
    return copies_.length() - 1;
  }

  // `operand` is a copy's descriptor, the address or the data member of that, or a pointer into it.
  int find_copy(tree operand) {
    if (operand == NULL_TREE) return kNoCopy;
    if (TREE_CODE(operand) == ADDR_EXPR) {
      operand = TREE_OPERAND(operand, 0);
      if (tree pointer = get_base_pointer(operand)) operand = pointer;
    }
    if (TREE_CODE(operand) == COMPONENT_REF && has_name_prefix(TREE_OPERAND(operand, 1), "data"))
      operand = TREE_OPERAND(operand, 0);
    const int* index = copy_indices_.get(operand);
    return index == nullptr ? kNoCopy : *index;
  }

  void prepend_statement(gimple* statement) {
    gsi_insert_before(&iterator_, statement, GSI_SAME_STMT);
  }

  // The iterator skips `statement`.
  void append_statement(gimple* statement) {
    gsi_insert_after(&iterator_, statement, GSI_NEW_STMT);
  }

  // The source is null if the result of `call` is the original, which is the first member of the
  // descriptor.
  void visit_pack(gimple* call) {
    tree packed = gimple_call_lhs(call);
    tree original = create_tmp_var(ptr_type_node, "copy_original");
    tree is_copied = create_tmp_var(boolean_type_node, "is_copied");
    last_pack_index_ = add_copy(packed, build_text("An argument was packed"));
    copies_.last().has_copy_in = true;
    append_statement(gimple_build_assign(
        original, fold_build2(MEM_REF, ptr_type_node, unshare_expr(gimple_call_arg(call, 0)),
                              build_int_cst(build_pointer_type(char_type_node), 0))));
    append_statement(gimple_build_assign(is_copied, NE_EXPR, original, packed));
    append_statement(gimple_build_assign(copies_.last().source, COND_EXPR, is_copied, original,
                                         null_pointer_node));
  }

  void visit_warning(gimple* call) {
    const char* line = c_getstr(gimple_call_arg(call, 0));
    const char* message = c_getstr(gimple_call_arg(call, 1));
    if (line == nullptr || message == nullptr || strstr(message, "array temporary") == nullptr)
      return;
    tree location = build_text(ACONCAT((line, ": ", message, nullptr)));
    if (last_pack_index_ == kNoCopy) {
      inline_copy_location_ = location;
    } else {
      copies_[last_pack_index_].location = location;
      last_pack_index_ = kNoCopy;
    }
    if (are_copy_warnings_requested()) return;
    remove_stmt_from_eh_lp(call);
    gsi_replace(&iterator_, gimple_build_nop(), false);
  }

  void visit_assignment(gimple* statement) {
    if (gimple_clobber_p(statement)) return;
    tree target = gimple_assign_lhs(statement);
    tree value = gimple_assign_rhs1(statement);
    tree target_base = get_base_address(target);
    if (inline_copy_location_ != NULL_TREE && has_name_prefix(target_base, "atmp.")) {
      add_copy(target_base, inline_copy_location_);
      inline_copy_location_ = NULL_TREE;
    }
    tree value_pointer = gimple_assign_load_p(statement) ? get_base_pointer(value) : NULL_TREE;
    if (tree target_pointer = get_base_pointer(target)) {
      if (const tree* pointer = loaded_pointers_.get(value)) value_pointer = *pointer;
      if (value_pointer != NULL_TREE) visit_transfer(target_pointer, value_pointer);
      return;
    }
    if (value_pointer != NULL_TREE) loaded_pointers_.put(target, value_pointer);
    // The target is a pointer, a descriptor or a class container, or a member of one.
    const int index = find_copy(value);
    if (index != kNoCopy &&
        (POINTER_TYPE_P(TREE_TYPE(target)) || AGGREGATE_TYPE_P(TREE_TYPE(target)))) {
      copy_indices_.put(target_base, index);
    }
  }

  // The current statement copies an element from one pointer's memory to another's.
  void visit_transfer(tree target_pointer, tree source_pointer) {
    const int target_index = find_copy(target_pointer);
    const int source_index = find_copy(source_pointer);
    if (target_index != kNoCopy) {
      copies_[target_index].has_copy_in = true;
      append_statement(gimple_build_assign(copies_[target_index].source, source_pointer));
    } else if (source_index != kNoCopy &&
               copies_[source_index].synchronization_count != NULL_TREE) {
      append_statement(gimple_build_assign(copies_[source_index].source, target_pointer));
      output_copy_index_ = source_index;
    }
  }

  // The first label after the statement that copies back ends the innermost loop.
  void check_output_copy() {
    if (output_copy_index_ == kNoCopy) return;
    const Copy& copy = copies_[output_copy_index_];
    append_statement(build_library_call("tdm_end_output_copy", NULL_TREE, copy.source,
                                        copy.synchronization_count, copy.location));
    append_statement(gimple_build_assign(copy.source, null_pointer_node));
    output_copy_index_ = kNoCopy;
  }

  void visit_call(gimple* call) {
    last_pack_index_ = kNoCopy;
    gimple_seq epilogue = nullptr;
    for (unsigned position = 0; position < gimple_call_num_args(call); ++position) {
      const int index = find_copy(gimple_call_arg(call, position));
      if (index == kNoCopy) continue;
      Copy& copy = copies_[index];
      if (!copy.has_copy_in) {
        copy.synchronization_count = create_tmp_var(uint64_type_node, "synchronization_count");
        prepend_statement(build_library_call("tdm_begin_output_copy", copy.synchronization_count));
        continue;
      }
      tree handle = create_tmp_var(ptr_type_node, "copy_handle");
      prepend_statement(
          build_library_call("tdm_begin_argument_copy", handle, copy.source, copy.location));
      gimple_seq_add_stmt(&epilogue,
                          build_library_call("tdm_end_argument_copy", NULL_TREE, handle));
      gimple_seq_add_stmt(&epilogue, gimple_build_assign(copy.source, null_pointer_node));
    }
    if (epilogue != nullptr) gsi_insert_seq_after(&iterator_, epilogue, GSI_CONTINUE_LINKING);
  }

  gimple_stmt_iterator iterator_{};
  auto_vec<Copy> copies_;
  auto_vec<tree> pointer_variables_;
  hash_map<tree, int> copy_indices_;
  // From a loaded value to the pointer through which it was loaded.
  hash_map<tree, tree> loaded_pointers_;
  // Of a warning whose copy has yet to follow.
  tree inline_copy_location_ = NULL_TREE;
  // Of a copy whose warning has yet to follow.
  int last_pack_index_ = kNoCopy;
  int output_copy_index_ = kNoCopy;
};

struct ArgumentCopyPass : gimple_opt_pass {
  ArgumentCopyPass() : gimple_opt_pass(describe_pass("tidemark_copies"), g) {}

  unsigned execute(function* /*procedure*/) override {
    CopyInstrumenter().instrument_body();
    return 0;
  }
};

}  // namespace

int plugin_init(plugin_name_args* plugin, plugin_gcc_version* version) {
  if (strcmp(version->basever, gcc_version.basever) != 0) {
    error(
        "the Fortran module of Tidemark was built for GCC %s, not %s; build it for this compiler "
        "as %<docs/guide/fortran.md%> describes",
        gcc_version.basever, version->basever);
    return 1;
  }
  // The same options may compile a C file, or optimize at link time.
  if (!lang_GNU_Fortran()) return 0;
  // Its warnings mark the copies. This overrides an earlier -fcheck=no-array-temps.
  lang_hooks.handle_option(OPT_fcheck_, "array-temps", 1, 0, UNKNOWN_LOCATION, nullptr);
  // That optimization would copy every noncontiguous argument, without a warning.
  flag_repack_arrays = 0;
  register_pass_info passes[] = {
      {new ArgumentMemoryPass, "ssa", 1, PASS_POS_INSERT_AFTER},
      {new ArgumentCopyPass, "cfg", 1, PASS_POS_INSERT_BEFORE},
      {create_section_check_pass(), "cfg", 1, PASS_POS_INSERT_BEFORE},
      {create_component_stride_pass(), "cfg", 1, PASS_POS_INSERT_BEFORE}};
  for (register_pass_info& pass : passes)
    register_callback(plugin->base_name, PLUGIN_PASS_MANAGER_SETUP, nullptr, &pass);
  register_callback(plugin->base_name, PLUGIN_START_UNIT, repair_transfer, nullptr);
  return 0;
}
