#include "files/classic_length.hpp"
#include "files/netcdf_file.hpp"

// It needs netcdf.h first.
#include <netcdf_filter.h>

namespace tarn::files {
namespace {

using netcdf::check;
using Name = std::array<char, NC_MAX_NAME + 1>;

std::optional<ElementType> element_type(nc_type type) {
  const auto* found = std::ranges::find(netcdf::kTypes, type);
  if (found == netcdf::kTypes.end()) return std::nullopt;
  return static_cast<ElementType>(found - netcdf::kTypes.begin());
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
    std::string text;
    for (std::size_t k = 0; k < length; ++k)
      text.append(k > 0 ? "\n" : "").append(lines[k] != nullptr ? lines[k] : "");
    nc_free_string(length, lines.data());
    return text;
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

void read_axes(Address address, Variable& variable) {
  int rank = 0;
  check(nc_inq_varndims(address.group, address.id, &rank));
  std::vector<int> dimensions(rank);
  check(nc_inq_vardimid(address.group, address.id, dimensions.data()));
  for (const int dimension : dimensions) {
    Name name{};
    std::size_t extent = 0;
    check(nc_inq_dim(address.group, dimension, name.data(), &extent));
    variable.dimensions.emplace_back(name.data());
    variable.extents.push_back(static_cast<Index>(extent));
  }
}

// The last axis of an array of characters runs along each line, which is padded.
Text read_characters(Address address, const Variable& variable) {
  std::string all(dynamic::count_of(variable.extents), '\0');
  check(nc_get_var_text(address.group, address.id, all.data()));
  Text text{{variable.dimensions.begin(), variable.dimensions.end() - 1}};
  for (std::size_t at = 0; at < all.size(); at += variable.extents.back()) {
    const std::string line = all.substr(at, variable.extents.back());
    text.lines.push_back(line.substr(0, line.find_last_not_of(std::string_view(" \0", 2)) + 1));
  }
  return text;
}

Text read_strings(Address address, const Variable& variable) {
  std::vector<char*> lines(dynamic::count_of(variable.extents));
  check(nc_get_var_string(address.group, address.id, lines.data()));
  Text text{variable.dimensions};
  for (const char* line : lines) text.lines.emplace_back(line != nullptr ? line : "");
  nc_free_string(lines.size(), lines.data());
  return text;
}

class NetcdfReader : public Reader {
 public:
  explicit NetcdfReader(const Path& path) {
    check_classic_length(path);
    const netcdf::Lock lock;
    // netcdf-c would take some relative paths for addresses on the network.
    const int code = nc_open(std::filesystem::canonical(path).c_str(), NC_NOWRITE, &file_.id);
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

  TypedAttributes attributes() const override {
    const netcdf::Lock lock;
    return read_attributes(file_.id, NC_GLOBAL);
  }

  std::optional<Stored> find(const std::string& name) const override {
    const auto found = addresses_.find(name);
    if (found == addresses_.end()) return std::nullopt;
    const auto [group, id] = found->second;
    const netcdf::Lock lock;
    int rank = 0;
    nc_type type = NC_NAT;
    check(nc_inq_var(group, id, nullptr, &type, &rank, nullptr, nullptr));
    // A grid mapping is often a single character, of which only the attributes matter.
    const auto element = type == NC_CHAR && rank == 0 ? ElementType::int8 : element_type(type);
    if (!element) throw NotNumbers(name, "text or records, not numbers");

    Stored variable{{.name = name, .type = *element, .attributes = read_attributes(group, id)}};
    read_axes(found->second, variable);
    variable.chunk = chunk_of(found->second, variable.extents);
    return variable;
  }

  Values read(const Stored& variable, const Region& region) const override {
    Values values = Values::zeros(variable.type, dynamic::count_of(region.extents));
    if (values.bytes.empty()) return values;
    const auto [group, id] = addresses_.at(variable.name);
    const netcdf::Lock lock;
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

  std::optional<Text> read_text(const std::string& name) const override {
    constexpr Index kMostElements = Index{1} << 26;
    const Address address = addresses_.at(name);
    const netcdf::Lock lock;
    nc_type type = NC_NAT;
    check(nc_inq_vartype(address.group, address.id, &type));
    Variable variable;
    read_axes(address, variable);
    if (variable.extents.empty() || dynamic::count_of(variable.extents) > kMostElements)
      return std::nullopt;
    if (type == NC_CHAR) return read_characters(address, variable);
    return type == NC_STRING ? std::optional(read_strings(address, variable)) : std::nullopt;
  }

 private:
  void add_variables(int group, const std::string& prefix) {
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

  netcdf::File file_;
  std::map<std::string, Address> addresses_;
};

}  // namespace

std::unique_ptr<Reader> open_netcdf(const Path& file) {
  return std::make_unique<NetcdfReader>(file);
}

}  // namespace tarn::files
