#include <iostream>
#include <span>
#include <stdexcept>
#include <tidemark/tidemark.hpp>

void transfer_volume(std::span<int> volumes);

int main() try {
  const tidemark::Worker worker;
  const auto volumes = tidemark::map_array<int>("volumes", 2);
  try {
    if (worker.get_rank() == 1) transfer_volume(volumes);
  } catch (const std::out_of_range& error) {
    std::cerr << error.what() << '\n';
  }
  tidemark::wait_barrier();
  std::cout << "RESULT " << volumes[0] + volumes[1] << '\n';
  return 0;
} catch (const tidemark::Error& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
