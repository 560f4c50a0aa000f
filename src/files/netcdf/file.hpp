// What the reader and the writer of NetCDF files share.
#pragma once

#include <hdf5.h>
#include <netcdf.h>

#include <array>
#include <functional>
#include <mutex>

#include "files/dataset.hpp"

namespace tarn::files::netcdf {

// netcdf-c is not thread-safe, even across files, so every call holds one of these.
class Lock {
 public:
  // netcdf-c stops HDF5 from printing its harmless faults, but only on the first thread to call.
  Lock() { H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr); }

 private:
  static inline std::mutex mutex_;
  std::lock_guard<std::mutex> guard_{mutex_};
};

// In the order of ElementType.
inline constexpr std::array<nc_type, 10> kTypes = {NC_BYTE,  NC_UBYTE, NC_SHORT, NC_USHORT,
                                                   NC_INT,   NC_UINT,  NC_INT64, NC_UINT64,
                                                   NC_FLOAT, NC_DOUBLE};

// NetCDF's, for a variable without a _FillValue.
inline Values default_fill(ElementType type) {
  constexpr std::array<Number, 10> kFills = {
      NC_FILL_BYTE, NC_FILL_UBYTE, NC_FILL_SHORT,  NC_FILL_USHORT, NC_FILL_INT,
      NC_FILL_UINT, NC_FILL_INT64, NC_FILL_UINT64, NC_FILL_FLOAT,  NC_FILL_DOUBLE};
  return Values::of(type, {kFills.at(static_cast<std::size_t>(type))});
}

// An export gives this to integers among which is the default fill. It is HDF5's comment on the
// dataset, and no attribute, so that it doesn't pass to variables that are made from this one.
inline constexpr const char* kAllData = "Tarn: every value is data";

inline void check(int code) {
  if (code != NC_NOERR) fail("{}", nc_strerror(code));
}

// Never empty, as netcdf-c wants a pointer even for a scalar.
inline std::vector<std::size_t> sizes_of(const Shape& shape) {
  std::vector<std::size_t> sizes(shape.begin(), shape.end());
  sizes.push_back(0);
  return sizes;
}

// Calls one of netcdf-c's functions that list IDs.
inline std::vector<int> ids_in(int group, int (*inquire)(int, int*, int*)) {
  int count = 0;
  check(inquire(group, &count, nullptr));
  std::vector<int> ids(count);
  if (count > 0) check(inquire(group, &count, ids.data()));
  return ids;
}

// Copies and frees what netcdf-c or HDF5 allocated.
labels::Strings take_strings(std::vector<char*>& lines);
// Each line is padded.
labels::Strings lines_of(const Values& characters, Index count);

// NetCDF composes the accents in a variable's name. The caller holds a Lock.
std::string name_as_stored(int file, const std::string& name);

// HDF5 keeps a file that it failed to write as it closed it, and would crash on that when the
// process ends. After this call it doesn't try. The caller holds a Lock.
void note_failed_close();

// An HDF5 identifier, which is closed on destruction.
struct Hdf5Id {
  hid_t id;

  explicit Hdf5Id(hid_t opened,
                  std::string_view fault = "HDF5 cannot open it, or one of its variables")
      : id(opened) {
    if (id < 0) fail("{}", fault);
  }
  Hdf5Id(const Hdf5Id&) = delete;
  Hdf5Id& operator=(const Hdf5Id&) = delete;
  ~Hdf5Id() { close(); }

  herr_t close() {
    if (id < 0 || H5Idec_ref(std::exchange(id, -1)) >= 0) return 0;
    note_failed_close();
    return -1;
  }
};

inline constexpr const char* kCannotOpen = "it is truncated or damaged, or is still being written";

// Gives what one of HDF5's functions returned, unless that is a failure.
template <class Result>
Result checked(Result result) {
  if (result < 0) fail("HDF5 cannot tell how one of its variables is stored");
  return result;
}

// Calls one of HDF5's functions that take a buffer and its size, and give a text's length.
template <class Get>
std::string text_from(const Get& get) {
  std::string text(checked(get(nullptr, 0)), '\0');
  if (!text.empty()) checked(get(text.data(), text.size() + 1));
  return text;
}

inline Path file_of(hid_t object) { return text_from(std::bind_front(H5Fget_name, object)); }

using Sizes = std::array<hsize_t, H5S_MAX_RANK>;

inline Shape extents_of(hid_t space) {
  Sizes sizes{};
  const int rank = checked(H5Sget_simple_extent_dims(space, sizes.data(), nullptr));
  return {sizes.begin(), sizes.begin() + rank};
}

// A variable that has a dimension's name, but is not its coordinate, is stored with this before it.
inline constexpr const char* kNotACoordinate = "_nc4_non_coord_";

inline Hdf5Id open_dataset(const Hdf5Id& file, const Path& name) {
  const Path renamed = name.parent_path() / (kNotACoordinate + name.filename().string());
  const bool is_renamed = H5Lexists(file.id, renamed.c_str(), H5P_DEFAULT) > 0;
  return Hdf5Id(H5Dopen2(file.id, (is_renamed ? renamed : name).c_str(), H5P_DEFAULT));
}

// Lets HDF5 read the filters that netcdf-c calls standard, zstd, bzip2 and blosc, with no plugins.
// The caller holds a Lock.
void register_filters();

// Closes a file on destruction.
struct File {
  int id = -1;

  File() = default;
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() {
    const Lock lock;
    close();
  }

  // The caller holds a Lock.
  int close() {
    const int code = id < 0 ? NC_NOERR : nc_close(std::exchange(id, -1));
    if (code != NC_NOERR) note_failed_close();
    return code;
  }
};

}  // namespace tarn::files::netcdf
