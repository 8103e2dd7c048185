#include "stdio/delivery_tracker.h"

#include <utility>

namespace tidemark {

void DeliveryTracker::record_delivery(const StreamId& stream, uint64_t end_offset,
                                      std::string_view incomplete_line) {
  const std::scoped_lock lock(mutex_);
  auto& [progress, line, cut] = streams_[stream];
  end_offset = std::max(end_offset, progress.end_offset);
  if (incomplete_line.size() > end_offset)
    incomplete_line.remove_prefix(incomplete_line.size() - end_offset);
  const uint64_t written_offset = end_offset - incomplete_line.size();
  // A long line grows by many pieces, and is copied only once.
  if (written_offset != progress.written_offset) line.clear();
  line += incomplete_line.substr(line.size());
  progress = {end_offset, written_offset};
  if (on_delivery_) std::exchange(on_delivery_, {})();
}

DeliveryTracker::Progress DeliveryTracker::get_progress(const StreamId& stream) {
  const std::scoped_lock lock(mutex_);
  return streams_[stream].progress;
}

std::string DeliveryTracker::get_incomplete_line(const StreamId& stream, uint64_t min_offset,
                                                 uint64_t end_offset) {
  const std::scoped_lock lock(mutex_);
  const auto& [progress, line, cut] = streams_[stream];
  const uint64_t offset = std::max(min_offset, progress.written_offset);
  if (offset >= end_offset || progress.end_offset < end_offset) return {};
  return line.substr(offset - progress.written_offset, end_offset - offset);
}

void DeliveryTracker::record_cut(const StreamId& stream, uint64_t end_offset, std::string line) {
  const std::scoped_lock lock(mutex_);
  streams_[stream].cut = {end_offset, std::move(line)};
  if (on_delivery_) std::exchange(on_delivery_, {})();
}

void DeliveryTracker::clear_cut(const StreamId& stream) {
  const std::scoped_lock lock(mutex_);
  streams_[stream].cut.reset();
}

std::optional<std::string> DeliveryTracker::find_cut_line(const StreamId& stream,
                                                          uint64_t end_offset) {
  const std::scoped_lock lock(mutex_);
  const auto& cut = streams_[stream].cut;
  return cut && cut->first == end_offset ? std::optional(cut->second) : std::nullopt;
}

void DeliveryTracker::record_error(std::string error) {
  const std::scoped_lock lock(mutex_);
  error_ = std::move(error);
}

std::string DeliveryTracker::get_error() {
  const std::scoped_lock lock(mutex_);
  return error_;
}

void DeliveryTracker::set_listener(std::function<void()> on_delivery) {
  const std::scoped_lock lock(mutex_);
  on_delivery_ = std::move(on_delivery);
}

void DeliveryTracker::notify_listener() {
  const std::scoped_lock lock(mutex_);
  if (on_delivery_) std::exchange(on_delivery_, {})();
}

}  // namespace tidemark
