#include "node/workers/process_launcher.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <csignal>

#include "node/checkpoints/chunked_file.h"

namespace tidemark {

std::shared_ptr<const pid_t> ProcessLauncher::start_process(SubprocessOptions options,
                                                            const NodeChannel& channel,
                                                            WorkerProcess::ExitHandler on_exit) {
  options.blocked_signals = get_signals_blocked_for_restore();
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
  return {new pid_t(child->process->get_process_id()), [weak_child](const pid_t* process_id) {
            delete process_id;
            const std::shared_ptr<Child> running = weak_child.lock();
            if (!running) return;
            running->on_exit = {};
            signal_process_trees({running->process->get_process_id()}, SIGKILL);
          }};
}

void add_replay_files(SubprocessOptions& options, const ReplayFiles& files) {
  const int checkpoint = files.checkpoint.get();
  const int log = files.log.get();
  options.descriptors.insert({{checkpoint, checkpoint}, {log, log}});
  options.environment.push_back(fmt::format("{}={},{}", kRestoreVariable, checkpoint, log));
  options.environment.push_back(
      fmt::format("{}={}", kCheckpointSizeVariable, files.checkpoint_size));
  options.blocked_signals = get_signals_blocked_for_restore();
  if (!files.external_chunks) return;
  std::vector descriptors{files.external_chunks->table.get(),
                          files.external_chunks->pool_file.get()};
  std::erase(descriptors, -1);
  for (const int descriptor : descriptors) options.descriptors.emplace(descriptor, descriptor);
  options.environment.push_back(
      fmt::format("{}={}", kExternalDataVariable, fmt::join(descriptors, ",")));
}

}  // namespace tidemark
