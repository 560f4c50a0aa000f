#include "files/netcdf/classic_length.hpp"
#include "files/netcdf/file.hpp"

// It needs netcdf.h first.
#include <netcdf_filter.h>

namespace tarn::files {
namespace {

using netcdf::check;
using netcdf::Hdf5Id;
using Name = std::array<char, NC_MAX_NAME + 1>;

std::optional<ElementType> element_type(nc_type type) {
  const auto* found = std::ranges::find(netcdf::kTypes, type);
  if (found == netcdf::kTypes.end()) return std::nullopt;
  return static_cast<ElementType>(found - netcdf::kTypes.begin());
}

// Copies and frees what netcdf-c allocated.
labels::Strings take_strings(std::vector<char*>& lines) {
  labels::Strings strings;
  for (const char* line : lines) strings.emplace_back(line != nullptr ? line : "");
  nc_free_string(lines.size(), lines.data());
  return strings;
}

// None for a type of the user's own, such as a compound.
std::optional<Attribute> read_attribute(int group, int owner, const char* name) {
  nc_type type = NC_NAT;
  std::size_t length = 0;
  check(nc_inq_att(group, owner, name, &type, &length));
  if (type == NC_CHAR) {
    std::string text(length, '\0');
    check(nc_get_att_text(group, owner, name, text.data()));
    return text.substr(0, text.find('\0'));
  }
  if (type == NC_STRING) {
    std::vector<char*> lines(length);
    check(nc_get_att_string(group, owner, name, lines.data()));
    labels::Strings strings = take_strings(lines);
    return length > 1 ? Attribute(std::move(strings)) : Attribute(labels::text_of(strings));
  }
  const std::optional<ElementType> element = element_type(type);
  if (!element) return std::nullopt;
  Values values = Values::zeros(*element, static_cast<Index>(length));
  check(nc_get_att(group, owner, name, values.bytes.data()));
  return values;
}

TypedAttributes read_attributes(int group, int owner) {
  int count = 0;
  check(nc_inq_varnatts(group, owner, &count));
  TypedAttributes attributes;
  for (int number = 0; number < count; ++number) {
    Name name{};
    check(nc_inq_attname(group, owner, number, name.data()));
    if (auto value = read_attribute(group, owner, name.data()))
      attributes.emplace(name.data(), std::move(*value));
  }
  return attributes;
}

// Calls one of netcdf-c's functions that list IDs.
std::vector<int> ids_in(int group, int (*inquire)(int, int*, int*)) {
  int count = 0;
  check(inquire(group, &count, nullptr));
  std::vector<int> ids(count);
  if (count > 0) check(inquire(group, &count, ids.data()));
  return ids;
}

struct Address {
  int group = 0;
  int id = 0;
};

void read_axes(Address address, Stored& variable) {
  int rank = 0;
  check(nc_inq_varndims(address.group, address.id, &rank));
  std::vector<int>& dimensions = variable.dimension_ids;
  dimensions.resize(rank);
  check(nc_inq_vardimid(address.group, address.id, dimensions.data()));
  for (const int dimension : dimensions) {
    Name name{};
    std::size_t extent = 0;
    check(nc_inq_dim(address.group, dimension, name.data(), &extent));
    variable.dimensions.emplace_back(name.data());
    variable.extents.push_back(static_cast<Index>(extent));
  }
}

// NetCDF's default, in the order of ElementType.
constexpr std::array<Number, 10> kDefaultFills = {
    NC_FILL_BYTE, NC_FILL_UBYTE, NC_FILL_SHORT,  NC_FILL_USHORT, NC_FILL_INT,
    NC_FILL_UINT, NC_FILL_INT64, NC_FILL_UINT64, NC_FILL_FLOAT,  NC_FILL_DOUBLE};

// What stands for a cell that was never written.
Values fill_of(const Variable& variable) {
  const auto given = variable.attributes.find("_FillValue");
  const auto* values =
      given == variable.attributes.end() ? nullptr : std::get_if<Values>(&given->second);
  if (values != nullptr && values->type == variable.type && values->size() == 1) return *values;
  return Values::of(variable.type, {kDefaultFills.at(static_cast<std::size_t>(variable.type))});
}

// Each line is padded.
labels::Strings lines_of(const Values& characters, Index count) {
  labels::Strings lines(count);
  if (characters.bytes.empty()) return lines;
  const std::size_t width = characters.bytes.size() / lines.size();
  for (std::size_t k = 0; k < lines.size(); ++k) {
    const auto* start = reinterpret_cast<const char*>(&characters.bytes[k * width]);
    lines[k].assign(start, std::find(start, start + width, '\0'));
    lines[k].erase(lines[k].find_last_not_of(' ') + 1);
  }
  return lines;
}

// netcdf-c 4.9.0 enlarges a cache of the default size for a chunk that doesn't fit, and then opens
// the wrong dataset if the variable has a dimension's name. It leaves one of another size alone.
int open_with_fixed_cache(const Path& path, int& id) {
  std::size_t size = 0;
  std::size_t slots = 0;
  float preemption = 0;
  check(nc_get_chunk_cache(&size, &slots, &preemption));
  check(nc_set_chunk_cache(size + 1, slots, preemption));
  const int code = nc_open(path.c_str(), NC_NOWRITE, &id);
  check(nc_set_chunk_cache(size, slots, preemption));
  return code;
}

// In NetCDF-4 a variable may end before an unlimited dimension does. netcdf-c does not tell where,
// and misplaces values in a read that goes further, unless only the first dimension is short.
Shape written_extents(const Path& path, Address address, const Stored& variable) {
  int format = 0;
  int storage = NC_CONTIGUOUS;
  check(nc_inq_format_extended(address.group, &format, nullptr));
  check(nc_inq_var_chunking(address.group, address.id, &storage, nullptr));
  if (format != NC_FORMATX_NC_HDF5 || storage != NC_CHUNKED) return variable.extents;
  const Hdf5Id file(H5Fopen(path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  const Hdf5Id dataset = netcdf::open_dataset(file, variable.name);
  const Hdf5Id space(H5Dget_space(dataset.id));
  std::array<hsize_t, H5S_MAX_RANK> sizes{};
  const int rank = H5Sget_simple_extent_dims(space.id, sizes.data(), nullptr);
  if (rank != std::ssize(variable.extents)) fail("the shape of \"{}\" is damaged", variable.name);
  return {sizes.begin(), sizes.begin() + rank};
}

class NetcdfReader : public Reader {
 public:
  // netcdf-c would take some relative paths for addresses on the network.
  explicit NetcdfReader(const Path& path) : path_(std::filesystem::canonical(path)) {
    check_classic_length(path);
    const netcdf::Lock lock;
    netcdf::register_filters();
    const int code = open_with_fixed_cache(path_, file_.id);
    if (code == NC_EHDFERR) fail("it is truncated or damaged, or is still being written");
    if (code == NC_ENOTNC) fail("it is not a NetCDF file, or is truncated at its very start");
    check(code);
    add_variables(file_.id, "");
  }

  std::vector<std::string> names() const override {
    std::vector<std::string> names;
    names.reserve(addresses_.size());
    for (const auto& [name, address] : addresses_) names.push_back(name);
    return names;
  }

  TypedAttributes attributes(const std::string& group) const override {
    const netcdf::Lock lock;
    return read_attributes(groups_.at(group), NC_GLOBAL);
  }

  std::optional<Stored> find(const std::string& given) const override {
    const netcdf::Lock lock;
    const std::string name = netcdf::name_as_stored(file_.id, given);
    const auto found = addresses_.find(name);
    if (found == addresses_.end()) return std::nullopt;
    const auto [group, id] = found->second;
    int rank = 0;
    nc_type type = NC_NAT;
    check(nc_inq_var(group, id, nullptr, &type, &rank, nullptr, nullptr));
    // A grid mapping is often a single character, of which only the attributes matter.
    const auto element = type == NC_CHAR && rank == 0 ? ElementType::int8 : element_type(type);

    Stored variable{{.name = name,
                     .type = element.value_or(ElementType::int8),
                     .attributes = read_attributes(group, id)}};
    read_axes(found->second, variable);
    variable.chunk = chunk_of(found->second, variable.extents);
    if (!element) variable.holds = "text or records, not numbers";
    if (type == NC_CHAR) variable.attributes.erase("_FillValue");
    if (!element) return variable;
    if (Shape written = written_extents(path_, found->second, variable);
        written != variable.extents)
      variable.written = std::move(written);
    if (is_float(*element) || variable.attributes.contains("_FillValue")) return variable;
    int is_unfilled = 0;
    check(nc_inq_var_fill(group, id, &is_unfilled, nullptr));
    const bool is_data = is_unfilled != 0 || size_of(*element) == 1;  // Any byte is valid.
    variable.default_fill = DefaultFill{
        fill_of(variable), is_data ? DefaultFill::Means::data : DefaultFill::Means::missing};
    return variable;
  }

  Values read(const Stored& variable, const Region& region) const override {
    const Address address = addresses_.at(variable.name);
    const netcdf::Lock lock;
    const Region written =
        dynamic::intersection(region, dynamic::whole(written_extents(path_, address, variable)));
    Values part = read_written(address, variable, written);
    if (written.extents == region.extents) return part;
    Values values = Values::zeros(variable.type, dynamic::count_of(region.extents));
    const Values fill =
        variable.holds.empty() ? fill_of(variable) : Values::zeros(variable.type, 1);
    dynamic::copy_shared(fill.bytes.data(), region, Shape(region.extents.size()),
                         values.bytes.data(), region, size_of(values.type));
    if (!part.bytes.empty())
      dynamic::copy_shared(part.bytes.data(), written, dynamic::strides_of(written.extents),
                           values.bytes.data(), region, size_of(values.type));
    return values;
  }

  Text read_text(const Stored& variable, bool is_one_letter_each) const override {
    return read_lines(variable, is_one_letter_each, dynamic::whole(variable.extents));
  }

  Text read_lines(const Stored& variable, bool is_one_letter_each,
                  const Region& region) const override {
    const Address address = addresses_.at(variable.name);
    Text text{variable.dimensions};
    nc_type type = NC_NAT;
    if (dynamic::count_of(region.extents) > kMostTextElements) return text;
    {
      const netcdf::Lock lock;
      check(nc_inq_vartype(address.group, address.id, &type));
      if (type == NC_STRING) {
        std::vector<char*> lines(dynamic::count_of(region.extents));
        check(nc_get_vara_string(address.group, address.id, netcdf::sizes_of(region.first).data(),
                                 netcdf::sizes_of(region.extents).data(), lines.data()));
        text.lines = take_strings(lines);
      }
    }
    if (type == NC_CHAR) {
      Shape extents = region.extents;
      if (!is_one_letter_each) extents.pop_back();
      if (dynamic::count_of(extents) > kMostTextElements) return text;
      text.dimensions.resize(extents.size());
      text.lines = lines_of(read(variable, region), dynamic::count_of(extents));
    }
    return text;
  }

 private:
  static Values read_written(Address address, const Stored& variable, const Region& region) {
    Values values = Values::zeros(variable.type, dynamic::count_of(region.extents));
    if (values.bytes.empty()) return values;
    const auto [group, id] = address;
    const int code = nc_get_vara(group, id, netcdf::sizes_of(region.first).data(),
                                 netcdf::sizes_of(region.extents).data(), values.bytes.data());
    if (code == NC_ENOFILTER || code == NC_EFILTER) {
      unsigned filter = 0;
      nc_inq_var_filter(group, id, &filter, nullptr, nullptr);
      fail(
          "\"{}\" uses an unsupported codec (HDF5 filter {}). Point HDF5_PLUGIN_PATH at its "
          "plugin, or rewrite the file with deflate",
          variable.name, filter);
    }
    if (code == NC_EHDFERR) fail("the values of \"{}\" are truncated or damaged", variable.name);
    check(code);
    return values;
  }

  void add_variables(int group, const std::string& prefix) {
    groups_[Path(prefix).parent_path()] = group;
    Name name{};
    for (const int id : ids_in(group, nc_inq_varids)) {
      check(nc_inq_varname(group, id, name.data()));
      addresses_[prefix + name.data()] = {group, id};
    }
    for (const int child : ids_in(group, nc_inq_grps)) {
      check(nc_inq_grpname(child, name.data()));
      add_variables(child, prefix + name.data() + "/");
    }
  }

  static Shape chunk_of(Address address, const Shape& extents) {
    int storage = NC_CONTIGUOUS;
    std::vector<std::size_t> sizes = netcdf::sizes_of(extents);
    check(nc_inq_var_chunking(address.group, address.id, &storage, sizes.data()));
    if (storage == NC_CHUNKED) return {sizes.begin(), sizes.end() - 1};
    Shape row(extents.size(), 1);
    if (row.size() > 1) row.back() = extents.back();
    return row;
  }

  Path path_;
  netcdf::File file_;
  std::map<std::string, int> groups_;
  std::map<std::string, Address> addresses_;
};

}  // namespace

std::unique_ptr<Reader> open_netcdf(const Path& file) {
  return std::make_unique<NetcdfReader>(file);
}

}  // namespace tarn::files
