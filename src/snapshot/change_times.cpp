#include "snapshot/change_times.h"

#include "snapshot/file_states.h"
#include "snapshot/job_file.h"

namespace tidemark {
namespace {

constexpr std::string_view kChangeTimeExtension = ".ctime";

// The earlier and the later time.
using RenewedTime = std::pair<int64_t, int64_t>;

}  // namespace

void add_renewed_change_time(const UndoDirectory& journal, uint64_t barrier_count,
                             const UndoRecord& record) {
  // A link has changed the time of its source.
  const std::string& path =
      record.action == UndoAction::remove_path ? record.other_path : record.path;
  const std::optional<struct statx> status = find_present_status(path);
  if (!status || (static_cast<int64_t>(status->stx_size) <= kMaxChecksummedInputSize &&
                  ::access(path.c_str(), R_OK) == 0)) {
    return;
  }
  journal.add_entry(
      barrier_count, kChangeTimeExtension,
      encode_value(RenewedTime{record.change_time_ns, to_nanoseconds(status->stx_ctime)}));
}

RenewedChangeTimes::RenewedChangeTimes(const UndoDirectory& journal) {
  for (const UndoDirectory::Entry& entry : journal.list_entries(kChangeTimeExtension, 0)) {
    try {
      const auto [earlier_ns, later_ns] = UndoDirectory::read_value<RenewedTime>(entry.path);
      earlier_times_ns_.emplace(later_ns, earlier_ns);
    } catch (const DamagedSnapshot&) {
      // The rollback that has continued after the crash has written it again.
      continue;
    }
  }
}

bool RenewedChangeTimes::is_equivalent(int64_t expected_time_ns, int64_t present_time_ns) const {
  std::vector<int64_t> times_ns{present_time_ns};
  for (size_t index = 0; index < times_ns.size(); ++index) {
    if (times_ns[index] == expected_time_ns) return true;
    for (auto [next, end] = earlier_times_ns_.equal_range(times_ns[index]); next != end; ++next) {
      if (std::ranges::count(times_ns, next->second) == 0) times_ns.push_back(next->second);
    }
  }
  return false;
}

}  // namespace tidemark
