#include "node/process_launcher.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <csignal>

namespace tidemark {

std::shared_ptr<void> ProcessLauncher::start_process(SubprocessOptions options,
                                                     const NodeChannel& channel,
                                                     WorkerProcess::ExitHandler on_exit) {
  const auto child = std::make_shared<Child>();
  const std::weak_ptr weak_child = child;
  child->on_exit = std::move(on_exit);
  child->process.emplace(io_context_, std::move(options), channel,
                         [this, weak_child](int wait_status) {
                           const WorkerProcess::ExitHandler handler = weak_child.lock()->on_exit;
                           children_.remove(weak_child.lock());
                           if (handler) handler(wait_status);
                         });
  children_.push_back(child);
  return {nullptr, [weak_child](void*) {
            const std::shared_ptr<Child> running = weak_child.lock();
            if (!running) return;
            running->on_exit = {};
            signal_process_trees({running->process->get_process_id()}, SIGKILL);
          }};
}

std::shared_ptr<void> ProcessLauncher::start_shadow(const ShadowProgram& program,
                                                    const NodeChannel& channel,
                                                    int input_descriptor,
                                                    std::function<void()> on_exit) try {
  // A file that has replaced the executable might run its main function.
  if (find_file_identity(program.executable) != program.identity) {
    throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory),
                            fmt::format("the worker's executable \"{}\"", program.executable));
  }
  SubprocessOptions options{.command = {program.executable},
                            .environment = program.environment,
                            .is_isolated = true,
                            .descriptors = {{input_descriptor, input_descriptor}}};
  // All shadows of a node would bind their threads to the same cores.
  options.environment.insert(options.environment.begin(), "OMP_PROC_BIND=false");
  options.environment.push_back(fmt::format("{}={}", kShadowVariable, input_descriptor));
  return start_process(std::move(options), channel,
                       [on_exit = std::move(on_exit)](int) { on_exit(); });
} catch (const std::system_error& error) {
  if (!std::exchange(has_logged_shadow_error_, true)) {
    spdlog::warn("node {} cannot start a shadow, so workers send their diffs: {}", to_index(node_),
                 error.what());
  }
  throw;
}

std::vector<pid_t> ProcessLauncher::get_process_ids() const {
  std::vector<pid_t> process_ids;
  process_ids.reserve(children_.size());
  for (const auto& child : children_) process_ids.push_back(child->process->get_process_id());
  return process_ids;
}

void add_replay_files(SubprocessOptions& options, const ReplayFiles& files) {
  const int checkpoint = files.checkpoint.get();
  const int log = files.log.get();
  options.descriptors.insert({{checkpoint, checkpoint}, {log, log}});
  options.environment.push_back(fmt::format("{}={},{}", kRestoreVariable, checkpoint, log));
}

}  // namespace tidemark
