#pragma once

#include <stdexcept>
#include <string>

#include "tidemark/tidemark.h"

namespace tidemark {

// An error that the API reports with `status`.
struct WorkerError : std::runtime_error {
  WorkerError(tdm_status status, const std::string& message)
      : std::runtime_error(message), status(status) {}
  tdm_status status;
};

}  // namespace tidemark
