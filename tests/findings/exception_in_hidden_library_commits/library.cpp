#include <mutex>
#include <span>
#include <stdexcept>
#include <tidemark/tidemark.hpp>

[[gnu::visibility("default")]] void transfer_volume(std::span<int> volumes) {
  tidemark::Lock lock(0);
  const std::scoped_lock guard(lock);
  --volumes[0];
  throw std::out_of_range("the destination cell is outside the grid");
}
