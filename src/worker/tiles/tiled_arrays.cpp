#include "worker/tiles/tiled_arrays.h"

#include <fmt/format.h>

#include <algorithm>

#include "restart/log/library_scope.h"
#include "worker/memory/page_protection.h"
#include "worker/memory/worker_error.h"
#include "worker/tiles/invalid_operations.h"
#include "worker/tiles/single_step.h"

namespace tidemark {
namespace {

// The view of the regions has half of vm.max_map_count, and windows have a quarter.
size_t get_mapping_budget() {
  constexpr size_t kMinChunkCount = 8;
  return std::max(PageProtection::get_default_budget() / 2,
                  kMinChunkCount * 2 * ChunkTable::kMaxRangeCount);
}

// An inaccessible gap follows each window.
size_t get_address_range_size(const WindowLayout& layout) {
  return layout.get_window_size() + kHugePageSize;
}

bool has_declared_number(const WindowLayout& layout, IndexRange bytes) {
  for (size_t offset = bytes.begin; offset < bytes.end; offset += sizeof(float)) {
    if (!layout.find_undeclared_byte({offset, offset + 1})) return true;
  }
  return false;
}

[[gnu::tls_model("initial-exec")]] constinit thread_local bool is_stepping_access = false;

}  // namespace

std::string describe_unchecked_operation(std::string_view circumstance) {
  return fmt::format(
      "the program has raised FE_INVALID {}, and Tidemark cannot tell whether an operand was a "
      "cell outside this rank's tile and halo. To find the line, trap that exception from the "
      "start. If the operation is intended, declare every tiling with TDM_ALLOW_INVALID_OPERATIONS",
      circumstance);
}

std::byte* TiledArrays::get_window_area() const {
  return reinterpret_cast<std::byte*>(worker_.get_settings().base_address + kAddressSpaceSize);
}

const Tiling& TiledArrays::declare_tiling(const std::string& name, TileDeclaration declaration) {
  Tiling tiling = exchange_declarations(worker_, name, std::move(declaration));
  const SignalBlocker signal_blocker;
  const std::scoped_lock lock(mutex_);
  for (const Tiling& other : tilings_) {
    if (other.name == name && other.declaration == tiling.declaration) return other;
  }
  return tilings_.emplace_back(std::move(tiling));
}

const Tiling& TiledArrays::get_tiling(const void* handle) {
  const std::scoped_lock lock(mutex_);
  for (const Tiling& tiling : tilings_) {
    if (&tiling == handle) return tiling;
  }
  throw std::invalid_argument(
      fmt::format("tiling {} was not returned by tdm_declare_tiling", handle));
}

const WindowLayout& TiledArrays::get_layout(const Tiling& tiling, size_t element_size) {
  return layouts_.try_emplace({&tiling, element_size}, tiling, element_size).first->second;
}

std::byte* TiledArrays::map_array_region(const std::string& name, const WindowLayout& layout,
                                         ElementType element) {
  const Tiling& tiling = layout.get_tiling();
  const size_t size = layout.get_storage().get_region_size({tiling.number, element});
  if (const size_t existing_size = worker_.find_region_size(name);
      existing_size != 0 && existing_size != size) {
    throw std::invalid_argument(fmt::format(
        "the array has {} elements and the tiling \"{}\", but \"{}\" exists with other ones or as "
        "an ordinary region; all workers map it in the same way, also after --resume",
        describe_element_type(element), tiling.name, name));
  }
  if (size > kAddressSpaceSize) {
    throw WorkerError(TDM_ERROR_OUT_OF_MEMORY,
                      fmt::format("the {} bytes of tiled array \"{}\" exceed the shared address "
                                  "space of {} bytes",
                                  size, name, kAddressSpaceSize));
  }
  return static_cast<std::byte*>(worker_.map_region(name, size));
}

void* TiledArrays::map_array(const std::string& name, const Tiling& tiling, ElementType element) {
  std::unique_lock lock(mutex_);
  const WindowLayout& layout = get_layout(tiling, element.size_bytes);
  lock.unlock();
  std::byte* const region = map_array_region(name, layout, element);
  lock.lock();
  for (const Window& window : windows_) {
    if (window.get_array().region != region) continue;
    if (&window.get_layout() == &layout) return window.get_first_cell();
    throw std::invalid_argument(fmt::format(
        "this rank has mapped \"{}\" with other flags or another order of indices", name));
  }
  const size_t size = get_address_range_size(layout);
  const std::optional<size_t> offset = find_free_offset(size);
  if (!offset) {
    throw WorkerError(TDM_ERROR_OUT_OF_MEMORY,
                      fmt::format("the {} bytes of addresses of tiled array \"{}\" exceed the rest "
                                  "of the {} bytes for all tiled arrays; use TDM_COMPACT",
                                  size, name, kAddressSpaceSize));
  }
  const size_t shift_page_count = windows_.size() % (kMaxShiftPageCount + 1);
  const size_t location = *offset + shift_page_count * kPageSize;
  std::list<Window> created;
  Window& window =
      created.emplace_back(Window::Array{name, element, region, get_window_area() + location,
                                         location, shift_page_count},
                           layout);
  if (!create_first_memory(window)) {
    throw WorkerError(TDM_ERROR_OUT_OF_MEMORY,
                      fmt::format("this rank's part of tiled array \"{}\", of up to {} bytes, "
                                  "cannot be mapped three times; see ulimit -v, ulimit -f and "
                                  "--base-address, or use TDM_COMPACT",
                                  name, size));
  }
  windows_.splice(windows_.end(), created);
  next_offset_ = *offset + size;
  std::erase_if(poisoned_layouts_, [&](const auto& entry) {
    return entry.first < next_offset_ && *offset < entry.first + entry.second->get_window_size();
  });
  if (element.size_bytes == (element.kind == ElementKind::complex ? 2 : 1) * sizeof(double))
    poisoned_layouts_.emplace(location, &layout);
  return window.get_first_cell();
}

std::optional<size_t> TiledArrays::find_free_offset(size_t size) const {
  std::map<size_t, size_t> used_ranges{{kAddressSpaceSize, kAddressSpaceSize}};
  for (const Window& window : windows_) {
    const size_t begin = window.get_array().location / kHugePageSize * kHugePageSize;
    used_ranges[begin] = begin + get_address_range_size(window.get_layout());
  }
  for (size_t offset : {next_offset_, size_t{0}}) {
    for (const auto& [begin, end] : used_ranges) {
      if (offset + size <= begin) return offset;
      offset = std::max(offset, end);
    }
  }
  return std::nullopt;
}

bool TiledArrays::create_first_memory(Window& window) {
  // Another thread may be returning from a restore.
  abandon_restored_memory();
  try {
    window.create_memory(get_file());
  } catch (const std::system_error&) {
    return worker_.log_decision("the addresses of a tiled array", false);
  }
  return worker_.log_decision("the addresses of a tiled array", true);
}

bool TiledArrays::is_in_window_area(const void* address) const {
  return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(get_window_area()) <
         kAddressSpaceSize;
}

Window* TiledArrays::find_window(const void* address) {
  for (Window& window : windows_) {
    const auto begin = reinterpret_cast<uintptr_t>(window.get_array().address);
    if (reinterpret_cast<uintptr_t>(address) - begin < window.get_layout().get_window_size())
      return &window;
  }
  return nullptr;
}

const Window& TiledArrays::get_window(const void* array, const char* parameter) {
  const Window* window = find_window(array);
  if (window != nullptr && window->get_first_cell() == array) return *window;
  throw std::invalid_argument(fmt::format(
      "{} {} was not returned by tdm_map_tiled_array, or has been freed", parameter, array));
}

const Window& TiledArrays::look_up_window(const void* array, const char* parameter) {
  const std::scoped_lock lock(mutex_);
  return get_window(array, parameter);
}

// `buffer` may be in a window, so the copy runs without the mutex.
void TiledArrays::read_cells(const Window& window, const CellSet& cells, const Placement& placement,
                             std::byte* buffer) {
  std::unique_lock lock(mutex_);
  const std::vector<bool> written_chunks = window.list_written_chunks();
  lock.unlock();
  try {
    window.gather_cells(cells, placement, buffer, written_chunks);
  } catch (const PoisonError& error) {
    lock.lock();
    throw_violation(error);
  }
}

void TiledArrays::throw_violation(const PoisonError& error) {
  throw TileViolation(fmt::format("{} depends on {}", error.what(),
                                  describe_location(error.location.value_or(kAddressSpaceSize))));
}

void TiledArrays::gather_cells(const void* array, const tdm_slice* slices,
                               std::span<std::byte> buffer) {
  const Window& window = look_up_window(array, "array");
  const CellSet cells = parse_slices(window.get_layout().get_tiling().get_tile(), slices);
  const size_t element_size = window.get_array().element.size_bytes;
  if (buffer.size() != count_cells(cells) * element_size) {
    throw std::invalid_argument(
        fmt::format("buffer_size is {}, but the slices have {} cells of {} bytes", buffer.size(),
                    count_cells(cells), element_size));
  }
  if (buffer.empty()) return;
  if (!window.get_stored_array().are_all_owned(cells))
    fill_unowned_cells(buffer.data(), buffer.size());
  read_cells(window, cells, Placement(cells), buffer.data());
}

void TiledArrays::copy_array(const void* source, void* destination) {
  const Window& source_window = look_up_window(source, "source");
  const Window& target_window = look_up_window(destination, "destination");
  const Tile& source_tile = source_window.get_layout().get_tiling().get_tile();
  const Tile& tile = target_window.get_layout().get_tiling().get_tile();
  const ElementType element = target_window.get_array().element;
  if (source_tile.extents != tile.extents || source_window.get_array().element != element ||
      source_tile.is_fortran_order != tile.is_fortran_order) {
    throw std::invalid_argument(fmt::format(
        "source is {} {}, but destination is {} {}",
        describe_element_type(source_window.get_array().element), source_tile.describe_extents(),
        describe_element_type(element), tile.describe_extents()));
  }
  if (source == destination) return;
  auto* const buffer = static_cast<std::byte*>(destination);
  const Placement& placement = target_window.get_layout().get_placement();
  for_each_cell_run(tile.owned_cells, placement, placement, [&](const CellRun& run) {
    fill_unowned_cells(buffer + run.target_offset * element.size_bytes,
                       run.count * element.size_bytes);
  });
  read_cells(source_window, tile.owned_cells, placement, buffer);
}

void TiledArrays::abandon_restored_memory() {
  if (std::exchange(restore_count_, worker_.get_restore_count()) == worker_.get_restore_count())
    return;
  for (Window& window : windows_) window.abandon_memory();
  if (file_) file_->descriptor.release();
  file_.reset();
}

WindowFile& TiledArrays::get_file() {
  if (!file_) file_.emplace(WindowFile{});
  return *file_;
}

bool TiledArrays::should_step(const Window& window, const Chunk& chunk, size_t mapping_count) {
  // The live process has checked the accesses of a replay.
  if (worker_.is_replaying()) return false;
  if (window.get_layout().get_tiling().declaration.checks_all_accesses) return true;
  const bool samples_halo = worker_.get_settings().is_checking_races && !chunk.import_runs.empty();
  if ((chunk.undeclared_bytes.empty() && !samples_halo) || step_budget_ <= reserved_step_budget_)
    return false;
  step_budget_ -= std::min(step_budget_, mapping_count);
  return true;
}

// A replay evicts nothing, because it finds only the pages that its live process has read.
void TiledArrays::evict_chunks() {
  constexpr size_t kFillsPerEviction = 16;
  if (++filled_chunk_count_ % kFillsPerEviction != 0 || worker_.is_replaying() ||
      measure_file(get_file().descriptor.get()) <= worker_.get_settings().memory_limit_bytes / 2) {
    return;
  }
  for (Window& window : windows_) window.evict_chunks();
}

bool TiledArrays::handle_fault(const void* address, bool is_write, ucontext_t& context) {
  const std::scoped_lock lock(mutex_);
  Window* const window = find_window(address);
  if (window == nullptr) return false;
  const size_t offset = static_cast<const std::byte*>(address) - window->get_array().address;
  if (synchronizing_function_ != nullptr) {
    throw TileViolation(
        fmt::format("{} is accessed during {}; no thread or signal handler may access a tiled "
                    "array while the rank synchronizes",
                    window->describe_byte(offset), synchronizing_function_));
  }
  if (mapping_count_ > get_mapping_budget()) revoke_access();
  // If the processor does not report writes, only a thread's second fault at an address shows one.
  const std::pair fault(get_real_thread_id(), address);
  is_write |= std::exchange(last_fault_, fault) == fault;
  if (!window->has_memory()) window->create_memory(get_file());
  if (window->record_access()) {
    // Each of these would otherwise cost several round trips, behind the job's first diffs.
    worker_.prefetch_pages(
        window->get_stored_array().list_small_parts(window->get_layout().get_tiling().rank));
  }
  const TileDeclaration& declaration = window->get_layout().get_tiling().declaration;
  if (!declaration.allows_invalid_operations) extend_invalid_operation_trap(context);
  // A correct program may load a vector and ignore some elements: the last ones, as memcmp() does,
  // or the first ones of an aligned vector, as OpenBLAS does. At the start of a page, the vector
  // may have begun in the previous one.
  size_t size = measure_faulting_access(context);
  if (!declaration.checks_all_accesses && !is_write && size > 1 && offset % size == 0 &&
      window->get_layout().find_undeclared_byte({offset, offset + 1}) &&
      has_declared_number(window->get_layout(), {offset, offset + size})) {
    size = 0;
  }
  if (!declaration.checks_all_accesses || offset % kPageSize == 0) size = std::min<size_t>(size, 1);
  try {
    const WindowLayout& layout = window->get_layout();
    const std::optional<size_t> index = window->get_chunks().find_chunk(offset);
    window->check_access({offset, offset + (index ? size : 1)}, is_write);
    if (!is_write && size != 0 && worker_.get_settings().is_checking_races) {
      if (const std::optional<size_t> edge_offset = layout.find_edge_offset(offset))
        worker_.record_read(window->get_array().region + *edge_offset);
    }
    if (!window->is_chunk_filled(index.value())) evict_chunks();
    const size_t count = window->open_chunk(*index, is_write, worker_.get_checkpoint_count());
    mapping_count_ += count;
    if (can_request_step(context) && should_step(*window, window->get_chunks()[*index], count)) {
      request_step(context);
      is_stepping_access = true;
    }
  } catch (const std::invalid_argument& error) {
    throw TileViolation(error.what());
  }
  return true;
}

void TiledArrays::finish_step() {
  if (!std::exchange(is_stepping_access, false)) return;
  const LibraryScope scope;
  const std::scoped_lock lock(mutex_);
  revoke_access();
}

void TiledArrays::renew_step_budget() {
  const std::scoped_lock lock(mutex_);
  step_budget_ = kInitialStepBudget / 2;
  reserved_step_budget_ = 0;
}

void TiledArrays::check_read(const void* address, size_t size) try {
  const std::scoped_lock lock(mutex_);
  const Window* const window = find_window(address);
  if (window == nullptr) return;
  const size_t offset = static_cast<const std::byte*>(address) - window->get_array().address;
  window->check_access({offset, offset + std::min(size, kAddressSpaceSize)}, false);
} catch (const std::invalid_argument& error) {
  throw TileViolation(error.what());
}

void TiledArrays::revoke_access() {
  for (Window& window : windows_) window.revoke_access();
  mapping_count_ = 0;
  last_fault_ = {};
}

std::string TiledArrays::describe_location(size_t location) {
  const Window* source = find_window(get_window_area() + location);
  if (source == nullptr) return "a cell that is outside this rank's tile and halo";
  return source->describe_byte(location - source->get_array().location) +
         ", which is outside this rank's tile and halo";
}

bool TiledArrays::is_poison_location(size_t location) {
  const std::scoped_lock lock(mutex_);
  const auto next = poisoned_layouts_.upper_bound(location);
  if (next == poisoned_layouts_.begin()) return false;
  const auto [window_location, layout] = *std::prev(next);
  return layout->is_poisoned(location - window_location);
}

std::string TiledArrays::describe_source(size_t location) {
  const std::scoped_lock lock(mutex_);
  return describe_location(location);
}

// Stencil prediction needs the diffs of all arrays in step.
void TiledArrays::pack_windows() {
  size_t chunk_count = 0;
  for (const Window& window : windows_)
    chunk_count = std::max(chunk_count, window.get_chunks().size());
  try {
    for (size_t index = 0; index < chunk_count; ++index) {
      for (Window& window : windows_) {
        window.pack_chunk(index, [&](std::span<DirectWrite> writes, const StoreFunction& store) {
          const size_t rank = window.get_layout().get_tiling().rank;
          worker_.write_pages(window.get_stored_array().get_tile(rank), writes, store);
        });
      }
    }
  } catch (const PoisonError& error) {
    throw_violation(error);
  } catch (const std::invalid_argument& error) {
    throw TileViolation(error.what());
  }
}

void TiledArrays::close_windows() {
  if (std::ranges::none_of(windows_, &Window::is_open)) return;
  revoke_access();
  if (get_file().has_unknown_data()) {
    for (Window& window : windows_) window.find_data_pages();
  }
  pack_windows();
  for (Window& window : windows_) window.close_chunks();
}

void TiledArrays::begin_synchronization(const char* function, bool has_invalid_operation) {
  const std::scoped_lock lock(mutex_);
  close_windows();
  const auto is_checked = [](const Window& window) {
    return !window.get_layout().get_tiling().declaration.allows_invalid_operations;
  };
  if (has_invalid_operation && std::ranges::any_of(windows_, is_checked))
    throw TileViolation(describe_unchecked_operation(fmt::format("before {}", function)));
  synchronizing_function_ = function;
}

void TiledArrays::end_synchronization() {
  const std::scoped_lock lock(mutex_);
  synchronizing_function_ = nullptr;
  if (worker_.get_settings().is_checking_races)
    step_budget_ = std::max(step_budget_, 2 * kRaceCheckStepBudget);
  reserved_step_budget_ = (step_budget_ + 1) / 2;
  abandon_restored_memory();
  if (std::exchange(barrier_count_, worker_.get_barrier_count()) == worker_.get_barrier_count())
    return;
  windows_.remove_if(
      [&](const Window& window) { return !worker_.is_mapped(window.get_array().region); });
}

}  // namespace tidemark
