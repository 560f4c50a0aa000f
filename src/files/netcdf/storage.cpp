#include "files/netcdf/storage.hpp"

#include <absl/strings/str_replace.h>

#include <hdf5_hl.h>

#include <climits>
#include <cmath>
#include <set>

#include "files/stamps.hpp"

namespace tarn::files::netcdf {
namespace {

constexpr std::size_t kMostStringBytes = std::size_t{1} << 30;

// In the order of ElementType.
hid_t memory_type(ElementType type) {
  return std::array{H5T_NATIVE_INT8,  H5T_NATIVE_UINT8,  H5T_NATIVE_INT16, H5T_NATIVE_UINT16,
                    H5T_NATIVE_INT32, H5T_NATIVE_UINT32, H5T_NATIVE_INT64, H5T_NATIVE_UINT64,
                    H5T_NATIVE_FLOAT, H5T_NATIVE_DOUBLE}
      .at(static_cast<std::size_t>(type));
}

void read_cells(const Cells& cells, hid_t type, void* memory) {
  if (H5Dread(cells.dataset, type, cells.in_memory, cells.in_file, H5P_DEFAULT, memory) < 0)
    fail("its values are truncated or damaged, or need a filter that HDF5_PLUGIN_PATH lacks");
}

Sizes hdf5_sizes(const Shape& shape) {
  Sizes sizes{};
  std::ranges::copy(shape, sizes.begin());
  return sizes;
}

void select_box(hid_t space, const Region& box) {
  if (box.extents.empty()) return;
  checked(H5Sselect_hyperslab(space, H5S_SELECT_SET, hdf5_sizes(box.first).data(), nullptr,
                              hdf5_sizes(box.extents).data(), nullptr));
}

void set_marks(Gaps& gaps, hid_t places, std::uint8_t mark) {
  checked(H5Dfill(&mark, H5T_NATIVE_UINT8, gaps.data(), H5T_NATIVE_UINT8, places));
}

// Takes off the marks of those cells that the dataset stores.
void unmark_stored(const Cells& cells, Gaps& gaps) {
  const Hdf5Id settings(H5Dget_create_plist(cells.dataset));
  if (H5Pget_layout(settings.id) != H5D_CHUNKED) {
    if (H5Dget_storage_size(cells.dataset) > 0 || H5Pget_external_count(settings.id) > 0)
      set_marks(gaps, cells.in_memory, 0);
    return;
  }
  set_marks(gaps, cells.in_memory, 0);
  Sizes chunk{};
  Sizes first{};
  Sizes last{};
  const int rank = checked(H5Pget_chunk(settings.id, H5S_MAX_RANK, chunk.data()));
  checked(H5Sget_select_bounds(cells.in_file, first.data(), last.data()));
  Region bounds{{first.begin(), first.begin() + rank}, {last.begin(), last.begin() + rank}};
  for (int axis = 0; axis < rank; ++axis) bounds.extents[axis] += 1 - bounds.first[axis];
  const Hdf5Id absent(H5Scopy(cells.in_file));
  const auto mark_if_absent = [&](const Shape& /*position*/, const Region& cell) {
    hsize_t size = 0;
    // It fails for a chunk that was never written.
    H5Dget_chunk_storage_size(cells.dataset, hdf5_sizes(cell.first).data(), &size);
    if (size > 0) return;
    select_box(absent.id, dynamic::intersection(cell, bounds));
    const Hdf5Id places(H5Sselect_project_intersection(cells.in_file, cells.in_memory, absent.id));
    set_marks(gaps, places.id, kGap);
  };
  dynamic::for_each_cell(bounds, Shape(chunk.begin(), chunk.begin() + rank), mark_if_absent);
}

// A virtual dataset's attributes say nothing of its sources' fill values, so a cell that holds one
// may never have been written.
void mark_fills(const Cells& cells, Gaps& gaps) {
  const Hdf5Id type(H5Dget_type(cells.dataset));
  const Hdf5Id settings(H5Dget_create_plist(cells.dataset));
  Number fill = 0;
  if (H5Tget_size(type.id) == 1 || H5Pget_fill_value(settings.id, H5T_NATIVE_LDOUBLE, &fill) < 0 ||
      fill == 0 || std::isnan(fill))
    return;
  const hsize_t count = H5Sget_select_npoints(cells.in_file);
  std::vector<Number> values(count);
  checked(H5Dread(cells.dataset, H5T_NATIVE_LDOUBLE,
                  Hdf5Id(H5Screate_simple(1, &count, nullptr)).id, cells.in_file, H5P_DEFAULT,
                  values.data()));
  Gaps marks(count);
  checked(H5Dgather(cells.in_memory, gaps.data(), H5T_NATIVE_UINT8, count, marks.data(), nullptr,
                    nullptr));
  for (hsize_t k = 0; k < count; ++k)
    if (values[k] == fill) marks[k] = kGap;
  const auto give = [](const void** bytes, std::size_t* size, void* all) {
    *bytes = static_cast<Gaps*>(all)->data();
    *size = static_cast<Gaps*>(all)->size();
    return 0;
  };
  checked(H5Dscatter(give, &marks, H5T_NATIVE_UINT8, cells.in_memory, gaps.data()));
}

// HDF5 gives zeros for what lies beyond the end of such a file.
void note_external_files(hid_t dataset, Stamps& stamps) {
  const Hdf5Id settings(H5Dget_create_plist(dataset));
  const int count = checked(H5Pget_external_count(settings.id));
  if (count == 0) return;
  const Hdf5Id access(H5Dget_access_plist(dataset));
  const Path folder = text_from(std::bind_front(H5Pget_efile_prefix, access.id));
  hsize_t left = H5Sget_simple_extent_npoints(Hdf5Id(H5Dget_space(dataset)).id) *
                 H5Tget_size(Hdf5Id(H5Dget_type(dataset)).id);
  for (int k = 0; k < count && left > 0; ++k) {
    std::array<char, PATH_MAX + 1> name{};
    off_t offset = 0;
    hsize_t size = 0;
    checked(H5Pget_external(settings.id, k, PATH_MAX, name.data(), &offset, &size));
    const Path file = folder / name.data();
    stamps.note(file);
    size = std::min(size, left);
    if (std::filesystem::file_size(file) < offset + size)
      fail("{}, which holds its values, is truncated", file.string());
    left -= size;
  }
}

// It follows links as netcdf-c does. `above` has the file and address of each group on the way
// here.
void add_datasets(hid_t group, const Path& path, std::set<std::pair<std::uint64_t, haddr_t>> above,
                  std::vector<std::string>& paths) {
  H5O_info_t self{};
  checked(H5Oget_info2(group, &self, H5O_INFO_BASIC));
  if (!above.emplace(self.fileno, self.addr).second)
    fail("its \"{}\" is a link to a group that holds it, which NetCDF doesn't allow",
         path.string());
  std::vector<std::string> names;
  const auto add = [](hid_t /*group*/, const char* name, const H5L_info_t* /*link*/, void* all) {
    static_cast<std::vector<std::string>*>(all)->emplace_back(name);
    return 0;
  };
  if (H5Literate(group, H5_INDEX_NAME, H5_ITER_NATIVE, nullptr, add, &names) < 0)
    fail("{}", kCannotOpen);
  for (const std::string& name : names) {
    const std::string link = path / name;
    const Hdf5Id object(H5Oopen(group, name.c_str(), H5P_DEFAULT),
                        fmt::format("its \"{}\" is damaged, or is a link to nothing", link));
    if (H5Iget_type(object.id) == H5I_GROUP) add_datasets(object.id, link, above, paths);
    if (H5Iget_type(object.id) != H5I_DATASET) continue;
    if (H5DSis_scale(object.id) <= 0) {
      paths.push_back(absl::StrReplaceAll(link, {{kNotACoordinate, ""}}));
    } else if (extents_of(Hdf5Id(H5Dget_space(object.id)).id).empty()) {
      fail("its dimension scale \"{}\" has no shape, which NetCDF doesn't allow", link);
    }
  }
}

}  // namespace

Storage::Storage(const Path& file, const std::string& variable)
    : file_(H5Fopen(file.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT)),
      dataset_(open_dataset(file_, variable)),
      settings_(H5Dget_create_plist(dataset_.id)) {}

bool Storage::is_filled() const {
  H5D_fill_time_t time{};
  checked(H5Pget_fill_time(settings_.id, &time));
  return time != H5D_FILL_TIME_NEVER;
}

std::optional<Values> Storage::fill(ElementType type) const {
  H5D_fill_value_t kind{};
  checked(H5Pfill_value_defined(settings_.id, &kind));
  if (kind != H5D_FILL_VALUE_USER_DEFINED) return std::nullopt;
  Values fill = Values::zeros(type, 1);
  checked(H5Pget_fill_value(settings_.id, memory_type(type), fill.bytes.data()));
  return fill;
}

bool Storage::has_comment(std::string_view comment) const {
  return text_from(std::bind_front(H5Oget_comment, dataset_.id)) == comment;
}

void Storage::note_files(Stamps& stamps) const {
  // A link may lead to another file.
  if (file_of(dataset_.id) != file_of(file_.id)) stamps.note(file_of(dataset_.id));
  for_each_part(dynamic::whole(extents()), &stamps,
                [&](const Cells& cells) { note_external_files(cells.dataset, stamps); });
}

Gaps Storage::gaps(const Region& region) const {
  Gaps gaps(dynamic::count_of(region.extents), kGap);
  for_each_part(region, nullptr, [&](const Cells& cells) {
    unmark_stored(cells, gaps);
    if (is_virtual()) mark_fills(cells, gaps);
  });
  return gaps;
}

void Storage::read(const Region& region, Values& values) const {
  const Hdf5Id own_type(H5Dget_type(dataset_.id));
  const bool is_letters = H5Tget_class(own_type.id) == H5T_STRING && H5Tget_size(own_type.id) == 1;
  for_each_part(region, nullptr, [&](const Cells& cells) {
    read_cells(cells, is_letters ? own_type.id : memory_type(values.type), values.bytes.data());
  });
}

labels::Strings Storage::read_strings(const Region& region) const {
  const Hdf5Id type(H5Dget_type(dataset_.id));
  const auto read_into = [&](void* memory) {
    for_each_part(region, nullptr, [&](const Cells& cells) { read_cells(cells, type.id, memory); });
  };
  const Index count = dynamic::count_of(region.extents);
  if (checked(H5Tis_variable_str(type.id)) > 0) {
    std::vector<char*> pointers(count);
    read_into(pointers.data());
    return take_strings(pointers);
  }
  if (count * element_bytes() > kMostStringBytes)
    fail("its strings take over {} MiB", kMostStringBytes >> 20);
  Values characters = Values::zeros(ElementType::int8, count * static_cast<Index>(element_bytes()));
  read_into(characters.bytes.data());
  return lines_of(characters, count);
}

void Storage::for_each_part(const Region& region, Stamps* stamps,
                            const std::function<void(const Cells&)>& visit) const {
  const Hdf5Id in_file(H5Dget_space(dataset_.id));
  Region part = dynamic::intersection(region, dynamic::whole(extents_of(in_file.id)));
  if (dynamic::count_of(part.extents) == 0) return;
  select_box(in_file.id, part);
  const Hdf5Id in_memory(H5Screate_simple(static_cast<int>(region.extents.size()),
                                          hdf5_sizes(region.extents).data(), nullptr));
  std::ranges::transform(part.first, region.first, part.first.begin(), std::minus());
  select_box(in_memory.id, part);
  for_each_stored_part({dataset_.id, in_file.id, in_memory.id}, stamps, visit);
}

std::vector<std::string> datasets_in(const Path& file) {
  const Hdf5Id root(H5Fopen(file.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT), kCannotOpen);
  std::vector<std::string> paths;
  add_datasets(root.id, "", {}, paths);
  return paths;
}

}  // namespace tarn::files::netcdf
