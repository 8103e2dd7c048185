// tidemark-first-read: how fast workers read parts of a grid that others wrote in row strips.
#include <CLI/CLI.hpp>
#include <iostream>

#include "common/decimal_options.h"
#include "flood/kernel/hash.h"
#include "flood/kernel/partition.h"
#include "flood/kernel/seeded_terrain.h"
#include "workloads/harness/measurement.h"
#include "workloads/harness/runtime.h"

namespace tidemark::bench {
namespace {

using flood::Layout;
using flood::Rectangle;

constexpr int64_t kWordsPerPage = 4096 / sizeof(uint64_t);

struct Options {
  std::string pattern = "tile";
  uint64_t size_bytes = uint64_t{256} << 20;
  int node_count = 0;
  int write_step_count = 10;
  double link_bytes_per_second = 0;
};

// What the workers of one node read from the strips of other nodes.
struct RemoteVolume {
  int64_t word_count = 0;
  int64_t page_count = 0;

  auto operator<=>(const RemoteVolume&) const = default;
};

class FirstRead {
 public:
  FirstRead(const Options& options, Runtime& runtime) : options_(options), runtime_(runtime) {
    const int worker_count = runtime.get_worker_count();
    if (options.node_count > worker_count) {
      throw std::invalid_argument("--nodes exceeds the worker count " +
                                  std::to_string(worker_count));
    }
    const auto terrain = flood::create_square_terrain(options.size_bytes / sizeof(uint64_t), 1, 0);
    column_count_ = terrain.get_extent().columns.size();
    words_ = runtime.map_array<uint64_t>("grid", terrain.get_extent().count_cells());
    written_parts_ = partition_terrain(terrain, Layout::kRows, worker_count);
    read_parts_ =
        partition_terrain(terrain, options.pattern == "tile" ? Layout::kTiles : Layout::kColumns,
                          options.pattern == "whole" ? 1 : worker_count);
    read_parts_.resize(worker_count);
  }

  void run_and_report() {
    const size_t rank = runtime_.get_rank();
    for (int step = 1; step <= options_.write_step_count; ++step) {
      visit_indices(written_parts_[rank],
                    [&](int64_t index) { words_[index] = flood::combine_hashes(step, index); });
      runtime_.wait_barrier();
    }
    uint64_t checksum = 0;
    const double seconds = measure_seconds([&] {
      visit_indices(read_parts_[rank], [&](int64_t index) { checksum += words_[index] ^ index; });
    });
    // The check waits for the other readers, so that it takes no CPU time from them.
    runtime_.wait_barrier();
    uint64_t expected = 0;
    visit_indices(read_parts_[rank], [&](int64_t index) {
      expected += flood::combine_hashes(options_.write_step_count, index) ^ index;
    });
    check_equal("the checksum of the part", checksum, expected);
    const Durations durations = summarize_durations(runtime_.gather_values(seconds));
    if (rank == 0) std::cout << describe_result(durations) << std::endl;
  }

 private:
  void visit_indices(const Rectangle& part, const auto& visit) const {
    for (int64_t row = part.rows.begin; row < part.rows.end; ++row) {
      const int64_t end = row * column_count_ + part.columns.end;
      for (int64_t index = end - part.columns.size(); index < end; ++index) visit(index);
    }
  }

  int get_node_index(size_t rank) const { return rank * options_.node_count / read_parts_.size(); }

  RemoteVolume compute_remote_volume(int node_index) const {
    RemoteVolume volume;
    std::vector<bool> is_page_read(words_.size() / kWordsPerPage + 1);
    for (size_t reader = 0; reader < read_parts_.size(); ++reader) {
      if (get_node_index(reader) != node_index) continue;
      for (size_t writer = 0; writer < written_parts_.size(); ++writer) {
        const Rectangle cells = read_parts_[reader].intersect(written_parts_[writer]);
        if (get_node_index(writer) == node_index || cells.empty()) continue;
        volume.word_count += cells.count_cells();
        for (int64_t row = cells.rows.begin; row < cells.rows.end; ++row) {
          const auto find_page = [&](int64_t column) {
            return is_page_read.begin() + (row * column_count_ + column) / kWordsPerPage;
          };
          std::fill(find_page(cells.columns.begin), find_page(cells.columns.end - 1) + 1, true);
        }
      }
    }
    volume.page_count = std::count(is_page_read.begin(), is_page_read.end(), true);
    return volume;
  }

  Json describe_result(const Durations& durations) const {
    RemoteVolume busiest;
    for (int index = 0; index < options_.node_count; ++index) {
      busiest = std::max(busiest, compute_remote_volume(index));
    }
    const double rate = busiest.word_count * sizeof(uint64_t) / durations.max_seconds;
    Json result{{"pattern", options_.pattern},
                {"grid_bytes", words_.size_bytes()},
                {"read_seconds", durations.max_seconds},
                {"remote_bytes", busiest.word_count * sizeof(uint64_t)},
                {"remote_page_bytes", busiest.page_count * kWordsPerPage * sizeof(uint64_t)},
                {"remote_bytes_per_second", rate}};
    if (options_.link_bytes_per_second > 0) {
      result["link_rate_fraction"] = rate / options_.link_bytes_per_second;
    }
    return result;
  }

  const Options& options_;
  Runtime& runtime_;
  int64_t column_count_;
  std::span<uint64_t> words_;
  std::vector<Rectangle> written_parts_;
  std::vector<Rectangle> read_parts_;
};

}  // namespace
}  // namespace tidemark::bench

int main(int argument_count, char** arguments) try {
  using namespace tidemark::bench;
  CLI::App parser("Times the first read of a grid that was written in rows; prints one JSON line.");
  Options options;
  parser.option_defaults()->always_capture_default();
  parser
      .add_option("--pattern", options.pattern,
                  "Every worker reads a tile or a column strip, or rank 0 reads the whole grid")
      ->check(CLI::IsMember({"tile", "column", "whole"}));
  parser.add_option("--size", options.size_bytes, "Size of the grid, such as 256MiB or 12GB")
      ->transform(CLI::AsSizeValue(true))
      ->check(CLI::Range(uint64_t{1} << 20, uint64_t{1} << 42));
  parser.add_option("--nodes", options.node_count, "Number of nodes with workers")
      ->check(CLI::Range(2, 1 << 15))
      ->required();
  parser
      .add_option("--write-steps", options.write_step_count,
                  "Steps that write the grid first, so that its homes move to the writers")
      ->check(CLI::PositiveNumber);
  parser
      .add_option("--link-rate", options.link_bytes_per_second,
                  "Bytes per second, from tidemark-link-probe")
      ->check(CLI::PositiveNumber);
  tidemark::require_decimal_integers(parser);
  CLI11_PARSE(parser, argument_count, arguments);
  run_on_c_api([&](Runtime& runtime) { FirstRead(options, runtime).run_and_report(); });
  return 0;
} catch (const std::exception& error) {
  std::cerr << "tidemark-first-read: " << error.what() << '\n';
  return 1;
}
