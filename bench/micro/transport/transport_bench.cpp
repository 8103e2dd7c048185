// Measures the transport beside plain sockets. Each node is a thread of this process.
#include <fcntl.h>
#include <fmt/format.h>
#include <malloc.h>
#include <sched.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <asio/post.hpp>
#include <asio/read.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <future>
#include <list>
#include <optional>
#include <random>
#include <thread>

#include "common/check.h"
#include "common/decimal_options.h"
#include "transport/socket.h"
#include "transport/tls_session.h"
#include "transport/transport.h"

namespace tidemark {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;
constexpr size_t kPingSize = 100;

struct Settings {
  bool is_spinning = false;
  bool is_plain = false;
  bool is_encrypted = true;
  size_t round_count = 20'000;
  size_t step_count = 10;
  size_t step_size = size_t{256} << 20;
  size_t min_message_size = 20'000;
  size_t max_message_size = 260'000;
  unsigned stream_count = 1;
  unsigned sender_count = 1;
  int top_pad_size = 0;
  std::string receiver_host = "127.0.0.1";
  std::string sender_host = "127.0.0.1";
  std::string receiver_namespace;
};

double get_elapsed_seconds(Clock::time_point start) {
  return Seconds(Clock::now() - start).count();
}

void print_latencies(std::vector<double> seconds) {
  std::sort(seconds.begin(), seconds.end());
  fmt::print("round trip: p50 {:.2f} us, p99 {:.2f} us, max {:.0f} us\n",
             seconds.at(seconds.size() / 2) * 1e6, seconds[seconds.size() * 99 / 100] * 1e6,
             seconds.back() * 1e6);
}

void run_until(asio::io_context& io_context, const Settings& settings,
               const std::function<bool()>& condition) {
  while (!condition()) settings.is_spinning ? io_context.poll() : io_context.run_one();
}

std::pair<transport::Socket, transport::Socket> create_socket_pair(asio::io_context& io_context) {
  asio::ip::tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
  transport::Socket client(io_context);
  client.connect(acceptor.local_endpoint());
  transport::Socket server = acceptor.accept();
  for (auto* socket : {&client, &server}) socket->set_option(asio::ip::tcp::no_delay(true));
  return {std::move(client), std::move(server)};
}

void measure_plain_latency(const Settings& settings) {
  asio::io_context io_context;
  auto sockets = create_socket_pair(io_context);
  const auto pass_message = [&](transport::Socket& socket, bool is_sending) {
    std::array<char, kPingSize> data{};
    const int descriptor = socket.native_handle();
    if (is_sending) return void(::send(descriptor, data.data(), data.size(), 0));
    while (::recv(descriptor, data.data(), data.size(), settings.is_spinning ? MSG_DONTWAIT : 0) <
           0) {
    }
  };
  const std::jthread server([&] {
    for (size_t index = 0; index < 2 * settings.round_count; ++index) {
      pass_message(sockets.second, index % 2 == 1);
    }
  });
  std::vector<double> latencies(settings.round_count);
  for (double& latency : latencies) {
    const auto start = Clock::now();
    pass_message(sockets.first, true);
    pass_message(sockets.first, false);
    latency = get_elapsed_seconds(start);
  }
  print_latencies(latencies);
}

// Copies between two buffers of a step's size, as the transport does.
void measure_plain_rate(const Settings& settings) {
  asio::io_context io_context;
  auto sockets = create_socket_pair(io_context);
  const std::vector<char> source(settings.step_size, 1);
  std::vector<char> target(settings.step_size);
  const auto start = Clock::now();
  const std::jthread sender([&] {
    for (size_t step = 0; step < settings.step_count; ++step) {
      asio::write(sockets.first, asio::buffer(source),
                  [](auto, auto) { return size_t{256} << 10; });
    }
  });
  for (size_t step = 0; step < settings.step_count; ++step) {
    asio::read(sockets.second, asio::buffer(target), [](auto, auto) { return size_t{256} << 10; });
  }
  fmt::print("{:.0f} MB/s\n",
             1e-6 * settings.step_count * settings.step_size / get_elapsed_seconds(start));
}

// Node 0 echoes Service::membership. It keeps Service::protocol until an empty message ends the
// step.
class Job {
 public:
  explicit Job(const Settings& settings) {
    TransportOptions options{.bulk_stream_count = settings.stream_count,
                             .bulk_thread_count = settings.stream_count,
                             .is_encrypted = settings.is_encrypted};
    std::vector<FileDescriptor> listeners(1 + settings.sender_count);
    std::async(std::launch::async, [&] {
      enter_namespace(settings.receiver_namespace);
      listeners[0] = open_listener({settings.receiver_host, 0});
    }).get();
    options.addresses.push_back({settings.receiver_host, get_listener_port(listeners[0])});
    for (size_t index = 1; index < listeners.size(); ++index) {
      listeners[index] = open_listener({settings.sender_host, 0});
      options.addresses.push_back({settings.sender_host, get_listener_port(listeners[index])});
    }
    receiver_.emplace(receiver_context_, listeners[0], options);
    for (size_t index = 1; index < listeners.size(); ++index) {
      options.self.node = static_cast<NodeId>(index);
      senders.emplace_back(io_context, listeners[index], options);
    }
    receiver_->set_handler(Service::membership, [this](Peer source, Bytes message) {
      receiver_->send_message(source, Service::membership, Lane::control, {std::move(message)});
    });
    receiver_->set_handler(Service::protocol, [this](Peer, Bytes message) {
      if (message.empty()) return messages_.clear();
      messages_.push_back(std::move(message));
    });
    thread_ = std::jthread([this, &settings] {
      enter_namespace(settings.receiver_namespace);
      run_until(receiver_context_, settings, [this] { return receiver_context_.stopped(); });
    });
  }
  ~Job() { receiver_context_.stop(); }

