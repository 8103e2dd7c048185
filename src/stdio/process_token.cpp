#include "stdio/process_token.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <random>

#include "common/files.h"

namespace tidemark {
namespace {

// The token is the upper half of an incarnation.
constexpr unsigned kTokenShift = 32;

uint64_t generate_half() {
  std::random_device device;
  return std::uniform_int_distribution<uint32_t>(1)(device);
}

uint64_t get_process_token() {
  static const uint64_t kToken = generate_half();
  return kToken;
}

std::filesystem::path get_token_path(const std::filesystem::path& run_directory, NodeId node) {
  return run_directory / fmt::format("node-{}.token", to_index(node));
}

}  // namespace

uint64_t generate_incarnation() { return get_process_token() << kTokenShift | generate_half(); }

void write_process_token(const std::filesystem::path& run_directory, NodeId node) try {
  publish_file(get_token_path(run_directory, node), fmt::format("{}\n", get_process_token()));
} catch (const std::system_error& error) {
  spdlog::warn("the run directory will not count as shared: {}", error.what());
}

bool has_process_token(const std::filesystem::path& run_directory, NodeId node,
                       uint64_t incarnation) {
  uint64_t token = 0;
  std::ifstream(get_token_path(run_directory, node)) >> token;
  return token == incarnation >> kTokenShift;
}

}  // namespace tidemark
