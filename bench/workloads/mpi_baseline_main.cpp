// tidemark-baseline-mpi: one rank of a baseline under mpirun.
#include <fmt/format.h>
#include <mpi.h>

#include "common/decimal_options.h"
#include "workloads/baselines/baseline_solver.h"

namespace tidemark::bench {
namespace {

// The default MPI error handler aborts the job, so results need no check.
class MpiCommunicator final : public Communicator {
 public:
  using Communicator::Communicator;

  void open_links(const std::vector<Link>&) override {}

  void start_receive(Link link, std::span<std::byte> buffer) override {
    MPI_Irecv(buffer.data(), buffer.size(), MPI_BYTE, link.peer_rank,
              static_cast<int>(link.channel), MPI_COMM_WORLD,
              &requests_[link.channel].emplace_back());
  }

  void make_progress() override {
    // A large message needs several calls: for its match, its acknowledgement and its payload.
    constexpr int kProgressCallCount = 16;
    for (auto& [channel, requests] : requests_) {
      int is_complete = 0;
      for (int call = 0; call < kProgressCallCount && is_complete == 0; ++call) {
        MPI_Testall(requests.size(), requests.data(), &is_complete, MPI_STATUSES_IGNORE);
      }
    }
  }

  void wait_for_channel(Channel channel) override {
    std::vector<MPI_Request>& requests = requests_[channel];
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
    requests.clear();
  }

 private:
  void post_send(Link link, std::span<const std::byte> message) override {
    MPI_Isend(message.data(), message.size(), MPI_BYTE, link.peer_rank,
              static_cast<int>(link.channel), MPI_COMM_WORLD,
              &requests_[link.channel].emplace_back());
  }

  std::map<Channel, std::vector<MPI_Request>> requests_;
};

}  // namespace
}  // namespace tidemark::bench

int main(int argument_count, char** arguments) try {
  using namespace tidemark::bench;
  CLI::App parser("Runs a message-passing baseline under mpirun.");
  BaselineOptions options;
  int node_count = 0;
  add_baseline_options(parser, options);
  parser
      .add_option("--nodes", node_count, "Number of nodes, which hold contiguous blocks of ranks")
      ->check(CLI::PositiveNumber)
      ->required();
  tidemark::require_decimal_integers(parser);
  CLI11_PARSE(parser, argument_count, arguments);

  int thread_level = 0;
  MPI_Init_thread(nullptr, nullptr, MPI_THREAD_FUNNELED, &thread_level);
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  check_placement(options, rank_count, node_count);
  MpiCommunicator communicator(rank, rank_count, node_count);
  run_baseline(options, communicator);
  MPI_Finalize();
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "tidemark-baseline-mpi: {}\n", error.what());
  return 1;
}
