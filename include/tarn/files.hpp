// NetCDF and Zarr files. With CMake, link tarn::files. docs/program/files.md has the rules.
//
// These functions throw tarn::Error, and may not be used in a step or a body.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tarn/array.hpp"
#include "tarn/extend.hpp"

namespace tarn {

// Is told how many elements have been copied, by one thread at a time. It may throw to give up.
using Progress = std::function<void(Index done, Index total)>;

// Where a file leaves a value open to two readings, an import fails unless these choose one.
struct Readings {
  // Of the format's fill for unwritten cells, where no attribute says whether it is missing.
  enum class Fill : std::uint8_t { unknown, missing, data } fill = Fill::unknown;
  // Of the valid limits of packed values. A choice wins over what their type suggests.
  enum class Limits : std::uint8_t { unknown, stored, unpacked } limits = Limits::unknown;
  // The chunks that a Zarr export lacks were blanked on purpose, and are not lost.
  bool is_blanked = false;
};

struct Imported {
  Description array;
  std::vector<std::string> warnings;  // Such as of coordinates that were not kept.
};

// Makes the array `name` from a variable, decoded by the CF conventions: packed values are unpacked
// and missing ones become NaN. Several files are joined along time, in the order of their times.
// If the variable has over four axes, the leading ones are stacked into the array's first.
// The array appears whole or not at all. Throws if the name is taken.
Imported import_files(const std::vector<std::filesystem::path>& files, const std::string& variable,
                      const std::string& name, const Progress& progress = {},
                      const Readings& readings = {});

inline Imported import_file(const std::filesystem::path& file, const std::string& variable,
                            const std::string& name, const Progress& progress = {},
                            const Readings& readings = {}) {
  return import_files({file}, variable, name, progress, readings);
}

// As import_files(), for each variable that is not a coordinate or the like of another. Its array's
// name is `prefix` and its own. They appear together. Any that is left out has a warning.
std::vector<Imported> import_variables(const std::vector<std::filesystem::path>& files,
                                       const std::string& prefix, const Progress& progress = {},
                                       const Readings& readings = {});

// As import_files(), but adds the files to the end of the array, along time, which must be its
// first axis. They must agree with it as files that are joined must, and come later. All are added
// or none. If there is no such array, this makes one that can grow.
Imported append_files(const std::vector<std::filesystem::path>& files, const std::string& variable,
                      const std::string& name, const Progress& progress = {},
                      const Readings& readings = {});

struct ExportOptions {
  bool overwrite = false;
  int zarr_version = 2;
  Progress progress;
  // From 0, for none, to 9. NetCDF uses shuffle and deflate, and by default 0. Zarr uses zstd, and
  // by default 1.
  std::optional<int> compression;
  // A chunk's length along some dimensions. If any is given, a chunk spans all of the others.
  std::map<std::string, Index> chunks;
};

// Writes one snapshot of some arrays, with their attributes, coordinates and layouts, as NetCDF-4
// (.nc) or Zarr (.zarr). Each variable takes the part of its array's name after the last slash.
// The file appears whole or not at all, with the permissions of one that it replaces. `progress` is
// called once more just before then. Inside a step, the snapshot is the step's, and it fails if
// another program has extended an array since this one opened it.
void export_arrays(const std::vector<std::string>& names, const std::filesystem::path& file,
                   const ExportOptions& options = {});

inline void export_file(const std::string& name, const std::filesystem::path& file,
                        const ExportOptions& options = {}) {
  export_arrays({name}, file, options);
}

// Of the elements that are not NaN. If there are none, all but `count` are NaN.
struct Statistics {
  Index count = 0;
  long double min = 0;  // Wide enough for any element.
  long double max = 0;
  double mean = 0;  // The exact sum, rounded once, divided by the count.
};

// One pass over an array of any type and rank, on the cluster.
Statistics statistics(const std::string& name);

// The names of an array's axes: those in its attribute "dimensions", such as "time,lat,lon", or
// else dim_0, dim_1 and so on.
std::vector<std::string> dimensions(const std::string& name);

struct Coordinate {
  std::vector<std::string> dimensions;
  std::vector<double> values;  // In row-major order.
  Attributes attributes;       // Such as "units" and "calendar".
  // The same values, if they are stored as integers that fit. A double rounds those over 2^53, such
  // as times in nanoseconds.
  std::vector<std::int64_t> integers;
  std::vector<std::string> text;  // Instead of numbers, such as the names of stations.
};

// One of an array's coordinates, such as "time". Throws if there is none so named.
Coordinate coordinate(const std::string& name, const std::string& coordinate_name);

// Adds or replaces a coordinate, atomically. Its elements are `text`, or else `integers`, or else
// `values`. With no `dimensions`, it lies along the one of its own name. A last dimension that the
// array lacks, as bounds have, is as long as the elements need. Only the array's owner and the
// operator may.
void set_coordinate(const std::string& name, const std::string& coordinate_name,
                    const Coordinate& coordinate);

// Changes attributes of a coordinate, as set_attributes() does those of an array.
void set_coordinate_attributes(const std::string& name, const std::string& coordinate_name,
                               const AttributeChanges& changes);

// The new values of coordinates, by name. Any units or axes that they name must be the array's.
using NewCoordinates = std::map<std::string, Coordinate>;

namespace detail {
AnyArray extend_with(const std::string& name, ElementType type, int rank, Index count,
                     const NewCoordinates& coordinates, const Fill& fill);
}  // namespace detail

// Like extend() in <tarn/extend.hpp>, for an array that has coordinates. Each that lies along the
// first axis needs its new values, which appear at the same moment as the data. If that axis's own
// coordinate ascends, they must carry that on.
template <ElementValue T, int Rank, std::invocable<const Array<T, Rank>&, Index> Function>
Array<T, Rank> extend(const std::string& name, Index count, const NewCoordinates& coordinates,
                      const Function& fill) {
  return Array<T, Rank>(detail::extend_with(name, element_type_of<T>, Rank, count, coordinates,
                                            detail::erased_fill<T, Rank>(fill)));
}

// Like remove(), but also frees the space of coordinates that were too large for the attributes.
bool remove_with_coordinates(const std::string& name);

}  // namespace tarn
