// process_image.h in builds that cannot have images.
#include <stdexcept>

#include "restart/image/process_image.h"

namespace tidemark {
namespace {

constexpr const char* kReason = "process images require an x86-64 build without sanitizers";

}  // namespace

std::optional<std::string> prepare_images() { return kReason; }
bool handle_suspend_signal(const siginfo_t&, void*) { return false; }
std::optional<std::string> suspend_threads(std::chrono::milliseconds) { return kReason; }
void resume_threads() {}
size_t get_suspended_thread_count() { return 0; }
unsigned get_interruption_count() { return 0; }
SaveResult save_image(int, AddressRange, const ImageOptions&) { return {.message = kReason}; }
uint64_t measure_image(AddressRange) { return 0; }
void set_image_label(uint64_t) {}
std::optional<uint64_t> read_image_label(int) { return std::nullopt; }
void restore_image(int, uint64_t, std::string_view, uint64_t, const std::optional<ExternalData>&) {
  throw std::runtime_error(kReason);
}
#ifndef __x86_64__
void check_image_processor(std::span<const std::byte>) {}
#endif
int translate_thread_id(int thread_id) { return thread_id; }

}  // namespace tidemark
