#include "workloads/baselines/baseline_solver.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <iostream>
#include <optional>
#include <variant>

#include "flood/kernel/kernel.h"
#include "flood/kernel/staged_kernel.h"
#include "flood/kernel/staged_output.h"
#include "workloads/baselines/collectives.h"
#include "workloads/baselines/file_checkpoint.h"
#include "workloads/baselines/halo_exchange.h"
#include "workloads/baselines/partner_checkpoint.h"

namespace tidemark::bench {
namespace {

struct System {
  int64_t checkpoint_interval;  // In steps; 0 for none.
  Encoding encoding = Encoding::kRaw;
  bool has_file_checkpoints = false;
};

const std::map<std::string, System>& get_systems() {
  static const std::map<std::string, System> systems = {
      {"halo", {0}},
      {"partner", {1}},
      {"partner-lz4", {1, Encoding::kChangedBlocksLz4}},
      {"periodic", {100}},
      {"tuned", {0, Encoding::kRaw, true}}};
  return systems;
}

struct RankRecord {
  flood::Summary summary;
  Traffic timed_traffic;
  rusage usage;
};

class BaselineRank {
 public:
  BaselineRank(const BaselineOptions& options, const Workload& workload, Communicator& communicator)
      : system_(get_systems().at(options.system)),
        workload_(workload),
        communicator_(communicator),
        parts_(flood::partition_terrain(*workload.get_model().terrain, options.workload.layout,
                                        communicator.get_rank_count())),
        part_(parts_[communicator.get_rank()]),
        chunks_(split_into_chunks(part_)),
        storage_(part_.expand(1)),
        kernel_(create_kernel()),
        halo_(communicator, grid_, parts_) {
    std::vector<Link> links = list_collective_links(communicator);
    for (const Link link : halo_.list_links()) links.push_back(link);
    if (system_.checkpoint_interval > 0) {
      checkpoint_.emplace(communicator, system_.encoding, grid_, parts_, counter_);
      for (const Link link : checkpoint_->list_links()) links.push_back(link);
    }
    communicator.open_links(links);
    if (system_.has_file_checkpoints) {
      files_.emplace(communicator, options.checkpoint_directory,
                     options.mean_seconds_between_failures);
    }
  }

  RankRecord run_steps(std::vector<int64_t>& timestamps_ns) {
    const flood::Schedule& schedule = workload_.get_schedule();
    Traffic warmup_traffic;
    wait_barrier(communicator_);
    const int64_t first_step = files_ ? restore_checkpoint() : 0;
    timestamps_ns.assign(first_step, flood::read_wall_clock_ns());
    for (int64_t step = first_step; step < schedule.step_count; ++step) {
      if (files_ && files_->is_checkpoint_due(step))
        files_->write_checkpoint(step, list_state_segments(step));
      timestamps_ns.push_back(flood::read_wall_clock_ns());
      if (step == schedule.warmup_step_count) {
        warmup_traffic = communicator_.get_traffic();
        compute_seconds_ = 0;
      }
      // Counted from the end, so that the last step is saved and its replica can be verified.
      const bool saves =
          checkpoint_ && (schedule.step_count - 1 - step) % system_.checkpoint_interval == 0;
      std::visit([&](auto& kernel) { run_step(kernel, step, saves ? &*checkpoint_ : nullptr); },
                 kernel_);
    }
    timestamps_ns.push_back(flood::read_wall_clock_ns());

    const Traffic& traffic = communicator_.get_traffic();
    RankRecord record{flood::summarize_part(grid_, part_, schedule.step_count, model_.time_scheme),
                      {traffic.sent_bytes - warmup_traffic.sent_bytes,
                       traffic.sent_message_count - warmup_traffic.sent_message_count}};
    record.summary.output_hash = output_hash_;
    record.summary.add_counter(counter_);
    record.summary.compute_seconds = compute_seconds_;
    ::getrusage(RUSAGE_SELF, &record.usage);
    if (checkpoint_) checkpoint_->verify_replica();
    communicator_.wait_for_channel(Channel::kHalo);
    return record;
  }

