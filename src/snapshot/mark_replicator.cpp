#include "snapshot/mark_replicator.h"

#include <algorithm>

#include "snapshot/local_journal.h"
#include "snapshot/undo_directory.h"
#include "snapshot/used_files.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

// A rank asks once after each snapshot.
constexpr std::chrono::milliseconds kPollInterval{100};

}  // namespace

MarkReplicator::MarkReplicator(asio::io_context& io_context, PeerCalls& calls, NodeId self,
                               const JobLineage& lineage,
                               std::function<std::optional<uint64_t>()> find_termination)
    : calls_(calls),
      self_(self),
      lineage_(lineage),
      find_termination_(std::move(find_termination)),
      timer_(std::make_shared<asio::steady_timer>(io_context)),
      disk_thread_(io_context, "--snapshot-directory " +
                                   lineage.get_journal().get_snapshot_directory().string()) {}

MarkReplicator::~MarkReplicator() { record_termination(); }

// From then on, the signal handlers of the ranks change files without waiting for their marks.
void MarkReplicator::record_termination() {
  const std::optional<uint64_t> barrier_count = find_termination_();
  if (!barrier_count) return;
  disk_thread_.post_task([journal = lineage_.get_journal(), barrier_count] {
    if (fs::exists(journal.get_path()) && is_host_local_path(journal.get_path()))
      store_mark(journal, {*barrier_count, kAnyDiskId, "the job has sent SIGTERM to its ranks"});
  });
}

void MarkReplicator::handle_request(const MarkRequest& mark, PeerCalls::ReplyHandler send_reply) {
  disk_thread_.post_task_with_continuation(
      [journal = lineage_.get_journal(mark.lineage_id), mark, send_reply] {
        CopyReply reply;
        try {
          store_mark(journal, mark);
        } catch (const std::exception& error) {
          reply.error = error.what();
        }
        return [send_reply, reply] { send_reply(reply); };
      });
}

void MarkReplicator::schedule_poll() {
  timer_->expires_after(kPollInterval);
  timer_->async_wait([this, timer = std::weak_ptr(timer_)](std::error_code error) {
    if (!error && !timer.expired()) read_requests();
  });
}

void MarkReplicator::read_requests() {
  record_termination();
  disk_thread_.post_task_with_continuation(
      [this, journal = lineage_.get_journal(), lineage_id = lineage_.get_id(),
       epoch = calls_.get_epoch()]() -> DiskThread::Continuation {
        // The ranks of a shared journal make no requests.
        if (!is_host_local_path(journal.get_path())) return {};
        MarkRequest mark{.is_shared = false, .lineage_id = lineage_id};
        std::vector<fs::path> paths;
        try {
          const fs::path requests = journal.get_path() / kMarkRequestsName;
          std::error_code error;
          for (const fs::directory_entry& entry : fs::directory_iterator(requests, error)) {
            // Another node of this host may have removed it.
            const std::string reason = fs::read_symlink(entry, error);
            if (error) continue;
            const bool is_shared = entry.path().extension() == kRemoteExtension;
            if (is_shared || !mark.is_shared) mark.reason = reason;
            mark.is_shared |= is_shared;
            mark.barrier_count =
                std::max<uint64_t>(mark.barrier_count, std::stoull(entry.path().filename()));
            mark.disk_id = read_disk_id(journal);
            paths.push_back(entry);
          }
        } catch (const std::exception&) {
          paths.clear();
        }
        return [this, mark, paths, epoch] {
          if (epoch != calls_.get_epoch()) return;
          paths.empty() ? schedule_poll() : send_mark(mark, paths);
        };
      });
}

void MarkReplicator::send_mark(const MarkRequest& mark,
                               const std::vector<fs::path>& request_paths) {
  const auto finish_requests = [this, request_paths](const std::map<NodeId, CopyReply>& replies) {
    // One failed disk does not stall the job, if another has a copy.
    const auto error_count = std::ranges::count_if(
        replies, [](const auto& reply) { return !reply.second.error.empty(); });
    if (error_count == 0 || (error_count == 1 && replies.size() > 1)) {
      disk_thread_.post_task([request_paths] {
        for (const fs::path& path : request_paths) fs::remove(path);
      });
    }
    schedule_poll();
  };
  calls_.call_node<CopyReply>(self_, mark, [this, mark, finish_requests](const CopyReply& reply) {
    if (!reply.error.empty()) return schedule_poll();
    calls_.call_others<CopyReply>(self_, mark, finish_requests);
  });
}

}  // namespace tidemark
