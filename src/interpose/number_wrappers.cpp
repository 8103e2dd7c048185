// The entry points at which libraries still have the program's numbers in their own format. This
// library links to none of them, and a process may have several copies, as Python's wheels bring.
#include <array>
#include <functional>
#include <numeric>
#include <utility>

#include "interpose/loaded_object.h"
#include "interpose/value_observer.h"

namespace tidemark {
namespace {

constexpr size_t kMaxLibraryCopyCount = 4;

// A function of a loaded object.
template <class Signature>
struct Import {
  const char* name;
  Signature* function = nullptr;

  bool bind_definition(const LoadedObject& object) {
    const std::vector<Elf64_Sym*> definitions = object.find_definitions(name);
    if (definitions.empty()) return false;
    const uintptr_t address = object.get_base() + definitions.front()->st_value;
    function = reinterpret_cast<Signature*>(address);
    // Otherwise it has been redirected.
    return object.contains_address(address);
  }
};

template <class... Imports>
bool bind_definitions(const LoadedObject& object, Imports&... imports) {
  return (imports.bind_definition(object) && ...);
}

// From the address of a function to that of its wrapper.
using WrapperMap = std::map<uintptr_t, uintptr_t>;

template <class Signature>
void replace_import(const LoadedObject& object, const Import<Signature>& import, Signature* wrapper,
                    WrapperMap& wrappers) {
  const auto address = reinterpret_cast<uintptr_t>(wrapper);
  for (Elf64_Sym* symbol : object.find_definitions(import.name))
    wrappers.emplace(object.replace_definition(*symbol, address), address);
}

// The array descriptor of gfortran 8 and later.
struct ArrayDescriptor {
  static constexpr int8_t kRealType = 3;
  static constexpr int8_t kComplexType = 4;

  struct Dimension {
    ptrdiff_t stride;
    ptrdiff_t lower_bound;
    ptrdiff_t upper_bound;
  };

  const std::byte* data;
  ptrdiff_t offset;
  size_t element_size;
  int32_t version;
  int8_t rank;
  int8_t type;
  int16_t attribute;
  ptrdiff_t span;
  // Only the first `rank` exist.
  Dimension dimensions[15];
};

constexpr const char* kWriteStatement = "a WRITE statement";

void report_section(const ArrayDescriptor& array, const std::byte* data, int rank, size_t kind) {
  const size_t part_count = array.element_size / kind;
  if (rank == 0) return report_numbers(kWriteStatement, data, part_count, kind);
  const auto [stride, lower_bound, upper_bound] = array.dimensions[rank - 1];
  const ptrdiff_t extent = std::max<ptrdiff_t>(upper_bound - lower_bound + 1, 0);
  if (rank == 1 && stride == 1)
    return report_numbers(kWriteStatement, data, extent * part_count, kind);
  for (ptrdiff_t index = 0; index < extent; ++index)
    report_section(array, data + index * stride * ptrdiff_t(array.element_size), rank - 1, kind);
}

template <size_t kCopyIndex>
struct FortranRuntime {
  using TransferNumber = void(void* statement, const void* number, int kind);
  static inline Import<TransferNumber> real_writer{"_gfortran_transfer_real_write"};
  static inline Import<TransferNumber> complex_writer{"_gfortran_transfer_complex_write"};
  static inline Import<void(void*, const ArrayDescriptor*, int, size_t)> array_writer{
      "_gfortran_transfer_array_write"};
  // It is as old as ArrayDescriptor.
  static inline Import<void()> version_marker{"_gfortran_maxloc0_4_s1"};

  static void write_real(void* statement, const void* number, int kind) {
    report_numbers(kWriteStatement, number, 1, kind);
    real_writer.function(statement, number, kind);
  }

  static void write_complex(void* statement, const void* number, int kind) {
    report_numbers(kWriteStatement, number, 2, kind);
    complex_writer.function(statement, number, kind);
  }