 private:
  using AnyKernel = std::variant<flood::Kernel, flood::StagedKernel>;

  AnyKernel create_kernel() const {
    const flood::Terrain& terrain = *model_.terrain;
    flood::initialize_part(terrain, grid_, grid_.extent.intersect(terrain.get_extent()));
    if (model_.time_scheme == flood::TimeScheme::kStaged) {
      return flood::StagedKernel(model_, grid_, part_);
    }
    return flood::Kernel(model_, grid_, part_);
  }

  const flood::TimeLevel& get_state_level(int64_t step_count) const {
    return grid_.get_level(model_.time_scheme == flood::TimeScheme::kStaged ? 0 : step_count);
  }

  // The prognostic fields and the accumulated values after `step_count` steps.
  FileCheckpoint::Segments list_state_segments(int64_t step_count) {
    const auto to_bytes = [](auto* values, size_t count) {
      return std::as_writable_bytes(std::span(values, count));
    };
    const size_t cell_count = grid_.extent.count_cells();
    FileCheckpoint::Segments segments{to_bytes(&counter_, 1), to_bytes(&time_, 1),
                                      to_bytes(&output_hash_, 1),
                                      to_bytes(grid_.max_depth, cell_count)};
    for (double* array : get_state_level(step_count).get_arrays())
      segments.push_back(to_bytes(array, cell_count));
    return segments;
  }

  // Returns the number of steps that earlier launches have saved.
  int64_t restore_checkpoint() {
    const int64_t step_count = files_->select_checkpoint();
    if (step_count == 0) return 0;
    if (step_count >= workload_.get_schedule().step_count) {
      throw std::invalid_argument(fmt::format(
          "--checkpoint-directory has a checkpoint of step {}, which --steps must exceed",
          step_count));
    }
    files_->read_checkpoint(list_state_segments(step_count));
    start_both_exchanges(get_state_level(step_count));
    return step_count;
  }

  void run_timed(const auto& compute) { compute_seconds_ += flood::measure_seconds(compute); }

  // Calls visit(rows, their chunks), with one chunk for each thread.
  void visit_chunk_groups(const auto& visit) const {
    for (std::span rest(chunks_); !rest.empty();) {
      const std::span group = rest.first(std::min<size_t>(model_.thread_count, rest.size()));
      visit(flood::Range{group.front().begin, group.back().end}, group);
      rest = rest.subspan(group.size());
    }
  }

  void run_step(const flood::Kernel& kernel, int64_t step, PartnerCheckpoint* checkpoint) {
    const auto advance_rows = [&](flood::Range rows) {
      flood::BoundaryInflows inflows{};
      run_timed([&] { inflows = kernel.advance_rows(step, rows); });
      return inflows;
    };
    if (step > 0) halo_.finish_exchange(grid_.get_level(step));
    const flood::TimeLevel& next = grid_.get_level(step + 1);
    if (checkpoint != nullptr) checkpoint->start_checkpoint(next);
    // The edge rows are computed ahead, so that they travel while the rest is computed.
    for (const flood::Range rows : halo_.get_edge_rows()) advance_rows(rows);
    halo_.start_exchange(HaloExchange::Axis::kNorthSouth, next);
    flood::BoundaryInflows total{};
    visit_chunk_groups([&](flood::Range rows, std::span<const flood::Range> chunks) {
      const flood::BoundaryInflows inflows = advance_rows(rows);
      total = {total[0] + inflows[0], total[1] + inflows[1]};
      if (checkpoint != nullptr) {
        for (const flood::Range chunk : chunks) checkpoint->send_chunk(chunk);
      }
      communicator_.make_progress();
    });
    halo_.start_exchange(HaloExchange::Axis::kWestEast, next);
    add_inflows(total);
    if (checkpoint != nullptr) checkpoint->finish_checkpoint();
    // A reduction is also a barrier, but this one precedes the end of the checkpoint.
    if (!model_.has_global_counter || checkpoint != nullptr) wait_barrier(communicator_);
    if (checkpoint != nullptr) checkpoint->commit_checkpoint();
  }

