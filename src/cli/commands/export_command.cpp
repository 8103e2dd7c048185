#include "cli/commands/export_command.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <charconv>

#include "cli/commands/snapshot_regions.h"
#include "common/files.h"
#include "snapshot/directory.h"

namespace tidemark {
namespace {

// Returns the types that NumPy has on every platform, by name.
std::map<std::string, ElementType> list_element_types() {
  using enum ElementKind;
  std::map<std::string, ElementType> types;
  const auto add_types = [&](ElementKind kind, std::initializer_list<uint64_t> sizes) {
    for (const uint64_t size : sizes) types[describe_element_type({kind, size})] = {kind, size};
  };
  add_types(signed_integer, {1, 2, 4, 8});
  add_types(unsigned_integer, {1, 2, 4, 8});
  add_types(real, {2, 4, 8});
  add_types(complex, {8, 16});
  add_types(boolean, {1});
  return types;
}

// Fortran's wide logicals become integers, and other types that NumPy lacks become opaque bytes.
char get_npy_type_code(ElementType type) {
  // The array is indexed by ElementKind.
  constexpr std::string_view kTypeCodes = "iufcb";
  if (list_element_types().contains(describe_element_type(type)))
    return kTypeCodes.at(to_index(type.kind));
  return type.kind == ElementKind::boolean ? 'i' : 'V';
}

uint64_t parse_count(const std::string& text, const std::string& option_name) {
  const std::string digits = CLI::detail::trim_copy(text);
  const char* end = digits.data() + digits.size();
  uint64_t count = 0;
  const auto result = std::from_chars(digits.data(), end, count);
  if (result.ec == std::errc() && result.ptr == end) return count;
  throw std::invalid_argument(
      fmt::format("{} '{}' is not a non-negative integer", option_name, text));
}

std::string describe_regions(const Generation& generation) {
  const SnapshotHeader& header = generation.get_manifest().header;
  std::string text = fmt::format("regions at barrier {}:", header.barrier_count);
  for (const Region& stored_region : header.regions) {
    const Region region = RegionReader(generation, stored_region).get_region();
    text += fmt::format("\n  {} ({} bytes)", region.name, region.size);
    if (region.array_type) text += ": " + describe_array_type(*region.array_type);
  }
  return text;
}

const Region& find_region(const Generation& generation, const std::string& name) {
  for (const Region& region : generation.get_manifest().header.regions) {
    if (region.name == name) return region;
  }
  throw std::invalid_argument(
      fmt::format("--region '{}' is not among the {}", name, describe_regions(generation)));
}

// Each option replaces a part of the region's stored type.
ArrayType select_array_type(const ExportOptions& options, const Region& region) {
  ArrayType type = region.array_type.value_or(ArrayType{.shape = {region.size}});
  if (!options.dtype.empty()) type.element = list_element_types().at(options.dtype);
  if (!options.shape.empty()) return {type.element, options.shape, options.is_fortran_order};
  if (options.offset_bytes != 0 || compute_array_size(type) != region.size) {
    const uint64_t available_bytes = region.size - std::min(options.offset_bytes, region.size);
    type.shape = {(available_bytes + type.element.size_bytes - 1) / type.element.size_bytes};
  }
  // The same memory in the other order is the transposed array.
  if (options.is_fortran_order && !std::exchange(type.is_fortran_order, true)) {
    std::reverse(type.shape.begin(), type.shape.end());
  }
  return type;
}

// Builds a header in version 1.0 of NumPy's format.
std::string build_npy_header(const ArrayType& type) {
  constexpr size_t kPrefixSize = 10;
  constexpr size_t kAlignment = 64;
  std::string text = fmt::format("{{'descr': '<{}{}', 'fortran_order': {}, 'shape': ({}{})}}",
                                 get_npy_type_code(type.element), type.element.size_bytes,
                                 type.is_fortran_order ? "True" : "False",
                                 fmt::join(type.shape, ", "), type.shape.empty() ? "" : ",");
  text.append(kAlignment - 1 - (kPrefixSize + text.size()) % kAlignment, ' ').push_back('\n');
  return std::string("\x93NUMPY\x01") + '\0' + static_cast<char>(text.size() & 0xff) +
         static_cast<char>(text.size() >> 8) + text;
}

// Follows symbolic links, also to a target that does not exist yet. It stops at a link in /proc,
// which stands for an open descriptor such as /dev/stdout.
std::filesystem::path resolve_output_path(std::filesystem::path path) {
  namespace fs = std::filesystem;
  // This throws for a cycle of links.
  if (fs::is_other(path)) return path;
  while (fs::is_symlink(path)) {
    const fs::path directory = fs::canonical(fs::absolute(path).parent_path());
    if (directory.string().starts_with("/proc/")) return directory / path.filename();
    path = directory / fs::read_symlink(path);
  }
  return path;
}

// An error leaves an existing regular file unchanged.
void write_export_file(const std::string& path, const std::function<void(const ByteSink&)>& write) {
  const auto write_contents = [&](int descriptor) {
    write([&](std::span<const std::byte> bytes) { write_bytes(descriptor, bytes, path); });
  };
  const std::filesystem::path target = resolve_output_path(path);
  // A rename cannot replace a device, a pipe or a descriptor.
  if (!std::filesystem::is_symlink(target) && !std::filesystem::is_other(target)) {
    // A new file is private, like its snapshot. The replacement of a file keeps its permissions,
    // unless those would then apply to another group.
    const auto write_replacement = [&](int descriptor) {
      struct stat status {};
      if (::stat(target.c_str(), &status) == 0 && status.st_uid == ::geteuid() &&
          ::fchown(descriptor, -1, status.st_gid) == 0) {
        ::fchmod(descriptor, status.st_mode & ACCESSPERMS);
      }
      write_contents(descriptor);
    };
    publish_file(target, write_replacement, {.is_durable = true});
    return;
  }
  // Opening the file again would ignore the descriptor's offset and O_APPEND.
  if (std::filesystem::is_regular_file(target) &&
      target.parent_path() == std::filesystem::canonical("/proc/self/fd")) {
    return write_contents(std::stoi(target.filename().string()));
  }
  const FileDescriptor file(
      check_system_call(::open(path.c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC), path));
  write_contents(file.get());
}

}  // namespace

void add_export_options(CLI::App& app, ExportOptions& options) {
  app.add_option("directory", options.snapshot_directory, "The job's --snapshot-directory")
      ->required();
  CLI::Option* region =
      app.add_option("--region", options.region_name, "The region (default: list the regions)");
  app.add_option("--output", options.output_path, "FILE.npy, or any other name for raw bytes")
      ->type_name("FILE")
      ->needs(region);
  region->needs("--output");
  app.add_option("--dtype", options.dtype,
                 "Type of the elements (default: as mapped, or else uint8)")
      ->transform(CLI::IsMember(list_element_types(), CLI::ignore_case));
  app.add_option_function<std::string>(
         "--shape",
         [&options](const std::string& text) {
           for (const std::string& extent : CLI::detail::split(text, ',')) {
             options.shape.push_back(parse_count(extent, "--shape"));
           }
           if (options.shape.size() <= kMaxDimensionCount) return;
           throw std::invalid_argument(
               fmt::format("--shape '{}' has more than {} dimensions", text, kMaxDimensionCount));
         },
         "Extents of the array (default: as mapped, or else one dimension)")
      ->type_name("N,N");
  app.add_option_function<std::string>(
         "--offset",
         [&options](const std::string& text) {
           options.offset_bytes = parse_count(text, "--offset");
         },
         "Start of the array in the region (default: 0)")
      ->type_name("BYTES");
  app.add_flag("--fortran-order", options.is_fortran_order, "The first index varies fastest");
}

int export_region(const ExportOptions& options) {
  Generation generation = open_newest_generation(options.snapshot_directory);
  const std::optional<UnverifiedResult>& mark = generation.get_manifest().header.unverified_result;
  if (mark)
    spdlog::error("in {}, {}", generation.get_manifest_path().string(), describe_result(*mark));
  if (options.output_path.empty()) {
    write_text(STDOUT_FILENO, describe_regions(generation) + "\n", "writing the list of regions");
    return 0;
  }
  generation.keep_parts_open();
  const RegionReader reader(generation, find_region(generation, options.region_name));
  const Region& region = reader.get_region();
  const ArrayType type = select_array_type(options, region);
  const uint64_t size = compute_array_size(type).value_or(UINT64_MAX);
  if (options.offset_bytes > region.size || size > region.size - options.offset_bytes) {
    throw std::invalid_argument(fmt::format(
        "--shape {} of --dtype {} at --offset {} does not fit the {} bytes of region '{}'",
        fmt::join(type.shape, ","), describe_element_type(type.element), options.offset_bytes,
        region.size, region.name));
  }
  write_export_file(options.output_path, [&](const ByteSink& append_bytes) {
    if (CLI::detail::to_lower(options.output_path).ends_with(".npy")) {
      const std::string header = build_npy_header(type);
      append_bytes(std::as_bytes(std::span(header)));
    }
    reader.copy_bytes(options.offset_bytes, options.offset_bytes + size, append_bytes);
  });
  return mark ? 1 : 0;
}

}  // namespace tidemark
