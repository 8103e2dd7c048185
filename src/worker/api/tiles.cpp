// The entry points of the C API for tiled arrays.
#include "worker/api/tiles.h"

#include <cfenv>

#include "interpose/system_calls.h"
#include "tidemark/tiles.h"
#include "worker/api/output_checks.h"
#include "worker/api/process_state.h"
#include "worker/api/region_name.h"
#include "worker/tiles/invalid_operations.h"
#include "worker/tiles/redistribution.h"
#include "worker/tiles/single_step.h"
#include "worker/tiles/tiled_arrays.h"

namespace tidemark {
namespace {

// The first tdm_declare_tiling creates it. Like the worker, it is never destroyed.
std::atomic<TiledArrays*> tiled_arrays = nullptr;
std::atomic<bool> has_array = false;
// The process has mapped an array without TDM_ALLOW_INVALID_OPERATIONS.
std::atomic<bool> has_checked_array = false;
std::atomic<bool> has_unchecked_operation = false;
// Of an operation with poison: its location, or kAddressSpaceSize if that is unknown.
constexpr size_t kNoPoison = SIZE_MAX;
std::atomic<size_t> used_poison_location = kNoPoison;
std::atomic<uint64_t> unrelated_operation_count = 0;

void check_poisoned_operation() {
  if (used_poison_location == kNoPoison) return;
  const LibraryScope scope;
  const SignalBlocker signal_blocker;
  exit_immediately(fmt::format("the program has raised FE_INVALID in an operation with {}. To find "
                               "the line, trap that exception from the start",
                               tiled_arrays.load()->describe_source(used_poison_location))
                       .c_str());
}

void count_unrelated_operation() {
  constexpr uint64_t kWarningCount = 1'000'000;
  if (++unrelated_operation_count != kWarningCount) return;
  constexpr std::string_view kWarning =
      "tidemark: warning: this rank has made a million invalid floating-point operations. None has "
      "used an undeclared cell, but each check takes microseconds. TDM_ALLOW_INVALID_OPERATIONS in "
      "every tiling turns it off\n";
  call_kernel(SYS_write, STDERR_FILENO, kWarning.data(), kWarning.size());
}

// The next synchronization reports it, because that may also find the cell that has the result.
void record_invalid_operation(const InvalidOperation& operation) {
  switch (operation.kind) {
    case InvalidOperation::Kind::unrelated:
      return count_unrelated_operation();
    case InvalidOperation::Kind::poisoned:
      used_poison_location = operation.location.value_or(kAddressSpaceSize);
      if (is_finalized()) check_poisoned_operation();
      return;
    case InvalidOperation::Kind::unchecked:
      has_unchecked_operation = true;
      if (is_finalized())
        exit_immediately(describe_unchecked_operation("after tdm_finalize_worker").c_str());
      return;
    case InvalidOperation::Kind::incomplete:
      exit_immediately(describe_unchecked_operation("in long double arithmetic").c_str());
  }
}

// Runs `operation` with asynchronous signals blocked.
template <class Operation>
auto run_checked(Operation&& operation) {
  const SignalBlocker signal_blocker;
  try {
    return operation();
  } catch (const TileViolation& violation) {
    exit_immediately(violation.what());
  }
}

TiledArrays& get_tiled_arrays() {
  if (!is_finalized()) get_running_worker();
  if (tiled_arrays == nullptr) throw std::invalid_argument("called before tdm_declare_tiling");
  return *tiled_arrays;
}

const Tiling& declare_tiling(const std::string& name, size_t dimension_count,
                             const tdm_tile_dimension* dimensions, unsigned flags) try {
  Worker& worker = get_running_worker();
  if (const size_t max_size = kMaxRegionNameSize - kTileTablePrefix.size(); name.size() > max_size)
    throw std::invalid_argument(fmt::format("name is longer than {} bytes", max_size));
  TileDeclaration declaration = parse_tile_declaration(dimension_count, dimensions, flags);
  if (tiled_arrays == nullptr) tiled_arrays = new TiledArrays(worker);
  return tiled_arrays.load()->declare_tiling(name, std::move(declaration));
} catch (const std::invalid_argument& error) {
  throw std::invalid_argument(fmt::format("tiling \"{}\": {}", name, error.what()));
}

ElementType parse_element_type(int element_kind, size_t element_size) {
  const ElementType element{element_kind == TDM_REAL ? ElementKind::real : ElementKind::complex,
                            element_size};
  if ((element_kind == TDM_REAL || element_kind == TDM_COMPLEX) && is_tiled_element_type(element))
    return element;
  throw std::invalid_argument(fmt::format(
      "element_kind {} with element_size {} is neither TDM_REAL of 4 or 8 bytes nor TDM_COMPLEX of "
      "8 or 16; only floating-point numbers can mark undeclared cells",
      element_kind, element_size));
}

// Opening a window accesses its region, so the fault handler must be able to fault. It may have
// left the alternate stack, on which a nested signal would then overwrite its frame. The return
// from the handler undoes both changes.
void allow_nested_faults() {
  const stack_t no_stack{.ss_flags = SS_DISABLE};
  call_kernel(SYS_sigaltstack, &no_stack, nullptr);
  const unsigned long signals = to_signal_bit(SIGSEGV) | to_signal_bit(SIGBUS);
  call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &signals, nullptr, sizeof signals);
}

// A mapping is a synchronization call only after a resume with another worker count.
tdm_status prepare_array(const char* function, const char* name, const tdm_tiling* handle,
                         int element_kind, size_t element_size) {
  const Tiling* tiling = nullptr;
  ElementType element;
  bool is_needed = false;
  const tdm_status status = call_checked(function, [&] {
    const SignalBlocker signal_blocker;
    Worker& worker = get_running_worker();
    tiling = &get_tiled_arrays().get_tiling(handle);
    element = parse_element_type(element_kind, element_size);
    is_needed = needs_redistribution(worker, copy_region_name(name), *tiling, element);
    return TDM_OK;
  });
  if (!is_needed) return status;
  return call_exclusively(function, [&] {
    redistribute_array(get_running_worker(), copy_region_name(name), *tiling, element);
    return TDM_OK;
  });
}

void finish_step(ucontext_t& context) try {
  extend_invalid_operation_trap(context);
  tiled_arrays.load()->finish_step();
} catch (const std::system_error& error) {
  exit_immediately(error.what());
}

void check_output(const void* address, size_t size) {
  if (!tiled_arrays.load()->is_in_window_area(address)) return;
  const LibraryScope scope;
  run_checked([&] { tiled_arrays.load()->check_read(address, size); });
}

}  // namespace

