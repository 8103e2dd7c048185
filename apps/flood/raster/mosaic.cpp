#include "flood/raster/mosaic.h"

#include <cmath>
#include <filesystem>
#include <regex>
#include <utility>

#include "flood/kernel/grid.h"
#include "flood/raster/gdal_scope.h"
#include "flood/raster/source_files.h"

namespace tidemark::flood {
namespace {

std::vector<CPLXMLNode*> list_children(CPLXMLNode* parent, std::string_view name_suffix) {
  std::vector<CPLXMLNode*> children;
  for (CPLXMLNode* child = parent != nullptr ? parent->psChild : nullptr; child != nullptr;
       child = child->psNext) {
    if (child->eType == CXT_Element && std::string_view(child->pszValue).ends_with(name_suffix)) {
      children.push_back(child);
    }
  }
  return children;
}

// Returns the child whose `attribute` is `value`, or null.
CPLXMLNode* find_child(CPLXMLNode* parent, const char* name, const char* attribute,
                       const std::string& value) {
  for (CPLXMLNode* child : list_children(parent, name)) {
    if (CPLGetXMLValue(child, attribute, "") == value) return child;
  }
  return nullptr;
}

void remove_node(CPLXMLNode* parent, CPLXMLNode* child) {
  if (child != nullptr && CPLRemoveXMLChild(parent, child) != 0) CPLDestroyXMLNode(child);
}

void remove_child(CPLXMLNode* parent, const char* name) {
  remove_node(parent, CPLGetXMLNode(parent, name));
}

bool has_child(const CPLXMLNode* parent, const char* name) {
  return CPLGetXMLNode(parent, name) != nullptr;
}

std::optional<double> find_number(const CPLXMLNode* parent, const char* name) {
  const char* text = CPLGetXMLValue(parent, name, nullptr);
  return text != nullptr ? std::optional(CPLAtofM(text)) : std::nullopt;
}

std::vector<Rectangle> subtract_rectangle(const std::vector<Rectangle>& rectangles,
                                          const Rectangle& subtrahend) {
  std::vector<Rectangle> remainders;
  for (const Rectangle& whole : rectangles) {
    const Rectangle overlap = whole.intersect(subtrahend);
    if (overlap.empty()) {
      remainders.push_back(whole);
      continue;
    }
    for (const Rectangle& part :
         {Rectangle{{whole.rows.begin, overlap.rows.begin}, whole.columns},
          Rectangle{{overlap.rows.end, whole.rows.end}, whole.columns},
          Rectangle{overlap.rows, {whole.columns.begin, overlap.columns.begin}},
          Rectangle{overlap.rows, {overlap.columns.end, whole.columns.end}}}) {
      if (!part.empty()) remainders.push_back(part);
    }
  }
  return remainders;
}

void make_complex_source(CPLXMLNode* source) {
  CPLFree(std::exchange(source->pszValue, CPLStrdup("ComplexSource")));
}

// GDAL's averaged source leaves rows unwritten unless each covers a whole number of source rows. A
// complex source averages in another way. Returns whether `source` has changed.
bool convert_averaged_source(CPLXMLNode* source) {
  const bool is_averaged = EQUAL(source->pszValue, "AveragedSource") ||
                           (EQUAL(source->pszValue, "SimpleSource") &&
                            STARTS_WITH_CI(CPLGetXMLValue(source, "resampling", ""), "aver"));
  const double ratio = find_number(source, "SrcRect.ySize").value_or(1) /
                       find_number(source, "DstRect.ySize").value_or(1);
  if (!is_averaged || ratio == std::round(ratio)) return false;
  make_complex_source(source);
  CPLSetXMLValue(source, "#resampling", "average");
  return true;
}

// The XML of one band's VRT.
class MosaicEditor {
 public:
  MosaicEditor(GDALRasterBand& band, const SourceReplacer& replace_source)
      : band_(band), replace_source_(replace_source) {
    // GDAL resolves relative names from the target of a symbolic link.
    std::filesystem::path path = band.GetDataset()->GetDescription();
    GDALDatasetUniquePtr link_target;
    if (std::error_code ignored; std::filesystem::is_symlink(path, ignored)) {
      path = std::filesystem::canonical(path);
      link_target.reset(GDALDataset::Open(path.c_str(), GDAL_OF_RASTER));
    }
    directory_ = path.parent_path();
    GDALDataset& dataset = link_target ? *link_target : *band.GetDataset();
    tree_.reset(CPLParseXMLString(dataset.GetMetadata("xml:VRT")[0]));
    band_node_ = find_child(tree_.get(), "VRTRasterBand", "band", std::to_string(band.GetBand()));
  }