  static void write_array(void* statement, const ArrayDescriptor* array, int kind, size_t length) {
    if ((array->type == ArrayDescriptor::kRealType ||
         array->type == ArrayDescriptor::kComplexType) &&
        array->data != nullptr) {
      report_section(*array, array->data, array->rank, kind);
    }
    array_writer.function(statement, array, kind, length);
  }

  static bool redirect_object(const LoadedObject& object, WrapperMap& wrappers) {
    if (!bind_definitions(object, real_writer, complex_writer, array_writer, version_marker))
      return false;
    replace_import(object, real_writer, write_real, wrappers);
    replace_import(object, complex_writer, write_complex, wrappers);
    replace_import(object, array_writer, write_array, wrappers);
    return true;
  }
};

// NetCDF-4, h5py and HDF5's other interfaces all call H5Dwrite.
template <size_t kCopyIndex>
struct Hdf5Library {
  using Identifier = int64_t;
  using GatherCallback = int(const void* numbers, size_t size, void* context);
  static constexpr Identifier kAllSpace = 0;
  // H5S_BLOCK and H5S_PLIST.
  static constexpr Identifier kLastSpecialSpace = 2;
  static constexpr int kFloatClass = 1;

  static inline Import<int(Identifier, Identifier, Identifier, Identifier, Identifier, const void*)>
      writer{"H5Dwrite"};
  static inline Import<int(Identifier)> get_class{"H5Tget_class"};
  static inline Import<size_t(Identifier)> get_size{"H5Tget_size"};
  static inline Import<Identifier(Identifier)> get_space{"H5Dget_space"};
  static inline Import<int(Identifier)> close_space{"H5Sclose"};
  static inline Import<int(Identifier, const void*, Identifier, size_t, void*, GatherCallback*,
                           void*)>
      gather_selection{"H5Dgather"};
  // Identifiers have 64 bits since the release that added it, 1.10.
  static inline Import<void()> version_marker{"H5Sis_regular_hyperslab"};

  static void report_selection(Identifier space, Identifier type, const void* numbers) {
    size_t number_size = get_size.function(type);
    std::array<std::byte, 8192> buffer;
    const auto report_buffer = [](const void* selected_numbers, size_t size, void* context) {
      const size_t number_size = *static_cast<size_t*>(context);
      report_numbers(writer.name, selected_numbers, size / number_size, number_size);
      return 0;
    };
    gather_selection.function(space, numbers, type, buffer.size(), buffer.data(), report_buffer,
                              &number_size);
  }

  // The check follows the write, whose success shows that the arguments are valid.
  static int write_dataset(Identifier dataset, Identifier type, Identifier memory_space,
                           Identifier file_space, Identifier properties, const void* numbers) {
    const int status =
        writer.function(dataset, type, memory_space, file_space, properties, numbers);
    if (status < 0 || numbers == nullptr || get_class.function(type) != kFloatClass) return status;
    const Identifier space = memory_space == kAllSpace ? file_space : memory_space;
    if (space > kLastSpecialSpace) report_selection(space, type, numbers);
    if (space != kAllSpace) return status;
    const Identifier whole_space = get_space.function(dataset);
    report_selection(whole_space, type, numbers);
    close_space.function(whole_space);
    return status;
  }

  static bool redirect_object(const LoadedObject& object, WrapperMap& wrappers) {
    if (!bind_definitions(object, writer, get_class, get_size, get_space, close_space,
                          gather_selection, version_marker)) {
      return false;
    }
    replace_import(object, writer, write_dataset, wrappers);
    return true;
  }
};

// Every nc_put_var function reaches NC3_put_vara for the classic formats.
template <size_t kCopyIndex>
struct NetcdfLibrary {
  static constexpr int kVariableType = 0;
  static constexpr int kFloatType = 5;
  static constexpr int kDoubleType = 6;

  static inline Import<int(int, int, const size_t*, const size_t*, const void*, int)> writer{
      "NC3_put_vara"};
  static inline Import<int(int, int, int*)> get_dimension_count{"nc_inq_varndims"};
  static inline Import<int(int, int, int*)> get_type{"nc_inq_vartype"};

