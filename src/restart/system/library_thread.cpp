#include "restart/system/library_thread.h"

#include <dlfcn.h>
#include <pthread.h>
#include <sys/prctl.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <memory>
#include <mutex>
#include <system_error>

#include "restart/system/raw_system_call.h"

namespace tidemark {

struct LibraryThread::State {
  const char* name;
  std::function<void(const std::stop_token&)> function;
  std::stop_source stop_source;
  // A token on the stack of an abandoned thread would keep the source's state allocated.
  std::stop_token stop_token = stop_source.get_token();
  pthread_t handle{};
  // The word that the kernel clears when the thread exits, and for which pthread_join() waits.
  int* exit_word = nullptr;
  std::atomic<int> thread_id = 0;
  bool is_abandoned = false;
};

namespace {

using State = LibraryThread::State;

[[gnu::tls_model("initial-exec")]] constinit thread_local bool has_library_role = false;

struct Registry {
  std::mutex mutex;
  std::vector<State*> threads;
};

// Never destroyed, because detached threads outlive the static objects.
Registry& get_registry() {
  static auto* const registry = new Registry;
  return *registry;
}

// The C library calls exit() when its count of threads reaches 0, as after pthread_exit() in main.
// The library's threads never end, so they must not count. glibc exports the count from 2.34.
void add_to_thread_count(int difference) {
  static int* const count = [] {
    void* const address = ::dlvsym(RTLD_DEFAULT, "__nptl_nthreads", "GLIBC_PRIVATE");
    if (address == nullptr) ::dlerror();
    return static_cast<int*>(address);
  }();
  if (count != nullptr) std::atomic_ref(*count) += difference;
}

void* run_thread(void* argument) {
  auto* const state = static_cast<State*>(argument);
  has_library_role = true;
  call_kernel(SYS_prctl, PR_SET_NAME, state->name);
  call_kernel(SYS_prctl, PR_GET_TID_ADDRESS, &state->exit_word);
  state->thread_id = get_real_thread_id();
  state->thread_id.notify_one();
  state->function(state->stop_token);
  add_to_thread_count(1);
  return nullptr;
}

// The C library caches only a few stacks, and allocates with the program's malloc() for any other.
void free_abandoned_thread() {
  const std::scoped_lock lock(get_registry().mutex);
  std::vector<State*>& threads = get_registry().threads;
  const auto position = std::ranges::find(threads, true, &State::is_abandoned);
  if (position == threads.end()) return;
  *(*position)->exit_word = 0;
  ::pthread_join((*position)->handle, nullptr);
  delete *position;
  threads.erase(position);
}

}  // namespace

LibraryThread::LibraryThread(const char* name,
                             std::function<void(const std::stop_token&)> function) {
  free_abandoned_thread();
  std::unique_ptr<State> state(new State{name, std::move(function)});
  sigset_t signals;
  sigset_t previous_signals;
  ::sigfillset(&signals);
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGSYS}) ::sigdelset(&signals, signal);
  ::pthread_sigmask(SIG_SETMASK, &signals, &previous_signals);
  const int error = ::pthread_create(&state->handle, nullptr, run_thread, state.get());
  if (error == 0) add_to_thread_count(-1);
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (error != 0) throw std::system_error(error, std::generic_category(), "pthread_create");
  state->thread_id.wait(0);
  const std::scoped_lock lock(get_registry().mutex);
  state_ = get_registry().threads.emplace_back(state.release());
}

LibraryThread::~LibraryThread() {
  if (state_ == nullptr || state_->is_abandoned) return;
  state_->stop_source.request_stop();
  ::pthread_join(state_->handle, nullptr);
  const std::scoped_lock lock(get_registry().mutex);
  std::erase(get_registry().threads, state_);
  delete state_;
}

bool is_library_thread() { return has_library_role; }

std::vector<int> get_library_thread_ids() {
  const std::scoped_lock lock(get_registry().mutex);
  std::vector<int> thread_ids;
  for (const State* state : get_registry().threads) {
    if (!state->is_abandoned) thread_ids.push_back(state->thread_id);
  }
  return thread_ids;
}

void abandon_library_threads() {
  for (State* state : get_registry().threads) state->is_abandoned = true;
}

}  // namespace tidemark
