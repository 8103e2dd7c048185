// Usage: PROGRAM FLAGS. See ../replication_test.cpp.
#include <string>
#include <tidemark/tidemark.hpp>

int main(int /*argument_count*/, char** arguments) try {
  const tidemark::Worker worker(std::stoi(arguments[1]));
  for (int step = 0; step < 12; ++step) tidemark::wait_barrier();
} catch (const std::exception&) {
  return 1;
}
