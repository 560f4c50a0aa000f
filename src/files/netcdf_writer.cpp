#include <limits>

#include "files/netcdf_file.hpp"

namespace tarn::files {
namespace {

using netcdf::check;

nc_type type_for(ElementType type) { return netcdf::kTypes.at(static_cast<std::size_t>(type)); }

class NetcdfWriter : public Writer {
 public:
  NetcdfWriter(const Path& path, const Field& field) {
    const netcdf::Lock lock;
    check(nc_create(std::filesystem::absolute(path).c_str(), NC_NETCDF4 | NC_NOCLOBBER, &file_.id));
    check(nc_set_fill(file_.id, NC_NOFILL, nullptr));  // Every value is about to be written.
    put_attributes(NC_GLOBAL, field.file_attributes);
    TypedAttributes missing;
    if (is_float(field.variable.type))
      missing["_FillValue"] =
          Values::of(field.variable.type, {std::numeric_limits<Number>::quiet_NaN()});
    variable_ = define(field.variable);
    put_attributes(variable_, missing);
    std::vector<std::pair<int, const Values*>> labels;
    labels.reserve(field.labels.size());
    for (const auto& [name, label] : field.labels)
      labels.emplace_back(define(label.variable), &label.values);
    check(nc_enddef(file_.id));
    for (const auto& [id, values] : labels)
      if (!values->bytes.empty()) check(nc_put_var(file_.id, id, values->bytes.data()));
  }

  void write(const Region& region, const Values& values) override {
    const netcdf::Lock lock;
    check(nc_put_vara(file_.id, variable_, netcdf::sizes_of(region.first).data(),
                      netcdf::sizes_of(region.extents).data(), values.bytes.data()));
  }

  void close() override {
    const netcdf::Lock lock;
    check(nc_close(std::exchange(file_.id, -1)));
  }

 private:
  int define(const Variable& variable) {
    return in_context(fmt::format("the variable \"{}\"", variable.name), [&] {
      std::vector<int> ids;
      for (std::size_t axis = 0; axis < variable.extents.size(); ++axis) {
        const auto [entry, is_new] = dimensions_.try_emplace(variable.dimensions[axis]);
        if (is_new)
          check(nc_def_dim(file_.id, entry->first.c_str(), variable.extents[axis], &entry->second));
        ids.push_back(entry->second);
      }
      int id = 0;
      check(nc_def_var(file_.id, variable.name.c_str(), type_for(variable.type),
                       static_cast<int>(ids.size()), ids.data(), &id));
      put_attributes(id, variable.attributes);
      return id;
    });
  }

  int put_attribute(int owner, const char* name, const Attribute& value) const {
    if (const auto* values = std::get_if<Values>(&value))
      return nc_put_att(file_.id, owner, name, type_for(values->type), values->size(),
                        values->bytes.data());
    if (const auto* strings = std::get_if<labels::Strings>(&value)) {
      std::vector<const char*> lines(strings->size());
      std::ranges::transform(*strings, lines.begin(),
                             [](const std::string& line) { return line.c_str(); });
      return nc_put_att_string(file_.id, owner, name, lines.size(), lines.data());
    }
    const std::string text = labels::text_of(value);
    return nc_put_att_text(file_.id, owner, name, text.size(), text.data());
  }

  void put_attributes(int owner, const TypedAttributes& attributes) const {
    for (const auto& [name, value] : attributes) {
      const int code = put_attribute(owner, name.c_str(), value);
      if (code != NC_NOERR) fail("the attribute \"{}\": {}", name, nc_strerror(code));
    }
  }

  netcdf::File file_;
  std::map<std::string, int> dimensions_;
  int variable_ = 0;
};

}  // namespace

std::unique_ptr<Writer> create_netcdf(const Path& file, const Field& field) {
  return std::make_unique<NetcdfWriter>(file, field);
}

}  // namespace tarn::files