  // Message passing needs no locks: each rank accumulates, and the totals are reduced at the end.
  // A global counter is reduced in each step, and rank 0 accumulates it.
  void add_inflows(const flood::BoundaryInflows& inflows) {
    flood::Counter step_counter;
    for (const uint64_t inflow : inflows) step_counter.add_inflow(inflow);
    std::array values{step_counter.volume, step_counter.update_count};
    if (model_.has_global_counter) {
      reduce_sums(communicator_, values);
      if (communicator_.get_rank() != 0) return;
    }
    counter_.volume += values[0];
    counter_.update_count += values[1];
  }

  // The halo exchanges order the stages, so only a checkpoint needs a barrier.
  void run_step(flood::StagedKernel& kernel, int64_t step, PartnerCheckpoint* checkpoint) {
    const flood::TimeLevel& state = grid_.levels[0];
    const flood::TimeLevel& prediction = grid_.levels[1];
    if (flood::is_field_step(model_, step)) gather_field(step);
    reduce_time_step_and_gauges(kernel, step);
    if (step > 0) halo_.finish_exchange(state);
    run_timed([&] { kernel.run_stage(flood::Stage::kPredictor, time_); });
    start_both_exchanges(prediction);
    halo_.finish_exchange(prediction);
    if (checkpoint != nullptr) checkpoint->start_checkpoint(state);
    run_timed([&] { kernel.compute_fluxes(flood::Stage::kCorrector, time_); });
    visit_chunk_groups([&](flood::Range rows, std::span<const flood::Range> chunks) {
      run_timed([&] { kernel.update_rows(flood::Stage::kCorrector, rows); });
      if (checkpoint == nullptr) return;
      for (const flood::Range chunk : chunks) checkpoint->send_chunk(chunk);
      communicator_.make_progress();
    });
    start_both_exchanges(state);
    if (checkpoint == nullptr) return;
    checkpoint->finish_checkpoint();
    wait_barrier(communicator_);
    checkpoint->commit_checkpoint();
  }

  void start_both_exchanges(const flood::TimeLevel& level) {
    halo_.start_exchange(HaloExchange::Axis::kNorthSouth, level);
    halo_.start_exchange(HaloExchange::Axis::kWestEast, level);
  }

  // One reduction serves both, because positive doubles are ordered like their bits.
  void reduce_time_step_and_gauges(const flood::StagedKernel& kernel, int64_t step) {
    flood::GaugeRow gauges = flood::read_gauges(model_, grid_, part_);
    std::vector<uint64_t> values(gauges.begin(), gauges.end());
    run_timed([&] { values.push_back(std::bit_cast<uint64_t>(kernel.compute_time_step_limit())); });
    reduce_minima(communicator_, values);
    time_ = time_.create_next(std::bit_cast<double>(values.back()));
    std::copy_n(values.begin(), gauges.size(), gauges.begin());
    if (communicator_.get_rank() == 0) output_hash_ += flood::hash_gauges(step, gauges);
  }

  void gather_field(int64_t step) {
    int64_t slot_size = 0;
    for (const flood::Rectangle& part : parts_) {
      slot_size = std::max(slot_size, flood::count_field_samples(part));
    }
    std::vector<double> slots(slot_size * parts_.size());
    std::ranges::copy(flood::sample_field(grid_, part_),
                      slots.begin() + slot_size * communicator_.get_rank());
    gather_records(communicator_, std::as_writable_bytes(std::span(slots)));
    if (communicator_.get_rank() != 0) return;
    for (size_t rank = 0; rank < parts_.size(); ++rank) {
      output_hash_ +=
          flood::hash_field(step, parts_[rank], std::span(slots).subspan(slot_size * rank));
    }
  }