  void send_ping() {
    senders.front().send_message({}, Service::membership, Lane::control, {ping_});
  }

  asio::io_context io_context{1};
  std::list<Transport> senders;

 private:
  static void enter_namespace(const std::string& path) {
    if (path.empty()) return;
    const FileDescriptor file(check_system_call(::open(path.c_str(), O_RDONLY), "opening " + path));
    check_system_call(::setns(file.get(), CLONE_NEWNET), "entering " + path);
  }

  Bytes ping_ = Bytes::copy_from(std::array<std::byte, kPingSize>{});
  asio::io_context receiver_context_{1};
  std::optional<Transport> receiver_;
  std::vector<Bytes> messages_;
  std::jthread thread_;
};

void measure_latency(const Settings& settings) {
  Job job(settings);
  std::vector<double> latencies;
  auto start = Clock::now();
  job.senders.front().set_handler(Service::membership, [&](Peer, Bytes) {
    latencies.push_back(get_elapsed_seconds(start));
    start = Clock::now();
    job.send_ping();
  });
  job.send_ping();
  run_until(job.io_context, settings, [&] { return latencies.size() >= settings.round_count; });
  print_latencies(latencies);
}

void queue_step(Job& job, const Settings& settings, const Bytes& source, std::mt19937& generator) {
  std::uniform_int_distribution sizes(settings.min_message_size, settings.max_message_size);
  auto sender = job.senders.begin();
  for (size_t offset = 0; offset < source.size();) {
    const size_t size = std::min(sizes(generator), source.size() - offset);
    sender->send_message({}, Service::protocol, Lane::bulk, {source.get_slice(offset, size)});
    if (++sender == job.senders.end()) sender = job.senders.begin();
    offset += size;
  }
}

rusage get_usage() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return usage;
}

double get_processor_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Runs both ends of TLS handshakes in memory.
void measure_handshakes(const Settings& settings) {
  using namespace transport;
  const TlsContext context(JobKey{}, "benchmark");
  const auto pass_output = [](TlsSession& source, TlsSession& destination) {
    std::span<const std::byte> input = source.get_output();
    const bool is_complete = destination.advance_handshake(input);
    source.consume_output(source.get_output().size());
    return is_complete;
  };
  const double start_seconds = get_processor_seconds();
  for (size_t round = 0; round < settings.round_count; ++round) {
    TlsSession client(context, TlsRole::client);
    TlsSession server(context, TlsRole::server);
    pass_output(server, client);
    pass_output(client, server);
    TIDEMARK_CHECK(pass_output(server, client) && pass_output(client, server));
  }
  fmt::print("{:.0f} us of processor time per handshake\n",
             (get_processor_seconds() - start_seconds) * 1e6 / settings.round_count);
}

