#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "common/posix.h"

namespace tidemark {

// These options select the reports that are written when a job ends. Empty paths are unused.
struct ReportOptions {
  std::string report_path;
  std::string trace_path;
  bool is_printing_summary = false;
};

// Returns {"nodes": [...], "totals": {...}, "summary": {...}, "exit_status": N}. The totals are the
// sums of the nodes' "counters", with the sums of their "steady_state" objects under
// "steady_state".
nlohmann::json build_report(const std::vector<nlohmann::json>& node_reports, int exit_status);

// Writes the reports. It opens its files before the job starts, so that a wrong path wastes no run.
class Reporter {
 public:
  explicit Reporter(const ReportOptions& options);

  // Also prints the summary and the number of races to standard error.
  void write_reports(std::vector<nlohmann::json> node_reports, int exit_status) const;

 private:
  class OutputFile {
   public:
    OutputFile(const std::string& option_name, const std::string& path);
    bool is_open() const { return file_.get() >= 0; }
    void replace_contents(const std::string& text) const;

   private:
    std::string description_;
    FileDescriptor file_;
    // The path, such as /dev/stdout, names the file that has the job's output.
    bool is_standard_stream_ = false;
  };

  OutputFile report_file_;
  OutputFile trace_file_;
  bool is_printing_summary_;
};

// Returns the result of `run_job`, which writes the reports itself unless it throws. In that case
// this function writes the report of a failed job, and rethrows.
int run_with_failure_report(const ReportOptions& options, const std::function<int()>& run_job);

}  // namespace tidemark
