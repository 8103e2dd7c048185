#include "cli/job/report.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "cli/job/files.h"
#include "diagnosis/summary.h"

namespace tidemark {
namespace {

using nlohmann::json;

// Integers stay exact.
void add_numbers(json& total, const json& value) {
  if (value.is_object()) {
    for (const auto& item : value.items()) add_numbers(total[item.key()], item.value());
  } else if (!total.is_number()) {
    total = value;
  } else if (total.is_number_integer() && value.is_number_integer()) {
    total = total.get<int64_t>() + value.get<int64_t>();
  } else if (value.is_number()) {
    total = total.get<double>() + value.get<double>();
  }
}

// Returns the standard output or error if that is the regular file at `path`.
std::optional<int> find_standard_stream(const std::string& path) {
  struct stat file {};
  if (::stat(path.c_str(), &file) != 0 || !S_ISREG(file.st_mode)) return std::nullopt;
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    struct stat stream {};
    if (::fstat(descriptor, &stream) == 0 && stream.st_dev == file.st_dev &&
        stream.st_ino == file.st_ino) {
      return descriptor;
    }
  }
  return std::nullopt;
}

}  // namespace

json build_report(const std::vector<json>& node_reports, int exit_status) {
  json totals = json::object();
  for (const json& report : node_reports) {
    if (report.contains("counters")) add_numbers(totals, report["counters"]);
    if (report.contains("steady_state")) {
      add_numbers(totals["steady_state"], report["steady_state"]);
    }
  }
  json job_report{{"nodes", node_reports},
                  {"totals", totals},
                  {"summary", build_summary(node_reports)},
                  {"exit_status", exit_status}};
  for (const json& report : node_reports) {
    if (report.contains("unverified")) job_report["unverified"] = report["unverified"];
  }
  return job_report;
}

Reporter::OutputFile::OutputFile(const std::string& option_name, const std::string& path)
    : description_(option_name + " " + path) {
  if (path.empty()) return;
  const std::optional<int> stream = find_standard_stream(path);
  is_standard_stream_ = stream.has_value();
  file_ = FileDescriptor(check_system_call(
      stream ? ::fcntl(*stream, F_DUPFD_CLOEXEC, 0)
             : ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600),
      description_));
}

void Reporter::OutputFile::replace_contents(const std::string& text) const {
  // Nodes with the same command line may share the file. Pipes refuse both calls.
  ::flock(file_.get(), LOCK_EX);
  if (!is_standard_stream_) std::ignore = ::ftruncate(file_.get(), 0);
  write_text(file_.get(), text, description_);
  ::flock(file_.get(), LOCK_UN);
}

Reporter::Reporter(const ReportOptions& options)
    : report_file_("--report", options.report_path),
      trace_file_("--trace", options.trace_path),
      is_printing_summary_(options.is_printing_summary) {}

void Reporter::write_reports(std::vector<json> node_reports, int exit_status) const {
  const std::string trace = extract_trace(node_reports);
  const json report = build_report(node_reports, exit_status);
  const json& summary = report.at("summary");
  const std::string text =
      (is_printing_summary_ ? format_summary(summary) : "") + format_race_count(summary);
  std::fputs(text.c_str(), stderr);
  if (report_file_.is_open()) {
    report_file_.replace_contents(report.dump(2, ' ', false, json::error_handler_t::replace) +
                                  "\n");
  }
  if (trace_file_.is_open()) trace_file_.replace_contents(trace);
}

int run_with_failure_report(const ReportOptions& options, const std::function<int()>& run_job) {
  try {
    return run_job();
  } catch (const std::exception&) {
    try {
      Reporter({.report_path = options.report_path}).write_reports({}, 1);
    } catch (const std::exception& error) {
      // The first exception is the cause of the failure, and is usually this same error.
      spdlog::debug("{}", error.what());
    }
    throw;
  }
}

}  // namespace tidemark
