#include <algorithm>
#include <list>

#include "restart/log/log_state.h"

namespace tidemark {
namespace {

// Never destroyed: exit handlers make system calls too.
constinit const PresentJob* present_job = nullptr;

}  // namespace

void set_present_job(const PresentJob& job) {
  // A suspended thread may still refer to an earlier object, so each distinct one remains.
  static auto* const jobs = new std::list<PresentJob>;
  const auto position = std::ranges::find(*jobs, job);
  present_job = position != jobs->end() ? &*position : &jobs->emplace_back(job);
}

const PresentJob& get_present_job() {
  if (present_job == nullptr) set_present_job({});
  return *present_job;
}

}  // namespace tidemark
