// What a job's node reports say about where its time went. See Profiler::extend_report().
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace tidemark {

// Merges the nodes' profiles. docs/guide/diagnosis.md describes the keys.
nlohmann::json build_summary(const std::vector<nlohmann::json>& node_reports);

// Whole lines.
std::string format_summary(const nlohmann::json& summary);

// One line, or nothing if no race was found.
std::string format_race_count(const nlohmann::json& summary);

// Removes the spans from the reports, and returns them in the Trace Event Format.
std::string extract_trace(std::vector<nlohmann::json>& node_reports);

}  // namespace tidemark
