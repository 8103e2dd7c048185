#include "worker/restart/kernel_runner.h"

#include "restart/calls/library_scope.h"
#include "worker/process/signal_blocker.h"

namespace tidemark {
namespace {

// Calls with larger arguments are direct.
constexpr size_t kMaxArgumentSize = size_t{16} << 20;

struct alignas(64) ArgumentLine {
  std::array<std::byte, 64> bytes;
};

}  // namespace

template <class Operation>
void KernelRunner::run_guarded(Operation&& operation) {
  const SignalBlocker signal_blocker;
  WorkerLock lock(context_.mutex);
  try {
    operation(lock);
  } catch (const std::exception&) {
    context_.record_failure();
  }
}

template <class Reply>
Reply KernelRunner::call_node(KernelRequest request) {
  context_.channel.send_kernel_request(std::move(request));
  ReplyFrame frame = context_.channel.receive_reply_frame();
  if (auto* refusal = std::get_if<WorkerReply>(&frame)) unwrap_reply<Refused>(std::move(*refusal));
  return std::get<Reply>(std::get<KernelReply>(std::move(frame)));
}

void KernelRunner::run_kernel(KernelFunction kernel, const void* arguments, size_t size) {
  if (size > kMaxArgumentSize || is_in_call_.test_and_set()) return kernel(arguments);
  const KernelMode mode = start_call(kernel, {static_cast<const std::byte*>(arguments), size});
  try {
    kernel(arguments);
  } catch (...) {
    end_call(mode);
    throw;
  }
  end_call(mode);
}

KernelMode KernelRunner::start_call(KernelFunction kernel, std::span<const std::byte> arguments) {
  const LibraryScope scope;
  const auto [entry, is_new] = kernels_.try_emplace(kernel);
  KernelState& state = entry->second;
  if (is_new) state.address = find_address(kernel);
  const uint64_t tick = std::max<uint64_t>(state.call_count++, barrier_count_);
  if (!state.address || tick < state.next_tick) return KernelMode::direct;

  // The arguments may be in shared memory, so they are copied outside the mutex.
  KernelInputs inputs{Bytes::copy_from(arguments)};
  KernelMode mode = KernelMode::direct;
  run_guarded([&](WorkerLock& lock) {
    stager_.flush_pages(lock);
    KernelStart start{*state.address, tick};
    if (!std::exchange(has_described_program_, true)) start.program = describe_program();
    const auto plan = call_node<KernelPlan>(std::move(start));
    state.next_tick = plan.next_tick;
    mode = plan.mode;
    if (mode != KernelMode::shadowed) return;
    for (const PageSet& pages : plan.input_pages) inputs.pages.push_back(read_valid_pages(pages));
    context_.channel.get_node_memory().fix_delta_effort(true);
    context_.channel.send_kernel_request(std::move(inputs));
  });
  return mode;
}

PageContents KernelRunner::read_valid_pages(PageSet pages) const {
  const BlockState& state = context_.table[pages.block];
  const PageMask zero_pages = state.zero & ~state.get_dirty_pages();
  return read_contents({pages.block, pages.pages & state.valid}, [&](unsigned index) {
    return (zero_pages & get_page_bit(index)) != 0
               ? nullptr
               : context_.space.get_alias(to_page(pages.block, index));
  });
}

void KernelRunner::end_call(KernelMode mode) {
  const LibraryScope scope;
  if (mode != KernelMode::direct) {
    run_guarded([&](WorkerLock& lock) {
      stager_.flush_pages(lock);
      context_.channel.send_kernel_request(KernelEnd{});
    });
    context_.channel.get_node_memory().fix_delta_effort(false);
  }
  is_in_call_.clear();
}

void KernelRunner::repeat_kernel() {
  ShadowCall call;
  run_guarded([&](WorkerLock&) { call = call_node<ShadowCall>(ShadowReady{}); });
  KernelFunction& kernel = found_kernels_[call.kernel];
  if (kernel == nullptr) kernel = find_kernel(call.kernel);
  if (kernel == nullptr) return;
  std::vector<ArgumentLine> arguments(call.arguments.size() / sizeof(ArgumentLine) + 1);
  std::copy_n(call.arguments.data(), call.arguments.size(),
              reinterpret_cast<std::byte*>(arguments.data()));
  kernel(arguments.data());
}

}  // namespace tidemark