bool has_invalid_tile_operation() {
  return has_checked_array && (has_unchecked_operation || has_untrapped_invalid_operation());
}

bool has_tiled_array() { return has_array; }

ClosedWindowScope::ClosedWindowScope(const char* function, bool has_invalid_operation) {
  if (tiled_arrays == nullptr || is_finalized()) return;
  get_running_worker();
  // An operation with poison leaves the exception masked.
  has_invalid_operation &= used_poison_location == kNoPoison;
  run_checked([&] { tiled_arrays.load()->begin_synchronization(function, has_invalid_operation); });
  check_poisoned_operation();
}

ClosedWindowScope::~ClosedWindowScope() {
  if (tiled_arrays == nullptr) return;
  run_checked([] {
    tiled_arrays.load()->end_synchronization();
    if (is_finalized()) tiled_arrays.load()->renew_step_budget();
  });
}

bool handle_tile_fault(const void* address, bool is_known_write, ucontext_t& context) {
  if (tiled_arrays == nullptr || !tiled_arrays.load()->is_in_window_area(address)) return false;
  allow_nested_faults();
  return run_checked(
      [&] { return tiled_arrays.load()->handle_fault(address, is_known_write, context); });
}

}  // namespace tidemark

using namespace tidemark;

tdm_status tdm_declare_tiling(const char* name, size_t dimension_count,
                              const tdm_tile_dimension* dimensions, unsigned flags,
                              const tdm_tiling** tiling) {
  return call_exclusively(__func__, [&] {
    if (tiling == nullptr) throw std::invalid_argument("tiling is NULL");
    *tiling = reinterpret_cast<const tdm_tiling*>(
        &declare_tiling(copy_region_name(name), dimension_count, dimensions, flags));
    return TDM_OK;
  });
}

tdm_status tdm_get_stored_range(const tdm_tiling* tiling, size_t dimension, ptrdiff_t* begin,
                                ptrdiff_t* end) {
  return call_checked(__func__, [&] {
    const SignalBlocker signal_blocker;
    const TileDeclaration& declaration = get_tiled_arrays().get_tiling(tiling).declaration;
    const size_t count = declaration.stored_ranges.size();
    if (dimension >= count) {
      throw std::invalid_argument(
          fmt::format("dimension {} is not below the dimension_count {}", dimension, count));
    }
    if (begin == nullptr || end == nullptr) throw std::invalid_argument("begin or end is NULL");
    const IndexRange range =
        declaration
            .stored_ranges[declaration.tile.is_fortran_order ? count - 1 - dimension : dimension];
    *begin = static_cast<ptrdiff_t>(range.begin);
    *end = static_cast<ptrdiff_t>(range.end);
    return TDM_OK;
  });
}

tdm_status tdm_map_tiled_array(const char* name, const tdm_tiling* tiling, int element_kind,
                               size_t element_size, void** address) {
  if (const tdm_status status = prepare_array(__func__, name, tiling, element_kind, element_size);
      status != TDM_OK) {
    return status;
  }
  bool is_checked = false;
  const tdm_status status = call_checked(__func__, [&] {
    const SignalBlocker signal_blocker;
    if (address == nullptr) throw std::invalid_argument("address is NULL");
    TiledArrays& arrays = get_tiled_arrays();
    *address = arrays.map_array(copy_region_name(name), arrays.get_tiling(tiling),
                                parse_element_type(element_kind, element_size));
    is_checked = !arrays.get_tiling(tiling).declaration.allows_invalid_operations;
    return TDM_OK;
  });
  if (status == TDM_OK && !has_array.exchange(true)) {
    set_output_observer(check_output);
    start_output_checks(*tiled_arrays);
    install_step_handler(finish_step);
  }
  // From now on, the flag is evidence of a wrong declaration.
  if (is_checked && !has_checked_array.exchange(true)) {
    std::feclearexcept(FE_INVALID);
    trap_invalid_operations(record_invalid_operation);
  }
  return status;
}

tdm_status tdm_gather_cells(const void* array, const tdm_slice* slices, void* buffer,
                            size_t buffer_size) {
  return call_checked(__func__, [&] {
    if (buffer == nullptr && buffer_size != 0) throw std::invalid_argument("buffer is NULL");
    run_checked([&] {
      get_tiled_arrays().gather_cells(array, slices,
                                      {static_cast<std::byte*>(buffer), buffer_size});
    });
    return TDM_OK;
  });
}

tdm_status tdm_copy_tiled_array(const void* source, void* destination) {
  return call_checked(__func__, [&] {
    get_running_worker();
    run_checked([&] { get_tiled_arrays().copy_array(source, destination); });
    return TDM_OK;
  });
}
