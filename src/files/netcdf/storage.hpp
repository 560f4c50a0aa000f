// What HDF5 tells of a NetCDF-4 file, and netcdf-c doesn't. The caller holds a Lock throughout.
#pragma once

#include "files/netcdf/virtual.hpp"

namespace tarn::files::netcdf {

// How one variable is stored.
class Storage {
 public:
  Storage(const Path& file, const std::string& variable);

  // Its own, which may differ from those of its dimensions.
  Shape extents() const { return extents_of(Hdf5Id(H5Dget_space(dataset_.id)).id); }
  bool is_virtual() const { return H5Pget_layout(settings_.id) == H5D_VIRTUAL; }
  std::size_t element_bytes() const { return H5Tget_size(Hdf5Id(H5Dget_type(dataset_.id)).id); }
  // False in NetCDF's no-fill mode.
  bool is_filled() const;
  // None unless its writer chose one.
  std::optional<Values> fill(ElementType type) const;
  bool has_comment(std::string_view comment) const;

  // Notes the other files that hold its values. Throws if any is absent or too short.
  void note_files(Stamps& stamps) const;
  Gaps gaps(const Region& region) const;
  // Leaves alone the values for which a virtual dataset has no source.
  void read(const Region& region, Values& values) const;
  // Those that it doesn't store are empty. netcdf-c garbles strings of a fixed length.
  labels::Strings read_strings(const Region& region) const;

 private:
  void for_each_part(const Region& region, Stamps* stamps,
                     const std::function<void(const Cells&)>& visit) const;

  Hdf5Id file_;
  Hdf5Id dataset_;
  Hdf5Id settings_;
};

// The paths of a file's datasets, less those that only stand for a dimension. netcdf-c skips those
// whose types it lacks. Throws for a dimension scale with no shape, on which it would crash, and
// for links in a circle, which it would follow without end.
std::vector<std::string> datasets_in(const Path& file);

}  // namespace tarn::files::netcdf
