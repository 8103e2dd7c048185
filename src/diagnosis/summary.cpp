#include "diagnosis/summary.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>

#include "diagnosis/profiler.h"

namespace tidemark {
namespace {

using nlohmann::json;

constexpr size_t kListedCount = 5;
constexpr std::array<const char*, kPhaseNames.size()> kPhaseDescriptions{
    "the program",
    "write faults, twins, diffs and invalidations",
    "page faults that wait for contents",
    "commits that wait for their replicas",
    "waits for locks",
    "waits on condition variables",
    "waits for other ranks and their writes",
    "checkpoints, and commits that wait for one"};

// The elements of profile[`list_name`] of all nodes.
json::array_t collect_entries(const std::vector<json>& node_reports, const char* list_name) {
  json::array_t entries;
  for (const json& report : node_reports) {
    if (!report.contains("profile")) continue;
    const json& list = report["profile"].at(list_name);
    entries.insert(entries.end(), list.begin(), list.end());
  }
  return entries;
}

// Sums the `counters` of entries that are otherwise equal, and keeps those with the highest first
// counter.
json select_highest_entries(json::array_t entries, const std::vector<std::string>& counters) {
  std::map<json, json> totals;
  for (json& entry : entries) {
    json key = entry;
    for (const std::string& counter : counters) key.erase(counter);
    const auto [total, is_new] = totals.try_emplace(std::move(key), entry);
    if (is_new) continue;
    for (const std::string& counter : counters) {
      json& sum = total->second[counter];
      sum = sum.is_number_float() ? json(sum.get<double>() + entry[counter].get<double>())
                                  : json(sum.get<uint64_t>() + entry[counter].get<uint64_t>());
    }
  }
  entries.clear();
  for (auto& [key, total] : totals) entries.push_back(std::move(total));
  std::stable_sort(entries.begin(), entries.end(), [&](const json& left, const json& right) {
    return left[counters.front()] > right[counters.front()];
  });
  entries.resize(std::min(entries.size(), kListedCount));
  return entries;
}

json summarize_phases(const json::array_t& rank_entries) {
  // A rank that has moved appears on several nodes.
  std::map<uint32_t, std::map<std::string, double>> seconds_by_rank;
  uint64_t barrier_count = 0;
  for (const json& entry : rank_entries) {
    barrier_count = std::max(barrier_count, entry.at("barrier_count").get<uint64_t>());
    for (const char* phase : kPhaseNames) {
      seconds_by_rank[entry.at("rank")][phase] += entry.at("seconds").at(phase).get<double>();
    }
  }
  json phases = json::object();
  for (const char* phase : kPhaseNames) {
    double total_seconds = 0;
    std::pair<double, uint32_t> maximum{};
    for (const auto& [rank, seconds] : seconds_by_rank) {
      total_seconds += seconds.at(phase);
      if (seconds.at(phase) > maximum.first) maximum = {seconds.at(phase), rank};
    }
    phases[phase] = {{"mean_seconds", total_seconds / std::max<size_t>(seconds_by_rank.size(), 1)},
                     {"max_seconds", maximum.first},
                     {"max_rank", maximum.second}};
  }
  return {
      {"rank_count", seconds_by_rank.size()}, {"barrier_count", barrier_count}, {"phases", phases}};
}

std::string format_phases(const json& summary) {
  double total_seconds = 0;
  for (const json& phase : summary.at("phases")) total_seconds += phase.value("mean_seconds", 0.0);
  const auto barrier_count = summary.at("barrier_count").get<uint64_t>();
  std::string text = fmt::format(
      "tidemark: summary of {} ranks: {} barriers in {:.3f} s per rank\n"
      "  phase         share  ms/barrier  highest (rank)\n",
      summary.at("rank_count").get<size_t>(), barrier_count, total_seconds);
  const double scale = 1000.0 / static_cast<double>(std::max<uint64_t>(barrier_count, 1));
  for (size_t index = 0; index < kPhaseNames.size(); ++index) {
    const json& phase = summary["phases"].at(kPhaseNames[index]);
    const double seconds = phase.at("mean_seconds");
    if (seconds == 0) continue;
    text +=
        fmt::format("  {:<12} {:5.1f}% {:11.3f} {:8.3f} {:<6}  {}\n", kPhaseNames[index],
                    100 * seconds / total_seconds, seconds * scale,
                    phase.at("max_seconds").get<double>() * scale,
                    fmt::format("({})", phase.at("max_rank").dump()), kPhaseDescriptions[index]);
  }
  return text;
}

// Returns null for a job without checkpoints.
json summarize_checkpoints(const std::vector<json>& node_reports) {
  json total;
  for (const json& report : node_reports) {
    if (!report.contains("checkpoints")) continue;
    if (total.is_null()) total = json::object();
    for (const auto& [key, value] : report["checkpoints"].items()) {
      if (key.starts_with("max_")) {
        total[key] = std::max(total.value(key, json(0)), value);
      } else if (value.is_number_float()) {
        total[key] = total.value(key, 0.0) + value.get<double>();
      } else {
        total[key] = total.value(key, uint64_t{0}) + value.get<uint64_t>();
      }
    }
  }
  return total;
}

std::string format_checkpoints(const json& total) {
  const auto get_megabytes = [&](const char* key) { return 1e-6 * total.at(key).get<double>(); };
  return fmt::format(
      "  checkpoints: {} with {:.1f} MB; pauses of {:.3f} s in all, and at most {:.3f} s\n"
      "  input logs: {:.1f} MB; disk space of a node: at most {:.1f} MB; replays: {}\n",
      total.at("count").dump(), get_megabytes("file_bytes"),
      total.at("pause_seconds").get<double>(), total.at("max_pause_seconds").get<double>(),
      get_megabytes("input_log_bytes"), get_megabytes("max_disk_bytes"),
      total.at("replay_count").dump());
}

// Adds up the nodes' commits by mode and reason, with the most frequent choice first.
json summarize_replication(const std::vector<json>& node_reports) {
  std::map<json, uint64_t> commit_counts;
  double total_count = 0;
  for (const json& report : node_reports) {
    for (json choice : report.value("replication_choices", json::array())) {
      const auto count = choice.at("commit_count").get<uint64_t>();
      choice.erase("commit_count");
      commit_counts[choice] += count;
      total_count += static_cast<double>(count);
    }
  }
  std::vector<json> choices;
  for (const auto& [choice, count] : commit_counts)
    choices.emplace_back(choice)["commit_fraction"] = static_cast<double>(count) / total_count;
  std::ranges::stable_sort(choices, std::greater<>(), [](const json& choice) {
    return choice.at("commit_fraction").get<double>();
  });
  return choices;
}

uint64_t sum_counters(const std::vector<json>& node_reports, const char* name) {
  uint64_t total = 0;
  for (const json& report : node_reports) {
    total += report.value("counters", json::object()).value(name, uint64_t{0});
  }
  return total;
}

}  // namespace

json build_summary(const std::vector<json>& node_reports) {
  json summary = summarize_phases(collect_entries(node_reports, "ranks"));
  summary["pages"] = select_highest_entries(collect_entries(node_reports, "pages"), {"copy_count"});
  summary["locks"] = select_highest_entries(collect_entries(node_reports, "locks"),
                                            {"wait_seconds", "acquire_count"});
  summary["checkpoint_causes"] = select_highest_entries(
      collect_entries(node_reports, "checkpoint_causes"), {"seconds", "count"});
  summary["many_writer_page_fraction"] =
      compute_many_writer_fraction(collect_entries(node_reports, "sampled_writes"));
  for (const json& report : node_reports) {
    if (!report.contains("races")) continue;
    summary["race_count"] = summary.value("race_count", uint64_t{0}) +
                            report.at("counters").at("race_count").get<uint64_t>();
  }
  if (json total = summarize_checkpoints(node_reports); !total.is_null()) {
    summary["checkpoints"] = std::move(total);
  }
  summary["replication_choices"] = summarize_replication(node_reports);
  if (const auto unsent_count =
          static_cast<double>(sum_counters(node_reports, "unsent_page_count"));
      unsent_count != 0) {
    summary["replayed_page_fraction"] =
        unsent_count /
        (unsent_count + static_cast<double>(sum_counters(node_reports, "diff_page_count")));
  }
  return summary;
}

std::string format_summary(const json& summary) {
  std::string text = format_phases(summary);
  for (const json& entry : summary.at("checkpoint_causes")) {
    text += fmt::format("  checkpoint cause: {} ({} times, {:.3f} s in all)\n",
                        entry.at("cause").get<std::string>(), entry.at("count").dump(),
                        entry.at("seconds").get<double>());
  }
  for (const json& page : summary.at("pages")) {
    text += fmt::format("  hot page: region {} at offset {}, copied to workers {} times\n",
                        page.at("region").dump(-1, ' ', false, json::error_handler_t::replace),
                        page.at("offset").dump(), page.at("copy_count").dump());
  }
  for (const json& lock : summary.at("locks")) {
    text += fmt::format("  hot lock: {}, {} acquires, {:.3f} s of waiting in all\n",
                        lock.at("lock").dump(), lock.at("acquire_count").dump(),
                        lock.at("wait_seconds").get<double>());
  }
  if (const double fraction = summary.at("many_writer_page_fraction"); fraction > 0.5) {
    text += fmt::format(
        "  layout: {:.0f}% of the written pages have {} or more writers. If the ranks divide an "
        "array along its contiguous index, dividing it along the other index would be faster. "
        "For any other partition, declare the parts with tdm_declare_tiling; see "
        "docs/guide/tiled-arrays.md\n",
        100 * fraction, kManyWriterCount);
  }
  for (const json& choice : summary.at("replication_choices")) {
    text += fmt::format("  replication: {} for {:.1f}% of the commits{}\n",
                        choice.at("mode").get<std::string>(),
                        100 * choice.at("commit_fraction").get<double>(),
                        choice.contains("reason") ? ", because " + choice.value("reason", "") : "");
  }
  if (const double fraction = summary.value("replayed_page_fraction", 0.0); fraction != 0) {
    text += fmt::format("  written pages: {:.1f}% replicated by replay, {:.1f}% by diffs\n",
                        100 * fraction, 100 * (1 - fraction));
  }
  if (summary.contains("checkpoints")) text += format_checkpoints(summary["checkpoints"]);
  if (summary.contains("race_count")) text += "  races: " + summary["race_count"].dump() + "\n";
  return text;
}

std::string format_race_count(const json& summary) {
  const uint64_t race_count = summary.value("race_count", uint64_t{0});
  if (race_count == 0) return {};
  return fmt::format("tidemark: --check-races found {} race{}; the results may be wrong\n",
                     race_count, race_count == 1 ? "" : "s");
}

std::string extract_trace(std::vector<json>& node_reports) {
  // Relative times keep their nanoseconds in a double.
  int64_t origin_ns = INT64_MAX;
  for (json& report : node_reports) {
    for (const json& span : report["trace"])
      origin_ns = std::min(origin_ns, span.at(2).get<int64_t>());
  }
  std::vector<std::string> events;
  for (json& report : node_reports) {
    const uint32_t node = report.at("node");
    // Viewers reserve ID 0, and expect no thread to share an ID with another process.
    const auto add_event = [&](uint32_t rank, const std::string& fields) {
      events.push_back(
          fmt::format(R"({{"pid":{},"tid":{},{}}})", 100'000 + node, 200'000 + rank, fields));
    };
    const auto add_name = [&](uint32_t rank, const char* kind, const std::string& name) {
      add_event(rank, fmt::format(R"("ph":"M","name":"{}","args":{{"name":"{}"}})", kind, name));
    };
    std::set<uint32_t> ranks;
    for (const json& span : report["trace"]) {
      const uint32_t rank = span.at(0);
      if (ranks.empty()) add_name(rank, "process_name", fmt::format("node {}", node));
      if (ranks.insert(rank).second) add_name(rank, "thread_name", fmt::format("rank {}", rank));
      std::string name = kPhaseNames.at(span.at(1));
      if (span[1] == to_index(Phase::lock)) name.append(" ").append(span.at(4).dump());
      add_event(rank, fmt::format(R"("ph":"X","name":"{}","ts":{:.3f},"dur":{:.3f})", name,
                                  1e-3 * static_cast<double>(span[2].get<int64_t>() - origin_ns),
                                  1e-3 * span.at(3).get<double>()));
    }
    report.erase("trace");
  }
  return fmt::format("{{\"originUnixNs\":{},\"traceEvents\":[\n{}\n]}}\n",
                     events.empty() ? 0 : origin_ns, fmt::join(events, ",\n"));
}

}  // namespace tidemark