  static int write_variable(int file, int variable, const size_t* start, const size_t* extents,
                            const void* numbers, int type) {
    const int status = writer.function(file, variable, start, extents, numbers, type);
    int dimension_count = 0;
    if (status != 0 || get_dimension_count.function(file, variable, &dimension_count) != 0)
      return status;
    if (type == kVariableType) get_type.function(file, variable, &type);
    if ((type == kFloatType || type == kDoubleType) &&
        (extents != nullptr || dimension_count == 0)) {
      report_numbers("nc_put_var", numbers,
                     std::reduce(extents, extents + dimension_count, size_t{1}, std::multiplies()),
                     type == kFloatType ? sizeof(float) : sizeof(double));
    }
    return status;
  }

  static bool redirect_object(const LoadedObject& object, WrapperMap& wrappers) {
    if (!bind_definitions(object, writer, get_dimension_count, get_type)) return false;
    replace_import(object, writer, write_variable, wrappers);
    return true;
  }
};

// zlib, bzip2 and xz have this signature, and their streams begin with the address of the input.
template <const char* kName, size_t kCopyIndex>
struct Compressor {
  static inline Import<int(const std::byte** stream, int action)> compressor{kName};

  static int compress_input(const std::byte** stream, int action) {
    if (stream == nullptr) return compressor.function(stream, action);
    const std::byte* const input = *stream;
    const int status = compressor.function(stream, action);
    if (*stream > input) report_bytes(input, *stream - input);
    return status;
  }

  static bool redirect_object(const LoadedObject& object, WrapperMap& wrappers) {
    if (!bind_definitions(object, compressor)) return false;
    replace_import(object, compressor, compress_input, wrappers);
    return true;
  }
};

constexpr char kZlibFunction[] = "deflate";
constexpr char kBzip2Function[] = "BZ2_bzCompress";
constexpr char kXzFunction[] = "lzma_code";
template <size_t kCopyIndex>
using ZlibLibrary = Compressor<kZlibFunction, kCopyIndex>;
template <size_t kCopyIndex>
using Bzip2Library = Compressor<kBzip2Function, kCopyIndex>;
template <size_t kCopyIndex>
using XzLibrary = Compressor<kXzFunction, kCopyIndex>;

// Each copy of a library takes the next instance of `Library`, whose wrappers call that copy.
template <template <size_t> class Library, size_t... kIndices>
void redirect_library(const LoadedObject& object, WrapperMap& wrappers,
                      std::index_sequence<kIndices...> /*indices*/) {
  static constinit size_t copy_count = 0;
  constexpr std::array kRedirectors{Library<kIndices>::redirect_object...};
  if (copy_count < kRedirectors.size() && kRedirectors[copy_count](object, wrappers)) ++copy_count;
}

unsigned long long count_loaded_objects() {
  unsigned long long count = 0;
  ::dl_iterate_phdr(
      [](dl_phdr_info* info, size_t, void* result) {
        *static_cast<unsigned long long*>(result) = info->dlpi_adds;
        return 1;
      },
      &count);
  return count;
}

}  // namespace

void redirect_number_writers() {
  static constinit unsigned long long known_object_count = 0;
  const unsigned long long object_count = count_loaded_objects();
  if (std::exchange(known_object_count, object_count) == object_count) return;
  const std::vector<LoadedObject> objects = list_objects();
  constexpr std::make_index_sequence<kMaxLibraryCopyCount> kIndices;
  WrapperMap wrappers;
  for (const LoadedObject& object : objects) {
    redirect_library<FortranRuntime>(object, wrappers, kIndices);
    redirect_library<Hdf5Library>(object, wrappers, kIndices);
    redirect_library<NetcdfLibrary>(object, wrappers, kIndices);
    redirect_library<ZlibLibrary>(object, wrappers, kIndices);
    redirect_library<Bzip2Library>(object, wrappers, kIndices);
    redirect_library<XzLibrary>(object, wrappers, kIndices);
  }
  if (wrappers.empty()) return;
  for (const LoadedObject& object : objects) object.rebind_references(wrappers);
}

}  // namespace tidemark
