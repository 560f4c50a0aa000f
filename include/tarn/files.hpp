// NetCDF and Zarr files. With CMake, link tarn::files. docs/program/files.md has the rules.
//
// These functions throw tarn::Error, and may not be used in a step or a body.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "tarn/array.hpp"

namespace tarn {

// Is told how many elements have been copied, by one thread at a time. It may throw to give up.
using Progress = std::function<void(Index done, Index total)>;

struct Imported {
  Description array;
  std::vector<std::string> warnings;  // Of coordinates not kept, and values with two readings.
};

// Makes the array `name` from a variable, decoded by the CF conventions: packed values are unpacked
// and missing ones become NaN. Several files are joined along time, in the order of their times.
// The array appears whole or not at all. Throws if the name is taken.
Imported import_files(const std::vector<std::filesystem::path>& files, const std::string& variable,
                      const std::string& name, const Progress& progress = {});

inline Imported import_file(const std::filesystem::path& file, const std::string& variable,
                            const std::string& name, const Progress& progress = {}) {
  return import_files({file}, variable, name, progress);
}

struct ExportOptions {
  bool overwrite = false;
  int zarr_version = 2;
  Progress progress;
};

// Writes one snapshot of an array, with its attributes and coordinates, as NetCDF-4 (.nc) or Zarr
// (.zarr). The variable takes the part of `name` after its last slash. The file appears whole or
// not at all. Throws Conflict if another program changed the array meanwhile.
void export_file(const std::string& name, const std::filesystem::path& file,
                 const ExportOptions& options = {});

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
};

// A coordinate that was imported with an array, such as "time". Throws if there is none so named.
Coordinate coordinate(const std::string& name, const std::string& coordinate_name);

// Like remove(), but also frees the space of coordinates that were too large for the attributes.
bool remove_with_coordinates(const std::string& name);

}  // namespace tarn
