#pragma once

#include <array>

#include "channel/frames.h"

namespace tidemark {

// Its value is the digit of a SetupTrapMode.
inline constexpr const char* kSetupTrapVariable = "TIDEMARK_SETUP_TRAP";

// Sends the SetupEffectRequest of a process that has no WorkerChannel yet. The reply travels on the
// grant socket, because the settings are still unread on the other.
class SetupAnnouncer {
 public:
  constexpr SetupAnnouncer() = default;
  // `descriptor_list` is the value of kChannelVariable.
  explicit SetupAnnouncer(std::string_view descriptor_list);

  // Returns once the backups know, and otherwise ends the process. Async-signal-safe.
  void announce_effect() const;

 private:
  using Frame = std::array<std::byte, 64>;

  int request_descriptor_ = -1;
  int grant_descriptor_ = -1;
  Frame request_{};
  size_t request_size_ = 0;
  Frame expected_reply_{};
  size_t reply_size_ = 0;
};

}  // namespace tidemark