  MosaicCopy create_copy() {
    // An overview has the XML of the full resolution.
    if (find_number(tree_.get(), "rasterXSize") != band_.GetXSize()) return {};
    const std::string subclass = CPLGetXMLValue(band_node_, "subClass", "");
    if (subclass == "VRTRawRasterBand") check_raw_file();
    const char* type =
        GDALGetDataTypeName(GDALDataTypeUnion(band_.GetRasterDataType(), GDT_Float32));
    CPLSetXMLValue(band_node_, "#dataType", type);
    if (CPLXMLNode* options = CPLGetXMLNode(tree_.get(), "GDALWarpOptions")) {
      CPLSetXMLValue(options, "WorkingDataType", type);
      return edit_warp_options(options) ? MosaicCopy{open_tree(), true} : MosaicCopy{};
    }
    const std::vector<CPLXMLNode*> sources = list_children(band_node_, "Source");
    bool has_replacement = false;
    for (CPLXMLNode* source : sources) {
      has_replacement |= convert_averaged_source(source);
      has_replacement |= edit_source(source, sources.size() > 1);
    }
    if (sources.empty() || (!has_replacement && !has_gap(sources))) return {};
    // A pixel function may combine sources that cover different cells.
    remove_child(band_node_, "subClass");
    // A hidden no-data value is a declared elevation of the cells without a source.
    if (!has_child(band_node_, "NoDataValue") ||
        find_number(band_node_, "HideNoDataValue").value_or(0) == 0) {
      CPLSetXMLValue(band_node_, "NoDataValue", "nan");
    }
    return {open_tree(), has_replacement && subclass != "VRTDerivedRasterBand"};
  }

 private:
  GDALDatasetUniquePtr open_tree() const {
    const std::unique_ptr<char, decltype(&VSIFree)> text(CPLSerializeXMLTree(tree_.get()), VSIFree);
    CPLStringList options;
    if (!directory_.empty()) options.SetNameValue("ROOT_PATH", directory_.c_str());
    GDALDatasetUniquePtr copy(
        GDALDataset::Open(text.get(), GDAL_OF_RASTER, nullptr, options.List()));
    require(copy != nullptr, "cannot read '{}': {}", band_.GetDataset()->GetDescription(),
            CPLGetLastErrorMsg());
    return copy;
  }

  std::string resolve_name(const CPLXMLNode* name_node) const {
    std::string name = CPLGetXMLValue(name_node, "", "");
    if (!CPLTestBool(CPLGetXMLValue(name_node, "relativeToVRT", "0"))) return name;
    // The name of a subdataset has a prefix, as in NETCDF:"coast.nc":bed.
    static const std::regex prefix(R"(^([A-Z0-9_]{2,}:(\d+:)?"?)?)");
    std::smatch match;
    std::regex_search(name, match, prefix);
    return match.str() + (directory_ / match.suffix().str()).string();
  }

  void check_raw_file() const {
    const auto get_offset = [&](const char* name) {
      return CPLAtoGIntBig(CPLGetXMLValue(band_node_, name, "0"));
    };
    const std::string path = resolve_name(CPLGetXMLNode(band_node_, "SourceFilename"));
    VSIStatBufL status{};
    require(VSIStatL(path.c_str(), &status) == 0, "cannot open '{}'", path);
    check_raw_length(
        path, status.st_size, band_,
        {get_offset("ImageOffset"), get_offset("PixelOffset"), get_offset("LineOffset")});
  }

  // Returns whether the source is replaced. `name_tag` is the child of `parent` that names it.
  bool redirect_source(CPLXMLNode* parent, const char* name_tag, MosaicSource source) const {
    CPLXMLNode* name_node = CPLGetXMLNode(parent, name_tag);
    if (name_node == nullptr) return false;
    source.name = resolve_name(name_node);
    for (const CPLXMLNode* option : list_children(CPLGetXMLNode(parent, "OpenOptions"), "OOI")) {
      source.open_options.SetNameValue(CPLGetXMLValue(option, "key", ""),
                                       CPLGetXMLValue(option, "", ""));
    }
    const std::optional<std::string> replacement = replace_source_(source);
    if (!replacement) return false;
    for (const char* tag : {name_tag, "OpenOptions", "SourceProperties"}) remove_child(parent, tag);
    CPLCreateXMLElementAndValue(parent, name_tag, replacement->c_str());
    return true;
  }

