#include "snapshot/resume_point.h"

#include <fmt/format.h>

#include "common/serialization.h"

namespace tidemark {

void ResumePoint::check_base_address(uint64_t base_address) const {
  // Shared memory may hold pointers.
  if (base_address != base_address_) {
    throw ResumeError(fmt::format("{} requires --base-address {:#x}, not {:#x}",
                                  directory_.string(), base_address, base_address_));
  }
}

void ResumePoint::record_generation(const GenerationId& id, uint64_t base_address) {
  check_base_address(base_address);
  record_id(id);
}

void ResumePoint::append_id(std::vector<Bytes>& message_pieces) const {
  if (directory_.empty()) return;
  message_pieces.push_back(encode_value(id_));
}

Bytes ResumePoint::check_id(Bytes message) {
  if (directory_.empty() || message.size() < sizeof(GenerationId)) return message;
  const size_t size = message.size() - sizeof(GenerationId);
  record_id(decode_value<GenerationId>(message.get_slice(size, sizeof(GenerationId)))
                .value_or(GenerationId{}));
  return message.get_slice(0, size);
}

void ResumePoint::record_id(const GenerationId& id) {
  if (id_.checksum == 0 && id.checksum != 0) {
    id_ = id;
    if (on_generation_) on_generation_();
  }
  if (id.checksum == 0 || id.checksum == id_.checksum) return;
  throw ResumeError(fmt::format(
      "the newest complete snapshot in {} changed from checksum {:016x} to {:016x} while the job "
      "was reading it",
      directory_.string(), id_.checksum, id.checksum));
}

}  // namespace tidemark