  const System system_;
  const Workload& workload_;
  const flood::Model& model_ = workload_.get_model();
  Communicator& communicator_;
  const std::vector<flood::Rectangle> parts_;
  const flood::Rectangle part_;
  const std::vector<flood::Range> chunks_;
  const flood::PrivateGrid storage_;
  const flood::GridView& grid_ = storage_.get_view();
  AnyKernel kernel_;
  HaloExchange halo_;
  flood::Counter counter_;
  std::optional<PartnerCheckpoint> checkpoint_;
  std::optional<FileCheckpoint> files_;
  double compute_seconds_ = 0;
  // Only the `staged` scheme uses these two.
  flood::StepTime time_;
  uint64_t output_hash_ = 0;
};

// Uses the field names of Tidemark's --report.
nlohmann::ordered_json describe_nodes(const std::vector<RankRecord>& records,
                                      const Communicator& communicator, int64_t timed_step_count) {
  const auto convert_to_seconds = [](timeval time) { return time.tv_sec + time.tv_usec * 1e-6; };
  nlohmann::ordered_json nodes;
  for (int rank = 0; rank < std::ssize(records); ++rank) {
    const RankRecord& record = records[rank];
    nlohmann::ordered_json& node = nodes[communicator.get_node_index(rank)];
    const auto accumulate = [&](const char* group, const char* name, auto value) {
      nlohmann::ordered_json& total = node[group][name];
      total = total.is_null() ? value : total.get<decltype(value)>() + value;
    };
    accumulate(
        "counters", "cpu_seconds",
        convert_to_seconds(record.usage.ru_utime) + convert_to_seconds(record.usage.ru_stime));
    accumulate("counters", "peak_memory_bytes", record.usage.ru_maxrss * 1024);
    accumulate("steady_state", "sent_bytes", record.timed_traffic.sent_bytes);
    accumulate("steady_state", "sent_message_count", record.timed_traffic.sent_message_count);
    node["steady_state"]["barrier_count"] = timed_step_count;
  }
  return nodes;
}

}  // namespace

void add_baseline_options(CLI::App& parser, BaselineOptions& options) {
  add_workload_options(parser, options.workload);
  parser.add_option("--system", options.system, "The baseline")
      ->check(CLI::IsMember(get_systems()));
  parser.add_option("--checkpoint-directory", options.checkpoint_directory,
                    "For tuned: it continues from the checkpoint there, if there is one");
  parser
      .add_option("--mtbf", options.mean_seconds_between_failures,
                  "For tuned: the mean seconds between failures")
      ->check(CLI::PositiveNumber);
}

void check_placement(const BaselineOptions& options, int rank_count, int node_count) {
  if (rank_count < node_count) {
    throw std::invalid_argument(
        fmt::format("worker count {} is less than node count {}", rank_count, node_count));
  }
  if (get_systems().at(options.system).has_file_checkpoints && options.checkpoint_directory.empty())
    throw std::invalid_argument("--system tuned needs --checkpoint-directory");
  if (get_systems().at(options.system).checkpoint_interval > 0 &&
      (node_count < 2 || rank_count % node_count != 0)) {
    throw std::invalid_argument(
        fmt::format("--system {} needs two or more nodes with equal worker counts, but has {} "
                    "workers on {} nodes",
                    options.system, rank_count, node_count));
  }
}

void run_baseline(const BaselineOptions& options, Communicator& communicator) {
  const Workload workload(options.workload);
  flood::RunResult result{workload.get_schedule(), communicator.get_rank_count(),
                          workload.get_model().time_scheme};
  std::vector<RankRecord> records(communicator.get_rank_count());
  records[communicator.get_rank()] =
      BaselineRank(options, workload, communicator).run_steps(result.timestamps_ns);
  gather_records(communicator, std::as_writable_bytes(std::span(records)));
  if (communicator.get_rank() != 0) return;
  for (const RankRecord& record : records) result.summary.merge(record.summary);
  nlohmann::ordered_json description = workload.describe_result(options.system, result);
  description["nodes"] = describe_nodes(records, communicator, result.schedule.count_timed_steps());
  std::cout << description << std::endl;
}

}  // namespace tidemark::bench
