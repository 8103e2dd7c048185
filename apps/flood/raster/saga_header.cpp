#include "flood/raster/saga_header.h"

#include <cmath>

#include "flood/raster/gdal_scope.h"

namespace tidemark::flood {
namespace {

// GDAL's list of files omits the header in a compressed grid.
std::string find_header(const std::string& path) {
  if (!EQUAL(CPLGetExtension(path.c_str()), "sg-grd-z")) {
    return CPLFormCIFilename(std::string(CPLGetPath(path.c_str())).c_str(),
                             std::string(CPLGetBasename(path.c_str())).c_str(), "sgrd");
  }
  const std::string archive_path = "/vsizip/{" + path + "}/";
  const CPLStringList names(VSIReadDir(archive_path.c_str()));
  for (int index = 0; index < names.size(); ++index) {
    if (EQUAL(CPLGetExtension(names[index]), "sgrd")) return archive_path + names[index];
  }
  return path;
}

}  // namespace

std::string read_saga_value(GDALDataset& dataset, const char* key) {
  if (!EQUAL(dataset.GetDriverName(), "SAGA")) return "";
  const CPLStringList lines(CSLLoad(find_header(dataset.GetDescription()).c_str()));
  for (int index = 0; index < lines.size(); ++index) {
    const CPLStringList tokens(
        CSLTokenizeString2(lines[index], "=", CSLT_STRIPLEADSPACES | CSLT_STRIPENDSPACES));
    if (tokens.size() == 2 && EQUAL(tokens[0], key)) return tokens[1];
  }
  return "";
}

void check_saga_scaling(GDALDataset& dataset) {
  GDALRasterBand& band = *dataset.GetRasterBand(1);
  for (const auto& [key, applied_value] :
       {std::pair{"Z_FACTOR", band.GetScale()}, {"Z_OFFSET", band.GetOffset()}}) {
    const std::string text = read_saga_value(dataset, key);
    require(text.empty() || std::abs(CPLAtofM(text.c_str()) - applied_value) < 1e-6,
            "'{}' has {} = {:.40}, which GDAL ignores; convert it with gdal_translate, and pass "
            "Z_FACTOR as -a_scale and Z_OFFSET as -a_offset",
            dataset.GetDescription(), key, text);
  }
}

}  // namespace tidemark::flood