  // Returns whether the source is replaced.
  bool edit_source(CPLXMLNode* node, bool has_other_sources) const {
    // The number is 0 for the mask of a band.
    const MosaicSource source{.band_number = std::atoi(CPLGetXMLValue(node, "SourceBand", "1")),
                              .no_data_value = find_number(node, "NODATA")};
    if (source.band_number == 0 || !redirect_source(node, "SourceFilename", source)) return false;
    if (source.no_data_value || !has_other_sources) return true;
    // The missing cells of this source must not cover the values of another.
    if (EQUAL(node->pszValue, "SimpleSource")) {
      make_complex_source(node);
    }
    CPLSetXMLValue(node, "NODATA", "nan");
    return true;
  }

  // Whether a cell may have no source, or only one that is transparent there.
  bool has_gap(const std::vector<CPLXMLNode*>& sources) const {
    std::vector<Rectangle> gaps{{{0, band_.GetYSize()}, {0, band_.GetXSize()}}};
    for (const CPLXMLNode* source : sources) {
      const auto get_range = [&](const char* offset_name, const char* size_name) {
        const double begin = find_number(source, offset_name).value_or(0);
        const double size = find_number(source, size_name).value_or(0);
        return Range{std::llround(begin), std::llround(begin + size)};
      };
      // GDAL fills the transparent cells with the band's no-data value, if it has one.
      if ((has_child(source, "NODATA") || has_child(source, "UseMaskBand")) &&
          !has_child(band_node_, "NoDataValue")) {
        continue;
      }
      gaps = subtract_rectangle(gaps, {get_range("DstRect.yOff", "DstRect.ySize"),
                                       get_range("DstRect.xOff", "DstRect.xSize")});
    }
    return !gaps.empty();
  }

  // Returns whether the options have changed.
  bool edit_warp_options(CPLXMLNode* options) const {
    CPLXMLNode* mapping = find_child(CPLGetXMLNode(options, "BandList"), "BandMapping", "dst",
                                     std::to_string(band_.GetBand()));
    if (mapping == nullptr) return false;
    const MosaicSource source{
        .band_number = std::atoi(CPLGetXMLValue(mapping, "src", "1")),
        .no_data_value = find_number(mapping, "SrcNoDataReal"),
        .is_geolocated = CPLSearchXMLNode(options, "SrcGeoLocTransformer") != nullptr};
    const bool is_replaced = redirect_source(options, "SourceDataset", source);
    if (is_replaced && !source.no_data_value) CPLSetXMLValue(mapping, "SrcNoDataReal", "nan");
    if (has_child(options, "DstAlphaBand") || has_child(mapping, "DstNoDataReal")) {
      return is_replaced;
    }
    // Only 0 is the default of gdalwarp. Any other number is a declared elevation.
    CPLXMLNode* fill_option = find_child(options, "Option", "name", "INIT_DEST");
    if (fill_option != nullptr && CPLAtofM(CPLGetXMLValue(fill_option, "", "0")) != 0)
      return is_replaced;
    remove_node(options, fill_option);
    CPLAddXMLAttributeAndValue(CPLCreateXMLElementAndValue(options, "Option", "nan"), "name",
                               "INIT_DEST");
    return true;
  }

  GDALRasterBand& band_;
  const SourceReplacer& replace_source_;
  std::filesystem::path directory_;
  CPLXMLTreeCloser tree_{nullptr};
  CPLXMLNode* band_node_ = nullptr;
};

}  // namespace

MosaicCopy copy_mosaic(GDALRasterBand& band, const SourceReplacer& replace_source) {
  if (!is_mosaic(*band.GetDataset())) return {};
  return MosaicEditor(band, replace_source).create_copy();
}

bool is_mosaic(GDALDataset& dataset) { return dataset.GetMetadata("xml:VRT") != nullptr; }

}  // namespace tidemark::flood