// Also samples the control lane's latency and the stall durations. The first step is not timed.
void measure_rate(const Settings& settings) {
  Job job(settings);
  const Bytes source = Bytes::create(settings.step_size, [](std::span<std::byte> bytes) {
    std::fill(bytes.begin(), bytes.end(), std::byte{1});
  });
  std::vector<double> latencies;
  std::optional<Clock::time_point> ping_time;
  job.senders.front().set_handler(Service::membership, [&](Peer, Bytes) {
    latencies.push_back(get_elapsed_seconds(std::exchange(ping_time, {}).value()));
  });
  std::mt19937 generator(1);
  Clock::duration max_stall{};
  double seconds = 0;
  rusage initial_usage{};
  double initial_processor_seconds = 0;
  for (size_t step = 0; step <= settings.step_count; ++step) {
    const auto start = Clock::now();
    if (step == 1) {
      initial_usage = get_usage();
      initial_processor_seconds = get_processor_seconds();
    }
    queue_step(job, settings, source, generator);
    for (uint64_t backlog_size = 1; backlog_size > 0;) {
      if (!ping_time) {
        ping_time = Clock::now();
        job.send_ping();
      }
      job.io_context.run_for(std::chrono::milliseconds(1));
      backlog_size = 0;
      for (const Transport& sender : job.senders) {
        backlog_size += sender.get_bulk_load().backlog_bytes;
        for (const auto& link : sender.get_stalled_links())
          max_stall = std::max(max_stall, link.duration);
      }
    }
    if (step > 0) seconds += get_elapsed_seconds(start);
    job.senders.front().send_message({}, Service::protocol, Lane::control, {});
    job.io_context.run_for(std::chrono::milliseconds(20));
  }
  uint64_t session_count = 0;
  for (const Transport& sender : job.senders)
    session_count += sender.get_statistics().session_count;
  fmt::print("{:.3f} processor seconds per GB, ",
             (get_processor_seconds() - initial_processor_seconds) /
                 (1e-9 * settings.step_count * settings.step_size));
  fmt::print(
      "{:.1f} MB/s, {} page faults per step, peak {} MiB, longest stall {:.3f} s, {} sessions, ",
      1e-6 * settings.step_count * settings.step_size / seconds,
      (get_usage().ru_minflt - initial_usage.ru_minflt) / settings.step_count,
      get_usage().ru_maxrss >> 10, Seconds(max_stall).count(), session_count);
  print_latencies(latencies);
}

}  // namespace
}  // namespace tidemark

int main(int argc, char** argv) {
  using namespace tidemark;
  Settings settings;
  std::string mode;
  CLI::App app("Measures the transport beside plain sockets.");
  app.add_option("mode", mode)->required()->check(CLI::IsMember({"latency", "rate", "handshake"}));
  app.add_flag("--plain", settings.is_plain, "Use a plain socket on loopback");
  app.add_flag("!--no-encryption", settings.is_encrypted, "Send frames in plaintext");
  app.add_flag("--spin", settings.is_spinning, "Poll instead of blocking");
  app.add_option("--rounds", settings.round_count)->check(CLI::PositiveNumber);
  app.add_option("--steps", settings.step_count)->check(CLI::PositiveNumber);
  app.add_option("--step-bytes", settings.step_size)->check(CLI::PositiveNumber);
  app.add_option("--min-message-bytes", settings.min_message_size)->check(CLI::PositiveNumber);
  app.add_option("--max-message-bytes", settings.max_message_size)->check(CLI::PositiveNumber);
  app.add_option("--streams", settings.stream_count)->check(CLI::PositiveNumber);
  app.add_option("--senders", settings.sender_count)->check(CLI::PositiveNumber);
  app.add_option("--top-pad-bytes", settings.top_pad_size, "M_TOP_PAD for malloc");
  app.add_option("--receiver-host", settings.receiver_host);
  app.add_option("--sender-host", settings.sender_host);
  app.add_option("--receiver-namespace", settings.receiver_namespace, "Such as /run/netns/NAME");
  tidemark::require_decimal_integers(app);
  CLI11_PARSE(app, argc, argv);
  ::mallopt(M_MMAP_THRESHOLD, 32 << 20);
  ::mallopt(M_TRIM_THRESHOLD, INT_MAX);
  if (settings.top_pad_size > 0) ::mallopt(M_TOP_PAD, settings.top_pad_size);
  if (mode == "handshake") {
    measure_handshakes(settings);
  } else if (mode == "latency") {
    (settings.is_plain ? measure_plain_latency : measure_latency)(settings);
  } else {
    (settings.is_plain ? measure_plain_rate : measure_rate)(settings);
  }
}
