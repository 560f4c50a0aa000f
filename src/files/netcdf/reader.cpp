#include <cmath>

#include "files/encoding.hpp"
#include "files/netcdf/axes.hpp"
#include "files/netcdf/classic_length.hpp"
#include "files/netcdf/storage.hpp"

// It needs netcdf.h first.
#include <netcdf_filter.h>

namespace tarn::files {
namespace {

using netcdf::Address;
using netcdf::check;
using netcdf::ids_in;
using netcdf::lines_of;
using netcdf::Storage;
using netcdf::take_strings;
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

// What stands for a cell that was never written.
Values fill_of(const Variable& variable) {
  const auto given = variable.attributes.find("_FillValue");
  const auto* values =
      given == variable.attributes.end() ? nullptr : std::get_if<Values>(&given->second);
  if (values != nullptr && values->type == variable.type && values->size() == 1) return *values;
  return netcdf::default_fill(variable.type);
}

// No-fill mode only says that cells were not filled beforehand. Masked ones still get the default.
std::optional<DefaultFill> default_fill_of(const Stored& variable,
                                           const std::optional<Storage>& storage) {
  const Values usual = fill_of(variable);
  const std::optional<Values> chosen = storage ? storage->fill(variable.type) : usual;
  if (chosen && chosen->bytes != usual.bytes) {
    const Number number = chosen->numbers().front();
    if (number != 0 && !std::isnan(number)) return DefaultFill{*chosen};
  }
  if (is_float(variable.type) || variable.attributes.contains("_FillValue")) return std::nullopt;
  const bool is_plain_hdf5 = storage && !chosen && storage->is_filled();
  const bool is_data = size_of(variable.type) == 1 ||  // Any byte is valid.
                       is_plain_hdf5 || (storage && storage->has_comment(netcdf::kAllData));
  // Earlier exports have no comment. They too are in no-fill mode, and are never packed.
  const bool is_packed =
      variable.attributes.contains("scale_factor") || variable.attributes.contains("add_offset");
  if (!is_data && storage && !storage->is_filled() && !is_packed) return DefaultFill{usual};
  return DefaultFill{usual, is_data ? DefaultFill::Means::data : DefaultFill::Means::missing};
}

// netcdf-c gives float16 as float32. A mark such as -9999 was rounded when it was stored.
void round_marks_to_half(Variable& variable) {
  constexpr int kDigits = 11;
  constexpr int kLeastExponent = -24;
  constexpr Number kMost = 65504;
  for (const char* name :
       {"_FillValue", "missing_value", "valid_min", "valid_max", "valid_range"}) {
    const std::optional<Values> given = values_of(variable, name);
    if (!given) continue;
    std::vector<Number> marks = given->numbers();
    for (Number& mark : marks) {
      // A mark that would become 0 is not taken to mean every zero.
      if (!std::isnormal(mark) || std::ilogb(mark) < kLeastExponent) continue;
      const int exponent = std::max(std::ilogb(mark) + 1 - kDigits, kLeastExponent);
      mark = std::ldexp(std::rint(std::ldexp(mark, -exponent)), exponent);
      if (std::abs(mark) > kMost) mark *= std::numeric_limits<Number>::infinity();
    }
    variable.attributes[name] = Values::of(ElementType::float32, marks);
  }
}

Values filled_with(const Values& fill, const Region& region) {
  Values values = Values::zeros(fill.type, dynamic::count_of(region.extents));
  with_element_type(fill.type, [&]<class T>(T) {
    std::fill_n(reinterpret_cast<T*>(values.bytes.data()), values.size(), fill.elements<T>()[0]);
  });
  return values;
}

nc_type type_at(Address address) {
  nc_type type = NC_NAT;
  check(nc_inq_vartype(address.group, address.id, &type));
  return type;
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

// netcdf-c cuts a dataset to the length of its dimension scales. Empty if that loses nothing.
std::string excess_of(const Stored& variable) {
  for (std::size_t axis = 0; variable.written && axis < variable.extents.size(); ++axis) {
    if (const Index own = (*variable.written)[axis]; own > variable.extents[axis])
      return fmt::format("{} values along {}, whose dimension scale has only {}", own,
                         variable.dimensions[axis], variable.extents[axis]);
  }
  return {};
}

// In NetCDF-4 a variable may end before an unlimited dimension does. netcdf-c does not tell where,
// and misplaces values in a read that goes further, unless only the first dimension is short.
Region written_part(const Stored& variable, const Region& region) {
  return dynamic::intersection(region, dynamic::whole(variable.written.value_or(variable.extents)));
}

// In netcdf-c's eyes, which then can't read it.
bool has_other_shape(Address address, const Stored& variable) {
  return !std::ranges::equal(netcdf::axes_at(address), variable.extents, {}, &netcdf::Axis::extent);
}

class NetcdfReader : public Reader {
 public:
  // netcdf-c would take some relative paths for addresses on the network. A link keeps its
  // name, as HDF5 looks beside it for the files that it refers to.
  NetcdfReader(const Path& path, Stamps* stamps)
      : path_(std::filesystem::canonical(std::filesystem::absolute(path).parent_path()) /
              path.filename()),
        stamps_(stamps) {
    check_classic_length(path);
    const netcdf::Lock lock;
    netcdf::register_filters();
    if (H5Fis_hdf5(path_.c_str()) > 0) datasets_ = netcdf::datasets_in(path_);
    const int code = open_with_fixed_cache(path_, file_.id);
    if (code == NC_EHDFERR) fail("{}", netcdf::kCannotOpen);
    if (code == NC_ENOTNC) fail("it is not a NetCDF file, or is truncated at its very start");
    check(code);
    add_variables(file_.id, "");
    int format = 0;
    check(nc_inq_format_extended(file_.id, &format, nullptr));
    if (format == NC_FORMATX_NC_HDF5) scales_.emplace(path_, groups_);
  }

  std::vector<std::string> names() const override {
    std::vector<std::string> names;
    names.reserve(addresses_.size());
    for (const auto& [name, address] : addresses_) names.push_back(name);
    return names;
  }

  std::map<std::string, std::string> passed_over() const override {
    std::map<std::string, std::string> all;
    for (const std::string& name : datasets_)
      if (!addresses_.contains(name)) all[name] = "has a type that NetCDF lacks";
    return all;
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
    for (netcdf::Axis& axis :
         scales_ ? scales_->axes_of(name, found->second) : netcdf::axes_at(found->second)) {
      if (axis.is_loose) variable.loose_axes.push_back(variable.extents.size());
      variable.dimensions.push_back(std::move(axis.name));
      variable.extents.push_back(axis.extent);
      variable.dimension_ids.push_back(axis.id);
    }
    variable.chunk = chunk_of(found->second, variable.extents);
    if (!element) variable.holds = "text or records, not numbers";
    if (type == NC_CHAR) variable.attributes.erase("_FillValue");
    if (!element && type != NC_CHAR && type != NC_STRING) return variable;
    const std::optional<Storage> storage = storage_of(variable);
    if (storage) {
      if (stamps_ != nullptr) storage->note_files(*stamps_);
      if (storage->extents() != variable.extents) variable.written = storage->extents();
      if (!excess_of(variable).empty()) variable.holds = excess_of(variable);
    }
    if (storage && type == NC_FLOAT && storage->element_bytes() == 2) round_marks_to_half(variable);
    if (element_type(type)) variable.default_fill = default_fill_of(variable, storage);
    return variable;
  }

  std::optional<Variable> glance_at(const std::string& name) const override {
    const netcdf::Lock lock;
    const auto [group, id] = addresses_.at(name);
    return Variable{.name = name, .attributes = read_attributes(group, id)};
  }

  Values read(const Stored& variable, const Region& region) const override {
    const Address address = addresses_.at(variable.name);
    const netcdf::Lock lock;
    const std::optional<Storage> storage = storage_of(variable);
    const Region written = written_part(variable, region);
    const Values zero = Values::zeros(variable.type, 1);
    const bool is_text = type_at(address) == NC_CHAR;
    const Values fill = is_text ? zero : fill_of(variable);
    // In no-fill mode, a read leaves alone the cells of chunks that were never written.
    const bool has_own_fill = !is_text && storage && storage->is_filled();
    Values part =
        filled_with(has_own_fill ? storage->fill(variable.type).value_or(zero) : fill, written);
    if (storage && (storage->is_virtual() || has_other_shape(address, variable))) {
      storage->read(written, part);
    } else if (!part.bytes.empty()) {
      read_written(address, variable, written, part);
    }
    if (written.extents == region.extents) return part;
    Values values = filled_with(fill, region);
    if (!part.bytes.empty())
      dynamic::copy_shared(part.bytes.data(), written, dynamic::strides_of(written.extents),
                           values.bytes.data(), region, size_of(values.type));
    return values;
  }

  Gaps gaps(const Stored& variable, const Region& region) const override {
    const netcdf::Lock lock;
    const std::optional<Storage> storage = storage_of(variable);
    return storage ? storage->gaps(region) : Gaps();
  }

  Text read_text(const Stored& variable, bool is_one_letter_each) const override {
    return read_lines(variable, is_one_letter_each, dynamic::whole(variable.extents));
  }

  Text read_lines(const Stored& variable, bool is_one_letter_each,
                  const Region& region) const override {
    const Address address = addresses_.at(variable.name);
    Text text{variable.dimensions};
    nc_type type = NC_NAT;
    if (dynamic::count_of(region.extents) > kMostTextElements || !excess_of(variable).empty())
      return text;
    {
      const netcdf::Lock lock;
      type = type_at(address);
      if (type == NC_STRING) text.lines = Storage(path_, variable.name).read_strings(region);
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
  // None in the classic formats.
  std::optional<Storage> storage_of(const Stored& variable) const {
    if (!scales_) return std::nullopt;
    return std::optional<Storage>(std::in_place, path_, variable.name);
  }

  static void read_written(Address address, const Stored& variable, const Region& region,
                           Values& values) {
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
  Stamps* stamps_;
  std::vector<std::string> datasets_;
  netcdf::File file_;
  std::map<std::string, int> groups_;
  std::map<std::string, Address> addresses_;
  std::optional<netcdf::Scales> scales_;  // None in the classic formats.
};

}  // namespace

std::unique_ptr<Reader> open_netcdf(const Path& file, Stamps* stamps) {
  return std::make_unique<NetcdfReader>(file, stamps);
}

}  // namespace tarn::files
