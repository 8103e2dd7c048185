// The tilings and tiled arrays of a worker. They are a layer above ordinary regions, which have all
// their state: a closed window is a function of its region, so checkpoints and snapshots omit it.
#pragma once

#include <ucontext.h>

#include <list>
#include <mutex>

#include "worker/tiles/window.h"

namespace tidemark {

// The program has broken a declaration. The job must end without another commit.
struct TileViolation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The error for an invalid operation whose operands are unknown. `circumstance` says when it
// occurred.
std::string describe_unchecked_operation(std::string_view circumstance);

// Thread-safe. Callers block asynchronous signals, but not those of page faults. The functions
// throw TileViolation, and otherwise as Worker does.
class TiledArrays {
 public:
  // `worker` must outlive this object.
  explicit TiledArrays(Worker& worker) : worker_(worker) {}

  // Only between begin_synchronization() and end_synchronization(). The result is never destroyed.
  const Tiling& declare_tiling(const std::string& name, TileDeclaration declaration);
  // Throws unless `handle` is the address of a result of declare_tiling().
  const Tiling& get_tiling(const void* handle);
  void* map_array(const std::string& name, const Tiling& tiling, ElementType element);

  void gather_cells(const void* array, const tdm_slice* slices, std::span<std::byte> buffer);
  void copy_array(const void* source, void* destination);

  // These enclose each call that can commit, receive a grant or take a checkpoint. The first packs
  // all writes, and no window opens before the second. `has_invalid_operation` reports an
  // invalid operation with unknown operands.
  void begin_synchronization(const char* function, bool has_invalid_operation);
  void end_synchronization();

  // That area follows the regions' range; see kReservedAddressSize. It takes no lock.
  bool is_in_window_area(const void* address) const;
  // Returns false if `address` is in no window. Otherwise the thread repeats the access, perhaps as
  // a single step, after which it calls finish_step().
  bool handle_fault(const void* address, bool is_write, ucontext_t& context);
  // Does nothing after a step that handle_fault() has not requested.
  void finish_step();
  // For the accesses after tdm_finalize_worker.
  void renew_step_budget();
  // For a read by a system call. It ignores an `address` that is in no window.
  void check_read(const void* address, size_t size);
  // Whether a window, which may have been freed, has poison of 8 bytes at `location`.
  bool is_poison_location(size_t location);
  // Names the undeclared cell whose poison has `location`, which may be that of no cell.
  std::string describe_source(size_t location);

 private:
  // A rank's first accesses fault one by one, so that each is checked. A step costs the number of
  // kernel mappings that it creates, which is usually 3.
  static constexpr size_t kInitialStepBudget = size_t{3} << 14;
  // With --check-races, each interval gets at least this.
  static constexpr size_t kRaceCheckStepBudget = size_t{3} << 10;

  // These require the mutex.
  bool should_step(const Window& window, const Chunk& chunk, size_t mapping_count);
  void evict_chunks();
  Window* find_window(const void* address);
  const Window& get_window(const void* array, const char* parameter);
  const WindowLayout& get_layout(const Tiling& tiling, size_t element_size);
  void abandon_restored_memory();
  WindowFile& get_file();
  // Returns the offset of `size` bytes in the window area that no window uses.
  std::optional<size_t> find_free_offset(size_t size) const;
  // Returns false if the process has no addresses for it, or had none before a replay.
  bool create_first_memory(Window& window);
  void revoke_access();
  void close_windows();
  void pack_windows();
  std::string describe_location(size_t location);
  [[noreturn]] void throw_violation(const PoisonError& error);

  const Window& look_up_window(const void* array, const char* parameter);
  // The cells include the rank's uncommitted writes.
  void read_cells(const Window& window, const CellSet& cells, const Placement& placement,
                  std::byte* buffer);
  std::byte* map_array_region(const std::string& name, const WindowLayout& layout,
                              ElementType element);
  std::byte* get_window_area() const;

  Worker& worker_;
  // It precedes the worker's mutex.
  std::mutex mutex_;
  std::list<Tiling> tilings_;
  std::map<std::pair<const Tiling*, size_t>, WindowLayout> layouts_;
  std::optional<WindowFile> file_;
  std::list<Window> windows_;
  // By location, for each window of numbers with 8 bytes whose addresses no later one has.
  std::map<size_t, const WindowLayout*> poisoned_layouts_;
  // The end of the newest window. The search for addresses begins there, so that stale pointers and
  // poison stay recognizable for as long as possible.
  size_t next_offset_ = 0;
  size_t filled_chunk_count_ = 0;
  // An upper bound of the kernel mappings of open chunks.
  size_t mapping_count_ = 0;
  // What steps may still cost. Each interval between two synchronization calls may spend half.
  size_t step_budget_ = kInitialStepBudget;
  size_t reserved_step_budget_ = kInitialStepBudget / 2;
  // The thread and the address of the last fault since revoke_access().
  std::pair<int, const void*> last_fault_;
  // The API function between begin_synchronization() and end_synchronization().
  const char* synchronizing_function_ = nullptr;
  // The worker's counts when this object last followed them.
  uint64_t restore_count_ = 0;
  uint64_t barrier_count_ = 0;
};

}  // namespace tidemark
