// Which dimension each axis of a variable has. The caller holds a Lock throughout.
#pragma once

#include "files/netcdf/file.hpp"

namespace tarn::files::netcdf {

struct Address {
  int group = 0;
  int id = 0;
};

struct Axis {
  std::string name;  // Empty if netcdf-c has no dimension for it.
  Index extent = -1;
  int id = 0;             // It stays 0 for an axis without a dimension scale.
  bool is_loose = false;  // Nothing but its length says which dimension it is.
};

// As netcdf-c has them.
std::vector<Axis> axes_at(Address address);

// In an HDF5 file, netcdf-c guesses by their lengths unless the first axis has a dimension scale,
// and mixes up the dimensions of linked files. This goes by the scales that are attached.
class Scales {
 public:
  Scales(Path file, const std::map<std::string, int>& groups);

  std::vector<Axis> axes_of(const Path& variable, Address address) const;

 private:
  int id_of(hid_t scale) const;

  Path file_;
  bool ids_collide_ = false;
  mutable std::map<std::pair<Path, haddr_t>, int> ids_;
};

}  // namespace tarn::files::netcdf
