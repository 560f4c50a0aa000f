#include "files/netcdf/virtual.hpp"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "files/stamps.hpp"

namespace tarn::files::netcdf {
namespace {

constexpr int kDeepestSource = 16;

// Looks where HDF5 does, in its order.
Path source_file(const Path& user, const Path& name) {
  std::vector<Path> places;
  if (name.is_absolute()) places.push_back(name);
  const Path relative = name.is_absolute() ? name.filename() : name;
  const char* prefixes = std::getenv("HDF5_VDS_PREFIX");
  for (const absl::string_view prefix :
       absl::StrSplit(absl::NullSafeStringView(prefixes), ':', absl::SkipEmpty()))
    places.push_back(absl::StrReplaceAll(prefix, {{"${ORIGIN}", user.parent_path().native()}}) /
                     relative);
  places.insert(places.end(), {user.parent_path() / relative, relative,
                               std::filesystem::canonical(user).parent_path() / relative});
  for (const Path& place : places)
    if (std::filesystem::exists(place)) return place;
  fail("there is no such file");
}

// A selection that goes on without end along one axis.
struct Endless {
  Sizes start{};
  Sizes stride{};
  Sizes count{};
  Sizes block{};
  int axis = 0;

  static std::optional<Endless> of(hid_t space) {
    if (H5Sget_select_type(space) != H5S_SEL_HYPERSLABS || H5Sis_regular_hyperslab(space) <= 0)
      return std::nullopt;
    Endless one;
    checked(H5Sget_regular_hyperslab(space, one.start.data(), one.stride.data(), one.count.data(),
                                     one.block.data()));
    for (; one.axis < H5S_MAX_RANK; ++one.axis)
      if (one.count[one.axis] == H5S_UNLIMITED || one.block[one.axis] == H5S_UNLIMITED) return one;
    return std::nullopt;
  }

  // How many of its indices along that axis lie within the space.
  hsize_t length_in(hid_t space) const {
    const auto extent = static_cast<hsize_t>(extents_of(space).at(axis));
    const hsize_t span = extent - std::min(extent, start[axis]);
    if (block[axis] == H5S_UNLIMITED) return span;
    return span / stride[axis] * block[axis] + std::min(span % stride[axis], block[axis]);
  }

  // Selects `blocks` blocks from the one numbered `first`, each cut to `length`.
  void select(hid_t space, H5S_seloper_t how, hsize_t first, hsize_t blocks, hsize_t length) const {
    if (blocks == 0 || length == 0) return;
    Endless part = *this;
    part.start[axis] += first * stride[axis];
    part.count[axis] = blocks;
    part.block[axis] = length;
    checked(H5Sselect_hyperslab(space, how, part.start.data(), stride.data(), part.count.data(),
                                part.block.data()));
  }

  void select_first(hid_t space, hsize_t length) const {
    checked(H5Sselect_none(space));
    select(space, H5S_SELECT_OR, 0, length / block[axis], block[axis]);
    select(space, H5S_SELECT_OR, length / block[axis], 1, length % block[axis]);
  }
};

struct SourceWalk {
  Stamps* stamps;
  const std::function<void(const Cells&)>& visit;
  int depth = 0;

  // Cells of a virtual dataset, and those of a source that they stand for.
  struct Mapping {
    hid_t own;
    hid_t in_source;
    std::string file;
    std::string dataset;
  };

  void walk(const Cells& cells) const {
    const Hdf5Id settings(H5Dget_create_plist(cells.dataset));
    if (H5Pget_layout(settings.id) != H5D_VIRTUAL) return visit(cells);
    if (depth == kDeepestSource) fail("its sources lead back to it");
    std::size_t count = 0;
    checked(H5Pget_virtual_count(settings.id, &count));
    for (std::size_t k = 0; k < count; ++k) {
      const Hdf5Id own(H5Pget_virtual_vspace(settings.id, k));
      const Hdf5Id in_source(H5Pget_virtual_srcspace(settings.id, k));
      checked(H5Sextent_copy(own.id, cells.in_file));
      const auto follow_block = [&](hsize_t number) {
        const auto name = [&](auto get) {
          return absl::StrReplaceAll(text_from(std::bind_front(get, settings.id, k)),
                                     {{"%%", "%"}, {"%b", std::to_string(number)}});
        };
        follow(cells, {own.id, in_source.id, name(H5Pget_virtual_filename),
                       name(H5Pget_virtual_dsetname)});
      };
      const std::optional<Endless> blocks = Endless::of(own.id);
      if (!blocks || Endless::of(in_source.id)) {
        follow_block(0);
        continue;
      }
      // Each block has a source of its own, with the block's number in its name.
      const hsize_t length = blocks->block[blocks->axis];
      for (hsize_t number = 0; number * length < blocks->length_in(own.id); ++number) {
        blocks->select(own.id, H5S_SELECT_SET, number, 1, length);
        follow_block(number);
      }
    }
  }

  static Hdf5Id places_of(const Cells& cells, const Mapping& mapping) {
    return Hdf5Id(H5Sselect_project_intersection(cells.in_file, cells.in_memory, mapping.own));
  }

  void follow(const Cells& cells, const Mapping& mapping) const {
    if (!Endless::of(mapping.own) && H5Sget_select_npoints(places_of(cells, mapping).id) == 0)
      return;
    in_context(fmt::format("{} in {}, a virtual dataset's source", mapping.dataset, mapping.file),
               [&] {
                 Path path = file_of(cells.dataset);
                 if (mapping.file != ".") {
                   path = source_file(path, mapping.file);
                   if (stamps != nullptr) stamps->note(path);
                 }
                 const Hdf5Id file(H5Fopen(path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
                 const Hdf5Id source(H5Dopen2(file.id, mapping.dataset.c_str(), H5P_DEFAULT));
                 if (stamps != nullptr && file_of(source.id) != path)
                   stamps->note(file_of(source.id));
                 fit(mapping, Hdf5Id(H5Dget_space(source.id)).id);
                 const Hdf5Id in_memory = places_of(cells, mapping);
                 if (H5Sget_select_npoints(in_memory.id) == 0) return;
                 const Hdf5Id in_file(
                     H5Sselect_project_intersection(mapping.own, mapping.in_source, cells.in_file));
                 SourceWalk{stamps, visit, depth + 1}.walk({source.id, in_file.id, in_memory.id});
               });
  }

  // A mapping doesn't record its source's shape.
  static void fit(const Mapping& mapping, hid_t source) {
    if (H5Sget_select_type(mapping.in_source) != H5S_SEL_ALL &&
        extents_of(mapping.in_source).size() != extents_of(source).size())
      fail("it has another shape than the virtual dataset expects");
    checked(H5Sextent_copy(mapping.in_source, source));
    const std::optional<Endless> theirs = Endless::of(mapping.in_source);
    if (const std::optional<Endless> own = Endless::of(mapping.own); own && theirs) {
      own->select_first(mapping.own, theirs->length_in(source));
      theirs->select_first(mapping.in_source, theirs->length_in(source));
    }
    if (H5Sselect_valid(mapping.in_source) <= 0 ||
        H5Sget_select_npoints(mapping.in_source) != H5Sget_select_npoints(mapping.own))
      fail("it has another shape than the virtual dataset expects");
  }
};

}  // namespace

void for_each_stored_part(const Cells& cells, Stamps* stamps,
                          const std::function<void(const Cells&)>& visit) {
  SourceWalk{stamps, visit}.walk(cells);
}

}  // namespace tarn::files::netcdf
