#include "files/netcdf/axes.hpp"

#include <hdf5_hl.h>

#include <set>

namespace tarn::files::netcdf {
namespace {

using Scale = std::unique_ptr<Hdf5Id>;

Axis dimension_in(int group, int id) {
  std::array<char, NC_MAX_NAME + 1> name{};
  std::size_t extent = 0;
  const int code = nc_inq_dim(group, id, name.data(), &extent);
  if (code == NC_EBADDIM) return {};
  check(code);
  return {name.data(), static_cast<Index>(extent), id + 1};
}

std::vector<int> dimensions_of(int group) {
  return ids_in(group,
                [](int id, int* count, int* ids) { return nc_inq_dimids(id, count, ids, 0); });
}

Scale shared_scale(hid_t scale) {
  checked(H5Iinc_ref(scale));
  return std::make_unique<Hdf5Id>(scale);
}

// The nearest one of this name, in the variable's group or one above it.
Scale scale_named(const Hdf5Id& file, const Path& variable, const std::string& name) {
  for (Path group = variable; !name.empty() && !group.empty();) {
    group = group.parent_path();
    const hid_t opened = H5Dopen2(file.id, (group / name).c_str(), H5P_DEFAULT);
    if (opened < 0) continue;
    Scale scale = std::make_unique<Hdf5Id>(opened);
    if (H5DSis_scale(opened) > 0) return scale;
  }
  return nullptr;
}

// Of several, netcdf-c too takes the last.
Scale attached_scale(hid_t dataset, unsigned axis) {
  if (H5DSis_scale(dataset) > 0) return axis == 0 ? shared_scale(dataset) : nullptr;
  Scale last;
  const auto take = [](hid_t /*dataset*/, unsigned /*axis*/, hid_t scale, void* taken) {
    *static_cast<Scale*>(taken) = shared_scale(scale);
    return 0;
  };
  H5DSiterate_scales(dataset, axis, nullptr, take, &last);
  return last;
}

// The group's one scale of this length, if no other axis has that length either.
std::optional<Axis> sure_guess(Index extent, const Shape& extents, int group) {
  std::vector<Axis> fitting;
  for (const int id : dimensions_of(group)) {
    Axis other = dimension_in(group, id);
    if (other.extent == extent && !is_made_up(other.name)) fitting.push_back(std::move(other));
  }
  if (fitting.size() != 1 || std::ranges::count(extents, extent) != 1) return std::nullopt;
  return fitting.front();
}

bool can_grow(hid_t space) {
  Sizes most{};
  checked(H5Sget_simple_extent_dims(space, nullptr, most.data()));
  return most[0] == H5S_UNLIMITED;
}

}  // namespace

std::vector<Axis> axes_at(Address address) {
  int rank = 0;
  check(nc_inq_varndims(address.group, address.id, &rank));
  std::vector<int> ids(rank);
  check(nc_inq_vardimid(address.group, address.id, ids.data()));
  std::vector<Axis> axes;
  axes.reserve(rank);
  for (const int id : ids) axes.push_back(dimension_in(address.group, id));
  return axes;
}

Scales::Scales(Path file, const std::map<std::string, int>& groups) : file_(std::move(file)) {
  std::set<int> seen;
  for (const auto& [path, group] : groups)
    for (const int id : dimensions_of(group)) ids_collide_ |= !seen.insert(id).second;
}

int Scales::id_of(hid_t scale) const {
  H5O_info_t info{};
  checked(H5Oget_info2(scale, &info, H5O_INFO_BASIC));
  return ids_.try_emplace({file_of(scale), info.addr}, ids_.size() + 1).first->second;
}

std::vector<Axis> Scales::axes_of(const Path& variable, Address address) const {
  const Hdf5Id file(H5Fopen(file_.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  const Hdf5Id dataset = open_dataset(file, variable);
  const Shape own = extents_of(Hdf5Id(H5Dget_space(dataset.id)).id);
  const bool has_ids = H5Aexists(dataset.id, "_Netcdf4Coordinates") > 0 && !ids_collide_;
  std::vector<Axis> axes = axes_at(address);
  if (axes.size() != own.size()) fail("the shape of \"{}\" is damaged", variable.string());
  for (unsigned k = 0; k < axes.size(); ++k) {
    Axis& axis = axes[k];
    Scale scale = attached_scale(dataset.id, k);
    const std::optional<Axis> guess =
        scale || has_ids ? std::nullopt : sure_guess(own[k], own, address.group);
    if (guess) axis = *guess;
    Scale named = scale_named(file, variable, axis.name);
    const bool is_as_named =
        named && (scale ? id_of(scale->id) == id_of(named->id) : has_ids || guess);
    axis.is_loose = !scale && !(is_as_named && has_ids);
    if (is_as_named) scale = std::move(named);
    if (!scale) {
      // If the first axis has a scale, netcdf-c gives the others any dimension at all.
      const bool fits = is_made_up(axis.name) && !attached_scale(dataset.id, 0) &&
                        axis.extent == own[k] &&
                        std::ranges::count(std::span(axes).first(k), axis.name, &Axis::name) == 0;
      axis = {fits ? axis.name : labels::default_dimension(k), own[k], 0, true};
      continue;
    }
    axis.id = id_of(scale->id);
    if (is_as_named && !ids_collide_) continue;
    if (!is_as_named)
      axis.name = Path(text_from(std::bind_front(H5Iget_name, scale->id))).filename();
    if (axis.name.empty()) axis.name = labels::default_dimension(k);
    const Hdf5Id space(H5Dget_space(scale->id));
    axis.extent = std::max(extents_of(space.id).at(0), can_grow(space.id) ? own[k] : 0);
  }
  return axes;
}

}  // namespace tarn::files::netcdf
