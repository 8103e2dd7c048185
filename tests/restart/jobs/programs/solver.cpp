// Usage: solver STEP_COUNT. See ../solver_jobs.py for what the four solvers have in common.
#include <netcdf.h>

#include <array>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <map>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <tidemark/tidemark.hpp>

namespace {

using namespace tidemark;

constexpr size_t kCellCount = 40'000;
constexpr uint32_t kStopSlot = 0;
constexpr uint32_t kVolumeSlot = 1;

void check_netcdf(int status) {
  if (status != NC_NOERR) throw std::runtime_error(nc_strerror(status));
}

// A compressed NetCDF-4 file that stays open.
class MapFile {
 public:
  MapFile() {
    std::array<int, 2> dimensions{};
    check_netcdf(nc_create("maps.out", NC_NETCDF4, &file_));
    check_netcdf(nc_def_dim(file_, "time", NC_UNLIMITED, &dimensions[0]));
    check_netcdf(nc_def_dim(file_, "cell", kMapSize, &dimensions[1]));
    check_netcdf(nc_def_var(file_, "depth", NC_DOUBLE, 2, dimensions.data(), &variable_));
    check_netcdf(nc_def_var_deflate(file_, variable_, 1, 1, 1));
  }
  ~MapFile() { nc_close(file_); }

  void append_map(std::span<const double> depths) {
    const std::array<size_t, 2> start{map_count_++, 0};
    const std::array<size_t, 2> count{1, kMapSize};
    check_netcdf(nc_put_vara_double(file_, variable_, start.data(), count.data(),
                                    depths.last(kMapSize).data()));
    check_netcdf(nc_sync(file_));
  }

 private:
  static constexpr size_t kMapSize = 2000;
  int file_ = 0;
  int variable_ = 0;
  size_t map_count_ = 0;
};

class Solver {
 public:
  void run_steps(long step_count) {
    std::optional<MapFile> map_file;
    if (rank_ == 0) map_file.emplace();
    for (bool is_last = false; !is_last;) {
      const std::span<double> depths = update_cells();
      if (step_ % 4 == rank_ % 4) append_ticket();
      gauge_file_ << step_ << ' ' << std::hexfloat << depths[begin_] << std::endl;
      contribute_value(kVolumeSlot, Reduction::sum, depths[end_ - 1]);
      if (rank_ == 0 && (step_ == step_count || std::filesystem::exists("stop"))) {
        contribute_value(kStopSlot, Reduction::sum, 1);
      }
      // A split barrier, with private work between its halves.
      arrive_at_barrier();
      if (std::chrono::steady_clock::now() < start_time_)
        throw std::runtime_error("clock decreased");
      complete_barrier();
      is_last = get_reduction(kStopSlot, Reduction::sum) != 0;
      if (rank_ != 0) continue;
      if (step_ % 10 == 0) map_file->append_map(depths);
      std::cout << "step " << step_ << ' ' << std::hexfloat
                << get_reduction(kVolumeSlot, Reduction::sum) << std::endl;
      if (is_last) {
        std::ofstream("field-0.out")
            .write(reinterpret_cast<char*>(depths.data()), std::ssize(depths) * 8);
      }
    }
  }

 private:
  std::span<double> update_cells() {
    const std::span<double> source = depths_.subspan(step_ % 2 * kCellCount, kCellCount);
    const std::span<double> target = depths_.subspan(++step_ % 2 * kCellCount, kCellCount);
    for (size_t cell = begin_; cell < end_; ++cell) {
      target[cell] = (source[(cell + kCellCount - 700) % kCellCount] + source[cell] +
                      source[(cell + 1) % kCellCount]) /
                     3;
    }
    sources_[begin_ + generator_() % (end_ - begin_)] = distribution_(generator_);
    if (sources_.size() > 50) sources_.erase(sources_.begin());
    for (const auto& [cell, rate] : sources_) target[cell] += rate;
    return target;
  }

  void append_ticket() {
    Lock lock(0);
    const std::scoped_lock guard(lock);
    std::ofstream("tickets.out", std::ios::app) << "ticket " << ++ticket_counts_[0] << '\n';
  }

  const Worker worker_;
  const int rank_ = worker_.get_rank();
  const size_t begin_ = kCellCount * rank_ / worker_.get_worker_count();
  const size_t end_ = kCellCount * (rank_ + 1) / worker_.get_worker_count();
  const std::span<double> depths_ = map_array<double>("depths", 2 * kCellCount);
  const std::span<long> ticket_counts_ = map_array<long>("ticket_count", 1);
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  long step_ = 0;
  std::mt19937 generator_{static_cast<unsigned>(rank_)};
  std::normal_distribution<double> distribution_;
  std::map<size_t, double> sources_;
  std::ofstream gauge_file_{"gauge-" + std::to_string(rank_) + ".out"};
};

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  Solver().run_steps(std::stol(arguments[1]));
}
